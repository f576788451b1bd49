"""A link holds its stated chances to what became of its orders.

No forecast knows of a slow spell that has yet to begin, or of every habit of an application. So
failures beyond the stated risks are a debt, and the next orders are told lower chances until those
have made up for it. Each pair of applications has its own, so a faulty one harms nobody else.
"""

from dataclasses import dataclass

from entlink.link.lead.short_orders import applications_of
from entlink.model.orders import Cause, Quote, Reason
from entlink.model.recent import Recent
from entlink.model.time import MS, SECOND
from entlink.wire.records import Record, Ticket

_FORGIVEN = 1.5
"""Luck alone runs up a debt of about this many failures."""
_ORDERS = 64
"""A debt is spread over this many orders."""
_TOGETHER = 3
"""Orders that were open together may fail for one cause, and count as at most so many."""
_MOST, _REST_NS = 8, 3 * SECOND // 2
"""Beyond this debt the confidence is not met. Each failure then stops the orders for so long."""
_MEMORY_NS = 300 * SECOND
_REMEMBERED = 1024


@dataclass(slots=True)
class _Debt:
    failures: float = 0.0
    failed_at: int = 0
    """This time is on the link's clock."""
    together: int = 0
    rests_until: int = 0

    @property
    def risk(self) -> float:
        return max(self.failures - _FORGIVEN, 0) / _ORDERS


class TrackRecord:
    def __init__(self) -> None:
        self._debts = Recent[tuple[str, str], _Debt](_REMEMBERED)
        self._counted = Recent[int, None](_REMEMBERED)  # by the stamp of their admission

    def excuse(self, record: Record, now: int) -> None:
        """An order that a cut or a stall has left unanswered was told no chance."""
        self._counted.put(record.opened, None, now)
        self._counted.forget_before(now - _MEMORY_NS)

    def failed(self, record: Record, now: int, *, by_the_link: bool) -> None:
        """Count a failure once. If an application's own lateness caused it, it stops no orders."""
        if record.opened in self._counted:
            return
        self.excuse(record, now)
        key = applications_of(record.ticket)
        debt = self._debts.get(key) or _Debt()
        if not record.deadline - record.ticket.terms.deadline_ns < debt.failed_at <= now:
            debt.failed_at, debt.together = now, 0
        debt.together += 1
        debt.failures += debt.together <= _TOGETHER
        if by_the_link and debt.failures > _MOST:
            debt.rests_until = now + _REST_NS
        debt.failures = min(debt.failures, _MOST)
        self._debts.put(key, debt, now)

    def objection(self, ticket: Ticket, now: int) -> Quote | None:
        debt = self._debt(ticket, now)
        if not (debt and 0 < debt.rests_until - now <= _REST_NS):
            return None
        if (chance := 1 - debt.risk) >= ticket.terms.confidence:
            return None
        retry_ms = (debt.rests_until - now) // MS + 1.0
        return Quote(chance, Reason.OVERLOADED, retry_ms, cause=Cause.DELAY)

    def stated(self, ticket: Ticket, forecast: float, now: int, *, is_admitted: bool) -> float:
        """The chance to state. It is never below the confidence for which the order gets in."""
        if (debt := self._debt(ticket, now)) is None:
            return forecast
        chance = min(max(forecast * (1 - debt.risk), ticket.terms.confidence), forecast)
        debt.failures = max(debt.failures - (1 - chance) * is_admitted, 0)
        return chance

    def _debt(self, ticket: Ticket, now: int) -> _Debt | None:
        """A standing order's chance is a share of its periods, and has no part in this."""
        if self._debts.is_empty or ticket.terms.periods:
            return None
        self._debts.forget_before(now - _MEMORY_NS)
        return self._debts.get(applications_of(ticket))
