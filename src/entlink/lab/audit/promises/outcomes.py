"""Promise 3: one outcome, by the deadline, that nothing contradicts."""

from itertools import pairwise

from entlink.lab.audit.evidence.clocks import FOREVER
from entlink.lab.audit.evidence.disruptions import Disruptions, applications
from entlink.lab.audit.evidence.links import MS, SECOND
from entlink.lab.audit.evidence.stories import Story, Told
from entlink.lab.audit.promises.tickets import may_be_in_doubt
from entlink.lab.audit.report import Doubt, Kind, ViolationLog

THAW_NS = 5 * MS
"""The most running time that a thawed process gets to tell an overdue outcome."""
QUEUED_NS, MOST_QUEUED_NS = MS // 20, MS // 5
"""Each outcome or refusal that had to go first leaves so much in doubt, or more on a slow CPU."""
SEEMS_LOST_NS = 2_800 * MS
"""A disconnected client seems lost when frozen for 3 s, less the time to redial."""
REDIAL_NS = 99 * MS
"""A client that runs for no longer between its freezes may not have dialled yet."""
SEEMS_LOST_UNSEEN_NS = 59 * SECOND
"""So does one that a restarted node has yet to hear from. One that is connected never does."""
HOLDER_GRACE_NS = 3 * SECOND
"""How long a node waits for a holder that has hung up, before it says `unconfirmed`."""
SILENT_HOLDER_NS = 60 * SECOND
"""How long it waits, from the deadline or its own restart, for one that it did not see go."""
RESTART_NS = 1 * SECOND
"""The time that a node gets to start and catch up after a fault."""
PEER_RETURN_NS = 14 * SECOND
"""How long a receiver's node waits at least for a requester's node that has left the network."""
OVERDUE_NS = 7 * SECOND
"""A node that knows an order's deadline does not say `running` so long after it."""
WIDEST_MARGIN_NS = 50 * MS
"""A client that has heard nothing gives up at most this long before the deadline."""
RECORDING_LAG_NS = 2 * SECOND
"""A killed application may take this much of its latest records with it."""


def check_outcome(story: Story, disruptions: Disruptions, findings: ViolationLog) -> None:
    """Needs `story.shared`, so it runs after the comparison of the ends."""
    reports = [told for end in story.ends for told in end.outcomes]
    reports += (lookup.answer for lookup in story.lookups)
    _check_punctual(story, disruptions, findings)
    _check_single(story, reports, disruptions, findings)
    _check_handovers(story, disruptions, findings)
    _check_fulfilment(story, reports, disruptions, findings)
    _check_remembered(story, reports, disruptions, findings)
    _check_receiver_told(story, disruptions, findings)
    _check_not_left_running(story, disruptions, findings)


def check_unsubmitted(story: Story, disruptions: Disruptions, findings: ViolationLog) -> None:
    """An order that was spoken of, but whose submission is not on record."""
    seen = any(end.reported or end.outcomes or end.incoming for end in story.ends)
    if not seen and all(lookup.answer.state != "fulfilled" for lookup in story.lookups):
        return
    if disruptions.ever_killed((story.requester.node, story.requester.app)):
        findings.doubt(Doubt.ORDER_RECORDS)
    else:
        findings.violation(Kind.UNKNOWN_ORDER, "nobody submitted it", story.name)


def _check_punctual(story: Story, disruptions: Disruptions, findings: ViolationLog) -> None:
    verdict, end, clocks = story.verdict, story.requester, disruptions.clocks
    if verdict is not None and clocks.elapsed(story.deadline, verdict.at)[1] <= 0:
        return
    who = end.node, end.app
    held_since = story.submitted if end.resumed_at is None else end.resumed_at
    if clocks.elapsed(story.deadline, held_since)[0] > 0:
        return  # no client held the order at its deadline
    if disruptions.killed(who, held_since, story.deadline):
        return
    if verdict is None and end.resumed_at is not None and _looked_up_ending(story):
        return  # it had ended before the new client could take it over
    if verdict is None:
        watched_until = disruptions.ended
        if (killed_at := disruptions.first_kill(who, held_since)) is not None:
            watched_until = min(watched_until, killed_at - RECORDING_LAG_NS)
        overdue_ns = watched_until - clocks.latest(story.deadline)
        if overdue_ns <= 0 or _was_frozen(story, overdue_ns, disruptions, or_doubtful=True):
            findings.doubt(Doubt.OUTCOME)
        else:
            findings.violation(Kind.NO_OUTCOME, "the requester learnt no outcome", story.name)
        return
    late_ns = clocks.elapsed(story.deadline, verdict.at)[0]
    if late_ns > 0 and _was_frozen(story, late_ns, disruptions, or_doubtful=False):
        findings.late_while_frozen += 1
    elif late_ns <= 0 or _was_frozen(story, late_ns, disruptions, or_doubtful=True):
        findings.doubt(Doubt.TIMING)
    else:
        detail = f"{verdict.state} came {late_ns / MS:.3f} ms after the deadline"
        findings.violation(Kind.LATE_OUTCOME, detail, story.name)


