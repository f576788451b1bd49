"""Asks the nodes of one host as their operator."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress

from entlink.client.aio import AsyncClient
from entlink.client.errors import EntlinkError
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.runtime.departure import credential
from entlink.wire.client_messages import Report

ANSWER_WITHIN_S = 5.0

Request = Callable[[AsyncClient], Awaitable[object]]


def inspect(
    layout: Layout,
    network: Network,
    nodes: Iterable[str],
    heard: Callable[[Report], object],
    first: Request | None = None,
    *,
    fresh: bool = False,
) -> None:
    """Pass on each node's report as it comes, and return once all have answered or timed out."""

    async def ask(node: str) -> None:
        with suppress(EntlinkError):
            here = credential(layout, node, network.nodes[node])
            async with AsyncClient(here, timeout_s=ANSWER_WITHIN_S) as client:
                if first:
                    await first(client)
                heard(await client.inspect(fresh=fresh))

    async def ask_all() -> None:
        await asyncio.gather(*map(ask, nodes))

    asyncio.run(ask_all())
