"""Holds the standing orders that name their start to their requester's clock.

A link's own clock times its periods. Links' clocks drift apart, and their orders' phases would too.
The node's clock stands in while the holder is silent, unsteady, gone or on another machine.
"""

from entlink.link.end import End
from entlink.link.order import LinkOrder
from entlink.model.time import MAX_DRIFT, MS, SECOND, US
from entlink.node.service.readers import Readers
from entlink.wire.peer_messages import Rephase
from entlink.wire.records import REQUESTER

_CHECK_EVERY_NS, _ANSWER_NS = SECOND, 20 * MS
_LEAST_SHIFT_NS, _MOST_SHIFT_NS = 250 * US, MS
_SAME_CLOCK_NS = 20 * MS
"""A later holder's clock is followed if it puts the start so near, as on the same machine."""


class Phases:
    def __init__(self, end: End, readers: Readers) -> None:
        self._end = end
        self._readers = readers
        self._acknowledged: dict[str, int] = {}  # by order, as at the last comparison
        self._starts: dict[str, int] = {}  # by order, on this node's clock

    def follow(self, order: LinkOrder, starts: int, now: int) -> None:
        if not self._starts:
            self._end.alarms[self._read_clock, None] = now
        self._starts.setdefault(order.name, starts)

    def adopt(self, order: LinkOrder, now: int) -> None:
        """After a restart, a standing order keeps the phase that it has by then."""
        is_timed = order.side == REQUESTER and order.record.ticket.terms.start_ms is not None
        if is_timed and (reading := self._link_time(order, now)) and reading[1] < _MOST_SHIFT_NS:
            self.follow(order, now - (reading[0] - order.record.starts), now)

    def _read_clock(self, _: None, now: int) -> None:
        self._end.hardware.station.probe()
        self._end.alarms[self._compare, None] = now + _ANSWER_NS

    def _compare(self, _: None, now: int) -> None:
        end = self._end
        for name in list(self._starts):
            order = end.book.open.get(name)
            if order is None or order.record.ended:
                del self._starts[name]
                self._acknowledged.pop(name, None)
            elif reading := self._link_time(order, now):
                self._follow_holder(order, now)
                record, (link_now, error_ns) = order.record, reading
                shift_ns = link_now - (now - self._starts[name]) - record.starts
                if abs(shift_ns) > max(error_ns, _LEAST_SHIFT_NS):
                    shift_ns = min(max(shift_ns, -_MOST_SHIFT_NS), _MOST_SHIFT_NS)
                    end.role.tell(Rephase(name, record.deadline + shift_ns, record.clock), now)
        if self._starts:
            end.alarms[self._read_clock, None] = now + _CHECK_EVERY_NS

    def _follow_holder(self, order: LinkOrder, now: int) -> None:
        """A new acknowledgement shows that the reading of the holder's clock is recent."""
        record, reader = order.record, self._readers.connection_of(order)
        is_recent = self._acknowledged.get(order.name) != order.cursor.through
        self._acknowledged[order.name] = order.cursor.through
        if not (reader and is_recent) or record.submitted is None:
            return
        is_first_holder = (record.holder.generation, record.holder.client) == (0, reader.client)
        start = record.submitted + record.ticket.terms.start_ns
        starts = now - (reader.clock.at_least(now) - start)
        has_its_clock = is_first_holder or abs(starts - self._starts[order.name]) < _SAME_CLOCK_NS
        if has_its_clock and reader.clock.drift <= MAX_DRIFT:
            self._starts[order.name] = starts

    def _link_time(self, order: LinkOrder, now: int) -> tuple[int, int] | None:
        """The time on the clock of a running order's record, and how wrong that may be."""
        clock = self._end.clock
        if order.record.ended or not clock.known or order.record.clock != clock.name:
            return None
        least, most = clock.at_least(now), clock.at_most(now)
        return (least + most) // 2, (most - least) // 2
