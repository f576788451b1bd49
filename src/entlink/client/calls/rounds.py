"""Keeps a receiver's results back until the round of their set has counted."""

from collections.abc import Iterable, Mapping
from contextlib import suppress

from entlink.client.calls.base import BaseClient
from entlink.client.calls.questions import status_of
from entlink.client.calls.waiting import after
from entlink.client.errors import NodeBusy
from entlink.client.leg import Leg
from entlink.client.reader import Steps
from entlink.client.session import logger
from entlink.system.clock import now_ns


def void_among(
    client: BaseClient, trusted: Mapping[frozenset[str], Leg], pairs: Iterable[str]
) -> Steps[set[str]]:
    """Wait for the rounds of those pairs that are in `trusted` sets. Returns the void ones."""
    wanted, void = set(pairs), set[str]()
    for ids, leg in trusted.items():
        if ids.isdisjoint(wanted):
            continue
        ask_at = after(client.timeout_s)
        while leg.outcome is None:
            client.session.ensure_open()
            if now_ns() < ask_at:
                yield leg, ask_at
                continue
            with suppress(NodeBusy):  # This raises if the node has gone.
                yield from status_of(client, leg.name, leg.peer, 0)
            ask_at = after(client.timeout_s)
        if not leg.outcome.fulfilled:
            logger.warning("the results of %s are left out, as it is %s", leg.name, leg.outcome)
            void |= ids & wanted
    return void
