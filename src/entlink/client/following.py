"""Follows a node that moves between its host and its standby.

A host that is paused or cut off breaks no connection, so silence is no guide. The client instead
keeps knocking at the node's other host. Only that machine's kernel answers until the node starts
there, so an idle client never wakes its node. journal/take-over.md compares this with pings.
"""

import asyncio
import secrets
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from weakref import WeakValueDictionary

import msgspec

from entlink.client import dialling
from entlink.client.credential import Credential
from entlink.client.session import NO_INCARNATION, Session
from entlink.system.clock import now_ns
from entlink.wire import client_messages as wire

KNOCK_EVERY_S = 0.5
ANSWER_WITHIN_S = 3.0


class _Door:
    """The clients of one event loop take turns at an address, and share what they learn there."""

    def __init__(self, host: str, port: int) -> None:
        self._resolver = dialling.BackgroundResolver(host, port)
        self._turn = asyncio.Lock()
        self._found = NO_INCARNATION
        self._due_s = 0.0

    async def await_successor(self, session: Session) -> int:
        """Return once a later incarnation answers here than the session has known."""
        loop = asyncio.get_running_loop()
        while True:
            async with self._turn:
                if loop.time() >= self._due_s:
                    self._found = await self._knock(session.credential)
                    self._due_s = loop.time() + KNOCK_EVERY_S
                if self._found > session.incarnation:
                    return self._found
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
        tls = dialling.tls_context(who.ca)
        reader, writer = await asyncio.open_connection(
            sock=await dialling.connect(address),
            ssl=tls,
            server_hostname=self._resolver.host if tls else None,
        )
        try:
            client = secrets.token_hex(8)
            hello = wire.Hello(wire.VERSION, who.app, who.token, client, False, now=now_ns())
            writer.write(msgspec.json.encode(hello) + b"\n")
            welcome = msgspec.json.decode(await reader.readline(), type=wire.Welcome)
            return welcome.incarnation if welcome.node == who.node else NO_INCARNATION
        finally:
            writer.transport.abort()


_doors = WeakValueDictionary[tuple[asyncio.AbstractEventLoop, str, str, int], _Door]()


class Lookout:
    """Knows which of a credential's hosts to dial. Create it in a running loop."""

    def __init__(self, session: Session) -> None:
        self._session = session
        self._turn_to(session.credential.host)

    def use(self, credential: Credential) -> None:
        """Take on a rewritten credential, which may be older than the node's last move."""
        session, host = self._session, self.resolver.host
        if credential.token != session.credential.token:  # It may be of a new network.
            session.incarnation = NO_INCARNATION
        session.credential = credential
        self._turn_to(host if host == credential.standby else credential.host)

    @asynccontextmanager
    async def until_moved(self) -> AsyncIterator[None]:
        """Break off the block once the node runs on its other host, and turn to that."""
        who = self._session.credential
        if not who.standby:
            yield
            return
        other = who.host if self.resolver.host == who.standby else who.standby
        with suppress(TimeoutError):
            async with asyncio.timeout(None) as limit:
                watch = asyncio.create_task(self._watch(other, limit))
                try:
                    yield
                finally:
                    watch.cancel()

    async def _watch(self, host: str, limit: asyncio.Timeout) -> None:
        who = self._session.credential
        key = asyncio.get_running_loop(), who.node, host, who.port
        door = _doors.get(key) or _doors.setdefault(key, _Door(host, who.port))
        self._session.incarnation = await door.await_successor(self._session)
        self._turn_to(host)
        limit.reschedule(0)

    def _turn_to(self, host: str) -> None:
        self.resolver = dialling.BackgroundResolver(host, self._session.credential.port)
