"""One of a node's workers: a `Node` with some of the links, and streams to the other workers.

Its host treats it as any node, and numbers all of its streams alike. There are four kinds: a
client's connection, a lane that this worker opened for such a client, a lane that another worker
opened, and a stream of messages between two workers.
"""

from collections.abc import Callable, Iterable
from functools import partial
from typing import Any, Protocol

import msgspec

from entlink.model.config import NodeConfig
from entlink.model.limits import HOUSEKEEPING_NS
from entlink.model.names import link_name
from entlink.model.time import MS, NEVER, SECOND
from entlink.node.connection import ClientConnection
from entlink.node.node import Node, Output
from entlink.node.workers import messages
from entlink.node.workers.board import SharedIncoming
from entlink.node.workers.bulletins import Bulletins, OnceNoted
from entlink.node.workers.guests import Guests
from entlink.node.workers.marks import NameMarks
from entlink.node.workers.messages import Greeting, Lane, Message
from entlink.node.workers.names import ClaimingOrdering
from entlink.node.workers.qubits import SharedHalves, SharedProcessor, Takings
from entlink.node.workers.recorders import RecorderLanes
from entlink.node.workers.routes import Routes
from entlink.node.workers.share import Share
from entlink.node.workers.switchboard import STALLED, Switchboard
from entlink.node.workers.wildcards import SharedWildcards
from entlink.storage.ledger import DiskLedger
from entlink.wire.client_messages import Accept, Error, Hello, Operate, RunProgram
from entlink.wire.recording import FIRST_BYTE

WORKERS = ".workers"
"""Stands for the other workers, among the names of applications."""

_SETTLING_NS, _LONGEST_RECOVERY_NS = 200 * MS, 1500 * MS
"""How long a returning client keeps a hub busy, and how long after a start clients come back."""
_CROWD = 32
_PAUSE_NS, _RARE_NS = 200 * MS, 2 * SECOND
"""A worker that is so late has stood still. If that recurs within this time, it lacks CPU."""

_encode = msgspec.json.Encoder().encode
_decode = msgspec.json.Decoder(Message).decode


class Streams(Protocol):
    """A worker relays at once, and not at the end of its turn, so its host gives it these."""

    def dial(self, worker: int, client: int | None = None) -> int:
        """Open a stream to that worker, and number it. One that fails is reported as closed.

        All that is written to it arrives. The `client` of a lane is not read while that is full.
        """

    def write(self, number: int, data: bytes) -> None: ...

    def read_now(self, number: int) -> bytes:
        """Take some of what has arrived on a stream, ahead of its turn."""

    def close(self, number: int) -> None: ...

    def worker_lost(self) -> None:
        """Another worker has ended, so this one must too."""


