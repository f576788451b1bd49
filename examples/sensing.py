"""A sensing loop: two sensors estimate the difference between the phases that they pick up.

    python examples/sensing.py network/credentials/a/alice.json network/credentials/b/bob.json

One standing order brings eight pairs in every period. Each qubit picks up its site's phase, and
both sites measure along X at one instant. For Φ+ turned by +α here and −β there, the outcomes'
correlation is V·cos(α − β).
"""

import argparse
import asyncio
import math
import statistics

import entlink

PHASES = 1.3, 0.3  # what the two sites would sense, in radians
SENSE_MS = 10

Order = entlink.AsyncOrder[entlink.StoredBlock]
Readings = dict[str, tuple[int, float]]  # each pair's outcome and fidelity, by pair ID


async def sense(client: entlink.AsyncClient, order: Order, phase: float) -> Readings:
    readings = {}
    async for block in order:
        if block.lost:  # a missed period, or pairs that came too late
            continue
        try:
            await client.correct(block)
            await client.rotate(block, "z", phase)
            bits = await client.measure(block, entlink.X, after_ms=SENSE_MS)
        except entlink.NodeUnreachable:  # the order carries on when the node is back
            continue
        for pair, bit in zip(block, bits, strict=True):
            if bit is not None:
                readings[pair.id] = bit, pair.fidelity_at()
    return readings


async def place(
    client: entlink.AsyncClient, far: entlink.Credential, period_ms: float, periods: int
) -> Order:
    order = await client.create_standing(
        far.node,
        far.app,
        pairs=8,
        min_fidelity=0.9,
        period_ms=period_ms,
        periods=periods,
        use_within_ms=SENSE_MS,
        deadline_ms=1.01 * periods * period_ms + 60_000,
        wait=True,
    )
    print(f"admitted: at least {order.chance:.1%} of the periods will be served")
    return order


async def main(near_credential: str, far_credential: str, period_ms: float, periods: int) -> None:
    async with (
        entlink.AsyncClient(near_credential) as near,
        entlink.AsyncClient(far_credential) as far,
    ):
        await far.accept(f"{near.credential.node}/{near.credential.app}")
        order = await place(near, far.credential, period_ms, periods)
        try:
            while (incoming := await far.receive_keep()).name != order.name:
                pass  # an order that an earlier run left behind
            here, there = await asyncio.gather(
                sense(near, order, PHASES[0]), sense(far, incoming, -PHASES[1])
            )
        finally:
            order.cancel()  # or after Ctrl-C it would wait to be resumed

    if not (shared := here.keys() & there.keys()):
        raise SystemExit("no period was served at both sites")
    correlation = statistics.fmean(1 - 2 * (here[id][0] ^ there[id][0]) for id in shared)
    visibility = (4 * statistics.fmean(here[id][1] for id in shared) - 1) / 3
    estimate = math.acos(max(-1, min(1, correlation / visibility)))
    print(f"{len(shared) // 8} of {periods} periods served, {len(shared)} pairs")
    print(f"phase difference = {estimate:.3f} rad (true: {PHASES[0] - PHASES[1]:.3f})")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Estimate a phase difference with stored pairs.")
    parser.add_argument("credentials", nargs=2, metavar="CREDENTIAL")
    parser.add_argument("--period-ms", type=float, default=100)
    parser.add_argument("--periods", type=int, default=50)
    args = parser.parse_args()
    try:
        asyncio.run(main(args.credentials[0], args.credentials[1], args.period_ms, args.periods))
    except entlink.Refused as refusal:
        offers = [f"or ask for {offer.terms}" for offer in refusal.quote.counter_offers]
        raise SystemExit("\n".join([str(refusal), *offers])) from None
