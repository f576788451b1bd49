"""The leading end of a link. It serves the requests of both ends in the same way."""

from collections.abc import Callable
from random import Random

from entlink.model.names import flow_of
from entlink.model.orders import Quote, Reason
from entlink.model.time import MS
from entlink.node.alarms import Ring
from entlink.node.end import End
from entlink.node.hardware.hardware import is_silent
from entlink.node.history import deadlines, rules
from entlink.node.history.order import Order
from entlink.node.lead.delays import Delays
from entlink.node.lead.epochs import Epochs
from entlink.node.lead.queue import Queue
from entlink.node.lead.waste import Waste
from entlink.node.limits import (
    LINGER_NS,
    MAX_OPEN_PER_APPLICATION,
    MAX_OPEN_PER_LINK,
    MAX_REPLACED_HOLDERS,
)
from entlink.node.refusals import refusal
from entlink.node.service.reaches import Reaches
from entlink.planner import policies
from entlink.wire.channel import Pace
from entlink.wire.peer_messages import (
    Attendance,
    Cancel,
    Condition,
    Freed,
    Notice,
    Request,
    TakeOver,
)
from entlink.wire.records import REQUESTER, Epoch, Filed, Held, Retimed
from entlink.wire.station_messages import FromStation, Light


class Lead:
    def __init__(
        self, end: End, policy: str, reaches: Reaches, random_bytes: Callable[[int], bytes]
    ) -> None:
        self.epochs = Epochs(end, random_bytes)
        self.queue: Queue | None = None
        """None unless both ends have their hardware in the present epoch."""
        self._policy = policy
        self._reaches = reaches
        self._random = Random(random_bytes(8))
        self._end = end
        self._light = Light(lit=True)
        self._unattended: set[str] = set()  # by the follower's applications
        self._waste = Waste()

    def trouble(self) -> Reason | None:
        """What stops the link from taking orders, that only the lead knows."""
        if self.epochs.follower.trouble:
            return self.epochs.follower.trouble
        if self.queue is None:
            return Reason.LINK_DOWN
        return None if self._light.lit else Reason.LINK_DARK

    def restart(self) -> None:
        """The session with the follower has changed."""
        self.epochs.restart()
        self.queue = None

    def reconsider_epoch(self) -> None:
        """Call whenever a session, or either end's hardware, may have changed."""
        if self.epochs.open_if_due() or not self.epochs.is_equipped():
            self.queue = None

    def epoch_is_safe(self, epoch: Epoch) -> None:
        end = self._end
        self.epochs.active = True
        if not end.replica.in_step:
            self._unattended = set(end.book.open)
        if not self.epochs.is_equipped():
            return
        policy = policies.create(self._policy, end.config.calibration, self._random)
        delays = Delays(end.strain, self.epochs, self._reaches)
        self.queue = Queue(end, self.epochs, epoch, policy, delays)
        self.queue.has_cutoffs = self._light.has_cutoffs
        self.retime(deadlines.corrections(end.book.open.values(), end.clock))
        self.retime(self.epochs.follower.deadlines)

    def retime(self, corrections: dict[str, int]) -> None:
        """Move deadlines to the link's present clock. Between epochs, the next one does it."""
        end = self._end
        if self.queue is None:
            return
        for name, deadline in corrections.items():
            if (order := end.book.open.get(name)) and deadlines.is_outdated(order, end.clock):
                end.replica.publish(Retimed(name, self.epochs.stamp(), deadline, end.clock.name))
                self.queue.unschedule(order)  # its review schedules it anew

    def answer(self, request: Request, now: int, again: Ring, latest: int) -> Quote | None:
        """Admit an order, or quote it, or say why not, or put it off as `Queue.answer` does."""
        end, book, name = self._end, self._end.book, request.ticket.name
        flow = flow_of(name)
        if request.holder is not None:
            if book.find(name):
                return refusal(Reason.ID_IN_USE)
            open_for_flow = book.open_by_flow[flow]
            if len(book.open) >= MAX_OPEN_PER_LINK or open_for_flow >= MAX_OPEN_PER_APPLICATION:
                return refusal(Reason.TOO_MANY_ORDERS)
        if self.queue is None or not end.clock.is_named(request.clock):
            return refusal(Reason.LINK_DOWN)
        if wait_ns := self._waste.wait_ns(flow, now):
            return Quote(0.0, Reason.OVER_SHARE, wait_ns // MS + 1.0)
        quote = self.queue.answer(request, now, again, latest)
        if quote and (quote.reason or request.holder is None):
            self._waste.charge(flow, now)
        return quote

    def receive(self, message: Notice, now: int) -> None:
        """Between epochs the lead ignores requests, and each end then repeats its own."""
        end = self._end
        match message:
            case Freed(stamp, None):
                self.freed(stamp, now, here=False)
            case Freed(_, (stamp, held_ns)) if self.queue:
                self.queue.overstays.held(stamp, held_ns)
            case Condition():
                self.epochs.follower = message
                self.reconsider_epoch()
                self.retime(message.deadlines)
            case Attendance(names, present):
                self._note_attendance(names, present=present)
            case Cancel(name, reason) if self.epochs.active and name in end.book.open:
                self.epochs.end(end.book.open[name], reason)
            case TakeOver(name, client) if self.epochs.active and name in end.book.open:
                record = end.book.open[name].record
                if not record.ended and record.verdict is None:
                    replaced = (*record.replaced, record.holder)[-MAX_REPLACED_HOLDERS:]
                    end.replica.publish(Held(name, self.epochs.stamp(), client, replaced))

    def from_station(self, message: FromStation, now: int) -> None:
        if isinstance(message, Light):
            self._light = message
            if queue := self.queue:
                queue.has_cutoffs = message.has_cutoffs
                queue.attempts.may_be_empty(self._end.clock.at_least(now))
        elif queue := self.queue:
            queue.heralded(message, now)

    def freed(self, stamp: int, now: int, *, here: bool) -> None:
        if queue := self.queue:
            link_now = self._end.clock.at_least(now)
            queue.overstays.freed(stamp, link_now)
            queue.stale |= queue.occupancy.freed(stamp, link_now, here=here)

    def review(self, order: Order, now: int, *, attended_here: bool) -> None:
        if not self.epochs.active:
            return  # every order is reviewed once the next epoch is safe
        record = order.record
        if not record.ended and order.name in self._end.book.open:
            self._end_if_over(order)
        if queue := self.queue:
            if record.failure and order in queue:
                self._waste.charge(order.flow, now)
            queue.review(order, now, attended=attended_here and order.name not in self._unattended)
        if record.verdict and rules.acknowledged(record) >= record.committed:
            self._file(order, now)

    def file_lingering(self, retention_ns: int, now: int) -> None:
        """File the ended orders whose applications are not coming back for them.

        The follower's cannot while it is away itself, so that time does not count.
        """
        peer = self._end.peer
        is_away = not self.epochs.active or is_silent(peer, now)
        short_ns, long_ns = sorted((LINGER_NS, retention_ns))
        for order in list(self._end.book.open.values()):
            record, since = order.record, order.quiet_since
            if since is None or not (record.verdict or (record.failure and not record.doubted)):
                continue
            if rules.acknowledged(record) >= record.committed:
                lingered = now - since >= short_ns
            else:
                lingered = peer.heard_at - since >= long_ns
                order.quiet_since = now if is_away and record.verdict else since
            if lingered and not is_away:
                self._file(order, now)

    def _note_attendance(self, names: list[str], *, present: bool) -> None:
        for name in names:
            if order := self._end.book.open.get(name):
                self._end.replica.touched[order] = None
                if present:
                    order.vouched |= order.side == REQUESTER
                    self._unattended.discard(name)
                else:
                    self._unattended.add(name)

    def _end_if_over(self, order: Order) -> None:
        record = order.record
        if record.verdict:
            self.epochs.end(order, record.verdict.reason or Reason.HISTORY_LOST)
        elif rules.has_lost_too_much(record):
            self.epochs.end(order, Reason.HANDOVER_MISSED)
        elif record.doubted and not order.vouched:
            return  # its receiver may have heard that it failed, and says so when it returns
        elif rules.acknowledged(record) == record.committed and rules.missing(record) <= 0:
            self.epochs.end(order, None)

    def _file(self, order: Order, now: int) -> None:
        end, record = self._end, order.record
        undecided = record.verdict is None or record.verdict.state == "unconfirmed"
        if undecided and now < deadlines.passed_at(order):
            return  # its holder may yet return
        if order.name in end.replica.unsafe_verdicts:
            return  # filing starts the retention time, which the follower's absence could outlast
        if record.ended and end.replica.is_safe(order) and order.name in end.book.open:
            self._unattended.discard(order.name)
            end.replica.publish(Filed(self.epochs.stamp(), record), Pace.LATER)
