"""What the devices' own timers must allow for an order's hold."""

from functools import lru_cache

from entlink.hardware.device import SetTimer
from entlink.model.orders import Terms
from entlink.model.physics import Calibration
from entlink.model.slot import Slot
from entlink.model.time import MAX_DRIFT, MS, SECOND

_LONGEST_TIMED_HOLD_NS = 20 * MS
_AMPLE_LIFE_IN_HOLDS, _AMPLE_DEADLINE_IN_HOLDS = 10, 10
_MOST_SUCCESSES_FORGONE = 0.25
_FAST_PAIRS_PER_S, _BRIEF_HOLDS_IN_LIFE = 1000, 10
_STEPS_OF_LIFE = 32
_MOST_SHORTENING_NS = 2 * MS
"""Beyond the herald's way, a lone half keeps the rest of its cut-off. The next order may have a
narrower margin."""
_DRIFTED = 1 + 2 * MAX_DRIFT


def shortfall_ns_of(terms: Terms, grace_ns: int) -> int:
    """By how much the hold would outlast halves that are reset so long after T."""
    return max(int(terms.hold_ns * _DRIFTED) - grace_ns, 0)


@lru_cache(maxsize=32)
def needs_set_timer(terms: Terms, life_ns: int, link: Calibration) -> bool:
    """Lone pairs are mostly bound while they are young, so they need one only if they are brief.

    A standing order's sets wait for their turns, in which stale halves would cost it periods. They
    also hold up a memory that refills within a few holds, or whose pairs last less than one. That
    pays only if its sets are old when they are complete, and the order has time to spare.

    The same goes for a fast link whose pairs can spare the hold. Unlike orders have unlike timers,
    and the link makes nothing until both devices have changed theirs.
    """
    if terms.periods or not 0 < (hold_ns := terms.hold_ns) <= _LONGEST_TIMED_HOLD_NS:
        return False
    is_fast = link.emitters * link.emitter_rate > _FAST_PAIRS_PER_S
    refills = link.emitter_rate * hold_ns > _MOST_SUCCESSES_FORGONE * SECOND
    if hold_ns > life_ns or refills or (is_fast and life_ns > _BRIEF_HOLDS_IN_LIFE * hold_ns):
        is_old = terms.together and 2 * _filling_ns(link, terms.pairs) > life_ns
        return is_old and terms.deadline_ns >= _AMPLE_DEADLINE_IN_HOLDS * hold_ns
    return (terms.together and terms.pairs > 1) or life_ns <= _AMPLE_LIFE_IN_HOLDS * hold_ns


def _filling_ns(link: Calibration, pairs: int) -> float:
    """The mean time in which an empty memory gets so many pairs, if none expires."""
    frees = range(link.qubits, max(link.qubits - pairs, 0), -1)
    return sum(SECOND / link.emitter_rate / min(link.emitters, free) for free in frees)


def set_timer_for(terms: Terms, slot: Slot, link: Calibration) -> SetTimer | None:
    """It fires about when the station can bind, and frees the qubits of halves too old for a set.

    The margin is rounded, so that the rule seldom changes.
    """
    recipe = slot.recipe
    life_ns, margin_ns = recipe.life_ns, recipe.margin_ns
    if not needs_set_timer(terms, life_ns, link):
        return None
    within_ns = life_ns - margin_ns + margin_ns % (life_ns // _STEPS_OF_LIFE + 1)
    return SetTimer(
        terms.pairs if terms.together else 1,
        within_ns,
        max(within_ns, recipe.cutoff_ns - slot.way_ns - _MOST_SHORTENING_NS),
        life_ns + max(int(terms.hold_ns * _DRIFTED), recipe.grace_ns),
    )
