"""The leading end of a link. It serves the requests of both ends in the same way."""

from collections.abc import Callable

from entlink.model.orders import Quote, Reason
from entlink.model.time import NEVER
from entlink.node.end import End
from entlink.node.history import rules
from entlink.node.history.order import Order
from entlink.node.lead.attempts import Attempts
from entlink.node.lead.epochs import Epochs
from entlink.node.lead.queue import Queue
from entlink.node.limits import LINGER_NS, MAX_OPEN_PER_APPLICATION, MAX_OPEN_PER_LINK
from entlink.node.refusals import refusal
from entlink.planner.interface import Policy
from entlink.wire.channel import Pace
from entlink.wire.peer_messages import Attendance, Cancel, Condition, Freed, Request, TakeOver
from entlink.wire.records import Epoch, Filed, Held
from entlink.wire.station_messages import FromStation, Light


class Lead:
    def __init__(self, end: End, policy: Policy, random_bytes: Callable[[int], bytes]) -> None:
        self.epochs = Epochs(end, random_bytes)
        self.queue = Queue(end, self.epochs, policy)
        self._end = end
        self._lit = True
        self._unattended: set[str] = set()  # by the follower's applications

    @property
    def wake_at(self) -> int:
        return self.queue.wake_at if self._can_decide else NEVER

    @property
    def _can_decide(self) -> bool:
        return self.epochs.active and self._end.clock.known

    def trouble(self, now: int) -> Reason | None:
        """What stops the link from taking orders, that only the lead knows."""
        if self.epochs.follower.trouble:
            return self.epochs.follower.trouble
        if self.queue.attempts is None or not self.epochs.is_equipped(now):
            return Reason.LINK_DOWN
        return None if self._lit else Reason.LINK_DARK

    def restart(self) -> None:
        """The session with the follower has changed."""
        self.epochs.restart()
        self.queue.attempts = None
        self.queue.delays.clear()

    def epoch_is_safe(self, epoch: Epoch, now: int) -> None:
        self.epochs.active = self.queue.stale = True
        if not self._end.replica.in_step:
            self._unattended = set(self._end.book.open)
        if self.epochs.is_equipped(now):
            self.queue.attempts = Attempts(self._end, epoch)

    def answer(self, request: Request, now: int) -> Quote:
        book, name = self._end.book, request.ticket.name
        if request.holder is not None:
            if book.find(name):
                return refusal(Reason.ID_IN_USE)
            open_for_flow = book.open_by_flow[name.rpartition("/")[0]]
            if len(book.open) >= MAX_OPEN_PER_LINK or open_for_flow >= MAX_OPEN_PER_APPLICATION:
                return refusal(Reason.TOO_MANY_ORDERS)
        return self.queue.answer(request, now)

    def receive(
        self, message: Cancel | TakeOver | Attendance | Freed | Condition, now: int
    ) -> None:
        """Between epochs the lead ignores requests, and each end then repeats its own."""
        end = self._end
        match message:
            case Freed(stamp):
                self.freed(stamp, now, here=False)
            case Condition():
                self.epochs.follower = message
            case Attendance(names, present):
                for order in filter(None, map(end.book.open.get, names)):
                    (self._unattended.discard if present else self._unattended.add)(order.name)
                    end.replica.touched[order] = None
            case Cancel(name, reason) if self.epochs.active and name in end.book.open:
                self.queue.end(end.book.open[name], reason)
            case TakeOver(name, client) if self.epochs.active and name in end.book.open:
                record = end.book.open[name].record
                if not record.ended and record.verdict is None:
                    end.replica.publish(Held(name, self.epochs.stamp(), client))

    def from_station(self, message: FromStation, now: int) -> None:
        if isinstance(message, Light):
            self._lit = message.lit
        else:
            self.queue.heralded(message, now)

    def freed(self, stamp: int, now: int, *, here: bool) -> None:
        clock = self._end.clock
        link_now = clock.at_least(now) if clock.known else NEVER
        self.queue.stale |= self.queue.occupancy.freed(stamp, link_now, here=here)

    def review(self, order: Order, now: int, *, attended_here: bool) -> None:
        if not self.epochs.active:
            return  # every order is reviewed once the next epoch is safe
        attended = attended_here and order.name not in self._unattended
        self.queue.review(order, now, attended=attended)
        record = order.record
        if record.verdict and rules.acknowledged(record) >= record.committed:
            self._file(order)

    def advance(self, now: int) -> None:
        queue = self.queue
        if self.epochs.open_if_due(now):
            queue.attempts = None
        elif self._can_decide and (queue.stale or now >= queue.wake_at):
            if not self.epochs.is_equipped(now):
                queue.attempts = None
            queue.decide(now)

    def file_lingering(self, retention_ns: int, now: int) -> None:
        """File the ended orders whose applications are not coming back for them."""
        for order in list(self._end.book.open.values()) if self.epochs.active else ():
            record = order.record
            unsaved = not order.stored and rules.acknowledged(record) < record.committed
            linger_ns = retention_ns if unsaved else min(LINGER_NS, retention_ns)
            lingered = order.quiet_since is not None and now - order.quiet_since >= linger_ns
            if lingered and (record.verdict or (record.failure and not record.doubted)):
                self._file(order)

    def _file(self, order: Order) -> None:
        end, record = self._end, order.record
        if record.ended and end.replica.is_safe(order) and order.name in end.book.open:
            self._unattended.discard(order.name)
            end.replica.publish(Filed(self.epochs.stamp(), record), Pace.LATER)
