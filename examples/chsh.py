"""A CHSH test on stored pairs, beside the value that their fidelity predicts.

    python examples/chsh.py network/credentials/a/alice.json network/credentials/b/bob.json

No local theory allows S above 2. A Werner state of fidelity F gives 2√2·(4F − 1)/3.
"""

import argparse
import asyncio
import itertools
import math
import random
import statistics
from typing import NamedTuple

import entlink

ALICE_BASES = entlink.Z, entlink.X
BOB_BASES = entlink.Basis(math.pi / 4), entlink.Basis(-math.pi / 4)


class Trial(NamedTuple):
    setting: int
    bit: int
    fidelity: float


async def measure_all(
    client: entlink.AsyncClient,
    order: entlink.AsyncOrder[entlink.StoredBlock],
    bases: tuple[entlink.Basis, ...],
) -> dict[str, Trial]:
    """Choose each setting only once the pair is in hand."""
    trials = {}
    async for block in order:
        if block.lost:
            continue
        settings = random.choices((0, 1), k=len(block))
        try:
            bits = await client.measure(block, [bases[s] for s in settings], phi_plus=True)
        except entlink.NodeUnreachable:  # the earlier trials still count
            continue
        for pair, setting, bit in zip(block, settings, bits, strict=True):
            if bit is not None:
                trials[pair.id] = Trial(setting, bit, pair.fidelity)
    return trials


def report(alice: dict[str, Trial], bob: dict[str, Trial]) -> None:
    trials = [(alice[id], bob[id]) for id in alice.keys() & bob.keys()]
    s = variance = 0.0
    for x, y in itertools.product((0, 1), repeat=2):
        signs = [1 - 2 * (a.bit ^ b.bit) for a, b in trials if (a.setting, b.setting) == (x, y)]
        if not signs:
            raise SystemExit(f"{len(trials)} pairs are too few to try all four settings")
        correlation = statistics.fmean(signs)
        s += -correlation if x and y else correlation
        variance += (1 - correlation**2) / len(signs)
    fidelity = statistics.fmean(a.fidelity for a, _ in trials)
    predicted = 2 * math.sqrt(2) * (4 * fidelity - 1) / 3
    print(f"{len(trials)} pairs of fidelity {fidelity:.3f}")
    print(f"S = {s:.3f} ± {math.sqrt(variance):.3f}, predicted {predicted:.3f}")


async def main(alice_credential: str, bob_credential: str, pairs: int) -> None:
    async with (
        entlink.AsyncClient(alice_credential) as alice,
        entlink.AsyncClient(bob_credential) as bob,
    ):
        await bob.accept(f"{alice.credential.node}/{alice.credential.app}")
        order = await alice.create_keep(
            bob.credential.node,
            bob.credential.app,
            pairs=pairs,
            min_fidelity=0.85,
            deadline_ms=600_000,
            hold_ms=50,
        )
        while (incoming := await bob.receive_keep()).name != order.name:
            pass  # an order that an earlier run left behind
        trials = await asyncio.gather(
            measure_all(alice, order, ALICE_BASES), measure_all(bob, incoming, BOB_BASES)
        )
        print(order.name, await order.outcome())
    report(*trials)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Run a CHSH test on stored pairs.")
    parser.add_argument("credentials", nargs=2, metavar="CREDENTIAL")
    parser.add_argument("--pairs", type=int, default=2000)
    args = parser.parse_args()
    asyncio.run(main(args.credentials[0], args.credentials[1], args.pairs))
