"""Applications' rotations, measurements and moves of held qubits. Each is done at most once.

Every application has its own places and its own memory of results, so none can crowd another out.
"""

from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

from msgspec import msgpack

from entlink.hardware.device import Done, Measure, Move, Operate, Rotate
from entlink.hardware.processor import Executed, Read, Step, Take
from entlink.link.alarms import Alarms
from entlink.link.hardware.commands import Commands
from entlink.link.hardware.processor import Processor
from entlink.link.hardware.qubits import Hold, Qubits
from entlink.link.hardware.repeats import LONGEST_HELD_NS, RememberedRequest, Repeats, Send
from entlink.model.time import MS, NEVER
from entlink.wire import client_messages as client
from entlink.wire.clock import RemoteClock
from entlink.wire.records import RECEIVER

MAX_WAITING = 32
"""One application may have this many requests waiting for the device, and as many timed ones."""
_NO_HALF = -1


class Moving(NamedTuple):
    """A half on its way to this slot of the processor."""

    pair: str
    run: int
    slot: int


Action = client.Rotation | client.Measurement | Moving


@dataclass(slots=True, eq=False)
class _QubitRequest:
    """Those of one request's actions on this link that are due at one time."""

    app: str
    actions: Sequence[Action]
    holds: set[Hold]
    conclude: Callable[[Done, int], None]


class _Gathering:
    """Joins the results of a request whose actions are done at several times."""

    def __init__(self, actions: int, conclude: Callable[[Done, int], None]) -> None:
        self._whole, self._missing = Done(0, [None] * actions, {}), actions
        self._conclude = conclude

    def add(self, indexes: list[int], done: Done, now: int) -> None:
        for index, result in zip(indexes, done.results, strict=False):
            self._whole.results[index] = result
        for place, index in enumerate(indexes):
            if place in done.parcels:
                self._whole.parcels[index] = done.parcels[place]
        self._missing -= len(indexes)
        if not self._missing:
            self._conclude(self._whole, now)


@dataclass(slots=True)
class _Account:
    """One application's operations."""

    repeats: Repeats = field(default_factory=Repeats)
    timed: dict[_QubitRequest, None] = field(default_factory=dict)
    """These operations wait for their time."""
    timed_requests: list[RememberedRequest] = field(default_factory=list)
    """Each keeps its place until it is answered, as the device may be silent when it is due."""
    started: int = 0
    """How many operations wait for the device, or for the processor."""


