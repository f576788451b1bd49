"""An adapter for the request and response types of `qlink-interface` (the `qlink` extra).

Packages in this field number Bell states and bases differently, so both are mapped by name.
"""

import functools
import itertools
import math
import re
import secrets
from collections import OrderedDict, deque
from collections.abc import AsyncIterator, Mapping, Sequence
from typing import Any

import qlink_interface as qlink  # type: ignore[import-untyped, import-not-found, unused-ignore]

from entlink.client.aio import AsyncClient, AsyncOrder
from entlink.client.blocks import MeasuredBlock, StoredBlock, StoredPair
from entlink.client.errors import InvalidRequest, Refused, Unanswered
from entlink.model.limits import WINDOW
from entlink.model.names import origin_of
from entlink.model.orders import MAX_DEADLINE_MS, MIN_DEADLINE_MS, Reason, Terms
from entlink.model.physics import Basis
from entlink.model.runs import Runs

MAX_HANDLES = 4_096
"""Qubits whose handles can still be claimed: far more than a node can hold at once."""

_MS_PER_TIME_UNIT = {0: 1e-3, 1: 1.0, 2: 1e3}
_HALF = math.sqrt(0.5)
_AXES = {
    "Z": (0.0, 0.0, 1.0),
    "X": (1.0, 0.0, 0.0),
    "Y": (0.0, 1.0, 0.0),
    "ZPLUSX": (_HALF, 0.0, _HALF),
    "ZMINUSX": (-_HALF, 0.0, _HALF),
}
_BASIS_SETS = {
    "NONE": ("Z",),
    "XZ": ("X", "Z"),
    "XYZ": ("X", "Y", "Z"),
    "CHSH": ("ZPLUSX", "ZMINUSX"),
}
_ERROR_CODES: dict[Reason | None, str] = {
    Reason.FIDELITY_UNREACHABLE: "UNSUPP",
    Reason.HOPELESS: "NOTIME",
    Reason.OVERLOADED: "NOTIME",
    Reason.TOO_FEW_QUBITS: "NORES",
    Reason.OVER_SHARE: "NORES",
    Reason.TOO_MANY_ORDERS: "NORES",
    Reason.DEADLINE: "TIMEOUT",
    Reason.NOT_ACCEPTING: "REJECTED",
    Reason.OVER_RECEIVER_LIMIT: "REJECTED",
    Reason.HANDOVER_MISSED: "EXPIRE",
    Reason.NO_SUCH_LINK: "CREATE",
}
_ORDER_NAME = re.compile(r".*/qlink:(-?\d+):(\d+)(:\w+)?")  # 0.1.0 added a token
_NOT_HEX = re.compile(r"[^0-9a-f]")

Responses = AsyncIterator[list[Any]]
"""Pairs that are delivered together come in one list, so that none waits after its delivery."""


