"""One client's connection to a node of several workers.

The worker that took the connection is its *home*. That opens a *lane* to each worker that the
client deals with, and counts as having one to itself. The switchboard passes each request to the
lanes that it concerns, and their events to the client. It reads an event only while it is gathering
the answers to a request that went to several.
"""

from collections import deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial
from typing import Protocol

import msgspec

from entlink.node.connection import ClientConnection
from entlink.node.workers import answers
from entlink.node.workers.answers import Answer, Question
from entlink.node.workers.routes import Routes
from entlink.wire import client_messages as client

MAX_WAITING = 2048
"""So many of a connection's requests may await several workers."""
MAX_WAITING_PROGRAMS = 256
MAX_UNANSWERED_PINGS = 4096
MAX_HELD_BYTES = 1 << 20

_PING = b'{"type":"ping"}\n'
_LANELESS = -1
"""Stands for all the workers that hear of a request in a bulletin."""
STALLED = client.Error("busy", "one of this node's workers does not keep up")
_decode_request = msgspec.json.Decoder(client.Request).decode
_decode_hello = msgspec.json.Decoder(client.Hello).decode
_decode_event = msgspec.json.Decoder(client.Event).decode


class Wires(Protocol):
    """What a switchboard needs of its worker."""

    lanes: dict[int, int]
    """The stream to each of the other workers that has a lane."""

    def introduce(self, hello: client.Hello, now: int) -> None:
        """Tell the other workers of the client."""

    def spread_accept(
        self, accept: client.Accept, once_noted: Callable[[int], None], now: int
    ) -> None:
        """Give the client's first `accept` to the workers that have no lane."""

    def to_lane(self, worker: int, data: bytes, now: int) -> None:
        """This opens the lane if need be."""

    def flush(self) -> None:
        """Write what `to_lane` was given. Lines that came together so wake a worker only once."""

    def to_client(self, data: bytes) -> None: ...


@dataclass(slots=True, eq=False)
class _Gathering:
    question: Question
    awaited: set[int]
    conclude: Callable[["_Gathering", int], None]
    lines: dict[int, tuple[Answer, bytes]] = field(default_factory=dict)
    is_concluded: bool = False


