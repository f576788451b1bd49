"""A scenario's application at one node. Real and virtual replays both run it. It does no I/O."""

import heapq
from collections import Counter
from collections.abc import Callable, Iterable
from functools import lru_cache
from typing import Any

from entlink.client import events
from entlink.client.blocks import Block, MeasuredBlock, StoredBlock
from entlink.client.order import ClientOrder
from entlink.client.session import MAX_OPEN_ORDERS, Session
from entlink.client.stream import Cursor
from entlink.lab.audit import records
from entlink.lab.audit.records import HistoryRecord
from entlink.lab.bench.load.setbacks import Setbacks
from entlink.lab.scenario import Order
from entlink.model.orders import MAX_PAIRS, Quote, Terms
from entlink.model.time import NEVER
from entlink.wire import client_messages as wire

LIMITS = {"max_open": MAX_OPEN_ORDERS, "max_periods": MAX_PAIRS, "timed": True}


class Player:
    """Submits orders, takes and holds their pairs, and records all that it sends and gets.

    Its host passes every event of the session to `handle`, and calls `advance` at `wake_at`.
    `clock` is the application's own. If that is not the recorder's, `true_time` maps it there.
    The players of one process share their `failures`.
    """

    def __init__(
        self,
        session: Session,
        node: str,
        app: str,
        record: Callable[[HistoryRecord], object],
        clock: Callable[[], int],
        true_time: Callable[[int], int] | None = None,
        tally: Counter[str] | None = None,
        failures: Setbacks | None = None,
    ) -> None:
        self.accepting = False
        self.has_predecessor = False
        """If so, an incoming order may be one that a lost client had begun."""
        self.wake_at = NEVER
        self.tally: Counter[str] = Counter() if tally is None else tally
        """The orders placed here: `open`, or their outcome. Players may share one."""
        self.on_earlier_wake: Callable[[], object] = int
        """A host that does not look at `wake_at` after each event sets this."""
        self.save_records: Callable[[], object] = int
        """A host that holds records back sets this. A successor needs all those of streams."""
        self._session = session
        self._node, self._app = node, app
        self._record = record
        self._note = record if true_time is None else self._record_in_true_time
        """It takes a record whose `t` is on the application's clock."""
        self._clock = clock
        self._drifts = true_time is not None
        self._true_time = true_time or int
        self._accept_ref = 0
        self._failures, self._refusals = failures or Setbacks(), Setbacks()
        self._open: dict[str, ClientOrder] = {}
        self._streams: dict[str, ClientOrder] = {}
        self._holds: list[tuple[int, str, list[str]]] = []

    @property
    def open_orders(self) -> int:
        return len(self._open)

    def start(self, cursors: Iterable[Cursor] | None = None) -> None:
        """Accept orders. A client that replaces a lost one passes its `cursors`, even if empty."""
        now = self._clock()
        self.has_predecessor = cursors is not None
        self._record(records.Started(self._true_time(now), self._node, self._app))
        for cursor in cursors or ():
            order = self._streams[cursor.order] = self._session.resume(cursor, now)
            if order.is_requester:
                self._hold(order)
        self._accept_ref = self._session.accept([f"*/{self._app}"], now, **LIMITS)

    def cursors(self) -> list[Cursor]:
        """Where a successor would carry on with the measured and standing orders."""
        return [order.cursor for order in self._streams.values()]

    def submit(self, row: int, order: Order) -> bool:
        """Returns whether the library has refused it at once, with no word to the node."""
        terms, asked = _known(order.terms)
        now, node, app, peer = self._clock(), self._node, self._app, order.peer
        placed = self._session.place(peer, app, terms, now, id=str(row) if order.own_id else None)
        self._hold(placed)
        deadline_at = now + terms.deadline_ns if self._drifts else None
        self._note(
            records.Submitted(
                now,
                node,
                app,
                placed.name,
                peer,
                app,
                asked,
                row,
                deadline_at and self._true_time(deadline_at),
            )
        )
        if placed.is_resumable and not placed.is_over:
            self.save_records()
        return placed.is_over

    def advance(self) -> None:
        """Release the qubits that have been held for long enough."""
        self.release_until(self._clock())

    def release_until(self, at: int) -> None:
        """As `advance` at that time. A host that calls it sooner must not write until then."""
        holds = self._holds
        while holds and holds[0][0] <= at:
            _, name, pair_ids = heapq.heappop(holds)
            self._release(name, pair_ids, at)
        self.wake_at = holds[0][0] if holds else NEVER

    def cancel_open(self, after_each: Callable[[], object] = int) -> None:
        for order in list(self._open.values()):
            now = self._clock()
            self._record(records.Cancelled(*self._about(order.name, now)))
            self._session.cancel(order, now)
            after_each()

    def handle(self, event: events.Event) -> None:
        if handler := _HANDLERS.get(type(event)):
            handler(self, event)
            if self._streams:
                self.save_records()

    def _on_ready(self, event: events.PairsReady) -> None:
        order = event.order
        while self._session.take(order, self._clock()) is not None:
            if not (order.is_resumable or order.has_blocks):
                return

    def _on_reported(self, event: events.PairsReported) -> None:
        self._keep(event.order, event.block)

    def _on_answered(self, event: events.Answered) -> None:
        if event.ref == self._accept_ref:
            self.accepting = isinstance(event.answer, wire.Ok)

    def _on_acknowledged(self, event: events.OrderAcknowledged) -> None:
        order = event.order
        if order.is_resumable:
            self._follow(order)
        self._note(
            records.Acknowledged(self._clock(), self._node, self._app, order.name, event.chance)
        )

    def _on_incoming(self, event: events.OrderIncoming) -> None:
        order = event.order
        if order.is_resumable:
            self._follow(order)
        _, asked = _known(order.terms)
        self._note(records.Incoming(self._clock(), self._node, self._app, order.name, asked))
        if self.has_predecessor:
            self._on_resumed(event)

    def _on_ended(self, event: events.OrderEnded) -> None:
        order, state, reason = event.order, event.outcome.state, event.outcome.reason
        if state == "unknown":  # The audit demands an excuse for it too, and goes by its reason.
            state = "unconfirmed"
        if order.is_requester and not order.holding:
            about = self._about(order.name)
            self._record(records.LookedUp(*about, about[0], state, reason))
        else:
            now, behind, submitted = self._clock(), 0, order.submitted_ns
            if submitted is not None and now > (due := submitted + order.terms.deadline_ns):
                due -= order.terms.verdict_margin_ns
                behind = self._failures.count_since(due) + self._refusals.count_since(due)
            if state == "failed":
                self._failures.add(now)
            name = order.name
            self._note(records.Outcome(now, self._node, self._app, name, state, reason, behind))
        is_unanswered = order.is_requester and order.chance is None and not order.resumed
        self._close(order, "unanswered" if is_unanswered else state)

    def _on_refused(self, event: events.OrderRefused) -> None:
        self._record(_refused(self._about(event.order.name), event.quote))
        self._refusals.add(self._clock())
        self._close(event.order, "refused")

    def _on_voided(self, event: events.PairsVoided) -> None:
        about, run = self._about(event.order.name), event.run
        self._record(records.Void(*about, run.first_pair, run.last_pair, event.in_doubt))

    def _on_doubt(self, event: events.TicketsInDoubt) -> None:
        at = self._clock()
        self._note(records.TicketsInDoubt(at, self._node, self._app, event.peer, event.orders))

    def _on_missed(self, event: events.PeriodsMissed) -> None:
        about = self._about(event.order.name)
        self._record(records.Missed(*about, event.periods.start, len(event.periods)))

    def _on_resumed(self, event: events.OrderResumed | events.OrderIncoming) -> None:
        about = self._about(event.order.name)
        self._record(records.Resumed(*about, event.position, event.order.cursor.period))

    def _on_known(self, event: events.OrderKnown) -> None:
        about, status = self._about(event.order.name), event.status
        self._record(records.LookedUp(*about, about[0], status.state, status.reason))
        self._close(event.order, "unconfirmed")

    def _keep(self, order: ClientOrder, block: Block) -> None:
        at, node, app, name = block.at_ns, self._node, self._app, order.name
        prefix, seqs, bells = block.prefix, block.seqs, bytes(block.bells)
        if block.lost:
            self._note(records.Lost(at, node, app, name, prefix, seqs, bells, block.in_doubt))
        elif type(block) is StoredBlock:
            bounds, period = block.fidelities, block.period
            self._note(records.Stored(at, node, app, name, prefix, seqs, bells, bounds, period))
            release_at = at + order.terms.hold_ns
            heapq.heappush(self._holds, (release_at, name, block.ids))
            if release_at < self.wake_at:
                self.wake_at = release_at
                self.on_earlier_wake()
        elif type(block) is MeasuredBlock:
            bases, bits = bytes(block.bases), bytes(block.outcomes)
            self._note(records.Measured(at, node, app, name, prefix, seqs, bells, bases, bits))
            self._save(order, block.end)

    def _save(self, order: ClientOrder, through: int) -> None:
        now = self._clock()
        self._note(records.Cursor(now, self._node, self._app, order.name, through))
        self._session.acknowledge(order, through, now)

    def _release(self, name: str, pair_ids: list[str], at: int) -> None:
        self._session.release(pair_ids, self._clock())
        self._note(records.Released(at, self._node, self._app, name, len(pair_ids)))

    def _follow(self, order: ClientOrder) -> None:
        self._streams[order.name] = order

    def _close(self, order: ClientOrder, state: str) -> None:
        if order.is_resumable and self._streams.pop(order.name, None) is not None:
            self.save_records()
        if self._open.pop(order.name, None):
            self.tally["open"] -= 1
            self.tally[state] += 1

    def _hold(self, order: ClientOrder) -> None:
        self._open[order.name] = order
        self.tally["open"] += 1

    def _record_in_true_time(self, record: Any) -> None:
        record.t = self._true_time(record.t)
        self._record(record)

    def _about(self, order: str, now: int | None = None) -> tuple[int, str, str, str]:
        now = self._clock() if now is None else now
        return self._true_time(now) if self._drifts else now, self._node, self._app, order


