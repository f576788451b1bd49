"""O11: a link that changes its station during a rotation is left with mismatched secrets.

Steps: `rotate prepare`; remove b:c and add it again, which puts it on another station; `switch`;
`retire`; a `reload` after each. The link is then down for good, also after a restart of everything.

With `--driver`, `driver use simulator b:c` takes the place of the two edits. The link serves, but its
new station still accepts the retired secrets: nodes with the files from before the rotation are served.

Cause: `rotate` takes new secrets by part, from the keyrings as they were at `prepare`
(runtime/config/rotation.py:55-58). The nodes get the new value of their key for the station, while a
station that did not have that key at `prepare` is left as it is (`_merged`, line 89).
"""

import shutil
import sys
import time

from common import CONTROL, main, verdict


def scenario(net):
    net.init("a:b", "b:c", options=["--links-per-station", 1])
    shutil.copytree(net.dir, before := net.root / "before")
    up = net.up()
    driver = "--driver" in sys.argv
    edits = [("link", "remove", "b:c"), ("link", "add", net.csv("b:c", name="more.csv"))]
    edits = [("driver", "use", "simulator", "b:c")] if driver else edits
    prepare, *rest = [("rotate", phase) for phase in ("prepare", "switch", "retire")]
    for step in [*edits, prepare, *rest] if CONTROL else [prepare, *edits, *rest]:
        net.run(*step)
        net.run("reload")
        time.sleep(0.7)
    if not driver:
        serves = net.fulfils("b", "c", 12)
        return verdict(not serves, f"b:c is {net.state('b', 'c')}", "b:c comes back by itself")

    net.end(up)
    for node in "bc":
        shutil.copy(before / f"secrets/{node}.json", net.dir / "secrets")
        shutil.copytree(
            before / "credentials" / node, net.dir / "credentials" / node, dirs_exist_ok=True
        )
    net.up(wait=False)
    time.sleep(2)
    serves = net.fulfils("b", "c", 8)
    got = f"with the retired secrets, an order on b:c is {'fulfilled' if serves else 'refused'}"
    return verdict(serves, got, "the station takes only the new secrets")


main(scenario)