class Switchboard:
    def __init__(self, connection: ClientConnection, home: int, routes: Routes, wires: Wires):
        """`connection` is the home worker's end of its own lane."""
        self._connection = connection
        self._home = home
        self._routes = routes
        self._wires = wires
        self._partial = b""
        self._unread: dict[int, bytearray] = {}
        """What each lane has sent, and has yet to be passed on."""
        self._pinging: deque[int] = deque()
        """The lane of each `ping` that the client has yet to answer."""
        self._forgotten_pings = 0  # These came before them.
        self._gatherings: dict[int, list[_Gathering]] = {}  # by `ref`
        self._first_accept: _Gathering | None = None
        self._has_accepted = False
        self._touched: set[int] = set()
        """These lanes may have yet to handle a request about qubits."""
        self._programs: deque[tuple[_Gathering | None, bytes]] = deque()

    # From the client

    def client_said(self, data: bytes, now: int) -> None:
        *lines, self._partial = (self._partial + data).split(b"\n")
        for line in lines:
            if self._connection.closed:
                break
            if self._connection.app:
                self._pass_on(line + b"\n", now)
            else:
                self._greet(line + b"\n", now)
        if len(self._partial) > client.MAX_REQUEST_BYTES:  # The home lane rejects it.
            self._wires.to_lane(self._home, self._partial, now)
            self._partial = b""
        self._wires.flush()

    def _greet(self, hello: bytes, now: int) -> None:
        """A stranger costs the other workers nothing."""
        self._wires.to_lane(self._home, hello, now)
        if self._connection.app:
            self._wires.introduce(_decode_hello(hello), now)

    def _pass_on(self, line: bytes, now: int) -> None:
        try:
            request = _decode_request(line)
        except (msgspec.DecodeError, RecursionError, UnicodeDecodeError):
            self._wires.to_lane(self._home, line, now)  # That lane says what is wrong with it.
            return
        if type(request) is client.Pong and self._forgotten_pings:
            self._forgotten_pings -= 1
            return
        if type(request) is client.Pong or type(request) is client.Hello:
            is_owed = self._pinging and type(request) is client.Pong
            self._wires.to_lane(self._pinging.popleft() if is_owed else self._home, line, now)
            return
        workers = self._routes.workers_for(request)
        if type(request) is client.Release or type(request) is client.Operate:
            self._touched.update(workers)
        elif type(request) is client.RunProgram:
            self._queue_program(request, line, now)
            return
        elif type(request) is client.Accept:
            self._pass_accept_on(request, workers, line, now)
            return
        elif len(workers) > 1 and isinstance(request, Question):
            if type(request) is client.Sync:  # The other workers have had nothing to save.
                workers = self._home, *self._wires.lanes
            self._gather(request, workers, self._answer)
        for worker in workers:
            self._wires.to_lane(worker, line, now)

    def _pass_accept_on(
        self, request: client.Accept, workers: Iterable[int], line: bytes, now: int
    ) -> None:
        """Nearly every client sends one, so the first opens no lane."""
        is_first, self._has_accepted = not self._has_accepted, True
        if is_first:
            workers = self._home, *self._wires.lanes
        gathering = self._gather(request, workers, self._answer)
        if not (request.again or self._first_accept):
            self._first_accept = gathering
        for worker in workers:
            self._wires.to_lane(worker, line, now)
        if is_first and self._connection.acceptance:
            gathering.awaited.add(_LANELESS)
            self._wires.spread_accept(request, partial(self._heard, _LANELESS, gathering), now)

    def _gather(
        self,
        question: Question,
        workers: Iterable[int],
        conclude: Callable[[_Gathering, int], None],
    ) -> _Gathering:
        gathering = _Gathering(question, set(workers), conclude)
        of_ref = self._gatherings.setdefault(question.ref, [])
        of_ref.append(gathering)
        if len(self._gatherings) * len(of_ref) > MAX_WAITING:
            self._connection.reject(STALLED)
        return gathering

    def _queue_program(self, request: client.RunProgram, line: bytes, now: int) -> None:
        """A program must not overtake a rotation of its halves, so their lanes answer first."""
        (runner,) = self._routes.workers_for(request)

        def send_ready(_: _Gathering | None, now: int) -> None:
            while self._programs and not ((first := self._programs[0][0]) and first.awaited):
                self._wires.to_lane(runner, self._programs.popleft()[1], now)

        touched, self._touched = sorted(self._touched - {runner}), set()
        echo = client.LookUp("", ref=request.ref, now=request.now)
        self._programs.append((self._gather(echo, touched, send_ready) if touched else None, line))
        if len(self._programs) > MAX_WAITING_PROGRAMS:
            self._connection.reject(STALLED)
        for worker in touched:
            self._wires.to_lane(worker, msgspec.json.encode(echo) + b"\n", now)
        send_ready(None, now)

    # From the lanes

    def lane_said(self, worker: int, data: bytes, now: int) -> None:
        is_plain = not (self._gatherings or self._unread)
        if is_plain and data.endswith(b"\n"):
            self._forward(worker, data)
            return
        unread = self._unread.setdefault(worker, bytearray())
        unread += data
        self._read_on(worker, now)
        self._wires.flush()
        if len(unread) > MAX_HELD_BYTES and self._is_held(worker):
            self._connection.reject(STALLED)

    def _is_held(self, worker: int) -> bool:
        """No incoming order may reach the client before the `ok` to its first `accept`."""
        accept = self._first_accept
        return accept is not None and not accept.is_concluded and worker not in accept.awaited

    def _read_on(self, worker: int, now: int) -> None:
        while (unread := self._unread.get(worker)) and not self._is_held(worker):
            needs_reading = self._gatherings and b'"ref":' in unread
            if not (end := (unread.find if needs_reading else unread.rfind)(b"\n") + 1):
                return
            lines = bytes(unread[:end])
            del unread[:end]
            if not unread:
                del self._unread[worker]
            if not (needs_reading and self._is_gathered(worker, lines, now)):
                self._forward(worker, lines)

    def _forward(self, worker: int, lines: bytes) -> None:
        if _PING in lines:
            self._pinging.extend([worker] * lines.count(_PING))
            while len(self._pinging) > MAX_UNANSWERED_PINGS:
                self._pinging.popleft()
                self._forgotten_pings += 1
        self._routes.note_events(worker, lines)
        self._wires.to_client(lines)

    def _is_gathered(self, worker: int, line: bytes, now: int) -> bool:
        if b'"ref":' not in line:
            return False
        answer = _decode_event(line)
        if not isinstance(answer, Answer) or answer.ref is None:
            return False
        of_ref = self._gatherings.get(answer.ref, [])
        gathering = next((each for each in of_ref if worker in each.awaited), None)
        if gathering is None:
            return False
        if is_decisive := answers.is_decisive(gathering.question, answer):
            gathering.lines.clear()
        gathering.lines[worker] = answer, line
        self._heard(worker, gathering, now, is_decisive=is_decisive)
        return True

    def _heard(
        self, worker: int, gathering: _Gathering, now: int, *, is_decisive: bool = False
    ) -> None:
        gathering.awaited.remove(worker)
        if not gathering.awaited:
            of_ref = self._gatherings[ref := gathering.question.ref]
            of_ref.remove(gathering)
            if not of_ref:
                del self._gatherings[ref]
        if (is_decisive or not gathering.awaited) and not gathering.is_concluded:
            gathering.is_concluded = True
            gathering.conclude(gathering, now)

    def _answer(self, gathering: _Gathering, now: int) -> None:
        given = [gathering.lines[worker] for worker in sorted(gathering.lines)]
        joined = answers.joined(gathering.question, [answer for answer, _ in given])
        line = next((line for answer, line in given if answer is joined), None)
        self._wires.to_client(line or msgspec.json.encode(joined) + b"\n")
        is_disputed = any(type(answer) is not type(joined) for answer, _ in given)
        if is_disputed and type(gathering.question) is client.Accept:
            self._connection.reject(STALLED)  # Some workers have taken it on, and must drop it.
        for worker in list(self._unread) if gathering is self._first_accept else ():
            self._read_on(worker, now)
