"""The node's one log, shared by its links so that they share syncs too."""

import logging
from collections.abc import Callable, Iterable, Iterator

from msgspec import msgpack

from entlink.link.history.entries import Entry, Spooled
from entlink.link.load import Load
from entlink.model.delays import Saves, coarse
from entlink.model.limits import (
    ANSWER_PATIENCE_NS,
    CHECKPOINT_NS,
    DISK_RETRY_NS,
    HOUSEKEEPING_NS,
    LAZY_SYNC_NS,
)
from entlink.model.slotted import Slotted
from entlink.model.time import MS, NEVER, SECOND
from entlink.storage.interface import ArchivedOrder, DiskError, Ledger
from entlink.storage.jobs import Chore, Job, Jobs, attempt, next_job
from entlink.wire.notes import old_usage_link, parts_of
from entlink.wire.peer_messages import DiskState
from entlink.wire.recording import Note
from entlink.wire.records import Marks, OrderArchived

_MAX_UNARCHIVED = 256
"""A checkpoint waits for nothing once this many orders are filed, as in a catch-up."""
_QUIET_WITHIN_NS, _LOOK_AGAIN_NS = SECOND, 10 * MS
"""A checkpoint takes CPU time, so it waits this long for a moment with no hand-over."""
_SLOW_SYNC_NS, _RETIME_NS = 5 * MS, SECOND // 8
"""A disk that is slower than this is timed even when idle, so that its recovery is seen."""
_RETIME_WITHIN_NS = SECOND // 2
"""Even a very slow disk is timed this often, since the orders that it stops bring no sync."""
_REST_PER_PATIENCE = 64
"""A busy machine's nodes must not slow their disk further by timing it, or by telling of it."""
_DELAYS_ORDERS_NS = ANSWER_PATIENCE_NS // 4
SOUND_DISK = DiskState()
_NOTHING = Marks(0, 0, 0)

_logger = logging.getLogger("entlink.node")
_encode = msgpack.Encoder().encode
_decode = msgpack.Decoder(tuple[str, Entry]).decode


