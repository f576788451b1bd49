"""Asks the nodes of one host as their operator."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress

from msgspec.structs import replace

from entlink.client.aio import AsyncClient
from entlink.client.credential import Credential
from entlink.client.errors import EntlinkError
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import OPERATOR, Network
from entlink.wire.client_messages import Report

_ANSWER_WITHIN_S = 5.0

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
        entry = network.nodes[node]
        with suppress(EntlinkError):
            known = Credential.load(layout.credential(node, OPERATOR))
            here = replace(known, host=entry.host, port=entry.port, standby=None)
            async with AsyncClient(here, timeout_s=_ANSWER_WITHIN_S) as client:
                if first:
                    await first(client)
                heard(await client.inspect(fresh=fresh))

    async def ask_all() -> None:
        await asyncio.gather(*map(ask, nodes))

    asyncio.run(ask_all())
