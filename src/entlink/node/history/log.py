"""The node's one log, shared by its links so that they share syncs too."""

import logging
from collections.abc import Iterable, Iterator

from msgspec import msgpack

from entlink.model.time import NEVER
from entlink.node.limits import CHECKPOINT_NS, DISK_RETRY_NS
from entlink.storage.interface import DiskError, Ledger
from entlink.wire.records import Entry, Filed

_MAX_UNARCHIVED = 256
"""A checkpoint does not wait for housekeeping once this many orders are filed, as in a catch-up."""

_logger = logging.getLogger("entlink.node")
_encode = msgpack.Encoder().encode
_decode = msgpack.Decoder(tuple[str, Entry]).decode


class Log:
    def __init__(self, ledger: Ledger, now: int) -> None:
        self.ledger = ledger
        self.unsynced = False
        self.urgent = False
        """Someone is waiting for what is unsynced."""
        self.tidy_at = NEVER
        """When to sync although nobody is waiting, and to checkpoint if that is due."""
        self.trouble: str | None = None
        """Why the disk cannot be trusted with new work."""
        self.retry_at = 0
        self.syncs = 0
        self._unarchived = 0
        self._checkpointed_at = now
        self._changed_since_checkpoint = False

    def recover(self) -> Iterator[tuple[str, Entry]]:
        for record in self.ledger.recover():
            # It may hold outcomes that were due to be erased.
            self._changed_since_checkpoint, self._checkpointed_at = True, -NEVER
            yield _decode(record)

    def append(self, link: str, entry: Entry, *, urgent: bool = False) -> None:
        self.ledger.append(_encode((link, entry)))
        self.unsynced = self._changed_since_checkpoint = True
        self.urgent |= urgent
        if type(entry) is Filed:
            self._unarchived += 1
            if self._unarchived >= _MAX_UNARCHIVED:
                self.tidy_at = 0

    def sync(self, now: int) -> bool:
        """Whether everything appended is now on disk."""
        self.tidy_at = NEVER
        try:
            self.ledger.begin_sync()()
        except DiskError as error:
            self.ledger.end_sync(False)
            self.report(error, now)
            return False
        self.ledger.end_sync(True)
        if self.trouble is not None:
            _logger.warning("the disk works again")
        self.unsynced = self.urgent = False
        self.trouble = None
        self.syncs += 1
        return True

    def wants_checkpoint(self, now: int) -> bool:
        stale = self._changed_since_checkpoint and now - self._checkpointed_at >= CHECKPOINT_NS
        return stale or self._unarchived >= _MAX_UNARCHIVED or self.ledger.wants_checkpoint

    def checkpoint(self, entries: Iterable[tuple[str, Entry]], now: int) -> None:
        self._unarchived = 0
        try:
            self.ledger.checkpoint(map(_encode, entries), now)
        except DiskError as error:
            self.report(error, now)
        else:
            self._checkpointed_at, self._changed_since_checkpoint = now, False

    def report(self, error: DiskError, now: int) -> None:
        """Refuse work until a later sync succeeds."""
        if self.trouble != str(error):
            _logger.error("refusing orders: %s", error)
        self.trouble = str(error)
        self.urgent = True
        self.retry_at = now + DISK_RETRY_NS
