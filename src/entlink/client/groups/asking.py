"""How a group's steps wait, whichever host runs them."""

from collections.abc import Callable, Generator, Sequence
from typing import Any, TypeVar

from entlink.client import events
from entlink.client.session import Question, Session
from entlink.model.orders import Quote, Terms
from entlink.wire import client_messages as wire

T = TypeVar("T")
GroupSteps = Generator[tuple[Sequence[object], int], None, T]
"""Each step yields the orders and the questions' refs that it awaits news of, and until when."""
Answers = dict[int, events.Answer | None]
"""The host fills in the answer to each question whose ref is a key."""


class Asker:
    """A group's questions to its node."""

    def __init__(self, session: Session, clock: Callable[[], int], answers: Answers) -> None:
        self._session = session
        self._clock = clock
        self._answers = answers
        self._refs: list[int] = []

    def ask(self, kind: type[Question], **fields: Any) -> int:
        self._refs.append(ref := self._session.ask(kind, self._clock(), **fields))
        self._answers[ref] = None
        return ref

    def ask_quotes(self, peers: Sequence[str], terms: Terms) -> list[int]:
        return [self.ask(wire.GetQuote, peer=peer, terms=terms) for peer in peers]

    def answer(self, ref: int) -> events.Answer | None:
        return self._answers[ref]

    def quotes(self, refs: Sequence[int]) -> list[Quote]:
        """A quote that has not come has the chance 0."""
        answers = map(self.answer, refs)
        return [each.quote if isinstance(each, wire.Quoted) else Quote(0.0) for each in answers]

    def unanswered(self, refs: Sequence[int]) -> list[int]:
        return [ref for ref in refs if self._answers[ref] is None]

    def wait(self, refs: Sequence[int], until: int) -> GroupSteps[None]:
        while (unanswered := self.unanswered(refs)) and self._clock() < until:
            yield unanswered, until
            self._session.ensure_open()

    def close(self) -> None:
        for ref in self._refs:
            self._answers.pop(ref, None)
            self._session.forget(ref)
