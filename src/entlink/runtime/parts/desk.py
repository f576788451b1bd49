"""The socket in `run/` at which a process answers the operator's commands on its own machine.

Unlike a signal, a question gets an answer, reaches another container on the same volume, and is
seen to end with the command that asked it.
"""

import logging
import os
import select
import socket
import sys
import zlib
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from typing import Literal

import msgspec
from msgspec import Struct

from entlink.model.config import History
from entlink.runtime.config.addresses import Endpoint
from entlink.runtime.config.layout import Layout
from entlink.runtime.io.loop import Loop
from entlink.runtime.linux import is_readable
from entlink.runtime.parts import locks

MAX_MESSAGE_BYTES = 256 << 10

log = logging.getLogger(__name__)


class StopWish(Struct):
    """That a node drain itself and end. See `stops.py`."""

    timeout_s: float
    life: bytes | None = None
    """If it is to stay stopped, this is what its hold says."""
    is_now: bool = False


class Question(Struct):
    what: Literal[
        "report", "reload", "stand_still", "stop", "leave", "trust", "withhold", "release"
    ]
    seconds: float = 0
    """How long to stand still, at most."""
    wish: StopWish | None = None
    """How a node is to leave."""
    nodes: dict[str, int] = {}
    """The incarnations that a supervisor is to withhold for their move, or to release."""
    since_ns: int = 0
    stops: bool = False
    """See `Fleet.withhold`."""


class DeskAnswer(Struct):
    error: str | None = None
    """What it has refused, and why."""
    notes: list[str] = []
    """What it has taken on, and cannot do yet."""
    address: Endpoint | None = None
    """Where a node listens."""
    histories: dict[str, History] = {}
    """A node's, by peer."""
    started: list[str] = []
    """The parts that a supervisor has started, or tried to."""
    first_runs: list[str] = []
    """Those whose running process is the first of an incarnation that began by a move."""
    failing: dict[str, str] = {}
    """Why each part that a supervisor cannot start has failed."""
    forgone: list[str] = []
    """Some of a node's orders that have ended without outcomes which its disk had at its start."""
    marks: bytes | None = None
    """Those that the version with which a node runs names for its secrets."""
    version: int = 0
    """With take-over, the part has taken on this version, or a later one."""


class Caller:
    """Either end of one connection."""

    def __init__(self, connection: socket.socket) -> None:
        self._connection = connection
        self.close, self.fileno = connection.close, connection.fileno

    def send(self, message: Question | DeskAnswer) -> bool:
        try:
            self._connection.send(msgspec.msgpack.encode(message), socket.MSG_DONTWAIT)
        except OSError:
            return False
        return True

    def receive(self, timeout_s: float) -> bytes | None:
        """Empty if the other end has gone, and None if it is silent."""
        if not is_readable(self._connection.fileno(), timeout_s):
            return None
        try:
            return self._connection.recv(MAX_MESSAGE_BYTES)
        except OSError:
            return b""

    def answer(self, timeout_s: float) -> DeskAnswer | None:
        data = self.receive(timeout_s)
        return msgspec.msgpack.decode(data, type=DeskAnswer) if data else None

    def keep_until_exit(self) -> None:
        """The other end then learns when this process has ended."""
        self._connection.detach()


class Desk:
    """Open it once the name is claimed, and before any file is read that a reload would change."""

    def __init__(self, loop: Loop, layout: Layout, name: str, asked: Callable[[], None]) -> None:
        self.waiting: deque[tuple[Question, Caller]] = deque()
        self._loop = loop
        self._asked = asked
        self._names = str(layout.directory), name
        self._stoppers: list[int] = []
        self._socket = _new_socket()
        try:
            with _address(layout, name) as address:
                with suppress(FileNotFoundError):
                    os.unlink(address)
                self._socket.bind(address)
                os.chmod(address, 0o600)
        except OSError as error:
            log.error("commands cannot reach it, as it has no socket in %s: %s", layout.run, error)
            return
        self._socket.listen()
        loop.watch(self._socket.fileno(), self._accept, select.EPOLLIN | select.EPOLLET)

    def pass_on(self, wish: StopWish, address: Endpoint | None, caller: Caller) -> None:
        """Start the process that carries a node's wish out. It answers the caller."""
        self._stoppers = [pid for pid in self._stoppers if not os.waitpid(pid, os.WNOHANG)[0]]
        request = msgspec.json.encode((os.getpid(), *self._names, wish, address))
        command = sys.executable, "-Pm", "entlink.runtime.parts.stops", request
        as_input = [(os.POSIX_SPAWN_DUP2, caller.fileno(), 0)]
        try:
            pid = os.posix_spawn(sys.executable, command, os.environ, file_actions=as_input)
            self._stoppers.append(pid)
        except OSError as error:
            caller.send(DeskAnswer(f"the node cannot start to drain itself: {error.strerror}"))
        caller.close()

    def _accept(self, _events: int) -> None:
        with suppress(OSError):
            while True:
                connection, _ = self._socket.accept()
                self._loop.watch(connection.fileno(), partial(self._hear, connection))

    def _hear(self, connection: socket.socket, _events: int) -> None:
        caller = Caller(connection)
        if (data := caller.receive(0)) is None:
            return
        self._loop.forget(connection.fileno())
        try:
            self.waiting.append((msgspec.msgpack.decode(data, type=Question), caller))
        except msgspec.DecodeError:
            caller.close()
        else:
            self._asked()


def call(layout: Layout, name: str, question: Question) -> Caller | None:
    """None if nothing listens. A paused process gets the question when it runs again."""
    connection = _new_socket()
    caller = Caller(connection)
    with (
        suppress(FileNotFoundError, ConnectionError, BlockingIOError),
        _address(layout, name) as address,
    ):
        connection.connect(address)
        if caller.send(question):
            return caller
    caller.close()
    return None


def ask(layout: Layout, name: str, question: Question, timeout_s: float) -> DeskAnswer | None:
    if (caller := call(layout, name, question)) is None:
        return None
    try:
        return caller.answer(timeout_s)
    finally:
        caller.close()


def failed_starts(layout: Layout, timeout_s: float) -> dict[str, str]:
    """Why this machine's supervisors cannot start each of some parts."""
    failures: dict[str, str] = {}
    with suppress(OSError):  # Another user's folder has no sockets for this one.
        for name in filter(locks.is_supervisor, locks.running(layout)):
            failures |= (ask(layout, name, Question("report"), timeout_s) or DeskAnswer()).failing
    return failures


def _new_socket() -> socket.socket:
    return socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK)


@contextmanager
def _address(layout: Layout, name: str) -> Iterator[str]:
    """A socket's path has at most 107 bytes, which a folder's or a host's name could use up."""
    folder = os.open(layout.run, os.O_PATH | os.O_DIRECTORY)
    try:
        yield f"/proc/self/fd/{folder}/{name[:64]}.{zlib.crc32(name.encode()):08x}.socket"
    finally:
        os.close(folder)
