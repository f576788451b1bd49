"""What test pairs say of a link's fidelity.

A test pair is in error if its outcomes go against its Bell label, as 2(1 − F)/3 of them do. The
evidence that some pairs give against an error rate is the logarithm of their likelihood ratio.
Luck gives evidence of h less than once in e^h looks (journal/test-pairs.md).
"""

import math
from bisect import bisect
from itertools import accumulate
from typing import NamedTuple

CONFIDENCE = 14
"""A stated loss is so high that the tests give this much evidence against any higher one."""
SUSPICION = 2.5
AGREEMENT = 2.0
"""Tests that give less evidence than this against the calibration are in keeping with it."""
STEP = 0.01
"""Losses are stated in these. Each change costs the link its stored pairs."""
MAX_LOSS = 0.75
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


class FidelityMeter:
    """It tests spans of the latest samples, each about half as long again as the one before."""

    def __init__(self, alarm: float) -> None:
        """`alarm` is the evidence that rules the stated loss out."""
        self.loss = 0.0
        """New pairs lack no more than this of their calibrated fidelity."""
        self.is_suspicious = False
        self.latest = Tests()
        """Enough of them for an estimate, if there are so many since the last change."""
        self._alarm = alarm
        self._blocks: list[tuple[int, Tests]] = []  # so many samples and their sum, newest first
        self._clearest = (
            0.0,
            0.0,
        )  # the most evidence of a loss since the last change, and that loss

    def assume(self, stated: float, likeliest: float, error_rate: float) -> None:
        """An earlier run of the station found this, on a link with that calibrated error rate."""
        if stated > self.loss:
            count = _WORTH_OF_A_REMINDER
            self._change(Tests(count, 0, count * error_rate, count * 2 / 3).with_loss(likeliest))
            self.loss = stated

    def read(self, sample: Tests) -> None:
        self._add(sample)
        spans = list(accumulate((tests for _, tests in self._blocks), Tests.plus))
        self.latest = next((span for span in spans if span.pairs >= _SHOWN), spans[-1])
        evidence, worst = max((span.against(self.loss), span) for span in spans)
        self.is_suspicious = evidence > SUSPICION
        if evidence > self._alarm:
            self._change(worst)
            self.loss = max(worst.highest_loss(), self.loss)
        elif self.loss and len(spans) > 1:
            self._review(spans[:-1], spans[-1])

    def _review(self, spans: list[Tests], whole: Tests) -> None:
        """The oldest block raised the alarm, and may have begun before the change."""
        self._clearest = max(self._clearest, (whole.against(0), whole.loss))
        for span in spans:
            misfit = span.against(0)
            if misfit < AGREEMENT and span.against(self._clearest[1]) < -CONFIDENCE - abs(misfit):
                self._change(span)
                self.loss = 0.0
                return
        highest = min(map(Tests.highest_loss, spans))
        if highest < self.loss - 2.5 * STEP or (
            highest > self.loss and spans[-1].pairs >= whole.pairs / 2
        ):
            self.loss = highest + STEP

    def _add(self, sample: Tests) -> None:
        """At most two blocks are of one size."""
        blocks = self._blocks
        blocks.insert(0, (1, sample))
        at = 0
        while at + 2 < len(blocks) and blocks[at][0] == blocks[at + 2][0]:
            (size, newer), (_, older) = blocks[at + 1 : at + 3]
            blocks[at + 1 : at + 3] = [(2 * size, newer.plus(older))]
            at += 1
        del blocks[_MAX_BLOCKS:]

    def _change(self, since: Tests) -> None:
        self._blocks, self.latest, self.is_suspicious = [(1, since)], since, False
        self._clearest = since.against(0), since.loss
