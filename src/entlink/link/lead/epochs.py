"""When the lead opens an epoch, and the stamps and pair numbers that it gives out in one.

Every new session, with the follower or between either end and the hardware, starts an epoch. So
within one, the station's numbering is unbroken and no herald or command has been lost. A change
in the fidelity that test pairs show starts one too, so that every open order is planned anew.

An epoch opens only once both disks have every earlier decision. So an old disk cannot show a later
epoch than its peer's, and yet lack an order that was acknowledged.

A lead that has restarted takes up the latest epoch's fidelity loss, from either end's disk. A
station that has restarted gets its evidence back from the lead. Once that is too old, the link
vouches for nothing until it has more, which is served as the greatest loss.
"""

from random import Random

from msgspec.structs import replace

from entlink.link.end import End
from entlink.link.history.replica import SERVING
from entlink.model.physics import MAX_LOSS, Calibration, Evidence, Measurements
from entlink.model.time import NEVER
from entlink.wire.channel import Pace
from entlink.wire.peer_messages import Condition
from entlink.wire.records import STAMP_BITS, Epoch, Grant
from entlink.wire.station_messages import Light, Remind

_FIRST_COUNTS = 1 << (STAMP_BITS - 2)
"""An epoch counts from a random one, as its number repeats once both ends have lost their disks."""
_LAST_COUNT = 1 << (STAMP_BITS - 1)
_LABELS = bytes(byte & 3 for byte in range(256))


