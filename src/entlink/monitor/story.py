"""An order's story, pieced together from what its two ends and the record store know."""

import asyncio
import re
from collections.abc import Mapping
from typing import Literal, cast

from msgspec import Struct
from msgspec.structs import replace

from entlink.model.names import NAME_PATTERN, ORDER_ID_PATTERN, ends_of, links_at
from entlink.model.orders import Cause, Reason
from entlink.model.refusals import GIVEN_UP
from entlink.monitor.overview import VERSION
from entlink.monitor.probe import NoAnswer, ask
from entlink.monitor.records import store_of
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network
from entlink.runtime.errors import NetworkError
from entlink.runtime.recorder.asking import NoStore
from entlink.wire.client_messages import Status
from entlink.wire.queries import FindOrder, OrderRow, OrdersAnswer, Refusal

Outcome = Literal[
    "fulfilled", "failed", "refused", "unconfirmed", "undecided", "running", "unknown"
]
Role = Literal["requester", "receiver", "neighbour"]

_BY_FINALITY: tuple[Outcome, ...] = (
    "fulfilled",
    "failed",
    "unconfirmed",
    "undecided",
    "running",
    "refused",
)
"""A verdict reaches the two ends at different times, and a refused ID may be used again."""
_LATE_REFUSALS = (Reason.NOT_ACCEPTING, Reason.OVER_RECEIVER_LIMIT, *GIVEN_UP)
"""The nodes record these as failures, but the application was never acknowledged."""
_OF_A_ROW: dict[str, Outcome] = {"running": "undecided", "failed_or_refused": "failed"}
_REMOVED = NoAnswer("it has been removed from the network")


class Testimony(Struct, frozen=True):
    node: str
    role: Role
    """A neighbour is a node that might be the receiver's, and cannot say."""
    status: Status | None
    no_answer: str | None = None


class Explanation(Struct, frozen=True):
    order: str
    outcome: Outcome
    reason: Reason | None
    status: Status | None
    """From the end that knows most."""
    ends: list[Testimony]
    cause: Cause | None = None
    version: int = VERSION
    recorded: OrderRow | Refusal | None = None
    """What the record store has. It is asked only if the nodes cannot tell how the order ended."""
    no_store: str | None = None


def completed_from_store(story: Explanation, layout: Layout, timeout_s: float) -> Explanation:
    if story.outcome not in ("unknown", "undecided"):
        return story
    links = links_at(_origin_of(story.order), load_network(layout).links)
    try:
        with store_of(layout, timeout_s, (*links,)) as store:
            return with_record(story, store.ask(FindOrder(story.order), OrdersAnswer))
    except NoStore as error:
        return replace(story, no_store=str(error))


def with_record(story: Explanation, found: OrdersAnswer) -> Explanation:
    """The latest use of a name counts. A node's refusal also explains a late admission's row."""
    row, refusal = next(iter(found.rows), None), found.refusal
    is_later = refusal and row and refusal.at_ms > (row.admitted_ms or 0)
    is_reuse = refusal and is_later and refusal.quote.reason is not Reason.ID_IN_USE
    if refusal and (not row or row.outcome == "refused" or is_reuse):
        recorded: OrderRow | Refusal = refusal
        status = Status(story.order, "unknown", terms=refusal.terms, refusal=refusal.quote)
        outcome, reason, cause = outcome_of(status), refusal.quote.reason, refusal.quote.cause
    elif row:
        recorded, status = row, Status(story.order, "unknown", terms=row.terms, chance=row.chance)
        outcome, reason, cause = (
            _OF_A_ROW.get(row.outcome, cast(Outcome, row.outcome)),
            row.reason,
            None,
        )
    else:
        return story
    if story.status and story.status.opened != getattr(recorded, "opened", None):
        return story  # The nodes know a later order of that name.
    peer = next(end for end in ends_of(recorded.link) if end != _origin_of(story.order))
    status.peer, status.receiver = peer or None, recorded.receiver
    ends = [
        replace(end, role="receiver") if end.node == peer else end
        for end in story.ends
        if end.node == peer or end.role == "requester"
    ]
    return Explanation(story.order, outcome, reason, status, ends, cause, recorded=recorded)


async def investigate(layout: Layout, order: str, timeout_s: float) -> Explanation:
    """Hear the requester's node, and the peer that it names or else all that it has ever had."""
    origin = _origin_of(order)
    network = load_network(layout)
    if not (links := links_at(origin, (*network.links, *network.removals))):
        network.node(origin)

    async def hear(node: str) -> Status | NoAnswer:
        if node not in network.nodes:
            return _REMOVED
        return await ask(layout, node, lambda probe: probe.look_up(order), timeout_s)

    near = (end for link in links for end in ends_of(link) if end in network.nodes)
    async with asyncio.TaskGroup() as group:  # all at once, so that silence costs one time-out
        asked = {node: group.create_task(hear(node)) for node in dict.fromkeys((origin, *near))}
        first = await asked[origin]
        if isinstance(first, Status) and (peer := first.peer):
            for node in asked.keys() - {origin, peer}:
                asked.pop(node).cancel()
            asked[peer] = asked.get(peer) or group.create_task(hear(peer))
    return piece_together(order, {node: task.result() for node, task in asked.items()})


def piece_together(order: str, answers: Mapping[str, Status | NoAnswer]) -> Explanation:
    origin = _origin_of(order)
    said = {node: answer for node, answer in answers.items() if isinstance(answer, Status)}
    known = {node: a for node, a in said.items() if a.terms or a.reason is Reason.IN_DOUBT}
    receiver = known[origin].peer if origin in known else next(iter(known), None)
    ends = []
    for node, answer in answers.items():
        if node in (origin, receiver):
            ends.append(_testimony(node, "requester" if node == origin else "receiver", answer))
        elif receiver is None and (isinstance(answer, NoAnswer) or answer.state != "unknown"):
            ends.append(_testimony(node, "neighbour", answer))
    if not known:
        return Explanation(order, "unknown", None, None, ends)
    best = min(known.values(), key=lambda status: _BY_FINALITY.index(outcome_of(status)))
    if origin in known and known[origin].refusal and best.state != "fulfilled":
        best = known[origin]  # which is what the client was told
    if refusal := best.refusal:
        return Explanation(order, outcome_of(best), refusal.reason, best, ends, refusal.cause)
    return Explanation(order, outcome_of(best), best.reason, best, ends)


def outcome_of(status: Status) -> Outcome:
    if status.refusal and status.refusal.reason is Reason.DEADLINE:
        return "failed"  # It came too late to be answered, and its client had given up.
    if status.refusal or (status.state == "failed" and status.reason in _LATE_REFUSALS):
        return "refused"
    if status.state == "catching_up":
        return "undecided" if status.terms else "unknown"
    return status.state


def _testimony(node: str, role: Role, answer: Status | NoAnswer) -> Testimony:
    if isinstance(answer, NoAnswer):
        return Testimony(node, role, None, answer.why)
    return Testimony(node, role, answer)


def _origin_of(order: str) -> str:
    parts, patterns = order.split("/"), (NAME_PATTERN, NAME_PATTERN, ORDER_ID_PATTERN)
    if len(parts) != len(patterns) or not all(map(re.match, patterns, parts)):
        raise NetworkError(f"an order's name is NODE/APPLICATION/ID, not {order!r}")
    return parts[0]
