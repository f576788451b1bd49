"""A drained link admits no order, and makes no pair once the orders that cannot wait are over."""

from collections.abc import Sequence

from entlink.lab.audit.evidence.disruptions import Disruptions
from entlink.lab.audit.evidence.fault_times import RECOVERY_NS
from entlink.lab.audit.evidence.links import MS
from entlink.lab.audit.evidence.stories import Story
from entlink.lab.audit.evidence.truth import LinkTruth
from entlink.lab.audit.promises.progress import BOOKING_NS
from entlink.lab.audit.report import Kind, ViolationLog


def may_wait(story: Story) -> bool:
    """Whether a drain may hold the order up. It must let any other finish."""
    assert story.terms is not None
    is_long = story.terms.deadline_ms * MS > BOOKING_NS
    return story.is_standing or (story.terms.mode == "measure" and is_long)


def check_drains(
    name: str,
    link: LinkTruth,
    placed: Sequence[Story],
    disruptions: Disruptions,
    findings: ViolationLog,
) -> None:
    clocks = disruptions.clocks
    for start, end in disruptions.drains(name):
        known_by = rests_by = start + RECOVERY_NS
        for story in placed:
            if clocks.earliest(story.submitted) < known_by:
                if not may_wait(story):
                    # The nodes may go on serving an order that its client has given up.
                    over = story.open_until if story.fulfilled else story.deadline
                    rests_by = max(rests_by, clocks.latest(over) + RECOVERY_NS)
            elif story.acknowledged_at is not None and clocks.latest(story.acknowledged_at) < end:
                detail = f"it was admitted while {name} was drained"
                findings.violation(Kind.SERVED_WHILE_DRAINED, detail, story.name)
        made = [origin + born for origin, births in link.births.items() for born in births]
        made += (first for first, _, _ in link.batches)
        if any(rests_by < clocks.earliest(at) and clocks.latest(at) < end for at in made):
            findings.violation(Kind.SERVED_WHILE_DRAINED, f"{name} made pairs while it was drained")