def _looked_up_ending(story: Story) -> bool:
    return any(
        (lookup.node, lookup.app) == applications(story)[0]
        and lookup.answer.state in ("fulfilled", "failed", "unconfirmed")
        for lookup in story.lookups
    )


def _was_frozen(story: Story, late_ns: int, disruptions: Disruptions, *, or_doubtful: bool) -> bool:
    """Whether a freeze accounts for this much time after the deadline."""
    queued_ns = min(max(disruptions.machines.chore_ns, QUEUED_NS), MOST_QUEUED_NS)
    thaw_ns = THAW_NS + (story.verdict.behind * queued_ns if story.verdict and or_doubtful else 0)
    start, until = story.deadline - thaw_ns, story.deadline + late_ns
    freezes = disruptions.freezes(story.requester, start, until, or_doubtful=or_doubtful)
    running_ns = late_ns - freezes.length_within(story.deadline, until)
    return running_ns <= min(thaw_ns, freezes.length_within(start, until))


def _check_single(
    story: Story, reports: list[Told], disruptions: Disruptions, findings: ViolationLog
) -> None:
    who, outcomes = applications(story)[0], story.requester.outcomes
    for earlier, later in pairwise(outcomes):
        if not disruptions.killed(who, earlier.at, later.at):
            detail = f"the requester learnt {earlier.state}, then {later.state}"
            findings.violation(Kind.TWO_OUTCOMES, detail, story.name)
    states = {told.state for told in reports}
    if "fulfilled" in states and "failed" in states:
        findings.violation(Kind.CONTRADICTION, "reported both fulfilled and failed", story.name)
    if story.refusal and (story.acknowledged_at is not None or "fulfilled" in states):
        findings.violation(Kind.CONTRADICTION, "refused, but admitted too", story.name)
    for told in reports:
        if told.state == "failed" and not told.reason:
            findings.violation(Kind.NO_REASON, "failed without a reason", story.name)
        elif told.state == "unconfirmed" and not (
            _holder_seemed_lost(story, told.at, disruptions)
            or disruptions.history_lost(story, told.at)
            or _was_told_before(story, told, disruptions)
        ):
            detail = "reported unconfirmed, though the requesting client was not lost"
            findings.violation(Kind.NEEDLESS_UNCONFIRMED, detail, story.name)
        elif told.state == "unconfirmed" and _is_hasty(story, told, disruptions):
            detail = "reported unconfirmed before its deadline"
            findings.violation(Kind.NEEDLESS_UNCONFIRMED, detail, story.name)


def _was_told_before(story: Story, told: Told, disruptions: Disruptions) -> bool:
    """Whether the nodes have forgotten an outcome that an earlier client of the receiver got."""
    outcomes = story.receiver.outcomes if story.receiver else ()
    if told.reason != "forgotten" or not any(each is told for each in outcomes):
        return False
    return any(
        each.state != "unconfirmed" and disruptions.killed(applications(story)[1], each.at, told.at)
        for each in outcomes
    )


def _is_hasty(story: Story, told: Told, disruptions: Disruptions) -> bool:
    """A client need not wait once its order is unknown, or if it came too late to take it over."""
    is_resumed = story.requester.resumed_at is not None
    is_own = any(a.answer is told and a.node == story.requester.node for a in story.lookups)
    margin_ns = WIDEST_MARGIN_NS if is_resumed and is_own else 0
    is_early = disruptions.clocks.elapsed(story.deadline, told.at)[1] < -margin_ns
    if not is_early or told.reason in ("history_lost", "forgotten"):
        return False
    has_heir = is_resumed and disruptions.disks_may_be_old(story)
    return not (has_heir and _was_sealed_or_stopped(story, told.at, disruptions))


