"""The qubits that one end holds for committed pairs, and what applications do to them."""

from collections import deque
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from functools import partial

from msgspec import msgpack

from entlink.model.names import pair_id, pair_prefix
from entlink.model.orders import MAX_HOLD_MS
from entlink.model.runs import Runs, covers
from entlink.model.time import MAX_DRIFT, MS
from entlink.node.alarms import Alarms, Ring
from entlink.node.express import Express
from entlink.node.hardware.hardware import LONGEST_HANDOVER_NS, Hardware
from entlink.node.history import rules
from entlink.node.history.order import Order
from entlink.node.recent import Recent
from entlink.wire import client_messages as client
from entlink.wire.channel import Pace
from entlink.wire.device_messages import Begin, Done, Measure, Operate, Release, Rotate
from entlink.wire.records import Acked, Commit

_NO_HALF = -1
_LAST_REQUEST_NS = 2 * MS
"""For a request that an application makes at the very end of its hold."""
_OVERDUE_NS = 10 * MS
"""Longer than a hand-over and a release usually add to a hold."""
_MAX_PENDING_OPERATIONS = 32
"""The device remembers the results of at least this many, whatever their size."""
_REMEMBERED_OPERATIONS = 1024
_LONGEST_HELD_NS = int(2 * MAX_HOLD_MS * MS)
"""Well past any hold, so that an operation which is repeated after this finds no qubits."""

Results = list[int | None]


@dataclass(slots=True, eq=False)
class Hold:
    """This end's halves of one commit."""

    order: Order
    stamp: int
    position: int
    end: int
    """The position after its last pair."""
    halves: dict[str, int]
    """By pair ID, those that the application has not released or measured."""
    untouchable_until: int
    """T, on this node's clock."""
    reclaim_at: int
    reclaim: Ring
    since: int
    sent_to: str = ""
    """The client that may hand its pairs over, once they have been sent to one."""
    waived_by: tuple[int, ...] = ()
    """The sides that have lost its pairs for good."""

    def is_with(self, app: str) -> bool:
        """An application can act on its qubits only once they have been sent to it."""
        return self.order.app == app and bool(self.sent_to)


@dataclass(slots=True, eq=False)
class _Operation:
    """One request's rotations and measurements."""

    digest: int
    """Of the actions that were asked for."""
    command: Operate
    measured: list[str]
    answer: Callable[[Results], None]
    results: Results | None = None