class Worker(Node):
    def __init__(
        self,
        config: NodeConfig,
        ledger: DiskLedger,
        random_bytes: Callable[[int], bytes],
        now: int,
        share: Share,
    ) -> None:
        """`config` is the whole node's. Call `join` before anything else."""
        super().__init__(share.of(config), ledger, random_bytes, now)
        self._marks, self._renew_at = NameMarks(ledger, share), now
        self.streams: Streams
        self._share = share
        worker, division, board = share
        self._others = share.others
        self._free_slots = board.slots_of(worker)
        self._homed: dict[int, _Client] = {}  # by the number of the client's connection
        self._lanes: dict[int, tuple[_Client, int]] = {}  # those opened here, with their workers
        self._unread: dict[int, bytes] = {}  # of others' streams, unless known to be lanes
        self._senders: dict[int, int] = {}  # the worker that sends each stream of messages
        self._outlets: dict[int, int] = {}  # the stream of messages to each worker
        self._reserving: list[SharedIncoming] = []
        takings = [*map(Takings, board.takings)]
        self._takings = takings[worker]
        self._has_new_input = False
        self._waiting: dict[int, None] = {}  # the clients whose requests may fall overdue
        self._overdue_at = NEVER
        self._started_at, self._resumed_at = now, -NEVER

        links, tell = self.links, self._tell
        self._names = names = ClaimingOrdering(
            links, self._clients, self._host, self._marks, worker, tell
        )
        self._halves = halves = SharedHalves(worker, division.worker_of, links, takings, tell)
        processor = SharedProcessor(worker, division.worker_of(config.name), self._processor, tell)
        self._clients.lags.shared = self._bulletins = Bulletins(share.others, self._homed, tell)
        self._guests = Guests(
            self._requests, self._clients, worker, self._seat, self._bulletins, tell
        )
        self._requests.ordering = names
        self._requests.handlers[Operate] = partial(self._operate, self._requests.handlers[Operate])
        self._clients.unread_accepts = board.unread_accepts[worker]
        self._clients.wildcards = SharedWildcards(board, worker, self._homed)
        self._console.drain_wishes.share(board.drains, worker, self._homed)
        self._programs.halves = halves
        self._recorders = RecorderLanes(lambda: self.streams, share.others)
        self._recording.worker, self._recording.relay = worker, self._relay
        self._recording.has_link = lambda link: division.worker_of(link) == worker
        self._dialled_by: set[int] = set()  # the recorders' own connections
        self._note_links(config)
        self._handlers: dict[type, Callable[[int, Any, int], None]] = {
            messages.Bulletin: self._guests.read,
            messages.Noted: self._bulletins.noted,
            messages.WantLane: self._open_wanted_lane,
            messages.CheckName: names.check,
            messages.NameChecked: names.checked,
            messages.FindHalves: halves.find_for,
            messages.HalvesFound: halves.found,
            messages.MoveHalves: halves.move_for,
            messages.HalvesMoved: halves.moved,
            messages.ReleaseHalves: halves.release_for,
            messages.RefuseProgram: self._refuse_program,
            messages.RunSteps: processor.run_for,
            messages.StepsRun: processor.ran,
        }

    def join(self, streams: Streams) -> None:
        self.streams = streams
        self.load.note_recovery(self._started_at + 2 * _SETTLING_NS)
        for other in self._others:
            self._outlets[other] = streams.dial(other)
            self._tell(other, Greeting(self._share.worker))

    def client_connected(self, connection: int, made_at: int, now: int) -> None:
        super().client_connected(connection, made_at, now)
        self._homed[connection] = _Client(self, connection)
        if (age_ns := now - self._started_at) < _LONGEST_RECOVERY_NS:
            if age_ns > _SETTLING_NS:
                self.load.note_recovery(now + _SETTLING_NS)
            if len(self._clients.connections) >= _CROWD:
                self._bulletins.crowded_until = now + _SETTLING_NS

    def worker_connected(self, stream: int) -> None:
        self._unread[stream] = b""

    def client_data(self, connection: int, data: bytes, now: int) -> None:
        if connection not in self._senders and self._takings.note_request():
            self._read_takings(now)
        if lane := self._lanes.get(connection):
            lane[0].switchboard.lane_said(lane[1], data, now)
        elif homed := self._homed.get(connection):
            if connection in self._recording.unread and data.startswith(FIRST_BYTE):
                self._dialled_by.add(self._homed.pop(connection).number)
                super().client_data(connection, data, now)
            else:
                self._recording.unread.discard(connection)
                homed.switchboard.client_said(data, now)
        elif connection in self._recorders.callers:
            self._recorders.lane_said(connection, data)
        elif connection in self._unread:
            self._read_messages(connection, data, now)
        else:
            super().client_data(connection, data, now)

    def client_closed(self, connection: int, now: int) -> None:
        if lane := self._lanes.get(connection):
            del (
                self._lanes[connection],
                lane[0].lanes[lane[1]],
            )  # Its worker may never have seen it.
            self.streams.close(connection := lane[0].number)
        elif connection in self._recorders.callers:
            self.streams.close(connection := self._recorders.callers.pop(connection))
        elif connection in self._senders or connection in self._outlets.values():
            self.streams.worker_lost()
        super().client_closed(connection, now)
        self._forget(connection)

    def client_hung_up(self, connection: int) -> None:
        """It gets no more orders, although its last words may take long to read."""
        if (homed := self._homed.get(connection)) and homed.opening:
            self._share.board.occupants[homed.opening.arrived.slot] = 0

    def application_of(self, connection: int) -> str:
        return WORKERS if connection in self._senders else super().application_of(connection)

    def advance(self, now: int) -> Output:
        output = super().advance(now)
        links = self._links
        unsure = links.copying or (links.unverified and links.still_unverified())
        self._share.board.copying[self._share.worker] = len(unsure)
        while self._reserving:
            self._reserving.pop().publish()
        self._has_new_input = False
        self._route(output, now)
        if now >= self._renew_at and not output.writes:
            self._renew_at = now + HOUSEKEEPING_NS
            self._marks.renew((self._host.link_of_order, self._host.link_of_request))
            self._guests.keep_house(now)
        if now >= self._bulletins.wake_at:
            self._bulletins.send(now)
        if now >= self._overdue_at:
            self._end_overdue(now)
        output.wake_at = min(output.wake_at, self._bulletins.wake_at, self._overdue_at)
        if (self._has_new_input or self._clients.outbox or self._links.stirred) and not output.more:
            output.wake_at = now
        return output

    def _run_timers(self, now: int) -> None:
        """The backlog of a pause, like that of a restart, shows nothing about what orders cost."""
        if now - max(self._timers_at, self._timers_set_at) > _PAUSE_NS:
            if now - self._resumed_at > _RARE_NS:
                self.load.note_recovery(now + 2 * _SETTLING_NS)
            self._resumed_at = now
        super()._run_timers(now)

    def _keep_house(self, now: int) -> None:
        self._console.follow_drain(now)  # in case its lane has failed
        super()._keep_house(now)

    def use_express(self, send: Callable[[Output, int], None]) -> None:
        super().use_express(lambda output, now: send(self._route(output, now), now))

    def _route(self, output: Output, now: int) -> Output:
        """Leave in the output only what the host is to write and close."""
        writes, output.writes = output.writes, []
        for number, data in writes:
            if number < 0:
                self._guests.keep_for_lane(number, data)
            else:
                homed = self._homed.get(number)
                output.writes.append((number, homed.sift(data, now) if homed else data))
        if output.closes:
            output.closes = tuple(number for number in output.closes if number >= 0)
            for number in output.closes:
                self._forget(number)
        return output

    def reconfigure(self, config: NodeConfig, now: int) -> None:
        super().reconfigure(self._share.of(config), now)
        self._note_links(config)

    def _note_links(self, config: NodeConfig) -> None:
        self._halves.present = {link_name(config.name, end.peer) for end in config.links}

    def _tell(self, worker: int, message: Message) -> None:
        self.streams.write(self._outlets[worker], _encode(message) + b"\n")

    def _relay(self, caller: int, line: bytes) -> None:
        if caller in self._dialled_by:
            self._recorders.relay(caller, line)

    def _read_takings(self, now: int) -> None:
        """A client may have been told of them, so they go before whatever it now asks."""
        runner = self._share.division.worker_of(self._clients.config.name)
        for stream in [each for each, sender in self._senders.items() if sender == runner]:
            while self._takings.are_due() and (data := self.streams.read_now(stream)):
                self._read_messages(stream, data, now)

    def _operate(
        self, handle: Callable[..., None], connection: ClientConnection, request: Operate, now: int
    ) -> None:
        """Takings that a full socket has kept back cannot be read yet. The client asks again."""
        if self._takings.are_due_for(connection.app):
            connection.reject(STALLED)
        else:
            handle(connection, request, now)

    def _read_messages(self, stream: int, data: bytes, now: int) -> None:
        if self._heralded:
            self._note_herald(self._heralded, now)
        data, start = self._unread.pop(stream) + data, 0
        if data.startswith(FIRST_BYTE):  # It is a recorder's lane.
            super().client_connected(stream, now, now)
            super().client_data(stream, data, now)
            return
        while end := data.find(b"\n", start) + 1:
            message, start = _decode(data[start:end]), end
            if type(message) is Lane:
                unsent, is_closed = self._guests.join(message, stream, now)
                self.streams.write(stream, unsent)  # The host then takes it for no stranger.
                if is_closed:
                    self.streams.close(stream)
                elif start < len(data):
                    super().client_data(stream, data[start:], now)
                return
            if type(message) is Greeting:
                self._senders[stream] = message.worker
                self.streams.write(stream, b"")  # The host then takes it for no stranger.
            else:
                self._handlers[type(message)](self._senders[stream], message, now)
        self._unread[stream] = data[start:]

    def _seat(self, number: int, arrived: messages.Arrived) -> None:
        """Join a connection to what the other workers know of it."""
        connection, (worker, _, board) = self._clients.connections[number], self._share
        slot, occupant = arrived.slot, arrived.number
        connection.is_closed_elsewhere = lambda: board.occupants[slot] != occupant
        connection.incoming = incoming = SharedIncoming(board.counts(slot), worker, self._reserving)
        connection.incoming_elsewhere = incoming.elsewhere

    def _open_wanted_lane(self, worker: int, wanted: messages.WantLane, now: int) -> None:
        if homed := self._homed.get(wanted.number):
            homed.to_lane(worker, b"", now)
            homed.flush()

    def _end_overdue(self, now: int) -> None:
        numbers, self._waiting, self._overdue_at = self._waiting, {}, NEVER
        for homed in filter(None, map(self._homed.get, numbers)):
            homed.switchboard.end_overdue(now)

    def _refuse_program(self, home: int, refusal: messages.RefuseProgram, now: int) -> None:
        if connection := self._guests.connection_of((home, refusal.number)):
            self._programs.refuse_stalled(connection, refusal.program, now)

    def _forget(self, number: int) -> None:
        self._unread.pop(number, None)
        if number in self._dialled_by:
            self._dialled_by.remove(number)
            self._recorders.close(number)
        self._guests.lane_closed(number)
        self.client_hung_up(number)
        if (homed := self._homed.pop(number, None)) and homed.opening:
            for lane in homed.lanes.values():
                del self._lanes[lane]
                self.streams.close(lane)
            homed.vouch_for(())
            arrived = homed.opening.arrived
            self._free_slots.append(arrived.slot)
            self._bulletins.add_leaving(arrived.hello.app, messages.Left(number, [*homed.lanes]))


