"""Spreads the planning of standing orders over a node's turns."""

from collections.abc import Callable

from entlink.link.alarms import Alarms
from entlink.link.order import LinkOrder
from entlink.model.time import MS

_PLANNED_AT_ONCE = 16


class Pacing:
    """Each plan takes milliseconds, and a fault brings all of them at once."""

    def __init__(self, alarms: Alarms, advance: Callable[[LinkOrder, int], None]) -> None:
        self.put_off: dict[LinkOrder, None] = {}
        """The orders that wait for the next turn."""
        self._alarms = alarms
        self._advance = advance
        self._planned_at, self._planned = 0, set[str]()

    def may_plan(self, order: LinkOrder, now: int) -> bool:
        """Whether the order may be planned in this turn. If not, it is advanced again soon."""
        if self._planned_at != now:
            self._planned_at, self._planned = now, set()
        if order.name in self._planned or len(self._planned) < _PLANNED_AT_ONCE:
            self._planned.add(order.name)
            return True
        self.defer(order, now)
        return False

    def defer(self, order: LinkOrder, now: int) -> None:
        self.put_off[order] = None
        self._alarms[self._plan_more, None] = now + MS

    def _plan_more(self, _: None, now: int) -> None:
        orders, self.put_off = self.put_off, {}
        for order in orders:
            self._advance(order, now)
