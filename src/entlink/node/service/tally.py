"""One link's counters, and its memory of recent refusals."""

from bisect import bisect_left
from collections import Counter
from typing import NamedTuple

from entlink.model.orders import Quote, Reason, Terms
from entlink.model.time import MS, NEVER, SECOND, US
from entlink.node.recent import Recent
from entlink.node.service.connection import Connection
from entlink.wire.client_messages import WAIT_BUCKETS, WAIT_EDGES_MS, Refused
from entlink.wire.records import Ticket, Verdict

_REMEMBERED_REFUSALS = 256


class Refusal(NamedTuple):
    terms: Terms
    quote: Quote
    client: str
    at: int
    """On that client's clock: after it sent the order, and before it could hear the answer."""


class Tally:
    def __init__(self) -> None:
        self.counters: Counter[str] = Counter()
        self.refusals = Recent[str, Refusal](_REMEMBERED_REFUSALS)
        self.wait_ms_buckets: Counter[str] = Counter()
        self.wait_ms_sum = 0.0
        self._overloaded_at = -NEVER

    def is_overloaded(self, now: int) -> bool:
        return now - self._overloaded_at < SECOND

    def answered(self, quote: Quote, now: int) -> None:
        if quote.reason in (Reason.OVERLOADED, Reason.OVER_SHARE):
            self._overloaded_at = now

    def refuse(self, connection: Connection, ticket: Ticket, quote: Quote, now: int) -> None:
        connection.send(Refused(ticket.name, quote))
        self.answered(quote, now)
        self.counters[f"refused:{quote.reason}"] += 1
        refused_at = connection.clock.at_least(now + US)
        refusal = Refusal(ticket.terms, quote, connection.client, refused_at)
        self.refusals.put(ticket.name, refusal, now)

    def earlier_refusal(self, ticket: Ticket, client: str, submitted: int) -> Quote | None:
        """A client may have acted on a refusal that crossed its retry, so the retry gets it too."""
        refusal = self.refusals.get(ticket.name)
        if refusal and (refusal.client, refusal.terms) == (client, ticket.terms):
            return refusal.quote if submitted <= refusal.at else None
        return None

    def decided(self, verdict: Verdict, wait_ns: int | None) -> None:
        fulfilled = verdict.state == "fulfilled"
        self.counters["fulfilled" if fulfilled else f"failed:{verdict.reason}"] += 1
        if fulfilled and wait_ns is not None:
            wait_ms = wait_ns / MS
            self.wait_ms_buckets[WAIT_BUCKETS[bisect_left(WAIT_EDGES_MS, wait_ms)]] += 1
            self.wait_ms_sum += wait_ms
