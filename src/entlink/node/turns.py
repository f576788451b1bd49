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
from entlink.planner.physics import Source

_PATIENCE = 0.4
_HANDOVER_NS = 5 * MS
_AT_ONCE_NS = 64 * MS
"""So much work can start together, as the orders' pairs then come at different times."""
_TURN_LASTS_NS = 80 * MS
"""For this long, a link's further orders share the turn of its first."""
_FIRST_GUESS_NS = 4 * MS
_TURN_RANGE_NS = (MS // 2, 32 * MS)
_FULL = 0.8
"""A process that is busier than this keeps hand-overs waiting."""
_RUSH_TURNS = 5
"""With fewer, the process's other work would weigh too much in the measurement."""
_ORDER_LASTS_NS = 120 * MS
_LONGEST_RUSH_NS = SECOND // 2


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
        """When to call `end_rush`."""
        self._cpu_use = cpu_use
        self._costs = Samples(3, 60 * SECOND, least=1)
        self._turns: dict[str, int] = {}  # each link's latest
        self._booked_until = 0
        self._rush_turns = 0  # since the process last had none booked
        self._rush_began = (0, 0)  # the time, and `_busy_ns`

    def book_turn(self, link: str, latest: int, now: int) -> int | None:
        """When the node can start on a hurried order; None if that would be after `latest`."""
        at = self._turns.get(link)
        if at is not None and at + _TURN_LASTS_NS > now:
            return max(at, now) if at <= latest else None
        at = max(now, self._booked_until - _AT_ONCE_NS)
        if at > latest:
            return None
        self._count_towards_rush(at, now)
        turn_ns, _ = self._costs.summary(now) or (_FIRST_GUESS_NS, 0)
        self._turns[link], self._booked_until = at, max(self._booked_until, now) + turn_ns
        return at

    def end_rush(self, now: int) -> None:
        _, busy_before_ns = self._rush_began
        if cost_ns := (self._busy_ns() - busy_before_ns) // self._rush_turns:  # else, no meter
            shortest_ns, longest_ns = _TURN_RANGE_NS
            self._costs.add(now, min(max(int(cost_ns / _FULL), shortest_ns), longest_ns))
        self.rush_ends_at, self._rush_turns = NEVER, 0

    def _count_towards_rush(self, at: int, now: int) -> None:
        if self._booked_until <= now and self.rush_ends_at == NEVER:
            self._rush_turns = 0
        self._rush_turns += 1
        if self._rush_turns == _RUSH_TURNS:
            self._rush_began = now, self._busy_ns()
        if self._rush_turns >= _RUSH_TURNS:
            self.rush_ends_at = min(at + _ORDER_LASTS_NS, self._rush_began[0] + _LONGEST_RUSH_NS)

    def _busy_ns(self) -> int:
        use = self._cpu_use()
        return use.ran_ns + use.waited_ns
