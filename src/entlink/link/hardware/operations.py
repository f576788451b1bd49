"""Applications' rotations and measurements of held qubits. Each is done at most once.

Every application has its own places and its own memory of results, so none can crowd another out.
A hold notes which of its operations have left that memory. If one of those may be coming again,
nobody knows whether it was done, and the hold's qubits are gone.
"""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec import msgpack

from entlink.hardware.device import Done, Measure, Operate, Rotate
from entlink.link.alarms import Alarms
from entlink.link.hardware.commands import Commands
from entlink.link.hardware.qubits import Hold, Qubits
from entlink.model.orders import MAX_HOLD_MS
from entlink.model.time import MS
from entlink.wire import client_messages as client
from entlink.wire.clock import RemoteClock

MAX_WAITING = 32
"""Of one application, for the device; and as many for their instant."""
REMEMBERED = 1024
"""Of one application."""
_NO_HALF = -1
_LONGEST_HELD_NS = int(2 * MAX_HOLD_MS * MS)
"""Well past any hold, so that an operation which is repeated after this finds no qubits."""

Results = list[int | None]


@dataclass(slots=True, eq=False)
class _Operation:
    """One request's rotations and measurements."""

    app: str
    digest: int
    """Of the actions that were asked for."""
    asked_at: int
    actions: list[client.Rotation | client.Measurement]
    holds: set[Hold]
    """Both are emptied once it is done."""
    forgotten_refs: list[dict[str, range]]
    """Those of its holds."""
    answer: Callable[[Results], None]
    results: Results | None = None


@dataclass(slots=True)
class _Account:
    """One application's operations."""

    recent: dict[tuple[str, int], _Operation] = field(default_factory=dict)
    """By client and `ref`, oldest first."""
    timed: set[_Operation] = field(default_factory=set)
    started: int = 0


class Operations:
    def __init__(
        self,
        qubits: Qubits,
        commands: Commands,
        clock: RemoteClock,
        alarms: Alarms,
        first_number: int,
        *,
        corrects: bool,
    ) -> None:
        self._qubits = qubits
        self._commands = commands
        self._clock = clock
        self._alarms = alarms
        self._corrects = corrects
        self._last_number = first_number
        self._started: dict[int, _Operation] = {}
        self._accounts: defaultdict[str, _Account] = defaultdict(_Account)

    def operate(
        self,
        key: tuple[str, str, int],
        request: client.Operate,
        answer: Callable[[Results], None],
        now: int,
    ) -> client.Error | None:
        """`key` is (application, client, ref): a repeat is answered, not done again."""
        (app, asker, ref), digest = key, hash(msgpack.encode((request.actions, request.after_ms)))
        account = self._accounts[app]
        if earlier := account.recent.get((asker, ref)):
            if earlier.digest != digest:
                return client.Error("invalid", "this `ref` was used for other actions", ref)
            earlier.answer = answer
            if earlier.results is not None:
                answer(earlier.results)
            return None
        if not (holds := self._holds_for(key, request, now)):
            answer([None] * len(request.actions))
            return None
        if any(request.after_ms > hold.order.record.ticket.terms.hold_ms for hold in holds):
            return client.Error("invalid", "`after_ms` is longer than the order's `hold_ms`", ref)
        if (len(account.timed) if request.after_ms else account.started) >= MAX_WAITING:
            return client.Error("busy", "this application has too many actions waiting", ref)
        notes = [hold.forgotten_refs for hold in holds]
        operation = _Operation(app, digest, now, request.actions, holds, notes, answer)
        account.recent[asker, ref] = operation
        if len(account.recent) > REMEMBERED:
            self._forget_oldest(account)
        if request.after_ms:
            after_ns, heralded = int(request.after_ms * MS), max(h.herald.bound_at for h in holds)
            at = min(self._clock.local_after(heralded + after_ns), now + after_ns)
            account.timed.add(operation)
            self._alarms[self._start, operation] = at
        else:
            self._start(operation, now)
        return None

    def done(self, done: Done, now: int) -> None:
        self._commands.answered(done.operation)
        if operation := self._started.pop(done.operation, None):
            self._accounts[operation.app].started -= 1
            measured = [a.pair for a in operation.actions if isinstance(a, client.Measurement)]
            self._qubits.forget(operation.app, measured, now)
            _finish(operation, done.results)

    def fail_all(self, now: int) -> None:
        """The link is being removed, so the device's answers will not come. Their qubits go."""
        timed = [operation for account in self._accounts.values() for operation in account.timed]
        for operation in (*self._started.values(), *timed):
            self._alarms.pop((self._start, operation), None)
            self._qubits.release(operation.app, [a.pair for a in operation.actions], now)
            _finish(operation, [None] * len(operation.actions))
        self._started.clear()
        for account in self._accounts.values():  # Its results stay, as the link may be back.
            account.timed.clear()
            account.started = 0

    def keep_house(self, retention_ns: int, now: int) -> None:
        before = now - max(retention_ns, _LONGEST_HELD_NS)
        for app, account in list(self._accounts.items()):
            while account.recent and next(iter(account.recent.values())).asked_at < before:
                self._forget_oldest(account)
            if not (account.recent or account.timed or account.started):
                del self._accounts[app]

    def _holds_for(self, key: tuple[str, str, int], request: client.Operate, now: int) -> set[Hold]:
        """Those that it acts on, less any on which it may have been done and forgotten."""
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

    def _forget_oldest(self, account: _Account) -> None:
        asker, ref = key = next(iter(account.recent))
        for forgotten in account.recent.pop(key).forgotten_refs:
            refs = forgotten.get(asker, range(ref, ref + 1))
            forgotten[asker] = range(min(refs.start, ref), max(refs.stop, ref + 1))

    def _start(self, operation: _Operation, now: int) -> None:
        account = self._accounts[operation.app]
        account.timed.discard(operation)
        self._last_number += 1
        command = Operate(self._last_number, [], {})
        for action in operation.actions:
            half = self._half_for(action.pair, operation, command)
            if isinstance(action, client.Rotation):
                command.actions.append(Rotate(half, action.axis, action.angle))
            else:
                command.actions.append(Measure(half, action.basis))
        account.started += 1
        self._started[command.operation] = operation
        self._commands.operate(command)

    def _half_for(self, pair: str, operation: _Operation, command: Operate) -> int:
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


def _finish(operation: _Operation, results: Results) -> None:
    operation.actions, operation.holds, operation.results = [], set(), results
    operation.answer(results)
