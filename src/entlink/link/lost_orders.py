"""What a link knows of the finished orders that both disks have lost, and so of their IDs.

Only the record stores can name those orders, and a store may be behind. So one store speaks for
all only if the loss is *bounded*: its whole extent has been shown by a witness that followed the
link through it, or by all stores together. The disks keep each loss and its bound.
"""

import logging
from collections.abc import Callable

from entlink.link.alarms import Alarms
from entlink.link.history.replica import SERVING, Replica
from entlink.link.milestones import Milestones
from entlink.link.store_word import StoreWord
from entlink.link.usage.coverage import Audience
from entlink.model.milestones import (
    MAX_LOST_NAMES,
    Reach,
    Topic,
    beyond,
    joined,
    name_digest,
    of_topic,
    unbounded,
)
from entlink.model.time import MS, NEVER
from entlink.wire.recording import Copies
from entlink.wire.records import Milestone

_DIGEST_BYTES = len(name_digest(""))
_MAX_NAMES_BYTES = 2 * MAX_LOST_NAMES * _DIGEST_BYTES
"""Twins can each have orders that the other lacks."""
_OF_ANY_LINEAGE = int(Topic.LOSSES), 0

_log = logging.getLogger("entlink.link")


class LostOrders:
    def __init__(
        self,
        replica: Replica,
        milestones: Milestones,
        stores: StoreWord,
        audience: Audience,
        alarms: Alarms,
        time_ms: Callable[[int], int],
    ) -> None:
        self.exist = False
        """Whether a witness or a catch-up has shown that orders are lost, however long ago."""
        self._learnt_at = -NEVER
        self._names = b""  # the `name_digest` of each that has an ID of its own
        self._replica, self._book = replica, replica.book
        self._milestones = milestones
        self._stores = stores
        self._audience = audience
        self._alarms = alarms
        self._time_ms = time_ms

    def are_recent(self, now: int) -> bool:
        """Whether it has learnt of a loss within the retention time."""
        since = now - self._audience.retention_ms * MS
        return self._learnt_at > since or bool(self._admissions(now))

    def needs_of_store(self, now: int) -> Reach | None:
        """A store with these milestones speaks for all. None means that no store does."""
        if self._unbounded(self._book.reach, now):
            return None
        return self._milestones.recorded(self._admissions(now))

    def await_names(self, now: int) -> bool:
        """Whether a store that may name lost orders has yet to speak.

        Until then any ID that an application has chosen may be a billed order's.
        """
        stores = self._stores
        if stores.is_whole or self._audience.is_to_come or not self.are_recent(now):
            return False
        return not stores.has_begun or self._are_stores_behind(now)

    def may_repeat_unseen(self, now: int) -> bool:
        """Whether the stores that have spoken are shown to lack some of them."""
        if not self._admissions(now):
            return False
        return not self._stores.reach or self._are_stores_behind(now)

    def may_include(self, name: str) -> bool:
        return name_digest(name) in self._names and not self._book.has(name)

    def may_use(self, name: str, now: int) -> bool:
        """Whether a lost order may have had this ID."""
        return bool(self._admissions(now)) or self.await_names(now) or self.may_include(name)

    def _are_stores_behind(self, now: int) -> bool:
        needs = self.needs_of_store(now)
        return needs is None or bool(beyond(needs, self._stores.reach, Topic.ADMISSIONS))

    def _admissions(self, now: int) -> Reach:
        """The milestones of those that the disks lack, for one retention time."""
        lost, reach = self._milestones.lacking(Topic.ADMISSIONS), self._book.reach
        since_ms = self._time_ms(now) - self._audience.retention_ms if lost else 0
        recent = (key for key in lost if reach.get((Topic.LOSSES, key[1]), NEVER) > since_ms)
        return {key: lost[key] for key in recent}

    def _recent_losses(self, reach: Reach, now: int) -> Reach:
        """A time far ahead was read from a wrong clock."""
        losses, within_ms = of_topic(reach, Topic.LOSSES).items(), self._audience.retention_ms
        return {key: ms for key, ms in losses if abs(self._time_ms(now) - ms) < within_ms}

    def _unbounded(self, reach: Reach, now: int) -> Reach:
        """One that is older than the retention time hides no ID that is still in use."""
        return unbounded(self._recent_losses(reach, now) | of_topic(reach, Topic.BOUNDED))

    def _has_station_seen_all(self, now: int) -> bool:
        """No order is served without it. But it may have heard only from disks that were old.

        Nor does it bound orders so recent that one sound store may have them, and another not.
        """
        milestones, shown = self._milestones, self._milestones.at_station
        lost = self._admissions(now)
        due = joined(milestones.recorded(lost), self._stores.reach)
        return (
            milestones.has_station_outlived_ends
            and not beyond(lost, due, Topic.ADMISSIONS)
            and not self._unbounded(shown, now)
            and not beyond(self._stores.reach, joined(shown, self._book.reach), Topic.ADMISSIONS)
        )

    # Learning of them

    def catch_up_shows(self, now: int) -> None:
        """Call before the merge, after which the disks look whole again."""
        self._replica.save(Milestone(self._learn(now)))

    def _learn(self, now: int) -> Reach:
        self._learnt_at = now
        ms = max(self._time_ms(now), self._book.reach.get(_OF_ANY_LINEAGE, 0) + 1)
        return {_OF_ANY_LINEAGE: ms}

    def recall(self, now: int) -> None:
        """The disks outlive whatever showed a loss."""
        for (_, lineage), ms in self._recent_losses(self._book.reach, now).items():
            self._learnt_at = max(self._learnt_at, now - max(self._time_ms(now) - ms, 0) * MS)
            self._milestones.recall(lineage)

    def review(self, now: int) -> None:
        """Admissions never come back, so the disks only note what the witnesses have shown."""
        lost, reach = self._milestones.lacking(Topic.ADMISSIONS), self._book.reach
        self.exist |= bool(lost) or self._learnt_at > -NEVER
        if not self.exist:
            return
        if news := {
            (int(Topic.LOSSES), lineage): max(self._time_ms(now), ms)
            for (_, lineage), ms in lost.items()
            if reach.get((Topic.LOSSES, lineage), 0) < ms
        }:
            _log.warning("%s: both disks lack orders that they once had", self._book.link)
        if self._stores.have_seen_all or self._has_station_seen_all(now):
            news |= unbounded(reach | news)
        if news := news | self._milestones.unkept(lost):
            self._milestones.publish(news)

    def store_says(self, copies: Copies, now: int) -> None:
        """Orders that were admitted after the question are `uncounted` too."""
        book = self._book
        is_lost = bool(beyond(copies.reach, book.reach, Topic.ADMISSIONS))
        if copies.uncounted and not is_lost:
            counts = book.counting.with_open(order.record for order in book.open.values())
            kept_from = min(counts.series, default=0) if counts.since_ms else 0
            is_lost = any(
                series >= kept_from and ordinal > counts.series.get(series, (0,))[0]
                for series, ordinal in copies.uncounted.items()
            )
            if is_lost and not self.are_recent(now) and self._replica.state is SERVING:
                self._milestones.publish(self._learn(now))
        if is_lost and (news := _digests(copies.lost_names) - _digests(self._names)):
            self.exist, self._names = (
                True,
                (b"".join(sorted(news)) + self._names)[:_MAX_NAMES_BYTES],
            )
            self._alarms[self._forget_names, None] = now + self._audience.retention_ms * MS

    def note_unused(self, name: str) -> None:
        self._names = self._names.replace(name_digest(name), b"")

    def _forget_names(self, _: None, now: int) -> None:
        self._names = b""


def _digests(packed: bytes) -> set[bytes]:
    return {packed[at : at + _DIGEST_BYTES] for at in range(0, len(packed), _DIGEST_BYTES)}
