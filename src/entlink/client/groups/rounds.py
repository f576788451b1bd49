"""When a group's rounds are, and what chance they have together.

A round is a fresh set on each link, with the same start. It is no longer than a pair's life, so
the sets are all good at once if every link delivers.
"""

import math
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from entlink.model.orders import MAX_HOLD_MS, MAX_START_MS, MIN_DEADLINE_MS, Terms
from entlink.model.physics import Calibration
from entlink.model.time import MS

MAX_ROUNDS = 16
"""However full a link's queue is, it has about so many places for an application."""
MOST_CONFIDENT = 0.999
_SURE_SHARE = 0.25
"""A group gets over this part of its rounds beside any rival. See journal/waiting.md."""
_FIRST_START_MS, _FIRST_START_MS_PER_LINK = 3, 0.5
"""The links need this long to admit the first round."""
_NEXT_START_MS = 10
_GAP_MS = 3
"""The receivers need this long to hear that a round has failed, and to release its sets."""
_AFTER_A_ROUND = 0.1
"""A leg's risk is this much higher while the last round's sets are still being released."""


def life_ms(links: Iterable[Calibration], terms: Terms) -> float:
    """For how long a new pair can be delivered, on the link where that is shortest.

    A tunable link is taken to make pairs halfway between its best and the least that will do.
    """
    lives_ns = []
    for link in links:
        least = terms.min_at_delivery(link.decay_ms)
        setting = link.highest_setting(least) / 2 if link.best_fidelity else 1.0
        lives_ns.append(link.at(setting).life_ns(least))
    return max(min(min(lives_ns) / MS, MAX_HOLD_MS - terms.hold_ms), 1)


def timetable(terms: Terms, life_ms: float, links: int) -> list[Terms]:
    """The terms of the legs of each round that can be booked now.

    If all can, they are spread evenly until the group's deadline.
    """
    last_ms = terms.deadline_ms - terms.verdict_margin_ns / MS
    first_ms = min(_FIRST_START_MS + _FIRST_START_MS_PER_LINK * links, last_ms / 2)
    first_ms = max(first_ms, math.ceil(MIN_DEADLINE_MS - _with_margin(life_ms)))
    step_ms = life_ms + _GAP_MS
    count = max(round((last_ms - first_ms) / step_ms), 1)  # The last may be half as long.
    most = min(int((MAX_START_MS - first_ms) / step_ms) + 1, MAX_ROUNDS)
    if 1 < count <= most:  # The first spare time goes to admitting the first round.
        latest_ms = min(last_ms - life_ms, MAX_START_MS)
        first_ms += min(max(latest_ms - first_ms - (count - 1) * step_ms, 0), first_ms)
        step_ms = max((latest_ms - first_ms) / (count - 1), step_ms)
    starts_ms = (round(first_ms + n * step_ms, 1) for n in range(min(count, most)))
    return [_leg(terms, n, at, min(at + life_ms, last_ms)) for n, at in enumerate(starts_ms)]


def is_patient(later: int) -> bool:
    """A group with so many later rounds books only as many at first as its confidence needs."""
    return later >= MAX_ROUNDS


def next_round(
    terms: Terms, last: Terms, free_ms: float, life_ms: float, least_ms: float
) -> Terms | None:
    """The legs that follow `last`, if the deadline leaves them at least so long.

    The group's earlier rounds take the links for `free_ms`.
    """
    start_ms = math.ceil(max(free_ms + _GAP_MS, _NEXT_START_MS))
    end_ms = min(start_ms + life_ms, terms.deadline_ms - terms.verdict_margin_ns / MS)
    is_worth_it = end_ms - start_ms >= least_ms
    return _leg(terms, (last.round or 0) + 1, start_ms, end_ms) if is_worth_it else None


def later_rounds(terms: Terms, last: Terms) -> int:
    """How many more rounds the group can count on after this leg's. They are not yet booked."""
    rounds = (terms.deadline_ms - last.deadline_ms) / (length_ms(last) + _GAP_MS)
    return int(_SURE_SHARE * rounds)


def deadline_for(rounds: int, life_ms: float, links: int) -> float:
    """The least deadline that has room for so many whole rounds."""
    first_ms = _FIRST_START_MS + _FIRST_START_MS_PER_LINK * links
    return math.ceil(_with_margin(first_ms + rounds * (life_ms + _GAP_MS)))


def chance_of(rounds: Sequence[float], if_free: float, later: int = 0) -> float:
    """The chance that some round succeeds. `if_free` is a round's chance on links that are free.

    Fresh rounds have independent luck. But an order that holds up one round may hold up the next
    too, so whatever a round's chance lacks of `if_free` is taken to strike all rounds together.
    Such orders are over before the `later` rounds, which count if the links have taken any round.
    """
    chance, unlucky = 0.0, 1.0
    for each in sorted(rounds, reverse=True):
        chance, unlucky = chance + each * unlucky, unlucky * (1 - max(each, if_free))
    if chance and later:
        chance = 1 - (1 - chance) * (1 - if_free) ** later
    return min(chance, MOST_CONFIDENT)


def chance_if_free(legs: Iterable[float]) -> float:
    """A round's chance on free links, given that of each leg by itself."""
    return math.prod(max(leg - _AFTER_A_ROUND * min(1 - leg, leg), 0) for leg in legs)


def needed_of_a_leg(confidence: float, rounds: int, links: int) -> float:
    """The chance with which equal legs would just meet the group's confidence."""
    return math.pow(1 - math.pow(1 - confidence, 1 / rounds), 1 / links)


def length_ms(leg: Terms) -> float:
    return leg.deadline_ms - leg.verdict_margin_ns / MS - (leg.start_ms or 0)


def on_a_free_link(leg: Terms, shorter_ms: float = 0) -> Terms:
    """This leg with the latest start, by which the link has finished nearly all its orders."""
    end_ms = MAX_START_MS + max(length_ms(leg) - shorter_ms, 0)
    return replace(leg, start_ms=MAX_START_MS, deadline_ms=_with_margin(end_ms))


def _leg(terms: Terms, number: int, start_ms: float, end_ms: float) -> Terms:
    """A leg holds its set until the round's end, and then for the group's hold."""
    return replace(
        terms,
        deadline_ms=min(_with_margin(end_ms), terms.deadline_ms),
        hold_ms=min(math.ceil(end_ms - start_ms + terms.hold_ms), MAX_HOLD_MS),
        confidence=0.0,
        start_ms=start_ms,
        fresh=True,
        round=number,
    )


def _with_margin(end_ms: float) -> float:
    """The deadline of an order whose holder gives up at this time."""
    deadline_ms = end_ms
    for _ in range(3):
        deadline_ms = end_ms + Terms("keep", 1, 0, deadline_ms).verdict_margin_ns / MS
    return round(deadline_ms, 2)
