"""The qubits that one end holds for heralded pairs, and what applications do to them.

    heralded -> handed over -> released, measured or reclaimed

The device's own timer is the backstop: it frees a qubit once T and the hold are both over.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass

from msgspec import msgpack

from entlink.hardware.device import Done, Keep, Measure, Operate, Release, Rotate
from entlink.link.alarms import Alarms
from entlink.link.hardware.channels import Hardware
from entlink.link.hardware.grants import Withdrawn
from entlink.link.order import Order
from entlink.model.names import pair_prefix
from entlink.model.orders import MAX_HOLD_MS
from entlink.model.recent import Recent
from entlink.model.runs import Runs, covers
from entlink.model.slot import HANDOVER_LIMIT_NS
from entlink.model.time import MAX_DRIFT, MS, NEVER
from entlink.wire import client_messages as client
from entlink.wire.channel import Pace
from entlink.wire.records import Grant
from entlink.wire.station_messages import Herald

_TWICE = Pace.TWICE
_NO_HALF = -1
_LAST_REQUEST_NS = 2 * MS
"""For a request that an application makes at the very end of its hold."""
_OVERDUE_NS = MS
"""With that, longer than a hand-over and a release usually add to a hold."""
_MAX_PENDING_OPERATIONS = 32
"""The device remembers the results of at least this many, whatever their size."""
_REMEMBERED_OPERATIONS = 1024
_LONGEST_HELD_NS = int(2 * MAX_HOLD_MS * MS)
"""Well past any hold, so that an operation which is repeated after this finds no qubits."""

Results = list[int | None]


@dataclass(slots=True, eq=False)
class Hold:
    """This end's halves of one herald."""

    order: Order
    grant: Grant
    herald: Herald
    position: int
    end: int
    prefix: str
    halves: dict[str, int]
    """By pair ID, those that the application has not released or measured."""
    since: int
    limit: int
    """They may be handed over before this time on this node's clock."""
    hold_ns: int
    """The order's, with room for drift and for a last request."""
    sent_to: str = ""
    """The one client that may hand them over. Until there is one, nobody can act on them."""
    taken_at: int = NEVER
    """When the application said that it has them."""
    waived_here: bool = False
    """The application has lost them, and none of its clients can yet hand them over."""
    waived_there: bool = False
    corrected: frozenset[int] = frozenset()
    heard_there_at: int = NEVER
    """When this end first found that the other application has them."""


@dataclass(slots=True, eq=False)
class _Operation:
    """One request's rotations and measurements."""

    app: str
    request: client.Operate | None
    """Until it is started."""
    digest: int
    """Of the actions that were asked for."""
    command: Operate
    measured: list[str]
    answer: Callable[[Results], None]
    results: Results | None = None


