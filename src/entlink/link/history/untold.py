"""Finished orders whose client at this end may not have heard how they ended.

They outlast the archive, so a client that is cut off for any time still learns its outcome.
"""

from collections import Counter
from collections.abc import Iterable, Iterator
from itertools import islice

from msgspec import Raw, msgpack
from msgspec.structs import replace

from entlink.link.history.entries import Untold
from entlink.link.stages import DECIDED, stage_of
from entlink.model.limits import MAX_OPEN_PER_LINK, MAX_UNSAVED_PAIRS
from entlink.model.names import app_of, flow_of, origin_of
from entlink.wire.records import RECEIVER, REQUESTER, Commit, Record

MAX_UNTOLD = 1024
"""An application on a link gets this many for absent clients, and as many for connected ones.

Past this limit, the orders of the earliest such client are dropped first.
"""
MAX_FOR_ONE_CLIENT = MAX_UNTOLD + MAX_OPEN_PER_LINK
"""The client that is owed the most has this limit instead. It may have had every open order."""
FEW_PAIRS = 256
"""An order that has no more unacknowledged pairs than this always keeps their IDs."""
MAX_NAMED_PAIRS = 2 * MAX_UNSAVED_PAIRS
"""An application's larger orders share so many IDs. Past that the oldest keep only two each."""

Client = tuple[str, str]
"""An application, and one of its clients."""

_encode, _decode = msgpack.Encoder().encode, msgpack.Decoder(Record).decode


class EncodedUntold(Untold, frozen=True, gc=False):
    """Every checkpoint writes all of these, so each record is encoded only once."""

    record: Raw  # type: ignore[assignment]

    def decoded(self) -> Record:
        return _decode(self.record)


