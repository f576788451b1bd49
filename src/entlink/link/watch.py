"""When one end asks its channels for an answer.

Most messages go twice and are not acknowledged, as an acknowledgement wakes a process. If both
copies are lost, whatever should have followed is late, and a probe repairs the loss.
"""

from entlink.link.alarms import Alarms
from entlink.link.hardware.grants import Grants
from entlink.link.history.replica import Replica
from entlink.link.load import Load
from entlink.link.order import LinkOrder
from entlink.model.brevity import BRIEF_NS
from entlink.model.limits import SHORT_HOLD_NS
from entlink.model.slot import Slot
from entlink.model.slotted import Slotted
from entlink.model.time import MAX_DRIFT, MS, NEVER, SECOND
from entlink.wire.channel import Channel
from entlink.wire.records import REQUESTER

_LONGEST_WAIT_NS, _SHORT_CUT_NS = SECOND, 80 * MS
_WORK_NS = 4 * MS
"""A needless probe wakes both ends, so the lead gets this long for an answer."""
_SYNC = ""
_Owed = LinkOrder | str
"""The peer may owe `_SYNC`, an order's next step, or the answer to a request of this name."""


class Watch(metaclass=Slotted):
    def __init__(
        self, alarms: Alarms, replica: Replica, peer: Channel, station: Channel, load: Load
    ) -> None:
        self._replica = replica
        self._load = load
        self._alarms = alarms
        self._peer = peer
        self._station = station
        self._read_every_ns = self._leeway_ns = 0
        self._since: dict[_Owed, int] = {}  # since when the peer has owed a word

    def expect_sync(self, sync_ns: int, leeway_ns: int, now: int) -> None:
        if _SYNC not in self._since or leeway_ns < self._leeway_ns:
            self._leeway_ns = leeway_ns
            self._expect(_SYNC, sync_ns + leeway_ns, now)

    def expect_answer(self, name: str, now: int) -> None:
        self._expect(name, _WORK_NS, now)

    def expect_fact(self, order: LinkOrder, now: int) -> None:
        """A brief order's opening is synced with its next fact, unless that is late."""
        self._expect(order, 2 * BRIEF_NS, now)

    def forget_sync(self) -> None:
        self.forget(_SYNC)

    def armed(self, slot: Slot, grants: Grants, link_now: int, now: int) -> None:
        every_ns = max(int(slot.recipe.margin_ns / 8 / MAX_DRIFT), 50 * MS)
        if slot.expires - link_now > every_ns:
            if (alarm := (self._read_clock, grants)) in self._alarms:
                every_ns = min(every_ns, self._read_every_ns)
            self._read_every_ns = every_ns
            self._alarms[alarm] = min(self._alarms.get(alarm, NEVER), now + every_ns)

    def heralded(self, order: LinkOrder, grants: Grants, now: int) -> None:
        """After a grant's last herald comes the other application's acknowledgement, or verdict."""
        if not grants.queue:
            self._alarms.pop((self._read_clock, grants), None)
        if order.fenced and order.fenced.position == order.heralded:
            if order.side != REQUESTER:
                hold_ns = order.hold_ns  # A verdict may wait for a release.
                self._expect(order, hold_ns * (hold_ns <= SHORT_HOLD_NS) + 5 * MS, now)
            elif order.far_cursor.through < order.heralded:
                self._expect(order, MS, now)

    def forget(self, owed: _Owed) -> None:
        if self._since.pop(owed, 0):
            del self._alarms[self._probe_peer, owed]

    def _expect(self, owed: _Owed, usual_ns: int, now: int) -> None:
        self._since[owed] = now
        patience_ns = self._peer.patience_ns + self._load.budget.patience_ns
        self._alarms[self._probe_peer, owed] = now + usual_ns + patience_ns

    def _probe_peer(self, owed: _Owed, now: int) -> None:
        since = self._since[owed]
        is_moot = not self._peer.backlog if isinstance(owed, str) else owed.record.verdict
        if owed and (is_moot or now - since > _LONGEST_WAIT_NS):
            del self._since[owed]  # From now on, keep-alives repair any loss.
            return
        if not (isinstance(owed, str) or owed.stored):
            self._replica.hasten()
        self._peer.probe()
        pause_ns = min(now - since, _LONGEST_WAIT_NS)
        if owed and isinstance(owed, str) and 4 * _WORK_NS < pause_ns < _SHORT_CUT_NS:
            pause_ns //= 4  # A new order may just outlast the cut.
        self._alarms[self._probe_peer, owed] = now + pause_ns

    def _read_clock(self, grants: Grants, now: int) -> None:
        """In a long wait, drift would eat up the margin of the hand-over."""
        if grants.queue:
            self._station.probe()
            self._alarms[self._read_clock, grants] = now + self._read_every_ns
