"""How a group's steps wait, whichever host runs them."""

from collections.abc import Callable, Generator, Sequence
from functools import partial
from typing import TypeVar

from entlink.client import events
from entlink.client.session import Session
from entlink.model.orders import Quote, Terms
from entlink.wire import client_messages as wire

T = TypeVar("T")
GroupSteps = Generator[tuple[Sequence[object], int], None, T]
"""Each step yields the orders and the questions' refs that it awaits news of, and until when."""
Answers = dict[int, events.Answer | None]
"""The host fills in the answer to each question whose ref is a key."""


class Asker:
    """A group's questions to its node."""

    def __init__(
        self, session: Session, clock: Callable[[], int], answers: Answers, window: str
    ) -> None:
        self.window = window
        self._session = session
        self._clock = clock
        self._answers = answers
        self._refs: list[int] = []

    def ask_links(self) -> int:
        return self._await(self._session.ask(wire.GetLinks, self._clock()))

    def ask_quotes(self, peers: Sequence[str], terms: Terms) -> list[int]:
        ask = partial(self._session.ask_aside, wire.GetQuote, terms=terms, window=self.window)
        return [self._await(ask(self._clock(), peer=peer)) for peer in peers]

    def ask_receiver(self, peer: str, receiver: str) -> int:
        now = self._clock()
        return self._await(
            self._session.ask_aside(wire.GetReceiver, now, peer=peer, receiver=receiver)
        )

    def has_time(self, until: int) -> bool:
        return self._clock() < until

    def answer(self, ref: int) -> events.Answer | None:
        return self._answers[ref]

    def quotes(self, refs: Sequence[int]) -> list[Quote]:
        """A quote that has not come has the chance 0."""
        answers = map(self.answer, refs)
        return [each.quote if isinstance(each, wire.Quoted) else Quote(0.0) for each in answers]

    def unanswered(self, refs: Sequence[int]) -> list[int]:
        return [ref for ref in refs if self._answers[ref] is None]

    def wait(self, refs: Sequence[int], until: int) -> GroupSteps[None]:
        while (unanswered := self.unanswered(refs)) and self.has_time(until):
            yield unanswered, until
            self._session.ensure_open()

    def close(self) -> None:
        for ref in self._refs:
            self._answers.pop(ref, None)
            self._session.forget(ref)

    def _await(self, ref: int) -> int:
        self._refs.append(ref)
        self._answers[ref] = None
        return ref
