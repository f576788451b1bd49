"""Makes the pairs that NetQASM's roles ask for, one order at a time.

All roles run in one process, so the requester's thread acts for both ends. That is how the
receiver learns its basis, which no order carries.
"""

import itertools
import math
import secrets
import time
from collections import defaultdict, deque
from collections.abc import Iterable
from contextlib import suppress
from random import SystemRandom
from threading import Condition, Lock
from typing import Any

from msgspec import Struct
from netqasm import qlink_compat as qlink

import entlink
from entlink.client.qlink_bases import BasisChoice, draw
from entlink.netqasm.application import ApplicationError

HOLD_MS = 500
ORDER_MS = 10_000
RETRY_S = 0.05
MAX_WAITING = 8
"""A requester runs at most this many kept pairs ahead of a receiver's EPR socket."""
FIDELITY_MARGIN = 0.03
"""Unless its EPR socket names a minimum, a pair may be this much worse than a new one."""
ROTATION_AXES = ("xyx", "yzy", "zxz")
_STEP = math.pi / 16
_ERRORS_OF_ONE_TRY = (
    entlink.Unanswered,
    entlink.NoOrder,
    entlink.QubitGone,
    entlink.NodeBusy,
    entlink.NodeUnreachable,
)


class Arrival(Struct):
    """One end of a pair: NetQASM's response, and the qubit if this end keeps it."""

    response: Any
    qubit: entlink.Qubit | None = None


class EprSocket(Struct):
    remote_id: int
    min_fidelity: float | None


class NetqasmRole:
    def __init__(self, name: str, number: int, client: entlink.Client) -> None:
        self.name, self.number, self.client = name, number, client
        self.sockets: dict[tuple[int, int], EprSocket] = {}
        """By the remote role's number and the local socket's, as is `arrivals`."""
        self.arrivals: dict[tuple[int, int], deque[Arrival]] = defaultdict(deque)
        self.receiving = Lock()
        """Held while an order comes in, so that `receive` returns that order."""
        self.left_over: list[entlink.Qubit] = []
        """The qubits of its closed connections. Another role may still read their joint state."""

    def release_left_over(self) -> None:
        while self.left_over:
            with suppress(entlink.QubitGone), self.client.program() as program:
                program.release(self.left_over.pop())