class Operations:
    def __init__(
        self,
        qubits: Qubits,
        commands: Commands,
        clock: RemoteClock,
        alarms: Alarms,
        processor: Processor,
        first_number: int,
        *,
        corrects: bool,
    ) -> None:
        self._qubits = qubits
        self._commands = commands
        self._clock = clock
        self._alarms = alarms
        self._processor = processor
        self._corrects = corrects
        self._last_number = first_number
        self._started: dict[int, _QubitRequest] = {}
        self._accounts: defaultdict[str, _Account] = defaultdict(_Account)

    def operate(
        self, key: tuple[str, str, int], request: client.Operate, send: Send, now: int
    ) -> None:
        """`key` is (application, client, ref): a repeat is answered, not done again."""
        app, asker, ref = key
        account = self._accounts[app]
        asked = RememberedRequest(
            hash(msgpack.encode((request.actions, request.after_ms))), now, send
        )
        if account.repeats.answer_if_repeat(asker, ref, asked):
            return
        if not (holds := self._holds_for(key, request, now)):
            send(client.Results(ref, [None] * len(request.actions)))
            return
        if any(request.after_ms > hold.order.record.ticket.terms.hold_ms for hold in holds):
            send(client.Error("invalid", "`after_ms` is longer than the order's `hold_ms`", ref))
            return
        account.repeats.add(asker, ref, asked)  # A refused one must not follow later ones.
        if request.after_ms:
            account.timed_requests = [each for each in account.timed_requests if not each.answer]
        if (len(account.timed_requests) if request.after_ms else account.started) >= MAX_WAITING:
            asked.finish(client.Error("busy", "this application has too many actions waiting", ref))
            return
        asked.notes = [hold.forgotten_refs for hold in holds]
        answer = partial(self._answer, app, request, asked, _legs_of_others(asker, request, holds))
        if not request.after_ms:
            self._start(_QubitRequest(app, request.actions, holds, answer), now)
            return
        account.timed_requests.append(asked)
        gathering = _Gathering(len(request.actions), answer)
        for at, indexes in self._timetable(app, request, now).items():
            actions = [request.actions[index] for index in indexes]
            operation = _QubitRequest(app, actions, holds, partial(gathering.add, indexes))
            account.timed[operation] = None
            self._alarms[self._start, operation] = at

    def _timetable(self, app: str, request: client.Operate, now: int) -> dict[int, list[int]]:
        """The actions' indexes, by when they are due. Each counts from its own pair's herald."""
        after_ns, table = int(request.after_ms * MS), defaultdict[int, list[int]](list)
        for index, action in enumerate(request.actions):
            hold = self._qubits.hold_of(app, action.pair)
            at = self._clock.local_after(hold.herald.bound_at + after_ns) if hold else now
            table[min(max(at, now), now + after_ns)].append(index)
        return table

    def has_room(self, app: str) -> bool:
        return self._accounts[app].started < MAX_WAITING

    def move(
        self,
        app: str,
        actions: Sequence[client.Rotation | Moving],
        moved: Callable[[dict[str, bytes], int], None],
        now: int,
    ) -> None:
        """`moved` is later given the parcel of each pair whose half has left, and the time."""

        def conclude(done: Done, now: int) -> None:
            parcels = {
                action.pair: done.parcels.get(index, b"")
                for index, (action, result) in enumerate(zip(actions, done.results, strict=False))
                if isinstance(action, Moving) and result is not None
            }
            moved(parcels, now)

        holds = {hold for action in actions if (hold := self._qubits.hold_of(app, action.pair))}
        self._start(_QubitRequest(app, actions, holds, conclude), now)

    def done(self, done: Done, now: int) -> None:
        self._commands.answered(done.operation)
        if operation := self._started.pop(done.operation, None):
            self._accounts[operation.app].started -= 1
            ended = [a.pair for a in operation.actions if not isinstance(a, client.Rotation)]
            self._qubits.forget(operation.app, ended, now)
            operation.conclude(done, now)

    def fail_all(self, now: int) -> None:
        """The link is being removed, so the device will not answer. Free the qubits in use."""
        failed, self._started = [*self._started.values()], {}
        for operation in failed:
            self._accounts[operation.app].started -= 1
        for account in self._accounts.values():  # Results stay, as the link may be back.
            failed += account.timed
            account.timed.clear()
        for operation in failed:
            self._alarms.pop((self._start, operation), None)
            self._qubits.release(operation.app, [a.pair for a in operation.actions], now)
            operation.conclude(Done(0, [None] * len(operation.actions)), now)

    def keep_house(self, retention_ns: int, now: int) -> None:
        for app, account in list(self._accounts.items()):
            account.repeats.forget_before(now - max(retention_ns, LONGEST_HELD_NS))
            if not (account.repeats or account.timed or account.started):
                del self._accounts[app]

    def _answer(
        self,
        app: str,
        request: client.Operate,
        asked: RememberedRequest,
        legs: dict[str, list[str]],
        done: Done,
        now: int,
    ) -> None:
        """A simulated half whose partner has been moved is measured where that one is."""
        results, account = done.results, self._accounts[app]
        if not done.parcels:
            asked.finish(client.Results(request.ref, results, legs))
            return
        takes: list[Step] = []
        reads: dict[int, Step] = {}
        for index, action in enumerate(request.actions):
            if index in done.parcels and isinstance(action, client.Measurement):
                takes.append(Take(slots := (self._processor.new_slot(),), done.parcels[index]))
                reads[index] = Read(slots, action.basis)

        def measured(executed: Executed | None, _: int) -> None:
            account.started -= 1
            for index, bit in zip(
                reads, executed.results[len(takes) :] if executed else (), strict=False
            ):
                results[index] = bit if isinstance(bit, int) else None
            asked.finish(client.Results(request.ref, results, legs))

        account.started += 1
        self._processor.execute(app, [*takes, *reads.values()], measured, now)

    def _holds_for(self, key: tuple[str, str, int], request: client.Operate, now: int) -> set[Hold]:
        """The holds that the request acts on, less any where it may be a forgotten repeat."""
        app, asker, ref = key
        holds = set[Hold]()
        for action in request.actions:
            if (hold := self._qubits.hold_of(app, action.pair)) is None:
                continue
            if ref in hold.forgotten_refs.get(asker, ()):
                self._qubits.release(app, [*hold.halves], now)
            else:
                holds.add(hold)
        return holds

    def _start(self, operation: _QubitRequest, now: int) -> None:
        account = self._accounts[operation.app]
        account.timed.pop(operation, None)
        self._last_number += 1
        command = Operate(self._last_number, [], {})
        for action in operation.actions:
            half = self._half_for(action.pair, operation, command)
            if isinstance(action, client.Rotation):
                command.actions.append(Rotate(half, action.axis, action.angle))
            elif isinstance(action, client.Measurement):
                command.actions.append(Measure(half, action.basis))
            else:
                command.actions.append(Move(half, action.run, action.slot))
        account.started += 1
        self._started[command.operation] = operation
        self._commands.operate(command)

    def _half_for(self, pair: str, operation: _QubitRequest, command: Operate) -> int:
        """The first command on a half also corrects it to the label that was granted."""
        hold = self._qubits.hold_of(operation.app, pair)
        if hold is None or hold not in operation.holds:
            return _NO_HALF
        half = hold.halves[pair]
        if self._corrects and half not in hold.corrected:
            index, grant = hold.herald.halves.index(half), hold.grant
            granted = grant.bells[hold.position - grant.position + index]
            command.corrections[half] = hold.herald.bells[index] ^ granted
            hold.corrected |= {half}
        return half


def _legs_of_others(asker: str, request: client.Operate, holds: set[Hold]) -> dict[str, list[str]]:
    """Only the client that received a chosen set knows that it came before its round's verdict."""
    return {
        hold.order.name: [action.pair for action in request.actions if action.pair in hold.halves]
        for hold in holds
        if hold.sent_to != asker and hold.chosen_at < NEVER and hold.order.side == RECEIVER
    }
