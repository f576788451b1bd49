"""With no fault, a hold that is admitted behind a short measured order goes first, and fails it.

Promise: the chances are true, and no order is admitted that takes an admitted one's chance below its
confidence (contract, promise 5).

Steps: a link of 20 qubits and 4,000 pairs a second has the delays of a long fibre: 1 ms to the
station, and 2 ms between the nodes. At the follower, alice orders 5,000 measured pairs within 1.8 s,
which take 1.25 s. At the same moment another application orders a set of 10 within 8 s, to hold for
2 s. Both are told 0.998, and the set is to wait for alice. In a third of the rounds it comes at
once instead, and alice, with half of the memory, fails as `deadline`. It also happens, more rarely,
with no delays or at the lead.

Control: the set is ordered 50 ms later. It then waits, and every order is fulfilled.

Cause: the policy takes the measured order to have the link from its admission. But `Lead._serve`
puts it in the devices' table only after the follower's `Accepted` or `Attendance`, and the table
has then to reach the follower. A stored order that shares its sync is armed sooner. Its pairs were
gathered during that sync (`Grants.enqueue`), so the station binds them at once. `Queue.must_wait`
holds a grant back only for stored orders in front.
"""

import asyncio
import time

from common import CONTROL, Network, link, need, run, verdict

import entlink

ROUNDS = 12


async def finish(placing):
    """The order and when it ended, or None if it was refused."""
    try:
        order = await placing
    except entlink.Refused:
        return None
    async for _ in order:
        pass
    return order.chance, await order.outcome(), time.monotonic()


async def play(net):
    """For each round in which both got in: alice's chance and outcome, and if the set was first."""
    rounds = []
    async with (
        entlink.AsyncClient(net.credential("b", "alice")) as alice,
        entlink.AsyncClient(net.credential("b", "bob")) as other,
    ):

        async def order_the_set():
            await asyncio.sleep(0.05 * CONTROL)
            terms = dict(together=True, min_fidelity=0.8, deadline_ms=8000, hold_ms=2000)
            return await other.create_keep("a", "bob", pairs=10, **terms)

        for _ in range(ROUNDS):
            began = time.monotonic()
            measuring = alice.create_measure(
                "a", "bob", pairs=5000, min_fidelity=0.8, deadline_ms=1800
            )
            measured, stored = await asyncio.gather(finish(measuring), finish(order_the_set()))
            if measured and stored:
                rounds.append((*measured[:2], stored[2] - began < 0.5))
            await asyncio.sleep(3)
    return rounds


def main():
    with Network(link(decay_ms=1e5, success_prob=2e-3)) as net:
        net.receiver("a", lambda *_: None)
        for target in ("a:b", "a>b", "b>a"):
            net.fault("delay", target, 1)
        time.sleep(1)
        rounds = asyncio.run(play(net))
        need(len(rounds) >= ROUNDS // 2, "too many orders were refused")
        failed = [was_passed for _, outcome, was_passed in rounds if not outcome.fulfilled]
        stated = sum(1 - chance for chance, _, _ in rounds)
        return verdict(
            sum(failed) >= 2,
            f"{len(failed)} of {len(rounds)} measured orders failed, against {stated:.2f} stated; "
            f"the set went before {sum(failed)} of those",
            "none fails, as the set waits",
        )


run(main)
