"""What one end's log says of its link's ticket books: which are open, and which are in doubt."""

from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from entlink.link.history.entries import Entry, EpochClosed
from entlink.model.names import MADE_UP, pair_prefix
from entlink.model.tickets import split_ticket
from entlink.wire.records import BookAddressed, BooksClosed, Doubt, Doubts, TicketBook, TicketFact


class Shelf:
    def __init__(self) -> None:
        self.open: dict[int, TicketBook] = {}
        """By number. They are all of one epoch."""
        self.doubts: dict[str, dict[tuple[int, int], Doubt]] = {}
        """By lane, and then by the book's key."""
        self.closed_through = 0
        """This end has every order that any book up to this epoch has served."""
        self._by_client: dict[str, dict[int, None]] = {}  # the open books' numbers
        self._by_pairs: dict[tuple[str, int], Doubt] = {}

    @property
    def doubt_count(self) -> int:
        return len(self._by_pairs)

    def all_doubts(self) -> list[Doubt]:
        """The earliest come first."""
        return [*self._by_pairs.values()]

    def doubt_over(self, name: str) -> Doubt | None:
        """The doubt that lists this ticket, even if it has since been cleared or restored."""
        lane, number = split_ticket(name)
        return next((d for d in self.doubts.get(lane, {}).values() if d.lists(number)), None)

    def doubt_from(self, prefix: str, seq: int) -> Doubt | None:
        """The doubt whose book begins with this pair. The prefix is without the link's name."""
        return self._by_pairs.get((prefix, seq))

    def closed_by(self, closing: BooksClosed) -> list[TicketBook]:
        numbers = self._by_client.get(_client(closing.lanes), ()) if closing.lanes else self.open
        return [book for number in numbers if closing.closes(book := self.open[number])]

    def close_through(self, epoch: int) -> None:
        self.closed_through = max(self.closed_through, epoch)
        self._close([book for book in self.open.values() if book.epoch <= epoch])

    def apply(self, entry: TicketFact | EpochClosed) -> None:
        match entry:
            case TicketBook(number, lane):
                self._close([self.open[number]] if number in self.open else ())
                self.open[number] = entry
                self._by_client.setdefault(_client(lane), {})[number] = None
            case BookAddressed(number, receiver_id) if number in self.open:
                self.open[number] = replace(self.open[number], receiver_id=receiver_id)
            case BooksClosed(lanes):
                self._close(self.closed_by(entry))
                of_lane = self.doubts.get(lanes.removesuffix("."), {}) if entry.clears else {}
                for doubt in list(of_lane.values()):
                    self._learn(replace(doubt, is_cleared=True))
            case Doubts(doubts):
                for doubt in doubts:
                    self._learn(doubt)
            case EpochClosed(epoch):
                self.close_through(epoch)

    def snapshot(self) -> Iterator[Entry]:
        if self.closed_through:
            yield EpochClosed(self.closed_through)
        if self.doubts:
            yield Doubts(self.all_doubts())
        yield from self.open.values()

    def _close(self, books: Iterable[TicketBook]) -> None:
        for book in books:
            numbers = self._by_client[client := _client(book.lane)]
            del self.open[book.number], numbers[book.number]
            if not numbers:
                del self._by_client[client]

    def _learn(self, doubt: Doubt) -> None:
        book = doubt.book
        of_lane, pairs = self.doubts.setdefault(book.lane, {}), first_pair(book)
        of_lane[book.key] = self._by_pairs[pairs] = joined(doubt, of_lane.get(book.key, doubt))
        if doubt.is_over:
            del of_lane[book.key], self._by_pairs[pairs]
            if (left_open := self.open.get(book.number)) and left_open.key == book.key:
                self._close([left_open])
        if not of_lane:
            del self.doubts[book.lane]


def first_pair(book: TicketBook, link: str = "") -> tuple[str, int]:
    """Its prefix and number, by which a receiver's client knows the book."""
    return pair_prefix(link, book.epoch, book.nonce), book.seq


def _client(lanes: str) -> str:
    return lanes.partition(MADE_UP)[0]


def joined(doubt: Doubt, other: Doubt) -> Doubt:
    """Either list of tickets has all that may have been used. What was done since stays done."""
    return replace(
        doubt,
        is_given_up=doubt.is_given_up or other.is_given_up,
        is_cleared=doubt.is_cleared or other.is_cleared,
        is_noted=doubt.is_noted or other.is_noted,
    )
