"""Qubits that `measure` called gone during a removal are still held when the link is back.

Promise: L10 (`None` is for a qubit that is gone, and `measure` frees it).
Steps: both applications hold 12 of 20 qubits, for 60 s. The link is removed. Both measure, get
`None`, and so have nothing left to release. The link is added again. The 12 qubits stay taken for
the rest of the hold: a set of 14 is refused, `drain` and `restart` wait, and a second `measure`
gives bits for the qubits that were gone.
Control: the applications call `release` in place of `measure`.
Cause: `Requests._operate` (node/api/requests.py) answers `None` on a removed link and frees nothing,
while `Removal._end_orders` (link/removal.py) keeps the holds.
"""

import time

from common import CONTROL, in_thread, main, need, row, verdict


def held_at_both_ends(net, pairs, hold_ms):
    """The two clients, each with its halves of a fulfilled order."""
    alice, bob, theirs = net.client("a", "alice"), net.client("b", "bob"), []
    bob.accept("*/alice", max_hold_ms=hold_ms)
    reader = in_thread(lambda: theirs.extend(pair for block in bob.receive() for pair in block))
    terms = dict(min_fidelity=0.8, deadline_ms=3000, hold_ms=hold_ms, confidence=0.5)
    order = alice.create_keep("b", "bob", pairs=pairs, **terms)
    ours = [pair for block in order for pair in block]
    need(order.outcome().fulfilled, "the order failed")
    reader.join(5)
    return alice, ours, bob, theirs


def scenario(net):
    net.init(link := row("a:b", decay_ms=1e6), "a:c")
    net.up()
    alice, ours, bob, theirs = held_at_both_ends(net, 12, 60_000)
    net.run("link", "remove", "a:b")
    net.run("reload")
    for client, pairs in (alice, ours), (bob, theirs):
        if CONTROL:
            client.release(pairs)
        else:
            need(set(client.measure(pairs)) == {None}, "they were not called gone")
    net.run("link", "add", net.csv(link, name="more.csv"))
    net.run("reload")
    need(net.serves("a", "b"), "the link is not back")
    time.sleep(2)
    links = net.client("a", "operator").inspect().links
    held = next(each.held_qubits for each in links if each.peer == "b")
    got = f"{held} qubits are held, and measuring again gives {alice.measure(ours)}"
    return verdict(held, got, "none is held, and all are gone")


main(scenario)
