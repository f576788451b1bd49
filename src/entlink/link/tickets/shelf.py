"""What one end's log says of its link's ticket books: which are open, and which are in doubt."""

from collections.abc import Iterator

from msgspec.structs import replace

from entlink.link.history.entries import Entry, EpochClosed
from entlink.model.tickets import split_ticket
from entlink.wire.records import BooksClosed, Doubt, Doubts, TicketBook


class Shelf:
    def __init__(self) -> None:
        self.open: dict[int, TicketBook] = {}
        """By number. They are all of one epoch."""
        self.doubts: dict[str, dict[tuple[int, int], Doubt]] = {}
        """By lane, and then by the book's key."""
        self.closed_through = 0
        """This end has every order that any book up to this epoch has served."""

    def all_doubts(self) -> list[Doubt]:
        return [doubt for of_lane in self.doubts.values() for doubt in of_lane.values()]

    def doubt_over(self, name: str) -> Doubt | None:
        """The doubt that lists this ticket, even if it has since been cleared or restored."""
        lane, number = split_ticket(name)
        return next((d for d in self.doubts.get(lane, {}).values() if number in d.tickets), None)

    def close_through(self, epoch: int) -> None:
        self.closed_through = max(self.closed_through, epoch)
        self.open = {number: book for number, book in self.open.items() if book.epoch > epoch}

    def apply(self, entry: TicketBook | BooksClosed | Doubts | EpochClosed) -> None:
        match entry:
            case TicketBook():
                self.open[entry.number] = entry
            case BooksClosed(lanes):
                self.open = {n: book for n, book in self.open.items() if not entry.closes(book)}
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

    def _learn(self, doubt: Doubt) -> None:
        book = doubt.book
        of_lane = self.doubts.setdefault(book.lane, {})
        of_lane[book.key] = joined(doubt, of_lane.get(book.key, doubt))
        if doubt.is_over:
            del of_lane[book.key]
            self.open = {n: each for n, each in self.open.items() if each.key != book.key}
        if not of_lane:
            del self.doubts[book.lane]


def joined(doubt: Doubt, other: Doubt) -> Doubt:
    """Either list of tickets has all that may have been used. What was done since stays done."""
    return replace(
        doubt,
        is_given_up=doubt.is_given_up or other.is_given_up,
        is_cleared=doubt.is_cleared or other.is_cleared,
        is_noted=doubt.is_noted or other.is_noted,
    )
