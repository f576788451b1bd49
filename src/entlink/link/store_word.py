"""What the record stores have answered since both ends of a link last restarted."""

from entlink.link.history.replica import Replica
from entlink.link.usage.coverage import Audience
from entlink.model.milestones import Reach, Topic, joined
from entlink.model.time import NEVER
from entlink.wire.recording import Copies


class StoreWord:
    def __init__(self, replica: Replica, audience: Audience) -> None:
        self.reach: Reach = {}
        """All that they have shown, which includes their news of open orders and windows."""
        self._replica = replica
        self._audience = audience
        self._any_at = self._all_at = self._past_at = self._unbroken_at = -NEVER

    @property
    def has_begun(self) -> bool:
        return self._any_at >= self._replica.cold_at

    @property
    def is_whole(self) -> bool:
        """Whether every store has answered."""
        return self._all_at >= self._replica.cold_at or not self._audience.is_expected

    @property
    def have_seen_all(self) -> bool:
        """Whether no store that has yet to answer can have more of what the disks have lost."""
        return self.is_whole or self._unbroken_at >= self._replica.cold_at

    @property
    def knows_past(self) -> bool:
        return self._past_at >= self._replica.cold_at

    def has_past(self, reach: Reach) -> bool:
        """Whether it has milestones from before both ends last restarted."""
        lineages = (key[1] for key in reach if key[0] not in (Topic.LOSSES, Topic.BOUNDED))
        return any(lineage != self._replica.book.lineage for lineage in lineages)

    def add(self, copies: Copies, now: int, *, is_last: bool) -> None:
        self.reach, self._any_at = joined(self.reach, copies.reach), now
        if copies.is_unbroken:
            self._unbroken_at = now
        if self.has_past(copies.reach):
            self._past_at = now
        if is_last:
            self._all_at = now
