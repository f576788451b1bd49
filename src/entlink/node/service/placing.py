"""Orders and quotes that this end has put to the lead, until they are answered.

An order that is admitted and then refused has used its ID up. That must not befall the try of a
call that waits. So its receiver's node first keeps a place for it, and this end awaits its answer
for as long as the order could still be served.
"""

from collections import Counter

from msgspec import Struct
from msgspec.structs import replace

from entlink.link import troubles
from entlink.link.end import End
from entlink.link.line import last_call
from entlink.link.order import LinkOrder
from entlink.model.counts import count_down
from entlink.model.limits import ANSWER_PATIENCE_NS, MAX_OPEN_PER_APPLICATION, MAX_OPEN_PER_LINK
from entlink.model.names import MADE_UP
from entlink.model.orders import Quote, Reason, Terms
from entlink.model.refusals import NO_FAULT, kept_waiting, refusal
from entlink.model.time import MS, SECOND
from entlink.node.api.parking import Parking
from entlink.node.connection import ClientConnection
from entlink.node.service.phases import Phases
from entlink.node.service.places import after_a_sync, tries_disks
from entlink.node.service.prospects import is_patient, last_answer_ns
from entlink.node.service.readers import Readers
from entlink.node.service.tally import Tally
from entlink.wire.channel import Pace
from entlink.wire.client_messages import Quoted, Refused
from entlink.wire.peer_messages import FreePlace, Place, Request, WantPlace
from entlink.wire.records import RecordedVerdict, Ticket

_LINK_DOWN = refusal(Reason.LINK_DOWN)
_STALE_CLOCK_NS = SECOND
"""In this time, drift can put the bound on the link's clock out by 0.4 ms."""


class _Asked(Struct):
    request: Request
    flow: str
    connection: ClientConnection | None
    """This is None once the client has been refused for want of an answer."""
    ref: int | None
    """The client's reference, for a quote."""
    deadline: int
    """The deadline is on the client's clock."""
    removals: int
    """How often the link had been removed when the request first came."""
    unchecked: tuple[str, ...]
    refusal: Quote = _LINK_DOWN
    """What the client was told for want of an answer."""
    is_in_line: bool = False
    """Whether this end has yet to put the request to the lead."""
    wants_place: bool = False
    awaits_place: bool = False


def is_same_order(one: Ticket, other: Ticket) -> bool:
    """The application's weight may have changed between the two requests, and only one may wait."""
    return replace(one, weight=other.weight, waited_us=other.waited_us) == other


