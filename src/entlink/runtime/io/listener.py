"""A node's client connections.

Each application gets a bounded share of the node's time and of the buffers, however many
connections it opens. All strangers together count as one more, and give way when there is no room.
"""

import contextlib
import itertools
import logging
import os
import resource
import socket
import ssl
import struct
from collections import OrderedDict, defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from select import EPOLLERR, EPOLLET, EPOLLHUP, EPOLLIN, EPOLLOUT, EPOLLRDHUP
from time import thread_time_ns
from typing import Protocol

from entlink.model.allowance import Allowance
from entlink.model.slotted import Slotted
from entlink.model.time import MS, NEVER, SECOND, US
from entlink.runtime.io.loop import Loop
from entlink.runtime.io.side_thread import SideThread
from entlink.runtime.io.tls import TlsFilter
from entlink.runtime.io.udp import Place, socket_at
from entlink.runtime.linux import now_ns

MAX_CONNECTIONS = 20_480
RESERVED_FILES = 128
"""Descriptors that clients must leave for the ledger, the log and reloads."""
CROWD_FROM = 64
"""A party's further connections have a loop of their own, so no other's input waits behind them."""
ACCEPTS_PER_TURN = 8
READ_BYTES_PER_TURN = 8 * 1024
READS_PER_TURN = 8
CLOSING_NS = 5 * MS
"""Once hang-ups have taken so much of a turn, the rest wait for the next."""
TURN_NS = 500 * US
"""A party's turn ends after so many reads, or with the step that takes it past this time."""
GREETING_READS = 4
"""Enough for a TLS handshake and a `hello`."""
MAX_HANDSHAKE_THREADS = 8
"""Answering a TLS greeting takes up to 3 ms. The threads get at most half of the CPUs."""
LONG_QUEUE = 256
"""Behind so many handshakes, the oldest client is about to give up, so the newest goes first."""
MAX_UNSENT_BYTES = 16 << 20
MAX_UNSENT_BYTES_IN_ALL = 128 << 20
LINGER_NS = SECOND
"""Closing at once would reset the connection, and the client might never read why."""
_TLS_FAILED = "dropped a client whose TLS failed: %s"
_HUNG_UP = EPOLLRDHUP | EPOLLHUP | EPOLLERR
_LAST_DATA_SENT = struct.Struct("44xI")
"""This is `struct tcp_info`, up to its `tcpi_last_data_sent`, which is in milliseconds."""

log = logging.getLogger(__name__)


class Service(Protocol):
    def client_connected(self, connection: int, made_at: int, now: int) -> None: ...
    def client_data(self, connection: int, data: bytes, now: int) -> None: ...
    def client_closed(self, connection: int, now: int) -> None: ...


def max_clients() -> int:
    """Connections that applications may hold. The rest are for those yet to say who they are."""
    return 3 * _capacity() // 4


def start_listening(listening: socket.socket) -> None:
    """A connection inherits only the options that were set before it came."""
    listening.setblocking(False)
    listening.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    _probe_silent_clients(listening)
    listening.listen(MAX_CONNECTIONS)


