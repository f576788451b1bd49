"""Successes whose setting changes from one to the next: in rounds, or by turns among streams."""

import math
from bisect import bisect_right
from collections.abc import Iterator
from heapq import heappop, heappush
from itertools import islice
from random import Random
from typing import NamedTuple

from entlink.model.slot import Ramp
from entlink.model.time import NEVER
from entlink.simulator.successes import MIN_GAP_NS, Successes

Line = tuple[float, float, float]
"""The setting now, what it gains in a nanosecond, and until when."""


class Round(NamedTuple):
    """Where the devices are in a `Ramp`. Both count the same successes, and so agree."""

    ramp: Ramp
    cutoff_ns: int
    opened: int = -NEVER
    made: int = 0

    def line(self, at: float) -> Line:
        ramp = self.ramp
        if not self._is_open(at):
            return ramp.first, 0.0, math.inf
        rise = (ramp.last - ramp.first) / ramp.rise_ns
        return ramp.first + rise * (at - self.opened), rise, self.opened + ramp.rise_ns

    def after(self, at: int) -> tuple["Round", int]:
        """What follows a success, and when its qubit is free again."""
        opened, made = (self.opened, self.made) if self._is_open(at) else (at, 0)
        return Round(self.ramp, self.cutoff_ns, opened, made + 1), opened + self.cutoff_ns

    def _is_open(self, at: float) -> bool:
        return at - self.opened < self.ramp.rise_ns and self.made < self.ramp.pairs


class Rota(NamedTuple):
    """Whose turn it is, as in stride.py, among streams of several settings."""

    settings: list[float]
    strides: list[int]
    waits: list[int]

    def line(self, at: float) -> Line:
        return self.settings[self.waits.index(min(self.waits))], 0.0, math.inf

    def after(self, at: int) -> tuple["Rota", int]:
        waits = self.waits.copy()
        member = waits.index(min(waits))
        waits[member] += self.strides[member]
        return Rota(self.settings, self.strides, waits), at


Course = Round | Rota


class CourseStep(NamedTuple):
    setting: float
    reset: int
    then: Course


class CoursedSuccesses(Successes):
    """While it has a `course`, its rates are those of the setting 1."""

    def __init__(self, random: Random) -> None:
        super().__init__(random)
        self.course: Course | None = None
        """As of the last success that was taken."""
        self.steps: list[CourseStep] = []
        """One for each of `times`. Any others are void."""
        self.steps_taken: list[CourseStep] = []
        """By the last `take`."""

    def follow(self, course: Course | None) -> None:
        """Call after each `restart`."""
        self.course = course
        if course:
            self._cutoff_ns = 0

    def take(self, until: int, limit: int = NEVER) -> list[int]:
        taken = super().take(until, limit)
        steps = self.steps_taken = self.steps[: len(taken)] if self.course else []
        if steps:
            del self.steps[: len(steps)]
            self.course = steps[-1].then
            busy = sorted([*self._busy, *[step.reset for step in steps]])
            self._busy = busy[bisect_right(busy, self._last) :]
        return taken

    def expected(self, now: int) -> float:
        if not (self.course and self._rates):
            return super().expected(now)
        spent = self.spent
        for start, end, rate, rise in self._spells(self.course, self._last, self._busy.copy()):
            span = min(end, now) - start
            spent += span * (rate + rise * span / 2)
            if end >= now:
                break
        return spent

    def work_out(self, count: int, until: int) -> bool:
        if not (self.course and self._rates):
            return super().work_out(count, until)
        times, steps, gaps, at = self.times, self.steps, self._gaps, self._known_until
        del steps[len(times) :]
        course = steps[-1].then if steps else self.course
        while len(times) < count and at <= until:
            gaps += islice(self._draws, len(gaps) == len(times))
            at = self._success_after(course, at, gaps[len(times)])
            then, reset = course.after(at)
            heappush(self._busy_then, reset)
            times.append(at)
            steps.append(CourseStep(course.line(at)[0], reset, then))
            course = then
        self._known_until = at
        return len(times) >= count

    def _success_after(self, course: Course, at: int, gap: float) -> int:
        for start, end, rate, rise in self._spells(course, at, self._busy_then):
            if rate:
                wait = 2 * gap / (rate + math.sqrt(rate * rate + 2 * rise * gap))
                if wait < end - start:
                    return int(start) + int(wait) + MIN_GAP_NS
                gap = max(gap - (end - start) * (rate + rise * (end - start) / 2), 0)
        raise AssertionError("the last spell has no end")

    def _spells(
        self, course: Course, at: float, busy: list[int]
    ) -> Iterator[tuple[float, float, float, float]]:
        """Until the next success: from when to when, the rate at first, and its rise.

        It frees the qubits of the heap `busy` as it goes.
        """
        while True:
            while busy and busy[0] <= at:
                heappop(busy)
            setting, rise, end = course.line(at)
            rate, end = self._rates[len(busy)], min([end, *busy[:1]])
            yield at, end, rate * setting, rate * rise
            at = end
