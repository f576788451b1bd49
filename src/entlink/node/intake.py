"""A new order's way to the lead, and its answer's way back, from either end."""

from functools import partial

from entlink.model.names import origin_of
from entlink.model.orders import Quote, Reason
from entlink.node.end import End
from entlink.node.lead.lead import Lead
from entlink.node.readiness import Readiness
from entlink.node.refusals import refusal
from entlink.node.service.placing import Placing
from entlink.node.service.receiving import Receiving
from entlink.node.service.tally import Tally
from entlink.node.turns import PUT_OFF_NS, patience_ns
from entlink.wire.channel import Pace
from entlink.wire.peer_messages import Answer, Request, ToLead


class Intake:
    def __init__(
        self,
        end: End,
        lead: Lead | None,
        readiness: Readiness,
        placing: Placing,
        receiving: Receiving,
        tally: Tally,
    ) -> None:
        self._end = end
        self._lead = lead
        self._readiness = readiness
        self._placing = placing
        self._receiving = receiving
        self._tally = tally

    def pass_on(self, message: ToLead, now: int) -> None:
        """Something that this end asks of the lead, which may be itself."""
        if isinstance(message, Request):
            self.take(message, now)
        elif self._lead:
            self._lead.receive(message, now)
        else:
            self._forward(message)

    def take(self, request: Request, now: int) -> None:
        """An order waits for its turn at this node. A quote does not."""
        end = self._end
        if passed := self._screen(request, now):
            self._take_turn(passed, end.peer.session, now + patience_ns(passed.ticket.terms), now)
        else:
            self._reply(request, refusal(Reason.OVERLOADED), now)

    def _take_turn(self, request: Request, session: int, latest: int, now: int) -> None:
        end = self._end
        if session != end.peer.session:
            return  # it is asked again, once in step
        turn_at = end.book_turn(request.ticket.terms, latest, now) if request.holder else now
        if turn_at is None:
            self._reply(request, refusal(Reason.OVERLOADED), now)
        elif turn_at > now:
            end.alarms[partial(self._take_turn, request, session, latest)] = turn_at
        else:
            self._proceed(request, session, latest, now)

    def _screen(self, request: Request, now: int) -> Request | None:
        strain = self._end.strain
        strain.read(now)
        if request.holder is None:
            return request
        return strain.screen(request, self._end.config.calibration, now)

    def _proceed(self, request: Request, session: int, latest: int, now: int) -> None:
        """The lead may put its answer off, with the patience that a turn has left."""
        if session != self._end.peer.session:
            return
        if self._lead is None:
            self._forward(request)
            return
        latest = min(latest, now + PUT_OFF_NS)
        again = partial(self._proceed, request, session, latest)
        reason = self._readiness.trouble(now) or self._receiving.objection(request)
        quote = refusal(reason) if reason else self._lead.answer(request, now, again, latest)
        # An admitted order's record is its answer.
        if quote and (quote.reason or request.holder is None):
            self._reply(request, quote, now)

    def _forward(self, message: ToLead) -> None:
        if self._end.replica.in_step:  # otherwise it is asked again, once in step
            self._end.peer.send(message)

    def _reply(self, request: Request, quote: Quote, now: int) -> None:
        name = request.ticket.name
        self._tally.answered(quote, now)
        if origin_of(name) == self._end.config.peer:
            self._end.peer.send(Answer(name, quote), Pace.TWICE)
        else:
            self._placing.answered(name, quote, now)
