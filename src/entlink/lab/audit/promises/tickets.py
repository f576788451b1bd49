"""Promise 3 for tickets: the IDs that a client makes up for short stored orders, used or not."""

import re
from collections import Counter
from collections.abc import Collection

from entlink.lab.audit.evidence.clocks import FOREVER
from entlink.lab.audit.evidence.disruptions import Disruptions, applications
from entlink.lab.audit.evidence.history import History
from entlink.lab.audit.evidence.links import MS, SECOND, link_between
from entlink.lab.audit.evidence.stories import Lookup, Story
from entlink.lab.audit.records import Asked
from entlink.lab.audit.report import Kind, ViolationLog

TICKET_ID = re.compile(r"[^~]+~(?:(?P<peer>[^~]+)~\d+\.)?(?P<number>\d+)")
"""`client~number`, or `client~peer~lane.number`."""
LONGEST_DEADLINE_MS = 1000
IN_DOUBT = "in_doubt"
"""The reason of `unconfirmed` for a ticket that no disk has an order for."""


def check_ticket(
    story: Story, links: Collection[str], disruptions: Disruptions, findings: ViolationLog
) -> None:
    if "~" not in story.name or not (form := TICKET_ID.fullmatch(story.name)):
        return
    if (terms := story.terms) is None:
        ends = {story.requester.node, form["peer"] or story.requester.node}
        possible = [link for link in links if ends <= {*link.split(":")}]
        for lookup in story.lookups:
            _check_unused(story, lookup, possible, disruptions, findings)
        return
    answers = [told for end in story.ends for told in end.outcomes]
    for told in (*answers, *(lookup.answer for lookup in story.lookups)):
        if told.reason == IN_DOUBT and not _met_a_double_crash(story, told.at, disruptions):
            detail = "in doubt, though its link's ends had not both crashed before it was saved"
            findings.violation(Kind.NEEDLESS_DOUBT, detail, story.name)
    if _is_short(terms) and not disruptions.history_lost(story):
        _check_one_order(story, disruptions, findings)
        _check_restored(story, disruptions, findings)


def may_be_in_doubt(story: Story, by: int | None, disruptions: Disruptions) -> bool:
    """Whether it has a ticket's ID, and both ends had crashed by that stamp, or ever."""
    form, terms = TICKET_ID.fullmatch(story.name), story.terms
    if not (form and form["peer"] and terms and _is_short(terms)):
        return False
    return _met_a_double_crash(story, disruptions.ended if by is None else by, disruptions)


def _met_a_double_crash(story: Story, by: int, disruptions: Disruptions) -> bool:
    """An acknowledged order is on both disks after the first calm spell that follows its end."""
    if story.acknowledged_at is not None and not disruptions.has_lost_both_disks(story.link):
        ended = story.acknowledged_at + LONGEST_DEADLINE_MS * MS
        by = min(by, disruptions.settled_by(story, story.link, ended))
    back_at = disruptions.last_double_crash(story.link, by)
    return back_at >= _since(story, disruptions) or _may_follow_the_crash(story)


def _may_follow_the_crash(story: Story) -> bool:
    """A client that has yet to notice its node's crash goes on with a lane that is in doubt."""
    return bool(story.notices) and story.acknowledged_at is None


def check_notices(history: History, disruptions: Disruptions, findings: ViolationLog) -> None:
    """Each client of a book's receiver hears of it at most once, and only after a double crash."""
    heard = Counter[tuple[str, str, str, str]]()
    for at, notice in history.notices:
        who, link = (notice.node, notice.app), link_between(notice.node, notice.peer)
        broken: dict[Kind, tuple[str, str]] = {}  # one ticket for each kind
        for name, (first_pair, _) in notice.orders.items():
            form, story = TICKET_ID.fullmatch(name), history.stories.get(name)
            is_its_link = (
                form and form["peer"] == notice.node and name.startswith(f"{notice.peer}/")
            )
            if not is_its_link or (story and story.terms and story.receiver_app != notice.app):
                broken[Kind.WRONG_APPLICATION] = f"its notice reached {'/'.join(who)}", name
            heard[key := (*who, name, first_pair)] += 1
            if heard[key] > max(history.clients[who], 1 + len(history.kills.get(who, ()))):
                broken[Kind.REPEATED_NOTICE] = f"one client of {'/'.join(who)} got it twice", name
        if disruptions.last_double_crash(link, at) == -FOREVER:
            detail = "its receiver got a notice, though its link's ends had not both crashed"
            broken[Kind.NEEDLESS_DOUBT] = detail, min(notice.orders, default=link)
        for kind, (detail, name) in broken.items():
            findings.violation(kind, detail, name)