class Qubits:
    def __init__(
        self,
        link: str,
        hardware: Hardware,
        alarms: Alarms,
        first_operation: int,
        *,
        corrects: bool,
        freed: Callable[[Hold, int], None],
        overdue: Callable[[], None],
    ) -> None:
        """`overdue` asks the peer for the acknowledgement that a hold may be waiting for."""
        self.by_pair: dict[str, Hold] = {}
        self._link = link
        self._clock = hardware.clock
        self._device = hardware.device
        self._alarms = alarms
        self._corrects = corrects
        self._freed = freed
        self._overdue = overdue
        self._last_operation = first_operation
        self._pending: dict[int, _Operation] = {}
        self._timed: dict[_Operation, None] = {}  # those that wait for their instant
        self._recent = Recent[tuple[str, str, int], _Operation](_REMEMBERED_OPERATIONS)

    def held(self) -> list[int]:
        return [hold.halves[pair] for pair, hold in self.by_pair.items()]

    def hold(self, order: Order, grant: Grant, end: int, herald: Herald, now: int) -> Hold:
        """The device hears of this before the application does, and so before T."""
        hold_ns = int(order.record.ticket.terms.hold_ns * (1 + 2 * MAX_DRIFT)) + _LAST_REQUEST_NS
        self._device.send(Keep(herald.halves, herald.limit + hold_ns), _TWICE)
        position = end - len(herald.halves)
        prefix = pair_prefix(self._link, grant.epoch, grant.nonce)
        numbered = enumerate(herald.halves, grant.seq + position - grant.position)
        halves = {f"{prefix}{seq:012x}": half for seq, half in numbered}
        limit = self._clock.local_before(herald.limit)
        hold = Hold(order, grant, herald, position, end, prefix, halves, now, limit, hold_ns)
        self.by_pair |= dict.fromkeys(halves, hold)
        self._alarms[self.reclaim, hold] = now + hold_ns + _OVERDUE_NS
        return hold

    def spare(self, withdrawn: Withdrawn | None, herald: Herald, now: int) -> None:
        """This end has fenced the grant, but the other may yet hand these pairs over."""
        if withdrawn is None:
            self._device.send(Keep(herald.halves, herald.limit), _TWICE)
            return
        withdrawn.heralded += len(herald.halves)
        hold = self.hold(withdrawn.order, withdrawn.grant, withdrawn.heralded, herald, now)
        hold.hold_ns, hold.waived_here = 0, True
        hold.waived_there = hold.position >= withdrawn.ceiling
        self.reclaim(hold, now)

    def closed(self, withdrawn: Withdrawn, ceiling: int, now: int) -> None:
        withdrawn.ceiling = ceiling
        for hold in self._review(withdrawn.order, now):
            hold.waived_there |= hold.position >= ceiling

    def repeat_commands(self) -> None:
        """The device has a new session, and may have missed the end of the old one."""
        for hold in dict.fromkeys(self.by_pair.values()):
            self._device.send(Keep([*hold.halves.values()], hold.herald.limit + hold.hold_ns))
        for operation in self._pending.values():
            self._device.send(operation.command)

    def release(self, app: str, pairs: list[str], now: int) -> None:
        hold = self.by_pair.get(pairs[0]) if pairs else None
        if hold and hold.sent_to and hold.order.app == app and pairs == [*hold.halves]:
            halves = self._forget_all(hold, now)
        else:
            halves = self._forget(pairs, app, now)
        if halves:
            self._device.send(Release(halves, True), _TWICE)

    def waive(self, order: Order, lost: Runs, client: str, now: int) -> bool:
        """A client has lost these pairs. Returns whether no other client can have any of them."""
        is_sure = lost[0].position >= order.witnessed_from
        for hold in self._review(order, now):
            if _is_within(hold, lost):
                hold.waived_here |= hold.sent_to in ("", client)
                is_sure &= hold.waived_here
        return is_sure

    def heard_there(self, order: Order, waived: Runs, now: int) -> None:
        """The other application has reported on an order that has lost pairs."""
        for hold in self._review(order, now):
            hold.waived_there |= _is_within(hold, waived)

    def reclaim(self, hold: Hold, now: int) -> None:
        """Free the qubits once neither application can use them, or else look again later."""
        limit = self._clock.local_after(hold.herald.limit)
        limit = min(limit, hold.since + int(HANDOVER_LIMIT_NS * (1 + MAX_DRIFT)))
        if hold.waived_here:
            used_until = 0
        else:
            used_until = min(hold.taken_at, limit) + hold.hold_ns if hold.sent_to else limit
        far = hold.order.far_cursor
        is_there = far.through >= hold.end and not covers(far.lost, hold.position)
        reclaim_at = max(used_until, 0 if is_there or hold.waived_there else limit)
        use_ms = hold.order.record.ticket.terms.use_within_ms
        if use_ms and hold.sent_to and not (hold.waived_here or hold.waived_there):
            # The other application may have got its halves later, and has its time to use them.
            hold.heard_there_at = min(hold.heard_there_at, now if is_there else limit)
            reclaim_at = max(used_until, hold.heard_there_at + int(use_ms * MS * (1 + MAX_DRIFT)))
        if now >= reclaim_at:
            self._device.send(Release(self._forget_all(hold, now), False), _TWICE)
            return
        if now >= used_until and not is_there:
            self._overdue()
        again_at = now + max(now - hold.since - hold.hold_ns, _OVERDUE_NS)
        self._alarms[self.reclaim, hold] = min(reclaim_at, max(again_at, hold.since + hold.hold_ns))

    def operate(
        self,
        key: tuple[str, str, int],
        request: client.Operate,
        answer: Callable[[Results], None],
        now: int,
    ) -> client.Error | None:
        """`key` is (application, client, ref): a repeat is answered, not done again."""
        (app, _, ref), digest = key, hash(msgpack.encode((request.actions, request.after_ms)))
        if earlier := self._recent.get(key):
            if earlier.digest != digest:
                return client.Error("invalid", "this `ref` was used for other actions", ref)
            earlier.answer = answer
            if earlier.results is not None:
                answer(earlier.results)
            return None
        holds = {self._hold_of(app, a.pair) for a in request.actions} if request.after_ms else ()
        if any(h and request.after_ms > h.order.record.ticket.terms.hold_ms for h in holds):
            return client.Error("invalid", "`after_ms` is longer than the order's `hold_ms`", ref)
        heralds = [hold.herald.bound_at for hold in holds if hold]
        waiting = sum([each.app == app for each in self._timed]) if heralds else len(self._pending)
        if waiting >= _MAX_PENDING_OPERATIONS:
            return client.Error("busy", "the device has too many actions waiting", ref)
        self._last_operation += 1
        command = Operate(self._last_operation, [], {})
        operation = _Operation(app, request, digest, command, [], answer)
        self._recent.put(key, operation, now)
        if heralds:
            after_ns = int(request.after_ms * MS)
            at = min(self._clock.local_after(max(heralds) + after_ns), now + after_ns)
            self._timed[operation], self._alarms[self._start, operation] = None, at
        else:
            self._start(operation, now)
        return None

    def done(self, done: Done, now: int) -> None:
        if operation := self._pending.pop(done.operation, None):
            self._forget(operation.measured, None, now)
            operation.results = done.results
            operation.answer(done.results)

    def fail_operations(self, now: int) -> None:
        """The device's answers will not come, and its qubits are about to be reset."""
        for operation in self._timed:
            assert operation.request is not None
            del self._alarms[self._start, operation]
            operation.results = [None] * len(operation.request.actions)
            operation.answer(operation.results)
        self._timed.clear()
        for number, operation in list(self._pending.items()):
            self.done(Done(number, [None] * len(operation.command.actions)), now)

    def forget_operations(self, retention_ns: int, now: int) -> None:
        self._recent.forget_before(now - max(retention_ns, _LONGEST_HELD_NS))

    def _review(self, order: Order, now: int) -> list[Hold]:
        """The order's holds, each of which is looked at again before the node next sleeps."""
        holds = [hold for hold in dict.fromkeys(self.by_pair.values()) if hold.order is order]
        self._alarms |= {(self.reclaim, hold): now for hold in holds}
        return holds

    def _hold_of(self, app: str, pair: str) -> Hold | None:
        hold = self.by_pair.get(pair)
        return hold if hold and hold.sent_to and hold.order.app == app else None

    def _start(self, operation: _Operation, now: int) -> None:
        assert operation.request is not None
        if len(self._pending) >= _MAX_PENDING_OPERATIONS:
            self._alarms[self._start, operation] = now + _OVERDUE_NS
            return
        self._timed.pop(operation, None)
        for action in operation.request.actions:
            self._translate(action, operation)
        self._pending[operation.command.operation], operation.request = operation, None
        self._device.send(operation.command)

    def _translate(
        self, action: client.Rotation | client.Measurement, operation: _Operation
    ) -> None:
        command, half = operation.command, _NO_HALF
        if hold := self._hold_of(operation.app, action.pair):
            half = hold.halves[action.pair]
            if self._corrects and half not in hold.corrected:  # to the label that was granted
                index, grant = hold.herald.halves.index(half), hold.grant
                granted = grant.bells[hold.position - grant.position + index]
                command.corrections[half] = hold.herald.bells[index] ^ granted
                hold.corrected |= {half}
        if isinstance(action, client.Rotation):
            command.actions.append(Rotate(half, action.axis, action.angle))
        else:
            command.actions.append(Measure(half, action.basis))
            if half != _NO_HALF:
                operation.measured.append(action.pair)

    def _forget(self, pairs: Iterable[str], app: str | None, now: int) -> list[int]:
        """Stop holding these pairs, or with `app`, those of them that are that application's."""
        by_pair, halves = self.by_pair, []
        for pair in pairs:
            hold = by_pair.get(pair)
            if hold and (app is None or (hold.sent_to and app == hold.order.app)):
                del by_pair[pair]
                halves.append(hold.halves.pop(pair))
                if not hold.halves:
                    self._forget_all(hold, now)
        return halves

    def _forget_all(self, hold: Hold, now: int) -> list[int]:
        halves = [*hold.halves.values()]
        for pair in hold.halves:
            del self.by_pair[pair]
        hold.halves.clear()
        self._alarms.pop((self.reclaim, hold), None)
        self._freed(hold, now)
        return halves


def _is_within(hold: Hold, runs: Runs) -> bool:
    return any(run.position <= hold.position and hold.end <= run.end for run in runs)
