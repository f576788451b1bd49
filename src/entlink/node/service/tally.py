"""One link's counters, and its memory of recent refusals."""

from bisect import bisect_left
from collections import Counter

from entlink.model.orders import Quote, Reason
from entlink.model.time import MS, NEVER, SECOND
from entlink.node.service.connection import Connection
from entlink.wire.client_messages import Refused
from entlink.wire.records import Ticket, Verdict

_WAIT_EDGES_MS = (5, 10, 20, 50, 100, 150, 200, 500, 1000, 5000)
_REMEMBERED_REFUSALS = 256


class Tally:
    def __init__(self) -> None:
        self.counters: Counter[str] = Counter()
        self.refusals: dict[str, tuple[Ticket, Quote]] = {}
        self._waits = [0] * (len(_WAIT_EDGES_MS) + 1)
        self._overloaded_at = -NEVER

    @property
    def wait_ms_buckets(self) -> dict[str, int]:
        return dict(zip([*map(str, _WAIT_EDGES_MS), "+Inf"], self._waits, strict=True))

    def is_overloaded(self, now: int) -> bool:
        return now - self._overloaded_at < SECOND

    def answered(self, quote: Quote, now: int) -> None:
        if quote.reason in (Reason.OVERLOADED, Reason.OVER_SHARE):
            self._overloaded_at = now

    def refuse(self, connection: Connection, ticket: Ticket, quote: Quote, now: int) -> None:
        connection.send(Refused(ticket.name, quote))
        self.answered(quote, now)
        self.counters[f"refused:{quote.reason}"] += 1
        self.refusals[ticket.name] = (ticket, quote)
        if len(self.refusals) > _REMEMBERED_REFUSALS:
            del self.refusals[next(iter(self.refusals))]

    def decided(self, verdict: Verdict, wait_ns: int | None) -> None:
        fulfilled = verdict.state == "fulfilled"
        self.counters["fulfilled" if fulfilled else f"failed:{verdict.reason}"] += 1
        if fulfilled and wait_ns is not None:
            self._waits[bisect_left(_WAIT_EDGES_MS, wait_ns / MS)] += 1
