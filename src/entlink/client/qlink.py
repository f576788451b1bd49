"""An adapter for the request and response types of `qlink-interface` (the `qlink` extra).

Packages in this field number Bell states and bases differently, so both are mapped by name.
"""

import asyncio
import contextlib
import functools
import itertools
import math
import re
import secrets
from collections import OrderedDict, defaultdict, deque
from collections.abc import AsyncIterator, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import qlink_interface as qlink  # type: ignore[import-untyped, import-not-found, unused-ignore]
from msgspec.structs import replace

from entlink.client.aio import AsyncClient, AsyncOrder
from entlink.client.blocks import Block, MeasuredBlock, MeasuredPair, StoredBlock, StoredPair
from entlink.client.codec import check
from entlink.client.errors import InvalidRequest, NodeBusy, NodeUnreachable, Refused, Unanswered
from entlink.client.qlink_bases import BasisChoice, draw, names_of
from entlink.client.qlink_leftovers import Leftovers
from entlink.client.qlink_margins import USUAL_MS, Margins
from entlink.model.limits import WINDOW
from entlink.model.names import MAX_ORDER_ID, origin_of
from entlink.model.orders import MAX_DEADLINE_MS, MIN_DEADLINE_MS, Cause, Lost, Reason, Terms
from entlink.model.physics import Basis
from entlink.model.runs import Runs
from entlink.model.time import MS, NEVER, SECOND
from entlink.system.clock import now_ns
from entlink.wire.client_messages import Accept

MAX_HANDLES = 4_096
"""Qubits whose handles can still be claimed: far more than a node can hold at once."""

_LOST_RUNS = 256
_MS_PER_TIME_UNIT = {0: 1e-3, 1: 1.0, 2: 1e3}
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
_ORDER_NAME = re.compile(r".*/qlink:(-?\d+):(\d+)(?:\.([\w-]+))?")
"""The purpose, the `create_id`, and how the receiver is to measure its stored halves, if at all."""
_PLAIN_BASES = BasisChoice("XYZ").bases() | BasisChoice("CHSH").bases()
_NOT_HEX = re.compile(r"[^0-9a-f]")

Responses = AsyncIterator[list[Any]]
"""Pairs that are delivered together come in one list, so that none waits after its delivery."""


@dataclass
class ResUnconfirmed:
    """This end cannot learn whether the request has succeeded. qlink has no response for that."""

    create_id: int
    origin_node_id: int


