"""M2, M6: with a silent node, the list of refusals says that there are none.

Steps: have an order refused at a, pause a, and ask `/api/refusals/` and `entlink refusals`.
The control does not pause.
Cause: monitor/routes.py:65 leaves silent nodes out with no word of them, so the answer is that of a network
with no refusals, and static/lists.js:37 prints "None". cli/refusals.py:44 prints "No node has refused or failed
an order since it started", though it does name the silent nodes on standard error and exits with 1.
"""

from common import *


def check(net):
    net.up()
    net.dashboard()
    empty = net.api("refusals/")
    need(keep(net.client("a"), "b")[1] == "refused: not_accepting", "a refusal")
    until(lambda: net.api("refusals/")["groups"], 10, "it is listed")
    if not CONTROL:
        net.pause("a")
    time.sleep(5)
    if (answer := net.api("refusals/")) == empty:
        yield (
            f"/api/refusals/ gives {answer}, as before any refusal",
            "the refusal, or word of the silent node",
        )
    if "No node has refused" in (text := net.run("refusals").stdout):
        yield f"`entlink refusals` prints {text.strip()!r}", "no claim about the silent node"


main(check)