class PairSource:
    def __init__(self, clients: dict[str, entlink.Client], timeout_s: float) -> None:
        self.roles = [
            NetqasmRole(name, number, clients[name]) for number, name in enumerate(clients)
        ]
        self._timeout_s = timeout_s
        self._prefix = f"netqasm-{secrets.token_hex(8)}-"
        self._numbers = itertools.count(1)
        self._changed = Condition()
        self._rng = SystemRandom()
        self._fidelities: dict[tuple[str, str], float] = {}
        for name, client in clients.items():
            client.accept(f"*/{client.credential.app}/{self._prefix}", max_periods=0)
            for link in client.links():
                self._fidelities[name, link.peer] = link.calibration.fidelity

    def role(self, name: str) -> NetqasmRole:
        if role := next((role for role in self.roles if role.name == name), None):
            return role
        raise ApplicationError(f"there is no role {name!r}, as no app_{name}.py exists")

    def next_arrival(
        self, role: NetqasmRole, awaited: Iterable[tuple[int, int]], requests: list[Any]
    ) -> Arrival:
        """A pair that came to one of the `awaited` sockets, or else a new one for a request."""

        def has_room(request: Any) -> bool:
            waiting = self._far_arrivals(role, request)
            return sum(each.qubit is not None for each in waiting) < MAX_WAITING

        queues = [role.arrivals[key] for key in awaited]
        with self._changed:
            if not self._changed.wait_for(
                lambda: any(queues) or any(map(has_room, requests)), self._timeout_s
            ):
                raise ApplicationError(
                    f"{role.name} waited {self._timeout_s:g} s for another role to "
                    f"{'receive its pairs' if requests else 'create a pair'}"
                )
            if queue := next(filter(None, queues), None):
                self._changed.notify_all()
                return queue.popleft()
            request = next(filter(has_room, requests))
        near, far = self._make(role, request)
        with self._changed:
            self._far_arrivals(role, request).append(far)
            self._changed.notify_all()
        return near

    def _far_arrivals(self, role: NetqasmRole, request: Any) -> deque[Arrival]:
        socket = role.sockets[request.remote_node_id, request.purpose_id]
        far: NetqasmRole = self.roles[request.remote_node_id]
        return far.arrivals[role.number, socket.remote_id]

    def _make(self, role: NetqasmRole, request: Any) -> tuple[Arrival, Arrival]:
        """It orders again after a fault, or a refusal that names a time to retry."""
        far, give_up_at = self.roles[request.remote_node_id], time.monotonic() + self._timeout_s
        while True:
            wait_s, cause = RETRY_S, "a pair was lost"
            try:
                with far.receiving:
                    if made := self._try(role, far, request):
                        return made
            except entlink.Refused as refusal:
                cause = f"its order was refused: {refusal}"
                retry_ms = refusal.quote.retry_after_ms
                wait_s = math.inf if retry_ms is None else retry_ms / 1000
            except _ERRORS_OF_ONE_TRY as error:
                cause = str(error)
            if time.monotonic() + wait_s > give_up_at:
                raise ApplicationError(f"{role.name} got no pair with {far.name}: {cause}")
            time.sleep(wait_s)

    def _try(
        self, role: NetqasmRole, far: NetqasmRole, request: Any
    ) -> tuple[Arrival, Arrival] | None:
        socket, peer = role.sockets[far.number, request.purpose_id], far.client.credential
        if (role.name, peer.node) not in self._fidelities:
            raise ApplicationError(
                f"{role.name} wants a pair with {far.name}, but no link joins their nodes "
                f"{role.client.credential.node} and {peer.node}"
            )
        number, began = next(self._numbers), time.monotonic()
        usual = self._fidelities[role.name, peer.node] - FIDELITY_MARGIN
        order = role.client.create_keep(
            peer.node,
            peer.app,
            pairs=1,
            min_fidelity=socket.min_fidelity or usual,
            deadline_ms=max(ORDER_MS, min(self._timeout_s, 3600) * 1000),
            hold_ms=HOLD_MS,
            id=f"{self._prefix}{number}",
        )
        arrivals: list[Arrival] = []
        try:
            while (
                incoming := far.client.receive_keep(timeout_s=ORDER_MS / 1000)
            ).name != order.name:
                incoming.cancel()  # An earlier try left it behind.
            blocks = [next(iter(each), None) for each in (order, incoming)]
            ends = zip(
                (role, far),
                (far, role),
                (request.purpose_id, socket.remote_id),
                blocks,
                strict=True,
            )
            for end, other, purpose, block in ends:
                if block is None or block.lost:
                    return None
                common = {
                    "create_id": number,
                    "directionality_flag": int(end is far),
                    "sequence_number": number,
                    "purpose_id": purpose,
                    "remote_node_id": other.number,
                    "goodness": round((time.monotonic() - began) * 1e6),  # NetQASM reads it so.
                    "bell_state": qlink.BellState.PHI_PLUS,
                }
                if not (arrival := self._take(end, next(iter(block)), request, common)):
                    return None
                arrivals.append(arrival)
            return arrivals[0], arrivals[1]
        finally:
            if len(arrivals) < 2:
                order.cancel()
                role.left_over += [each.qubit for each in arrivals if each.qubit]
                role.release_left_over()

    def _take(
        self, end: NetqasmRole, pair: entlink.StoredPair, request: Any, common: dict[str, Any]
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
                qlink.LinkLayerOKTypeK(logical_qubit_id=-common["create_id"], **common), qubit
            )
        bases = BasisChoice(
            qlink.RandomBasis(getattr(request, f"random_basis_{side}")).name,
            tuple(getattr(request, f"rotation_{side}_{n}") * _STEP for n in (1, 2, 3)),
            axes=ROTATION_AXES[getattr(request, f"rotation_axes_{side}")],
        ).bases()
        name = draw(bases, self._rng)
        (bit,) = end.client.measure([pair], bases[name], phi_plus=True)
        if bit is None:
            return None
        measured = {"measurement_outcome": bit, "measurement_basis": qlink.Basis[name]}
        return Arrival(qlink.LinkLayerOKTypeM(**measured, **common))
