"""The physics of a link that trades rate against fidelity."""

from collections.abc import Iterable, Iterator
from random import Random
from typing import Any

from entlink.hardware.optics import Trigger
from entlink.model.slot import Handicap, Ramp
from entlink.model.time import MS
from entlink.simulator.courses import Course, CoursedSuccesses, Rota, Round
from entlink.simulator.nature import Nature

_UNTUNED = Ramp(1.0, 1.0)
_ROUNDS_PLAYED = 6
"""Of a long idle time, which is skipped up to them."""


class TunableNature(Nature):
    _successes: CoursedSuccesses

    def __init__(self, *arguments: Any) -> None:
        self._setting = 1.0  # of all attempts, or 1 while the successes follow a course
        self._settings: dict[int, float] = {}  # of the unclaimed pairs, and perhaps others
        self._round: tuple[Round, int] | None = None  # the last, and the count of successes then
        super().__init__(*arguments)

    def usable(self, trigger: Trigger, now: int) -> list[tuple[int, int]]:
        pairs, handicap = super().usable(trigger, now), trigger.handicap
        if handicap is None:
            return pairs
        oldest, settings = now - trigger.usable_ns, self._settings
        return [pair for pair in pairs if pair[0] - handicap.age_ns(settings[pair[0]]) >= oldest]

    def settings(self, halves: list[int]) -> list[float]:
        return [self._settings[at] for at in halves]

    def _new_successes(self, random: Random) -> CoursedSuccesses:
        return CoursedSuccesses(random)

    def _rates_by_busy_qubits(self) -> list[float]:
        return [rate * self._setting for rate in super()._rates_by_busy_qubits()]

    def _present_setting(self) -> float:
        course = self._successes.course
        return course.line(self._now)[0] if course else self._setting

    def _choose(self, now: int) -> None:
        super()._choose(now)
        if self._storing and self._timed:
            link, first = self._calibration, (self._ends[0].rule.ramp or _UNTUNED).first
            age_ns = Handicap.on(link, first).age_ns
            stays = (reset - at + age_ns(self._settings[at]) for at, reset in self._timed.items())
            self.longest_cutoff_ns = max(self.cutoff_ns, max(stays) - MS)

    def _restart(self, now: int) -> None:
        successes = self._successes
        if type(successes.course) is Round:
            self._round = successes.course, successes.taken
        setting, course = self._course()
        if setting != self._setting:
            self._setting = setting
            self._rates = self._rates_by_busy_qubits()
        super()._restart(now)
        successes.follow(course)

    def _course(self) -> tuple[float, Course | None]:
        """One setting for all the coming attempts, or else 1 and how it changes."""
        if turns := self._measuring.turns:
            settings = [progress.terms.setting for progress in turns.streams]
            if len(set(settings)) == 1:
                return settings[0], None
            shares = [progress.share for progress in turns.streams]
            return 1.0, Rota(settings, [s.stride for s in shares], [s.wait for s in shares])
        ramp = self._ends[0].rule.ramp or _UNTUNED
        if not self._storing or ramp.last <= ramp.first:
            return ramp.first, None
        new = Round(ramp, self.cutoff_ns)
        if self._round:  # Only a success under another rule ends a round early.
            last, taken = self._round
            if (last[:2], taken) == (new[:2], self._successes.taken):
                return 1.0, last
        return 1.0, new

    def _start_timers(self, times: list[int]) -> None:
        if not times:
            return
        self._settings = settings = {at: self._settings[at] for at in self._timed}
        if self._successes.course:
            for at, step in zip(times, self._successes.steps_taken, strict=True):
                settings[at], self._timed[at] = step.setting, step.reset
        else:
            settings |= dict.fromkeys(times, self._setting)
            super()._start_timers(times)

    def _skip_idle_time(self, until: int) -> None:
        """Rounds soon forget each other, so the last few are played from an empty memory."""
        if not self._successes.course:
            super()._skip_idle_time(until)
            return
        ramp = self._ends[0].rule.ramp or _UNTUNED
        round_ns = self.cutoff_ns + 1 / (self._rates[-2] * ramp.first)
        at = until - int(round_ns * (_ROUNDS_PLAYED + self._random.random()))
        if at > max([self._now, *self._timed.values()]):
            self._successes.restart(self._now, (), [], 0)
            self._timed = {}
            self._restart(at)

    def _coming(self, trigger: Trigger, until: int) -> Iterable[tuple[int, int]]:
        """A poor pair counts as reset early."""
        handicap, lasts_ns = trigger.handicap, trigger.usable_ns + trigger.spare_ns
        for at, reset, setting in self._with_settings(trigger.pairs, until):
            yield at, min(reset, at - handicap.age_ns(setting) + lasts_ns) if handicap else reset

    def _with_settings(self, count: int, until: int) -> Iterator[tuple[int, int, float]]:
        successes = self._successes
        for at, reset in self._timed.items():
            yield at, reset, self._settings[at]
        for index, (at, reset) in enumerate(self._foreseen(count, until)):
            if successes.course:
                yield at, successes.steps[index].reset, successes.steps[index].setting
            else:
                yield at, reset, self._setting
