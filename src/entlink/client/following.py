"""Follows a node that moves between its host and its standbys.

A host that is paused or cut off breaks no connection, so silence is no guide. The client instead
keeps knocking at the node's other hosts. Only a machine's kernel answers until the node starts
there, so an idle client never wakes its node. journal/take-over.md compares this with pings.
"""

import asyncio
import math
import secrets
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, closing, nullcontext, suppress
from weakref import WeakValueDictionary

import msgspec

from entlink.client import dialling
from entlink.client.conversation import NO_INCARNATION
from entlink.client.credential import Credential
from entlink.client.line import Line
from entlink.client.session import Session
from entlink.client.timer import start_chore
from entlink.system.clock import now_ns
from entlink.wire import client_messages as wire

KNOCK_EVERY_S = 0.2
_KNOCKS_WHILE_AWAY = 5
"""It knocks so many times as often while it has no connection."""
ANSWER_WITHIN_S = 3.0
REACH_WITHIN_S, LOOK_FOR_S = 0.25, 1.0
"""A new client waits so long to reach its node's other host, and then for a welcome there."""
_MAX_WELCOME_BYTES = 2048
_CALM_GAP_S, _HURRIED_GAP_S, _HURRY_FOR_S = KNOCK_EVERY_S, 0.005, 5.0

_decode_first = msgspec.json.Decoder(wire.Welcome | wire.Error).decode


class _Street:
    """Paces one event loop's knocks for the nodes that run on one host.

    Hundreds of knocks at once would make outcomes late. Those nodes are lost together, so a few
    knocks a second are enough, until one is answered or a connection breaks.
    """

    def __init__(self) -> None:
        self.doors = WeakValueDictionary[tuple[str, str, int], "_Door"]()
        self.sessions: set[Session] = set()
        self._turn, self._news = asyncio.Lock(), asyncio.Future[None]()
        self._now_s = asyncio.get_running_loop().time
        self._knocked_at_s = self._hurried_until_s = -math.inf

    def hurry(self) -> None:
        self._hurried_until_s = self._now_s() + _HURRY_FOR_S
        self._news.cancel()  # The next knock may already be waiting out a calm gap.

    async def await_turn(self) -> None:
        async with self._turn:
            now_s, self._news = self._now_s(), asyncio.Future()
            is_calm = now_s > self._hurried_until_s and all(s.connected for s in self.sessions)
            gap_s = _CALM_GAP_S if is_calm else _HURRIED_GAP_S
            await asyncio.wait([self._news], timeout=self._knocked_at_s + gap_s - now_s)
            self._knocked_at_s = self._now_s()


class _Door:
    """The clients of one event loop take turns at an address, and share what they learn there."""

    def __init__(self, street: _Street, host: str, port: int) -> None:
        self.street, self.host = street, host
        self._resolver = dialling.BackgroundResolver(host, port)
        self._turn = asyncio.Lock()
        self.found = NO_INCARNATION
        self.is_denial = False
        """Whether the node that was found has denied the token."""
        self.was_tried = asyncio.Event()
        self._unreached: asyncio.TimerHandle | None = None
        self._due_s = 0.0

    async def await_news(
        self, session: Session, who: Credential, latest: Callable[[], Credential]
    ) -> None:
        """Wait until a later incarnation answers here than the session has known.

        It also returns once the `latest` credential is no longer `who`.
        """
        loop = asyncio.get_running_loop()
        while True:
            async with self._turn:
                if latest() != who:
                    return
                if loop.time() >= self._due_s:
                    if self.was_tried.is_set():
                        await self.street.await_turn()
                    else:  # A new client waits for this knock.
                        self._unreached = loop.call_later(REACH_WITHIN_S, self.was_tried.set)
                    self.found = await self._knock(who)
                    haste = 1 if session.connected else _KNOCKS_WHILE_AWAY
                    self._due_s = loop.time() + KNOCK_EVERY_S / haste
                    self.was_tried.set()
                if self.found > session.incarnation:
                    return
                await asyncio.sleep(self._due_s - loop.time())

    async def _knock(self, credential: Credential) -> int:
        with suppress(OSError):
            for address in await self._resolver.addresses():
                with suppress(OSError, ValueError, msgspec.DecodeError):
                    async with asyncio.timeout(ANSWER_WITHIN_S):
                        return await self._greet(address, credential)
        return NO_INCARNATION

    async def _greet(self, address: dialling.Address, who: Credential) -> int:
        """The greeting has a client ID of its own, so that it can take no order's seat."""
        answer = bytearray()

        def read() -> None:
            answer.extend(line.read())
            if b"\n" in answer or len(answer) > _MAX_WELCOME_BYTES:
                line.abort()

        with closing(Line(await dialling.connect(address), nullcontext())) as line:
            if self._unreached:
                self._unreached.cancel()
            if tls := dialling.tls_context(who.ca):
                await line.secure(tls, self.host)
            client = secrets.token_hex(8)
            hello = wire.Hello(wire.VERSION, who.app, who.token, client, False, now=now_ns())
            line.write(msgspec.json.encode(hello) + b"\n")
            await line.serve(read)
        first = _decode_first(answer.partition(b"\n")[0])
        self.is_denial = isinstance(first, wire.Error)
        if isinstance(first, wire.Error):
            return NO_INCARNATION if first.incarnation is None else first.incarnation
        return first.incarnation if first.node == who.node else NO_INCARNATION


