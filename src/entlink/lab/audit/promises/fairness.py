"""Promise 5: an application that asks for less than its share is served, whatever others do.

An order is *owed* service if it is modest and the link has room for it, where other applications
count only for what they are entitled to. docs/audit.md gives the rule.
"""

import math
from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass

from entlink.lab.audit.evidence.disruptions import Disruptions, applications
from entlink.lab.audit.evidence.faults import ORDINARY_SYNC_MS, hinders_beyond_disks
from entlink.lab.audit.evidence.history import Application
from entlink.lab.audit.evidence.links import SECOND, LinkPhysics, link_between
from entlink.lab.audit.evidence.needs import Need, need, slow_disks_s
from entlink.lab.audit.evidence.sharing import Entitlements
from entlink.lab.audit.evidence.stories import Story
from entlink.lab.audit.promises.chances import SIGNIFICANCE, binomial_tail
from entlink.lab.audit.records import Asked, WindowAsked
from entlink.lab.audit.report import Doubt, Kind, ViolationLog

LIGHT = 0.25
"""No application is owed more of a link than this, as orders that come by chance would meet."""
QUEUE_PLACES = 128
BOOKING_S = 2.0
LONG_HOLD_MS = 100
"""An order with a longer deadline is a booking, and one with a longer hold must leave a reserve."""
HARDLY, AMONG_EQUALS = 0.1, 0.2
"""The share of its owed orders that an application may lose, and if other modest ones are ahead."""
PERIOD_S = 20
"""Each period is tested by itself too, so that a long run does not hide a lock-out."""
HICCUP_S = 1.0
"""Orders that are all lost within this time are one event."""
BURST_S = 0.002
"""So are the failures of the worst burst, placed within this time. Each refusal is a choice."""
HINDSIGHT_S = 60
"""An order with a shorter deadline counts against its application's earlier ones too."""
NOT_ABOUT_SHARING = frozenset(
    {"not_accepting", "over_receiver_limit", "id_in_use", "too_few_qubits"}
)
"""Refusals by the applications' own doing, or for a limit that holds for everyone."""
SHORT_OF_CPU = "cpu"
"""It is an excuse only if other work was measured to fill an end's CPUs, within `CPU_SPAN_S`."""
CPU_SPAN_S, CPU_FACTOR = 3.0, 2
"""It is no excuse if another got so many times the orders that this one asked for, that near."""
FLOOD_SPAN_S, FLOOD_FACTOR = 3.0, 2
"""An application floods if, within this span, it gets over its share or asks for this multiple."""
LIMIT_FACTOR, CLAIM_S, HOARD_MS = 2, 5.0, 500
"""A link may count work and qubits so many times over. Longer orders and holds claim a part."""
PROOF_ORDERS = 20
"""Disks alone rule out no terms on which the link has served another application this often."""


@dataclass(slots=True, eq=False)
class _Claim:
    """An order, with its times in seconds from the run's start."""

    story: Story
    who: Application
    at: float
    deadline_s: float
    answered: float
    open_until: float
    unserved: bool
    held: tuple[float, float, float]
    """From when and until when its applications held qubits, and how many on average."""
    need: Need
    """Of the whole link at first, and then of the qubits that it finds free."""
    weights: tuple[float, float]
    """Its application's least and greatest."""
    added_sync_ms: float
    modest: bool = False
    is_first: bool = False
    """Of the modest orders."""
    is_entitled: bool | None = None
    """Whether its application was no flood at that time. It is worked out only if needed."""
    is_near_limit: bool = False
    """Whether its application may have reached its `max_share`."""

    @property
    def admitted(self) -> bool:
        """An order that reached its receiver had a place, even if its answer came too late."""
        story = self.story
        was_announced = bool(story.receiver and story.receiver.incoming) and not story.refusal
        return story.acknowledged_at is not None or was_announced

    @property
    def counts_until(self) -> float:
        """A modest order counts for all of its time, even if it was refused: that is demand."""
        if self.modest and (self.deadline_s <= BOOKING_S or not self.admitted):
            return self.at + self.deadline_s
        return self.open_until