def _was_sealed_or_stopped(story: Story, by: int, disruptions: Disruptions) -> bool:
    """Whether, by that stamp, the order may have had an outcome that the disks now lack."""
    assert story.terms is not None
    if periods := story.terms.periods:
        reports = (each for end in story.ends for each in end.periods or ())
        endings = [each.at for each in reports if each.end >= periods]
    else:
        is_full = all(len(end.handed()) + end.unrecorded >= story.terms.pairs for end in story.ends)
        endings = [story.requester.last_handed_at or story.submitted] if is_full else []
    endings += filter(None, [story.cancelled_at])
    endings += (told.at for end in story.ends for told in end.outcomes if told.state == "failed")
    has_ended = any(disruptions.clocks.elapsed(at, by)[1] >= 0 for at in endings)
    is_removed = disruptions.first_removal(story, by) < FOREVER
    return has_ended or is_removed or disruptions.history_lost(story, by)


def _holder_seemed_lost(story: Story, until: int, disruptions: Disruptions) -> bool:
    if disruptions.requesters_node_left(story, until, PEER_RETURN_NS):
        return True
    if disruptions.killed(applications(story)[0], story.submitted, until):
        return True
    freezes = disruptions.freezes(story.requester, story.submitted, until)
    longest_ns = max((end - start for start, end in freezes), default=0)
    if disruptions.requester_cut_off(story):
        frozen_ns = (freezes.length_within(at, at + SEEMS_LOST_NS + REDIAL_NS) for at, _ in freezes)
        return max(frozen_ns, default=0) >= SEEMS_LOST_NS
    return disruptions.requesters_node_restarted(story) and longest_ns >= SEEMS_LOST_UNSEEN_NS


def _check_handovers(story: Story, disruptions: Disruptions, findings: ViolationLog) -> None:
    assert story.terms is not None
    requester = story.requester
    if story.refusal and any(end.modes for end in story.ends):
        detail = "it was refused, but pairs were handed over"
        findings.violation(Kind.UNACKNOWLEDGED_HANDOVER, detail, story.name)
    elif requester.first_handed_at is not None:
        # Taking an order over is an acknowledgement too: the node says that it is running.
        held_at = requester.resumed_at if story.acknowledged_at is None else story.acknowledged_at
        if held_at is None or disruptions.clocks.elapsed(held_at, requester.first_handed_at)[1] < 0:
            detail = "the requester got pairs before any acknowledgement"
            findings.violation(Kind.UNACKNOWLEDGED_HANDOVER, detail, story.name)
    if story.shared > (most := story.terms.pairs * (story.terms.periods or 1)):
        detail = f"both ends got {story.shared} pairs, not {most}"
        findings.violation(Kind.TOO_MANY_PAIRS, detail, story.name)
    if story.terms.together and story.terms.mode == "keep" and not story.is_standing:
        for end in story.ends:
            count = len(end.reported) - len(end.lost or ())
            if end.first_handed_at != end.last_handed_at or 0 < count < story.terms.pairs:
                detail = f"{end.node} did not get the whole set at once"
                findings.violation(Kind.NOT_TOGETHER, detail, story.name)


def _check_fulfilment(
    story: Story, reports: list[Told], disruptions: Disruptions, findings: ViolationLog
) -> None:
    assert story.terms is not None
    told = next((told for told in reports if told.state == "fulfilled"), None)
    if told is None:
        return
    if story.shared < story.terms.pairs and not story.is_standing:
        if _records_may_be_missing(story, told.at, disruptions) or _was_offered_again(
            story, disruptions
        ):
            findings.doubt(Doubt.ORDER_RECORDS)
        else:
            detail = f"fulfilled, but both ends got only {story.shared} of {story.terms.pairs}"
            findings.violation(Kind.FALSE_FULFILMENT, detail, story.name)
        return
    elapsed = disruptions.clocks.elapsed
    for end in story.ends:
        if end.last_handed_at is None or end.unsaved:
            continue  # what was handed over again has no one time of delivery
        if elapsed(told.at, end.last_handed_at)[0] > 0:
            detail = f"fulfilled before {end.node} had its last pair"
            findings.violation(Kind.FALSE_FULFILMENT, detail, story.name)
        soonest, latest = elapsed(story.deadline, end.last_handed_at)
        if soonest > 0:
            detail = f"fulfilled, but {end.node} got its last pair after the deadline"
            findings.violation(Kind.FALSE_FULFILMENT, detail, story.name)
        elif latest > 0:
            findings.doubt(Doubt.TIMING)


