"""Orders and their fates in plain words."""

import textwrap
from collections.abc import Iterable

from entlink.model.orders import Lost, Quote, Reason, Terms
from entlink.model.runs import count_between, union
from entlink.model.tickets import parse_ticket
from entlink.model.time import in_words
from entlink.monitor.forms import moment
from entlink.monitor.meanings import label, meaning
from entlink.monitor.order_forms import admitted
from entlink.monitor.story import Explanation, Testimony, outcome_of
from entlink.wire.client_messages import Status
from entlink.wire.queries import OrderRow

WIDTH = 96

_VERDICTS = {
    "fulfilled": "Both applications got every pair, in time.",
    "unconfirmed": "Only the requesting client could know the outcome, and it left without saying.",
    "undecided": "It has stopped, or its deadline seems to have passed, and the nodes cannot tell "
    "yet how it ended. They are waiting for the requesting client, or for each other.",
    "unknown": "No node that answered knows it. It was never placed, or its row has been pruned, "
    "or it was refused: only the latest few refusals of each kind are kept by name.",
}
_PERIODIC = ("fulfilled", "failed", "running")


def tell(story: Explanation) -> str:
    why = f" ({label(story.reason, story.cause)})" if story.reason else ""
    headline = f"{story.order}: {story.outcome}{why}"
    accounts = [*map(_account, story.ends), *_account_of_store(story)]
    sections = [[headline], [*_request(story), *_fate(story)], accounts]
    return "\n\n".join("\n".join(map(_wrap, lines)) for lines in sections)


def _request(story: Explanation) -> Iterable[str]:
    status = story.status
    if status and status.terms:
        node, app, _ = story.order.split("/")
        peer = next((end.node for end in story.ends if end.role == "receiver"), status.peer)
        peer = peer or "a node that is no neighbour"
        whom = f"{status.receiver} at {peer}" if status.receiver else peer
        yield f"{app} at {node} asked {whom} for {status.terms}."
        if _is_restored(status):
            yield "Both ends crashed before a disk had it, and its client has restored it."
        elif story.outcome != "refused" and status.chance is not None:
            yield f"It was admitted with a chance of {percent(status.chance)}."


def _fate(story: Explanation) -> Iterable[str]:
    status = story.status
    limit = status.refusal.limit if status and status.refusal else None
    because = f" because {meaning(story.reason, story.cause, limit)}" if story.reason else ""
    if isinstance(row := story.recorded, OrderRow):
        yield from _fate_of_row(row, because)
    elif status and status.terms and status.terms.periods and story.outcome in _PERIODIC:
        yield from _fate_of_standing(story, status, status.terms, because)
    elif story.outcome == "unknown" and any(map(_cannot_say, story.ends)):
        yield "No node that answered knows it, and the one where it would be placed cannot say."
    elif story.outcome == "unconfirmed" and story.reason:
        yield f"Its outcome is not known{because}."
    elif story.outcome in _VERDICTS:
        yield _VERDICTS[story.outcome]
    elif status and status.terms:
        usable = status.committed - _to_make_up(status)
        made = f"{usable} of its {status.terms.pairs} pairs"
        if story.outcome == "refused":
            yield f"It was refused{because}."
            yield from _advice(status.refusal, status.terms) if status.refusal else ()
        elif story.outcome == "failed":
            yield f"It failed{because}."
            if not _is_restored(status):
                yield f"The link had made {made}."
        elif usable >= status.terms.pairs:
            yield f"The link has made {made}. The requesting client has yet to give its verdict."
        else:
            yield f"The link has made {made}, with {_left(status)} to go."


def _fate_of_row(row: OrderRow, because: str) -> Iterable[str]:
    if row.outcome in ("failed", "failed_or_refused", "refused"):
        fate = {"failed": "failed", "refused": "was refused"}.get(
            row.outcome, "failed or was refused"
        )
        yield f"It {fate}{because}."
    elif row.outcome == "fulfilled":
        yield "It ran to its end." if row.terms.periods else _VERDICTS["fulfilled"]
    else:
        yield f"Its outcome is not known{because}."
    if row.terms.periods:
        yield f"Both applications got a set in {row.periods_served} of {row.periods_due} periods."


