"""Promise 5: an application that asks for less than its share is served, whatever others do.

An order is *owed* service if it is modest and the link has room for it, where other applications
count only for what they are entitled to. docs/audit.md gives the rule in full.
"""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from entlink.audit.evidence.disruptions import Disruptions, applications
from entlink.audit.evidence.history import Application
from entlink.audit.evidence.links import SECOND, LinkPhysics
from entlink.audit.evidence.needs import Need, need
from entlink.audit.evidence.stories import Story
from entlink.audit.promises.chances import SIGNIFICANCE, binomial_tail
from entlink.audit.report import Doubt, Findings, Kind

RESERVE = 0.25
"""Of a link's time, qubits and queue places."""
QUEUE_PLACES = 64
"""The least that a link is taken to have."""
BOOKING_S = 2.0
LONG_HOLD_MS = 100
"""An order with a longer deadline is a booking, and one with a longer hold must leave a reserve."""
SHORT_HOLD_MS = 20
"""A standing order may be unable to afford a longer one."""
HARDLY = 0.2
"""The share of its owed orders that an application may lose."""
PERIOD_S = 20
"""Each period is tested by itself too, so that a long run does not hide a lock-out."""
HICCUP_S = 2.0
"""Orders that are all lost within this time are one event."""
HINDSIGHT_S = 60
"""An order with a shorter deadline counts against its application's earlier ones too."""
NOT_ABOUT_SHARING = frozenset(
    {"not_accepting", "over_receiver_limit", "id_in_use", "too_few_qubits"}
)
"""Refusals by the applications' own doing, or for a limit that holds for everyone."""
SHORT_OF_CPU = "cpu"
"""The records cannot show whether it is true."""


@dataclass(slots=True)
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
    modest: bool = False

    @property
    def admitted(self) -> bool:
        return self.story.acknowledged_at is not None

    @property
    def counts_until(self) -> float:
        """A modest order counts for all of its time, even if it was refused: that is demand."""
        if self.modest and (self.deadline_s <= BOOKING_S or not self.admitted):
            return self.at + self.deadline_s
        return self.open_until


