"""What a client has said about its orders, until it knows that its node's disk has it.

An acknowledgement that is never recorded makes the nodes void pairs that both applications have
saved. So a client that closes returns what is left, and a later client can hand that in.
"""

from collections.abc import Container, Iterable
from itertools import islice

from msgspec import Struct
from msgspec.structs import replace

from entlink.client.book import OrderBook
from entlink.client.codec import check
from entlink.client.errors import InvalidRequest
from entlink.client.live_order import LiveOrder
from entlink.client.outbox import Outbox
from entlink.client.stages import AWAITS_STATUS
from entlink.model.time import MS, NEVER
from entlink.wire import client_messages as wire

MAX_REPORTS = 65_536
"""This is more than the orders that a client can know of. Past it, the oldest is forgotten."""
REPORTS_PER_SYNC = 512
"""Their lines may have to wait at the node, which hangs up on a client that has too many."""
FIRST_RETRY_NS, LAST_RETRY_NS = 10 * MS, 160 * MS
"""A link that is still behind then lacks its peer, unless it is judging an order of this client."""


class Unrecorded(Struct, frozen=True, omit_defaults=True):
    """A client's last word on one order. Save it whole, for example with `msgspec.json`."""

    order: str
    peer: str
    owner: str
    """The end that it belongs to, as `node/application`."""
    ack: wire.Ack | None = None
    cancel: wire.Cancel | None = None
    verdict: wire.Verdict | None = None

    @property
    def lines(self) -> list[wire.Ack | wire.Cancel | wire.Verdict]:
        return [line for line in (self.ack, self.verdict, self.cancel) if line]


