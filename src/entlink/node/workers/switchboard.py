"""One client's connection to a node of several workers.

The worker that took the connection is its *home*. That opens a *lane* to each worker that the
client deals with, and counts as having one to itself. The switchboard passes each request to the
lanes that it concerns, and their events to the client. It reads an event only while it is gathering
the answers to a request that went to several. The lanes get that under a `ref` of its own.
"""

import re
from collections import deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial
from typing import Protocol

import msgspec
from msgspec.structs import replace

from entlink.model.time import MS, NEVER, SECOND
from entlink.node.connection import ClientConnection
from entlink.node.workers import answers
from entlink.node.workers.answers import Answer, Question
from entlink.node.workers.bulletins import OnceNoted
from entlink.node.workers.program_line import ProgramLine
from entlink.node.workers.routes import Routes
from entlink.wire import client_messages as client

MAX_WAITING = 2048
"""So many of a connection's requests may await several workers."""
MAX_UNANSWERED_PINGS = 4096
MAX_HELD_BYTES = 1 << 20
LONGEST_HELD_NS = 100 * MS
"""Once an order has waited so long for the answer to a first `accept`, no worker delays that."""
REPORT_WITHIN_NS = 4 * SECOND

_PING = b'{"type":"ping"'
_ABOUT_AN_ORDER = re.compile(rb'\{"type":"(\w+)","order":"([^"]+)"')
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
        self, accept: client.Accept, workers: list[int], then: OnceNoted, now: int
    ) -> None:
        """Give the client's first `accept` to these workers, which have no lane."""

    def vouch_for(self, workers: Iterable[int]) -> None:
        """The client's `accept` is answered, and just these workers have yet to take it on."""

    def to_lane(self, worker: int, data: bytes, now: int) -> None:
        """This opens the lane if need be."""

    def flush(self) -> None:
        """Write what `to_lane` was given. Lines that came together so wake a worker only once."""

    def to_client(self, data: bytes) -> None: ...

    def wake_by(self, at: int) -> None:
        """Call `end_overdue` then, or earlier."""

    def have_refused(self, runner: int, program: client.RunProgram, now: int) -> None: ...


@dataclass(slots=True, eq=False)
class _Gathering:
    question: Question
    """As the lanes get it."""
    awaited: set[int]
    conclude: Callable[["_Gathering", int], None]
    lines: dict[int, tuple[Answer, bytes]] = field(default_factory=dict)
    client_ref: int = 0
    overdue_at: int = NEVER