def check_fairness(
    link: str,
    physics: LinkPhysics,
    stories: Sequence[Story],
    disruptions: Disruptions,
    findings: Findings,
) -> None:
    """`stories` are all of the link's orders, whatever became of them."""
    claims = [_claim(story, physics, disruptions) for story in stories]
    claims.sort(key=lambda claim: claim.at)
    groups: defaultdict[tuple[str, int | None], list[_Claim]] = defaultdict(list)
    for claim in _owed(physics, claims):
        story = claim.story
        reason = story.refusal.reason if story.refusal else None
        if story.refusal and story.refusal.cause == SHORT_OF_CPU:
            findings.doubt(Doubt.BUSY_NODE)
        elif reason not in NOT_ABOUT_SHARING and disruptions.is_calm(story):
            findings.owed_orders += 1
            findings.owed_unserved += claim.unserved
            for who in (story.requester.app, "modest applications"):
                for period in (None, int(claim.at // PERIOD_S)):
                    groups[who, period].append(claim)
    p, who, owed = min(
        ((_chance_of_losses(owed), who, owed) for (who, _), owed in groups.items()),
        key=lambda found: found[0],
        default=(1, "", []),
    )
    if p < SIGNIFICANCE:
        detail = (
            f"{who} did not get {sum(claim.unserved for claim in owed)} of {len(owed)} orders that "
            f"were within an equal share, from {owed[0].at:.0f} s to {owed[-1].at:.0f} s"
        )
        findings.violation(Kind.SHARE_DENIED, detail, link=link)


class _Backlog:
    """The work that would be waiting, had it all gone to a private link of some speed."""

    def __init__(self) -> None:
        self.work_s = 0.0
        self._at = math.inf

    def has_room(self, claim: _Claim, speed: float) -> bool:
        """Whether the order would be done in time there, or at worst be second in line."""
        self.work_s, self._at = max(self.work_s - speed * abs(claim.at - self._at), 0), claim.at
        return self.work_s <= max(speed * claim.deadline_s - claim.need.work_s, claim.need.work_s)


def _owed(link: LinkPhysics, claims: Sequence[_Claim]) -> Iterator[_Claim]:
    asked = {claim.who: _Backlog() for claim in claims}
    floods_later = _floods_later(claims, min(RESERVE, 1 / max(len(asked), 1)))
    admitted = _Backlog()
    active: list[_Claim] = []
    for index, claim in enumerate(claims):
        assert claim.story.terms is not None
        active = [each for each in active if max(each.counts_until, each.held[1]) > claim.at]
        queue = [each for each in active if each.admitted and each.open_until > claim.at]
        claim.need = need(link, claim.story.terms, _free_qubits(link, claim, active))
        share = _share(claim, queue, len(asked))
        within_share = asked[claim.who].has_room(claim, share) and not floods_later[index]
        link_is_idle = admitted.has_room(claim, RESERVE)
        claim.modest = (
            (within_share or link_is_idle)
            and claim.need.work_s <= RESERVE * max(claim.deadline_s, 1)
            and sum(each.who == claim.who for each in queue) < share * QUEUE_PLACES
        )
        if claim.modest:
            ahead = [each for each in active if each.modest and each.counts_until > claim.at]
            if _fits_behind(claim, [*ahead, *_racing(claims, index)], queue):
                yield claim
        asked[claim.who].work_s += claim.need.work_s
        admitted.work_s += claim.admitted * claim.need.work_s
        if claim.admitted or (claim.modest and within_share):
            active.append(claim)


def _floods_later(claims: Sequence[_Claim], share: float) -> list[bool]:
    """The same backlog with time reversed, by which a flood's first orders are part of it."""
    asked: defaultdict[Application, _Backlog] = defaultdict(_Backlog)
    floods = []
    for claim in reversed(claims):
        floods.append(not asked[claim.who].has_room(claim, share))
        if claim.deadline_s <= HINDSIGHT_S:
            asked[claim.who].work_s += claim.need.work_s
    return floods[::-1]


def _fits_behind(claim: _Claim, ahead: Sequence[_Claim], queue: Sequence[_Claim]) -> bool:
    """An order with a longer deadline need only keep its pace meanwhile.

    A standing order's turns go first. They leave the reserve, but a set may need a longer gap.
    """
    assert claim.story.terms is not None
    terms, speed, wait_s = claim.story.terms, 1.0, 0.0
    for each in queue:
        if (standing := each.story.terms) and standing.period_ms and standing.periods:
            turn_s = 2 * each.need.work_s / standing.periods
            speed -= turn_s * 1000 / standing.period_ms
            wait_s += turn_s
    if wait_s and terms.mode == "keep" and (terms.pairs > 1 or terms.hold_ms > SHORT_HOLD_MS):
        return False
    speed = max(speed, RESERVE * (1 - RESERVE))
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


def _share(claim: _Claim, queue: Sequence[_Claim], applications: int) -> float:
    """An equal part of the link, or of what others' large bookings leave. At most the reserve."""
    bookings = [
        each
        for each in queue
        if not each.modest and each.deadline_s > BOOKING_S and each.who != claim.who
    ]
    left = max(1 - sum(each.need.work_s / each.deadline_s for each in bookings), RESERVE)
    others = applications - len({each.who for each in bookings})
    return min(RESERVE, 1 / applications, left / others)


def _free_qubits(link: LinkPhysics, claim: _Claim, active: Sequence[_Claim]) -> int:
    """On average until its deadline. Immodest holders are taken to leave the reserve."""
    assert claim.story.terms is not None
    held = {False: 0.0, True: 0.0}
    for each in active:
        start, end, qubits = each.held
        overlap_s = min(end, claim.at + claim.deadline_s) - max(start, claim.at)
        if overlap_s > 0:
            held[each.modest or each.who == claim.who] += qubits * overlap_s / claim.deadline_s
    reserve = int(RESERVE * link.qubits)
    if claim.story.terms.hold_ms > LONG_HOLD_MS:
        held[False] = link.qubits
    return round(max(link.qubits - held[False], reserve) - held[True])


def _claim(story: Story, link: LinkPhysics, disruptions: Disruptions) -> _Claim:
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
        not (story.fulfilled or disruptions.withdrawn(story)),
        held,
        need(link, story.terms, link.qubits),
    )


def _chance_of_losses(owed: Sequence[_Claim]) -> float:
    """Of losing this many or more, if each order is lost with the chance `HARDLY`."""
    lost = [claim.at for claim in owed if claim.unserved]
    if not lost or lost[-1] - lost[0] <= HICCUP_S:
        return 1.0
    return binomial_tail(len(owed), HARDLY, len(lost))
