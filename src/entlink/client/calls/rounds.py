"""Keeps a receiver's results back until the round of their set has counted."""

from collections.abc import Iterable, Mapping

from entlink.client.blocks import RoundPair, StoredPair
from entlink.client.calls.base import BaseClient
from entlink.client.calls.questions import look_up
from entlink.client.calls.waiting import ASK_AGAIN_S, after, news_of_any
from entlink.client.conversation import logger
from entlink.client.errors import EntlinkError
from entlink.client.groups.handing import RoundInDoubt
from entlink.client.leg import Leg
from entlink.client.order import Outcome
from entlink.client.reader import Steps
from entlink.model.orders import Reason, group_of
from entlink.model.slot import HANDOVER_LIMIT_NS
from entlink.system.clock import now_ns

_OVERDUE_NS = 2 * HANDOVER_LIMIT_NS
"""A running hub decides within the hand-over's limit. Its verdict gets as long again to come."""


def legs_of(client: BaseClient, handles: Iterable[StoredPair]) -> dict[str, str]:
    """The name of the leg by each pair whose results wait. Any client can tell that by a handle."""
    legs = {pair: leg.name for pairs, leg in client._trusted_legs.items() for pair in pairs}
    return legs | {pair.id: pair.order for pair in handles if type(pair) is RoundPair}


def void_among(
    client: BaseClient, legs: Mapping[str, str], pairs: Iterable[str]
) -> Steps[tuple[set[str], RoundInDoubt | None]]:
    """Wait for the rounds of those pairs that have `legs`.

    Returns the void pairs, and the error that the caller must raise if a round may have counted.
    """
    wanted, failed, doubt = {pair: legs[pair] for pair in pairs if pair in legs}, set(), None
    limits = usual_limits(client)
    for name in {*wanted.values()}:
        try:
            outcome = yield from outcome_of(client, name, *limits)
        except EntlinkError as error:
            doubt = error if isinstance(error, RoundInDoubt) else _doubt(name, str(error))
            continue
        if outcome.state == "failed":
            logger.warning("the results of %s are left out, as it is %s", name, outcome)
            failed.add(name)
        elif not outcome.fulfilled:
            doubt = _doubt(name, f"it is {outcome}, so only its hub can tell")
    return {pair for pair, name in wanted.items() if name in failed}, doubt


def usual_limits(client: BaseClient) -> tuple[int, int]:
    """Wait for up to `timeout_s`, but let no overdue round cost another one its receiver."""
    overdue_at = now_ns() + _OVERDUE_NS
    return max(overdue_at, after(client.timeout_s)), overdue_at


def outcome_of(client: BaseClient, name: str, limit: int, limit_if_needed: int) -> Steps[Outcome]:
    """A leg's outcome. The second limit holds while another round waits for this receiver."""
    leg = client.session.known_order(name)
    while not (outcome := leg.outcome if leg else (yield from _looked_up(client, name))):
        client.session.ensure_open()
        others = [order for order in client._incoming if isinstance(order, Leg)]
        until = limit_if_needed if any(each.has_chosen_set for each in others) else limit
        if now_ns() >= until:
            raise _doubt(name, "its outcome is overdue, so ask `group_outcome` later")
        subjects = [client, *others, leg] if leg else []
        yield from news_of_any(client, subjects, until if leg else min(until, after(ASK_AGAIN_S)))
    return outcome


def _looked_up(client: BaseClient, name: str) -> Steps[Outcome | None]:
    status = yield from look_up(client, name)
    match status.state:
        case "fulfilled" | "failed" | "unconfirmed":
            return Outcome(status.state, status.reason, now_ns())
        case "unknown":
            return Outcome("unknown", Reason.FORGOTTEN, now_ns())
    return None


def _doubt(name: str, why: str) -> RoundInDoubt:
    return RoundInDoubt(f"a round of {group_of(name)} may not have counted: {why}")
