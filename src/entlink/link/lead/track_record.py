"""A link holds its stated chances to what became of its orders.

No forecast knows of a slow spell that has yet to begin, or of every habit of an application. So
failures beyond the stated risks are a debt, and the next orders are told lower chances until those
have made up for it. Each pair of applications has its own, so a faulty one harms nobody else.
"""

import math
from dataclasses import dataclass

from msgspec.structs import replace

from entlink.link.lead.short_orders import applications_of
from entlink.model.orders import Cause, Quote, Reason
from entlink.model.recent import Recent
from entlink.model.time import MS, SECOND
from entlink.wire.records import Record, Ticket

_FORGIVEN = 1.5
"""Luck alone runs up a debt of about this many failures."""
_ORDERS = 128
"""A debt is spread over this many orders."""
_TOGETHER = 3
"""Orders that were open together may fail for one cause, and count as at most so many."""
_MOST, _MOST_OF_THEIR_OWN = 8.8, 7.8
"""Applications answer for their own lateness, so that alone adds a risk of under 5%."""
_REST_NS = 3 * SECOND // 2
"""A debt that would refuse an order is forgiven one failure for each such time without any."""
_MEMORY_NS = 300 * SECOND
_REMEMBERED = 1024


@dataclass(slots=True)
class _Debt:
    failures: float = 0.0
    failed_at: int = 0
    """This time is on the link's clock."""
    together: int = 0
    rests_since: int = 0
    has_recurred: bool = False
    """Until failures recur, they may all be one pause's, which says nothing of the next order."""

    @property
    def risk(self) -> float:
        return max(self.failures - _FORGIVEN, 0) / _ORDERS * self.has_recurred


class TrackRecord:
    def __init__(self) -> None:
        self._debts = Recent[tuple[str, str, float], _Debt](_REMEMBERED)
        self._counted = Recent[int, None](_REMEMBERED)  # by the stamp of their admission

    def excuse(self, record: Record, now: int) -> None:
        """An order that a cut or a stall has left unanswered was told no chance."""
        self._counted.put(record.opened, None, now)
        self._counted.forget_before(now - _MEMORY_NS)

    def failed(self, record: Record, now: int, *, by_the_link: bool) -> bool:
        """Count a failure once. Returns whether it is new, and says anything of the machine.

        It does not if the applications have all the debt that they can answer for.
        """
        if record.opened in self._counted:
            return False
        self.excuse(record, now)
        key = _account_of(record.ticket)
        debt = self._debts.get(key) or _Debt()
        if not record.deadline - record.ticket.terms.deadline_ns < debt.failed_at <= now:
            debt.failed_at, debt.together, debt.has_recurred = now, 0, debt.failures > 0
        debt.together, debt.rests_since = debt.together + 1, now
        most = _MOST if by_the_link else max(_MOST_OF_THEIR_OWN, debt.failures)
        debt.failures = min(debt.failures + (debt.together <= _TOGETHER), most)
        self._debts.put(key, debt, now)
        return by_the_link or debt.failures < most

    def objection(self, ticket: Ticket, now: int) -> Quote | None:
        """A debt refuses the orders whose confidence it rules out, until rests have lowered it."""
        if (debt := self._debt(ticket, now)) is None:
            return None
        rests = math.ceil((ticket.terms.confidence - (1 - debt.risk)) * _ORDERS)
        if rests <= 0:
            return None
        if 0 < (left_ns := debt.rests_since + rests * _REST_NS - now) <= rests * _REST_NS:
            return Quote(1 - debt.risk, Reason.OVERLOADED, left_ns // MS + 1.0, cause=Cause.DELAY)
        debt.failures, debt.rests_since = debt.failures - rests, debt.rests_since + rests * _REST_NS
        return None

    def eased(self, ticket: Ticket, chance: float, now: int) -> Ticket:
        """The order at the highest whole percent, up to `chance`, that no debt refuses."""
        confidence = math.floor(100 * chance) / 100
        ticket = replace(ticket, terms=replace(ticket.terms, confidence=confidence))
        refusal = self.objection(ticket, now)
        return self.eased(ticket, refusal.chance, now) if refusal else ticket

    def stated(self, ticket: Ticket, forecast: float, now: int, *, is_admitted: bool) -> float:
        """The lower of two estimates: the link's forecast, and what the debt allows."""
        if (debt := self._debt(ticket, now)) is None:
            return forecast
        chance = min(forecast, 1 - debt.risk)
        if is_admitted:
            debt.failures = max(debt.failures - (1 - chance), 0)
        return chance

    def _debt(self, ticket: Ticket, now: int) -> _Debt | None:
        """A standing order's chance is a share of its periods, and has no part in this."""
        if self._debts.is_empty or ticket.terms.periods:
            return None
        self._debts.forget_before(now - _MEMORY_NS)
        return self._debts.get(_account_of(ticket))


def _account_of(ticket: Ticket) -> tuple[str, str, float]:
    """Long shots run up a debt by luck alone, which must not refuse surer orders."""
    return *applications_of(ticket), ticket.terms.confidence