class Memory:
    def __init__(
        self,
        link: str,
        hardware: Hardware,
        alarms: Alarms,
        express: Express,
        probe_peer: Callable[[], None],
        first_operation: int,
    ) -> None:
        self.holds: dict[int, Hold] = {}
        """By commit stamp."""
        self.freed: list[Hold] = []
        """Holds that have just emptied. The link passes them on and clears this."""
        self._link = link
        self._hardware = hardware
        self._alarms = alarms
        self._express = express
        self._probe_peer = probe_peer
        self._device = hardware.device
        self._by_pair: dict[str, Hold] = {}
        self._released: deque[tuple[int, list[int]]] = deque()  # (when, halves), until T is past
        self._last_operation = first_operation
        self._pending: dict[int, _Operation] = {}
        self._recent = Recent[tuple[str, str, int], _Operation](_REMEMBERED_OPERATIONS)

    @property
    def qubits(self) -> int:
        return len(self._by_pair)

    def begin(self, nonce: int) -> None:
        """Start an epoch: reset every qubit that is not held for a commit."""
        held = [half for hold in self.holds.values() for half in hold.halves.values()]
        self._device.send(Begin(nonce, held))

    def repeat_commands(self) -> None:
        """The device has a new session, and may have missed the end of the old one."""
        for _, halves in self._released:
            self._device.send(Release(halves, by_application=True), Pace.TWICE)
        for operation in self._pending.values():
            self._device.send(operation.command)

    def hold(self, order: Order, commit: Commit, now: int) -> None:
        clock, untouchable_until = self._hardware.clock, now + LONGEST_HANDOVER_NS
        if clock.known:
            untouchable_until = min(untouchable_until, clock.local_after(commit.limit))
        prefix = pair_prefix(self._link, commit.epoch, commit.nonce)
        pairs = [pair_id(prefix, seq) for seq in commit.seqs]
        hold_ns = order.record.ticket.terms.hold_ns
        reclaim_at = untouchable_until + hold_ns
        halves = dict(zip(pairs, commit.attempts, strict=True))
        reclaim = partial(self._reclaim, commit.stamp)
        hold = Hold(
            order,
            commit.stamp,
            commit.position,
            commit.end,
            halves,
            untouchable_until,
            reclaim_at,
            reclaim,
            now,
        )
        self._alarms[reclaim] = min(reclaim_at, now + hold_ns + _OVERDUE_NS)
        self.holds[commit.stamp] = hold
        self._by_pair.update(dict.fromkeys(pairs, hold))

    def hand_to(self, commit: Commit, client: str) -> None:
        if hold := self.holds.get(commit.stamp):
            hold.sent_to = client

    def abandon(self, commit: Commit) -> None:
        """The application never got these pairs, so they need not be held past T."""
        if hold := self.holds.get(commit.stamp):
            hold.reclaim_at = self._alarms[hold.reclaim] = hold.untouchable_until

    def may_be_elsewhere(self, order: Order, lost: Runs, client: str) -> bool:
        """Whether another client may have any of these pairs, from this process or an earlier."""
        commits = [commit for commit in order.record.commits if covers(lost, commit.position)]
        return any(commit.stamp not in self.holds for commit in commits) or any(
            hold.sent_to not in ("", client) for hold in self._holds_among(order, lost)
        )

    def waive(self, order: Order, acked: Acked) -> None:
        for hold in self._holds_among(order, acked.cursor.lost):
            hold.waived_by += (acked.side,)

    def limit_holds(self, order: Order, now: int) -> None:
        """Once neither end can still hand a pair over, T protects nobody."""
        record = order.record
        if not (acknowledged := rules.acknowledged(record)):
            return
        used_until = now + int(record.ticket.terms.hold_ns * (1 + 2 * MAX_DRIFT)) + _LAST_REQUEST_NS
        for hold in self.holds.values():
            if hold.order is not order or hold.end > acknowledged:
                continue
            lost_by = [
                side for side, c in enumerate(record.cursors) if covers(c.lost, hold.position)
            ]
            if all(side in hold.waived_by for side in lost_by):
                reclaim_at = now if order.side in lost_by else used_until
                if reclaim_at < hold.reclaim_at:
                    hold.reclaim_at = self._alarms[hold.reclaim] = reclaim_at

    def drop(self, halves: list[int]) -> None:
        """Free halves that no commit has."""
        self._device.send(Release(halves, by_application=False), Pace.TWICE)

    def release(self, app: str, pairs: Iterable[str], now: int) -> None:
        if halves := self._forget(pairs, app):
            self._device.send(Release(halves, by_application=True), Pace.TWICE)
            self._express.flush(self._device, now)
            while self._released and self._released[0][0] < now - LONGEST_HANDOVER_NS:
                self._released.popleft()
            self._released.append((now, halves))

    def operate(
        self,
        key: tuple[str, str, int],
        actions: Sequence[client.Rotation | client.Measurement],
        answer: Callable[[Results], None],
        now: int,
    ) -> client.Error | None:
        """`key` is (application, client, ref): a repeat is answered, not done again."""
        (app, _, ref), digest = key, hash(msgpack.encode(actions))
        if earlier := self._recent.get(key):
            if earlier.digest != digest:
                return client.Error("invalid", "this `ref` was used for other actions", ref)
            earlier.answer = answer
            if earlier.results is not None:
                answer(earlier.results)
            return None
        if len(self._pending) >= _MAX_PENDING_OPERATIONS:
            return client.Error("busy", "the device has too many actions waiting", ref)
        commands: list[Rotate | Measure] = []
        measured = []
        for action in actions:
            half = self._half(app, action.pair)
            if isinstance(action, client.Rotation):
                commands.append(Rotate(half, action.axis, action.angle))
            else:
                commands.append(Measure(half, action.basis))
                if half != _NO_HALF:
                    measured.append(action.pair)
        self._last_operation += 1
        operation = _Operation(digest, Operate(self._last_operation, commands), measured, answer)
        self._pending[self._last_operation] = operation
        self._recent.put(key, operation, now)
        self._device.send(operation.command)
        self._express.flush(self._device, now)
        return None

    def forget_operations(self, retention_ns: int, now: int) -> None:
        self._recent.forget_before(now - max(retention_ns, _LONGEST_HELD_NS))

    def fail_operations(self) -> None:
        """The device's answers will not come, and its qubits are about to be reset."""
        for number, operation in list(self._pending.items()):
            self.done(Done(number, [None] * len(operation.command.actions)))

    def done(self, done: Done) -> None:
        if operation := self._pending.pop(done.operation, None):
            self._forget(operation.measured)
            operation.results = done.results
            operation.answer(done.results)

    def _holds_among(self, order: Order, runs: Runs) -> list[Hold]:
        return [h for h in self.holds.values() if h.order is order and covers(runs, h.position)]

    def _half(self, app: str, pair: str) -> int:
        hold = self._by_pair.get(pair)
        return hold.halves[pair] if hold and hold.is_with(app) else _NO_HALF

    def _reclaim(self, stamp: int, now: int) -> None:
        """Until its time, an overdue hold may be waiting for an acknowledgement sent lazily."""
        hold = self.holds[stamp]
        if now >= hold.reclaim_at:
            self.drop(self._forget(list(hold.halves)))
            return
        self._probe_peer()
        overdue_ns = now - hold.since - hold.order.record.ticket.terms.hold_ns
        self._alarms[hold.reclaim] = min(hold.reclaim_at, now + max(overdue_ns, _OVERDUE_NS))

    def _forget(self, pairs: Iterable[str], app: str | None = None) -> list[int]:
        """Stop holding these pairs, or with `app`, those of them that are that application's."""
        halves = []
        for pair in pairs:
            hold = self._by_pair.get(pair)
            if hold and (app is None or hold.is_with(app)):
                del self._by_pair[pair]
                halves.append(hold.halves.pop(pair))
                if not hold.halves:
                    self._alarms.pop(hold.reclaim, None)
                    self.freed.append(self.holds.pop(hold.stamp))
        return halves
