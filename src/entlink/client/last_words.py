"""What a client has said of orders that it is leaving, until its node has that on disk."""

from collections.abc import Iterator

from entlink.client.leavings import MAX_LEAVINGS
from entlink.wire.client_messages import Ack, Cancel

_Word = Ack | Cancel


class UnrecordedReports:
    def __init__(self) -> None:
        self.ref: int | None = None
        """Of the `sync` that this connection has yet to answer."""
        self.is_due = False
        """Whether there is something that no `sync` covers."""
        self._words: dict[tuple[str, type], _Word] = {}
        self._covered: dict[tuple[str, type], _Word] = {}

    @property
    def are_safe(self) -> bool:
        return self.ref is None and not self.is_due

    def add(self, word: _Word) -> None:
        """For an order that no `resume` will repeat. Past a limit, the oldest is forgotten."""
        self._words[word.order, type(word)], self.is_due = word, True
        if len(self._words) > MAX_LEAVINGS:
            del self._words[next(iter(self._words))]

    def asked(self, ref: int) -> None:
        self.ref, self.is_due = ref, False
        self._covered, self._words = self._words, {}

    def answered(self) -> None:
        self.ref, self._covered = None, {}

    def again(self, now: int) -> Iterator[_Word]:
        """For a new connection, which must be asked anew."""
        words = self._covered | self._words
        self.is_due, self._words = not self.are_safe, {}
        self.answered()
        for word in words.values():
            word.now = now
            self.add(word)
        return iter(self._words.values())

    def give_up(self) -> None:
        self.answered()
        self.is_due, self._words = False, {}