_streets = WeakValueDictionary[tuple[asyncio.AbstractEventLoop, str, int], _Street]()
"""By the nodes' host and the rank of the other, so that a further standby slows no knock."""


class Lookout:
    """Knows which of a credential's hosts to dial. Create it in a running loop."""

    def __init__(self, session: Session, latest: Callable[[], Credential]) -> None:
        """`latest` reads the credential again, which may have a new standby or new secrets."""
        self._session, self._latest = session, latest
        self._welcomed_token = ""
        self._doors: list[_Door] = []
        self._turn_to(session.credential.host)

    def use(self, credential: Credential) -> None:
        """Take on a rewritten credential, which may be older than the node's last move."""
        session, host = self._session, self.resolver.host
        if credential.token not in (session.credential.token, self._welcomed_token):
            session.incarnation = NO_INCARNATION  # It may be of a new network.
        session.credential = credential
        self._turn_to(host if host in credential.hosts else credential.host)

    async def look_round(self, at_most_s: float) -> None:
        """Wait until the other hosts have had their say, as a replaced node may be the quicker."""
        session = self._session
        with suppress(TimeoutError):
            async with asyncio.timeout(min(at_most_s, LOOK_FOR_S)):
                while session.credential.standby and not session.closed:
                    if doors := self._doors:
                        for door in doors:
                            await door.was_tried.wait()
                        latest = max(door.found for door in doors)
                        if doors is self._doors and latest <= session.incarnation:
                            return
                    await asyncio.sleep(_HURRIED_GAP_S)

    @asynccontextmanager
    async def until_moved(self) -> AsyncIterator[None]:
        """Break off the block once the node runs on another host, and turn to that."""
        if not self._session.credential.standby:
            yield
            return
        with suppress(TimeoutError):
            async with asyncio.timeout(None) as limit:
                watch = start_chore(asyncio.get_running_loop(), self._watch(limit))
                try:
                    yield
                finally:
                    watch.cancel()

    async def _watch(self, limit: asyncio.Timeout) -> None:
        session, here, loop = self._session, self.resolver.host, asyncio.get_running_loop()
        while True:
            who, doors = self._latest(), list[_Door]()
            for rank, host in enumerate([at for at in who.hosts if at != here] or [here]):
                street = _streets.setdefault((loop, here, rank), _Street())
                place = who.node, host, who.port
                doors.append(street.doors.setdefault(place, _Door(street, host, who.port)))
                street.sessions.add(session)
            self._doors = doors
            waits = [start_chore(loop, at.await_news(session, who, self._latest)) for at in doors]
            try:
                done, _ = await asyncio.wait(waits, return_when=asyncio.FIRST_COMPLETED)
                done.pop().result()
                if max(doors, key=lambda each: each.found).is_denial:
                    await asyncio.sleep(LOOK_FOR_S)  # It may be a replaced process with old files.
            finally:
                for wait, door in zip(waits, doors, strict=True):
                    wait.cancel()
                    door.street.sessions.discard(session)
            door = max(doors, key=lambda each: each.found)
            if door.found > session.incarnation and self._latest() == who:
                break
        for each in doors:
            each.street.hurry()
        session.incarnation, self._welcomed_token = door.found, who.token
        self._turn_to(door.host)
        limit.reschedule(0)

    def _turn_to(self, host: str) -> None:
        self.resolver = dialling.BackgroundResolver(host, self._session.credential.port)
        self._doors = []
