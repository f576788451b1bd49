"""What an order that asks to wait is promised. Each of its tries is audited as any order is."""

from collections import defaultdict
from itertools import pairwise

from entlink.lab.audit.evidence.disruptions import Disruptions
from entlink.lab.audit.evidence.history import History
from entlink.lab.audit.evidence.links import MS
from entlink.lab.audit.evidence.stories import EndStory, Story
from entlink.lab.audit.records import Waited
from entlink.lab.audit.report import Kind, ViolationLog

LAST_TRY_NS = 60 * MS
"""A library needs no more than this to tell its caller by the deadline."""
CLOCK_RATE_ERROR = 0.11
"""A standing order's periods are timed by the client's clock, which a daemon may slew."""
ROUNDING_NS = 2


def check_waits(seen: History, disruptions: Disruptions, findings: ViolationLog) -> None:
    lines: defaultdict[object, list[tuple[int, int, str]]] = defaultdict(list)
    for origin, call in seen.waits:
        tries = [seen.stories[name] for name in dict.fromkeys(call.tries) if name in seen.stories]
        name = call.tries[-1] if call.tries else None
        _check_times(call, origin, tries, disruptions, findings)
        admitted = [story for story in tries if story.acknowledged_at is not None]
        if len(admitted) > 1:
            detail = f"its call had already made {admitted[0].name}"
            findings.violation(Kind.SECOND_ORDER, detail, admitted[-1].name)
        if admitted and call.ending != "returned":
            if call.ending != "given_up" or admitted[-1].fulfilled:
                findings.violation(Kind.ADMITTED_AFTER_GIVING_UP, f"its call {call.ending}", name)
        elif admitted and (at := admitted[0].acknowledged_at) is not None:
            line = call.node, call.app, call.client, call.peer, call.terms
            lines[line].append((call.number, at, admitted[0].name))
    for calls in lines.values():
        for (_, at, name), (_, later_at, later) in pairwise(sorted(calls)):
            if later_at < at:
                findings.violation(Kind.LINE_JUMPED, f"it got in before {name}", later)


def _check_times(
    call: Waited, origin: int, tries: list[Story], disruptions: Disruptions, findings: ViolationLog
) -> None:
    """A call's records are all on one clock."""
    name, left_ns = call.tries[-1] if call.tries else None, call.deadline_at - call.t
    for story in tries:
        if (late_ns := story.deadline - origin - call.deadline_at) > ROUNDING_NS:
            detail = f"its deadline is {late_ns / MS:.3f} ms after that of its call"
            findings.violation(Kind.LATE_OUTCOME, detail, story.name)
    overdue = origin + call.deadline_at - LAST_TRY_NS, origin + call.t
    caller = EndStory(call.node, call.app, 0)
    if left_ns < 0 and not disruptions.freezes(caller, *overdue).touch(*overdue):
        findings.violation(Kind.LATE_OUTCOME, f"its call ended {-left_ns / MS:.3f} ms late", name)
    periods_ms = (call.terms.periods or 0) * (call.terms.period_ms or 0)
    needs_ms = periods_ms and periods_ms * 1.01 + 400
    has_time = left_ns > (needs_ms * MS + LAST_TRY_NS) * (1 + CLOCK_RATE_ERROR)
    if call.ending == "refused" and call.could_pass and has_time:
        detail = f"a refusal that could pass was raised with {left_ns / MS:.0f} ms left"
        findings.violation(Kind.GAVE_UP_EARLY, detail, name)
