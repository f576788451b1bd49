"""Runs the client library's waiting orders in an application of the virtual cluster."""

from msgspec import structs

from entlink.client.errors import ClientClosed, Refused, Unanswered
from entlink.client.events import Answer
from entlink.client.order import ClientOrder
from entlink.client.session import Session
from entlink.client.waiting.patience import Patience
from entlink.client.waiting.waiter import Tries, Waiter
from entlink.lab.audit import records
from entlink.lab.virtual.player import Placed, QuirkyPlayer
from entlink.lab.virtual.process import Process
from entlink.model.orders import Quote, Terms
from entlink.model.time import NEVER
from entlink.wire.client_messages import DEFAULT_BASES, GetQuote, Quoted


class VirtualWait:
    """It shows what becomes of one call as the cluster runs."""

    def __init__(
        self,
        host: Process,
        session: Session,
        player: QuirkyPlayer,
        patience: Patience,
        waiter: Waiter,
        number: int,
    ) -> None:
        self.result: ClientOrder | Refused | Unanswered | ClientClosed | None = None
        self.tries: list[ClientOrder] = []
        self.wake_at = NEVER
        self._host, self._session, self._player = host, session, player
        self._waiter, self._number = waiter, number
        self._last_quote: Quote | None = None
        waiter.quote = self._quote
        self._steps = patience.place(session, waiter, self._attempt)

    def hear(self, _: object) -> None:
        """It looks at its orders in every turn."""

    def advance(self) -> None:
        if self.result is not None:
            return
        try:
            _, self.wake_at = next(self._steps)
        except StopIteration as stop:
            self._end(stop.value, "returned")
        except Refused as error:
            self._end(error, "refused")
        except Unanswered as error:
            self._end(error, "unanswered")
        except ClientClosed as error:
            self._end(error, "given_up")

    def give_up(self) -> None:
        """As when the call's task is cancelled."""
        if self.result is None:
            self._steps.close()
            self._end(ClientClosed("the call was given up"), "given_up")

    def _quote(self) -> Tries[Quote | None]:
        answers: list[Answer] = []
        waiter = self._waiter
        about = {"peer": waiter.receivers[0][0], "terms": waiter.terms, "window": waiter.window}
        self._player.ask(GetQuote, answers.append, **about)
        while not (answers or waiter.called_off) and self._host.now() < waiter.last_try_at:
            self._session.ensure_open()
            yield waiter, waiter.last_try_at
        self._last_quote = answers[0].quote if answers and type(answers[0]) is Quoted else None
        return self._last_quote

    def _attempt(self, terms: Terms, submitted: int) -> Tries[ClientOrder]:
        (receiver,), id, called = self._waiter.receivers, self._waiter.id, self._waiter.called
        placed = Placed(*receiver, terms, id, DEFAULT_BASES, submitted, self._waiter.window, called)
        self.tries.append(order := self._player.place_as(placed))
        try:
            while order.chance is None and not (order.is_over or order.detached):
                yield order, NEVER
        except GeneratorExit:
            self._player.abandon(order)
            raise
        if isinstance(order.declined, Quote):
            raise Refused(order.name, order.declined)
        if order.declined:
            self._player.note_used_up(order)
        if order.chance is None:
            raise Unanswered(order.name, order.outcome.reason if order.outcome else None)
        return order

    def _end(
        self, result: ClientOrder | Refused | Unanswered | ClientClosed, ending: records.Ending
    ) -> None:
        self.result, waiter, who = result, self._waiter, self._session.credential
        last = self.tries[-1].declined if self.tries else None
        if isinstance(result, Refused) and result.quote is self._last_quote:
            last = result.quote
        call = records.Waited(
            *(self._host.loop.now, who.node, who.app, self._session.client_id, self._number),
            peer=waiter.receivers[0][0],
            terms=records.Asked(**structs.asdict(waiter.terms)),
            deadline_at=self._host.clock.time_of(waiter.called + waiter.terms.deadline_ns),
            tries=[order.name for order in self.tries],
            ending=ending,
            could_pass=not (isinstance(last, Quote) and last.retry_after_ms is None),
        )
        self._player.note_call(call)
