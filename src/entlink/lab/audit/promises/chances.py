"""Promise 5: the chances stated at admission are true."""

import math
from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

from entlink.lab.audit.evidence.clocks import Clocks
from entlink.lab.audit.evidence.disruptions import BRIEF_SHARE, Disruptions, applications
from entlink.lab.audit.evidence.links import MS
from entlink.lab.audit.evidence.luck import Luck
from entlink.lab.audit.evidence.stories import Story
from entlink.lab.audit.evidence.truth import LinkTruth
from entlink.lab.audit.report import Kind, ViolationLog

SIGNIFICANCE = 1e-6
DROUGHT = 0.05
"""Luck with photons that is commoner than this explains nothing."""
COMMON_RISK = 0.1
"""The luck that fails an order of a higher risk is so common that the records need not show it."""


class _Trial(NamedTuple):
    risk: float
    failed: bool
    story: Story


def check_chances(
    link: LinkTruth, admitted: Sequence[Story], disruptions: Disruptions, findings: ViolationLog
) -> None:
    trials: list[_Trial] = []
    unstalled: list[_Trial] = []
    clocks, tallies = disruptions.clocks, findings.chances
    for story in admitted:
        assert story.terms is not None and story.chance is not None
        is_allowed = story.terms.confidence <= story.chance <= 1
        if not is_allowed:
            detail = f"admitted at chance {story.chance}, with confidence {story.terms.confidence}"
            findings.violation(Kind.CHANCE_BELOW_CONFIDENCE, detail, story.name)
        if story.is_standing or story.verdict is None or disruptions.withdrawn(story):
            continue
        trial = _Trial(1 - story.chance, not story.was_served, story)
        start, end = clocks.earliest(story.submitted), clocks.latest(story.verdict.at)
        tallies.all.add(trial.risk, trial.failed)
        if not is_allowed or _was_interrupted(story, start, end, disruptions):
            continue
        if disruptions.unnoticed(link.name, hardware=True).touch(start, end):
            tallies.off_calibration.add(trial.risk, trial.failed)
        elif not disruptions.unnoticed(link.name, hardware=False).touch(start, end):
            tallies.tested.add(trial.risk, trial.failed)
            findings.tested_orders.add(story.name)
            trials.append(trial)
            if not any(spells.touch(start, end) for spells in disruptions.idleness(story)):
                unstalled.append(trial)
    # A stall can excuse a missed hand-over, so stalled orders would dilute the others' misses.
    for tested in trials, unstalled:
        if detail := _overstatement(tested, link.luck, clocks):
            findings.violation(Kind.CHANCES_OVERSTATED, detail, link=link.name)
            return


def _overstatement(trials: Sequence[_Trial], luck: Luck, clocks: Clocks) -> str:
    """Empty if the failures agree with the stated risks."""
    risks = [trial.risk for trial in trials]
    failures, expected = sum(trial.failed for trial in trials), sum(risks)
    # The median is within one of the mean, so a smaller count is likelier than not.
    if not failures or failures < expected or (p := tail(risks, failures)) >= SIGNIFICANCE:
        return ""
    if shared := _worst_drought(trials, luck, clocks):
        # They are one event, and no independent ones, so they count as the failures foretold.
        counted = failures - len(shared) + math.ceil(sum(trial.risk for trial in shared))
        if (p := tail(risks, counted)) >= SIGNIFICANCE:
            return ""
    return (
        f"{failures} of {len(risks)} undisturbed orders failed; "
        f"their chances predict {expected:.3g} (p = {p:.1e})"
    )


def _worst_drought(trials: Sequence[_Trial], luck: Luck, clocks: Clocks) -> list[_Trial]:
    """The most orders that waited together, and failed for luck that their risks allow for."""
    unlucky = []
    for trial in trials:
        verdict = trial.story.verdict
        if verdict and verdict.reason == "deadline":
            start, end = clocks.earliest(trial.story.submitted), clocks.latest(verdict.at)
            commonest = 1 if trial.risk > COMMON_RISK else min(trial.risk, DROUGHT)
            if SIGNIFICANCE <= luck.rarity(start, end, clocks) <= commonest:
                unlucky.append((start, end, trial))
    groups = ([t for start, end, t in unlucky if start <= at <= end] for at, _, _ in unlucky)
    return max(groups, key=len, default=[])


def tail(probabilities: Sequence[float], at_least: int) -> float:
    """The exact chance that `at_least` of some independent events happen (Poisson-binomial)."""
    reached = [1.0] + [0.0] * at_least  # the chance of at least 0, 1, ... events so far
    for p in probabilities:
        reached[1:] = [p * fewer + (1 - p) * same for fewer, same in pairwise(reached)]
    return reached[-1]


def binomial_tail(trials: int, p: float, at_least: int) -> float:
    """The same for events of one chance. It is 1 for a count that is not above the mean."""
    if at_least <= trials * p or p <= 0:
        return float(at_least <= trials * p)
    lgamma, log_p, log_q, n = math.lgamma, math.log(p), math.log1p(-p), trials
    return sum(
        math.exp(lgamma(n + 1) - lgamma(k + 1) - lgamma(n - k + 1) + k * log_p + (n - k) * log_q)
        for k in range(at_least, n + 1)
    )


def _was_interrupted(story: Story, start: int, end: int, disruptions: Disruptions) -> bool:
    """Whether the link's parts, or the order's applications, did not run while it was open."""
    assert story.terms is not None
    if disruptions.outages(story.link).touch(start, end):
        return True
    if any(
        disruptions.killed(who, story.submitted, story.open_until) for who in applications(story)
    ):
        return True
    idleness, clocks = list(disruptions.idleness(story)), disruptions.clocks
    idle_ns = max((spells.length_within(start, end) for spells in idleness), default=0)
    if idle_ns > BRIEF_SHARE * story.terms.deadline_ms * MS:
        return True
    # However brief it is, a stall can cost a pair that is being handed over.
    misses = (each.first_miss for each in story.ends if each.first_miss)
    return any(
        spells.touch(max(clocks.earliest(born), start), clocks.latest(reported))
        for born, reported in misses
        for spells in idleness
    )