def _is_short(terms: Asked) -> bool:
    return terms.mode == "keep" and terms.deadline_ms <= LONGEST_DEADLINE_MS and not terms.periods


def _since(story: Story, disruptions: Disruptions) -> int:
    return disruptions.clocks.earliest(story.submitted)


def _check_unused(
    story: Story, lookup: Lookup, links: list[str], disruptions: Disruptions, findings: ViolationLog
) -> None:
    """A killed client may have used it after all, and can clear nothing.

    Two old disks may be from before a lane was retired, which its client does only once.
    """
    state, is_lost = lookup.answer.state, disruptions.ever_killed(applications(story)[0])
    if state in ("running", "failed") and not is_lost:
        findings.violation(Kind.UNKNOWN_ORDER, f"nobody used it, but it is {state}", story.name)
    if state != "unconfirmed" or (is_lost and lookup.answer.reason != IN_DOUBT):
        return
    crashes = ((link, disruptions.last_double_crash(link, lookup.answer.at)) for link in links)
    cleared_at = [disruptions.settled_by(story, link, at) for link, at in crashes if at > -FOREVER]
    if not cleared_at:
        detail = "unused and in doubt, though its link's ends had not both crashed"
        findings.violation(Kind.NEEDLESS_DOUBT, detail, story.name)
    elif any(map(disruptions.has_lost_both_disks, links)):
        return
    elif not is_lost and max(cleared_at) < disruptions.clocks.earliest(lookup.asked):
        detail = "unused and still in doubt, though its client has returned"
        findings.violation(Kind.NOT_RESTORED, detail, story.name)


def _check_one_order(story: Story, disruptions: Disruptions, findings: ViolationLog) -> None:
    """Its stored pairs are never made up, so any more are a second order's."""
    assert story.terms is not None
    verdict, again = story.verdict, story.acknowledged_again_at
    if verdict and again is not None and disruptions.clocks.elapsed(verdict.at, again)[0] > 0:
        findings.violation(Kind.SECOND_ORDER, "acknowledged again after its outcome", story.name)
    elif len(set().union(*(end.handed() for end in story.ends))) > story.terms.pairs:
        findings.violation(Kind.SECOND_ORDER, "it had more pairs than one order has", story.name)


def _check_restored(story: Story, disruptions: Disruptions, findings: ViolationLog) -> None:
    """Once its holder has had the calm to pass its verdict on, that is what look-ups say."""
    if not (story.lookups and (verdict := story.verdict)):
        return
    clocks, retention_s = disruptions.clocks, disruptions.settings.retention_s
    heard_at = disruptions.settled_by(story, story.link, clocks.latest(verdict.at))
    killed_at = disruptions.first_kill(applications(story)[0], story.submitted)
    if killed_at is not None and killed_at <= heard_at:
        return
    kept_until = _since(story, disruptions) + round((retention_s or FOREVER) * SECOND)
    for lookup in story.lookups:
        allowed = {"failed" if story.refusal else verdict.state, "catching_up"}
        is_its_own = (lookup.node, lookup.app) in applications(story)
        is_kept = story.acknowledged_at is not None and clocks.latest(lookup.answer.at) < kept_until
        if not (is_its_own and is_kept):
            allowed.add("unknown")
        if story.acknowledged_at is None:  # An old disk may bring back what only it had.
            allowed.add("running")
            if killed_at is not None and lookup.answer.reason == IN_DOUBT:
                allowed.add("unconfirmed")  # It made no order, which only its client knew.
        if clocks.earliest(lookup.asked) > heard_at and lookup.answer.state not in allowed:
            detail = f"{lookup.node} said {lookup.answer.state}, and its holder {verdict.state}"
            findings.violation(Kind.NOT_RESTORED, detail, story.name)