class Reports:
    """The orders of the `OrderBook` repeat themselves. This class speaks for all others."""

    def __init__(self, out: Outbox, orders: OrderBook, owner: str, client_id: str) -> None:
        self._sync_ref: int | None = None  # This connection has yet to answer that `sync`.
        self.retry_at = NEVER
        """When a closed client tries again with the links that were behind."""
        self._is_only_retrying = False  # All but the kept reports are synced.
        self._retry_ns = 0  # It is 0 until the client closes.
        self._were_behind: set[str] = set()  # Until then, a `sync` has named these peers.
        # These go by each report's `id`. A report whose link was behind is only in the first.
        self._kept: dict[int, Unrecorded] = {}
        self._unsaid: dict[int, Unrecorded] = {}  # This connection has yet to be told of these.
        self._said: dict[int, Unrecorded] = {}  # The next `sync` will cover these.
        self._syncing: dict[int, Unrecorded] = {}
        self._out, self._orders, self._owner, self._client_id = out, orders, owner, client_id

    @property
    def are_synced(self) -> bool:
        return self._sync_ref is None and not self._out.needs_sync

    def __contains__(self, report: Unrecorded) -> bool:
        return id(report) in self._kept

    def keep(self, order: LiveOrder, now: int, *, with_ack: bool) -> None:
        """The session will not repeat this order to a new connection."""
        self._is_only_retrying = False
        if report := self._report_of(order, with_ack=with_ack, with_verdict=False):
            self._add(report, self._said)
            # Its `resume` may still wait in a backlog, or its `ack` may have been dropped.
            if order.awaits is AWAITS_STATUS or order.peer in self._were_behind:
                self._say(report, now)

    def hand_in(self, reports: Iterable[Unrecorded], now: int) -> None:
        """Say these, or say them again. They may be an earlier client's."""
        for report in (reports := list(reports)):
            if not isinstance(report, Unrecorded):
                raise InvalidRequest(
                    f"expected what `close` returns, not a {type(report).__name__}"
                )
            if report.owner != self._owner:
                raise InvalidRequest(f"only a client of {report.owner} can hand in {report.order}")
            for line in report.lines:
                check(line)
        for report in reports:
            self._add(report, self._unsaid)
        self.sync_if_due(now)

    def repeat(self, now: int) -> None:
        """Tell a new connection, which must also be asked to `sync` anew."""
        self._out.needs_sync = bool(self._kept) or not self.are_synced
        self._sync_ref, self._syncing, self._said, self._unsaid = None, {}, {}, dict(self._kept)
        self._say_some(now)

    def close(self, now: int) -> None:
        """Make sure of every acknowledgement, and try again with links that were behind."""
        self._out.needs_sync |= any(order.has_acknowledged for order in self._followed(now))
        self._retry_ns = FIRST_RETRY_NS
        self._keep_for(self._were_behind, now)
        self.retry(now)

    def retry(self, now: int) -> None:
        self._is_only_retrying = self.are_synced
        under_way, self.retry_at = self._said | self._syncing, NEVER
        self.hand_in([report for key, report in self._kept.items() if key not in under_way], now)

    def sync_if_due(self, now: int) -> None:
        """One `sync` is out at a time, and only after all that a new connection has to repeat."""
        is_free = self._sync_ref is None and self._out.online and not self._orders.is_repeating
        if self._out.needs_sync and is_free:
            self._say_some(now)
            self._sync_ref, self._out.needs_sync = self._out.next_ref(), bool(self._unsaid)
            self._syncing, self._said = self._said, {}
            self._out.send(wire.Sync(ref=self._sync_ref, now=now))

    def synced(self, ok: wire.Ok, now: int) -> None:
        if ok.ref == self._sync_ref:
            for key, report in self._syncing.items():
                if report.peer not in ok.behind:
                    self._forget(key)
            self._sync_ref, self._syncing = None, {}
            if ok.behind and self._retry_ns:
                self._keep_for(ok.behind, now)
                self._retry_later(ok.behind, now)
            else:
                self._were_behind.update(ok.behind)

    def unrecorded(self, now: int, *, is_closed: bool) -> list[Unrecorded]:
        """Only a closed client has asked its node about the orders that it still follows."""
        reports = list(self._kept.values())
        is_synced = is_closed and (self.are_synced or self._is_only_retrying)
        for order in self._followed(now):
            with_ack = not (order.detached or is_synced)
            if report := self._report_of(order, with_ack=with_ack, with_verdict=True):
                reports.append(report)
        return reports

    def _keep_for(self, behind: Container[str], now: int) -> None:
        acks = {report.order: report.ack for report in self._kept.values() if report.ack}
        for order in self._followed(now):
            if order.peer in behind and not order.detached:
                report = self._report_of(order, with_ack=True, with_verdict=False)
                if report and report.ack not in (None, acks.get(order.name)):
                    self._kept[id(report)] = report

    def _retry_later(self, behind: Container[str], now: int) -> None:
        """A link is seldom behind for long, so a closed client tells it again, ever more rarely."""
        may_pass = self._retry_ns <= LAST_RETRY_NS or self._orders.unrecorded
        if may_pass and any(report.peer in behind for report in self._kept.values()):
            self.retry_at, self._retry_ns = now + self._retry_ns, 2 * self._retry_ns

    def _followed(self, now: int) -> Iterable[LiveOrder]:
        orders = self._orders
        ended = orders.unsettled(active_since=now - orders.follow_ns)
        return *orders.open.values(), *orders.unrecorded.values(), *ended

    def _report_of(
        self, order: LiveOrder, *, with_ack: bool, with_verdict: bool
    ) -> Unrecorded | None:
        """Each line gets its `now` when it is sent."""
        ack = order.last_ack(0) if with_ack and order.has_acknowledged else None
        cancel = verdict = None
        if order.cancelling and not order.is_over:
            cancel = wire.Cancel(order.name, peer=order.peer, opened=order.opened, ref=0, now=0)
        if with_verdict and order.unrecorded:
            said_at = order.outcome.at_ns if order.outcome else 0
            verdict = order.verdict(0, is_for_later=True)
            verdict.client, verdict.said_at = self._client_id, said_at
        report = Unrecorded(order.name, order.peer, self._owner, ack, cancel, verdict)
        return report if report.lines else None

    def _add(self, report: Unrecorded, table: dict[int, Unrecorded]) -> None:
        self._kept[id(report)] = table[id(report)] = report
        self._out.needs_sync = True
        if len(self._kept) > MAX_REPORTS:
            self._forget(next(iter(self._kept)))

    def _forget(self, key: int) -> None:
        for table in self._kept, self._unsaid, self._said:
            table.pop(key, None)

    def _say_some(self, now: int) -> None:
        for key in list(islice(self._unsaid, REPORTS_PER_SYNC)):
            self._said[key] = report = self._unsaid.pop(key)
            self._say(report, now)

    def _say(self, report: Unrecorded, now: int) -> None:
        for line in report.lines:
            fresh = {"ref": self._out.next_ref()} if type(line) is wire.Cancel else {}
            self._out.send(replace(line, peer=report.peer, now=now, **fresh))
