"""When the lead opens an epoch, and the stamps that it gives its decisions.

Every new session, with the follower or between either end and the hardware, starts an epoch. So
within one, the station's numbering is unbroken and neither end has reset its memory.

An epoch opens only once both disks have every earlier decision. So an old disk cannot show a later
epoch than its peer's, and yet lack an order that was acknowledged.
"""

from collections.abc import Callable

from entlink.model.orders import Reason
from entlink.node.end import End
from entlink.node.history.order import Order
from entlink.wire.peer_messages import Condition
from entlink.wire.records import STAMP_BITS, Ended, Epoch

_FIRST_COUNTS = 1 << (STAMP_BITS - 2)
"""An epoch counts from a random one, as its number repeats once both ends have lost their disks."""
_LAST_COUNT = 1 << (STAMP_BITS - 1)


class Epochs:
    def __init__(self, end: End, random_bytes: Callable[[int], bytes]) -> None:
        self.follower = Condition(0, None)
        self.active = False
        """The lead decides only in an epoch that is safe, so a stamp is never used twice."""
        self._end = end
        self._random_bytes = random_bytes
        self._current: Epoch | None = None
        self._hardware = (0, 0)  # each end's generation when the epoch was opened
        self._stamp = 0

    def restart(self) -> None:
        """The session with the follower has changed."""
        self.follower, self.active, self._current = Condition(0, None), False, None

    def open_if_due(self) -> bool:
        """Returns whether it opened one."""
        end = self._end
        catch_up = end.replica.catch_up
        if catch_up is None or not catch_up.done:
            return False
        hardware = self._generations()
        if self._current is not None:
            renewed = hardware != self._hardware and all(hardware)
            used_up = self._stamp - (self._current.number << STAMP_BITS) > _LAST_COUNT
            if not (self.active and (renewed or used_up)) or end.replica.awaits_peer:
                return False
        cold = catch_up.cold and not end.replica.in_step
        self._current = Epoch(end.book.next_epoch, int.from_bytes(self._random_bytes(8)), cold)
        self._stamp = (self._current.number << STAMP_BITS) + self._current.nonce % _FIRST_COUNTS
        self._hardware, self.active = hardware, False
        end.replica.publish(self._current)
        return True

    def is_equipped(self) -> bool:
        """Whether both ends still have the hardware sessions that the epoch was opened with.

        If they know different clocks, one has yet to notice a reboot, and a new epoch will follow.
        """
        same_clock = self._end.clock.is_named(self.follower.clock)
        return self._hardware == self._generations() and all(self._hardware) and same_clock

    def stamp(self) -> int:
        assert self.active
        self._stamp += 1
        return self._stamp

    def end(self, order: Order, failure: Reason | None) -> None:
        """Fail an order or, with no reason, seal it. Only the first ending counts."""
        if not order.record.ended:
            self._end.replica.publish(Ended(order.name, self.stamp(), failure))

    def _generations(self) -> tuple[int, int]:
        return self._end.hardware.generation, self.follower.hardware
