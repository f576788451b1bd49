"""Cancels the requests of a qlink adapter whose process has died.

A measured order waits for a client to resume it, but no adapter can. Its receiver would wait too.
"""

import asyncio
from contextlib import suppress

from entlink.client.aio import AsyncClient
from entlink.client.calls.waiting import ask
from entlink.client.errors import EntlinkError
from entlink.system.lifeline import is_alive
from entlink.wire import client_messages as wire


class Leftovers:
    def __init__(self, client: AsyncClient) -> None:
        self._client = client
        self._sweeps: dict[str, asyncio.Task[bool]] = {}  # by peer

    def sweep(self, peer: str) -> None:
        """It works beside the caller's request, and only until a link has been found clean."""
        last = self._sweeps.get(peer)
        if last is None or (last.done() and (last.cancelled() or not last.result())):
            self._sweeps[peer] = asyncio.create_task(self._sweep(peer))

    async def _sweep(self, peer: str) -> bool:
        client = self._client
        start = f"{client.credential.node}/{client.credential.app}/qlink:"
        with suppress(EntlinkError):
            left = [
                {"order": each.order, "peer": peer, "gone": each.lifeline}
                for each in await client.open_orders(peer=peer)
                if each.order.startswith(start)
                and each.state == "running"
                and is_alive(each.lifeline) is False
            ]
            for about in left:
                await client._run(ask(client, wire.Cancel, wire.Ok, if_abandoned=True, **about))
            return not left
        return False
