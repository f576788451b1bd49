"""A ration on the planning that gives no pairs: quotes, refusals, and orders that fail.

Each takes up to a few milliseconds, so one application could otherwise keep a node busy with them.
"""

from entlink.model.time import SECOND
from entlink.node.limits import WASTED_PLANS_AT_ONCE, WASTED_PLANS_PER_S

_COST_NS = SECOND // WASTED_PLANS_PER_S
_RATION_NS = WASTED_PLANS_AT_ONCE * _COST_NS


class Waste:
    def __init__(self) -> None:
        self._paid_until: dict[str, int] = {}  # by requester

    def wait_ns(self, flow: str, now: int) -> int:
        """How long until this requester is planned for again; 0 if it is now."""
        return max(0, self._paid_until.get(flow, now) + _COST_NS - _RATION_NS - now)

    def charge(self, flow: str, now: int) -> None:
        if flow not in self._paid_until:
            self._paid_until = {f: until for f, until in self._paid_until.items() if until > now}
        self._paid_until[flow] = max(self._paid_until.get(flow, now), now) + _COST_NS