class _Client:
    """A client that has connected to this worker. It implements its switchboard's `Wires`."""

    def __init__(self, home: Worker, number: int) -> None:
        self.number = number
        self.lanes: dict[int, int] = {}
        self.opening: Lane | None = None
        """The first line of each new lane, once the other workers have been told of the client."""
        self._unsent: dict[int, bytes] = {}
        self._vouched_for: list[int] = []
        self._home = home
        self._connection = connection = home._clients.connections[number]
        self._sifted: list[bytes] | None = None
        routes = Routes(home._clients.config.name, home._share.division)
        self.switchboard = Switchboard(
            connection, home._share.worker, routes, self, home._share.board.first_ref
        )

    def sift(self, data: bytes, now: int) -> bytes:
        """What the client gets of the home lane's output. That follows the turn's commands."""
        self._sifted = sifted = list[bytes]()
        self.switchboard.lane_said(self._home._share.worker, data, now)
        self._sifted = None
        return b"".join(sifted)

    def introduce(self, hello: Hello, now: int) -> None:
        home = self._home
        if not home._free_slots:
            self._connection.reject(Error("busy", "this node has too many connections"))
            return
        home._share.board.occupants[slot := home._free_slots.popleft()] = self.number
        arrived = messages.Arrived(self.number, slot, self._connection.made_at, hello, now)
        home._seat(self.number, arrived)
        self.opening = Lane(home._share.worker, home._bulletins.serial, arrived)
        home._bulletins.add(arrived)

    def spread_accept(self, accept: Accept, workers: list[int], then: OnceNoted, now: int) -> None:
        assert self.opening is not None
        self.opening.accepting = accepting = messages.Accepting(self.number, accept, now)
        self._home._bulletins.add_accept(self._connection.app, accepting, workers, then)

    def vouch_for(self, workers: Iterable[int]) -> None:
        home, _, board = self._home._share
        is_open = self.number in self._home._homed  # A bulletin may be noted after it has closed.
        former, self._vouched_for = self._vouched_for, [*workers] if is_open else []
        for worker in self._vouched_for:
            board.unread_accepts[worker][home] += 1
        for worker in former:
            board.unread_accepts[worker][home] -= 1

    def to_lane(self, worker: int, data: bytes, now: int) -> None:
        home = self._home
        if lane := self.lanes.get(worker):
            self._unsent[lane] = self._unsent.get(lane, b"") + data
        elif worker == home._share.worker:
            home._has_new_input = True
            Node.client_data(home, self.number, data, now)
        else:
            assert self.opening is not None
            self.lanes[worker] = lane = home.streams.dial(worker, self.number)
            home._lanes[lane] = self, worker
            self._unsent[lane] = _encode(self.opening) + b"\n" + data

    def wake_by(self, at: int) -> None:
        self._home._waiting[self.number] = None
        self._home._overdue_at = min(self._home._overdue_at, at)

    def have_refused(self, runner: int, program: RunProgram, now: int) -> None:
        home = self._home
        if runner == home._share.worker:
            home._has_new_input = True
            home._programs.refuse_stalled(self._connection, program, now)
        else:
            home._tell(runner, messages.RefuseProgram(self.number, program))

    def flush(self) -> None:
        while self._unsent:
            self._home.streams.write(*self._unsent.popitem())

    def to_client(self, data: bytes) -> None:
        if self._sifted is None:
            self._home.streams.write(self.number, data)
        else:
            self._sifted.append(data)