def _capacity() -> int:
    open_files, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    return min(MAX_CONNECTIONS, max(open_files - RESERVED_FILES, open_files // 2))


@dataclass(eq=False, slots=True)
class _Party:
    """One application's connections, or all those that are not welcome yet, or any more."""

    members: "dict[_Connection, None]" = field(default_factory=dict)
    """Oldest first."""
    queue: "OrderedDict[_Connection, None]" = field(default_factory=OrderedDict)
    """Those with input that waits for a later turn."""
    turn: int = 0
    reads: int = 0
    took_ns: int = 0
    """Both in that turn."""
    allowance: Allowance = field(default_factory=Allowance)
    unsent_bytes: int = 0


@dataclass(eq=False, slots=True)
class _Connection:
    number: int
    stream: socket.socket
    tls: TlsFilter | None
    party: _Party
    loop: Loop
    unsent: bytearray = field(default_factory=bytearray)
    unread: bytes = b""
    """What its turn ended before."""
    reads: int = 0
    closing: bool = False
    """The service is done with it: nothing more is read."""
    is_lent: bool = False
    """A thread is answering its TLS greeting, so nothing is read or written meanwhile."""
    is_held_up: bool = False
    """What it has said has yet to be passed on, so nothing is read meanwhile."""
    has_hung_up: bool = False
    """The kernel has all that it will ever say. Only a hub's worker notes this."""

    @property
    def awaits_handshake(self) -> bool:
        return self.tls is not None and not self.reads


def _next_in(party: _Party) -> _Connection:
    first = next(iter(party.queue))
    if not first.awaits_handshake or len(party.queue) < LONG_QUEUE:
        return first
    return next(each for each in reversed(party.queue) if each.awaits_handshake)


_Answered = tuple[_Connection, bytes | None]


def _answer_greeting(connection: _Connection, tls: TlsFilter, greeting: bytes) -> _Answered:
    """This runs on a side thread. The answer is None if the greeting is faulty."""
    try:
        return connection, tls.decrypt(greeting)[1]
    except ssl.SSLError as error:
        log.info(_TLS_FAILED, error)
        return connection, None


class ClientListener(metaclass=Slotted):
    def __init__(
        self,
        loop: Loop,
        place: Place,
        service: Service,
        tls: ssl.SSLContext | None,
        application_of: Callable[[int], str] = lambda _: "any",
    ) -> None:
        """`application_of` is asked about a connection when the service first writes to it."""
        self._application_of = application_of
        self._loop = loop
        self._crowd = loop.nested()
        self._service = service
        self.tls = tls
        self._socket = socket_at(place, socket.SOCK_STREAM)
        start_listening(self._socket)
        loop.watch(self._socket.fileno(), self._accept)

        self._capacity = _capacity()
        self._numbers = itertools.count(1)
        self._connections: dict[int, _Connection] = {}
        self._strangers = _Party()
        self._parties = defaultdict(_Party, {"": self._strangers})
        self._queued: dict[_Party, None] = {}
        self._lingering: deque[tuple[int, _Connection]] = deque()
        self._gone: deque[tuple[int, _Party]] = deque()
        self._handshakers: list[SideThread[_Answered]] = []
        cpus = os.sched_getaffinity(os.getppid())  # It may have pinned this node until it is busy.
        self._spare_handshakes = min(MAX_HANDSHAKE_THREADS, len(cpus) // 2 or 1)
        self.wake_at = NEVER
        """When to call `tidy`."""

    def write(self, number: int, data: bytes) -> None:
        connection = self._connections.get(number)
        if connection and not (connection.closing or connection.is_lent):
            if connection.party is self._strangers:
                self._move(connection, self._parties[self._application_of(number)])
            try:
                self._send(connection, connection.tls.encrypt(data) if connection.tls else data)
            except ssl.SSLError:
                self._drop(connection)

    def close(self, number: int) -> None:
        """Close once the client has had a moment to read what was written."""
        connection = self._connections.get(number)
        if connection and not connection.closing:
            connection.closing = True
            self._move(connection, self._strangers)
            self._lingering.append((now_ns() + LINGER_NS, connection))
            self.wake_at = min(self.wake_at, self._lingering[0][0])

    def tidy(self, now: int) -> None:
        """Give the service the input that waited, and the losses that came while it wrote."""
        while self._lingering and self._lingering[0][0] <= now:
            self._drop(self._lingering.popleft()[1])
        for party in list(self._queued):
            while party.queue and self._has_turn(next(iter(party.queue))):
                self._take_turn(_next_in(party))
            if not party.queue:
                del self._queued[party]
        left_ns = CLOSING_NS
        while self._gone and left_ns > 0:
            (number, party), began = self._gone.popleft(), thread_time_ns()
            self._service.client_closed(number, now)
            party.allowance.charge(took_ns := thread_time_ns() - began, now_ns())
            left_ns -= took_ns
        self.wake_at = 0 if self._gone else self._lingering[0][0] if self._lingering else NEVER
        for party in self._queued:
            if not (party.queue and self._awaits_thread(next(iter(party.queue)))):
                self.wake_at = min(self.wake_at, party.allowance.ready_at)

    def _accept(self, _events: int) -> None:
        # When full, go slowly enough for a newcomer to be heard before it is the oldest stranger.
        room = self._capacity - len(self._connections)
        for _ in range(min(max(room, 1), ACCEPTS_PER_TURN)):
            try:
                stream, _ = self._socket.accept()
            except OSError:
                return
            if room <= 0:
                if not self._strangers.members:
                    log.warning("refused a connection: all %d are in use", self._capacity)
                    stream.close()
                    return
                self._drop(next(iter(self._strangers.members)))
            tls = TlsFilter(self.tls) if self.tls else None
            number, now = self._adopt(stream, tls, self._strangers), now_ns()
            self._service.client_connected(number, now - _age_ns(stream), now)

    def _adopt(self, stream: socket.socket, tls: TlsFilter | None, party: _Party) -> int:
        stream.setblocking(False)
        connection = _Connection(next(self._numbers), stream, tls, party, self._loop_for(party))
        party.members[connection] = None
        self._connections[connection.number] = connection
        self._watch(connection)
        return connection.number

    def _loop_for(self, party: _Party) -> Loop:
        return self._loop if len(party.members) < CROWD_FROM else self._crowd

    def _watch(self, connection: _Connection) -> None:
        serve = partial(self._serve, connection)
        connection.loop.watch(connection.stream.fileno(), serve, EPOLLIN | EPOLLRDHUP)

    def _serve(self, connection: _Connection, events: int) -> None:
        if events & EPOLLOUT:
            self._flush(connection)
        if connection.closing:
            if events & (EPOLLHUP | EPOLLERR):
                self._drop(connection)
        elif connection.is_lent or connection.is_held_up:
            return
        elif events & _HUNG_UP and connection.awaits_handshake:
            self._drop(connection)  # It has tired of waiting, here or before it was accepted.
        elif events & (EPOLLIN | _HUNG_UP) and connection not in connection.party.queue:
            if not connection.party.queue and self._has_turn(connection):
                self._take_turn(connection)
            else:
                self._enqueue(connection)

    def _has_turn(self, connection: _Connection) -> bool:
        if not connection.reads and self._awaits_thread(connection):
            return False
        party = connection.party
        if party.turn != self._loop.turns:
            party.turn, party.reads, party.took_ns = self._loop.turns, 0, 0
        is_left = party.reads < READS_PER_TURN and party.took_ns < TURN_NS
        return is_left and party.allowance.ready_at <= now_ns()

    def _awaits_thread(self, connection: _Connection) -> bool:
        return connection.awaits_handshake and not self._spare_handshakes

    def _lend(self, connection: _Connection, tls: TlsFilter, greeting: bytes) -> bool:
        """Have a side thread answer a TLS greeting. Returns False if no thread can start."""
        if not (thread := next((each for each in self._handshakers if not each.is_busy), None)):
            self._handshakers.append(thread := SideThread(self._loop, "handshakes", self._answered))
        if thread.get_thread():
            self._spare_handshakes -= 1
            connection.is_lent = True
            self._rewatch(connection)
            thread.submit(partial(_answer_greeting, connection, tls, greeting))
        return connection.is_lent

    def _answered(self, answered: _Answered, _now: int) -> None:
        connection, answer = answered
        connection.is_lent = False
        self._spare_handshakes += 1
        if self._strangers.queue:
            self.wake_at = 0
        if answer is None:
            self._drop(connection)
        elif connection.number in self._connections:
            self._send(connection, answer)
            self._rewatch(connection)

    def _enqueue(self, connection: _Connection) -> None:
        party = connection.party
        party.queue[connection] = self._queued[party] = None
        if party is self._strangers and 0 < connection.reads < GREETING_READS:
            party.queue.move_to_end(connection, last=False)  # or its handshake may be wasted
        self.wake_at = min(self.wake_at, party.allowance.ready_at)
        self._rewatch(connection)

    def _take_turn(self, connection: _Connection) -> None:
        """It is charged for CPU time, so that a pause of the node is held against nobody."""
        party, began = connection.party, thread_time_ns()
        if connection in party.queue:
            del party.queue[connection]
            self._rewatch(connection)
        data, start = connection.unread or self._read(connection), 0
        while start < len(data) and not connection.is_held_up:
            end = data.find(b"\n", start) + 1 or len(data)
            self._service.client_data(connection.number, data[start:end], now_ns())
            start = end
            if start < len(data) and party.took_ns + thread_time_ns() - began >= TURN_NS:
                break
        connection.unread, took_ns = data[start:], thread_time_ns() - began
        party.reads += 1
        party.took_ns += took_ns
        party.allowance.charge(took_ns, now_ns())
        has_more = connection.unread or (connection.tls and connection.tls.ended)
        if has_more and connection.number in self._connections and not connection.is_held_up:
            self._enqueue(connection)

    def _move(self, connection: _Connection, party: _Party) -> None:
        was_queued = connection in connection.party.queue
        self._leave_party(connection)
        if (loop := self._loop_for(party)) is not connection.loop:
            connection.loop.forget(connection.stream.fileno())
            connection.loop = loop
            self._watch(connection)
        connection.party = party
        party.members[connection] = None
        party.unsent_bytes += len(connection.unsent)
        if was_queued and not connection.closing:
            self._enqueue(connection)
        else:
            self._rewatch(connection)

    def _leave_party(self, connection: _Connection) -> None:
        party = connection.party
        del party.members[connection]
        party.queue.pop(connection, None)
        party.unsent_bytes -= len(connection.unsent)

    def _read(self, connection: _Connection) -> bytes:
        connection.reads += 1
        tls = connection.tls
        try:
            if tls and tls.ended:
                data = b""
            elif (data := connection.stream.recv(READ_BYTES_PER_TURN)) and tls:
                if connection.reads == 1 and self._lend(connection, tls, data):
                    return b""
                plain, answer = tls.decrypt(data)
                self._send(connection, answer)
                return plain
        except BlockingIOError:
            return b""
        except OSError as error:
            if isinstance(error, ssl.SSLError):
                log.info(_TLS_FAILED, error)
            data = b""
        if not data:
            self._drop(connection)
        return data

    def _send(self, connection: _Connection, data: bytes) -> None:
        waiting = bool(connection.unsent)
        sent = 0 if waiting or not data else self._try_send(connection, data)
        if sent == len(data):
            return
        connection.unsent += memoryview(data)[sent:]
        connection.party.unsent_bytes += len(data) - sent
        if not waiting:
            self._rewatch(connection)
        self._limit_unsent(connection)

    def _limit_unsent(self, connection: _Connection) -> None:
        if len(connection.unsent) > MAX_UNSENT_BYTES:
            self._drop_unread(connection)
        parties = self._parties.values()
        while sum(party.unsent_bytes for party in parties) > MAX_UNSENT_BYTES_IN_ALL:
            heaviest = max(parties, key=lambda party: party.unsent_bytes)
            self._drop_unread(max(heaviest.members, key=lambda member: len(member.unsent)))

    def _drop_unread(self, connection: _Connection) -> None:
        log.warning("dropped a client that left %d bytes unread", len(connection.unsent))
        self._drop(connection)

    def _flush(self, connection: _Connection) -> None:
        sent = self._try_send(connection, connection.unsent)
        del connection.unsent[:sent]
        connection.party.unsent_bytes -= sent
        if not connection.unsent:
            self._rewatch(connection)

    def _try_send(self, connection: _Connection, data: bytes | bytearray) -> int:
        try:
            return connection.stream.send(data)
        except BlockingIOError:
            return 0
        except OSError:
            # The client is gone. Reading finds that out, after anything that it said last.
            return len(data)

    def _rewatch(self, connection: _Connection) -> None:
        reading = 0 if connection.closing else EPOLLIN
        if connection.is_lent or connection.is_held_up or connection in connection.party.queue:
            reading = EPOLLET | EPOLLRDHUP  # or else a hang-up would be reported at every turn
        writing = EPOLLOUT if connection.unsent else 0
        connection.loop.change(connection.stream.fileno(), reading | writing)
        if connection.closing and not writing:
            with contextlib.suppress(OSError):
                connection.stream.shutdown(socket.SHUT_WR)

    def _drop(self, connection: _Connection) -> None:
        if self._connections.pop(connection.number, None) is None:
            return
        connection.loop.forget(connection.stream.fileno())
        connection.stream.close()
        self._leave_party(connection)
        connection.unsent.clear()
        connection.tls = None
        if not connection.closing:
            self._gone.append((connection.number, connection.party))
            self.wake_at = 0


def _age_ns(stream: socket.socket) -> int:
    """How long a connection has waited to be accepted. Its silence counts from its making."""
    info = stream.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA_SENT.size)
    silent_ms: int = _LAST_DATA_SENT.unpack(info)[0]
    return silent_ms * MS


def _probe_silent_clients(listener: socket.socket) -> None:
    """Notice within about 20 s that a client's machine is gone. Accepted sockets inherit this."""
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 10)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 2)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, 5)
    # No probe is sent while data is unacknowledged.
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 20_000)
