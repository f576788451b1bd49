"""The requests that wait for an answer, and the `accept` that stands after its answer."""

import logging
from typing import Any

from entlink.client import events
from entlink.client.codec import check
from entlink.client.errors import InvalidRequest
from entlink.client.outbox import Outbox
from entlink.model.time import NEVER, SECOND
from entlink.wire import client_messages as wire

MAX_QUESTIONS = 1_024
ACCEPT_AGAIN_NS = SECOND // 2

Question = (
    wire.Accept | wire.GetQuote | wire.Cancel | wire.LookUp | wire.GetOrders | wire.Operate
    | wire.GetLinks | wire.Inspect | wire.Drain | wire.RunProgram | wire.GetReceiver
    | wire.Revoke
    | wire.GetPastOrders | wire.GetOwnUsage | wire.Reserve | wire.GetWindows | wire.CancelWindow
)  # fmt: skip

_log = logging.getLogger("entlink.client")


class Questions:
    def __init__(self, out: Outbox) -> None:
        self.accepting: wire.Accept | None = None
        """The last `accept`, of those whose calls have not been told of a refusal."""
        self.retry_at = NEVER
        """When to repeat that one, as this connection has refused it."""
        self._is_refused = False
        self._accepted: wire.Accept | None = None
        self._waiting: dict[int, Question] = {}
        self._aside: set[int] = set()  # Each call that asks these bounds them itself.
        self._out = out

    def ask(
        self,
        kind: type[Question],
        fields: dict[str, Any],
        now: int,
        *,
        is_aside: bool = False,
        send_by: int = 0,
    ) -> int:
        if len(self._waiting) - len(self._aside) >= MAX_QUESTIONS and not is_aside:
            raise InvalidRequest(f"{MAX_QUESTIONS} calls are already waiting for an answer")
        question = check(kind(now=now, ref=self._out.next_ref(), **fields))
        self._waiting[question.ref] = question
        if is_aside:
            self._aside.add(question.ref)
        if type(question) is wire.Accept:
            self.accepting, self.retry_at = question, NEVER
        self._out.send(question, send_by)
        return question.ref

    def forget(self, ref: int) -> None:
        self._waiting.pop(ref, None)
        self._aside.discard(ref)

    def forget_all(self) -> None:
        self._waiting.clear()
        self._aside.clear()
        self.accepting, self.retry_at = None, NEVER

    def repeat(self, now: int) -> None:
        """Ask a new connection again. The `accept` comes later, after all else that is repeated."""
        for question in self._waiting.values():
            if type(question) is not wire.Accept:
                question.now = now
                self._out.send(question)

    def repeat_accept(self, now: int) -> None:
        self.retry_at = NEVER
        if accept := self.accepting:
            accept.again |= accept.ref not in self._waiting
            accept.now = now
            self._out.send(accept)

    def answered(self, ref: int, answer: events.Answer, now: int) -> None:
        question = self._waiting.pop(ref, None)
        self._aside.discard(ref)
        if isinstance(answer, wire.Results) and isinstance(question, wire.Operate):
            self._out.freed(a.pair for a in question.actions if type(a) is wire.Measurement)
        elif type(question) is wire.Accept:
            self._accept_answered(question, answer, now)
        elif self.accepting and self.accepting.ref == ref:  # Its call has returned or given up.
            if isinstance(answer, wire.Error):
                self._accept_later(answer, now)
            else:
                self._accept_answered(self.accepting, answer, now)
        if question:
            self._out.events.append(events.Answered(now, ref, answer))

    def _accept_later(self, refusal: wire.Error, now: int) -> None:
        """Other clients may have taken its room while this one had no connection."""
        if not self._is_refused:
            _log.warning("no order can come in for now: %s", refusal.message)
        self._is_refused, self.retry_at = True, now + ACCEPT_AGAIN_NS

    def _accept_answered(self, accept: wire.Accept, answer: events.Answer, now: int) -> None:
        """A new connection is sent only the last one. Unless refused, that replaces the others."""
        earlier = [
            q for q in self._waiting.values() if type(q) is wire.Accept and q.ref < accept.ref
        ]
        if isinstance(answer, wire.Ok):
            self._accepted, self._is_refused = accept, False
            for replaced in earlier:
                del self._waiting[replaced.ref]
                self._out.events.append(events.Answered(now, replaced.ref, wire.Ok(replaced.ref)))
        elif accept is self.accepting:
            self.accepting = earlier[-1] if earlier else self._accepted
            self.repeat_accept(now)
