"""Clients that ask for an order's seat on one link, or give it up. `seat.py` has the rules."""

from collections.abc import Iterable
from dataclasses import dataclass

from entlink.link import knowledge, stages
from entlink.link.end import End
from entlink.link.history import deadlines
from entlink.link.order import LinkOrder
from entlink.model.orders import Reason
from entlink.model.time import MS
from entlink.node.connection import ClientConnection
from entlink.node.service import seat, statements
from entlink.node.service.holders import Holders
from entlink.node.service.progress import Progress
from entlink.node.service.readers import Readers
from entlink.node.service.seat import Seating
from entlink.node.service.status import outcome, status
from entlink.node.service.verdicts import Verdicts
from entlink.wire.client_messages import LetGo, Resume, Status
from entlink.wire.peer_messages import TakeOver
from entlink.wire.records import RECEIVER, REQUESTER


@dataclass(slots=True)
class Claim:
    connection: ClientConnection
    request: Resume
    made_from: int
    made_by: int
    """The client made it between these times, as far as its clock shows."""
    place: Seating = Seating.WAIT
    is_wanted: bool = True
    """If this is false, the client has let go, but the lead may yet make it the holder."""

    @property
    def client(self) -> str:
        return self.connection.client

    def answer(self, answer: Status) -> None:
        """The client of a restored order knows it by the `opened` that it first had."""
        answer.claim = self.request.claim
        answer.opened = answer.opened and (self.request.opened or answer.opened)
        self.connection.send(answer)


