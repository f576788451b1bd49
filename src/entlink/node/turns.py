"""A burst on many links would make a process late only once admitted, so the links take turns.

A turn is as long as the process needs for one link's order. That depends on the machine, on what
else runs there and on the orders, so it is measured in each rush.
"""

from collections.abc import Callable

from entlink.model.orders import Terms
from entlink.model.physics import Calibration
from entlink.model.time import MS, NEVER, SECOND
from entlink.node.samples import Samples
from entlink.node.strain import CpuUse
from entlink.planner.chances.physics import Source
from entlink.planner.fading import Fading

PUT_OFF_NS = 80 * MS
"""The longest that an answer waits for the order in front, whatever its deadline."""
_PATIENCE = 0.4
_HANDOVER_NS = 5 * MS
_AT_ONCE_NS = 64 * MS
"""So much work can start together, as the orders' pairs then come at different times."""
_TURN_LASTS_NS = 80 * MS
"""For this long, a link's further orders share the turn of its first."""
_PUNCTUAL_NS = MS
_CATCH_UP_NS = 10 * MS
"""After a timer that is not punctual, no link that has waited starts for this long."""
_FIRST_GUESS_NS = 4 * MS
_SHORTEST_TURN_NS, _LONGEST_TURN_NS = MS // 2, 32 * MS
_FULL = 0.8
"""A process that is busier than this keeps hand-overs waiting."""
_RUSH_LINKS = 5
"""With fewer, the process's other work would weigh too much in the measurement."""
_ORDER_LASTS_NS = 120 * MS
_LONGEST_RUSH_NS = SECOND // 2
_BURST_NS = 12 * MS
"""An order that finds this much work booked has come in a burst."""
_CLUMP_NS, _USUAL_NS = 25 * MS, 2 * SECOND
"""So has one that follows clearly more than usual. A process that keeps up books little."""
_BURSTY = (0.2, 0.4)
"""Shares of about the last 16 orders: from the second until the first, bursts are the rule."""


def patience_ns(terms: Terms) -> int:
    """How long an order can wait for a turn, before the lead works out its chance."""
    return int(min(terms.deadline_ns, SECOND) * _PATIENCE)


def spare_ns(terms: Terms, link: Calibration, chance: float, remaining_ns: int) -> int:
    """How long it can wait once admitted, and keep its chance, if it has the link to itself."""
    source = Source(link)
    if terms.mode == "keep" and terms.together:
        work = source.together(terms.pairs, link.qubits, link.life_ns(terms.min_fidelity))
    else:
        work = source.one_by_one(terms.pairs, link.qubits, terms.hold_ns + _HANDOVER_NS)
    needed_ns = int(work.quantile(1 - chance)) + _HANDOVER_NS
    return min(max(remaining_ns - needed_ns, 0), patience_ns(terms))


class Turns:
    def __init__(self, cpu_use: Callable[[], CpuUse]) -> None:
        self.rush_ends_at = NEVER
        """Until then, the node reports its timers to `woke`."""
        self.bursty = False
        """Its links should then start cold. Warm ones would all hand over inside the burst."""
        self._in_bursts = 0.0
        self._clump, self._usual = Fading(_CLUMP_NS), Fading(_USUAL_NS)  # orders in `_CLUMP_NS`
        self._cpu_use = cpu_use
        self._costs = Samples(3, 3600 * SECOND, least=1)
        self._begun: dict[str, int] = {}  # when each link's latest turn did
        self._waiting: dict[str, int] = {}  # when these links' turns will
        self._booked_until = self._behind_until = 0
        self._asked = self._given = 0  # turns, since there was last none booked
        self._rush_began_at = self._busy_before_ns = 0

    def book_turn(self, link: str, latest: int, now: int) -> int | None:
        """When the node can start on a hurried order; None if that would be after `latest`.

        If that is not now, ask again then. Should the node be behind, the link queues afresh.
        """
        if now < self._begun.get(link, -NEVER) + _TURN_LASTS_NS:
            return now
        at = self._waiting.get(link)
        if at is not None and at > now:
            return at if at <= latest else None
        if at is not None:
            del self._waiting[link]
        if at is None or now < self._behind_until or now > at + _TURN_LASTS_NS:
            earliest = now if at is None else self._behind_until
            if (at := self._queue(earliest, latest, now)) is None:
                return None
        if at > now:
            self._waiting[link] = at
            return at
        self._begun[link] = now
        self._given += 1
        return now

    def woke(self, due_at: int, now: int) -> None:
        if now - due_at > _PUNCTUAL_NS:
            self._behind_until = now + _CATCH_UP_NS
        if now >= self.rush_ends_at:
            self._end_rush(now)

    def _queue(self, earliest: int, latest: int, now: int) -> int | None:
        at = max(now, earliest, self._booked_until - _AT_ONCE_NS)
        self._note_rush(min(at, latest), now)
        self._note_burst(now)
        if at > latest:
            return None
        turn_ns, _ = self._costs.summary(now) or (_FIRST_GUESS_NS, 0)
        self._booked_until = max(self._booked_until, now) + turn_ns
        return at

    def _note_burst(self, now: int) -> None:
        clumped = self._clump.value(now) > 1 + 1.5 * self._usual.value(now)
        self._clump.add(1, now)
        self._usual.add(_CLUMP_NS / _USUAL_NS, now)
        in_burst = clumped or self._booked_until - now > _BURST_NS
        self._in_bursts += (in_burst - self._in_bursts) / 16
        self.bursty = self._in_bursts > _BURSTY[0 if self.bursty else 1]

    def _note_rush(self, at: int, now: int) -> None:
        if self._booked_until <= now and self._asked < _RUSH_LINKS:
            self._asked = self._given = 0
        self._asked += 1
        if self._asked == _RUSH_LINKS:
            self._rush_began_at, self._busy_before_ns = now, self._busy_ns()
            self.rush_ends_at = now
        if self._asked >= _RUSH_LINKS:
            ends_at = max(self.rush_ends_at, at + _ORDER_LASTS_NS)
            self.rush_ends_at = min(ends_at, self._rush_began_at + _LONGEST_RUSH_NS)

    def _end_rush(self, now: int) -> None:
        """Refusals and other work count towards the cost, as they leave less for the turns."""
        busy_ns = self._busy_ns() - self._busy_before_ns
        if busy_ns and self._given:
            cost_ns = int(busy_ns / self._given / _FULL)
            self._costs.add(now, min(max(cost_ns, _SHORTEST_TURN_NS), _LONGEST_TURN_NS))
        self.rush_ends_at, self._asked, self._given = NEVER, 0, 0

    def _busy_ns(self) -> int:
        use = self._cpu_use()
        return use.ran_ns + use.waited_ns
