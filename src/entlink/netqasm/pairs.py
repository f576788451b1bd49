"""Makes the pairs that NetQASM's roles ask for, one order at a time.

All roles run in one process, so the requester's thread acts for both ends. That is how the
receiver learns its basis, which no order carries.
"""

import itertools
import math
import secrets
import time
from collections.abc import Collection
from contextlib import ExitStack, closing
from functools import partial
from random import Random
from threading import Condition
from typing import Any, cast

from netqasm import qlink_compat as qlink

import entlink
from entlink.client.calls.waiting import after
from entlink.client.qlink_bases import BasisChoice, draw
from entlink.client.reader import Steps, T
from entlink.model.orders import Cause
from entlink.netqasm.application import ApplicationError
from entlink.netqasm.deadlocks import DEADLOCK_AFTER_S, Deadlocks
from entlink.netqasm.roles import Arrival, NetqasmRole, SocketKey

HOLD_MS = 500
RETRY_S = 0.05
FIDELITY_MARGIN = 0.03
"""Unless its EPR socket names a minimum, a pair may be this much worse than a new one."""
CONFIDENCE, CONFIDENCE_ON_POOR_MEMORIES = 0.95, 0.1
"""Where hand-overs often miss, a small chance will do, since the pair is then ordered again."""
ROTATION_AXES = ("xyx", "yzy", "zxz")
_STEP = math.pi / 16
_FULLY_MIXED = 0.25
_LONGEST_ORDER_S = 3600
_LOOK_EVERY_S = 0.01
_PATIENCE_S = 0.2
"""An early pair waits so long for a receiver that keeps no room."""
_SECONDS_PER_TIME_UNIT = 1e-6, 1e-3, 1
_OFFER_S = 10
"""An order that its receiver has not been offered by then is placed again."""
_ERRORS_OF_ONE_TRY = (
    entlink.Unanswered,
    entlink.NoOrder,
    entlink.QubitGone,
    entlink.NodeBusy,
    entlink.NodeUnreachable,
)