class QlinkAdapter:
    """Serves qlink requests through a connected client. Both ends use one, set up alike.

    `nodes` gives node names their numbers. `remote_app` is the application at the other end, by
    default this one's namesake. A receiver here picks its own bases, so the two ends agree on
    `receiver_basis` beforehand, and a request for any other remote basis is answered UNSUPP.
    """

    def __init__(
        self,
        client: AsyncClient,
        nodes: Mapping[int, str],
        *,
        remote_app: str | None = None,
        receiver_basis: Any = qlink.RandomBasis.NONE,
        hold_ms: float = 100,
    ) -> None:
        self._client = client
        self._nodes = dict(nodes)
        self._numbers = {name: number for number, name in nodes.items()}
        if client.credential.node not in self._numbers:
            raise InvalidRequest(f"`nodes` gives no number to this node, {client.credential.node}")
        self._remote_app = remote_app or client.credential.app
        self._receiver_basis = receiver_basis
        self._hold_ms = hold_ms
        self._welcome: set[tuple[str, int]] = set()
        self._qubit_ids = itertools.count()
        self._handles: OrderedDict[int, StoredPair] = OrderedDict()

    async def create(self, request: Any) -> Responses:
        """The responses to a create request. It has succeeded if they end with no `ResError`."""
        create_id, peer = secrets.randbits(63), self._node_name(request.remote_node_id)
        origin = self._numbers[self._client.credential.node]
        if not self._supports(request):
            yield [_error(create_id, origin, "UNSUPP")]
            return
        if 0 < (terms := self._terms(request)).deadline_ms < MIN_DEADLINE_MS:
            yield [_error(create_id, origin, "NOTIME")]
            return
        measures = isinstance(request, qlink.ReqMeasureDirectly)
        bases = _local_bases(request) if measures else _bases("NONE")
        order_id = f"qlink:{request.purpose_id}:{create_id}"
        try:
            order = await self._client.create(
                peer, self._remote_app, terms, bases=[*bases.values()], id=order_id
            )
        except (Refused, Unanswered) as error:
            yield [_error(create_id, origin, _ERROR_CODES.get(error.reason, "OTHER"))]
            return
        async for responses in self._responses(order, request.purpose_id, create_id, bases):
            yield responses

    async def put(self, request: Any) -> None:
        """Serve a `ReqReceive` or a `ReqStopReceive`."""
        if not isinstance(request, qlink.ReqReceive | qlink.ReqStopReceive):
            raise InvalidRequest(f"`put` does not take a {type(request).__name__}")
        key = self._node_name(request.remote_node_id), request.purpose_id
        earlier = self._welcome
        self._welcome = (
            earlier | {key} if isinstance(request, qlink.ReqReceive) else earlier - {key}
        )
        senders = [f"{node}/{self._remote_app}/qlink:{purpose}:" for node, purpose in self._welcome]
        bases = [*_bases(self._receiver_basis.name).values()]
        try:
            await self._client.accept(*sorted(senders), bases=bases, max_periods=0)
        except InvalidRequest:
            self._welcome = earlier
            raise

    async def receive(self) -> Responses:
        """The responses to the next remote request. One that is no longer welcome is cancelled."""
        while True:
            order = await self._client.receive()
            match = _ORDER_NAME.fullmatch(order.name)
            if match and (order.peer, int(match[1])) in self._welcome:
                break
            order._abandon()
        # An earlier client may have accepted the order, in other bases than this adapter's.
        named = _bases("XYZ") | _bases("CHSH")
        async for responses in self._responses(order, int(match[1]), int(match[2]), named):
            yield responses

    def claim(self, logical_qubit_id: int) -> StoredPair:
        """The handle with which the client rotates, measures or releases a qubit. Given once."""
        if logical_qubit_id not in self._handles:
            raise InvalidRequest(f"there is no unclaimed qubit {logical_qubit_id}")
        return self._handles.pop(logical_qubit_id)

    def _supports(self, request: Any) -> bool:
        if not isinstance(request, qlink.ReqMeasureDirectly):
            return isinstance(request, qlink.ReqCreateAndKeep)
        remote_settings = (
            request.x_rotation_angle_remote_1,
            request.y_rotation_angle_remote,
            request.x_rotation_angle_remote_2,
            request.probability_distribution_parameter_remote_1,
            request.probability_distribution_parameter_remote_2,
        )
        return request.random_basis_remote is self._receiver_basis and not any(remote_settings)

    def _terms(self, request: Any) -> Terms:
        if request.time_unit not in _MS_PER_TIME_UNIT:
            raise InvalidRequest(f"time_unit must be 0, 1 or 2, not {request.time_unit}")
        deadline_ms = request.max_time * _MS_PER_TIME_UNIT[request.time_unit] or MAX_DEADLINE_MS
        asked = request.number, request.minimum_fidelity, min(deadline_ms, MAX_DEADLINE_MS)
        if isinstance(request, qlink.ReqMeasureDirectly):
            return Terms("measure", *asked)
        return Terms("keep", *asked, together=bool(request.atomic), hold_ms=self._hold_ms)

    async def _responses(
        self, order: AsyncOrder[Any], purpose_id: int, create_id: int, named: dict[str, Basis]
    ) -> Responses:
        common = {
            "create_id": create_id,
            "purpose_id": purpose_id,
            "remote_node_id": self._numbers[order.peer],
        }

        origin = self._numbers[origin_of(order.name)]
        expiry = functools.partial(_expiry, create_id, origin)

        def expiries(spans: list[range]) -> list[Any]:
            return [expiry(span[0], span[-1]) for span in spans]

        voids = _Voids()
        recent: deque[StoredBlock | MeasuredBlock] = (
            deque()
        )  # the other end has reported on all before these
        self._client._never_detached.add(order)  # A caller's error does not end this generator.
        try:
            async for block in order:
                if block.skipped:  # Another client had those.
                    continue
                recent.append(block)
                while recent[0].end < block.position - 2 * WINDOW:
                    recent.popleft()
                ids = block.ids
                responses = [expiry(_number(ids[0]), _number(ids[-1]))]
                if block.lost:
                    pass
                elif isinstance(block, StoredBlock):
                    responses = self._kept(block, common)
                elif names := _names_of(block.basis_set, named):
                    responses = _measured(block, common, names)
                else:  # No response could state these bases, so the pairs are given up.
                    order._abandon()
                given = _number(ids[-1]) + 1
                responses += expiries(voids.due(order.take_void(forget=True), given))
                yield responses
        finally:
            self._client._never_detached.discard(order)
            order.acknowledge()
            order._abandon()  # in case the caller stopped reading
        responses = expiries(voids.due(order.take_void()))
        outcome = await order.outcome()
        if not outcome.fulfilled:
            yield [*responses, _error(create_id, origin, _ERROR_CODES.get(outcome.reason, "OTHER"))]
            unconfirmed = await self._client.await_voids(order)
            responses = expiries(voids.due(order.take_void()))
            blocks = (block for block in recent if block.end > unconfirmed.start)
            if ids := [pair.id for b in blocks for pair in b if pair.position in unconfirmed]:
                responses.append(expiry(_number(ids[0]), _number(ids[-1])))
        if responses:
            yield responses

    def _kept(self, block: StoredBlock, common: dict[str, int]) -> list[Any]:
        responses = []
        for pair in block:
            qubit_id = next(self._qubit_ids)
            self._handles[qubit_id] = pair
            if len(self._handles) > MAX_HANDLES:
                self._handles.popitem(last=False)
            response = qlink.ResCreateAndKeep(
                **common,
                directionality_flag=not block.at_requester,
                sequence_number=_number(pair.id),
                goodness=pair.fidelity,
                bell_state=qlink.BellState[pair.bell.name],
                logical_qubit_id=qubit_id,
                time_of_goodness=pair.delivered_ns,
            )
            responses.append(response)
        return responses

    def _node_name(self, number: int) -> str:
        if number not in self._nodes:
            raise InvalidRequest(f"no node has the number {number}")
        return self._nodes[number]


