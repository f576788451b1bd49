"""Promise 5: the chances stated at admission are true."""

import math
from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import NamedTuple

from entlink.lab.audit.evidence.clocks import Clocks
from entlink.lab.audit.evidence.disruptions import BRIEF_SHARE, Disruptions, applications
from entlink.lab.audit.evidence.links import MS, SECOND
from entlink.lab.audit.evidence.needs import need
from entlink.lab.audit.evidence.stories import Story
from entlink.lab.audit.evidence.truth import LinkTruth
from entlink.lab.audit.promises.drains import may_wait
from entlink.lab.audit.report import Chances, ChanceTally, Kind, Violation, ViolationLog

SIGNIFICANCE = 1e-6
POOLED_ALLOWANCE = 1.25
"""All links together may fail this many times what they state, as one stall fails many orders."""
DROUGHT = 0.05
"""Luck with photons that is commoner than this explains only a wait behind one slow order."""
COMMON_RISK, SLOW_SHARE = 0.1, 0.25
"""An order of a higher risk may wait behind one that needs at least this part of its time."""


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
    stated = sum(trial.risk for trial in trials)
    tallies.pooled += ChanceTally(len(trials), _independent_failures(trials, link, clocks), stated)
    # A stall can excuse a missed hand-over, so stalled orders would dilute the others' misses.
    for tested in trials, unstalled:
        if detail := _overstatement(tested, link, clocks):
            findings.violation(Kind.CHANCES_OVERSTATED, detail, link=link.name)
            return


def check_pooled_chances(chances: Chances) -> list[Violation]:
    """A link has too few orders to show a bias that all share, as on a full machine."""
    pooled, kind = chances.pooled, Kind.CHANCES_OVERSTATED
    allowed = POOLED_ALLOWANCE * pooled.stated
    if pooled.failed <= allowed:
        return []
    # Above the mean, orders of equal risks have a heavier tail than any others of the same sum.
    if (p := binomial_tail(pooled.orders, allowed / pooled.orders, pooled.failed)) >= SIGNIFICANCE:
        return []
    detail = f"{chances.tested}, which is over {POOLED_ALLOWANCE} times as many (p = {p:.1e})"
    return [Violation(kind.promise, kind, detail, link="all links")]


def _overstatement(trials: Sequence[_Trial], link: LinkTruth, clocks: Clocks) -> str:
    """Empty if the failures agree with the stated risks."""
    risks = [trial.risk for trial in trials]
    failures, expected = sum(trial.failed for trial in trials), sum(risks)
    # The median is within one of the mean, so a smaller count is likelier than not.
    if not failures or failures < expected or (p := tail(risks, failures)) >= SIGNIFICANCE:
        return ""
    if (p := tail(risks, _independent_failures(trials, link, clocks))) >= SIGNIFICANCE:
        return ""
    return (
        f"{failures} of {len(risks)} undisturbed orders failed; "
        f"their chances predict {expected:.3g} (p = {p:.1e})"
    )


def _independent_failures(trials: Sequence[_Trial], link: LinkTruth, clocks: Clocks) -> int:
    """Those of the worst drought are one event, so they count as the failures foretold."""
    failures = sum(trial.failed for trial in trials)
    shared = _worst_drought(trials, link, clocks) if failures > 1 else []
    return failures - len(shared) + math.ceil(sum(trial.risk for trial in shared))


def _worst_drought(trials: Sequence[_Trial], link: LinkTruth, clocks: Clocks) -> list[_Trial]:
    """The most orders that waited together, and failed for luck that their risks allow for."""
    unlucky, held_up = [], []
    for trial in trials:
        verdict = trial.story.verdict
        if verdict and verdict.reason == "deadline":
            start, end = clocks.earliest(trial.story.submitted), clocks.latest(verdict.at)
            rarity = link.luck.rarity(start, end, clocks)
            if SIGNIFICANCE <= rarity <= min(trial.risk, DROUGHT):
                unlucky.append((start, end, trial))
            if rarity >= SIGNIFICANCE and trial.risk > COMMON_RISK:
                held_up.append((start, end, trial))
    queues = (each for each in _together(held_up) if _has_slow_front(each, trials, link, clocks))
    return max((*_together(unlucky), *queues), key=len, default=[])


def _together(lives: Sequence[tuple[int, int, _Trial]]) -> Iterator[list[_Trial]]:
    return ([t for start, end, t in lives if start <= at <= end] for at, _, _ in lives)


def _has_slow_front(
    queue: Sequence[_Trial], trials: Sequence[_Trial], link: LinkTruth, clocks: Clocks
) -> bool:
    """Whether they waited behind one order that was slow, though at its usual speed all would fit.

    It must need more than all of them, and so much of their time that common luck can take it all.
    """

    def work_ns(story: Story) -> float:
        assert story.terms is not None
        return need(link.physics, story.terms, link.physics.qubits).work_s * SECOND

    first = min((each.story for each in queue), key=lambda story: clocks.latest(story.submitted))
    start = clocks.latest(first.submitted)
    life_ns = clocks.earliest(first.open_until) - start
    has_attempted = link.luck.attempted(start, start + life_ns, clocks)
    for front in (each.story for each in trials if has_attempted or each.story.fulfilled):
        took_ns = clocks.latest(front.open_until) - start
        if clocks.earliest(front.submitted) <= start and took_ns > life_ns / 2:
            rest_ns = sum(work_ns(each.story) for each in queue if each.story is not front)
            if (
                max(rest_ns, SLOW_SHARE * life_ns)
                < work_ns(front)
                < min(took_ns, life_ns - rest_ns)
            ):
                return True
    return False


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
    """Whether a fault or foreign load held up the link's parts or the order's applications."""
    assert story.terms is not None
    if disruptions.outages(story.link).touch(start, end):
        return True
    drained_ns = disruptions.holdups(story.link).length_within(start, end)
    if may_wait(story) and drained_ns > BRIEF_SHARE * story.terms.deadline_ms * MS:
        return True
    if any(
        disruptions.killed(who, story.submitted, story.open_until) for who in applications(story)
    ):
        return True
    idleness, clocks = list(disruptions.imposed_idleness(story)), disruptions.clocks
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
