"""The direct hand-over: each end syncs a herald and tells the other, and both then hand over.

    heralded -> synced -> told -> agreed

An end that is too late to tell *declines* the herald instead. Neither end can then hand those pairs
over, so the grant closes below them and the order goes on with a new one.
"""

from collections.abc import Callable

from entlink.link.alarms import Alarms
from entlink.link.hardware.qubits import Hold, Qubits
from entlink.link.history.replica import SERVING, Replica
from entlink.link.order import Order
from entlink.model.delays import Samples
from entlink.model.time import MS
from entlink.wire.channel import Channel, Pace
from entlink.wire.peer_messages import Heard
from entlink.wire.records import Heralded


class Exchange:
    def __init__(
        self,
        replica: Replica,
        peer: Channel,
        qubits: Qubits,
        alarms: Alarms,
        *,
        agreed: Callable[[Hold, int], None],
        declined: Callable[[Hold, int], None],
    ) -> None:
        self.delays = Samples()
        """From the binding until this end may hand over."""
        self.syncing: list[Hold] = []
        self._unsynced: list[Hold] = []
        self._synced: list[Hold] = []
        self._told: list[Hold] = []
        self._replica = replica
        self._peer = peer
        self._qubits = qubits
        self._alarms = alarms
        self._agreed = agreed
        self._declined = declined

    def heralded(self, hold: Hold, sync_ns: int, now: int) -> None:
        if now + sync_ns >= hold.limit:
            self._decline(hold, now + sync_ns, now)
            return
        herald = hold.herald
        entry = Heralded(hold.order.name, herald.stamp, hold.position, herald.halves, herald.bells)
        self._replica.save(entry, urgent=True)
        self._unsynced.append(hold)

    def begin_sync(self) -> None:
        self.syncing += self._unsynced
        self._unsynced = []

    def end_sync(self) -> None:
        self._synced += self.syncing
        self.syncing = []

    def tell(self, now: int) -> None:
        """Not before the order is safe, since until then it can be refused."""
        replica, hop_ns = self._replica, self._peer.usual_rtt_ns // 2
        while self._synced:
            hold = self._synced[0]
            if replica.state is not SERVING or now + hop_ns >= hold.limit:
                self._decline(hold, now + hop_ns, now)
            elif hold.grant.stamp <= replica.safe_stamp:
                self._peer.send(Heard(hold.order.name, hold.grant.stamp, hold.end), Pace.TWICE)
                self._told.append(self._synced.pop(0))
                self._alarms[self._ask, hold] = now + self._peer.patience_ns
                self._agree(hold.order, now)
            else:
                self._alarms[self._give_up, hold] = hold.limit
                return

    def heard_there(self, heard: Heard, now: int) -> None:
        if order := self._replica.book.open.get(heard.name):
            order.heard_there = heard
            self._agree(order, now)

    def forget(self, order: Order, now: int) -> None:
        """The order has a new grant, so nobody will hand over what was left of the last."""
        for holds in (self._unsynced, self.syncing, self._synced, self._told):
            self._drop(holds, order, now)

    def _agree(self, order: Order, now: int) -> None:
        if (heard := order.heard_there) is None:
            return
        for hold in [hold for hold in self._told if hold.order is order]:
            if hold.grant.stamp == heard.stamp and hold.end <= heard.position:
                self._told.remove(hold)
                self._alarms.pop((self._ask, hold), None)
                self._time(hold, now, now)
                self._agreed(hold, now)

    def _ask(self, hold: Hold, now: int) -> None:
        """The peer's word is late. If it was lost, it comes with the answer."""
        if hold.halves:
            self._qubits.reclaim(hold, now)
        if self._replica.state is SERVING and hold.order.record.grant == hold.grant:
            self._peer.probe()
            self._alarms[self._ask, hold] = now + max((now - hold.since) // 2, MS)
        elif now < hold.limit:
            self._alarms[self._ask, hold] = hold.limit
        else:
            self._told.remove(hold)

    def _give_up(self, _: Hold, now: int) -> None:
        self.tell(now)

    def _decline(self, hold: Hold, earliest: int, now: int) -> None:
        """With all later ones. Those before it that are untold are as late, or soon will be."""
        untold = [*self._synced, *self.syncing, *self._unsynced, hold]
        first = next(other for other in untold if other.order is hold.order)
        self._time(hold, earliest, now)
        self._qubits.discard(hold, now)
        for holds in (self._unsynced, self.syncing, self._synced):
            self._drop(holds, hold.order, now)
        self._declined(first, now)

    def _drop(self, holds: list[Hold], order: Order, now: int) -> None:
        for hold in [hold for hold in holds if hold.order is order]:
            holds.remove(hold)
            self._alarms.pop((self._ask, hold), None)
            self._qubits.discard(hold, now)

    def _time(self, hold: Hold, at: int, now: int) -> None:
        self.delays.add(hold.herald.limit - hold.herald.bound_at - (hold.limit - at), now)
