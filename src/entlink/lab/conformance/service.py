"""The last check: real nodes and clients get a stored order and a measured one from the link."""

import asyncio
from typing import Any

from entlink.client.aio import AsyncClient, AsyncOrder
from entlink.client.blocks import StoredBlock
from entlink.client.errors import EntlinkError, Refused
from entlink.client.events import Outcome
from entlink.lab.conformance.probe import Nonconforming
from entlink.model.names import ends_of
from entlink.model.orders import Terms
from entlink.model.physics import Calibration, werner_fidelity
from entlink.model.slot import HANDOVER_LIMIT_NS
from entlink.runtime.config.layout import Layout

APP = "app"
_RETRIES, _PAUSE_S = 60, 0.5


def orders_for(calibration: Calibration) -> tuple[Terms, Terms]:
    """Their minimum is one that no hand-over can take long enough to miss."""
    decayed = werner_fidelity(calibration.fidelity, calibration.decay_ms, 2 * HANDOVER_LIMIT_NS)
    fidelity = min(0.25 + 0.7 * (calibration.fidelity - 0.25), decayed)
    deadline_ms = 10_000 + 200_000 / calibration.emitters / calibration.emitter_rate
    return Terms("keep", 8, fidelity, deadline_ms), Terms("measure", 50, fidelity, deadline_ms)


def serve_orders(layout: Layout, link: str, calibration: Calibration) -> None:
    for terms in orders_for(calibration):
        try:
            asyncio.run(_order(layout, link, terms))
        except EntlinkError as error:
            raise Nonconforming(f"a {terms.mode} order: {error}") from error


async def _order(layout: Layout, link: str, terms: Terms) -> None:
    lead, follower = ends_of(link)
    async with (
        AsyncClient(layout.credential(lead, APP)) as near,
        AsyncClient(layout.credential(follower, APP)) as far,
    ):
        await far.accept(f"{lead}/{APP}")
        placed = await admitted(near, follower, terms)
        outcome, _ = await asyncio.gather(_read(near, placed), _read(far, await far.receive()))
    if not outcome.fulfilled:
        raise Nonconforming(f"a {terms.mode} order failed: {outcome.reason}")


async def admitted(client: AsyncClient, peer: str, terms: Terms) -> AsyncOrder[Any]:
    """A busy machine refuses for a while, which is no fault of the driver."""
    for _ in range(_RETRIES):
        try:
            return await client.create(peer, APP, terms)
        except Refused as refusal:
            if refusal.quote.retry_after_ms is None:
                raise
        await asyncio.sleep(_PAUSE_S)
    return await client.create(peer, APP, terms)


async def _read(client: AsyncClient, order: AsyncOrder[Any]) -> Outcome:
    async for block in order:
        if isinstance(block, StoredBlock):
            client.release(block)
    return await order.outcome()
