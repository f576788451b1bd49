"""Keeps a receiver's results back until the round of their set has counted."""

from collections.abc import Iterable, Mapping

from entlink.client.calls.base import BaseClient
from entlink.client.calls.waiting import after, news_of_any
from entlink.client.groups.handing import RoundInDoubt
from entlink.client.leg import Leg
from entlink.client.reader import Steps
from entlink.client.session import logger
from entlink.model.orders import group_of
from entlink.model.slot import HANDOVER_LIMIT_NS
from entlink.system.clock import now_ns

_OVERDUE_NS = 2 * HANDOVER_LIMIT_NS
"""A running hub decides within the hand-over's limit. Its verdict gets as long again to come."""


def void_among(
    client: BaseClient, trusted: Mapping[frozenset[str], Leg], pairs: Iterable[str]
) -> Steps[tuple[set[str], RoundInDoubt | None]]:
    """Wait for the rounds of those pairs that are in `trusted` sets.

    Returns the void pairs, and the error that the caller must raise if an outcome has not come.
    """
    wanted, void, doubt = set(pairs), set[str](), None
    legs = {ids: leg for ids, leg in trusted.items() if not ids.isdisjoint(wanted)}
    if legs:
        yield from _await_outcomes(client, [*legs.values()])
    for ids, leg in legs.items():
        if leg.outcome is None:
            doubt = RoundInDoubt(
                f"the outcome of a round of {group_of(leg.name)} is overdue: "
                "keep this call's results only if `group_outcome` is fulfilled"
            )
        elif not leg.outcome.fulfilled:
            logger.warning("the results of %s are left out, as it is %s", leg.name, leg.outcome)
            void |= ids & wanted
    return void, doubt


def _await_outcomes(client: BaseClient, legs: list[Leg]) -> Steps[None]:
    """Wait for up to `timeout_s`, but let no overdue round cost another one its receiver."""
    overdue_at, give_up_at = now_ns() + _OVERDUE_NS, after(client.timeout_s)
    while any(leg.outcome is None for leg in legs):
        client.session.ensure_open()
        others = [order for order in client._incoming if isinstance(order, Leg)]
        is_needed = any(leg.has_chosen_set for leg in others)
        until = overdue_at if is_needed else max(overdue_at, give_up_at)
        if now_ns() >= until:
            return
        yield from news_of_any(client, [client, *legs, *others], until)
