"""A window lasts, leaves the reserve, and serves the orders that fit it. Limits hold for both."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from entlink.lab.audit.evidence.disruptions import Disruptions
from entlink.lab.audit.evidence.history import History
from entlink.lab.audit.evidence.links import MS, SECOND, LinkPhysics, link_between
from entlink.lab.audit.evidence.needs import need
from entlink.lab.audit.evidence.sharing import Entitlements
from entlink.lab.audit.evidence.stories import Story
from entlink.lab.audit.promises.chances import SIGNIFICANCE, binomial_tail
from entlink.lab.audit.records import Booked, WindowAsked
from entlink.lab.audit.report import Kind, ViolationLog

MAY_LOSE = 0.01
"""The part of the orders that fit a window which may be refused, or fail."""
EDGE_NS = 50 * MS
"""So near to its start or its end, an order may find a window open or closed."""
_CAUSES = {
    "no_such_link": ("unlink",),
    "too_few_qubits": ("recalibrate",),
    "hopeless": ("recalibrate",),
}
_SPELLS = {"hopeless": ("dim",), "link_dark": ("dark",)}
_SHIFTS = ("skew",)
_FOREVER = 1 << 62


class _Life(NamedTuple):
    """What its application knows of a window. The times are on the reference clock."""

    name: str
    terms: Booked
    since: int
    """When it was acknowledged."""
    starts: int
    ends: int
    sure_until: int
    """When somebody first asked to cancel it, or was told that it had ended."""
    ended_by: int


def check_windows(
    link: str,
    physics: LinkPhysics,
    rights: Entitlements,
    placed: Sequence[Story],
    seen: History,
    disruptions: Disruptions,
    findings: ViolationLog,
) -> list[tuple[int, int]]:
    """Returns the times for which windows may have held."""
    _check_limits(physics, rights, placed, disruptions, findings)
    by_name: defaultdict[str, list[WindowAsked]] = defaultdict(list)
    for origin, record in seen.windows:
        if link_between(record.node, record.peer) == link:
            by_name[record.window].append(_on_reference_clock(record, origin, disruptions))
    if not by_name:
        return []
    lives = [life for each in by_name.values() for life in _life(link, each, disruptions, findings)]
    _check_room(link, physics, rights, lives, disruptions, findings)
    for life in lives if not disruptions.has_had(link, _SHIFTS) else ():
        flow, _, id = life.name.rpartition("/")
        node, _, app = flow.partition("/")
        own = [s for s in placed if s.window == id and s.name.rpartition("/")[0] == flow]
        _, duration_ms = rights.tightest_limits((node, app))
        own = [story for story in own if not _is_too_long(story, duration_ms)]
        _check_service(physics, life, own, disruptions, findings)
    return [(max(life.starts, life.since), min(life.ends, life.ended_by)) for life in lives]


def _is_too_long(story: Story, duration_ms: float) -> bool:
    """Whether it was rightly refused for the operator's `max_duration`."""
    terms, refusal = story.terms, story.refusal
    is_for_that = refusal is not None and refusal.cause == "max_duration"
    return is_for_that and terms is not None and max(terms.deadline_ms, terms.hold_ms) > duration_ms


def _on_reference_clock(record: WindowAsked, origin: int, disruptions: Disruptions) -> WindowAsked:
    shift = disruptions.clocks.estimate(origin + record.t) - record.t
    terms = record.terms and replace(
        record.terms, starts=record.terms.starts + shift, ends=record.terms.ends + shift
    )
    return replace(record, t=record.t + shift, asked=record.asked + shift, terms=terms)