class Epochs:
    def __init__(self, end: End) -> None:
        self.follower = Condition(0, None)
        self.current: Epoch | None = None
        self.active = False
        """The lead decides only in an epoch that is safe, so a stamp is never used twice."""
        self.light = Light()
        """By which the link is served."""
        self._known = Light()
        """What the station last said, but with an earlier run's findings until it is reminded."""
        self._known_on = 0  # the clock of its times
        self._lapses_at, self._has_lapsed = NEVER, False  # on this node's clock
        self._findings = 0  # grows with the first of those, and with each new fidelity
        self._found_by = 0  # that run of the station
        self._has_recalled = False
        self._end = end
        self._random = Random(end.host.random_bytes(8))
        self._hardware = (0, 0, 0)  # the generations when the epoch was opened
        self._stamp = self._seq = 0

    def restart(self) -> None:
        """The session with the follower has changed."""
        self.follower, self.active, self.current = Condition(0, None), False, None

    def recalibrated(self, old: Calibration) -> None:
        """Findings against the old values are void, but for a loss whose fidelity still stands."""
        found = self._known.measurements
        stands = found.fidelity_loss and old.fidelity == self._end.config.calibration.fidelity
        kept = replace(found, pairs_per_s=None) if stands else Measurements()
        self.light = self._known = Light(self.light.lit, run=self.light.run, measurements=kept)
        self._lapse_at(NEVER)

    def station_says(self, light: Light) -> None:
        self._follow(is_first=self._believe(light) and not self._findings)

    def _lapse(self, _: None, now: int) -> None:
        self._has_lapsed = True
        self._follow()

    def _follow(self, *, is_first: bool = False) -> None:
        loss, self.light = self.light.measurements.fidelity_loss, self._vouched()
        if is_first or self.light.measurements.fidelity_loss != loss:
            self._findings += 1
            self.open_if_due()

    def _vouched(self) -> Light:
        known = self._known
        if not self._has_lapsed:
            return known
        found = known.measurements
        shown = found.fidelity if found.fidelity_loss else None
        return replace(known, measurements=replace(found, fidelity=shown, fidelity_loss=MAX_LOSS))

    def open_if_due(self) -> None:
        end = self._end
        catch_up = end.replica.catch_up
        hardware = self._generations()
        end.epoch_is_due = self.current is None or (
            (hardware != self._hardware and all(hardware))
            or self._stamp - (self.current.number << STAMP_BITS) > _LAST_COUNT
        )
        if not (end.epoch_is_due and catch_up and catch_up.done):
            return
        if self.current and (end.replica.awaits_peer or not self.active):
            return
        end.epoch_is_due = False
        cold = catch_up.cold and end.replica.state is not SERVING
        if not self._has_recalled and end.book.noisy:
            self._recall(end.book.noisy)
        self._has_recalled = True
        nonce = int.from_bytes(end.host.random_bytes(8))
        self.current = self._with_findings(Epoch(end.book.next_epoch, nonce, cold))
        self._stamp = (self.current.number << STAMP_BITS) + self.current.nonce % _FIRST_COUNTS
        self._hardware, self.active, self._seq = hardware, False, 1
        end.grants.end_epoch()
        end.replica.publish(self.current, Pace.TWICE)

    def is_equipped(self) -> bool:
        """Whether both ends still have the hardware sessions that the epoch was opened with.

        If they know different clocks, one has yet to notice a reboot, and a new epoch will follow.
        """
        same_clock = self._end.clock.name == self.follower.clock
        unchanged = self._hardware == self._generations() and all(self._hardware)
        return self.active and unchanged and same_clock

    def stamp(self) -> int:
        assert self.active
        self._stamp += 1
        return self._stamp

    def grant(self, position: int, count: int) -> Grant:
        epoch, seq = self.current, self._seq
        assert epoch is not None
        self._seq += count
        bells = self._random.randbytes(count).translate(_LABELS)
        return Grant(self.stamp(), position, epoch.number, epoch.nonce, seq, bells, self.light.run)

    def _believe(self, light: Light) -> bool:
        """Or else remind the station of what an earlier run found. Returns whether it believed."""
        end, known = self._end, self._known
        has_findings = known.evidence or known.measurements.fidelity_loss
        if has_findings and light.run != self._found_by and not light.is_reminded:
            end.hardware.station.send(Remind(self._on_this_clock(known)))
            self._known = replace(known, lit=light.lit, run=light.run)
            return False
        self._known, self._found_by, self._known_on = light, light.run, end.clock.name
        if light.evidence and end.clock.known:
            vouched_until = light.evidence.tested_at + end.config.calibration.vouching_ns
            self._lapse_at(end.clock.local_before(max(vouched_until, 0)))
        return True

    def _lapse_at(self, at: int) -> None:
        self._lapses_at, self._has_lapsed = at, at <= self._end.hardware.station.heard_at
        self._end.alarms[self._lapse, None] = NEVER if self._has_lapsed else at

    def _on_this_clock(self, known: Light) -> Light:
        end, evidence = self._end, known.evidence
        if evidence is None or self._known_on == end.clock.name:
            return known
        tested_at = end.clock.at_least(self._lapses_at) - end.config.calibration.vouching_ns
        undated = [(samples, -NEVER, sums) for samples, _, sums in evidence.blocks]
        return replace(known, evidence=Evidence(tested_at, undated, evidence.clearest))

    def _recall(self, epoch: Epoch) -> None:
        """Go on as if this lead had heard of the loss before anything that the station has said."""
        said, loss = self._known, epoch.fidelity_loss
        is_recalibrated = epoch.calibrated != self._end.config.calibration.fidelity
        if is_recalibrated or said.measurements.fidelity_loss >= loss:
            return
        found = Measurements(fidelity=epoch.measured, fidelity_loss=loss)
        self._known, self._found_by = (
            Light(said.lit, run=said.run, measurements=found),
            epoch.found_by,
        )
        if epoch.measured is None:  # It had gone untested.
            self._known = Light(said.lit, run=said.run, evidence=Evidence(-NEVER))
            self._known_on = self._end.clock.name
            self._lapse_at(-NEVER)
        if self._findings:
            self._believe(said)
        self.light = self._vouched()

    def _with_findings(self, epoch: Epoch) -> Epoch:
        found = self.light.measurements
        if not found.fidelity_loss:
            return epoch
        return replace(
            epoch,
            fidelity_loss=found.fidelity_loss,
            calibrated=self._end.config.calibration.fidelity,
            measured=found.fidelity,
            found_by=self._found_by,
        )

    def _generations(self) -> tuple[int, int, int]:
        return self._end.hardware.generation, self.follower.hardware, self._findings
