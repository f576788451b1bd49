"""How far this end got with a grant, once it has stopped serving it.

A running end knows. One that has restarted *inherits* the open grants, of which it may have handed
over any part. Only the station can then say. It is waited for until the order is over, as the
applications are then owed its outcome. Failing that, the whole grant is in doubt.
"""

from collections.abc import Callable, Iterable

from entlink.link.alarms import Alarms
from entlink.link.hardware.grants import Grants
from entlink.link.history import deadlines
from entlink.link.order import LinkOrder
from entlink.link.stages import Trust, trust_in
from entlink.model.limits import COUNT_PATIENCE_NS
from entlink.wire.channel import Channel
from entlink.wire.peer_messages import Fenced
from entlink.wire.records import Grant
from entlink.wire.station_messages import Counted, Withdraw


class Fences:
    def __init__(
        self, grants: Grants, station: Channel, alarms: Alarms, tell: Callable[[Fenced, int], None]
    ) -> None:
        self.inherited: dict[str, Grant] = {}
        """The grants from before this process started, by order, until they are closed."""
        self._grants = grants
        self._station = station
        self._alarms = alarms
        self._tell = tell
        self._uncounted: dict[int, tuple[LinkOrder, Grant, int]] = {}  # by stamp, with until when
        self._winding: dict[int, int] = {}  # by stamp, how far each grant may have been bound

    def inherit(self, orders: Iterable[LinkOrder], now: int) -> None:
        """Call once, when this end has first caught up. A grant that was armed is among these."""
        for order in orders:
            if grant := order.record.grant:
                self.inherited[order.name] = grant
                until = now + order.record.ticket.terms.deadline_ns
                self._uncounted[grant.stamp] = order, grant, until
                self._alarms[self._give_up_if_over, grant.stamp] = now + COUNT_PATIENCE_NS
        self.ask_station()

    def ask_station(self) -> None:
        for _, grant, _ in self._uncounted.values():
            self._station.send(Withdraw(grant.stamp, asks_count=True, run=grant.run))

    def wind_down(self) -> None:
        """Have the station bind no more of any grant, but hand over all that it has bound."""
        self._winding = {}
        for stamp, queued in list(self._grants.queue.items()):
            if queued.armed:
                self._winding[stamp] = queued.grant.end
                self._station.send(Withdraw(stamp, asks_count=True, run=queued.grant.run))
            else:
                self._grants.fence(queued.order)

    def has_wound_down(self) -> bool:
        """Whether this end has had the herald of every pair that was bound."""
        queue = self._grants.queue.items()
        return all(queued.order.heralded >= self._winding.get(stamp, 0) for stamp, queued in queue)

    def counted(self, counted: Counted, now: int) -> None:
        if counted.stamp in self._winding and (queued := self._grants.queue.get(counted.stamp)):
            self._winding[counted.stamp] = queued.grant.position + (counted.count or 0)
        if (uncounted := self._uncounted.pop(counted.stamp, None)) is None:
            return
        order, grant, _ = uncounted
        self._alarms.pop((self._give_up_if_over, grant.stamp), None)
        if order.record.grant == grant:
            known = counted.count is not None
            position = grant.end if counted.count is None else grant.position + counted.count
            fenced = order.note_fenced(grant.stamp, position, is_final=known, in_doubt=not known)
            self._tell(fenced, now)

    def _give_up_if_over(self, stamp: int, now: int) -> None:
        order, _, until = self._uncounted[stamp]
        record = order.record
        over_at = min(deadlines.passed_at(order), until)
        is_given_up = order.failing or order.cancelled or order.is_unwanted
        if now >= over_at or is_given_up or record.verdict or record.ended:
            self.counted(Counted(stamp, None), now)
        else:
            self._alarms[self._give_up_if_over, stamp] = min(now + COUNT_PATIENCE_NS, over_at)

    def fence(self, order: LinkOrder) -> Fenced | None:
        """How far this end got. It is None with no open grant, or until the station has counted."""
        self._grants.fence(order)
        grant = order.record.grant
        if grant is None or grant.stamp in self._uncounted:
            return None
        if order.fenced is None or order.fenced.stamp != grant.stamp:
            if trust_in(order.record) is Trust.RESTORED:  # A lost disk of this end may have had it.
                order.note_fenced(grant.stamp, grant.end, is_final=False, in_doubt=True)
            else:  # The grant came in a catch-up, so this end never armed it.
                order.note_fenced(grant.stamp, grant.position, is_final=True)
        return order.fenced

    def has_just_closed(self, order: LinkOrder, *, is_open: bool) -> bool:
        """Whether the order's inherited grant is over. This returns True only once."""
        grant = self.inherited.get(order.name)
        if grant is None or (is_open and order.record.grant == grant):
            return False
        del self.inherited[order.name]
        return True
