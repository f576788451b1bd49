"""What test pairs say of a link's fidelity.

A test pair is in error if its outcomes go against its Bell label, as 2(1 − F)/3 of them do. The
evidence that some pairs give against an error rate is the logarithm of their likelihood ratio.
Luck gives evidence of h less than once in e^h looks (journal/test-pairs.md).
"""

import math
from bisect import bisect
from itertools import accumulate
from typing import NamedTuple

from msgspec import msgpack

from entlink.model.physics import MAX_LOSS, Evidence
from entlink.model.time import NEVER

CONFIDENCE = 14
"""A stated loss is so high that the tests give this much evidence against any higher one."""
SUSPICION = 2.5
AGREEMENT = 2.0
"""Tests that give less evidence than this against the calibration are in keeping with it."""
STEP = 0.01
"""Losses are stated in these. Each change costs the link its stored pairs."""
YARDSTICK_LOSS = 0.17
"""The fall that is to be noticed in the promised time."""
ASSURANCE = 5
"""The link vouches for its pairs only while recent tests give this much evidence against that."""
_LEAST_RULED_OUT = 4 * STEP
"""A loss ends once the tests rule out the one that they showed, or this if that was less."""
_MAX_BLOCKS = 26
_SHOWN = 1000
_WORTH_OF_A_REMINDER = 200
_LEAST_ERROR_RATE = 1e-4


class Tests(NamedTuple):
    """Some test pairs, added up."""

    pairs: int = 0
    errors: float = 0
    expected: float = 0.0
    """The errors that the calibration gives on average."""
    slope: float = 0.0
    """How many more come with each unit of fidelity that new pairs lack."""

    def plus(self, other: "Tests") -> "Tests":
        return Tests(self[0] + other[0], self[1] + other[1], self[2] + other[2], self[3] + other[3])

    @property
    def loss(self) -> float:
        """The likeliest."""
        return (self.errors - self.expected) / self.slope if self.slope else 0.0

    def with_loss(self, loss: float) -> "Tests":
        """As they would be on average."""
        return self._replace(errors=self.pairs * self._error_rate(loss))

    def against(self, loss: float) -> float:
        """The evidence. It is negative if they show less than that loss."""
        rate, errors, right = self._error_rate(loss), self.errors, self.pairs - self.errors
        evidence = errors and errors * math.log(errors / self.pairs / rate)
        evidence += right and right * math.log(right / self.pairs / (1 - rate))
        return evidence if errors > rate * self.pairs else -evidence

    def highest_loss(self) -> float:
        """The lowest step that they rule out."""
        steps = range(round(MAX_LOSS / STEP))
        return STEP * bisect(steps, False, 1, key=lambda n: self.against(n * STEP) < -CONFIDENCE)

    def _error_rate(self, loss: float) -> float:
        rate = (self.expected + loss * self.slope) / max(self.pairs, 1)
        return min(max(rate, _LEAST_ERROR_RATE), 0.5)


class SampleBlock(NamedTuple):
    samples: int
    since: int
    tests: Tests

    def plus(self, older: "SampleBlock") -> "SampleBlock":
        return SampleBlock(self.samples + older.samples, older.since, self.tests.plus(older.tests))


_SAMPLES = msgpack.Decoder(tuple[list[SampleBlock], tuple[float, float]])


