"""Promise 5: the chances stated at admission are true."""

import math
from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

from entlink.audit.evidence.clocks import Clocks
from entlink.audit.evidence.disruptions import Disruptions, applications
from entlink.audit.evidence.links import MS
from entlink.audit.evidence.luck import Luck
from entlink.audit.evidence.stories import Story
from entlink.audit.evidence.truth import LinkTruth
from entlink.audit.report import Findings, Kind

SIGNIFICANCE = 1e-6
DROUGHT = 0.05
"""Luck with photons that is commoner than this explains nothing."""
BRIEF_SHARE = 0.02
"""Applications that stand still for less of an order's deadline hardly change its chance."""


class _Trial(NamedTuple):
    risk: float
    failed: bool
    story: Story


def check_chances(
    link: LinkTruth, admitted: Sequence[Story], disruptions: Disruptions, findings: Findings
) -> None:
    trials: list[_Trial] = []
    unstalled: list[_Trial] = []
    for story in admitted:
        assert story.terms is not None and story.chance is not None
        if not story.terms.confidence <= story.chance <= 1:
            detail = f"admitted at chance {story.chance}, with confidence {story.terms.confidence}"
            findings.violation(Kind.CHANCE_BELOW_CONFIDENCE, detail, story.name)
        elif (verdict := story.verdict) and _is_fair_trial(story, verdict.at, disruptions):
            trials.append(_Trial(1 - story.chance, verdict.state != "fulfilled", story))
            if _is_fair_trial(story, verdict.at, disruptions, allow_stalls=False):
                unstalled.append(trials[-1])
    findings.chances_tested += len(trials)
    # A stalled order's missed hand-over is excused, so such orders would dilute the others' misses.
    for tested in trials, unstalled:
        if detail := _overstatement(tested, link.luck, disruptions.clocks):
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
    """The most orders that waited together, and failed for luck rarer than each one's risk."""
    unlucky = []
    for trial in trials:
        verdict = trial.story.verdict
        if verdict and verdict.reason == "deadline":
            start, end = clocks.earliest(trial.story.submitted), clocks.latest(verdict.at)
            if SIGNIFICANCE <= luck.rarity(start, end, clocks) <= min(trial.risk, DROUGHT):
                unlucky.append((start, end, trial))
    groups = ([t for start, end, t in unlucky if start <= at <= end] for at, _, _ in unlucky)
    return max(groups, key=len, default=[])


def tail(probabilities: Sequence[float], at_least: int) -> float:
    """The exact chance that `at_least` of some independent events happen (Poisson-binomial)."""
    reached = [1.0] + [0.0] * at_least  # the chance of at least 0, 1, ... events so far
    for p in probabilities:
        reached[1:] = [p * fewer + (1 - p) * same for fewer, same in pairwise(reached)]
    return reached[-1]


def _is_fair_trial(
    story: Story, ended: int, disruptions: Disruptions, *, allow_stalls: bool = True
) -> bool:
    clocks = disruptions.clocks
    if story.cancelled_at is not None and clocks.elapsed(story.cancelled_at, ended)[1] >= 0:
        return False
    if any(disruptions.killed(who, story.submitted, ended) for who in applications(story)):
        return False
    start, end = clocks.earliest(story.submitted), clocks.latest(ended)
    on_link, *idleness = disruptions.trouble(story)
    if on_link.touch(start, end):
        return False
    assert story.terms is not None and story.verdict is not None
    if not allow_stalls or story.verdict.reason == "handover_missed":  # any stall can cause it
        return not any(spells.touch(start, end) for spells in idleness)
    idle_ns = max((spells.length_within(start, end) for spells in idleness), default=0)
    return idle_ns <= BRIEF_SHARE * story.terms.deadline_ms * MS
