"""Leaving halves to the hardware's cut-off timers: which orders gain, and how long they then wait.

Such hardware gathers a set, and keeps an idle memory warm, with no message. The lead does not see
those halves, but knows their distribution, so its chances are true on average over them.
"""

import math
from functools import lru_cache

from entlink.model.physics import idle_cutoff_ns
from entlink.model.time import SECOND
from entlink.planner.backlog import Entry
from entlink.planner.chances.duration import INSTANT, Duration, mixture, stages
from entlink.planner.chances.physics import Source
from entlink.planner.interface import View

MAX_CUTOFF_NS = 10 * SECOND
AMPLE_SIGMAS = 8
"""An empty memory has an order's pairs within this many. Older halves would only be worse pairs."""


def longest_cutoff_ns(source: Source, entry: Entry, cold: Duration, view: View) -> int:
    """For an order that needs `cold` from an empty memory. 0 if it does as well from one.

    Halves that start together stay in step, which helps a set that needs most of the qubits.
    """
    ample_ns = int(cold.mean + AMPLE_SIGMAS * math.sqrt(cold.variance))
    if not view.has_cutoffs or ample_ns < view.handover_ns:
        return 0
    if not entry.is_set:
        return min(ample_ns, MAX_CUTOFF_NS)
    life_ns, pairs = min(ample_ns, _usable_ns(entry, view)), entry.job.remaining
    if not 0 < life_ns <= MAX_CUTOFF_NS:
        return 0
    warm = settled_wait(source, pairs, life_ns, lacking=False)
    return ample_ns if warm.usual_limit < cold.usual_limit else 0


def cutoff_ns(entry: Entry, view: View) -> int:
    """The age up to which the hardware should now keep halves for this order."""
    life_ns = max(min(_usable_ns(entry, view), entry.longest_cutoff_ns), 0)
    hindered = entry.is_set and any(until > view.now + life_ns // 2 for until, _ in view.held)
    return 0 if hindered else life_ns


def settling_ns(source: Source, cutoff_ns: int) -> float:
    """Until then, halves that started together also expire together, and leave gaps."""
    return cutoff_ns * max((source.emitter_rate * cutoff_ns) ** 2, 1)


def settled_wait(source: Source, pairs: int, cutoff_ns: int, *, lacking: bool) -> Duration:
    """The wait for a set in a memory that has long been warm, and may be known to lack one."""
    shift = max(cutoff_ns.bit_length() - 8, 0)  # coarse, so that a drifting one is still cached
    chance, wait = _shortfall(source, pairs, cutoff_ns >> shift << shift)
    return wait if lacking else mixture(((1 - chance, INSTANT), (chance, wait)))


def head_start_ns(source: Source, entry: Entry, view: View) -> float:
    """An idle memory has at least the halves for this order that an empty one gets in this time."""
    timed, cutoff = view.unheralded, cutoff_ns(entry, view)
    if not timed or (cutoff < timed.cutoff_ns and not timed.serves(cutoff)):
        return 0.0
    cutoff = min(cutoff, timed.idle_ns)
    if view.now - timed.since <= cutoff:
        return max(view.now - timed.since, 0)
    # It is emptiest as its first halves expire. Shared emitters then only just keep up.
    refill = min(source.emitter_rate, 2 * source.full_rate / source.qubits)
    return -math.expm1(-refill * cutoff) / refill


def _usable_ns(entry: Entry, view: View) -> int:
    if entry.is_set:
        return entry.usable_ns(view.slow_handover_ns) - view.handover_ns // 4  # less its herald
    # The chance of other orders takes each pair to have a good part of its life before it.
    return entry.life_ns * 3 // 4 - int(2 * entry.margin * view.slow_handover_ns)


@lru_cache(maxsize=32)  # Cut-offs drift, so a large cache would go on filling for hours.
def _shortfall(source: Source, pairs: int, cutoff_ns: int) -> tuple[float, Duration]:
    """The chance that an idle memory has fewer than `pairs` halves, and the wait for them if so."""
    idle_ns = idle_cutoff_ns(cutoff_ns, gather=True)
    chance = fullest = 1.0  # `fullest`: the chance of `stored` halves, given at most that
    for stored in range(1, source.qubits + 1):
        weight = fullest * source.rate(source.qubits - stored + 1) * idle_ns / stored
        fullest = weight / (1 + weight)
        if stored >= pairs:
            chance *= 1 - fullest
    return chance, stages(1, 1 / source.steady_wait(pairs, source.qubits, cutoff_ns, 0))
