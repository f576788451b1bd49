"""Paces TLS handshakes with many nodes, which would time out in each other's way."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager


class Turns:
    """A turn that is slow leaves its place to the next, so silent nodes cost little time."""

    def __init__(self, at_once: int, slow_s: float) -> None:
        self._places, self._slow_s = asyncio.Semaphore(at_once), slow_s

    @asynccontextmanager
    async def turn(self) -> AsyncIterator[None]:
        is_slow = False

        def give_way() -> None:
            nonlocal is_slow
            is_slow = True
            self._places.release()

        await self._places.acquire()
        timer = asyncio.get_running_loop().call_later(self._slow_s, give_way)
        try:
            yield
        finally:
            timer.cancel()
            if not is_slow:
                self._places.release()
