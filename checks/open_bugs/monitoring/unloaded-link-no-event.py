"""M8: a link that is down because a node has not loaded it makes health `degraded`, with no event.

Steps: `link add`, and no reload. /healthz gives 503, but the events and the dashboard's log stay empty.
The control adds no link.
Cause: monitor/events.py:56 leaves a link with a `silent` end to "its node's event", but monitor/overview.py:137 also calls
an end silent whose node answers, and lacks the link. That node has no event.
"""

from common import *


def check(net):
    net.up([f"a,b,{FAST}", f"b,c,{FAST}"])
    net.dashboard()
    if not CONTROL:
        (net.root / "more.csv").write_text(f"{HEADER}\na,c,{FAST}\n")
        net.must("link", "add", "more.csv")
    time.sleep(6)
    down = json.loads(net.get("/healthz")[1])["links"]
    if down and not net.events():
        yield (
            f"/healthz names {down}, and there is no event",
            "an event for the link that does not serve",
        )


main(check)
