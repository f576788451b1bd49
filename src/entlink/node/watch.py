"""When one end asks its channels for an answer.

Most messages go twice and are not acknowledged, as an acknowledgement wakes a process. In the rare
case that both copies are lost, something is late, and a probe then repairs the loss.
"""

from functools import partial

from entlink.model.time import MS, SECOND
from entlink.node.alarms import Ring
from entlink.node.end import End
from entlink.node.history.order import Order

_SAFE_WITHIN_NS = 4 * MS
_LONGEST_WAIT_NS = SECOND
SLOW_ROUND_TRIP_NS = 8 * MS
_RETIME_EVERY_NS = 250 * MS


class Watch:
    """Probes when a sync or a stored order is late, or the round trip seems slow."""

    def __init__(self, end: End) -> None:
        self.orders: dict[Order, Ring] = {}
        """The stored orders that have no verdict yet."""
        self.unsafe_since = 0
        """Since when the peer has owed a sync; 0 if it does not."""
        self._end = end
        self._alarms = end.alarms

    def expect(self, order: Order, now: int) -> None:
        ring = self.orders[order] = partial(self._order_is_late, order)
        half_ns = order.record.ticket.terms.deadline_ns // 2
        self._alarms[ring] = now + min(half_ns, _LONGEST_WAIT_NS)

    def forget(self, order: Order) -> None:
        self._alarms.pop(self.orders.pop(order), None)

    def expect_sync(self, now: int) -> None:
        self.unsafe_since = now
        self._alarms[self._sync_is_late] = now + max(_SAFE_WITHIN_NS, 2 * self._end.peer.rtt_ns)

    def forget_sync(self) -> None:
        self.unsafe_since = 0
        self._alarms.pop(self._sync_is_late, None)

    def expect_quicker_round_trip(self, now: int) -> None:
        """Admission rests on the round trip, so even an idle link must see a slow spell end."""
        self._alarms.setdefault(self._retime, now + _RETIME_EVERY_NS)

    def _retime(self, now: int) -> None:
        if now - self._end.peer.heard_at > _RETIME_EVERY_NS // 2:
            self._end.peer.probe()

    def _order_is_late(self, order: Order, now: int) -> None:
        end = self._end
        self._alarms[self.orders[order]] = now + _LONGEST_WAIT_NS
        for channel in (end.peer, end.hardware.station, end.hardware.device):
            channel.probe()

    def _sync_is_late(self, now: int) -> None:
        self._alarms[self._sync_is_late] = now + min(now - self.unsafe_since, _LONGEST_WAIT_NS)
        self._end.peer.probe()