class PairSource:
    def __init__(self, roles: list[NetqasmRole], timeout_s: float, seed: int | None) -> None:
        self.roles = roles
        self._timeout_s = timeout_s
        self._prefix = f"netqasm-{secrets.token_hex(8)}-"
        self._numbers = itertools.count(1)
        self._changed = Condition()
        self._draws = [Random(None if seed is None else f"{seed}/{each.name}") for each in roles]
        self._fidelities: dict[tuple[str, str], float] = {}
        for role in roles:
            client = role.client
            client.accept(f"*/{client.credential.app}/{self._prefix}{role.number}-", max_periods=0)
            for link in client.links():
                self._fidelities[role.name, link.peer] = link.calibration.fidelity
        self.deadlocks = Deadlocks()

    def role(self, name: str) -> NetqasmRole:
        if role := next((role for role in self.roles if role.name == name), None):
            return role
        raise ApplicationError(f"there is no role {name!r}, as no app_{name}.py exists")

    def reserve(self, role: NetqasmRole, max_qubits: int, *, is_declared: bool) -> None:
        with self._changed:
            role.max_qubits = max_qubits
            role.keeps_room = max_qubits <= role.room if is_declared else max_qubits < role.room
            self._changed.notify_all()

    def end(self, role: NetqasmRole) -> None:
        with self._changed:
            role.has_ended = True
            self._changed.notify_all()

    def next_arrival(
        self, role: NetqasmRole, awaited: Collection[SocketKey], requests: list[Any]
    ) -> Arrival:
        """A pair that came to one of the `awaited` sockets, or else a new one for a request."""

        def has_room(request: Any, is_forced: bool = False) -> bool:
            far, key = self._far_socket(role, request)
            is_forced |= looks_held_up[far] > 1  # At one look, it may just have been woken.
            is_forced |= not far.keeps_room and time.monotonic() - began > _PATIENCE_S
            return request.type is qlink.RequestType.M or far.has_room(key, is_forced=is_forced)

        def can_go_on(is_forced: bool = False) -> bool:
            has_arrival = any(role.arrivals[key] for key in awaited)
            return has_arrival or any(has_room(each, is_forced) for each in requests)

        def needs_others() -> bool:
            return not (can_go_on(is_forced=True) or all(each.has_ended for each in others))

        began = time.monotonic()
        give_up_at = began + self._timeout_s
        numbers = {number for number, _ in awaited} | {each.remote_node_id for each in requests}
        others = [self.roles[number] for number in sorted(numbers)]
        names = " or ".join(each.name for each in others)
        task = "receive its pairs" if requests else "create a pair"
        looks_held_up = dict.fromkeys(others, 0)
        with self._changed:
            role.awaited = {*awaited}
            self._changed.notify_all()
            with (
                role.waiting_for(lambda: [] if can_go_on() else others),
                self.deadlocks.waiting(needs_others),
            ):
                while not (can_go_on() or all(each.has_ended for each in others)):
                    left_s = give_up_at - time.monotonic()
                    if left_s <= 0 or (left_s < self._timeout_s / 2 and can_go_on(is_forced=True)):
                        break
                    is_long = time.monotonic() - began > DEADLOCK_AFTER_S
                    if is_long and self.deadlocks.are_all_stuck(needs_others):
                        raise ApplicationError(
                            f"{role.name} waits for {names} to {task}, and all others wait"
                        )
                    if not self._changed.wait(_LOOK_EVERY_S):
                        for far, looks in looks_held_up.items():
                            looks_held_up[far] = looks + 1 if far.is_held_up_by(role) else 0
            is_forced, is_stuck = not can_go_on(), not can_go_on(is_forced=True)
            request = next((each for each in requests if has_room(each, is_forced)), None)
            role.awaited = set()
            if is_stuck:
                raise ApplicationError(
                    f"{role.name} waits for {names} to {task}, but that role has ended"
                    if all(each.has_ended for each in others)
                    else f"{role.name} waited {self._timeout_s:g} s for {names} to {task}"
                )
            if key := next((key for key in awaited if role.arrivals[key]), None):
                return self._receive(role, key)
            assert request is not None
            far, key = self._far_socket(role, request)
            far.untaken[key] += request.type is not qlink.RequestType.M
        own, theirs = self._make(role, request, give_up_at)
        theirs.request = request
        with self._changed:
            far.arrivals[key].append(theirs)
            self._changed.notify_all()
        return own

    def _receive(self, role: NetqasmRole, key: SocketKey) -> Arrival:
        arrival, minimum = role.arrivals[key].popleft(), role.sockets[key].min_fidelity
        role.untaken[key] -= arrival.qubit is not None
        self._changed.notify_all()
        if (creating_socket := arrival.request.purpose_id) != role.sockets[key].remote_id:
            raise ApplicationError(
                f"{self.roles[key[0]].name} made a pair on its EPR socket "
                f"{creating_socket}, which is not {role.name}'s `remote_epr_socket_id`"
            )
        if minimum and arrival.fidelity < minimum:
            raise ApplicationError(
                f"{role.name} asks for a fidelity of {minimum:g}, but {self.roles[key[0]].name} "
                f"made a pair of {arrival.fidelity:.3f} before that EPR socket was open"
            )
        return arrival

    def _far_socket(self, role: NetqasmRole, request: Any) -> tuple[NetqasmRole, SocketKey]:
        socket = role.sockets[request.remote_node_id, request.purpose_id]
        return self.roles[request.remote_node_id], (role.number, socket.remote_id)

    def _make(self, role: NetqasmRole, request: Any, give_up_at: float) -> tuple[Arrival, Arrival]:
        """It orders again after a fault, or a refusal that names a time to retry."""
        far, limit, began = self.roles[request.remote_node_id], "", time.monotonic()
        max_s = request.max_time * _SECONDS_PER_TIME_UNIT[request.time_unit] or math.inf
        if began + max_s < give_up_at:
            give_up_at, limit = began + max_s, " within its `max_time`"
        confidence = CONFIDENCE
        while True:
            wait_s, cause = RETRY_S, "none came in time, or it was lost"
            try:
                if made := self._try(role, request, confidence, began, give_up_at):
                    return made
            except entlink.Refused as refusal:
                cause = f"its order was refused: {refusal}"
                if refusal.cause is Cause.DELAY:
                    confidence = CONFIDENCE_ON_POOR_MEMORIES
                retry_ms = refusal.quote.retry_after_ms
                wait_s = math.inf if retry_ms is None else retry_ms / 1000
            except _ERRORS_OF_ONE_TRY as error:
                cause = str(error)
            if time.monotonic() + wait_s > give_up_at:
                raise ApplicationError(f"{role.name} got no pair with {far.name}{limit}: {cause}")
            time.sleep(wait_s)

    def _min_fidelity(self, role: NetqasmRole, request: Any) -> float:
        """A pair meets the terms of both sockets."""
        far, key = self._far_socket(role, request)
        peer = far.client.credential.node
        if (role.name, peer) not in self._fidelities:
            raise ApplicationError(
                f"{role.name} wants a pair with {far.name}, but no link joins their nodes "
                f"{role.node} and {far.node}"
            )
        own = role.sockets[far.number, request.purpose_id].min_fidelity
        if own is None:
            own = self._fidelities[role.name, peer] - FIDELITY_MARGIN
        theirs = socket.min_fidelity if (socket := far.sockets.get(key)) else None
        return max(own, theirs or 0, _FULLY_MIXED)

    def _try(
        self, role: NetqasmRole, request: Any, confidence: float, began: float, give_up_at: float
    ) -> tuple[Arrival, Arrival] | None:
        far, (_, far_purpose) = self._far_socket(role, request)
        peer, number = far.client.credential, next(self._numbers)
        arrivals: list[Arrival] = []
        with ExitStack() as undo:
            with far.receiving:
                left_s = max(give_up_at - time.monotonic(), RETRY_S)
                order = role.client.create_keep(
                    peer.node,
                    peer.app,
                    pairs=1,
                    min_fidelity=self._min_fidelity(role, request),
                    deadline_ms=min(left_s, _LONGEST_ORDER_S) * 1000,
                    hold_ms=HOLD_MS,
                    confidence=confidence,
                    id=f"{self._prefix}{far.number}-{number}",
                )
                undo.callback(order.cancel)
                receive = partial(far.client.receive_keep, timeout_s=min(left_s, _OFFER_S))
                while (incoming := receive()).name != order.name:
                    incoming.cancel()  # An earlier try left it behind.
            if (own := next(iter(order), None)) is None:
                return None
            steps = _within(
                max(give_up_at - time.monotonic(), HOLD_MS / 1000), incoming._reader.next_block()
            )
            blocks = own, far.client._run(steps)
            pair = {
                "create_id": number,
                "sequence_number": number,
                "goodness": round((time.monotonic() - began) * 1e6),  # NetQASM reads it so.
                "bell_state": qlink.BellState.PHI_PLUS,
            }
            ends = (role, far, request.purpose_id), (far, role, far_purpose)
            for (end, other, purpose), block in zip(ends, blocks, strict=True):
                if block is None or block.lost:
                    return None
                common = pair | {
                    "directionality_flag": int(end is far),
                    "purpose_id": purpose,
                    "remote_node_id": other.number,
                }
                half, draws = next(iter(block)), self._draws[role.number]
                if not (arrival := _take(end, half, request, common, draws)):
                    return None
                arrivals.append(arrival)
                if arrival.qubit:
                    undo.callback(_release, end, arrival.qubit)
            if arrivals[0].qubit:  # This raises if the first half was lost during the second move.
                with role.client.program() as program:
                    program.move(next(iter(own)), phi_plus=True)
            if request.max_time and time.monotonic() > give_up_at:
                return None
            undo.pop_all()
        return arrivals[0], arrivals[1]


