"""This process's running totals of what no order's record shows: hold times and refusals.

A hold can outlast its order's record, and only one end sees it end. A hold that is lost in a kill
is never guessed, so its qubits stay counted as untimed.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from entlink.link.hardware.qubits import Hold
from entlink.model.orders import Cause, LimitName, Quote, Reason
from entlink.model.time import MS, NEVER, US
from entlink.wire.recording import RECENT_REFUSALS, HoldTotal, RefusalTotal, RefusedOrder, Totals
from entlink.wire.records import Ticket
from entlink.wire.usage import HOUR_MS

MAX_TOTALS = 4096
"""Past this, the totals start again under a new number, as after a restart."""
_FULLY_NAMED_KINDS = 256
"""A report names only the last refusal of each further kind."""
_MAX_RECEIVERS = 16
"""An application's refusals on a link are counted apart for so many, as it may name any."""

_HoldKey = tuple[str, int, str, int, str, int]
_Kind = tuple[str, str, int, Reason | None, Cause | None, LimitName | None, str]
"""A link, a flow and its ID, why it was refused, and the receiver."""


@dataclass(slots=True)
class Refusals:
    """Those of one kind in the last few seconds."""

    first_at: int
    latest: deque[tuple[Ticket, Quote, int]]
    count: int = 0


class RunningTotals:
    def __init__(self, new_run: Callable[[], int]) -> None:
        self._new_run = new_run
        self._run = 0
        self._holds: dict[_HoldKey, tuple[int, int]] = {}  # qubits and nanoseconds
        self._refusals: dict[tuple[int, _Kind], int] = {}  # by hour
        self._receivers: dict[tuple[str, str], set[str]] = {}  # by link and flow
        self._new_holds: dict[_HoldKey, None] = {}
        self._new_refusals: dict[_Kind, Refusals] = {}

    def freed(self, link: str, hold: Hold, now: int) -> None:
        """Some of the hold's qubits are free. None counts for longer than its order's hold."""
        record, ticket = hold.order.record, hold.order.record.ticket
        if record.hour is None:
            return
        count = hold.end - hold.position - len(hold.halves) - hold.timed
        hold.timed += count
        if hold.sent_to and not hold.waived_here:
            held_ns = count * min(now - hold.since, hold.order.hold_ns)
        elif hold.is_spare and not hold.position < hold.ceiling < NEVER:
            return  # The order may lack them, and have other pairs at their positions.
        else:
            held_ns = 0
        receiver, receiver_id = ticket.receiver, record.notes.receiver_id
        key = link, record.hour, hold.order.flow, ticket.app_id, receiver, receiver_id
        qubits, total_ns = self._holds.get(key, (0, 0))
        self._holds[key], self._new_holds[key] = (qubits + count, total_ns + held_ns), None

    def refused(self, link: str, flow: str, ticket: Ticket, quote: Quote, now: int) -> None:
        kind = link, flow, ticket.app_id, quote.reason, quote.cause, quote.limit, ticket.receiver
        refusals = self._new_refusals.get(kind) or self.count_refusals(self._bounded(kind), 0, now)
        refusals.count += 1
        refusals.latest.append((ticket, quote, now))

    def _bounded(self, kind: _Kind) -> _Kind:
        receivers = self._receivers.setdefault(kind[:2], set())
        if len(receivers) < _MAX_RECEIVERS:
            receivers.add(kind[-1])
        return kind if kind[-1] in receivers else (*kind[:-1], "")

    def count_refusals(self, kind: _Kind, count: int, now: int) -> Refusals:
        if not (refusals := self._new_refusals.get(kind)):
            named = RECENT_REFUSALS if len(self._new_refusals) < _FULLY_NAMED_KINDS else 1
            refusals = self._new_refusals[kind] = Refusals(now, deque(maxlen=named))
        refusals.count += count
        return refusals

    def take_news(
        self,
        offset_of: Callable[[str], int],
        count_refusals: Callable[[str, int, int, int], None] | None = None,
    ) -> Totals | None:
        """Those that have changed since the last call. A link's calendar is ahead by its offset.

        `count_refusals` gets a link, an hour, the run and a number of new refusals.
        """
        if not (self._new_holds or self._new_refusals):
            return None
        self._run = self._run or self._new_run()
        news = Totals(self._run, [], [])
        for held in self._new_holds:
            qubits, held_ns = self._holds[held]
            news.holds.append(HoldTotal(*held, qubits, held_ns // US))
        for kind, new in self._new_refusals.items():
            link, flow, app_id, reason, cause, limit, receiver = kind
            assert reason is not None
            offset_ns = offset_of(link)
            latest = [
                RefusedOrder(t.name, t.receiver, t.terms, quote, (at + offset_ns) // MS)
                for t, quote, at in new.latest
            ]
            hour = (new.first_at + offset_ns) // MS // HOUR_MS
            count = self._refusals[hour, kind] = self._refusals.get((hour, kind), 0) + new.count
            who, why = (flow, app_id), (reason, cause)
            total = RefusalTotal(link, hour, *who, *why, count, latest, limit, receiver)
            news.refusals.append(total)
            if count_refusals:
                count_refusals(link, hour, self._run, new.count)
        self._new_holds, self._new_refusals = {}, {}
        if len(self._holds) + len(self._refusals) > MAX_TOTALS:
            self.clear()
        return news

    def clear(self) -> None:
        self._run, self._holds, self._refusals, self._receivers = 0, {}, {}, {}
        self._new_holds, self._new_refusals = {}, {}
