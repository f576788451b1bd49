"""Promise 5: the chances stated at admission are true."""

from collections.abc import Sequence
from itertools import pairwise

from entlink.audit.evidence.disruptions import Disruptions, applications
from entlink.audit.evidence.links import MS
from entlink.audit.evidence.stories import Story
from entlink.audit.report import Findings, Kind

SIGNIFICANCE = 1e-6
BRIEF_SHARE = 0.02
"""Applications that stand still for less of an order's deadline hardly change its chance."""


def check_chances(
    link: str, admitted: Sequence[Story], disruptions: Disruptions, findings: Findings
) -> None:
    trials: list[tuple[float, bool]] = []
    unstalled: list[tuple[float, bool]] = []
    for story in admitted:
        assert story.terms is not None and story.chance is not None
        if not story.terms.confidence <= story.chance <= 1:
            detail = f"admitted at chance {story.chance}, with confidence {story.terms.confidence}"
            findings.violation(Kind.CHANCE_BELOW_CONFIDENCE, detail, story.name)
        elif (verdict := story.verdict) and _is_fair_trial(story, verdict.at, disruptions):
            trials.append((1 - story.chance, verdict.state != "fulfilled"))
            if _is_fair_trial(story, verdict.at, disruptions, allow_stalls=False):
                unstalled.append(trials[-1])
    findings.chances_tested += len(trials)
    # A stalled order's missed hand-over is excused, so such orders would dilute the others' misses.
    if detail := _overstatement(trials) or _overstatement(unstalled):
        findings.violation(Kind.CHANCES_OVERSTATED, detail, link=link)


def _overstatement(trials: Sequence[tuple[float, bool]]) -> str:
    """Each trial is a stated risk, and whether the order failed. Empty if they agree."""
    risks = [risk for risk, _ in trials]
    failures, expected = sum(failed for _, failed in trials), sum(risks)
    # The median is within one of the mean, so a smaller count is likelier than not.
    if failures and failures >= expected and (p := tail(risks, failures)) < SIGNIFICANCE:
        return (
            f"{failures} of {len(risks)} undisturbed orders failed; "
            f"their chances predict {expected:.3g} (p = {p:.1e})"
        )
    return ""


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
