"""BBM92 on a measured stream: sifting, the error rate and an estimate of the key's length.

    python examples/bbm92.py network/credentials/a/alice.json network/credentials/b/bob.json

Kill and restart either node while it runs: nothing here handles that, and the order goes on. Both
parties share a process for brevity. Real ones compare bases over an authenticated channel, then
correct errors and amplify privacy. Outcomes from a seeded simulator are not secret.
"""

import argparse
import asyncio
import math
import random

import entlink

BASES = entlink.Z, entlink.X
SAMPLE_SHARE = 0.2
"""The sifted bits that are disclosed to estimate the error rate."""
FAILURE_PROBABILITY = 1e-6
CORRECTION_OVERHEAD = 1.16
"""What practical error correction discloses, relative to the Shannon limit."""

RawKey = dict[str, tuple[int, int]]
"""Basis and bit, by pair ID."""


async def collect(order: entlink.AsyncOrder[entlink.MeasuredBlock], *, verbose: bool) -> RawKey:
    raw: RawKey = {}
    step = max(order.terms.pairs // 10, 1)
    async for block in order:  # asking for the next block acknowledges this one
        if not block.lost:
            results = zip(block.bases, block.phi_plus_outcomes(), strict=True)
            raw.update(zip(block.ids, results, strict=True))
        if verbose and block.end // step > block.position // step:
            print(f"{block.end} pairs so far", flush=True)
    return raw


def entropy(p: float) -> float:
    return -sum(x * math.log2(x) for x in (p, 1 - p) if x > 0)


def report(alice: RawKey, bob: RawKey) -> None:
    shared = sorted(alice.keys() & bob.keys())  # which leaves out lost and void pairs
    sifted = [(alice[id][1], bob[id][1]) for id in shared if alice[id][0] == bob[id][0]]
    sample = random.sample(sifted, math.ceil(SAMPLE_SHARE * len(sifted)))
    print(f"{len(shared)} pairs at both ends, {len(sifted)} sifted, {len(sample)} disclosed")
    if not sample:
        return
    error_rate = sum(a != b for a, b in sample) / len(sample)
    hoeffding_margin = math.sqrt(math.log(1 / FAILURE_PROBABILITY) / (2 * len(sample)))
    worst_rate = min(error_rate + hoeffding_margin, 0.5)
    secret_share = 1 - entropy(worst_rate) - CORRECTION_OVERHEAD * entropy(error_rate)
    print(f"error rate = {error_rate:.4f} (at most {worst_rate:.4f})")
    print(f"key length = {max(0, int((len(sifted) - len(sample)) * secret_share))} bits")


async def main(alice_credential: str, bob_credential: str, pairs: int) -> None:
    async with (
        entlink.AsyncClient(alice_credential) as alice,
        entlink.AsyncClient(bob_credential) as bob,
    ):
        await bob.accept(f"{alice.credential.node}/{alice.credential.app}", bases=BASES)
        order = await alice.create_measure(
            bob.credential.node,
            bob.credential.app,
            pairs=pairs,
            min_fidelity=0.9,
            deadline_ms=3 * 3600 * 1000,
            bases=BASES,
        )
        try:
            while (incoming := await bob.receive_measure()).name != order.name:
                pass  # an order that an earlier run left behind
            raw_keys = await asyncio.gather(
                collect(order, verbose=True), collect(incoming, verbose=False)
            )
        finally:
            order.cancel()  # or after Ctrl-C it would wait to be resumed
        print(order.name, await order.outcome())
    report(*raw_keys)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Distribute a key with BBM92.")
    parser.add_argument("credentials", nargs=2, metavar="CREDENTIAL")
    parser.add_argument("--pairs", type=int, default=50_000)
    args = parser.parse_args()
    asyncio.run(main(args.credentials[0], args.credentials[1], args.pairs))
