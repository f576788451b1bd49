"""M8: the dashboard does not follow a credential that is added to its folder.

Steps: start the dashboard without b's operator credential, and then put that in place. The control has it there
from the start.
Cause: monitor/watch.py:148 lists the watched nodes again only when `network.json` has a new time stamp.
"""

from common import *


def check(net):
    net.up()
    credential, aside = net.dir / "credentials/b/operator.json", net.root / "aside.json"
    if not CONTROL:
        credential.rename(aside)
    net.dashboard()
    if not CONTROL:
        aside.rename(credential)
    if not until(lambda: not net.api()["overview"]["unwatched"], 15):
        got = f"after 15 s b is still unwatched, and /healthz/b gives {net.get('/healthz/b')[0]}"
        yield (
            got,
            f"b is watched; `entlink status b` exits with {net.run('status', 'b').returncode}",
        )


main(check)
