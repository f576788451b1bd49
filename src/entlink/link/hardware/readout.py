"""Measured streams' outcomes at one end, on their way from the device to the log.

A batch's outcomes and its commit come by different paths, and either can be first. Outcomes that
wait for too many others are dropped, here or at the device, and their pairs are then lost.
"""

from entlink.hardware import device
from entlink.link.alarms import Alarms
from entlink.link.hardware.channels import Hardware
from entlink.link.history.entries import DroppedOutcomes, SavedOutcomes
from entlink.link.history.replica import Leeway, Replica
from entlink.link.order import LinkOrder
from entlink.wire.channel import Channel
from entlink.wire.records import Commit

_MAX_UNCLAIMED_BATCHES = 4096


class Readout:
    def __init__(self, replica: Replica, hardware: Hardware, alarms: Alarms) -> None:
        self._replica = replica
        self._hardware = hardware
        self._alarms = alarms
        self._nonce: int | None = None
        self._unclaimed: dict[int, device.Outcomes] = {}  # by the batch's first attempt
        self._awaited: dict[int, tuple[LinkOrder, Commit, Leeway | None]] = {}
        self._overdue: set[int] = set()  # those that were awaited when the device was last probed

    def begin(self, nonce: int | None) -> list[LinkOrder]:
        """The device starts an epoch, or with None, has lost its session.

        Returns the orders whose outcomes will now never come.
        """
        self._nonce = nonce
        bereft = [order for order, *_ in self._awaited.values()]
        self._awaited.clear()
        if nonce is not None:
            self._unclaimed.clear()
        return bereft

    def committed(self, order: LinkOrder, commit: Commit, leeway: Leeway | None) -> None:
        order.note_made(commit.position)
        if batch := self._unclaimed.pop(commit.attempts[0], None):
            self._save(order, commit, leeway, batch)
        elif commit.nonce == self._nonce:
            self._awaited[commit.attempts[0]] = order, commit, leeway
            self._alarms.setdefault((self._ask_device, None), 0)

    def sample(self, sample: device.Sample, _: int) -> None:
        self._hardware.device.send(sample, self._hardware.command_pace)

    def read(self, batch: device.Outcomes) -> LinkOrder | None:
        """Returns the order that was waiting for these results, if there is one."""
        if awaited := self._awaited.pop(batch.first_at, None):
            self._save(*awaited, batch)
            return awaited[0]
        self._unclaimed[batch.first_at] = batch
        if len(self._unclaimed) > _MAX_UNCLAIMED_BATCHES:
            del self._unclaimed[next(iter(self._unclaimed))]
        return None

    def forgo_unshared(self, revisions: dict[str, int]) -> None:
        """The peer has no outcomes for a commit that it missed, so neither end hands it over.

        The next epoch's sync saves that before any client is told that the pairs are lost.
        """
        replica = self._replica
        for order in replica.book.open.values():
            shared = max(replica.safe_stamp, revisions.get(order.name, 0))
            if any(stamp > shared for stamp in order.outcomes):
                replica.save(DroppedOutcomes(order.name, shared))

    def keep_house(self, channel: Channel, now: int) -> list[LinkOrder]:
        """Returns the orders whose outcomes have not come in a round, though the device answers."""
        if channel.is_silent(now):
            self._overdue.clear()
            return []
        dropped = sorted(self._overdue & self._awaited.keys())
        bereft = [*dict.fromkeys([self._awaited.pop(first)[0] for first in dropped])]
        self._overdue = set(self._awaited)
        if self._overdue:
            channel.probe()
        return bereft

    def awaits(self, commit: Commit) -> bool:
        return commit.attempts[0] in self._awaited

    def _ask_device(self, _: None, now: int) -> None:
        """Outcomes need no acknowledgement. If they were lost, they come with the answer."""
        if self._awaited:
            self._hardware.device.probe()

    def _save(
        self, order: LinkOrder, commit: Commit, leeway: Leeway | None, batch: device.Outcomes
    ) -> None:
        count = len(commit.seqs)
        outcomes = SavedOutcomes(order.name, commit.stamp, batch.bases[:count], batch.bits[:count])
        self._replica.save(outcomes, urgent=not leeway, leeway=leeway)
