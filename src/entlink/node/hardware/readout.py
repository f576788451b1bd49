"""Measured streams at one end: their bases go to the device, and their outcomes to the log.

A batch's outcomes and its commit come by different paths, and either can be first.
"""

from entlink.node.history.order import Order
from entlink.node.history.replica import Replica
from entlink.wire import device_messages as device
from entlink.wire.channel import Channel
from entlink.wire.records import Commit, Known, Outcomes

_MAX_UNCLAIMED_BATCHES = 4096


class Readout:
    def __init__(self, channel: Channel, replica: Replica) -> None:
        self._device = channel
        self._replica = replica
        self._nonce: int | None = None
        self._streams: set[int] = set()  # those whose bases the device has
        self._unclaimed: dict[int, device.Outcomes] = {}  # by the batch's first attempt
        self._awaited: dict[int, tuple[Order, Commit]] = {}

    def begin(self, nonce: int | None) -> None:
        """The device starts an epoch, or with None, has lost its session."""
        self._nonce = nonce
        self._streams.clear()
        self._replica.touched.update((order, None) for order, _ in self._awaited.values())
        self._awaited.clear()
        if nonce is not None:
            self._unclaimed.clear()
            for order in self._replica.book.open.values():
                self.review(order)

    def review(self, order: Order) -> None:
        """Keep the device's bases in step with the order."""
        if order.stored or self._nonce is None:
            return
        stream = order.record.opened
        bases = () if order.record.ended else order.bases
        if bool(bases) != (stream in self._streams):
            self._streams ^= {stream}
            self._device.send(device.SetBases(stream, bases))

    def committed(self, order: Order, commit: Commit) -> None:
        if batch := self._unclaimed.pop(commit.attempts[0], None):
            self._save(order, commit, batch)
        elif commit.nonce == self._nonce:
            self._awaited[commit.attempts[0]] = (order, commit)

    def read(self, batch: device.Outcomes) -> None:
        if awaited := self._awaited.pop(batch.first_at, None):
            self._save(*awaited, batch)
            return
        self._unclaimed[batch.first_at] = batch
        if len(self._unclaimed) > _MAX_UNCLAIMED_BATCHES:
            del self._unclaimed[next(iter(self._unclaimed))]

    def forgo_unshared(self, theirs: list[Known]) -> None:
        """The peer has no outcomes for a commit that it missed, so neither end hands it over."""
        replica = self._replica
        if not replica.caught_up:
            return
        revisions = {known.record.ticket.name: known.record.revision for known in theirs}
        for order in replica.book.open.values():
            shared = max(replica.safe_stamp, revisions.get(order.name, 0))
            order.outcomes = {s: kept for s, kept in order.outcomes.items() if s <= shared}

    def awaits(self, commit: Commit) -> bool:
        return commit.attempts[0] in self._awaited

    def _save(self, order: Order, commit: Commit, batch: device.Outcomes) -> None:
        count = len(commit.seqs)
        outcomes = Outcomes(order.name, commit.stamp, batch.bases[:count], batch.bits[:count])
        self._replica.save(outcomes, urgent=True)