def _was_offered_again(story: Story, disruptions: Disruptions) -> bool:
    """Whether both ends did get every pair, before the nodes lost the record of that.

    A new client is then told that the pairs which its predecessor had are lost. For stored pairs
    both nodes must have restarted, and the verdict must be lost too. Measured ones had to be
    saved, so both disks must be lost.
    """
    assert story.terms is not None
    handed = story.requester.handed() & (story.receiver.handed() if story.receiver else set())
    lost_at = max((end.last_lost_at or story.submitted) for end in story.ends)
    offers = lost_at, *filter(None, (end.resumed_at for end in story.ends))
    forgot = any(disruptions.history_lost(story, at) for at in offers) or (
        story.terms.mode == "keep"
        and disruptions.both_restarted(story)
        and _holder_seemed_lost(story, lost_at, disruptions)
    )
    return len(handed) >= story.terms.pairs and forgot


def _records_may_be_missing(story: Story, until: int, disruptions: Disruptions) -> bool:
    """Whether an application may have got pairs by `until`, and been killed before recording it."""
    for who, end in zip(applications(story), (story.requester, story.receiver), strict=True):
        # A later client's cursor says how many of the earlier records are missing.
        since = story.submitted if end is None or end.resumed_at is None else end.resumed_at
        if (end and end.unrecorded) or disruptions.killed(who, since, until + RECORDING_LAG_NS):
            return True
    return False


def _check_remembered(
    story: Story, reports: list[Told], disruptions: Disruptions, findings: ViolationLog
) -> None:
    """An acknowledged order or its ticket is on both disks, so only their loss can erase it."""
    if story.acknowledged_at is None:
        return
    elapsed = disruptions.clocks.elapsed
    forgotten = [told.at for told in reports if told.reason == "history_lost"]
    if forgotten and disruptions.came_from_old_disk(story):
        forgotten = []
    forgotten = [at for at in forgotten if not may_be_in_doubt(story, at, disruptions)]
    endings = [told.at for told in reports if told.state in ("fulfilled", "failed")]
    if story.cancelled_at is not None and (retention_s := disruptions.settings.retention_s):
        endings.append(story.cancelled_at + round(retention_s * SECOND))
    for lookup in story.lookups:
        if (
            lookup.answer.state == "unknown"
            and (lookup.node, lookup.app) in applications(story)
            and elapsed(story.acknowledged_at, lookup.asked)[0] > 0
            and all(elapsed(lookup.answer.at, at)[0] >= 0 for at in (story.open_until, *endings))
        ):
            forgotten.append(lookup.answer.at)
    if not all(disruptions.history_lost(story, at) for at in forgotten):
        detail = "acknowledged, then unknown or `history_lost`, though one end kept its disk"
        findings.violation(Kind.ORDER_FORGOTTEN, detail, story.name)


def _check_not_left_running(story: Story, disruptions: Disruptions, findings: ViolationLog) -> None:
    for lookup in story.lookups:
        late_ns = disruptions.clocks.elapsed(story.deadline, lookup.asked)[0]
        is_stale = lookup.answer.state == "running" and late_ns > OVERDUE_NS
        if is_stale and not disruptions.deadline_hidden(story):
            detail = f"{lookup.node} said running {late_ns / SECOND:.1f} s after the deadline"
            findings.violation(Kind.LEFT_RUNNING, detail, story.name)


def _check_receiver_told(story: Story, disruptions: Disruptions, findings: ViolationLog) -> None:
    receiver = story.receiver
    if receiver is None or receiver.outcomes or story.acknowledged_at is None:
        return
    requester, who = applications(story)
    if disruptions.killed(who, story.submitted):
        return
    # A lost client may not have passed its verdict on; then the deadline ends the order.
    holder_lost = disruptions.killed(requester, story.submitted)
    due = story.deadline if holder_lost else story.open_until
    grace_ns = HOLDER_GRACE_NS
    if holder_lost and _may_await_silent_holder(story, disruptions):
        due, grace_ns = due + SILENT_HOLDER_NS, SILENT_HOLDER_NS
    still_awaited = holder_lost and disruptions.blocked_in_last(RESTART_NS + grace_ns, story)
    if (
        still_awaited
        or disruptions.unsettled(story, due)
        or disruptions.news_lost(story, due + holder_lost * HOLDER_GRACE_NS)
    ):
        findings.doubt(Doubt.RECEIVER_OUTCOME)
    else:
        findings.violation(Kind.RECEIVER_NOT_TOLD, "the receiver learnt no outcome", story.name)


def _may_await_silent_holder(story: Story, disruptions: Disruptions) -> bool:
    """The nodes fail an order that lacks pairs by themselves, unless both have restarted."""
    assert story.terms is not None and story.receiver is not None
    may_be_sealed = story.is_standing or len(story.receiver.reported) >= story.terms.pairs
    return disruptions.both_restarted(story) or (
        may_be_sealed and disruptions.requesters_node_restarted(story)
    )
