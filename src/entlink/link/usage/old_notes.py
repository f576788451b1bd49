"""Keeps the usage of earlier releases on both ends' disks, until the record stores have it.

That usage is in notes, which no catch-up copies. So in each session an end names the notes that it
keeps, and its peer fetches those that it lacks, one at a time.
"""

from collections.abc import Iterator

from entlink.link.alarms import Alarms
from entlink.link.history.log import SharedLog
from entlink.link.history.replica import SERVING, Replica
from entlink.model.time import MS
from entlink.storage.interface import ArchivedOrder
from entlink.wire.channel import Channel
from entlink.wire.notes import old_usage_link, parts_of
from entlink.wire.peer_messages import OldNotes

_PAUSE_NS = 10 * MS
"""The node serves its orders for so long between two steps of reading."""


class KeptNotes:
    """All of a node's, which it reads from its disk bit by bit after a start."""

    def __init__(self, log: SharedLog) -> None:
        self.by_link: dict[str, dict[str, bytes]] = {}
        """Each has its name."""
        self.is_read = False
        self._log = log
        self._reading: Iterator[list[bytes]] | None = None
        self.read_at = 0

    def read_on(self, now: int) -> None:
        if self.is_read:
            if self.by_link and not self._log.ledger.is_pinned:
                self.by_link = {}
        elif now >= self.read_at:
            self._reading = self._reading or self._log.ledger.pinned_notes()
            self.is_read = (notes := next(self._reading, None)) is None
            self.read_at = now + _PAUSE_NS
            for part in (part for note in notes or () for part in parts_of(note)):
                self._remember(part)

    def add(self, note: bytes) -> None:
        self._remember(note)
        self._log.spool_encoded(note)

    def _remember(self, note: bytes) -> None:
        if link := old_usage_link(note):
            self.by_link.setdefault(link, {})[ArchivedOrder.note("", note).name] = note


class NoteExchange:
    def __init__(self, kept: KeptNotes, replica: Replica, channel: Channel, alarms: Alarms) -> None:
        self._kept, self._replica, self._channel, self._alarms = kept, replica, channel, alarms
        self._told_in = self._heard_in = self._asked_in = 0  # sessions
        self._offered: list[str] = []

    @property
    def _own(self) -> dict[str, bytes]:
        return self._kept.by_link.get(self._replica.book.link, {})

    def keep_house(self, now: int) -> bool:
        """Returns whether the link needs a turn."""
        self._kept.read_on(now)
        if not self._kept.is_read:
            self._alarms[self._wake, None] = self._kept.read_at
            return True
        if not ((session := self._channel.session) and self._replica.state is SERVING):
            return False
        if tells := bool(self._own) and self._told_in != session:
            self._told_in = session
            self._channel.send(OldNotes(kept=[*self._own]))
        if asks := self._asked_in != session == self._heard_in:
            self._asked_in = session
            self._ask()
        return tells or asks

    def _wake(self, _: None, now: int) -> None:
        self.keep_house(now)

    def peer_says(self, said: OldNotes, now: int) -> None:
        if said.kept:
            self._offered, self._heard_in = said.kept, self._channel.session
            self.keep_house(now)
        if said.wanted in self._own:
            self._channel.send(OldNotes(note=self._own[said.wanted]))
        if old_usage_link(said.note) == self._replica.book.link:
            self._kept.add(said.note)
            self._ask()

    def _ask(self) -> None:
        """The last note says which time the others cover, so it must come last."""
        self._offered = [name for name in self._offered if name not in self._own]
        if self._offered:
            self._channel.send(OldNotes(wanted=self._offered.pop(0)))