def _life(
    link: str, asked: list[WindowAsked], disruptions: Disruptions, findings: ViolationLog
) -> Iterator[_Life]:
    """Check one window's answers against each other. Its life follows, if it was acknowledged."""
    name, had = asked[0].window, [each for each in asked if each.state in ("reserved", "ended")]
    since = min([each.t for each in had], default=_FOREVER)
    ended_by = min([each.t for each in had if each.state == "ended"], default=_FOREVER)
    cancelled_at = min([each.asked for each in asked if each.verb == "cancel"], default=_FOREVER)
    first_asked = min(each.asked for each in asked)
    tries = [each.state for each in asked if each.verb == "reserve"]
    was_refused = tries.count("refused") == tries.count("asked") > 0

    def is_forgotten(since: int, at: int, *, as_ended: bool) -> bool:
        """Whether both disks were lost in between, and no store held what they had."""
        is_held = disruptions.stores.held(link, name, at, as_ended=as_ended)
        return not is_held and disruptions.may_have_forgotten(link, since, at)

    for each in asked:
        is_gone = each.state == "unknown" or (each.state, each.verb) == ("refused", "reserve")
        if is_gone and each.asked > since and each.reason not in ("id_in_use", "no_such_link"):
            if not is_forgotten(first_asked, each.t, as_ended=False):
                why = f"it was {each.state} after it was reserved"
                findings.violation(Kind.WINDOW_LOST, why, name)
        elif each.state == "reserved" and (each.asked > ended_by or each.verb == "cancel"):
            if each.verb == "cancel" or not is_forgotten(first_asked, each.t, as_ended=True):
                findings.violation(Kind.WINDOW_REVIVED, "it held after it had ended", name)
        elif each.state == "ended":
            is_due = each.reason == "cancelled" and cancelled_at < each.t
            is_due |= each.reason == "history_lost" and disruptions.may_have_forgotten(
                link, first_asked, each.t
            )
            if not (is_due or _may_end(link, each.reason or "", each.terms, disruptions)):
                findings.violation(Kind.WINDOW_LOST, f"it ended as {each.reason} in vain", name)
    if had and was_refused:
        findings.violation(Kind.WINDOW_REVIVED, "it exists, although it was refused", name)
    if len({each.terms for each in had}) > 1:
        findings.violation(Kind.WRONG_TERMS, "its terms have changed", name)
    if had and (terms := had[0].terms):
        last_seen = max([each.asked for each in had if each.state == "reserved"], default=since)
        may_end = any(_may_end(link, why, terms, disruptions) for why in _CAUSES | _SPELLS)
        sure_until = min(cancelled_at, last_seen if may_end else _FOREVER)
        if disruptions.may_have_forgotten(link, first_asked):  # It may lapse, and be reserved anew.
            held, lost_at = disruptions.stores.held, disruptions.first_forgetting(link, first_asked)
            sure_until = min(sure_until, max(lost_at, last_seen * held(link, name, lost_at)))
            if not held(link, name, max(lost_at, ended_by), as_ended=True):
                ended_by = _FOREVER
        yield _Life(name, terms, since, terms.starts, terms.ends, sure_until, ended_by)


