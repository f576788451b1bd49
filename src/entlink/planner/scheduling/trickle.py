"""The least that a measured order gets: after a silence, its next pair goes before all else."""

import math
from bisect import bisect_right, insort
from collections.abc import Sequence

from entlink.model.time import NEVER, SECOND
from entlink.planner.backlog import Entry

MAX_SILENCE_NS = 4 * SECOND
"""Longer than a batch, so that an order which gets its gaps seldom needs this."""
MAX_SHARE = 0.25
"""Where such pairs would take more of a slow link than this, the silences are longer."""


def _silence_ns(orders: int, rate: float) -> int:
    return max(MAX_SILENCE_NS, int(orders / (MAX_SHARE * rate)))


def mark_starved(queue: Sequence[Entry], rate: float, now: int) -> int:
    """Note which measured orders are due a pair. Returns when the next one will be."""
    measured = [entry for entry in queue if not entry.stored]
    silence_ns, next_at = _silence_ns(len(measured), rate), NEVER
    for entry in measured:
        remaining = 0 if entry.stalled else entry.job.remaining
        if not remaining or remaining != entry.last_remaining:
            entry.last_remaining, entry.moved_at = remaining, now
        entry.starved = now >= entry.moved_at + silence_ns
        if not entry.starved and not entry.stalled:
            next_at = min(next_at, entry.moved_at + silence_ns)
    return next_at


def interruptions_ns(queue: Sequence[Entry], rate: float, now: int) -> list[float]:
    """For each entry, the most that the measured orders behind it take before its deadline.

    Empty if there are none.
    """
    if not (measured := sum(not entry.stored for entry in queue)):
        return []
    silence_ns = _silence_ns(measured, rate)
    waits: list[int] = []  # until each of them is next due a pair
    taken = []
    for entry in reversed(queue):
        rounds, rest_ns = divmod(max(entry.job.deadline - now, 0), silence_ns)
        pairs = rounds * len(waits) + bisect_right(waits, rest_ns)
        taken.append((pairs + math.sqrt(pairs)) / rate)  # the root is for their spread
        if not entry.stored and not entry.stalled:
            insort(waits, entry.moved_at + silence_ns - now)
    return taken[::-1]
