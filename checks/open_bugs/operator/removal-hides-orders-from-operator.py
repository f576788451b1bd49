"""After a removal, `explain` and `refusals` deny orders that a running node still knows.

Promise: M7, `explain` tells an order for the retention time, and one end is enough; O8, a removed
link's orders can still be looked up; M6, `refusals` lists refusals and failures.

Steps: c has one order to a fulfilled, and a has one refused and one open. Remove c and reload, which
fails the open one. `explain` exits 2 for c's order, though a look-up at a says `fulfilled`.
`refusals` says "No node has refused or failed an order since it started". `--control` keeps c.

Cause: monitor/story.py (`investigate`) asks only the present network's requester and neighbours.
The node's refusals and failures are kept in the link's tally, which goes with the link.
"""

from common import CONTROL, in_thread, main, need, read_all, try_order, verdict


def scenario(net):
    net.init("a:b", "a:c")
    net.up()
    for node in "ac":
        bob = net.client(node, "bob")
        bob.accept("*/alice")
        in_thread(read_all, bob)
    need(try_order(net.client("c", "alice"), "a", id="done") == "fulfilled", "no order")
    alice = net.client("a", "alice")
    need("refused" in try_order(alice, "c", pairs=10**7), "no refusal")
    alice.create_measure("c", "bob", pairs=50_000, min_fidelity=0.8, deadline_ms=600_000)
    if not CONTROL:
        net.run("remove", "c")
        net.run("reload")
    need(net.client("a", "operator").look_up("c/alice/done").state == "fulfilled", "a forgot it")
    explain = net.run("explain", "c/alice/done", check=False).text.splitlines()[0]
    refusals = net.run("refusals", check=False).text.splitlines()[0]
    return verdict(
        "fulfilled" not in explain or refusals.startswith("No node has"),
        f"{explain!r}; {refusals!r}",
        "the order is explained, and `refusals` does not say that there were none",
    )


main(scenario)