_HANDLERS: dict[type[events.Event], Callable[[Player, Any], None]] = {
    events.PairsReady: Player._on_ready,
    events.PairsReported: Player._on_reported,
    events.Answered: Player._on_answered,
    events.OrderAcknowledged: Player._on_acknowledged,
    events.OrderIncoming: Player._on_incoming,
    events.OrderEnded: Player._on_ended,
    events.OrderRefused: Player._on_refused,
    events.PairsVoided: Player._on_voided,
    events.TicketsInDoubt: Player._on_doubt,
    events.PeriodsMissed: Player._on_missed,
    events.OrderResumed: Player._on_resumed,
    events.OrderKnown: Player._on_known,
}


def _refused(about: tuple[int, str, str, str], quote: Quote) -> records.Refused:
    offers = tuple(records.Offer(_known(o.terms)[1], o.chance) for o in quote.counter_offers)
    reason, retry_ms = quote.reason or "", quote.retry_after_ms
    return records.Refused(
        *about, reason, quote.chance, retry_ms, offers, quote.limit or quote.cause
    )


@lru_cache(maxsize=256)
def _known(terms: Terms) -> tuple[Terms, records.Asked]:
    """One object for all equal terms, as an application would keep, and their recorded form."""
    return terms, records.Asked(
        terms.mode,
        terms.pairs,
        float(terms.min_fidelity),
        float(terms.deadline_ms),
        terms.together,
        float(terms.hold_ms),
        float(terms.confidence),
        terms.use_within_ms,
        terms.period_ms,
        terms.periods,
        terms.start_ms,
        terms.fresh,
        terms.round,
    )