class FidelityMeter:
    """It tests spans of the latest samples, each about half as long again as the one before."""

    def __init__(self, alarm: float, fidelity: float) -> None:
        """`alarm` is the evidence that rules the stated loss out. `fidelity` is the calibrated."""
        self.loss = 0.0
        """New pairs lack no more than this of their calibrated fidelity."""
        self.is_suspicious = False
        self.is_hopeful = False
        """The latest tests suggest that the loss is over."""
        self.latest = Tests()
        """Enough of them for an estimate, if there are so many since the last change."""
        self.trusted_at = -NEVER
        """A link counts as tested when it first starts."""
        self._assured_at = -NEVER
        self._alarm, self._fidelity = alarm, fidelity
        self._blocks: list[SampleBlock] = []  # newest first
        self._clearest = (
            0.0,
            0.0,
        )  # the most evidence of a loss since the last change, and that loss

    @property
    def tested_at(self) -> int:
        return max(self.trusted_at, self._assured_at)

    @property
    def evidence(self) -> Evidence:
        samples = msgpack.encode((self._blocks, self._clearest)) if self._blocks else b""
        return Evidence(self.tested_at, samples)

    def assume(self, stated: float, measured: float | None, earlier: Evidence | None) -> None:
        """An earlier run of the station found this. A recalibration leaves only a loss of it."""
        if earlier:
            self.trusted_at = earlier.tested_at
        if stated < self.loss or (stated and stated == self.loss):
            return
        if earlier and earlier.samples:
            older, self._clearest = _SAMPLES.decode(earlier.samples)
            if not earlier.is_dated:
                older = [block._replace(since=-NEVER) for block in older]
            self._blocks = [*self._blocks, *older][:_MAX_BLOCKS]
            self.loss = stated
            self._judge()
        elif stated and measured is not None:
            count, error_rate = _WORTH_OF_A_REMINDER, 2 * (1 - self._fidelity) / 3
            usual = Tests(count, 0, count * error_rate, count * 2 / 3)
            self._change(SampleBlock(1, -NEVER, usual.with_loss(self._fidelity - measured)))
            self.loss = stated

    def read(self, sample: Tests, began: int = 0) -> None:
        self._add(SampleBlock(1, began, sample))
        self._judge()

    def _judge(self) -> None:
        spans = list(accumulate(self._blocks, SampleBlock.plus))
        self.latest = next((span for span in spans if span.tests.pairs >= _SHOWN), spans[-1]).tests
        evidence, worst = max((span.tests.against(self.loss), span) for span in spans)
        self.is_suspicious, self.is_hopeful = evidence > SUSPICION, False
        if evidence > self._alarm:
            self._change(worst)
            self.loss = max(worst.tests.highest_loss(), self.loss)
        elif self.loss and len(spans) > 1:
            self._review(spans[:-1], spans[-1].tests)
        fallen = self.loss + YARDSTICK_LOSS
        can_fall = self._fidelity - fallen >= 1 - MAX_LOSS
        for span in spans:
            if not can_fall or span.tests.against(fallen) < -ASSURANCE:
                self._assured_at = max(self._assured_at, span.since)
                break

    def _review(self, spans: list[SampleBlock], whole: Tests) -> None:
        """The oldest block raised the alarm, and may have begun before the change."""
        self._clearest = max(self._clearest, (whole.against(0), whole.loss))
        shown = max(self._clearest[1], _LEAST_RULED_OUT)
        for span in spans:
            misfit = span.tests.against(0)
            relief = -span.tests.against(shown) - abs(misfit) if misfit < AGREEMENT else 0
            self.is_hopeful |= relief > SUSPICION
            if relief > CONFIDENCE:
                self._change(span)
                self.loss, self.is_hopeful = 0.0, False
                return
        highest = min(span.tests.highest_loss() for span in spans)
        if highest < self.loss - 2.5 * STEP or (
            highest > self.loss and spans[-1].tests.pairs >= whole.pairs / 2
        ):
            self.loss = highest + STEP

    def _add(self, sample: SampleBlock) -> None:
        """At most two blocks are of one size."""
        blocks = self._blocks
        blocks.insert(0, sample)
        at = 0
        while at + 2 < len(blocks) and blocks[at].samples == blocks[at + 2].samples:
            blocks[at + 1 : at + 3] = [blocks[at + 1].plus(blocks[at + 2])]
            at += 1
        del blocks[_MAX_BLOCKS:]

    def _change(self, span: SampleBlock) -> None:
        tests = span.tests
        self._blocks, self.latest, self.is_suspicious = [span._replace(samples=1)], tests, False
        self._clearest = tests.against(0), tests.loss