class Claims:
    """One claim on an order is decided at a time, so each is judged by who has the seat by then."""

    def __init__(
        self, end: End, readers: Readers, verdicts: Verdicts, holders: Holders, progress: Progress
    ) -> None:
        self.pending: dict[str, Claim] = {}
        """By order, the claim that is being decided."""
        self._in_line: dict[str, dict[str, Claim]] = {}  # those behind it, by order and client
        self._end = end
        self._readers = readers
        self._verdicts = verdicts
        self._holders = holders
        self._progress = progress

    def may_displace(self, order: LinkOrder, connection: ClientConnection, request: Resume) -> bool:
        """Whether it takes the order from a client that may have come after it was sent."""
        if not request.take_over or request.if_abandoned:
            return False
        if claim := self.pending.get(order.name):
            return claim.client != connection.client
        return seat.may_have_later_client(connection.client, order)

    def resume(self, order: LinkOrder, claim: Claim, now: int) -> None:
        end, connection, request = self._end, claim.connection, claim.request
        order.inflate()
        first = self.pending.get(order.name)
        is_repeat = first is not None and first.client == claim.client
        if first and not (is_repeat or first.connection.closed or connection.closed):
            waiting = self._in_line.get(order.name, {})
            line = {who: each for who, each in waiting.items() if not each.connection.closed}
            self._in_line[order.name] = line | {claim.client: claim}
            return
        if (request.if_abandoned or request.take_over) and not (is_repeat or connection.closed):
            found = self._holders.status(order, now)
            if seat.is_overtaken(claim.client, claim.made_from, claim.made_by, order, found) or (
                request.if_abandoned
                and not seat.may_be_replaced(claim.client, request.gone, order, found)
            ):
                claim.answer(found)
                return
        if statements.knows_more(end.link, claim.client, request, order):
            is_lost = order.record.both_ends_restarted
            end.cancel(order, Reason.HISTORY_LOST if is_lost else Reason.CANCELLED, now)
            claim.answer(Status(order.name, "unknown"))
        elif connection.closed:  # These are the client's last words.
            self._progress.acknowledge(order, connection, request, now)
        else:
            self._place(order, claim, now)

    def let_go(
        self, order: LinkOrder, connection: ClientConnection, request: LetGo, now: int
    ) -> None:
        who = connection.client
        self._in_line.get(order.name, {}).pop(who, None)
        self._readers.stop_watching(order, connection)
        if (claim := self.pending.get(order.name)) and claim.client == who:
            claim.is_wanted = False
        elif order.side == REQUESTER and who == order.holder:
            self._holders.release(order, now)
        if order.side == RECEIVER and request.offer_again:
            self._holders.welcome_back(order, who)
        elif order.side == RECEIVER:
            self._holders.decline(order, who)
        if self._readers.connection_of(order) is connection:
            self._readers.detach(order, now)

    def review(self, order: LinkOrder, now: int) -> None:
        """Answer the order's claim, once it is sure who holds the order and where it goes on."""
        if (claim := self.pending.get(order.name)) is None:
            return
        request, record, replica = claim.request, order.record, self._end.replica
        if claim.place is Seating.WAIT:
            if knowledge.is_timed(self._end, order) or record.ended or not claim.is_wanted:
                self._start_over(order.name, now)
            return
        if request.send_from < order.cursor.through and not replica.is_safely_settled(order):
            return
        holding = order.side == RECEIVER or order.holder == claim.client
        if request.take_over and order.side == REQUESTER:
            holding &= not stages.is_past_knowing(order)
            is_over = record.ended or order.name not in self._end.book.open
            is_decided = outcome(self._end, order)[0] != "running"
            if not (holding or is_over) or not replica.is_firm(order):
                return
            if (
                holding
                and claim.is_wanted
                and not (is_decided or knowledge.is_timed(self._end, order))
            ):
                return  # The new holder needs the time to its deadline.
            if not holding:  # The order ended before it could be taken over.
                is_gone = request.if_abandoned or not self._readers.has_holder(order)
                self._verdicts.speak_for_heir(order, now, is_holder_gone=is_gone)
                if replica.safe_verdict(order) != record.verdict:
                    return  # The claim comes back here once that verdict is safe.
        del self.pending[order.name]
        if not claim.is_wanted and holding and order.side == REQUESTER:
            self._holders.release(order, now)
        elif claim.is_wanted and not claim.connection.closed:
            reading = request.take_over and not holding and self._has_room(order, claim)
            self._seat(order, claim, now, holding=holding, reading=reading)
        self._take_up(self._in_line.pop(order.name, {}).values(), now)

    def reconsider(self, now: int) -> None:
        """A new session has caught up, so a take-over that it lacks can still be called off."""
        for name, claim in list(self.pending.items()):
            is_moot = claim.connection.closed or not claim.is_wanted
            if self.pending.get(name) is claim and (is_moot or claim.request.if_abandoned):
                order = self._end.book.open.get(name)
                if not (order and order.holder == claim.client):
                    self._start_over(name, now)

    def ask_again(self, now: int) -> None:
        """A new epoch is safe, and the lead may have ignored the take-overs since the last one."""
        for name, claim in list(self.pending.items()):
            order = self._end.book.open.get(name)
            if order and claim.place is Seating.TAKE_OVER and order.holder != claim.client:
                self._end.role.tell(TakeOver(name, claim.client, claim.request.lifeline), now)

    def hung_up(self, connection: ClientConnection, now: int) -> None:
        """The claims in line behind this connection's need wait no longer."""
        for name in list(self._in_line):
            if (claim := self.pending.get(name)) and claim.connection is connection:
                self._take_up(self._in_line.pop(name).values(), now)

    def _place(self, order: LinkOrder, claim: Claim, now: int) -> None:
        end, connection, request = self._end, claim.connection, claim.request
        present, reader = order.seat, self._readers.connection_of(order)
        scene = seat.Scene(
            now=now,
            stage=end.replica.stage(order),
            state=outcome(end, order)[0],
            reader=reader.client if reader else "",
            is_timed=knowledge.is_timed(end, order),
            is_alive=end.host.is_alive(present.lifeline),
            may_be_fulfilled=statements.may_be_fulfilled(end, claim.client, request, order, now),
        )
        place = claim.place = seat.place_for(claim.client, request, present, order, scene)
        if place is Seating.WATCH:
            self._progress.acknowledge(order, connection, request, now)
            self._readers.watch(order, connection, now, request.claim)
            end.changed(order, now)
            return
        self._holders.welcome_back(order, claim.client)
        if order.side == REQUESTER and (request.take_over or place is Seating.SEAT):
            order.note_holder(has_left=place is not Seating.SEAT)  # A take-over says so.
        if place is Seating.REFUSE:
            claim.answer(self._holders.status(order, now))
            return
        if place is Seating.WAIT:
            self.pending[order.name] = claim
            return
        if request.take_over:
            order.claimed_at = claim.made_by
            order.claim_delay_ns = connection.clock.hidden_delay_ns(request.now)
        if place is Seating.TAKE_OVER and not order.record.ended:  # The cursor below may seal it.
            end.role.tell(TakeOver(order.name, claim.client, request.lifeline), now)
        order = self._progress.acknowledge(order, connection, request, now, displaces=True)
        if place is not Seating.READ_ON or outcome(end, order)[0] != "running":
            if not scene.may_be_fulfilled:
                order.note_unfulfilled()
            self.pending[order.name] = claim
            self.review(order, now)
        elif self._has_room(order, claim):
            self._seat(order, claim, now, holding=False, reading=True)
        else:
            claim.answer(status(end, order, now))

    def _has_room(self, order: LinkOrder, claim: Claim) -> bool:
        """Whether a client that does not hold the order can read it. It must give a `claim`."""
        return claim.request.claim > 0 and not self._readers.has_holder(order)

    def _seat(
        self, order: LinkOrder, claim: Claim, now: int, *, holding: bool, reading: bool
    ) -> None:
        end, connection, request = self._end, claim.connection, claim.request
        answer = status(end, order, now, holding=holding)
        # The client counts from when it asked, which may be long ago.
        waited_ns = max(connection.clock.at_least(now) - request.now, 0)
        remaining_ns = deadlines.remaining_ns(order, now) + waited_ns
        answer.remaining_ms = None if reading and order.expires is None else remaining_ns / MS
        answer.last_seen = statements.landmark(end.link, order)
        answer.reading = reading or (not holding and answer.state != "running")
        if holding and statements.is_short(claim.client, request, order, now):
            end.old_disks.note_short(order, is_proof=order.standing or order.side == REQUESTER)
        if holding and request.take_over:
            order.note_stated_deadline(request.deadline or request.now + remaining_ns)
        elif holding and not order.stated_deadline:
            order.note_stated_deadline(request.deadline or 0)
        claim.answer(answer)
        if holding or answer.reading:
            start = request.send_from
            self._readers.attach(order, connection, now, start, is_afresh=request.take_over)

    def _start_over(self, name: str, now: int) -> None:
        self._take_up([self.pending.pop(name), *self._in_line.pop(name, {}).values()], now)

    def _take_up(self, claims: Iterable[Claim], now: int) -> None:
        for claim in claims:
            if claim.connection.closed or not claim.is_wanted:
                continue
            if order := self._end.book.find(claim.request.order):
                self.resume(order, claim, now)
            else:
                claim.answer(Status(claim.request.order, "unknown"))