def _may_end(link: str, reason: str, terms: Booked | None, disruptions: Disruptions) -> bool:
    """An open window outlasts a tenth of its length. A link is slow to see that a spell is over."""
    if terms and disruptions.has_had(link, _SPELLS.get(reason, ())):
        patience_ns = min(max((terms.ends - terms.starts) // 10, 10 * SECOND), 3600 * SECOND)
        is_shifted = disruptions.has_had(link, _SHIFTS)
        span = (-_FOREVER, _FOREVER) if is_shifted else (terms.starts, terms.ends)
        if disruptions.times_of(link, ("dim", "dark")).length_within(*span) >= patience_ns / 2:
            return True
    return disruptions.has_had(link, _CAUSES.get(reason, ()))


def _check_room(
    link: str,
    physics: LinkPhysics,
    rights: Entitlements,
    lives: Sequence[_Life],
    disruptions: Disruptions,
    findings: ViolationLog,
) -> None:
    """Each window is added to those that were sure to hold when it was acknowledged."""
    for life in lives if not disruptions.has_had(link, ("recalibrate", *_SHIFTS)) else ():
        node, app, _ = life.name.split("/")
        share, duration_ms = rights.limits((node, app), life.since)
        at = max(life.starts, life.since)
        if life.ends - at > duration_ms * MS + EDGE_NS:
            findings.violation(Kind.OVER_LIMIT, "it is longer than its limit", life.name)
        rivals = [k for k in lives if k.since <= life.since < k.sure_until]
        for moment in {max(k.starts, at) for k in rivals if k.starts < life.ends}:
            open = [k for k in rivals if k.starts <= moment < k.ends]
            own = [k for k in open if k.name.startswith(f"{node}/{app}/")]
            if _part(physics, own) > share + 1e-6:
                findings.violation(Kind.OVER_LIMIT, "it is beyond its share", life.name)
            qubits = sum([k.terms.qubits for k in open])
            most = 1 - rights.reserve
            if _part(physics, open) > most + 1e-6 or qubits >= most * physics.qubits + 1:
                findings.violation(Kind.OVERBOOKED, "it takes the reserve", life.name)


def _part(physics: LinkPhysics, lives: Sequence[_Life]) -> float:
    return sum([life.terms.pairs_per_s for life in lives]) / physics.pairs_per_s


def _check_service(
    physics: LinkPhysics,
    life: _Life,
    orders: Sequence[Story],
    disruptions: Disruptions,
    findings: ViolationLog,
) -> None:
    """An order fits if a link of the window's rate, with only its orders, would surely serve it."""
    part, busy_until, owed = _part(physics, [life]), 0.0, []
    for story in sorted(orders, key=lambda story: story.submitted):
        assert story.terms is not None
        at, answer = disruptions.clocks.estimate(story.submitted), story.acknowledged_at
        answered = disruptions.clocks.estimate(answer or story.open_until)
        is_closed = answered < life.starts - EDGE_NS or at > min(life.ends + EDGE_NS, life.ended_by)
        if answer is not None and is_closed:
            findings.violation(Kind.OUTSIDE_WINDOW, f"{life.name} was closed", story.name)
        if not max(life.starts + EDGE_NS, life.since) < at:
            continue
        if answered > min(life.ends - EDGE_NS, life.sure_until):
            continue
        if story.refusal and story.refusal.reason == "window_closed":
            findings.violation(Kind.WINDOW_LOST, f"{story.name} found it closed", life.name)
        work_s, sure_s = need(physics, story.terms, physics.qubits)
        begins = max(busy_until, at)
        busy_until = begins + work_s / part * SECOND
        ends = max(busy_until, begins + sure_s * SECOND)
        fits = ends <= min(at + story.terms.deadline_ms * MS, life.ends)
        fits &= story.terms.mode == "measure" or story.terms.pairs <= life.terms.qubits
        if fits and disruptions.is_calm(story) and not disruptions.withdrawn(story):
            owed.append(story)
    lost = sum(not story.was_served for story in owed)
    if binomial_tail(len(owed), MAY_LOSE, lost) < SIGNIFICANCE:
        detail = f"it did not get {lost} of the {len(owed)} orders that fitted"
        findings.violation(Kind.WINDOW_DENIED, detail, life.name)


def _check_limits(
    physics: LinkPhysics,
    rights: Entitlements,
    placed: Sequence[Story],
    disruptions: Disruptions,
    findings: ViolationLog,
) -> None:
    """An application may be one order and two seconds ahead of its share. Windows are apart."""
    busy_until: defaultdict[object, float] = defaultdict(float)
    for story in sorted(placed, key=lambda s: s.submitted) if rights.has_limits else ():
        if story.terms is None or story.acknowledged_at is None:
            continue
        who, at = (story.requester.node, story.requester.app), story.submitted
        share, duration_ms = rights.limits(who, at := disruptions.clocks.estimate(at))
        if max(story.terms.deadline_ms, story.terms.hold_ms) > duration_ms:
            findings.violation(Kind.OVER_LIMIT, "it is longer than its limit", story.name)
        if share >= 1 or story.window or physics.best_fidelity is not None:
            continue
        work_ns = story.terms.pairs * (story.terms.periods or 1) / physics.pairs_per_s * SECOND
        if story.terms.deadline_ms > 5000 or story.is_standing:
            is_over = work_ns > share * story.terms.deadline_ms * MS
        elif story.was_served and disruptions.is_calm(story):
            is_over = busy_until[who] > at + 2 * SECOND
            busy_until[who] = max(busy_until[who], at) + work_ns / share
        else:
            is_over = False
        if is_over:
            findings.violation(Kind.OVER_LIMIT, "it is beyond its share", story.name)
