"""Recording the verdicts of one link's orders: the holder's, or its node's once it is lost."""

from entlink.link.end import End
from entlink.link.history import deadlines
from entlink.link.order import Order
from entlink.model.limits import (
    DEADLINE_SLACK_NS,
    HOUSEKEEPING_NS,
    SILENT_HOLDER_NS,
    VERDICT_GRACE_NS,
)
from entlink.model.orders import Reason
from entlink.node.clients import Clients
from entlink.node.connection import Connection
from entlink.node.service import statements
from entlink.node.service.readers import Readers
from entlink.node.service.status import status
from entlink.node.service.tally import Tally
from entlink.wire import client_messages as client
from entlink.wire.channel import Pace
from entlink.wire.records import RECEIVER, REQUESTER, Decided, Verdict


class Verdicts:
    def __init__(self, end: End, readers: Readers, tally: Tally, clients: Clients) -> None:
        self.listening_since = 0
        """When this end caught up, or was last unable to hear its clients."""
        self._end = end
        self._readers = readers
        self._tally = tally
        self._clients = clients
        self._unrecorded: dict[str, tuple[Connection, Decided]] = {}  # those not yet safe

    def connections(self) -> list[Connection]:
        """Those that are waiting for an answer."""
        return [connection for connection, _ in self._unrecorded.values()]

    def decide(
        self, order: Order, connection: Connection, request: client.Verdict, now: int
    ) -> None:
        """Record the holder's verdict. A receiver can only recall a failure."""
        end, record = self._end, order.record
        if order.side == RECEIVER:
            if record.doubted and not record.ended and request.outcome == "failed":
                end.cancel(order, request.reason or Reason.HISTORY_LOST, now)
            connection.send(client.Recorded(order.name))
            return
        if connection.client != record.holder:  # It gave up before it heard that it was replaced.
            if request.outcome == "failed" and not record.verdict:
                end.cancel(order, Reason.CANCELLED, now)
            connection.send(client.Recorded(order.name))
            return
        verdict = statements.verdict(order, request)
        if record.verdict is None or record.verdict.state == "unconfirmed":
            terms = record.ticket.terms
            allowed_ns = terms.deadline_ns - terms.verdict_margin_ns
            is_timed = order.stored and not (order.uncertainty_ns or order.standing)
            expires = order.expires if is_timed else None
            wait_ns = None if expires is None else allowed_ns - (expires - now)
            self._tally.decided(record, verdict, wait_ns, now)
        elif not record.verdict.refused:
            verdict = record.verdict
        decided = Decided(order.name, verdict, request.hurry)
        self._unrecorded[order.name] = (connection, decided)
        end.watch.forget(order)
        order = end.replica.publish(decided, Pace.TWICE if order.stored else Pace.URGENT) or order
        end.changed(order, now)

    def recorded(self, decided: Decided) -> None:
        if decided.verdict.state != "unconfirmed" and decided.name in self._unrecorded:
            connection, _ = self._unrecorded.pop(decided.name)
            connection.send(client.Recorded(decided.name))

    def publish_again(self) -> None:
        """A new session has caught up, and the peer may have missed these."""
        for _, decided in self._unrecorded.values():
            self._end.replica.publish(decided, Pace.URGENT)

    def recall(self, now: int) -> None:
        """A holder repeats a verdict that two old disks have lost, when told that its order runs.

        Before its deadline, one that is still placing the order could take that for its answer.
        """
        for order in self._end.book.open.values():
            record = order.record
            if order.side != REQUESTER or record.verdict or not record.doubted:
                continue
            holder = self._clients.find(order.app, record.holder)
            if holder and not self._readers.has_holder(order) and now >= deadlines.passed_at(order):
                holder.send(status(self._end, order, now, holding=True))

    def note_missing(self, now: int) -> None:
        for order in list(self._end.book.open.values()):
            self.await_verdict(order, now)

    def await_verdict(self, order: Order, now: int) -> None:
        """Give an ended order a verdict once its holder is lost, or could only say `failed`."""
        end, record = self._end, order.record
        if order.side != REQUESTER or record.verdict or not record.ended:
            return
        deadline = deadlines.passed_at(order)
        if order.only_holder_knows:
            due = max(self._holder_lost_at(order, deadline), deadline + DEADLINE_SLACK_NS)
        elif end.replica.is_safe(order) and order.name in end.book.open:
            told_at = (order.quiet_since or now) if order in self._readers else order.left_at
            due = min(self._holder_lost_at(order, told_at), deadline)
        else:
            return
        if due <= now:
            self.speak_for_holder(order, now)
        elif due < now + HOUSEKEEPING_NS:
            end.alarms[self.await_verdict, order] = due

    def speak_for_holder(self, order: Order, now: int) -> None:
        """Where only the holder could know the outcome, say that nobody does."""
        verdict = Verdict("unconfirmed")
        if not order.only_holder_knows:
            verdict = Verdict("failed", order.record.failure)
            self._tally.decided(order.record, verdict, None, now)
        self._end.replica.publish(Decided(order.name, verdict), Pace.URGENT)
        self._end.changed(order, now)

    def _holder_lost_at(self, order: Order, silent_since: int) -> int:
        """A holder that this process has not seen hang up may only be paused, so it gets longer."""
        if order.holder_left and not self._readers.has_holder(order):
            return max(order.left_at, self.listening_since) + VERDICT_GRACE_NS
        return max(silent_since, self.listening_since) + SILENT_HOLDER_NS