class SharedLog(metaclass=Slotted):
    def __init__(self, ledger: Ledger, load: Load, now: int) -> None:
        """`load` gets how long each sync takes."""
        self.ledger = ledger
        self.links: dict[str, None] = {}
        """The links with entries that no sync has taken."""
        self.trouble: str | None = None
        """Why the disk cannot be trusted with new work."""
        self.disk = SOUND_DISK
        """The disk's state, as the node tells it to its peers."""
        self._budget = load.budget
        self.retry_at = 0
        self.syncs = 0
        self.saves = Saves()
        self._urgent_since = self._waited_ns = self._told_saves_ns = 0
        self._times, self._load = load.syncs, load
        load.on_calm.append(self._retime)
        self._told_ns = self._read_again_at = 0
        self._sync_at = now  # The first sync only times the disk.
        self._began_at: int | None = None
        self._stalled_ns = self._stalls_at = 0
        self._disk_ns = NEVER, NEVER  # the last two syncs, as their own thread timed them
        self._jobs: Jobs | None = None  # of the checkpoint that is under way
        self._job_error: DiskError | None = None
        self.has_next_job = False
        """Whether that checkpoint goes on, once no sync is under way."""
        self._chore_by = NEVER  # when its chore begins to hold the syncs up, if it has one
        self._writes_checkpoint = False  # whether the write that is under way is one of its jobs
        self._was_due_at = 0  # This is 0 if the last sync was urgent.
        self._taken: dict[str, None] = {}
        self._checkpoint_at = self._checkpoint_by = NEVER
        self._unarchived = 0
        self._wants_sync = False
        self._checkpointed_at = self._expired_at = now
        self._changed_since_checkpoint = False
        self._has_unsynced = False
        self._is_suspect = False  # whether the disk has lately been slow, or has failed
        self._followers: list[Callable[[], None]] = []
        self._followers_taken = 0
        self._counted_at = self._checked_at = now
        self._paused_ns = 0
        """The ledger's time leaves this out, so that nothing expires while the node is paused."""

    def recover(self) -> Iterator[tuple[str, Entry]]:
        for record in self.ledger.recover():
            # The log may hold measurement results that were due to be erased.
            self._changed_since_checkpoint, self._checkpointed_at = True, -NEVER
            link, entry = _decode(record)
            if type(entry) is Spooled and not link:
                self._file_note(entry.body)
            else:
                yield link, entry

    def spool(self, note: Note) -> None:
        self.spool_encoded(_encode(note))

    def spool_encoded(self, note: bytes) -> None:
        for body in parts_of(note):
            self._file_note(body)
            self.append("", Spooled(body), urgent=False)

    def _file_note(self, body: bytes) -> None:
        self.ledger.file(ArchivedOrder.note("", body, is_pinned=bool(old_usage_link(body))))

    def want_sync(self, *, is_urgent: bool) -> None:
        self._wants_sync = True
        if is_urgent:
            self._sync_at = 0

    def sync_by(self, at: int) -> None:
        self._sync_at = min(self._sync_at, at)

    def append(self, link: str, entry: Entry, urgent: bool) -> None:
        """An entry that is not `urgent` waits for the next sync, for a limited time.

        An archiving can wait until the next checkpoint, since the lead would only repeat it.
        """
        self.ledger.append(_encode((link, entry)))
        self.links[link] = None
        if urgent:
            self._sync_at = 0
        if type(entry) is not OrderArchived:
            self._wants_sync = True
        else:
            self._changed_since_checkpoint = True
            self._unarchived += 1
            if self._unarchived >= _MAX_UNARCHIVED and not self._jobs:
                self._checkpoint_at = self._checkpoint_by = 0

    def last_sync(self) -> bool:
        """Returns whether this thread has saved the log. Nothing may use the log afterwards."""
        if self.is_writing or self._jobs:
            return False
        self.ledger.end_sync(is_saved := attempt(self.ledger.begin_sync()) is None)
        return is_saved

    def prepare_to_stop(self) -> None:
        """Ask for a last sync, and for a checkpoint if only that would save the entries."""
        self.hurry()
        if not self._jobs and (self.trouble or not self.ledger.check_log()):
            self._checkpoint_at = self._checkpoint_by = self.retry_at = 0

    def once_synced(self, then: Callable[[], None]) -> None:
        """Call `then` when the disk has every record so far, and after earlier such calls."""
        if self._followers or self.links or self._taken:
            self._followers.append(then)
            self.hurry()
        else:
            then()

    @property
    def complaint(self) -> str | None:
        """Why this disk stops every order, if it does."""
        if self.trouble or self.disk.sync_ns < ANSWER_PATIENCE_NS:
            return self.trouble
        if self._stalled_ns >= self.disk.sync_ns:
            return f"the disk is too slow: a sync has not ended in {self._stalled_ns // SECOND} s"
        return f"the disk is too slow: a sync takes {self.disk.sync_ns / SECOND:.2g} s"

    @property
    def is_writing(self) -> bool:
        return self._began_at is not None

    def note_stall(self, now: int) -> bool:
        """Call when due during a write. Returns whether the disk's state has changed.

        The time is counted in short steps, so that a pause of the node is not blamed on its disk.
        """
        self._stalled_ns += _DELAYS_ORDERS_NS
        self._stalls_at = now + _DELAYS_ORDERS_NS
        sync_ns = self._stalled_ns - self._load.sync_excuse_ns(now)
        if self.complaint or sync_ns < ANSWER_PATIENCE_NS:
            return False
        self.disk, self._is_suspect = DiskState(sync_ns=sync_ns), True
        _logger.error("refusing orders: %s", self.complaint)
        return True

    def is_stuck(self, now: int) -> bool:
        patience_ns = _DELAYS_ORDERS_NS + self._load.sync_excuse_ns(now)
        return self._began_at is not None and now - self._began_at >= patience_ns

    def hurry(self) -> None:
        self._sync_at = 0

    def due_at(self, now: int) -> int:
        """When to sync or to checkpoint, or to note that a write has stalled."""
        if self._began_at is not None:
            if not (self._sync_at or self._urgent_since or self._writes_checkpoint):
                self._urgent_since = now
            # Housekeeping brings a turn within 2 s, so only a write that is late needs a timer.
            return self._stalls_at if self._stalled_ns or now >= self._stalls_at else NEVER
        if self.has_next_job:
            return 0
        if self._wants_sync and self._sync_at == NEVER:
            self._sync_at = now + LAZY_SYNC_NS
        if self.trouble:
            return self.retry_at
        return self._sync_at if self._sync_at < self._checkpoint_at else self._checkpoint_at

    def is_checkpoint_next(self, now: int) -> bool:
        """Call when due. Whoever waits for a sync goes first, but not for ever."""
        is_its_turn = now < self._sync_at or now >= self._checkpoint_by
        return now >= self._checkpoint_at and is_its_turn

    def put_off_checkpoint(self, now: int) -> bool:
        """Returns whether the checkpoint could be put off."""
        if self.trouble:
            return False
        self._checkpoint_at = min(now + _LOOK_AGAIN_NS, self._checkpoint_by)
        return now < self._checkpoint_at

    def begin_job(self, now: int) -> Job | None:
        """The checkpoint's next job, if it has one. After a `Chore`, call `end_chore`.

        Any other is a sync too, so call `end_sync`.
        """
        assert self._jobs
        self.has_next_job = False
        try:
            job = next_job(self._jobs, self._job_error)
        except DiskError as failure:
            self._jobs, self._changed_since_checkpoint = None, True
            self.report(failure, now)
            return None
        if job is None:
            self._jobs, self._checkpointed_at = None, now
        elif type(job) is Chore:
            self._chore_by = now + ANSWER_PATIENCE_NS
        else:
            self._writes_checkpoint = True
            self._take_entries(now)
        return job

    def end_chore(self, error: DiskError | None, now: int) -> None:
        self._chore_by, self._job_error, self.has_next_job = NEVER, error, True
        if self._writes_checkpoint:
            self._end_job(error, now)

    def begin_sync(self, now: int) -> Job:
        if self._wants_sync:
            self._changed_since_checkpoint = True
        elif not self._has_unsynced:
            self.ledger.append(_encode(("", _NOTHING)))
        self._take_entries(now)
        return self.ledger.begin_sync()

    def _take_entries(self, now: int) -> None:
        self._taken, self.links, self._wants_sync = self.links, {}, False
        self._followers_taken = len(self._followers)
        self._was_due_at, self._sync_at = self._sync_at, NEVER
        self._began_at, self._stalls_at = now, now + _DELAYS_ORDERS_NS
        self._waited_ns, self._urgent_since = now - (self._urgent_since or now), 0

    def end_sync(self, error: DiskError | None, now: int, disk_ns: int = NEVER) -> bool:
        """Returns whether the disk's speed has changed by much, or more of it can be read."""
        assert self._began_at is not None
        taken, self._taken = self._taken, {}
        if error:
            self.links |= taken
            self._wants_sync |= bool(taken) or not self._writes_checkpoint
            self.report(error, now)
        elif self._followers_taken:
            for then in self._followers[: self._followers_taken]:
                then()
            del self._followers[: self._followers_taken]
        if self._writes_checkpoint:
            self._end_job(error, now)
            return False
        took_ns, self._began_at = now - self._began_at, None
        stalled_ns, self._stalled_ns = self._stalled_ns, 0
        self.ledger.end_sync(error is None)
        self._has_unsynced = error is not None
        if error:
            return False
        self.syncs += 1
        self._disk_ns = self._disk_ns[1], min(disk_ns, took_ns)
        before = self._times.delay
        has_changed = self._times.add(took_ns, now)
        is_news = (
            self.saves.add(took_ns, self._waited_ns, not self._was_due_at, now)
            and self._saves_are_news()
        )
        if has_changed or took_ns > _SLOW_SYNC_NS or self._is_suspect:
            is_news |= self._review_disk(took_ns, stalled_ns, before.slow_ns, now)
        return (self.ledger.has_unreadable_entries and self._read_again(now)) or is_news

    def _review_disk(self, took_ns: int, stalled_ns: int, slow_ns: int, now: int) -> bool:
        """Returns whether there is news for the peers. `slow_ns` is from before this sync."""
        complaint, self.trouble = self.complaint, None
        was_stalled = self.saves.delay.slow_ns > _DELAYS_ORDERS_NS
        seems_slow = was_stalled or self._times.delay.slow_ns > _SLOW_SYNC_NS
        self._is_suspect = seems_slow or took_ns > _SLOW_SYNC_NS
        if seems_slow or took_ns > _SLOW_SYNC_NS > slow_ns:
            idle_ns = min(max(_RETIME_NS, 4 * took_ns), _RETIME_WITHIN_NS)
            if took_ns < _DELAYS_ORDERS_NS:  # The sync may only have waited for a CPU.
                idle_ns += self._load.rest_ns(self._budget.idle_pause_ns)
                idle_ns += min(_REST_PER_PATIENCE * self._budget.patience_ns, _RETIME_WITHIN_NS)
            self._sync_at = min(self._sync_at, now + idle_ns)
        was = self.disk
        sync_ns = min(self._disk_ns[1], self._times.delay.slow_ns)  # One may have been a pause.
        if self._load.strain.waits.slow_ns:  # Then every sync seems slow to the loop.
            sync_ns = min(self._disk_ns)
        if stalled_ns >= ANSWER_PATIENCE_NS > sync_ns:
            sync_ns, self._sync_at = self._disk_ns[1], min(self._sync_at, now)
        sync_ns -= self._load.strain.waits.slow_ns  # That thread has to wake too.
        self.disk = (
            SOUND_DISK if sync_ns < _DELAYS_ORDERS_NS else DiskState(sync_ns=coarse(sync_ns))
        )
        if complaint and not self.complaint:
            _logger.warning("the disk works again")
        elif self.complaint and was.sync_ns < ANSWER_PATIENCE_NS:
            _logger.error("refusing orders: %s", self.complaint)
        lower, higher = sorted((self._told_ns, self._times.delay.slow_ns))
        if higher <= max(2 * lower, _SLOW_SYNC_NS // 2 + self._budget.patience_ns):
            return self.disk != was
        self._told_ns = self._times.delay.slow_ns
        return True

    def _retime(self, now: int) -> None:
        if self._times.delay.slow_ns > _SLOW_SYNC_NS:
            self._sync_at = min(self._sync_at, now)

    def _saves_are_news(self) -> bool:
        """Whether every link must hear. A link with measured orders hears smaller changes too."""
        lower, higher = sorted((self._told_saves_ns, self.saves.delay.usual_ns))
        noise_ns = _SLOW_SYNC_NS // 2 + self._budget.patience_ns
        if is_news := higher - lower > max(lower // 4, noise_ns):
            self._told_saves_ns = self.saves.delay.usual_ns
        return is_news

    def keep_house(self, now: int) -> None:
        ledger = self.ledger
        ledger.keep_house(self._running_ns(now))
        if now >= self._chore_by and not self.is_writing:  # Or nothing would bound the log.
            self._began_at, self._stalls_at, self._writes_checkpoint = now, now, True
        if self._jobs:
            return
        is_stale = self._changed_since_checkpoint and now - self._checkpointed_at >= CHECKPOINT_NS
        is_stale |= ledger.has_expired_entries and now - self._expired_at >= CHECKPOINT_NS
        if now - max(self._checkpointed_at, self._checked_at) >= CHECKPOINT_NS:
            self._checked_at = now
            ledger.check_log()
        if self.trouble:  # A checkpoint may free the space that a sync needs.
            self._checkpoint_at = self._checkpoint_by = now
        elif self._checkpoint_at == NEVER and (is_stale or ledger.wants_checkpoint):
            self._checkpoint_at, self._checkpoint_by = now, now + _QUIET_WITHIN_NS

    def checkpoint(self, snapshot: Callable[[], Iterable[tuple[str, Entry]]], now: int) -> None:
        """Begin a checkpoint. `begin_job` then gives its jobs."""

        def records() -> Iterable[bytes]:
            self._changed_since_checkpoint, self._has_unsynced = self._unarchived > 0, False
            return map(_encode, snapshot())

        self._unarchived, self._checkpoint_at = 0, NEVER
        if self.ledger.has_expired_entries:
            self._expired_at = now
        self._jobs = self.ledger.checkpoint_jobs(records, self._running_ns(now))
        self._job_error, self.has_next_job = None, True

    def _end_job(self, error: DiskError | None, now: int) -> None:
        self._began_at, self._stalled_ns, self._writes_checkpoint = None, 0, False
        self._job_error, self.has_next_job = error, True
        if self.complaint or self._is_suspect or self.ledger.has_unreadable_entries:
            self._sync_at = min(self._sync_at, now)  # Only a true sync times and tries the disk.

    def report(self, error: DiskError, now: int) -> None:
        """Refuse work until a later sync succeeds."""
        if self.trouble != str(error):
            _logger.error("refusing orders: %s", error)
        self.trouble, self.disk = str(error), DiskState(is_failing=True)
        self.retry_at, self._is_suspect = now + DISK_RETRY_NS, True

    def _read_again(self, now: int) -> bool:
        """Retry unreadable entries, which links wait for. Returns whether a link can catch up."""
        if now >= self._read_again_at:
            self._read_again_at = now + _RETIME_WITHIN_NS
            self.ledger.keep_house(self._running_ns(now))
        self._sync_at = min(self._sync_at, self._read_again_at)
        return bool(self.ledger.lacking)

    def _running_ns(self, now: int) -> int:
        self._paused_ns += max(0, now - self._counted_at - 2 * HOUSEKEEPING_NS)
        self._counted_at = now
        return now - self._paused_ns
