"""An order that waits for a noisy link loses its qubits to a later order's hold, and fails.

Promise: no order evicts another (contract, promise 5). "If only noise is in the way, it waits, and
keeps its place" (docs/scheduling.md).

Steps: on a link of 20 qubits, 10 are held for 8 s. Alice orders a set of 15 above 0.9 within 30 s,
which waits for them. The link turns noisy for about 10 s. Meanwhile another application orders 10
poor pairs with a later deadline, to hold for a minute. It is admitted, and served at once. The link
recovers with over 10 s to spare, but only 10 qubits are left, and alice fails as `deadline`.

Control: the same noise, without the later order. The set comes once the link has recovered.

Cause: `Admissions.may_serve` suspends alice's order, which keeps its entry in the queue but has no
grant. The newcomer is judged as if it were behind that entry, so its hold harms nobody. But
`Queue.must_wait` holds it back only for entries with `ungranted` pairs, which is 0 for a suspended
one, so it gets a grant and the station serves it.
"""

import time

from common import CONTROL, Network, background, link, need, run, verdict, wait_for

import entlink


def main():
    with Network(link(decay_ms=1e5, success_prob=2e-3)) as net:
        net.receiver("b", lambda *_: None)
        alice, other = net.client("a", "alice"), net.client("a", "bob")
        time.sleep(1)
        poor = dict(pairs=10, together=True, min_fidelity=0.4)
        list(other.create_keep("b", "bob", **poor, deadline_ms=1000, hold_ms=8000))
        placed_at = time.monotonic()
        order = alice.create_keep(
            "b", "bob", pairs=15, together=True, min_fidelity=0.9, deadline_ms=30_000
        )
        reader = background(list, order)
        recover = net.fault("noisy", "a:b", 0.2)
        need(wait_for(net.loss, 7), "the fall was not noticed")
        time.sleep(max(placed_at + 9 - time.monotonic(), 0))
        if not CONTROL:
            try:
                later = other.create_keep("b", "bob", **poor, deadline_ms=40_000, hold_ms=60_000)
                background(list, later)
            except entlink.Refused as refused:
                print(refused)
        time.sleep(1)
        recover()
        need(wait_for(lambda: not net.loss(), 15), "the link did not recover")
        left_s = placed_at + 30 - time.monotonic()
        reader.join()
        outcome = order.outcome()
        return verdict(
            not outcome.fulfilled,
            f"told {order.chance:.3f}; the link recovered with {left_s:.0f} s left; {outcome}",
            "fulfilled once the link has recovered",
        )


run(main)
