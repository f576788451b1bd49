"""A sensing loop: two sensors estimate the difference between the phases that they pick up.

    python examples/sensing.py network/credentials/a/alice.json network/credentials/b/bob.json

Each round orders eight pairs together, lets each qubit pick up its site's phase, and measures it
along X. For Φ+ turned by +α here and −β there, the outcomes' correlation is V·cos(α − β).
"""

import argparse
import asyncio
import math
import statistics

import entlink

PHASES = 1.3, 0.3  # what the two sites would sense, in radians


async def sense(
    client: entlink.AsyncClient, order: entlink.AsyncOrder[entlink.StoredBlock], phase: float
) -> dict[str, tuple[int, float]]:
    """Each pair's outcome and fidelity, by pair ID."""
    readings = {}
    async for block in order:
        if block.lost:
            continue
        await client.correct(block)
        await client.rotate(block, "z", phase)
        for pair, bit in zip(block, await client.measure(block, entlink.X), strict=True):
            if bit is not None:
                readings[pair.id] = bit, pair.fidelity
    return readings


async def far_sensor(client: entlink.AsyncClient, readings: dict[str, tuple[int, float]]) -> None:
    while True:
        readings |= await sense(client, await client.receive_keep(), -PHASES[1])


async def main(near_credential: str, far_credential: str, rounds: int) -> None:
    here: dict[str, tuple[int, float]] = {}
    there: dict[str, tuple[int, float]] = {}
    async with (
        entlink.AsyncClient(near_credential) as near,
        entlink.AsyncClient(far_credential) as far,
    ):
        await far.accept(f"{near.credential.node}/{near.credential.app}")
        partner = asyncio.create_task(far_sensor(far, there))
        fulfilled = 0
        while fulfilled < rounds:
            try:
                order = await near.create_keep(
                    far.credential.node,
                    far.credential.app,
                    pairs=8,
                    min_fidelity=0.9,
                    deadline_ms=200,
                    together=True,
                    hold_ms=50,
                )
            except entlink.Refused as refusal:
                if refusal.quote.retry_after_ms is None:
                    raise SystemExit(f"{refusal}; offers: {refusal.quote.counter_offers}") from None
                await asyncio.sleep(refusal.quote.retry_after_ms / 1000)
            except entlink.Unanswered as failure:
                print(failure)
            else:
                here |= await sense(near, order, PHASES[0])
                fulfilled += (await order.outcome()).fulfilled
        partner.cancel()

    shared = here.keys() & there.keys()
    correlation = statistics.fmean(1 - 2 * (here[id][0] ^ there[id][0]) for id in shared)
    visibility = (4 * statistics.fmean(here[id][1] for id in shared) - 1) / 3
    estimate = math.acos(max(-1, min(1, correlation / visibility)))
    print(f"{fulfilled} rounds, {len(shared)} pairs")
    print(f"phase difference = {estimate:.3f} rad (true: {PHASES[0] - PHASES[1]:.3f})")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Estimate a phase difference with stored pairs.")
    parser.add_argument("credentials", nargs=2, metavar="CREDENTIAL")
    parser.add_argument("--rounds", type=int, default=50)
    args = parser.parse_args()
    asyncio.run(main(args.credentials[0], args.credentials[1], args.rounds))
