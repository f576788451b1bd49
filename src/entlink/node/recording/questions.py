"""The questions that this node has put to the record stores, until they are answered."""

from collections import Counter
from collections.abc import Callable, Collection
from dataclasses import dataclass

from entlink.model.time import NEVER
from entlink.wire.recording import AskName, AskOpen, Copies, Query, Reply

MAX_LOOK_UPS = 1024

Message = AskOpen | AskName | Query
Answer = Copies | Reply


@dataclass(slots=True)
class _Question:
    message: Message
    stores: set[str]
    """Those that have yet to answer."""
    then: Callable[[Answer | None, bool, int], None]
    until: int


class Questions:
    def __init__(self, send: Callable[[str, Message], None]) -> None:
        """`send` takes a message to the store of that name, if it is connected."""
        self._send = send
        self._open: dict[int, _Question] = {}  # by `ref`
        self._look_ups = Counter[str]()  # by application

    def has_room(self, app: str) -> bool:
        """An application may have as many look-ups open as there are places left for others."""
        return self._look_ups[app] < MAX_LOOK_UPS - self._look_ups.total()

    @property
    def due_at(self) -> int:
        return min((question.until for question in self._open.values()), default=NEVER)

    def ask(
        self,
        message: Message,
        stores: Collection[str],
        then: Callable[[Answer | None, bool, int], None],
        until: int,
    ) -> None:
        """`then` gets each answer, or None once time is up, and whether that is its last call."""
        self._open[message.ref] = _Question(message, set(stores), then, until)
        if isinstance(message, AskName):
            self._look_ups[message.asker] += 1
        for store in stores:
            self._send(store, message)

    def shorten(self, ref: int, until: int) -> None:
        self._open[ref].until = min(self._open[ref].until, until)

    def withdraw(self, ref: int) -> None:
        question = self._open.pop(ref, None)
        if question and isinstance(question.message, AskName):
            self._look_ups -= {question.message.asker: 1}

    def connected(self, store: str) -> None:
        for question in self._open.values():
            if store in question.stores:
                self._send(store, question.message)

    def answered(self, store: str, answer: Answer, now: int) -> None:
        """Another worker of this node may have asked."""
        if (question := self._open.get(answer.ref)) and store in question.stores:
            question.stores.remove(store)
            if not question.stores:
                self.withdraw(answer.ref)
            question.then(answer, not question.stores, now)

    def advance(self, now: int) -> None:
        for question in [each for each in self._open.values() if each.until <= now]:
            self.withdraw(question.message.ref)
            question.then(None, True, now)
