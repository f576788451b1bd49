"""A repeater chain: the nodes at its ends get pairs, and measure them to find their fidelity.

    entlink up examples/chain.csv --app repeater &
    python examples/repeater.py network/credentials/{a,b,c,d}/repeater.json

Each party is a process that knows only its own credential. In every round, each link makes a few
pairs, which both ends move to their processors. Each inner party swaps its halves, and passes on
the corrections that this calls for. The last party applies them, and then shares Φ+ with the first.
"""

import argparse
import asyncio
import math
import statistics
from concurrent.futures import ProcessPoolExecutor, as_completed
from contextlib import suppress
from multiprocessing import Manager
from queue import Queue
from threading import Barrier
from typing import NamedTuple

import entlink

PAIRS_A_ROUND = 8
DEADLINE_S = 5
BASES = {"X": entlink.X, "Y": entlink.Y, "Z": entlink.Z}


class Trail(NamedTuple):
    """What a party tells the next about a pair on the link between them."""

    origin: str
    """The half at the next party is entangled with the first party's half of this pair."""
    phase: int = 0
    flip: int = 0


class Party(NamedTuple):
    credential: str
    before: tuple[str, str] | None
    after: tuple[str, str] | None
    """Each is a neighbour's node and application."""
    inbox: Queue[dict[str, Trail]]
    outbox: Queue[dict[str, Trail]]
    barrier: Barrier


async def gather_halves(
    client: entlink.AsyncClient, neighbour: tuple[str, str] | None, *, orders: bool
) -> dict[str, entlink.Qubit]:
    """Returns one link's halves by pair ID. A round that fails only has fewer."""
    halves: dict[str, entlink.Qubit] = {}
    if neighbour is None:
        return halves
    try:
        if orders:
            terms = {"min_fidelity": 0.8, "deadline_ms": 1000 * DEADLINE_S, "hold_ms": 200}
            order = await client.create_keep(*neighbour, pairs=PAIRS_A_ROUND, **terms)
        else:
            order = await client.receive_keep(timeout_s=DEADLINE_S)
        async for block in order:
            with suppress(entlink.QubitGone):
                async with client.program() as program:
                    for pair in () if block.lost else block:
                        halves[pair.id] = program.move(pair, phi_plus=True)
    except entlink.Refused as refusal:
        if refusal.quote.retry_after_ms is None:  # No later round can do better.
            raise ValueError(str(refusal)) from None
    except (entlink.Unanswered, entlink.NoOrder):
        pass
    return halves


async def swap(
    client: entlink.AsyncClient,
    left: dict[str, entlink.Qubit],
    right: dict[str, entlink.Qubit],
    trails: dict[str, Trail],
) -> dict[str, Trail]:
    found = {}
    with suppress(entlink.QubitGone):
        async with client.program() as program:
            for near, far in zip([pair for pair in left if pair in trails], [*right], strict=False):
                first, second = left.pop(near), right.pop(far)
                program.cnot(first, second)
                program.h(first)
                found[far] = trails[near], program.measure(first, second)
            program.release(*left.values(), *right.values())
    return {
        far: Trail(trail.origin, trail.phase ^ phase, trail.flip ^ flip)
        for far, (trail, (phase, flip)) in found.items()
        if phase is not None and flip is not None
    }


async def correct(
    client: entlink.AsyncClient, halves: dict[str, entlink.Qubit], trails: dict[str, Trail]
) -> dict[str, entlink.Qubit]:
    """Returns the last party's halves of Φ+, by the name that the first party has for them."""
    with suppress(entlink.QubitGone):
        async with client.program() as program:
            for pair, qubit in halves.items():
                if pair not in trails:
                    program.release(qubit)
                    continue
                if trails[pair].flip:
                    program.x(qubit)
                if trails[pair].phase:
                    program.z(qubit)
    return {trails[pair].origin: qubit for pair, qubit in halves.items() if pair in trails}


async def take_part(party: Party, rounds: int) -> dict[tuple[str, str], int | None]:
    """Returns an end's bits, by basis and pair."""
    bits = {}
    async with entlink.AsyncClient(party.credential) as client:
        if party.before:
            await client.accept("/".join(party.before))
        await asyncio.to_thread(party.barrier.wait)
        for number in range(rounds):
            left, right = await asyncio.gather(
                gather_halves(client, party.before, orders=False),
                gather_halves(client, party.after, orders=True),
            )
            if not party.before:
                party.outbox.put({pair: Trail(pair) for pair in right})
                shared = right
            else:
                trails = await asyncio.to_thread(party.inbox.get, timeout=3 * DEADLINE_S)
                if party.after:
                    party.outbox.put(await swap(client, left, right, trails))
                shared = {} if party.after else await correct(client, left, trails)
            await asyncio.to_thread(party.barrier.wait)  # The two ends now share these pairs.
            basis = "XYZ"[number % 3]
            with suppress(entlink.QubitGone):
                async with client.program() as program:
                    found = program.measure(*shared.values(), basis=BASES[basis])
            bits |= {(basis, pair): bit for pair, bit in zip(shared, found, strict=True)}
    return bits


def play(party: Party, rounds: int) -> dict[tuple[str, str], int | None]:
    return asyncio.run(take_part(party, rounds))


def report(first: dict, last: dict, names: list[tuple[str, str]]) -> None:
    """The fidelity with Φ+ is (1 + <XX> − <YY> + <ZZ>) / 4."""
    both = [key for key in first.keys() & last.keys() if None not in (first[key], last[key])]
    fidelity, variance = 0.25, 0.0
    for basis in BASES:
        signs = [1 - 2 * (first[key] ^ last[key]) for key in both if key[0] == basis]
        if not signs:
            raise SystemExit(f"no pair was measured in {basis} at both ends")
        correlation = statistics.fmean(signs)
        fidelity += (-correlation if basis == "Y" else correlation) / 4
        variance += (1 - correlation**2) / len(signs) / 16
    print(f"{names[0][0]} and {names[-1][0]}, {len(names) - 1} links apart, got {len(both)} pairs")
    print(f"measured fidelity {fidelity:.3f} ± {math.sqrt(variance):.3f}")


def main(credentials: list[str], rounds: int) -> None:
    names = [(each.node, each.app) for each in map(entlink.Credential.load, credentials)]
    neighbours, count = [None, *names, None], len(names)
    with Manager() as manager, ProcessPoolExecutor(count) as pool:
        barrier = manager.Barrier(count, timeout=6 * DEADLINE_S)
        queues = [manager.Queue() for _ in range(count + 1)]
        parties = [
            Party(path, neighbours[i], neighbours[i + 2], queues[i], queues[i + 1], barrier)
            for i, path in enumerate(credentials)
        ]
        futures = [pool.submit(play, party, rounds) for party in parties]
        for future in as_completed(futures):
            if error := future.exception():
                barrier.abort()
                for queue in queues:  # A party that waits for trails then reaches the barrier.
                    queue.put({})
                raise SystemExit(f"{names[futures.index(future)][0]} has failed: {error!r}")
        report(futures[0].result(), futures[-1].result(), names)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Swap pairs along a chain of nodes.")
    parser.add_argument("credentials", nargs="+", metavar="CREDENTIAL", help="in the chain's order")
    parser.add_argument("--rounds", type=int, default=90)
    args = parser.parse_args()
    if len(args.credentials) < 2:
        parser.error("a chain has at least two parties")
    main(args.credentials, args.rounds)