class QlinkAdapter:
    """Serves qlink requests through a connected client. Both ends use one, set up alike.

    `nodes` gives node names their numbers. `remote_app` is the application at the other end, by
    default this one's namesake. A request to measure is a measured order if its remote basis is
    `receiver_basis`. Any other is served by stored pairs, which the two adapters measure.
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
        self._receiver_choice = BasisChoice(receiver_basis.name)
        self._hold_ms = hold_ms
        self._welcome: set[tuple[str, int]] = set()
        self._margins = defaultdict[str, Margins](Margins)  # by peer
        self._leftovers = Leftovers(client)
        self._qubit_ids = itertools.count()
        self._handles: OrderedDict[int, StoredPair] = OrderedDict()

    async def create(self, request: Any) -> Responses:
        """The responses to a create request. It has succeeded if they end with a pair."""
        peer, purpose = self._node_name(request.remote_node_id), request.purpose_id
        origin = self._numbers[self._client.credential.node]
        create_id, suffix = secrets.randbits(63), ""
        streams, answer_type = False, None
        if isinstance(request, qlink.ReqRemoteStatePrep):
            answer_type = qlink.ResRemoteStatePrep
        elif isinstance(request, qlink.ReqMeasureDirectly):
            answer_type, remote = qlink.ResMeasureDirectly, _choice(request, "remote")
            is_set = request.atomic and request.number > 1
            if not (streams := remote == self._receiver_choice and not is_set):
                remote.bases()  # This raises for bad numbers.
                suffix = f".{remote.pack()}"
        if (
            not (answer_type or isinstance(request, qlink.ReqCreateAndKeep))
            or len(_order_id(purpose, 2**63, suffix)) > MAX_ORDER_ID
        ):
            yield [_error(create_id, origin, "UNSUPP")]
            return
        if 0 < (terms := self._terms(request, streams)).deadline_ms < MIN_DEADLINE_MS:
            yield [_error(create_id, origin, "NOTIME")]
            return
        bases = (_choice(request, "local") if answer_type else BasisChoice()).bases()
        margins = self._margins_for(peer, terms) if answer_type and not streams else (0,)
        self._leftovers.sweep(peer)
        began, deadline_ms = now_ns(), terms.deadline_ms
        deadline = began + terms.deadline_ns - terms.verdict_margin_ns // 2
        for use_ms in margins:
            terms = replace(terms, use_within_ms=use_ms or None)
            order_id = _order_id(purpose, create_id, suffix)
            try:
                order = await self._client.create(
                    peer, self._remote_app, terms, bases=[*bases.values()], id=order_id
                )
            except (Refused, Unanswered) as error:
                terms = replace(terms, deadline_ms=deadline_ms - (now_ns() - began) // MS)
                has_time = terms.deadline_ms >= MIN_DEADLINE_MS
                failure = _error(create_id, origin, _ERROR_CODES.get(error.reason, "OTHER"))
                if not (has_time and _may_be_for_decay(error)):
                    break
                create_id = secrets.randbits(63)  # A refusal can use up its ID.
            else:
                place = purpose, create_id
                async for responses in self._responses(order, *place, bases, answer_type, deadline):
                    yield responses
                return
        yield [failure]

    async def put(self, request: Any) -> None:
        """Serve a `ReqReceive` or a `ReqStopReceive`."""
        if not isinstance(request, qlink.ReqReceive | qlink.ReqStopReceive):
            raise InvalidRequest(f"`put` does not take a {type(request).__name__}")
        key = self._node_name(request.remote_node_id), request.purpose_id
        added = {key} - self._welcome if isinstance(request, qlink.ReqReceive) else None
        welcome = self._welcome - {key} if added is None else self._welcome | added
        senders = sorted(f"{node}/{self._remote_app}/qlink:{purpose}:" for node, purpose in welcome)
        bases = tuple(self._receiver_choice.bases().values())
        check(Accept(tuple(senders), bases=bases, ref=0, now=0))  # Other calls build on this one.
        self._welcome = welcome
        try:
            await self._client.accept(*senders, bases=bases, max_periods=0)
        except InvalidRequest:
            self._welcome = self._welcome - (added or set())
            raise

    async def receive(self) -> Responses:
        """The responses to the next remote request. One that is no longer welcome is cancelled."""
        while True:
            try:
                order = await self._client.receive()
            except InvalidRequest:
                raise InvalidRequest("no request can come in: `put` a `ReqReceive`") from None
            match = _ORDER_NAME.fullmatch(order.name)
            if match and (order.peer, int(match[1])) in self._welcome:
                with contextlib.suppress(InvalidRequest):
                    # An earlier client may have accepted a stream, in other bases than ours.
                    bases = BasisChoice.unpack(match[3]).bases() if match[3] else _PLAIN_BASES
                    break
            order._abandon()
        answer_type = qlink.ResMeasureDirectly if match[3] else None
        place = int(match[1]), int(match[2])
        async for responses in self._responses(order, *place, bases, answer_type):
            yield responses

    def claim(self, logical_qubit_id: int) -> StoredPair:
        """The handle with which the client rotates, measures or releases a qubit. Given once."""
        if logical_qubit_id not in self._handles:
            raise InvalidRequest(f"there is no unclaimed qubit {logical_qubit_id}")
        return self._handles.pop(logical_qubit_id)

    def _margins_for(self, peer: str, terms: Terms) -> Iterator[float]:
        """How long the pairs are to last. The first time that the link can give applies."""
        yield (usual_ms := min(USUAL_MS, self._hold_ms))
        shorter = self._margins[peer].shorter_ms(1 if terms.together else terms.pairs, now_ns())
        yield from (each for each in shorter if each < usual_ms)

    def _terms(self, request: Any, streams: bool) -> Terms:
        if request.time_unit not in _MS_PER_TIME_UNIT:
            raise InvalidRequest(f"time_unit must be 0, 1 or 2, not {request.time_unit}")
        if request.priority:
            raise InvalidRequest(
                "`priority` is not served: a link goes by `max_time` and by shares"
            )
        if request.consecutive and request.number > 1 and not request.atomic:
            raise InvalidRequest("`consecutive` is served only together with `atomic`")
        deadline_ms = request.max_time * _MS_PER_TIME_UNIT[request.time_unit] or MAX_DEADLINE_MS
        asked = request.number, request.minimum_fidelity, min(deadline_ms, MAX_DEADLINE_MS)
        if streams:
            return Terms("measure", *asked)
        return Terms("keep", *asked, bool(request.atomic), self._hold_ms)

    async def _responses(
        self,
        order: AsyncOrder[Any],
        purpose_id: int,
        create_id: int,
        named: dict[str, Basis],
        answer_type: Any,
        deadline: int = NEVER,
    ) -> Responses:
        """With an `answer_type`, this end measures stored pairs in the `named` bases."""
        common = {
            "create_id": create_id,
            "purpose_id": purpose_id,
            "remote_node_id": self._numbers[order.peer],
        }

        origin = self._numbers[origin_of(order.name)]
        expiry = functools.partial(_expiry, create_id, origin)

        def expiries(spans: list[range]) -> list[Any]:
            return [expiry(span[0], span[-1]) for span in spans]

        voids, has_missed = _Voids(), False
        recent = deque[StoredBlock | MeasuredBlock]()  # The other end has reported on all earlier.

        def last_expiries() -> list[Any]:
            return expiries(voids.due(voids.named(order.take_void(), recent, is_last=True)))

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
                    voids.note_lost(block)
                elif isinstance(block, StoredBlock) and answer_type:
                    how = order, common, named, answer_type, deadline
                    if done := await self._measure(block, *how):
                        responses = done
                    else:  # A qubit was gone or too old, so the request cannot be met.
                        has_missed = True
                        order._abandon()
                elif isinstance(block, StoredBlock):
                    responses = self._kept(block, common)
                elif names := names_of(block.basis_set, named):
                    responses = _measured(block, common, names)
                else:  # No response could state these bases, so the pairs are given up.
                    order._abandon()
                news = voids.named(order.take_void(forget=True), recent, is_last=False)
                earlier = expiries(voids.due(news, _number(ids[0])))
                yield [*earlier, *responses, *expiries(voids.due((), _number(ids[-1]) + 1))]
        finally:
            self._client._never_detached.discard(order)
            order.acknowledge()
            order._abandon()  # in case the caller stopped reading
        responses = last_expiries()
        outcome = await order.outcome()
        if has_missed or not outcome.fulfilled:
            if has_missed:
                is_late = now_ns() >= deadline - order.terms.verdict_margin_ns
                last = _error(create_id, origin, "TIMEOUT" if is_late else "EXPIRE")
            elif outcome.state == "failed":
                last = _error(create_id, origin, _ERROR_CODES.get(outcome.reason, "OTHER"))
            else:
                last = ResUnconfirmed(create_id, origin)
            yield [*responses, last]
            unconfirmed = await self._client.await_voids(order)
            responses = last_expiries()
            blocks = (block for block in recent if block.end > unconfirmed.start)
            if ids := [pair.id for b in blocks for pair in b if pair.position in unconfirmed]:
                responses.append(expiry(_number(ids[0]), _number(ids[-1])))
        if responses:
            yield responses

    async def _measure(
        self,
        block: StoredBlock,
        order: AsyncOrder[Any],
        common: dict[str, int],
        bases: dict[str, Basis],
        answer_type: Any,
        deadline: int,
    ) -> list[Any] | None:
        """The result is None unless every pair was measured while it was good enough."""
        terms, names = order.terms, [draw(bases, secrets.SystemRandom()) for _ in block]
        bits, until = None, min(deadline, _good_until(block, terms.min_fidelity))
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout((until - now_ns()) / SECOND):
                bits = await self._bits_of(block, [bases[name] for name in names], terms.hold_ns)
        measured_by = now_ns()
        self._margins[order.peer].measured(measured_by - block.at_ns, measured_by)
        if not bits or None in bits:
            return None
        if any(pair.fidelity_at(measured_by) < terms.min_fidelity for pair in block):
            return None
        return [
            answer_type(
                **common,
                **_about(pair, block, pair.fidelity_at(measured_by)),
                measurement_outcome=bit,
                measurement_basis=qlink.MeasurementBasis[name],
            )
            for pair, name, bit in zip(block, names, bits, strict=True)
        ]

    async def _bits_of(
        self, block: StoredBlock, bases: list[Basis], hold_ns: int
    ) -> list[int | None] | None:
        """A busy node has done nothing, and keeps the qubits until their hold ends."""
        while True:
            try:
                return await self._client.measure(block, bases)
            except NodeUnreachable:
                return None
            except NodeBusy:
                if (held_ns := now_ns() - block.at_ns) >= hold_ns:
                    return None
                await asyncio.sleep(max(held_ns // 16, MS) / SECOND)

    def _kept(self, block: StoredBlock, common: dict[str, int]) -> list[Any]:
        responses = []
        for pair in block:
            qubit_id = next(self._qubit_ids)
            self._handles[qubit_id] = pair
            if len(self._handles) > MAX_HANDLES:
                self._handles.popitem(last=False)
            response = qlink.ResCreateAndKeep(
                **common,
                **_about(pair, block, pair.fidelity),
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
        self._unnamed: dict[int, Lost] = {}  # likewise
        self._lost = deque[range](maxlen=_LOST_RUNS)  # Those were expired as this end lost them.
        self._lost_end = -1  # the position after the last

    def note_lost(self, block: Block) -> None:
        start = self._lost.pop().start if block.position == self._lost_end else None
        self._lost.append(range(start or _number(block.ids[0]), _number(block.ids[-1]) + 1))
        self._lost_end = block.end

    def named(self, news: Runs, given: Sequence[Block], *, is_last: bool) -> Runs:
        """A run that the nodes have no IDs for takes those of its pairs, once they are given."""
        named = []
        for run in (self._unnamed | {run.position: run for run in news}).values():
            self._unnamed.pop(run.position, None)
            if run.first_pair and run.last_pair:
                named.append(run)
            elif not is_last and given[-1].end < run.end:
                self._unnamed[run.position] = run
            elif ids := _ids_in(run, given):
                first, last = run.first_pair or ids[0], run.last_pair or ids[-1]
                named.append(Lost(run.position, run.count, first, last))
        return tuple(named)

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
        for lost in self._lost if spans else ():
            sides = (
                (range(s.start, min(s.stop, lost.start)), range(max(s.start, lost.stop), s.stop))
                for s in spans
            )
            spans = [side for both in sides for side in both if side]
        return spans


def _good_until(block: StoredBlock, min_fidelity: float) -> int:
    """No later measurement is known to have met the minimum."""
    if min_fidelity <= 0.25:
        return NEVER
    worst = max(min(pair.fidelity for pair in block), min_fidelity)
    decays = math.log((worst - 0.25) / (min_fidelity - 0.25))
    return block.at_ns + int(min(decays * block.decay_ms * MS, NEVER))


def _ids_in(run: Lost, blocks: Sequence[Block]) -> list[str]:
    near = (block for block in blocks if block.position < run.end and run.position < block.end)
    placed = (each for block in near for each in enumerate(block.ids, block.position))
    return [pair for position, pair in placed if run.position <= position < run.end]


def _may_be_for_decay(error: Refused | Unanswered) -> bool:
    """Whether the link may admit the order if its pairs need not last as long."""
    grounds = Reason.FIDELITY_UNREACHABLE, Reason.HOPELESS, Cause.DELAY, Cause.NOISY
    return isinstance(error, Refused) and (error.cause or error.reason) in grounds


def _order_id(purpose: int, create_id: int, suffix: str) -> str:
    return f"qlink:{purpose}:{create_id}{suffix}"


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


def _about(
    pair: StoredPair | MeasuredPair, block: StoredBlock | MeasuredBlock, goodness: float
) -> dict[str, Any]:
    return {
        "directionality_flag": not block.at_requester,
        "sequence_number": _number(pair.id),
        "goodness": goodness,
        "bell_state": qlink.BellState[pair.bell.name],
    }


def _measured(block: MeasuredBlock, common: dict[str, int], basis_names: list[str]) -> list[Any]:
    return [
        qlink.ResMeasureDirectly(
            **common,
            **_about(pair, block, block.fidelity),
            measurement_outcome=pair.outcome,
            measurement_basis=qlink.MeasurementBasis[basis_names[basis]],
        )
        for pair, basis in zip(block, block.bases, strict=True)
    ]


def _choice(request: Any, end: str) -> BasisChoice:
    """How the `local` or the `remote` end is to measure."""
    angles = f"x_rotation_angle_{end}_1", f"y_rotation_angle_{end}", f"x_rotation_angle_{end}_2"
    chances = (f"probability_distribution_parameter_{end}_{number}" for number in (1, 2))
    return BasisChoice(
        getattr(request, f"random_basis_{end}").name,
        tuple(getattr(request, name) for name in angles),
        tuple(getattr(request, name) for name in chances),
    )
