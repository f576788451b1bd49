"""Qubits that applications hold, and what their absence costs the next order."""

from collections.abc import Callable, Iterable

from entlink.planner.chances.duration import Duration, mixture
from entlink.planner.chances.physics import Source

MAX_GROUPS = 4

Holds = tuple[tuple[float, int], ...]
"""(in how long, how many) for qubits that will come back, soonest first."""


def grouped(holds: Iterable[tuple[float, int]]) -> Holds:
    """Sort the holds and bound their number, extending one to the next where that adds least."""
    groups = sorted(holds)
    if len(groups) > 2 * MAX_GROUPS:
        size = len(groups) // (2 * MAX_GROUPS) + 1
        runs = [groups[i : i + size] for i in range(0, len(groups), size)]
        groups = [(run[-1][0], sum(count for _, count in run)) for run in runs]
    while len(groups) > MAX_GROUPS:
        added = [(groups[i + 1][0] - groups[i][0]) * groups[i][1] for i in range(len(groups) - 1)]
        i = added.index(min(added))
        groups[i : i + 2] = [(groups[i + 1][0], groups[i][1] + groups[i + 1][1])]
    return tuple(groups)


def all_but(holds: Holds, last: int) -> Holds:
    """Without the groups that hold the `last` qubits to come back."""
    while last > 0:
        holds, last = holds[:-1], last - holds[-1][1]
    return holds


def brief_delay(source: Source, holds: Holds, free: int, *, together: bool) -> float:
    """The time lost to holds that only slow an order's first few successes.

    `free` counts the held qubits. A `together` order keeps what it makes meanwhile.
    """
    delay = since = 0.0
    taken = sum(count for _, count in holds)
    for until, count in holds:
        made = source.rate(max(free - taken, 0)) * (until + since) / 2 if together else 0
        if free > made:
            speed = source.rate(max(free - made - taken, 0)) / source.rate(free - made)
            delay += (until - since) * (1 - speed)
        since, taken = until, taken - count
    return delay


def slowed(source: Source, holds: Holds, work: Duration) -> Duration:
    """The `work` of an order that keeps no qubit while it waits, at the pace that holds allow."""
    away = sum(count for _, count in holds)
    cases: list[tuple[float, Duration]] = []
    since = done_ns = 0.0
    chance, late = 1.0, work  # of not being complete by `since`, and the work if so
    for until, count in holds:
        if speed := source.rate(max(source.qubits - away, 0)) / source.full_rate:
            cases.append((chance, late.plus(-done_ns).scaled(1 / speed).plus(since)))
            start_ns, done_ns = done_ns, done_ns + (until - since) * speed
            chance, late = work.past(done_ns)
            cases.append((-chance, late.plus(-start_ns).scaled(1 / speed).plus(since)))
        since, away = until, away - count
    return mixture([*cases, (chance, late.plus(since - done_ns))])


def long_delay(holds: Holds, work_without: Callable[[int], Duration]) -> tuple[int, float]:
    """How many qubits an order does without, and the time that it loses before the rest are back.

    It either does without them all, or goes slowly until some return, whichever is quicker.
    """
    away = sum(count for _, count in holds)
    slow = work_without(away)
    best_ns, best = slow.usual_limit, (away, 0.0)
    since = done = 0.0  # `done` is the share of its work
    for until, count in holds:
        done += (until - since) / slow.mean
        away -= count
        fast = work_without(away)
        delay = until - done * fast.mean
        if fast.usual_limit + delay < best_ns:
            best_ns, best = fast.usual_limit + delay, (away, delay)
        since, slow = until, fast
    return best


def round_delay(
    source: Source, holds: Holds, pairs: int, qubits: int, occupied_ns: float, usual_ns: float
) -> float:
    """What the `usual_ns` of delay becomes for a one-by-one order that goes in distinct rounds.

    A qubit that joins late is as late in every round, and the last round may have to wait for it.
    """
    if not holds or not (distinct := source.rounds(qubits, occupied_ns).distinct(pairs)):
        return usual_ns
    cycle_ns = occupied_ns + 1 / source.emitter_rate
    missed = sum(count * int(until // cycle_ns) for until, count in holds)
    rounds, place = divmod(pairs - 1 + missed, qubits)
    phases = sorted((until % cycle_ns, count) for until, count in holds)
    place -= qubits - sum(count for _, count in holds)  # those that are free now come first
    delay = 0.0
    for phase, count in phases:
        if place >= 0:
            delay, place = phase, place - count
    delay = min(delay + (rounds - (pairs - 1) // qubits) * cycle_ns, holds[-1][0])
    return usual_ns + distinct * max(delay - usual_ns, 0)