def _account_of_store(story: Explanation) -> Iterable[str]:
    if story.no_store:
        yield f"Older orders are not known, as {story.no_store}."
    elif isinstance(row := story.recorded, OrderRow):
        when = f"admitted at {admitted(row)}; " if row.admitted_ms else ""
        pairs = f"{row.pairs} pairs delivered, {row.pairs_lost} lost, {row.pairs_in_doubt} in doubt"
        yield f"The record store says {row.outcome}: {when}{pairs}."
        if row.two_outcomes:
            yield "Old disks have called it both fulfilled and failed."
    elif row:
        yield f"The record store says {story.outcome}, at {moment(row.at_ms / 1000)}."


def _is_restored(status: Status) -> bool:
    """The nodes then know neither its chance nor whether its pairs were made."""
    return status.chance == 0 and parse_ticket(status.order) is not None


def _cannot_say(end: Testimony) -> bool:
    return end.role == "requester" and (end.status is None or end.status.state == "catching_up")


def _fate_of_standing(
    story: Explanation, status: Status, terms: Terms, because: str
) -> Iterable[str]:
    through = min(status.acknowledged)
    sets = (through - _lost_before(status, through)) // terms.pairs
    served = f"a set in {sets} of its {terms.periods} periods"
    if story.outcome == "running":
        yield f"So far both applications got {served}, with {_left(status)} to its deadline."
    else:
        yield f"It failed{because}." if story.outcome == "failed" else "It ran to its end."
        yield f"Both applications got {served}."


def _left(status: Status) -> str:
    return in_words(round(status.remaining_ms or 0, -2))


def _to_make_up(status: Status) -> int:
    """The pairs of a measured order that either end has lost."""
    if status.terms is None or status.terms.mode == "keep":
        return 0
    return _lost_before(status, status.committed)


def _lost_before(status: Status, position: int) -> int:
    listed = union(status.lost, status.void)
    return status.settled_lost + count_between(listed, status.settled, position)


def _advice(quote: Quote, terms: Terms) -> Iterable[str]:
    if quote.chance > 0 or quote.counter_offers:
        yield (
            f"Its chance was {percent(quote.chance)}, and it asked for {percent(terms.confidence)}."
        )
    if quote.retry_after_ms is None:
        yield "The same order is not worth trying again."
    else:
        wait = in_words(round(quote.retry_after_ms))
        yield f"The same order was worth trying again after {wait}."
    if quote.counter_offers:
        yield "The link offered instead:"
    for offer in quote.counter_offers:
        yield f"- {offer.terms} (chance {percent(offer.chance)})"


def _account(end: Testimony) -> str:
    who, status = f"{end.node} ({end.role})", end.status
    if status is None:
        return f"{who} could not be asked: {end.no_answer}."
    if status.state == "catching_up" and not status.terms:
        return f"{who} cannot say until it has caught up with its neighbours."
    outcome = outcome_of(status)
    if outcome == "unknown":
        return f"{who} has no record of it."
    if outcome == "refused":
        return f"{who} says refused."
    if status.reason is Reason.IN_DOUBT or _is_restored(status):
        return f"{who} says {outcome}."
    return f"{who} says {outcome}: {_receipts(status, end)}."


def _receipts(status: Status, end: Testimony) -> str:
    through = status.acknowledged[end.role == "receiver"]
    lost = sum(run.count for run in status.lost)
    text = f"{status.committed} committed; "
    if settled := status.settled:
        text += f"of the first {settled}, both ends have {settled - status.settled_lost}; "
        text += "of the rest, "
        through, lost = through - settled, count_between(status.lost, settled, status.committed)
    text += f"its application confirmed {max(0, through - lost)}"
    return f"{text} and lost {lost} ({_runs(status.lost)})" if lost else text


def _runs(runs: tuple[Lost, ...]) -> str:
    first, last = runs[0].first_pair, runs[-1].last_pair
    return first if first == last else f"from {first} to {last}"


def percent(chance: float) -> str:
    """Rounded, but never to a certainty that was not given."""
    if 0 < chance < 0.001:
        return "under 0.1%"
    return "over 99.9%" if 0.999 < chance < 1 else f"{100 * chance:.3g}%"


def _wrap(line: str) -> str:
    return textwrap.fill(
        line, WIDTH, subsequent_indent="  ", break_long_words=False, break_on_hyphens=False
    )
