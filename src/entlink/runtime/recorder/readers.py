"""A process that answers questions from the store.

A thread would do so in turns with the one that writes, which lets go of the interpreter for each
row, and would then wait for it for milliseconds each time.
"""

import asyncio
import os
import signal
import socket
from contextlib import closing
from functools import partial

from msgspec import Struct, msgpack

from entlink.records.answers import answer
from entlink.records.coverage import Proof
from entlink.records.database import StoreError
from entlink.runtime import linux
from entlink.runtime.errors import NetworkError
from entlink.runtime.parts.forking import fork
from entlink.runtime.recorder import lines, stores
from entlink.runtime.recorder.keeper import now_s
from entlink.runtime.recorder.stores import Place
from entlink.wire.queries import Answer, Failure, Question

_NICENESS, _CROWDED_NICENESS = 3, 7
"""It is added to the writer's, so that a query gives way to orders, but is not starved."""


class _Errand(Struct):
    place: Place
    question: Question | None
    """None asks for a check of the whole store, which only a `Failure` answers."""
    proof: Proof | None


class Reader:
    """Make it before any thread of the recorder, and before its store is opened."""

    def __init__(self, name: str, *, is_crowded: bool) -> None:
        niceness = _CROWDED_NICENESS if is_crowded else _NICENESS
        self._socket, theirs = socket.socketpair()
        with theirs:
            self._pid = fork(name, partial(_serve, theirs, niceness))
        self._turn = asyncio.Lock()
        self._line: lines.Line | None = None
        self._reading: asyncio.Task[bytes] | None = None

    async def ask(
        self, place: Place, question: Question | None, proof: Proof | None = None
    ) -> bytes:
        """The answer stays encoded. A question that is cancelled while in line costs nothing."""
        async with self._turn:
            self._line = self._line or lines.Line(*await asyncio.open_connection(sock=self._socket))
            if self._reading:
                await asyncio.shield(self._reading)
            self._line.send(msgpack.encode(_Errand(place, question, proof)))
            self._reading = asyncio.create_task(self._read(self._line))
            return await asyncio.shield(self._reading)

    async def _read(self, line: lines.Line) -> bytes:
        try:
            return await line.receive(lines.MAX_RESPONSE_BYTES)
        except OSError:
            raise NetworkError("its process for questions has ended") from None

    def end(self) -> None:
        os.kill(self._pid, signal.SIGKILL)
        os.waitpid(self._pid, 0)


def _serve(parent: socket.socket, niceness: int) -> None:
    linux.close_files_except(parent.fileno())
    linux.give_way(niceness)
    stream = parent.makefile("rb")
    while size := int.from_bytes(stream.read(4)):
        errand = msgpack.decode(stream.read(size), type=_Errand)
        parent.sendall(lines.framed(msgpack.encode(_answer(errand))))


def _answer(errand: _Errand) -> Answer | None:
    """The store is opened for each question, as it may have been replaced since the last."""
    try:
        if errand.place.is_missing:
            raise StoreError(errand.place.where, "it does not exist")
        with closing(stores.connect(errand.place)) as store:
            stores.check_owner(store, errand.place.network)
            if errand.question is None:
                store.check()
                return None
            return answer(store, errand.question, now_s(), errand.proof)
    except StoreError as error:
        return Failure(str(error), is_damage=error.is_damage)
