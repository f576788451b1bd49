"""An application that always has one standing order open, which is long enough for a take-over."""

import asyncio
import itertools

from msgspec import to_builtins

import entlink

from ..library_app import LibraryApplication
from ..record import now

STANDING = "standing"
TERMS = entlink.Terms.standing(1, 0.9, 250, 40, deadline_ms=90_000)


class StandingApplication(LibraryApplication):
    whims = False

    async def _place_orders(self) -> None:
        peers, numbers = [*self.layout.peers(self.node)], itertools.count()
        while now() < self.until:
            await self.place(str(next(numbers)), self.rng.choice(peers), to_builtins(TERMS))
            await asyncio.sleep(0.2)

    def _create(self, client, order_id: str, peer: str, terms: dict, bases: list):
        return client.create(peer, self.app, TERMS, id=order_id)