class Placing:
    def __init__(self, end: End, readers: Readers, tally: Tally, parking: Parking) -> None:
        self._parking = parking
        self.asked: dict[str, _Asked] = {}
        self._by_flow: Counter[str] = Counter()
        self.phases = Phases(end, readers)
        self._end = end
        self._readers = readers
        self._tally = tally

    def ask(
        self,
        request: Request,
        connection: ClientConnection,
        ref: int | None,
        deadline: int,
        now: int,
        unchecked: tuple[str, ...] = (),
    ) -> None:
        end, ticket = self._end, request.ticket
        earlier, flow = self.asked.get(ticket.name), connection.flow
        asked = _Asked(request, flow, connection, ref, deadline, end.config.removals, unchecked)
        count = self._by_flow.get(flow, 0)
        if earlier and not is_same_order(earlier.request.ticket, ticket):
            self._tell(asked, refusal(Reason.ID_IN_USE), now)
        elif earlier and not (earlier.connection and _is_retry(request, earlier.request)):
            # The first request's fate is not yet known, and this one may be made again.
            is_own_id = MADE_UP not in ticket.name
            connection.send(Refused(ticket.name, earlier.refusal, id_may_be_in_use=is_own_id))
        elif not earlier and (
            len(self.asked) >= MAX_OPEN_PER_LINK or count >= MAX_OPEN_PER_APPLICATION
        ):
            self._tell(asked, refusal(Reason.TOO_MANY_ORDERS), now)
        else:
            end.alarms[self._give_up, ticket.name] = now + _patience_ns(request)
            self.asked[ticket.name] = asked
            self._by_flow[flow] = count + (not earlier)
            end.host.link_of_request[ticket.name] = end.link
            if earlier:
                asked.is_in_line, asked.removals = earlier.is_in_line, earlier.removals
                asked.wants_place, asked.awaits_place = earlier.wants_place, earlier.awaits_place
                asked.unchecked = earlier.unchecked
            elif ticket.terms.start_ms is not None and self._has_stale_clock(now):
                asked.is_in_line = True
                self._read_clock(request, now)
            elif ticket.waited_us is not None and self._needs_place(ticket):
                self._put(asked, now)
            elif end.leads:
                end.role.tell(request, now)
            elif (line := end.host.line).must_wait(flow, ticket, now):
                asked.is_in_line = True
                end.ration.order_came()
                line.join(end.link, request, self._ask_late, last_call(request, now), now)
            else:
                end.ration.order_came()
                end.role.tell(request, now)

    def is_asking(self, name: str, client: str, submitted: int) -> bool:
        """Whether the lead may yet admit the order that this client submitted at that time."""
        asked = self.asked.get(name)
        return bool(
            asked and (asked.request.holder, asked.request.submitted) == (client, submitted)
        )

    def is_asking_for_another(self, ticket: Ticket, client: str, submitted: int) -> bool:
        """Whether another request for this very order still waits for its answer."""
        asked = self.asked.get(ticket.name)
        if not (asked and asked.connection and is_same_order(asked.request.ticket, ticket)):
            return False
        return not self.is_asking(ticket.name, client, submitted)

    def _has_stale_clock(self, now: int) -> bool:
        return now - self._end.hardware.station.heard_at > _STALE_CLOCK_NS

    def _read_clock(self, request: Request, now: int) -> None:
        """A named start follows from the deadline, so that must be exact on the link's clock."""
        end, station = self._end, self._end.hardware.station
        station.probe()
        reading = request, now, end.clock.at_least(now)
        end.alarms[self._ask_by_the_clock, reading] = now + 2 * station.usual_rtt_ns

    def _ask_by_the_clock(self, reading: tuple[Request, int, int], now: int) -> None:
        end, (request, since, link_time) = self._end, reading
        if self._has_stale_clock(now):
            if now < last_call(request, since):
                end.hardware.station.probe()
                end.alarms[self._ask_by_the_clock, reading] = now + max((now - since) // 2, MS)
                return
        elif request.clock == end.clock.name:
            deadline = request.deadline + end.clock.at_least(since) - link_time
            request = replace(request, deadline=deadline)
        if (asked := self.asked.get(request.ticket.name)) and asked.is_in_line:
            asked.request = request
            self._ask_late(request, self._has_stale_clock(now), now)

    def _ask_late(self, request: Request, is_too_late: bool, now: int) -> None:
        name = request.ticket.name
        if (asked := self.asked.get(name)) is None or not asked.is_in_line:
            return
        asked.is_in_line = False
        if is_too_late or asked.connection is None:
            self.answered(name, self._end.host.line.refusal(request.ticket, now), now)
        else:
            self._put(asked, now)

    def _needs_place(self, ticket: Ticket) -> bool:
        """The lead keeps one itself for the follower's order, unless its disk must be tried too."""
        return is_patient(ticket) and (self._end.leads or tries_disks(ticket))

    def _put(self, asked: _Asked, now: int) -> None:
        end, ticket = self._end, asked.request.ticket

        def want_place(_: int) -> None:
            end.peer.send(WantPlace(ticket), Pace.TWICE)

        if not self._needs_place(ticket):
            end.role.tell(asked.request, now)
            return
        asked.wants_place = asked.awaits_place = True
        if tries_disks(ticket):
            after_a_sync(end, want_place, now)
        else:
            want_place(now)

    def on_place(self, place: Place, now: int) -> None:
        asked = self.asked.get(place.name)
        if not (asked and asked.awaits_place and asked.request.ticket.waited_us == place.waited_us):
            return  # It answers a try that was given up, whose place will lapse.
        asked.awaits_place = False
        if place.refusal:
            self._tell(self._close(place.name), place.refusal, now)
        else:
            self._end.role.tell(asked.request, now)

    def reconnect(self, order: LinkOrder, connection: ClientConnection, now: int) -> None:
        """The holder has placed its order again, not having heard the answer."""
        if asked := self.asked.get(order.name):
            asked.connection = connection
        self._readers.attach(order, connection, now)

    def note_unchecked(self, order: LinkOrder, peers: tuple[str, ...]) -> None:
        """The order is placed again, and this process may not have been the one to admit it."""
        order.unchecked = order.unchecked or peers

    def answered(self, name: str, quote: Quote, now: int) -> None:
        if name in self.asked:
            self._tell(asked := self._close(name), quote, now)
            if asked.wants_place:
                self._end.peer.send(FreePlace(name), Pace.URGENT)

    def ask_again(self, now: int) -> None:
        """A new session has caught up, so what is still unknown was never acknowledged.

        Only on a removed link can the lead have reported such an order, from a disk that is lost.
        """
        for name, asked in list(self.asked.items()):
            if order := self._end.book.open.get(name):
                self.admitted(order, now)
            elif asked.connection is None:
                self._close(name)
            elif self._end.replica.lent_through and self._end.book.has(name):
                self.answered(name, refusal(Reason.ID_IN_USE), now)  # The lead may not know that.
            elif asked.removals < self._end.config.removals:
                self.answered(name, refusal(Reason.NO_SUCH_LINK), now)
            elif not asked.is_in_line:
                self._put(asked, now)

    def admitted(self, order: LinkOrder, now: int) -> None:
        """Connect the order to the client that asked."""
        if (asked := self.asked.get(order.name)) is None:
            return
        end, connection = self._end, asked.connection
        if self._parking.orders:
            self._parking.answered(end, order.name)
        order.note_stated_deadline(asked.deadline)
        order.unchecked = asked.unchecked
        if order.standing and connection and (terms := asked.request.ticket.terms).start_ms:
            starts = asked.deadline - terms.deadline_ns + terms.start_ns
            self.phases.follow(order, connection.clock.expected_at(starts), now)
        if connection is None:
            self._close(order.name)
            reason = asked.refusal.reason or Reason.LINK_DOWN
            end.cancel(order, reason, now)
            record, request = order.record, asked.request
            is_own = (record.holder.client, record.submitted) == (request.holder, request.submitted)
            if is_own and reason is not Reason.LINK_DOWN and not record.verdict:
                end.replica.decide(order, RecordedVerdict("failed", reason, refused=True), now)
        elif connection.closed:
            order.note_holder(has_left=not connection.rejected)
            self._readers.detach(order, now)
        elif order not in self._readers:
            self._readers.open(order, connection)

    def acknowledged(self, order: LinkOrder, now: int) -> None:
        """Once the order is shared, pairs may be made for it, and it can no longer be refused."""
        end = self._end
        if order.name in self.asked and end.replica.is_shared(order):
            self._close(order.name)
            if not (end.leads or order.stored):  # A stored order waits for this end to arm.
                end.tell_attendance(order, now)

    def measures(self, order: LinkOrder) -> None:
        """The follower runs the stream, and the lead takes a batch as its word not to refuse."""
        order.was_streamed |= not order.cancelled
        if order.name in self.asked:
            self._close(order.name)

    def _give_up(self, name: str, now: int) -> None:
        """A lead that has served an order cannot refuse it, as the receiver may have its pairs."""
        asked, order = self.asked[name], self._end.book.open.get(name)
        if order and (order.record.book or order.record.committed) and self._end.leads:
            self._close(name)
            return
        if now < (until := self._patient_until(asked)):
            self._end.alarms[self._give_up, name] = min(now + ANSWER_PATIENCE_NS, until)
            return
        asked.refusal = self._why_unanswered(asked.request.ticket.terms, now)
        if asked.awaits_place:
            self.answered(name, asked.refusal, now)
            return
        self._tell(asked, asked.refusal, now, final=False)
        asked.connection = None
        if asked.ref is not None:
            self._close(name)
        elif order:
            self.admitted(order, now)
            self._readers.detach(order, now)
        self._parking.retry(self._end, name, now)

    def _patient_until(self, asked: _Asked) -> int:
        """A waiting call's try that may have been admitted is given up only with its call."""
        end, (ticket, connection) = self._end, (asked.request.ticket, asked.connection)
        if not (is_patient(ticket) and connection) or asked.is_in_line or asked.awaits_place:
            return 0
        is_gone = connection.closed and not end.host.is_alive(asked.request.lifeline)
        if is_gone or self._parking.is_unwanted(end, ticket.name, connection.app):
            return 0
        return connection.clock.expected_at(asked.deadline) - last_answer_ns(
            ticket.terms, end.calibration
        )

    def _why_unanswered(self, terms: Terms, now: int) -> Quote:
        """A peer that is late for one order may only have stalled, so its link is not down."""
        end = self._end
        if troubles.of_link(end, now) not in (*NO_FAULT, Reason.DISK_TROUBLE):
            return replace(_LINK_DOWN, cause=end.disks.cause_of_delay(now))
        return replace(kept_waiting(terms), cause=troubles.cause_of_delay(end, now))

    def _close(self, name: str) -> _Asked:
        self._end.alarms.pop((self._give_up, name), None)
        del self._end.host.link_of_request[name]
        if self._parking.orders:
            self._parking.answered(self._end, name)
        count_down(self._by_flow, (asked := self.asked.pop(name)).flow)
        return asked

    def _tell(self, asked: _Asked, quote: Quote, now: int, *, final: bool = True) -> None:
        if asked.connection is None:
            return
        if asked.ref is None:
            ticket, submitted = asked.request.ticket, asked.request.submitted if final else None
            is_given_up = not (final or asked.is_in_line)
            self._tally.refuse(
                asked.connection, ticket, quote, now, submitted, is_given_up=is_given_up
            )
        else:
            asked.connection.send(Quoted(asked.ref, quote))


def _patience_ns(request: Request) -> int:
    if request.holder is None:
        return ANSWER_PATIENCE_NS
    return min(ANSWER_PATIENCE_NS, int(request.ticket.terms.deadline_ms * MS) * 3 // 4)


def _is_retry(request: Request, earlier: Request) -> bool:
    return (request.holder, request.submitted) == (earlier.holder, earlier.submitted)
