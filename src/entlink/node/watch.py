"""When one end asks its channels for an answer.

Most messages go twice and are not acknowledged, as an acknowledgement wakes a process. In the rare
case that both copies are lost, something is late, and a probe then repairs the loss.
"""

from entlink.model.time import MS, NEVER, SECOND
from entlink.node.end import End
from entlink.node.history.order import Order

_SAFE_WITHIN_NS = 4 * MS
_LONGEST_WAIT_NS = SECOND


class Watch:
    def __init__(self, end: End) -> None:
        self._end = end
        self._orders: dict[str, int] = {}  # stored orders with no verdict, and when each is late
        self._unsafe_since = self._unsafe_late_at = NEVER
        self._safe_stamp = 0

    @property
    def wake_at(self) -> int:
        return min(self._unsafe_late_at, *self._orders.values(), NEVER)

    def review(self, order: Order, now: int) -> None:
        record = order.record
        if not order.stored or record.verdict or order.name not in self._end.book.open:
            self._orders.pop(order.name, None)
        elif order.name not in self._orders:
            half_ns = record.ticket.terms.deadline_ns // 2
            self._orders[order.name] = now + min(half_ns, _LONGEST_WAIT_NS)

    def note_progress(self, now: int) -> None:
        end = self._end
        if not end.replica.awaits_peer:
            self._unsafe_since = self._unsafe_late_at = NEVER
        elif self._unsafe_since == NEVER or self._safe_stamp != end.replica.safe_stamp:
            self._unsafe_since, self._safe_stamp = now, end.replica.safe_stamp
            self._unsafe_late_at = now + max(_SAFE_WITHIN_NS, 2 * end.peer.rtt_ns)

    def probe_if_late(self, now: int) -> None:
        end = self._end
        if now >= self._unsafe_late_at:
            self._unsafe_late_at = now + min(2 * (now - self._unsafe_since), _LONGEST_WAIT_NS)
            end.peer.probe()
        if late := [name for name, late_at in self._orders.items() if now >= late_at]:
            self._orders.update(dict.fromkeys(late, now + _LONGEST_WAIT_NS))
            for channel in (end.peer, end.hardware.station, end.hardware.device):
                channel.probe()