def check_fairness(
    link: str,
    physics: LinkPhysics,
    rights: Entitlements,
    stories: Sequence[Story],
    windows: Iterable[WindowAsked],
    reserved: Iterable[tuple[int, int]],
    disruptions: Disruptions,
    findings: ViolationLog,
) -> None:
    """`stories` are all of the link's orders, whatever became of them. Windows were `reserved`."""
    claims = [_claim(story, physics, rights, disruptions) for story in stories]
    claims.sort(key=lambda claim: claim.at)
    if rights.has_limits:
        here = [each for each in windows if link_between(each.node, each.peer) == link]
        _mark_near_limits(physics, rights, claims, here)
    answers_s = sorted(each.answered - each.at for each in claims if each.story.acknowledged_at)
    quick_s = answers_s[len(answers_s) // 4] if answers_s else None
    sync_s = disruptions.machines.save_s(link, quick_s)
    groups: defaultdict[tuple[str, int | None], list[_Claim]] = defaultdict(list)
    spans = [[(at - disruptions.started) / SECOND for at in span] for span in reserved]
    for claim in _owed(physics, rights.reserve, claims, spans, sync_s):
        story = claim.story
        reason = story.refusal.reason if story.refusal else None
        if _met_its_own_bounds(claim, rights):
            continue
        if (is_shed := _is_rightly_shed(claim, claims, disruptions)) is None:
            findings.doubt(Doubt.BUSY_NODE)
        elif not is_shed and reason not in NOT_ABOUT_SHARING and _is_unhindered(claim, disruptions):
            findings.owed_orders += 1
            findings.owed_unserved += claim.unserved
            for who in (story.requester.app, "modest applications"):
                for period in (None, int(claim.at // PERIOD_S)):
                    groups[who, period].append(claim)
    p, who, owed = min(
        (
            (_chance_of_losses(some, risk), who, some)
            for (who, _), owed in groups.items()
            for some, risk in ((owed, AMONG_EQUALS), ([c for c in owed if c.is_first], HARDLY))
        ),
        key=lambda found: found[0],
        default=(1, "", []),
    )
    if p < SIGNIFICANCE:
        detail = (
            f"{who} did not get {sum(claim.unserved for claim in owed)} of {len(owed)} orders that "
            f"were within its share, from {owed[0].at:.0f} s to {owed[-1].at:.0f} s"
        )
        findings.violation(Kind.SHARE_DENIED, detail, link=link)


def _is_unhindered(claim: _Claim, disruptions: Disruptions) -> bool:
    """An ordinary slow disk excuses nothing, since the order's need allows for it."""
    is_ordinary = claim.added_sync_ms <= ORDINARY_SYNC_MS
    return is_ordinary and disruptions.is_calm(claim.story, hinders_beyond_disks)


def _met_its_own_bounds(claim: _Claim, rights: Entitlements) -> bool:
    """Whether it was refused for a window that it named, or a limit that it may have reached."""
    refusal, terms = claim.story.refusal, claim.story.terms
    if refusal is None or terms is None:
        return False
    _, duration_ms = rights.tightest_limits(claim.who)
    if refusal.cause == "max_duration":
        return max(terms.deadline_ms, terms.hold_ms) > duration_ms
    if refusal.cause == "max_share":
        return claim.is_near_limit
    return refusal.reason == "window_closed" and bool(claim.story.window)


def _near(claim: _Claim, claims: Sequence[_Claim], span_s: float) -> Sequence[_Claim]:
    first, last = (
        bisect(claims, claim.at + s, key=lambda each: each.at) for s in (-span_s, span_s)
    )
    return claims[first:last]


def _is_entitled(claim: _Claim, claims: Sequence[_Claim], weight: float) -> bool:
    """An application that uses just its share has bunches too, which are not modest."""
    if claim.is_entitled is None:
        own = [each for each in _near(claim, claims, FLOOD_SPAN_S) if each.who == claim.who]
        share_s = min(claim.weights[0] / weight, LIGHT) * (own[-1].at - own[0].at)
        claim.is_entitled = (
            sum(each.need.work_s for each in own) <= FLOOD_FACTOR * share_s
            and sum(each.need.work_s for each in own if each.admitted) <= share_s
        )
    return claim.is_entitled


def _is_rightly_shed(
    claim: _Claim, claims: Sequence[_Claim], disruptions: Disruptions
) -> bool | None:
    """Whether it was refused for a true lack of CPU. None if the records cannot tell."""
    story = claim.story
    if not (story.refusal and story.refusal.cause == SHORT_OF_CPU) or _is_passed(claim, claims):
        return False
    at = disruptions.clocks.estimate(story.submitted)
    return disruptions.machines.lacked_cpu(story.link, at, round(CPU_SPAN_S * SECOND))


def _is_passed(claim: _Claim, claims: Sequence[_Claim]) -> bool:
    """Whether the machine served a heavier user of the link meanwhile."""
    asked, got = 0.0, defaultdict[Application, float](float)
    for each in _near(claim, claims, CPU_SPAN_S):
        if each.who == claim.who:
            asked += 1 / each.weights[0]
        elif each.admitted:
            got[each.who] += 1 / each.weights[1]
    return max(got.values(), default=0) > CPU_FACTOR * asked


class _Backlog:
    """The work that would be waiting, had it all gone to a private link of some speed."""

    def __init__(self) -> None:
        self.work_s = 0.0
        self._at = math.inf

    def drain(self, at: float, speed: float) -> None:
        self.work_s = self.work_s and max(self.work_s - speed * abs(at - self._at), 0)
        self._at = at

    def has_room(self, claim: _Claim, speed: float) -> bool:
        """Whether the order would be done in time there, or at worst be second in line."""
        self.drain(claim.at, speed)
        return self.work_s <= max(speed * claim.deadline_s - claim.need.work_s, claim.need.work_s)


def _mark_near_limits(
    link: LinkPhysics,
    rights: Entitlements,
    claims: Sequence[_Claim],
    windows: Sequence[WindowAsked],
) -> None:
    """Windows and long orders claim a part. Other work may be a second behind on what is left."""

    def part(claim: _Claim) -> float:
        terms = claim.story.terms
        assert terms is not None
        time = (claim.deadline_s > CLAIM_S) * claim.need.work_s / claim.deadline_s
        if terms.periods and terms.period_ms:  # A turn has room for a slow set.
            time = 2 * claim.need.work_s / terms.periods * 1000 / terms.period_ms
        return max(time, (terms.hold_ms > HOARD_MS) * terms.pairs / link.qubits)

    for who in {claim.who for claim in claims}:
        if (share := rights.tightest_limits(who)[0]) >= 1:
            continue
        booked = {k.terms for k in windows if k.terms and k.window.startswith("/".join((*who, "")))}
        reserved = [max(k.pairs_per_s / link.pairs_per_s, k.qubits / link.qubits) for k in booked]
        backlog, lasting = _Backlog(), list[_Claim]()
        for claim in (each for each in claims if each.who == who):
            ended = [each for each in lasting if max(each.open_until, each.held[1]) < claim.at]
            lasting = [each for each in lasting if each not in ended]
            speed = share / LIMIT_FACTOR - sum([*reserved, *map(part, lasting)])
            backlog.drain(claim.at, max(speed, 0))
            for each in ended:  # It may have run ahead of its claim.
                early_s = max(each.at + each.deadline_s - each.open_until, 0)
                backlog.work_s += each.need.work_s * early_s / each.deadline_s
            claim.is_near_limit = max(backlog.work_s, part(claim)) >= speed
            if claim.admitted and part(claim):
                lasting.append(claim)
            backlog.work_s += (claim.admitted and claim.deadline_s <= CLAIM_S) * claim.need.work_s


def _owed(
    link: LinkPhysics,
    reserve: float,
    claims: Sequence[_Claim],
    reserved: Sequence[Sequence[float]],
    sync_s: float,
) -> Iterator[_Claim]:
    asked = {claim.who: _Backlog() for claim in claims}
    weight = sum({claim.who: claim.weights[1] for claim in claims}.values())
    floods_later = _floods_later(claims, weight)
    admitted = _Backlog()
    active: list[_Claim] = []
    often_served = _often_served(claims)
    for index, claim in enumerate(claims):
        assert claim.story.terms is not None
        active = [each for each in active if max(each.counts_until, each.held[1]) > claim.at]
        queue = [each for each in active if each.admitted and each.open_until > claim.at]
        claim.need = need(link, claim.story.terms, _free_qubits(link, reserve, claim, active))
        left = _left(claim, queue, reserve)
        share = _share(claim, queue, weight, left)
        within_share = asked[claim.who].has_room(claim, share) and not floods_later[index]
        link_is_idle = admitted.has_room(claim, min(left, LIGHT))
        if claim.deadline_s > BOOKING_S:  # To such an order, a window is another booking.
            ends = claim.at + claim.deadline_s
            link_is_idle &= all(
                max(since, claim.at) >= min(until, ends) for since, until in reserved
            )
        claim.modest = (
            (within_share or link_is_idle)
            and claim.need.work_s <= min(left, LIGHT) * max(claim.deadline_s, 1)
            and sum(each.who == claim.who for each in queue) < share * QUEUE_PLACES
        )
        if claim.modest:
            ahead = [each for each in active if each.modest and each.counts_until > claim.at]
            claim.is_first = not ahead
            ahead += [e for e in queue if not e.modest and _is_entitled(e, claims, weight)]
            ahead += _racing(claims, index)
            disks_s = slow_disks_s(claim.story.terms, sync_s + claim.added_sync_ms / 1000)
            is_untried = often_served[claim.story.terms] <= {claim.who[1]}
            if disks_s and (ahead or is_untried or claim.added_sync_ms):
                claim.need = Need(claim.need.work_s, claim.need.sure_s + disks_s)
            if _fits_behind(claim, ahead, queue, reserve):
                yield claim
        asked[claim.who].work_s += claim.need.work_s
        admitted.work_s += claim.admitted * claim.need.work_s
        if claim.admitted or (claim.modest and within_share):
            active.append(claim)


def _often_served(claims: Sequence[_Claim]) -> defaultdict[Asked | None, set[str]]:
    """By terms, the names of the applications that have had many such orders served."""
    stories = (claim.story for claim in claims if claim.story.was_served)
    names = defaultdict[Asked | None, set[str]](set)
    for (terms, app), count in Counter((s.terms, s.requester.app) for s in stories).items():
        if count >= PROOF_ORDERS:
            names[terms].add(app)
    return names


def _floods_later(claims: Sequence[_Claim], weight: float) -> list[bool]:
    """The same backlog with time reversed, by which a flood's first orders are part of it."""
    asked: defaultdict[Application, _Backlog] = defaultdict(_Backlog)
    floods = []
    for claim in reversed(claims):
        share = min(claim.weights[0] / weight, LIGHT)
        floods.append(not asked[claim.who].has_room(claim, share))
        if claim.deadline_s <= HINDSIGHT_S:
            asked[claim.who].work_s += claim.need.work_s
    return floods[::-1]


def _fits_behind(
    claim: _Claim, ahead: Sequence[_Claim], queue: Sequence[_Claim], reserve: float
) -> bool:
    """An order with a longer deadline need only keep its pace meanwhile.

    A standing order's turns go first. They leave the reserve.
    """
    speed, wait_s = 1.0, 0.0
    for each in queue:
        if (standing := each.story.terms) and standing.period_ms and standing.periods:
            turn_s = 2 * each.need.work_s / standing.periods
            speed -= turn_s * 1000 / standing.period_ms
            wait_s += turn_s
    speed = max(speed, reserve * (1 - reserve))
    wait_s += sum(each.need.work_s * min(claim.deadline_s / each.deadline_s, 1) for each in ahead)
    return len(ahead) < QUEUE_PLACES and wait_s + claim.need.sure_s <= speed * claim.deadline_s


def _racing(claims: Sequence[_Claim], index: int) -> Iterator[_Claim]:
    """Orders that were placed later, and admitted before this one was answered."""
    answered = claims[index].answered
    for later in range(index + 1, len(claims)):
        if claims[later].at > answered:
            return
        if claims[later].admitted:
            yield claims[later]


def _bookings(claim: _Claim, queue: Sequence[_Claim]) -> list[_Claim]:
    return [e for e in queue if not e.modest and e.deadline_s > BOOKING_S and e.who != claim.who]


def _left(claim: _Claim, queue: Sequence[_Claim], reserve: float) -> float:
    """Of the link's time, by others' large bookings."""
    booked = sum(each.need.work_s / each.deadline_s for each in _bookings(claim, queue))
    return max(1 - booked, reserve)


def _share(claim: _Claim, queue: Sequence[_Claim], weight: float, left: float) -> float:
    """Its part of the link by `weight`, or of what is `left` among those that have not booked."""
    own, booked = claim.weights[0], {e.who: e.weights[1] for e in _bookings(claim, queue)}
    return min(LIGHT, own / weight, left * own / max(weight - sum(booked.values()), own))


def _free_qubits(link: LinkPhysics, reserve: float, claim: _Claim, active: Sequence[_Claim]) -> int:
    """On average until its deadline. Immodest holders are taken to leave the reserve."""
    assert claim.story.terms is not None
    held = {False: 0.0, True: 0.0}
    for each in active:
        start, end, qubits = each.held
        overlap_s = min(end, claim.at + claim.deadline_s) - max(start, claim.at)
        if overlap_s > 0:
            held[each.modest or each.who == claim.who] += qubits * overlap_s / claim.deadline_s
    kept = int(reserve * link.qubits)
    if claim.story.terms.hold_ms > LONG_HOLD_MS:
        held[False] = link.qubits
    return round(max(link.qubits - held[False], kept) - held[True])


def _claim(
    story: Story, link: LinkPhysics, rights: Entitlements, disruptions: Disruptions
) -> _Claim:
    def seconds(stamp: int) -> float:
        return (disruptions.clocks.earliest(stamp) - disruptions.started) / SECOND

    assert story.terms is not None
    at, hold_s, end = seconds(story.submitted), story.terms.hold_ms / 1000, story.requester
    held = at, at, 0.0
    if story.terms.mode == "keep" and hold_s and end.first_handed_at and end.last_handed_at:
        first, last = seconds(end.first_handed_at), seconds(end.last_handed_at) + hold_s
        held = first, last, len(end.reported) * hold_s / max(last - first, hold_s)
    answered = story.refusal.at if story.refusal else story.acknowledged_at or story.submitted
    return _Claim(
        story,
        applications(story)[0],
        at,
        story.terms.deadline_ms / 1000,
        seconds(answered),
        seconds(story.open_until),
        not (story.was_served or disruptions.withdrawn(story)),
        held,
        need(link, story.terms, link.qubits),
        rights.weights(applications(story)[0]),
        disruptions.added_sync_ms(story),
    )


def _chance_of_losses(owed: Sequence[_Claim], risk: float) -> float:
    """Of losing this many or more, if each order is lost with the chance `risk`."""
    lost = [claim.at for claim in owed if claim.unserved]
    if not lost or lost[-1] - lost[0] <= HICCUP_S:
        return 1.0
    failed = [claim.at for claim in owed if claim.unserved and claim.admitted]
    bursts = (bisect(failed, at + BURST_S) - first for first, at in enumerate(failed))
    repeats = max(bursts, default=1) - 1
    return binomial_tail(len(owed) - repeats, risk, len(lost) - repeats)