def _within(seconds: float, steps: Steps[T]) -> Steps[T | None]:
    """A receiver's order has no deadline while its node is down."""
    by = after(seconds)
    with closing(steps):
        while True:
            try:
                subject, until = next(steps)
            except StopIteration as stop:
                return cast(T, stop.value)
            if entlink.now_ns() >= by:
                return None
            yield subject, min(until, by)


def _release(end: NetqasmRole, qubit: entlink.Qubit) -> None:
    with end.client.program() as program:
        program.release(qubit)


def _take(
    end: NetqasmRole, pair: entlink.StoredPair, request: Any, common: dict[str, Any], draws: Random
) -> Arrival | None:
    """Moves this end's half into the processor, or measures it. The pair becomes Φ+."""
    side = "remote" if common["directionality_flag"] else "local"
    if request.type is qlink.RequestType.K or (
        request.type is qlink.RequestType.R and side == "remote"
    ):
        with end.client.program() as program:
            qubit = program.move(pair, phi_plus=True)
        # Negative addresses keep clear of those that NetQASM allocates.
        return Arrival(
            qlink.LinkLayerOKTypeK(logical_qubit_id=-common["create_id"], **common),
            pair.fidelity,
            qubit,
        )
    bases = BasisChoice(
        qlink.RandomBasis(getattr(request, f"random_basis_{side}")).name,
        tuple(getattr(request, f"rotation_{side}_{n}") * _STEP for n in (1, 2, 3)),
        axes=ROTATION_AXES[getattr(request, f"rotation_axes_{side}")],
    ).bases()
    name = draw(bases, draws)
    (bit,) = end.client.measure([pair], bases[name], phi_plus=True)
    if bit is None:
        return None
    measured = {"measurement_outcome": bit, "measurement_basis": qlink.Basis[name]}
    return Arrival(qlink.LinkLayerOKTypeM(**measured, **common), pair.fidelity)
