"""Promise 1: the two ends of an order report the same pairs."""

from array import array
from copy import copy

from entlink.lab.audit.evidence.disruptions import Disruptions
from entlink.lab.audit.evidence.stories import EndStory, Story
from entlink.lab.audit.evidence.truth import MEASURED, STORED, pair_id
from entlink.lab.audit.promises.tickets import may_be_in_doubt
from entlink.lab.audit.report import Doubt, Kind, ViolationLog


def check_agreement(story: Story, disruptions: Disruptions, findings: ViolationLog) -> None:
    """Compare the ends, and count the pairs that they share."""
    _check_addressing(story, findings)
    requester = story.requester
    receiver = story.receiver or EndStory(story.peer, story.receiver_app, part=0)
    if requester.reported == receiver.reported and _is_plain(requester) and _is_plain(receiver):
        story.shared = len(requester.reported)
        return
    story.shared = len(requester.kept() & receiver.kept())
    story.one_sided = len(requester.handed() ^ receiver.handed())
    if story.notices:
        receiver = _with_notices(story, receiver)
    for here, there in ((requester, receiver), (receiver, requester)):
        _check_reported(story, here, there, disruptions, findings)
        _check_voids(story, here, there, disruptions, findings)
    _check_labels(story, requester, receiver, findings)


def _with_notices(story: Story, receiver: EndStory) -> EndStory:
    """The notice of a book reports the pairs that its receiver lacks, and voids the others."""
    requester, told = story.requester, copy(receiver)
    if link := requester.link:
        unreported = requester.handed().difference(receiver.reported)
        if lost := {key for key in unreported if story.is_noticed(link.pair_id(key))}:
            told.link, told.last_lost_at = link, max(at for at, _, _ in story.notices)
            told.lost = lost.union(receiver.lost or ())
            told.reported = array("q", sorted(lost.union(receiver.reported)))
    told.voids += tuple((first, last, True) for _, first, last in story.notices)
    return told


def _is_plain(end: EndStory) -> bool:
    return not (end.lost or end.voids or end.unsaved or end.labels_without_truth)


def _check_addressing(story: Story, findings: ViolationLog) -> None:
    assert story.terms is not None
    if receiver := story.receiver:
        if receiver.node != story.peer or receiver.app != story.receiver_app:
            detail = f"it reached {receiver.node}/{receiver.app}"
            findings.violation(Kind.WRONG_APPLICATION, detail, story.name)
        if receiver.incoming is not None and receiver.incoming != story.terms:
            detail = f"the receiver was told {receiver.incoming}, not {story.terms}"
            findings.violation(Kind.WRONG_TERMS, detail, story.name)
    mode = STORED if story.terms.mode == "keep" else MEASURED
    for end in story.ends:
        if end.link is not None and end.link.name != story.link:
            detail = f"{end.node} got pairs of {end.link.name}"
            findings.violation(Kind.WRONG_LINK, detail, story.name)
        if end.modes & ~mode:
            findings.violation(Kind.WRONG_MODE, f"{end.node} got the other mode", story.name)


def _check_reported(
    story: Story, here: EndStory, there: EndStory, disruptions: Disruptions, findings: ViolationLog
) -> None:
    missing = here.handed().difference(there.reported, there.unsaved or ())
    if not missing:
        return
    assert here.link is not None and here.last_handed_at is not None
    first = min(map(here.link.pair_id, missing))
    # Reports come in order, so waiting would not bring a pair that the other end has passed.
    passed = bool(there.reported) and first < pair_id(*there.last_reported)
    if (
        disruptions.killed((there.node, there.app), story.submitted)
        or disruptions.news_lost(story, here.last_handed_at)
        or (not passed and disruptions.unsettled(story, _handed_at(here, len(missing))))
    ):
        findings.doubt(Doubt.PAIR_REPORT, len(missing))
    else:
        detail = f"{there.node} never reported {len(missing)} that {here.node} got, from {first}"
        findings.violation(Kind.UNREPORTED_PAIR, detail, story.name)


def _handed_at(end: EndStory, count: int) -> int:
    """No earlier than when the first of the end's last `count` pairs was handed over."""
    for at, size in reversed(end.progress or ()):
        count -= size
        if count <= 0:
            return at
    assert end.last_handed_at is not None
    return end.last_handed_at


def _check_voids(
    story: Story, here: EndStory, there: EndStory, disruptions: Disruptions, findings: ViolationLog
) -> None:
    link = there.link
    if link is None or not (here.voids or there.lost):
        return

    def is_void(key: int, *, counts_doubt: bool = True) -> bool:
        pair = link.pair_id(key)
        runs = (run for run in here.voids if counts_doubt or not run[2])
        return any(first <= pair <= last for first, last, _ in runs)

    # A void that is not marked in doubt must be true. One that is marked needs a cause.
    has_cause = disruptions.unheard((there.node, there.app), story)
    has_cause |= may_be_in_doubt(story, None, disruptions)

    def is_false(key: int) -> bool:
        is_voided = is_void(key, counts_doubt=not has_cause)
        return is_voided and not disruptions.loss_forgotten(story, there, key)

    if here.voids and (false := min(filter(is_false, there.kept()), default=None)) is not None:
        detail = f"{here.node} was told that {link.pair_id(false)} is void, but {there.node} has it"
        findings.violation(Kind.FALSE_VOID, detail, story.name)
    untold = [key for key in here.kept().intersection(there.lost or ()) if not is_void(key)]
    if not untold:
        return
    assert there.last_lost_at is not None
    events = there.last_lost_at, _handed_at(here, _count_from(here, min(untold)))
    if (
        disruptions.either_killed(story)
        or any(disruptions.news_lost(story, at) for at in events)
        or any(disruptions.unsettled(story, at) for at in events)
    ):
        findings.doubt(Doubt.VOID, len(untold))
    else:
        detail = f"{there.node} lost {link.pair_id(min(untold))}, and {here.node} was not told"
        findings.violation(Kind.VOID_NOT_TOLD, detail, story.name)


def _count_from(end: EndStory, key: int) -> int:
    """How many pairs the end was handed, from `key` on."""
    later = end.reported[end.reported.index(key) :]
    return len(set(later).difference(end.lost or ()))


def _check_labels(
    story: Story, requester: EndStory, receiver: EndStory, findings: ViolationLog
) -> None:
    """Labels are checked against the truth. Without it, the ends must at least agree."""
    theirs = receiver.labels_without_truth or {}
    for key, bell in (requester.labels_without_truth or {}).items():
        if theirs.get(key, bell) != bell:
            assert requester.link is not None
            detail = f"{requester.link.pair_id(key)} has labels {bell} and {theirs[key]}"
            findings.violation(Kind.WRONG_LABEL, detail, story.name)
