"""What a named start and `fresh` promise. Times are on the reference clock."""

from entlink.lab.audit.evidence.disruptions import Disruptions
from entlink.lab.audit.evidence.links import MS
from entlink.lab.audit.evidence.stories import Story
from entlink.lab.audit.report import Kind, ViolationLog

EARLY_NS, LATE_NS = 4 * MS, 50 * MS
"""A start reaches the link's clock in messages, whose delays can put it out by this much."""


def named_start(story: Story, disruptions: Disruptions) -> tuple[float, float] | None:
    """The bounds on the order's start. None if it names none, or a fault may have moved that."""
    assert story.terms is not None
    if story.terms.start_ms is None or story.acknowledged_at is None:
        return None
    clocks, start_ns = disruptions.clocks, story.terms.start_ms * MS
    soonest, latest = clocks.span(story.submitted)
    is_upset = disruptions.clock_upset_at(story) < latest + start_ns
    placing = soonest, clocks.latest(story.acknowledged_at)
    if is_upset or disruptions.unsteady(story, *placing).touch(*placing):
        return None
    return soonest + start_ns - EARLY_NS, latest + start_ns + LATE_NS


def check_start(story: Story, disruptions: Disruptions, findings: ViolationLog) -> None:
    """Promise 1: no set comes before its start, and no fresh pair is older than that."""
    assert story.terms is not None
    if story.terms.start_ms is None and not story.terms.fresh:
        return
    clocks = disruptions.clocks
    for end in story.ends:
        at = end.first_born if story.terms.fresh else end.first_handed_at
        if at is None:
            continue
        submitted = clocks.earliest(story.submitted)
        start = max(submitted, (named_start(story, disruptions) or (submitted,))[0])
        if (early_ns := start - clocks.latest(at)) > 0:
            verb = "made" if story.terms.fresh else "delivered"
            detail = f"{end.node} got a pair that was {verb} {early_ns / MS:.1f} ms too soon"
            findings.violation(Kind.BEFORE_START, detail, story.name)