class _Voids:
    """The sequence numbers to expire: each once, and only after its pair has been given."""

    def __init__(self) -> None:
        self._untold: dict[int, range] = {}  # by the run's position

    def due(self, news: Runs, given: int | None = None) -> list[range]:
        """`given` is the number after the last pair so far, if more may follow."""
        for run in news:  # One that has grown is told from where it had ended.
            first, stop = _number(run.first_pair), _number(run.last_pair) + 1
            self._untold[run.position] = range(
                self._untold.get(run.position, range(first, first)).start, stop
            )
        spans, last = [], max(self._untold, default=None)
        for position, untold in sorted(self._untold.items()):
            cut = untold.stop if given is None else max(untold.start, min(untold.stop, given))
            if cut > untold.start:
                spans.append(range(untold.start, cut))
            self._untold[position] = range(cut, untold.stop)
            if cut == untold.stop and position != last:  # only the last can grow
                del self._untold[position]
        return spans


def _error(create_id: int, origin: int, code: str) -> Any:
    return qlink.ResError(create_id, qlink.ErrorCode[code], origin_node_id=origin)


def _expiry(create_id: int, origin: int, first: int, last: int) -> Any:
    error = _error(create_id, origin, "EXPIRE")
    error.use_sequence_number_range = True
    error.sequence_number_low, error.sequence_number_high = first, last + 1
    return error


def _number(pair_id: str) -> int:
    """The digits of a pair's ID, less its link's name. They increase as the IDs do."""
    return int(_NOT_HEX.sub("", pair_id.partition("/")[2]), 16)


def _measured(block: MeasuredBlock, common: dict[str, int], basis_names: list[str]) -> list[Any]:
    return [
        qlink.ResMeasureDirectly(
            **common,
            directionality_flag=not block.at_requester,
            sequence_number=_number(pair.id),
            goodness=block.fidelity,
            bell_state=qlink.BellState[pair.bell.name],
            measurement_outcome=pair.outcome,
            measurement_basis=qlink.MeasurementBasis[basis_names[basis]],
        )
        for pair, basis in zip(block, block.bases, strict=True)
    ]


def _names_of(bases: Sequence[Basis], named: dict[str, Basis]) -> list[str] | None:
    """The name of each basis by its axis, or None if one has no name."""
    names = []
    for basis in bases:
        alike = (name for name in named if math.dist(_axis(named[name]), _axis(basis)) < 1e-9)
        if (name := next(alike, None)) is None:
            return None
        names.append(name)
    return names


def _axis(basis: Basis) -> tuple[float, float, float]:
    across = math.sin(basis.theta)
    return across * math.cos(basis.phi), across * math.sin(basis.phi), math.cos(basis.theta)


def _local_bases(request: Any) -> dict[str, Basis]:
    return _bases(
        request.random_basis_local.name,
        (
            request.x_rotation_angle_local_1,
            request.y_rotation_angle_local,
            request.x_rotation_angle_local_2,
        ),
        (
            request.probability_distribution_parameter_local_1,
            request.probability_distribution_parameter_local_2,
        ),
    )


def _bases(
    set_name: str,
    angles: tuple[float, float, float] = (0, 0, 0),
    probabilities: tuple[float, float] = (0, 0),
) -> dict[str, Basis]:
    """A named set of bases, as seen by a qubit that is first turned about X, Y and X."""
    names = _BASIS_SETS[set_name]
    weights = [1.0] * len(names)
    if any(probabilities[: len(names)]) and (given := probabilities[: len(names) - 1]):
        weights = [*given, 1 - sum(given)]
        if min(weights) < -1e-12:
            raise InvalidRequest(f"{given} are not the probabilities of bases")
    bases = {}
    for name, weight in zip(names, weights, strict=True):
        x, y, z = _AXES[name]  # turn the axis backwards, in place of the qubit forwards
        y, z = _turn(y, z, -angles[2])
        z, x = _turn(z, x, -angles[1])
        y, z = _turn(y, z, -angles[0])
        if weight > 0:
            bases[name] = Basis(math.atan2(math.hypot(x, y), z), math.atan2(y, x), weight)
    return bases


def _turn(a: float, b: float, angle: float) -> tuple[float, float]:
    cos, sin = math.cos(angle), math.sin(angle)
    return a * cos - b * sin, a * sin + b * cos