class UntoldOrders:
    def __init__(self, node: str) -> None:
        self.by_client: dict[Client, dict[int, EncodedUntold]] = {}  # then by opening stamp
        self.unread: set[tuple[Client, int]] = set()
        """A receiver has acknowledged none of these orders' pairs, and may not know of them."""
        self._node = node
        self._restored: dict[tuple[Client, int], str] = {}
        self._by_ticket: dict[str, tuple[Client, int]] = {}  # Clients know other opening stamps.
        self._away: set[Client] = set()
        self._sizes: Counter[tuple[str, bool]] = Counter()  # by application, and whether away
        self._large: dict[tuple[Client, int], int] = {}  # how many pairs each such order names

    def __iter__(self) -> Iterator[Record]:
        return (entry.decoded() for entry in self.entries())

    def entries(self) -> list[EncodedUntold]:
        return [entry for entries in self.by_client.values() for entry in entries.values()]

    def add(self, record: Record) -> None:
        """A holder knows its outcome, so it is owed only a hearing, and what an end has lost.

        Nobody knows which client has read a restored order, so that is kept as for an absent one.
        """
        name = record.ticket.name
        if is_receiver := origin_of(name) != self._node:
            client = record.ticket.receiver, record.seat(RECEIVER).client
        elif has_losses(record) or stage_of(record) is not DECIDED:
            client = app_of(flow_of(name)), record.seat(REQUESTER).client
        else:
            return
        if not (client[1] or record.is_restored) or (record.verdict and record.verdict.refused):
            return
        if record.opened in self.by_client.get(client, ()):
            self.drop(client, (record.opened,))
        through = record.cursors[RECEIVER if is_receiver else REQUESTER].through
        if is_receiver and record.committed and not through and client[1]:
            self.unread.add((client, record.opened))
        entries, group = self.by_client.setdefault(client, {}), self._group(client)
        entries[record.opened] = _encoded(record, through)
        if record.is_restored:
            self._restored[client, record.opened] = name
            self._by_ticket[name] = client, record.opened
        if (count := record.committed - through) > FEW_PAIRS and names_all_from(record, through):
            self._large[client, record.opened] = count
            self._forget_ids(client[0])
        self._sizes[group] = size = self._sizes.get(group, 0) + 1
        if size > MAX_UNTOLD:
            self._trim(group)

    def size(self, client: Client) -> int:
        """How many orders count towards the same limit as this client's."""
        return self._sizes[self._group(client)]

    def note_away(self, client: Client, is_away: bool) -> None:
        """Count absent clients apart, so that connected ones cannot crowd out their outcomes."""
        if is_away != (client in self._away) and (records := self.by_client.get(client)):
            size = len(records)
            self._sizes[self._group(client)] -= size
            self._away ^= {client}
            self._sizes[self._group(client)] += size
            self._trim(self._group(client))

    def find(self, app: str, name: str, opened: int) -> Record | None:
        _, opened = self._by_ticket.get(name, (None, opened))
        found = (each.get(opened) for client, each in self.by_client.items() if client[0] == app)
        records = (entry.decoded() for entry in found if entry)
        return next((record for record in records if record.ticket.name == name), None)

    def find_placed(self, client: Client, name: str, submitted: int) -> Record | None:
        """For a client that has had no answer to its order, and so lacks the opening stamp."""
        entries, text = self.by_client.get(client, {}).values(), name.encode()
        likely = (entry.decoded() for entry in entries if text in bytes(entry.record))
        return next((r for r in likely if (r.ticket.name, r.submitted) == (name, submitted)), None)

    def drop(self, client: Client, openings: Iterable[int]) -> None:
        if (records := self.by_client.get(client)) is None:
            return
        for opened in openings:
            if records.pop(opened, None):
                self.unread.discard((client, opened))
                self._large.pop((client, opened), None)
                self._by_ticket.pop(self._restored.pop((client, opened), ""), None)
                self._sizes[self._group(client)] -= 1
        if not records:
            del self.by_client[client]
            self._away.discard(client)
            self._sizes = +self._sizes

    def _group(self, client: Client) -> tuple[str, bool]:
        return client[0], client in self._away

    def _forget_ids(self, app: str) -> None:
        named = 0
        for (client, opened), count in reversed(list(self._large.items())):
            if client[0] == app and (named := named + count) > MAX_NAMED_PAIRS:
                record = self.by_client[client][opened].decoded()
                self.by_client[client][opened] = _encoded(record, record.committed)
                del self._large[client, opened]

    def _trim(self, group: tuple[str, bool]) -> None:
        owed = {who: each for who, each in self.by_client.items() if self._group(who) == group}
        greatest = max(reversed(owed), key=lambda who: len(owed[who]))
        most = owed.pop(greatest)
        self._drop_oldest(greatest, len(most) - MAX_FOR_ONE_CLIENT)
        for who in owed:
            if (excess := self._sizes[group] - len(most) - MAX_UNTOLD) <= 0:
                return
            self._drop_oldest(who, excess)

    def _drop_oldest(self, client: Client, count: int) -> None:
        self.drop(client, list(islice(self.by_client[client], max(count, 0))))


def has_losses(record: Record) -> bool:
    own, far = record.cursors[REQUESTER], record.cursors[1 - REQUESTER]
    return bool(far.lost) or min(own.through, far.through) < record.committed


def names_all_from(record: Record, position: int) -> bool:
    """Whether the record has the ID and the label of every pair from this position on."""
    named = (c.end - max(c.position, position) for c in record.commits if c.bells)
    return sum(max(count, 0) for count in named) >= record.committed - position


def _encoded(record: Record, whole_from: int) -> EncodedUntold:
    return EncodedUntold(Raw(_encode(_slim(record, whole_from) if record.commits else record)))


def _slim(record: Record, whole_from: int) -> Record:
    """A copy with only the pairs whose IDs name the ends of a voided run, or are yet to be told."""
    ends = {each.through for each in record.cursors} | {
        end - 1 for end in record.notes.voided_through
    }
    commits = (
        replace(commit, position=at, seqs=[commit.seqs[at - commit.position]], bells=b"")
        for at in sorted(ends)
        for commit in record.commits
        if commit.position <= at < min(commit.end, whole_from)
    )
    rest = (_tail(commit, whole_from) for commit in record.commits if commit.end > whole_from)
    return replace(record, commits=(*commits, *rest))


def _tail(commit: Commit, position: int) -> Commit:
    skip = max(position - commit.position, 0)
    seqs, bells = commit.seqs[skip:], commit.bells[skip:]
    return replace(commit, position=commit.position + skip, seqs=seqs, bells=bells)
