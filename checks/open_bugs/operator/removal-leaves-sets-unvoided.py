"""A receiver keeps dozens of pairs that the requester never got, with no void, after a link's removal.

Promises: B1, B8, C14 (the other end is told as soon as possible). No client has vanished.
Steps: a standing order runs from b to c. `stop b`: c goes on handing over the sets that were granted.
`link remove b:c`, `reload`, `start b`. Both applications are told `failed`, and stay connected. The
requester is never told of those pairs as lost, nor the receiver as void, nor does a look-up list them.
Nothing changes when the link is added again.
Control: the link stays, and the order is cancelled once b is back.
Cause: removal neither closes the open grant nor notes the far end's unreported pairs
(`RemovedLinks.add` in link/history/removal.py), and `_rest` reports only commits (node/api/removed.py).
Once the link is back the holder no longer asks, and b takes it for one that may have had them.
"""

import time

from common import CONTROL, in_thread, main, need, verdict, wait_until


def scenario(net):
    net.init("a:b", "a:c", "b:c")
    net.up()
    bob, alice = net.client("c", "bob"), net.client("b", "alice")
    bob.accept("*/alice", max_pairs=10**6, max_periods=10**5)
    terms = dict(pairs=2, min_fidelity=0.8, period_ms=100, periods=600, hold_ms=10)
    placed, incoming = alice.create_standing("c", "bob", **terms), bob.receive()
    got = {placed: set(), incoming: set()}

    def read(order):
        for block in order:
            got[order].update([] if block.lost else block.ids)

    readers = [in_thread(read, order) for order in got]
    need(wait_until(lambda: len(got[placed]) >= 10, 10), "it is not served")
    net.run("stop", "b")
    time.sleep(1)
    if not CONTROL:
        net.run("link", "remove", "b:c")
        net.run("reload")
    net.run("start", "b")
    if CONTROL:
        need(net.serves("b", "c"), "b is not back")
        placed.cancel()
    need(wait_until(lambda: not any(r.is_alive() for r in readers), 15), "it has not ended")
    if not CONTROL:
        net.run("link", "add", net.csv("b:c"))
        net.run("reload")
        need(net.serves("b", "c"), "b:c does not serve")

    one_sided = need(len(got[incoming] - got[placed]), "no set was one-sided")
    void = lambda: sum(run.count for run in bob.look_up(placed.name).void)
    wait_until(lambda: void() >= one_sided, 15, 0.5)
    found = f"{one_sided} pairs that only the receiver got; {void()} are void"
    return verdict(void() < one_sided, found, "all of them are void")


main(scenario)
