"""A recorder's own port, at which operators and its twin ask. It always speaks TLS."""

import asyncio
import hmac
import socket
import ssl
from collections.abc import Coroutine
from contextlib import ExitStack, closing, suppress

from msgspec import DecodeError, msgpack

from entlink.records.coverage import Proof
from entlink.runtime.config import recorders
from entlink.runtime.io.tls import answer_recorders
from entlink.runtime.recorder import lines
from entlink.runtime.recorder.lines import CheckFile, GetHealth, Greeting, Refresh, Require
from entlink.runtime.recorder.service import Service
from entlink.wire.queries import Failure

MAX_CALLERS = 256
GREET_WITHIN_S = 10
MAX_GREETING_BYTES = 1024


class Port:
    def __init__(self, service: Service) -> None:
        self._service = service
        self._tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self._tls.minimum_version, self._tls.num_tickets = ssl.TLSVersion.TLSv1_3, 0
        self._strangers: dict[asyncio.Task[None] | None, None] = {}
        self._callers = 0

    def configure(self) -> None:
        settings = self._service.settings
        callers = settings.network.recorders
        answer_recorders(self._tls, {each: settings.secrets_with(each) for each in callers})

    async def serve(self, tasks: asyncio.TaskGroup, listening: socket.socket) -> None:
        """The oldest stranger gives way to a new one, so idle connections keep nobody out."""
        with listening:
            while True:
                try:
                    connection, _ = await asyncio.get_running_loop().sock_accept(listening)
                except OSError:
                    await asyncio.sleep(lines.BEAT_S)
                    continue
                self._strangers[tasks.create_task(self._talk(connection))] = None
                await asyncio.sleep(0)
                if len(self._strangers) > MAX_CALLERS and (oldest := next(iter(self._strangers))):
                    del self._strangers[oldest]
                    oldest.cancel()

    async def _talk(self, connection: socket.socket) -> None:
        with connection, suppress(OSError, DecodeError), ExitStack() as stack:
            try:
                async with asyncio.timeout(GREET_WITHIN_S):
                    line = stack.enter_context(closing(await self._secure(connection)))
                    greeting = lines.decode_request(await line.receive(MAX_GREETING_BYTES))
            finally:
                self._strangers.pop(asyncio.current_task(), None)
            if isinstance(greeting, Greeting) and self._callers < MAX_CALLERS:
                self._callers += 1
                try:
                    await self._answer_all(line, greeting)
                finally:
                    self._callers -= 1

    async def _secure(self, connection: socket.socket) -> lines.Line:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        loop, reader = asyncio.get_running_loop(), asyncio.StreamReader()
        transport, protocol = await loop.connect_accepted_socket(
            lambda: asyncio.StreamReaderProtocol(reader), connection, ssl=self._tls
        )
        return lines.Line(reader, asyncio.StreamWriter(transport, protocol, reader, loop))

    async def _answer_all(self, line: lines.Line, greeting: Greeting) -> None:
        request: lines.Request = greeting
        proof = None
        while self._accepts(greeting):  # A rotation may withdraw its token.
            if isinstance(request, Require):
                proof = request.proof
            line.send(await self._with_beats(line, self._answer(request, proof)))
            await line.writer.drain()
            request = lines.decode_request(await line.receive(lines.MAX_REQUEST_BYTES))

    def _accepts(self, greeting: Greeting) -> bool:
        settings = self._service.settings
        tokens = map(recorders.token, settings.secrets_with(greeting.caller))
        return greeting.caller in settings.network.recorders and any(
            hmac.compare_digest(each.encode(), greeting.token.encode()) for each in tokens
        )

    async def _answer(self, request: lines.Request, proof: Proof | None) -> bytes:
        if isinstance(request, CheckFile):
            await self._service.check_file()
        if isinstance(request, Greeting | GetHealth | CheckFile | Require):
            health, settings = self._service.health(), self._service.settings
            if isinstance(request, Greeting):
                health.nodes = recorders.nodes_of(settings.network, settings.name)
            return msgpack.encode(health)
        if isinstance(request, Refresh):
            return msgpack.encode(await self._service.refresh(request))
        return await self._service.answer(request, proof)

    async def _with_beats(self, line: lines.Line, work: Coroutine[None, None, bytes]) -> bytes:
        """The caller waits for a long query, but not for a store that is stuck."""
        task = asyncio.create_task(work)
        try:
            while not (await asyncio.wait([task], timeout=lines.BEAT_S))[0]:
                if stuck := self._service.keeper.stuck:
                    return msgpack.encode(Failure(str(stuck)))
                line.send(b"")
                await line.writer.drain()
            return task.result()
        finally:
            task.cancel()
