"""A link holds its stated chances to what became of its orders.

No forecast knows of a slow spell that has yet to begin, or of every habit of an application. So
failures beyond the stated risks are a debt, and the next orders are told lower chances until those
have made up for it. Each pair of applications has its own, so a faulty one harms nobody else.
"""

from dataclasses import dataclass

from msgspec.structs import replace

from entlink.link.lead.short_orders import applications_of
from entlink.model.orders import Cause, Quote, Reason
from entlink.model.recent import Recent
from entlink.model.time import MS, NEVER, SECOND
from entlink.wire.records import Record, Ticket

_FORGIVEN = 1.5
"""Luck alone runs up a debt of about this many failures."""
_ORDERS = 64
"""A debt is spread over this many orders."""
_TOGETHER = 3
"""Orders that were open together may fail for one cause, and count as at most so many."""
_MOST = 8
_REST_NS = 3 * SECOND // 2
"""A debt that has its orders refused is made up for by time, at so much for each failure."""
_MEMORY_NS = 300 * SECOND
_REMEMBERED = 1024


@dataclass(slots=True)
class _Debt:
    failures: float = 0.0
    failed_at: int = 0
    """This time is on the link's clock."""
    together: int = 0
    rests_since: int = NEVER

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

    def failed(self, record: Record, now: int) -> None:
        """Count a failure once."""
        if record.opened in self._counted:
            return
        self.excuse(record, now)
        key = applications_of(record.ticket)
        debt = self._debts.get(key) or _Debt()
        if not record.deadline - record.ticket.terms.deadline_ns < debt.failed_at <= now:
            debt.failed_at, debt.together = now, 0
        debt.together += 1
        debt.failures = min(debt.failures + (debt.together <= _TOGETHER), _MOST)
        self._debts.put(key, debt, now)

    def risk(self, ticket: Ticket, now: int) -> float:
        """What the order's applications add to the risk that the link forecasts."""
        if (debt := self._debt(ticket, now)) is None:
            return 0.0
        if debt.rests_since < now:
            debt.failures = max(debt.failures - (now - debt.rests_since) / _REST_NS, 0)
            debt.rests_since = now
        return debt.risk

    def admitted(self, ticket: Ticket, chance: float, now: int) -> None:
        if debt := self._debt(ticket, now):
            debt.failures, debt.rests_since = max(debt.failures - (1 - chance), 0), NEVER

    def refused(self, ticket: Ticket, quote: Quote, now: int) -> Quote:
        """A refusal that is due to the debt names it, and says when it will be small enough."""
        debt, confidence = self._debt(ticket, now), ticket.terms.confidence
        if not (debt and quote.chance < confidence <= quote.chance / (1 - debt.risk)):
            return quote
        debt.rests_since = now
        if quote.cause is not Cause.COLD and 1 - debt.risk >= confidence:
            return quote
        excess = (1 - debt.risk) * (confidence / quote.chance - 1)
        retry_ms = excess * _ORDERS * _REST_NS // MS + 1.0
        return replace(quote, reason=Reason.OVERLOADED, retry_after_ms=retry_ms, cause=Cause.DELAY)

    def _debt(self, ticket: Ticket, now: int) -> _Debt | None:
        """A standing order's chance is a share of its periods, and has no part in this."""
        if self._debts.is_empty or ticket.terms.periods:
            return None
        self._debts.forget_before(now - _MEMORY_NS)
        return self._debts.get(applications_of(ticket))
