"""What one end knows of both ends' disks, so that a refusal can name them."""

from entlink.link.history.log import SOUND_DISK, SharedLog
from entlink.model.limits import ANSWER_PATIENCE_NS
from entlink.model.orders import Cause
from entlink.wire.channel import Channel
from entlink.wire.peer_messages import DiskState

_SYNCS_OF_SILENCE = 8
"""A checkpoint blocks the peer for several syncs, so that much silence is no sign of death."""


class Disks:
    def __init__(self, log: SharedLog, channel: Channel) -> None:
        self._log = log
        self._channel = channel
        self._told = self._theirs = SOUND_DISK

    def new_session(self) -> None:
        self._told = self._theirs = SOUND_DISK
        self.tell()

    def tell(self) -> None:
        """Send the disk's state. That needs no sync, so it gets through when a catch-up cannot."""
        if self._channel.session and self._log.disk != self._told:
            self._told = self._log.disk
            self._channel.send(self._told)

    def peer_says(self, disk: DiskState, now: int) -> None:
        self._theirs = disk

    def stop_orders(self, now: int) -> bool:
        """Whether either disk is failing, or too slow for any order to be answered."""
        if self._log.disk is SOUND_DISK is self._theirs:
            return False
        return any(d.is_failing or d.sync_ns >= ANSWER_PATIENCE_NS for d in self._known(now))

    def slowest_sync_ns(self, now: int) -> int:
        """It is 0 if neither disk is slow enough to delay an answer."""
        return max(disk.sync_ns for disk in self._known(now))

    def cause_of_delay(self, now: int) -> Cause | None:
        """`Cause.DISK` if a disk can explain why an order was not safe in time."""
        is_sound = all(disk == SOUND_DISK for disk in self._known(now))
        return None if is_sound and not self._log.is_stuck(now) else Cause.DISK

    def _known(self, now: int) -> list[DiskState]:
        is_gone = self._channel.is_silent(now - _SYNCS_OF_SILENCE * self._theirs.sync_ns)
        return [self._log.disk] if is_gone else [self._log.disk, self._theirs]
