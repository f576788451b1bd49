"""What the lead knows of the link's rate and fidelity, and for how long that vouches for its pairs.

The station finds it out. The lead keeps it on both disks, and gives it to each new run of the
station. Once the test pairs are too old, the link vouches for nothing until it
has more, which is served as the greatest loss.
"""

from collections.abc import Callable

from msgspec.structs import replace

from entlink.link.end import End
from entlink.model.physics import MAX_LOSS, OVERDUE, Calibration, Evidence, Measurements
from entlink.model.time import MS, NEVER, SECOND
from entlink.wire.channel import Pace
from entlink.wire.records import Found
from entlink.wire.station_messages import LinkHealth, Remind

_CLOCK_RETRY_NS = 10 * MS
_FLICKER_NS = 600 * MS
"""New orders wait out a darkness of this length, as they do a cut."""
_SAVE_EVERY_NS = SECOND
"""Findings are saved at most this often. A fast link has many samples in that time."""


class Findings:
    def __init__(self, end: End, changed: Callable[[int], None]) -> None:
        self.health = LinkHealth()
        """The findings by which the link is served."""
        self.generation = 0
        """This grows when the station is first believed, and with each new fidelity loss."""
        self.flickers = self.stays_dark = False
        """Whether the link has had no photons for a moment, or for longer."""
        self._lapses_at = NEVER  # on this node's clock
        self._end = end
        self._changed = changed
        self._known = LinkHealth()
        """What the station last said, with an earlier run's findings until it is reminded."""
        self._known_on = 0  # the clock that those findings are timed on
        self._found_by = 0  # the station's run that made them
        self._has_recalled = False
        self._unanswered: LinkHealth | None = None  # heard before the disks were merged
        self._witnessed = 0, -NEVER  # a clock, and the follower's time of the last test on it
        self._saved_at = -NEVER
        self._before_removal: Calibration | None = None

    @property
    def calibration(self) -> Calibration:
        """What the findings were made against. A removed link has none of its own."""
        return self._before_removal or self._end.config.calibration

    def recall(self, now: int) -> None:
        """Call when both disks are merged, and before an epoch. Only the first call counts."""
        if self._has_recalled:
            return
        self._has_recalled, said, book = True, self._unanswered, self._end.book
        if found := book.found:
            self._known = LinkHealth(measurements=found.measurements, evidence=found.evidence)
            self._known_on, self._found_by = found.clock, found.run
            self._before_removal = None
            self.recalibrated(found.calibration)
        elif epoch := book.noisy:
            loss = Measurements(None, epoch.measured, 0, epoch.fidelity_loss * bool(epoch.measured))
            self._known = LinkHealth(measurements=loss, evidence=Evidence(-NEVER))
            self._before_removal = None
            self.recalibrated(replace(self.calibration, fidelity=epoch.calibrated))
        self.health = self._known
        if said:
            self._hear(said, now)

    def recalibrated(self, old: Calibration) -> None:
        """Findings against the old values are void, but for a fidelity that still stands."""
        old = self._before_removal or old
        self._before_removal = old if self._end.config.is_removed else None
        known, new = self._known, self.calibration
        if new == old:
            return
        self._known, self._unanswered = LinkHealth(known.lit, run=known.run), None
        self._witnessed = 0, -NEVER
        if new.fidelity != old.fidelity:
            self._lapses_at, self._end.alarms[self._follow, None] = NEVER, NEVER
            self.health = self._known
        elif known.evidence:
            found = known.measurements
            kept = replace(found, pairs_per_s=None) if found.fidelity_loss else Measurements()
            tested_at = known.evidence.tested_at + max(old.vouching_ns - new.vouching_ns, 0)
            self._known = replace(self._known, measurements=kept, evidence=Evidence(tested_at))

    def station_says(self, health: LinkHealth, now: int) -> None:
        self._end.heralds.times_sets = health.times_sets
        if health.lit:
            self.flickers = self.stays_dark = False
            self._end.alarms.pop((self._note_darkness, None), None)
        elif not (self.flickers or self.stays_dark):
            self.flickers, self._end.alarms[self._note_darkness, None] = True, now + _FLICKER_NS
        if not self._has_recalled:
            self.health = self._unanswered = health
        elif self._hear(health, now):
            self._changed(now)

    def follower_says(self, clock: int, tested_at: int) -> None:
        self._witnessed = clock, tested_at
        self._redate()

    def vouches(self, now: int) -> bool:
        """Whether the link can still vouch for pairs as good as `health` says."""
        return now < self._lapses_at or self.health.measurements.fidelity_loss == MAX_LOSS

    def save(self, now: int) -> None:
        """Call before each epoch, so that no link serves whose disks lack its evidence's age."""
        end, known, last = self._end, self._known, self._end.book.found
        if not (self.generation and known.evidence):
            return
        where = self.calibration, self._known_on, self._found_by
        found = Found(last.number if last else 0, *where, known.measurements, known.evidence)
        if last is None or replace(found, measurements=last.measurements) != last:
            self._saved_at = now
            end.replica.publish(replace(found, number=found.number + 1), Pace.LATER)
            overdue_at = last and last.evidence.tested_at + OVERDUE * last.calibration.vouching_ns
            if overdue_at and overdue_at < end.clock.at_least(now):  # A kill would lose the tests.
                end.host.log.hurry()

    def _note_darkness(self, _: None, now: int) -> None:
        self.flickers, self.stays_dark = False, True

    def _save_if_well(self, _: None, now: int) -> None:
        if not self._end.disks.stop_orders(now):
            self.save(now)

    def _hear(self, health: LinkHealth, now: int) -> bool:
        """Believe the station, or remind it of earlier findings. Returns whether that is news."""
        end, known = self._end, self._known
        if known.evidence and health.run != self._found_by and not health.is_reminded:
            end.hardware.station.send(Remind(self._on_this_clock(known, known.evidence)))
            self._known = replace(known, lit=health.lit, run=health.run)
            self.health = replace(self.health, lit=health.lit, run=health.run)
            return False
        self._known, self._found_by, self._known_on = health, health.run, end.clock.name
        end.alarms[self._save_if_well, None] = max(self._saved_at + _SAVE_EVERY_NS, now)
        self._redate()
        return self._vouch(now)

    def _redate(self) -> None:
        """Only the follower may have timed a reboot of the station's machine. Tell the station."""
        end, known, (clock, tested_at) = self._end, self._known, self._witnessed
        if known.evidence and known.is_reminded and clock == self._known_on == end.clock.name:
            self._witnessed = 0, -NEVER
            if tested_at > known.evidence.tested_at:
                evidence = replace(known.evidence, tested_at=tested_at)
                end.hardware.station.send(Remind(replace(known, evidence=evidence)))

    def _follow(self, _: None, now: int) -> None:
        if self._vouch(now):
            self._changed(now)

    def _vouch(self, now: int) -> bool:
        end, known, loss = self._end, self._known, self.health.measurements.fidelity_loss
        again_at = NEVER
        if known.evidence and self._known_on == end.clock.name:
            if end.clock.known:
                vouched_until = known.evidence.tested_at + self.calibration.vouching_ns
                self._lapses_at = end.clock.local_before(max(vouched_until, 0))
            elif not end.config.is_removed:
                again_at = now + _CLOCK_RETRY_NS
        if now < self._lapses_at:
            self.health, again_at = known, min(again_at, self._lapses_at)
        else:
            found = known.measurements
            shown = found.fidelity if found.fidelity_loss else None
            untested = replace(found, fidelity=shown, fidelity_loss=MAX_LOSS)
            self.health = replace(known, measurements=untested)
        end.alarms[self._follow, None] = again_at
        is_news = not self.generation or self.health.measurements.fidelity_loss != loss
        self.generation += is_news
        return is_news

    def _on_this_clock(self, known: LinkHealth, evidence: Evidence) -> LinkHealth:
        """Only a lead that has kept running knows the tests' age, as it has timed their lapse.

        A new clock is set from a wall clock, which may be wrong by any amount.
        """
        clock, calibration = self._end.clock, self.calibration
        if self._known_on == clock.name:
            return known
        if not clock.known or self._lapses_at == NEVER:
            tested_at = -NEVER
        else:
            tested_at = clock.at_least(self._lapses_at) - calibration.vouching_ns
        return replace(known, evidence=Evidence(tested_at, evidence.samples, is_dated=False))
