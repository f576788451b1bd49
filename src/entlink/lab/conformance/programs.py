"""Checks of a processor, through real nodes and clients. Each is listed with its claim.

Every trial has one right answer. Gates may be noisy, so a quarter of them may be wrong.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable
from contextlib import suppress
from itertools import product

from entlink.client.aio import AsyncClient, AsyncOrder
from entlink.client.blocks import StoredBlock, StoredPair
from entlink.client.calls.programs import AsyncProgram, Qubit
from entlink.client.errors import EntlinkError, QubitGone
from entlink.lab.conformance.checks import TURNS
from entlink.lab.conformance.probe import Nonconforming
from entlink.lab.conformance.service import APP, admitted
from entlink.model.names import ends_of
from entlink.model.orders import Terms
from entlink.model.physics import Basis, X, Y, Z
from entlink.runtime.config.layout import Layout

Check = Callable[[AsyncClient, AsyncClient], Awaitable[None]]
CHECKS: dict[str, Check] = {}
MOVES = "a moved half stays entangled, with its rotations, wherever its partner is measured"

_TRIALS = 40
_ONE_PAIR = Terms("keep", 1, 0.5, 30_000, hold_ms=2000, confidence=0.5)


def run_check(check: Check, layout: Layout, link: str) -> None:
    async def run() -> None:
        lead, follower = (AsyncClient(layout.credential(end, APP)) for end in ends_of(link))
        async with lead, follower:
            await check(lead, follower)

    try:
        asyncio.run(run())
    except EntlinkError as error:
        raise Nonconforming(f"a program failed: {error}") from error


def _check(claim: str) -> Callable[[Check], None]:
    return lambda check: CHECKS.__setitem__(claim, check)


def _judge(wrong: list[bool], what: str) -> None:
    if 4 * sum(wrong) > len(wrong):
        raise Nonconforming(f"{sum(wrong)} of {len(wrong)} {what} gave the wrong bit")


def _prepared(program: AsyncProgram, basis: Basis, bit: int = 0) -> Qubit:
    qubit = program.new()
    program.rotate(qubit, "y", basis.theta + bit * math.pi)
    program.rotate(qubit, "z", basis.phi)
    return qubit


@_check("a processor's new qubit is |0>, and its turns are right-handed")
async def _turns(client: AsyncClient, _: AsyncClient) -> None:
    async with client.program() as program:
        fresh = [program.measure(program.new()) for _trial in range(_TRIALS)]
    _judge([bits != [0] for bits in fresh], "new qubits")
    for axis, before, after in TURNS:
        async with client.program() as program:
            turned = []
            for _trial in range(_TRIALS):
                program.rotate(qubit := _prepared(program, before), axis, math.pi / 2)
                turned.append(program.measure(qubit, basis=after))
        _judge([bits != [0] for bits in turned], f"qubits turned about {axis}")


@_check("a processor's CNOT and CZ are coherent, and the control comes first")
async def _controls(client: AsyncClient, _: AsyncClient) -> None:
    for gate, bases, changed in (
        ("cnot", (Z, Z), 1),
        ("cnot", (X, X), 0),
        ("cz", (Z, X), 1),
        ("cz", (X, Z), 0),
    ):
        wrong = []
        for given in [*product((0, 1), repeat=2)] * (_TRIALS // 4):
            async with client.program() as program:
                qubits = [_prepared(program, *each) for each in zip(bases, given, strict=True)]
                (program.cnot if gate == "cnot" else program.cz)(*qubits)
                bits = program.measure(qubits[changed], basis=bases[changed])
                program.release(qubits[1 - changed])
            wrong.append(bits != [given[0] ^ given[1]])
        _judge(wrong, f"trials of {gate.upper()}")


@_check("a processor keeps qubits between programs, also after a measurement that keeps them")
async def _keeps(client: AsyncClient, _: AsyncClient) -> None:
    wrong = []
    for _trial in range(_TRIALS):
        async with client.program() as program:
            first = program.measure(qubit := program.new(), basis=Y, keep=True)
        async with client.program() as program:
            second = program.measure(qubit, basis=Y)
        wrong.append(first != second)
    _judge(wrong, "second measurements")


@_check("a processor skips a step on an empty slot, and empties the step's other slot")
async def _empties(client: AsyncClient, _: AsyncClient) -> None:
    with suppress(QubitGone):
        async with client.program() as program:
            met, spared = program.new(), program.new()
            program.cz(Qubit("nothing"), met)
            bits = program.measure(met, spared)
    if bits[0] is not None or bits[1] is None:
        raise Nonconforming(f"a qubit that met an empty slot, and another, gave {bits}")


@_check(MOVES)
async def _moves(near: AsyncClient, far: AsyncClient) -> None:
    await far.accept(f"{near.credential.node}/{APP}")
    for basis, name in ((X, "X"), (Z, "Z")):
        wrong = []
        for trial in range(2 * _TRIALS):
            placed = await admitted(near, far.credential.node, _ONE_PAIR)
            ours, theirs = await asyncio.gather(_pair(placed), _pair(await far.receive()))
            if not (ours and theirs):
                continue
            await far.rotate(theirs, "y", math.pi)
            async with near.program() as program:
                qubit = program.move(ours, phi_plus=True)
            if trial % 2:
                bits = await far.measure(theirs, basis)
            else:
                async with far.program() as program:
                    bits = program.measure(program.move(theirs), basis=basis)
            async with near.program() as program:
                own = program.measure(qubit, basis=basis)
            wrong.append(bits == [None] or own == bits)
        if len(wrong) < _TRIALS:
            raise Nonconforming(f"only {len(wrong)} of {2 * _TRIALS} pairs reached both ends")
        _judge(wrong, f"moved pairs measured in {name}")


async def _pair(order: AsyncOrder[StoredBlock]) -> StoredPair | None:
    pairs = [pair async for block in order for pair in block]
    return pairs[0] if len(pairs) == 1 and not pairs[0].lost else None
