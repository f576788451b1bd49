"""Three sensors share GHZ states, which their hub makes from groups of pairs.

    entlink up examples/star.csv --app array &
    python examples/ghz.py network/credentials/{hub,a,b,c}/array.json

The hub joins one half from each link, and measures all three. Its bits tell each sensor how to
turn its own half, so that the three share (|000⟩ + |111⟩)/√2. They check that by measuring its
stabilisers. A fidelity above 1/2 is possible only if all three are entangled.
"""

import argparse
import asyncio
import itertools
import math
import statistics
from contextlib import AsyncExitStack

import entlink

PAIRS = 4
BASES = {"X": entlink.X, "Y": entlink.Y, "Z": entlink.Z, "I": entlink.Z}
STABILISERS = {"XXX": 1, "XYY": -1, "YXY": -1, "YYX": -1, "ZZI": 1, "ZIZ": 1, "IZZ": 1}


async def order(hub: entlink.AsyncClient, sensors: list[entlink.AsyncClient]) -> entlink.Group:
    receivers = [(each.credential.node, each.credential.app) for each in sensors]
    while True:
        try:
            return await hub.create_group(
                receivers, pairs=PAIRS, min_fidelity=0.9, deadline_ms=500, use_within_ms=5
            )
        except (entlink.GroupFailed, entlink.Unanswered):
            continue
        except entlink.Refused as refusal:
            if refusal.quote.retry_after_ms is None:
                raise
            await asyncio.sleep(refusal.quote.retry_after_ms / 1000)


async def join(hub: entlink.AsyncClient, group: entlink.Group) -> list[list[int]]:
    """Returns three bits for each state. They ask for Z at sensor 1, and X at sensors 2 and 3."""
    bits = []
    async with hub.program() as program:
        for halves in zip(*group.blocks, strict=True):
            first, *others = (program.move(half, phi_plus=True) for half in halves)
            for other in others:
                program.cnot(first, other)
            program.h(first)
            bits.append(program.measure(first, *others))
    return bits


async def sense(sensor: entlink.AsyncClient, axes: list[str]) -> list[int | None]:
    """The one hub orders one group at a time, so a sensor can wait for each outcome."""
    while True:
        group = await sensor.receive_group(provisional=True)
        try:
            bits = await sensor.measure(group.blocks[0], [BASES[axis] for axis in axes])
        except (entlink.NodeBusy, entlink.NodeUnreachable):
            bits = [None] * len(axes)  # The hub may order again, so the sensor must go on.
        if (await sensor.group_outcome(group, timeout_s=math.inf)).fulfilled:
            return bits


def sign(stabiliser: str, found: tuple[int, ...], turns: list[int]) -> int:
    """A turn that a sensor has not made flips its bit along the other two axes."""
    columns = zip(stabiliser, found, turns, "ZXX", strict=True)
    bits = [bit ^ (turn and axis != about) for axis, bit, turn, about in columns if axis != "I"]
    return STABILISERS[stabiliser] * (1 - 2 * (sum(bits) % 2))


def estimate(signs: dict[str, list[int]]) -> tuple[float, float]:
    """The fidelity and its error. Four imagined signs keep a few equal ones from seeming exact."""
    fidelity = (1 + sum(map(statistics.fmean, signs.values()))) / 8
    padded = [[*found, 1, 1, -1, -1] for found in signs.values()]
    return fidelity, math.sqrt(sum(statistics.variance(each) / len(each) for each in padded)) / 8


async def main(credentials: list[str], states: int) -> None:
    signs: dict[str, list[int]] = {stabiliser: [] for stabiliser in STABILISERS}
    coming = itertools.cycle(STABILISERS)
    async with AsyncExitStack() as stack:
        hub, *sensors = [
            await stack.enter_async_context(entlink.AsyncClient(c)) for c in credentials
        ]
        for sensor in sensors:
            await sensor.accept(f"{hub.credential.node}/{hub.credential.app}")
        while sum(map(len, signs.values())) < states or not all(signs.values()):
            checks = list(itertools.islice(coming, PAIRS))
            sensing = asyncio.gather(
                *(sense(each, [check[n] for check in checks]) for n, each in enumerate(sensors)),
                return_exceptions=True,
            )
            try:
                turns = await join(hub, await order(hub, sensors))
            except entlink.QubitGone:  # This program was held up for longer than the group's hold.
                turns = []
            readings = [each if isinstance(each, list) else [] for each in await sensing]
            for check, turn, *found in zip(checks, turns, *readings, strict=False):
                if None not in found:
                    signs[check].append(sign(check, tuple(found), turn))
    (fidelity, error), count = estimate(signs), sum(map(len, signs.values()))
    print(f"{count} GHZ states, fidelity = {fidelity:.3f} ± {error:.3f}")
    if fidelity - 3 * error <= 0.5:
        raise SystemExit("that does not show that all three sensors are entangled")
    print("all three sensors are entangled")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Make GHZ states over three sensors.")
    parser.add_argument("credentials", nargs=4, metavar="CREDENTIAL", help="the hub's comes first")
    parser.add_argument("--states", type=int, default=280)
    args = parser.parse_args()
    try:
        asyncio.run(main(args.credentials, max(args.states, 1)))
    except entlink.EntlinkError as error:
        raise SystemExit(str(error)) from None
