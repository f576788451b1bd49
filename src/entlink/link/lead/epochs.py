"""When the lead opens an epoch, and the stamps and pair numbers that it gives out in one.

Every new session, with the follower or between either end and the hardware, starts an epoch. So
within one, the station's numbering is unbroken and no herald or command has been lost. A change
in the fidelity that test pairs show starts one too, so that every open order is planned for it.
A drained link rests in an epoch of its own, so its orders later carry on as after any outage.

An epoch opens only once both disks have every earlier decision. So an old disk cannot show a later
epoch than its peer's, and yet lack an order that was acknowledged.
"""

from random import Random

from msgspec.structs import replace

from entlink.link.drain import waits_in_drain
from entlink.link.end import End
from entlink.link.history.replica import SERVING
from entlink.link.lead.findings import Findings
from entlink.link.tickets.issuer import LABELS
from entlink.model.slot import HANDOVER_LIMIT_NS
from entlink.model.time import MS
from entlink.wire.channel import Pace
from entlink.wire.peer_messages import Condition
from entlink.wire.records import STAMP_BITS, Epoch, Grant

_FIRST_COUNTS = 1 << (STAMP_BITS - 2)
"""An epoch's stamps start at a random count, as its number repeats if both disks are lost."""
_LAST_COUNT = 1 << (STAMP_BITS - 1)
_LAST_BATCHES_NS = 500 * MS
"""A drained link rests no sooner, so that the measured pairs on their way reach their orders."""
_LOOK_AGAIN_NS = 50 * MS


class Epochs:
    def __init__(self, end: End) -> None:
        self.follower = Condition(0, None)
        self.current: Epoch | None = None
        self.active = False
        """The lead decides only in an epoch that is safe, so a stamp is never used twice."""
        self.findings = Findings(end, self._wind_down)
        self._end = end
        self._random = Random(end.host.random_bytes(8))
        self._hardware = (0, 0, 0)  # the generations when the epoch was opened
        self._served = (0, 0, 0)  # the generations of the last epoch that a new loss ended
        self._stamp = self._seq = 0
        self._is_winding_down = False
        self._is_rest_due = False

    def restart(self) -> None:
        """The session with the follower has changed."""
        self.follower, self.active, self.current = Condition(0, None), False, None
        self._is_winding_down, self._served = False, (0, 0, 0)

    def _rest_if_idle(self, _: None, now: int) -> None:
        if self.current is None or self.current.rests or not self._end.drain.is_on:
            return
        if self._may_rest():
            self._is_rest_due = True
            self._end.drain.note_rest(True)
            self._wind_down(now)
        else:
            self._end.alarms[self._rest_if_idle, None] = now + _LOOK_AGAIN_NS

    def _may_rest(self) -> bool:
        """Whether the link is drained, and has only orders that can wait."""
        records = (order.record for order in self._end.book.open.values())
        return self._end.drain.is_on and all(
            r.ended or waits_in_drain(r.ticket.terms) for r in records
        )

    def _wind_down(self, now: int) -> None:
        """The epoch must end. Stop binding, and let bound pairs reach both ends first."""
        if self.active and all(self._hardware) and not self._is_winding_down:
            self._is_winding_down, self._served = True, self._hardware
            self._end.fences.wind_down()
            self._await_hand_overs(now + HANDOVER_LIMIT_NS, now)
        else:
            self.open_if_due(now)

    def _await_hand_overs(self, until: int, now: int) -> None:
        """Standing orders are not awaited, as they acknowledge late and outlast a lost set."""
        end = self._end
        if not self._is_winding_down:  # A new session has ended the wait.
            return
        single = (order for order in end.book.open.values() if not order.standing)
        is_under_way = not end.fences.has_wound_down() or any(
            order.record.grant and order.far_cursor.through < order.heralded for order in single
        )
        if is_under_way and now < until:
            end.alarms[self._await_hand_overs, until] = now + MS
        else:
            self._is_winding_down = False
            end.grants.end_epoch()
            self.open_if_due(now)

    def open_if_due(self, now: int) -> None:
        end = self._end
        catch_up = end.replica.catch_up
        hardware = self._generations()
        if not end.drain.is_on:
            end.alarms.pop((self._rest_if_idle, None), None)
        elif not end.drain.rests:
            end.alarms.setdefault((self._rest_if_idle, None), now + _LAST_BATCHES_NS)
        end.epoch_is_due = self.current is None or (
            (hardware != self._hardware and all(hardware))
            or self._is_rest_due
            or (self.current.rests and not end.drain.is_on)
            or self._stamp - (self.current.number << STAMP_BITS) > _LAST_COUNT
        )
        if not (end.epoch_is_due and catch_up and catch_up.done):
            return
        end.replica.hasten()
        if self.current and (end.replica.awaits_peer or self._is_winding_down or not self.active):
            return
        end.epoch_is_due = self._is_rest_due = False
        self.findings.recall(now)
        self.findings.save(now)
        is_first = end.replica.state is not SERVING
        if is_first:
            end.tickets.judge(is_cold=catch_up.cold)
        self.current = self._new(cold=catch_up.cold and is_first)
        if self.current.cold and catch_up.are_disks_vouched_for:
            self.current = replace(self.current, is_planned=True)
        if catch_up.has_lost_archive and is_first:
            self.current = replace(self.current, after_loss=True)
        if self._may_rest():
            self.current = replace(self.current, rests=True)
        self._stamp = (self.current.number << STAMP_BITS) + self.current.nonce % _FIRST_COUNTS
        self._hardware, self.active, self._seq = self._generations(), False, 1
        end.grants.end_epoch()
        end.replica.publish(self.current, Pace.TWICE)
        end.tickets.enter(self.current, self._set_aside, end.config.calibration.qubits)

    def is_equipped(self) -> bool:
        """Whether both ends still have the hardware sessions that the epoch was opened with.

        If they know different clocks, one has yet to notice a reboot, and a new epoch will follow.
        """
        same_clock = self._end.clock.name == self.follower.clock
        unchanged = self._hardware == self._generations() and all(self._hardware)
        return self.active and unchanged and same_clock

    def is_changing_loss(self) -> bool:
        """Whether nothing but a new fidelity loss keeps the epoch from being equipped."""
        if not 0 < self._served[2] != self.findings.generation:
            return False
        return self._served[:2] == self._generations()[:2] and not self.is_equipped()

    def stamp(self) -> int:
        assert self.active
        self._stamp += 1
        return self._stamp

    def grant(self, position: int, count: int, block: tuple[int, bytes] | None = None) -> Grant:
        """A ticket's `block` has the number of its first pair, and the labels."""
        epoch, run = self.current, self._end.hardware.station.run_name
        assert epoch is not None
        seq, bells = block or (self._set_aside(count), self._random.randbytes(count))
        bells = bells.translate(LABELS)
        return Grant(self.stamp(), position, epoch.number, epoch.nonce, seq, bells, run)

    def _set_aside(self, pairs: int) -> int:
        self._seq += pairs
        return self._seq - pairs

    def _new(self, *, cold: bool) -> Epoch:
        end, found = self._end, self.findings.health.measurements
        number, nonce = end.book.next_epoch, int.from_bytes(end.host.random_bytes(8))
        if not (loss := found.fidelity_loss):
            return Epoch(number, nonce, cold)
        return Epoch(number, nonce, cold, loss, self.findings.calibration.fidelity, found.fidelity)

    def _generations(self) -> tuple[int, int, int]:
        return self._end.hardware.generation, self.follower.hardware, self.findings.generation