class Switchboard:
    """An exception here closes only its connection, unless it comes out of the node's own code."""

    def __init__(
        self, connection: ClientConnection, home: int, routes: Routes, wires: Wires, first_ref: int
    ) -> None:
        """`connection` is the home worker's end of its own lane."""
        self._connection = connection
        self._home = home
        self._routes = routes
        self._wires = wires
        self._is_in_node = False
        self._partial = b""
        self._unread: dict[int, bytes] = {}
        """The line that each lane has begun."""
        self._pinging: deque[int] = deque()
        """The lane of each `ping` that the client has yet to answer."""
        self._forgotten_pings = 0  # These came before them.
        self._first_ref = self._next_ref = first_ref
        self._gatherings: dict[int, _Gathering] = {}  # by their own `ref`s
        self._owed = 0
        """The lanes have yet to give so many answers to those `ref`s, needed or not."""
        self._first_accept: _Gathering | None = None
        """No incoming order may reach the client before the answer to this."""
        self._held_orders: set[bytes] = set()
        self._held: dict[int, bytearray] = {}
        """By lane, their events and the pings since, whose pongs say that those were read."""
        self._programs = ProgramLine()

    # From the client

    def client_said(self, data: bytes, now: int) -> None:
        try:
            self._read_requests(data, now)
        except Exception:
            if self._is_in_node:
                raise
            self._connection.fail()
        self._wires.flush()

    def _read_requests(self, data: bytes, now: int) -> None:
        *lines, self._partial = (self._partial + data).split(b"\n")
        for line in lines:
            if self._connection.closed:
                break
            if self._connection.app:
                self._pass_on(line + b"\n", now)
            else:
                self._greet(line + b"\n", now)
        if len(self._partial) > client.MAX_REQUEST_BYTES:  # The home lane rejects it.
            self._to_lane(self._home, self._partial, now)
            self._partial = b""

    def _to_lane(self, worker: int, line: bytes, now: int) -> None:
        self._is_in_node = True
        self._wires.to_lane(worker, line, now)
        self._is_in_node = False

    def _greet(self, hello: bytes, now: int) -> None:
        """A stranger costs the other workers nothing."""
        self._to_lane(self._home, hello, now)
        if self._connection.app:
            self._wires.introduce(_decode_hello(hello), now)

    def _pass_on(self, line: bytes, now: int) -> None:
        request = _request_in(line)
        if type(request) is client.Pong and self._forgotten_pings:
            self._forgotten_pings -= 1
        elif type(request) is client.Pong:
            self._to_lane(self._pinging.popleft() if self._pinging else self._home, line, now)
        elif request is None or type(request) is client.Hello:
            self._to_lane(self._home, line, now)  # That lane says what is wrong with it.
        elif type(request) is client.ShowToken:
            self._to_lane(self._home, line, now)
        elif type(request) is client.RunProgram:
            self._queue_program(request, line, now)
        elif type(request) is client.Accept:
            self._pass_accept_on(request, now)
        elif len(workers := self._routes.workers_for(request)) > 1 and isinstance(
            request, Question
        ):
            if type(request) is client.Sync:  # The other workers have had nothing to save.
                workers = self._home, *self._wires.lanes
            conclude = self._spread_drain if type(request) is client.Drain else self._answer
            gathering = self._gather(request, workers, conclude)
            self._ask(gathering, workers, now)
            if type(request) is client.Inspect:
                self._limit(gathering, now + REPORT_WITHIN_NS)
        else:
            for worker in workers:
                self._to_lane(worker, line, now)
                if worker != self._routes.runner and (pairs := _pairs_in(request)):
                    self._programs.note(worker, pairs, partial(self._echo, request, now))

    def _pass_accept_on(self, request: client.Accept, now: int) -> None:
        """Nearly every client sends one, so the first opens no lane. Only the home may refuse."""
        former = self._connection.acceptance
        gathering = self._gather(request, [self._home], self._answer)
        if not (request.again or former):
            self._first_accept = gathering
        self._ask(gathering, [self._home], now)
        if (accept := self._connection.acceptance) is former or accept is None:
            return
        others = [each for each in self._routes.workers_for(request) if each != self._home]
        laneless = [] if former else [each for each in others if each not in self._wires.lanes]
        gathering.awaited.update(others)
        self._ask(gathering, [each for each in others if each not in laneless], now)
        if not former:
            self._wires.spread_accept(accept, laneless, partial(self._heard, gathering), now)

    def _gather(
        self,
        question: Question,
        workers: Iterable[int],
        conclude: Callable[[_Gathering, int], None],
    ) -> _Gathering:
        gathering = _Gathering(replace(question, ref=self._next_ref), set(workers), conclude)
        gathering.client_ref = question.ref
        self._gatherings[self._next_ref] = gathering
        self._next_ref += 1
        if len(self._gatherings) > MAX_WAITING:
            self._connection.reject(STALLED)
        return gathering

    def _ask(self, gathering: _Gathering, workers: Iterable[int], now: int) -> None:
        """The home acts on the question before any other worker gets it."""
        line = msgspec.json.encode(gathering.question) + b"\n"
        for worker in workers:
            self._owed += 1
            self._to_lane(worker, line, now)

    def _limit(self, gathering: _Gathering, at: int) -> None:
        gathering.overdue_at = min(gathering.overdue_at, at)
        self._wires.wake_by(gathering.overdue_at)

    def _queue_program(self, request: client.RunProgram, line: bytes, now: int) -> None:
        self._programs.add(request, line, partial(self._echo, request, now), now)
        self._send_programs(now)
        self._refuse_programs(now)

    def _echo(
        self,
        after: client.Request,
        now: int,
        worker: int,
        then: Callable[[int], None] | None = None,
    ) -> set[int]:
        question, go_on = client.LookUp("", ref=0, now=after.now), then or self._send_programs
        gathering = self._gather(question, [worker], lambda _, now: go_on(now))
        self._ask(gathering, [worker], now)
        return gathering.awaited

    def _send_programs(self, now: int) -> None:
        for ready in self._programs.take_ready():
            self._to_lane(self._routes.runner, ready, now)

    def end_overdue(self, now: int) -> None:
        for gathering in [each for each in self._gatherings.values() if each.overdue_at < NEVER]:
            if now < gathering.overdue_at:
                self._wires.wake_by(gathering.overdue_at)
            elif gathering is self._first_accept:
                self._answer_ahead(gathering, now)
            else:
                del self._gatherings[gathering.question.ref]
                why = f"this node's worker {min(gathering.awaited)} does not answer"
                self._connection.send(client.Error("busy", why, gathering.client_ref))
        self._refuse_programs(now)
        self._wires.flush()

    def _answer_ahead(self, accept: _Gathering, now: int) -> None:
        """The home has answered by now, unless it waits for one of its links."""
        if self._home in accept.awaited:
            accept.overdue_at = NEVER
            self._limit(accept, now + LONGEST_HELD_NS)
            return
        accept.overdue_at, accept.conclude = NEVER, self._confirm_accept
        self._wires.vouch_for(accept.awaited)
        self._answer(accept, now)

    def _confirm_accept(self, accept: _Gathering, _now: int) -> None:
        if any(type(answer) is client.Error for answer, _ in accept.lines.values()):
            self._connection.reject(STALLED)

    def _refuse_programs(self, now: int) -> None:
        """Only the runner can tell a repeat. Its echo shows that it knows the client."""
        runner = self._routes.runner
        for program in self._programs.take_overdue(now):
            self._echo(program, now, runner, partial(self._wires.have_refused, runner, program))
            self._send_programs(now)
        if self._programs:
            self._wires.wake_by(self._programs.overdue_at)

    # From the lanes

    def lane_said(self, worker: int, data: bytes, now: int) -> None:
        try:
            if self._owed or self._first_accept or self._unread or not data.endswith(b"\n"):
                self._read_events(worker, self._unread.pop(worker, b"") + data, now)
                self._wires.flush()
            else:
                self._forward(worker, data)
        except Exception:
            if self._is_in_node:
                raise
            self._connection.fail()

    def _read_events(self, worker: int, data: bytes, now: int) -> None:
        *lines, rest = data.split(b"\n")
        if rest:
            self._unread[worker] = rest
        passing = bytearray()
        for line in (each + b"\n" for each in lines):
            if own := self._own_answer_in(line):
                self._forward(worker, bytes(passing))
                passing.clear()
                self._take_answer(worker, *own, line, now)
            elif self._first_accept and self._is_held(worker, line):
                self._limit(self._first_accept, now + LONGEST_HELD_NS)
                self._held.setdefault(worker, bytearray()).extend(line)
            else:
                passing += line
        self._forward(worker, bytes(passing))
        if sum(map(len, self._held.values())) > MAX_HELD_BYTES:
            self._connection.reject(STALLED)

    def _is_held(self, worker: int, line: bytes) -> bool:
        if not (found := _ABOUT_AN_ORDER.match(line)):
            return line.startswith(_PING) and worker in self._held
        if found[1] == b"incoming":
            self._held_orders.add(found[2])
        return found[2] in self._held_orders

    def _forward(self, worker: int, lines: bytes) -> None:
        if _PING in lines:
            self._pinging.extend([worker] * lines.count(_PING))
            while len(self._pinging) > MAX_UNANSWERED_PINGS:
                self._pinging.popleft()
                self._forgotten_pings += 1
        if lines:
            self._routes.note_events(worker, lines)
            self._wires.to_client(lines)

    def _own_answer_in(self, line: bytes) -> tuple[int, Answer] | None:
        if self._owed and b'"ref":' in line and isinstance(answer := _decode_event(line), Answer):
            ref = answer.ref or 0
            return (ref, answer) if self._first_ref <= ref < self._next_ref else None
        return None

    def _take_answer(self, worker: int, ref: int, answer: Answer, line: bytes, now: int) -> None:
        self._owed -= 1
        if gathering := self._gatherings.get(ref):
            if answers.is_decisive(gathering.question, answer):
                gathering.lines, gathering.awaited = {}, {worker}
            gathering.lines[worker] = answer, line
            self._heard(gathering, worker, now)

    def _heard(self, gathering: _Gathering, worker: int, now: int) -> None:
        gathering.awaited.remove(worker)
        if gathering.conclude == self._confirm_accept:
            self._wires.vouch_for(gathering.awaited)
        if not gathering.awaited:
            del self._gatherings[gathering.question.ref]
            gathering.conclude(gathering, now)

    def _spread_drain(self, gathering: _Gathering, now: int) -> None:
        """The others follow the home's decision, which may have waited for a `pong`."""
        if any(type(answer) is client.Error for answer, _ in gathering.lines.values()):
            self._answer(gathering, now)
        else:
            others = sorted(gathering.lines.keys() - {self._home})
            again = replace(gathering.question, ref=gathering.client_ref)
            self._ask(self._gather(again, others, self._answer), others, now)

    def _answer(self, gathering: _Gathering, now: int) -> None:
        question, ref = gathering.question, gathering.client_ref
        given = [gathering.lines[worker] for worker in sorted(gathering.lines)]
        joined = answers.joined(question, [answer for answer, _ in given])
        line = next((line for answer, line in given if answer is joined), None)
        line = line or msgspec.json.encode(joined) + b"\n"
        self._wires.to_client(line.replace(b'"ref":%d' % question.ref, b'"ref":%d' % ref))
        is_disputed = any(type(answer) is not type(joined) for answer, _ in given)
        if is_disputed and type(question) is client.Accept:
            self._connection.reject(STALLED)  # Some workers have taken it on, and must drop it.
        elif gathering is self._first_accept:
            held, self._held = self._held, {}
            self._first_accept, self._held_orders = None, set()
            for worker, lines in held.items():
                self._forward(worker, bytes(lines))


def _pairs_in(request: client.Request) -> list[str]:
    if type(request) is client.Operate:
        return [action.pair for action in request.actions]
    return request.pairs if type(request) is client.Release else []


def _request_in(line: bytes) -> client.Request | None:
    try:
        return None if len(line) - 1 > client.MAX_REQUEST_BYTES else _decode_request(line)
    except (msgspec.DecodeError, RecursionError, UnicodeDecodeError):
        return None
