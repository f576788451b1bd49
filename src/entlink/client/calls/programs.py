"""Programs: many operations on the qubits in the node's processor, in one request."""

import secrets
from collections.abc import Awaitable, Callable
from typing import Any, Generic, Self

from entlink.client.blocks import StoredPair
from entlink.client.calls.base import BaseClient
from entlink.client.calls.qubits import held_pairs
from entlink.client.calls.rounds import legs_of, void_among
from entlink.client.calls.waiting import answer_to
from entlink.client.errors import (
    Denied,
    InvalidRequest,
    NodeBusy,
    NodeUnreachable,
    OverLimit,
    QubitGone,
)
from entlink.client.frame import CORRECTION, Axis
from entlink.client.reader import Steps, T
from entlink.model.physics import Basis, Z
from entlink.model.processor import MAX_OPERATIONS
from entlink.model.time import MS
from entlink.system.clock import now_ns
from entlink.wire import client_messages as wire
from entlink.wire import program_messages as operations
from entlink.wire.program_messages import Operation, qubits_of


class Qubit:
    """A handle to a qubit in the node's processor. It is one client's, until that passes it on."""

    __slots__ = ("_is_in_doubt", "name")

    def __init__(self, name: str) -> None:
        self.name = name
        self._is_in_doubt = False
        """A program that names it was never answered."""

    def __repr__(self) -> str:
        return f"Qubit({self.name!r})"


class BaseProgram(Generic[T]):
    """It only collects operations. They are sent, and done in order, as its block ends."""

    def __init__(self, client: BaseClient, run: Callable[[Steps[None]], T]) -> None:
        self._client, self._run = client, run
        self._operations: list[Operation] = []
        self._handles: dict[Qubit, None] = {}
        self._moved: list[StoredPair] = []
        self._outputs: dict[int, list[Any]] = {}
        """It has the list that gets an operation's result, by the operation's place."""
        self._is_open = self._was_opened = False

    def move(self, pair: StoredPair, *, phi_plus: bool = False) -> Qubit:
        """Move a delivered half out of its link. With `phi_plus` at both ends, the pair is Φ+."""
        if not isinstance(pair, StoredPair):
            raise InvalidRequest(f"expected a stored pair, not a {type(pair).__name__}")
        self._moved += held_pairs(self._client, pair)
        half_turn = CORRECTION.get(pair.bell) if phi_plus and pair.at_requester else None
        qubit = Qubit(pair.id)
        self._add(operations.MoveQubit(self._name(qubit), half_turn))
        return qubit

    def new(self) -> Qubit:
        """Allocate a qubit in the state |0>."""
        qubit = Qubit(secrets.token_hex(8))
        self._add(operations.NewQubit(self._name(qubit)))
        return qubit

    def x(self, qubit: Qubit) -> None:
        self._gate(qubit, "x")

    def y(self, qubit: Qubit) -> None:
        self._gate(qubit, "y")

    def z(self, qubit: Qubit) -> None:
        self._gate(qubit, "z")

    def h(self, qubit: Qubit) -> None:
        self._gate(qubit, "h")

    def s(self, qubit: Qubit) -> None:
        self._gate(qubit, "s")

    def t(self, qubit: Qubit) -> None:
        self._gate(qubit, "t")

    def rotate(self, qubit: Qubit, axis: Axis, angle: float) -> None:
        """Apply exp(−i·angle·σ/2), a right-handed turn by `angle` radians."""
        self._add(operations.RotateQubit(self._name(qubit), axis, angle))

    def cnot(self, control: Qubit, target: Qubit) -> None:
        self._add(operations.Cnot((self._name(control), self._name(target))))

    def cz(self, first: Qubit, second: Qubit) -> None:
        self._add(operations.Cz((self._name(first), self._name(second))))

    def measure(self, *qubits: Qubit, basis: Basis = Z, keep: bool = False) -> list[int | None]:
        """The list gets their bits when the block ends, with None for a qubit that is gone.

        The qubits are freed, or with `keep` left in the states that were found.
        """
        bits: list[int | None] = []
        for qubit in qubits:
            self._add(operations.MeasureQubit(self._name(qubit), basis, keep), bits)
        return bits

    def release(self, *qubits: Qubit) -> None:
        """Free these qubits. It is no error if they are gone."""
        for qubit in qubits:
            self._add(operations.ReleaseQubit(self._name(qubit)))

    def pass_on(self, *qubits: Qubit) -> None:
        """Let another client of this application take these qubits, as `Qubit(name)`.

        The program first waits for the answers to this client's earlier ones.
        """
        for qubit in qubits:
            self._add(operations.PassOn(self._name(qubit)))

    def state(self, *qubits: Qubit, whole: bool = False) -> list[list[complex]]:
        """The list gets the rows of their density matrix when the block ends.

        The operator must allow this. With `whole`, all that share a state with them follow.
        """
        rows: list[list[complex]] = []
        self._add(operations.ReadState(tuple(map(self._name, qubits)), whole), rows)
        return rows

    def _gate(self, qubit: Qubit, gate: operations.GateName) -> None:
        self._add(operations.ApplyGate(self._name(qubit), gate))

    def _name(self, qubit: Qubit) -> str:
        if not isinstance(qubit, Qubit):
            hint = ": `move` it first" if isinstance(qubit, StoredPair) else ""
            raise InvalidRequest(f"expected a Qubit, not a {type(qubit).__name__}{hint}")
        self._handles[qubit] = None
        return qubit.name

    def _add(self, operation: Operation, output: list[Any] | None = None) -> None:
        if not self._is_open:
            raise InvalidRequest("a program takes operations only inside its `with` block")
        if output is not None:
            self._outputs[len(self._operations)] = output
        self._operations.append(operation)

    def _open(self) -> Self:
        if self._was_opened:
            raise InvalidRequest("a program runs only once")
        self._is_open = self._was_opened = True
        return self

    def _shut(self, error: object) -> bool:
        """Returns whether the program is to be sent. One whose block has raised is not."""
        self._is_open = False
        return error is None and bool(self._operations)

    def _steps(self) -> Steps[None]:
        client, listed = self._client, self._operations
        if len(listed) > MAX_OPERATIONS:  # It might not even fit in a line.
            raise OverLimit(f"a program has at most {MAX_OPERATIONS} operations", "operations")
        names = {qubit.name for qubit in self._handles}
        passed = {each.qubit for each in listed if type(each) is operations.PassOn}
        earlier = {*client._given_up.by_program} if passed else set()
        try:
            while not earlier.isdisjoint(client._given_up.by_program):
                yield None, now_ns() + MS  # Any of those may yet be given up.
        except BaseException:
            self._give_up(names, max(earlier))  # Its caller cannot tell that it was never sent.
            raise
        in_doubt = client._given_up.among(names)
        in_doubt.update(qubit.name for qubit in self._handles if qubit._is_in_doubt)
        sent = listed
        if passed and in_doubt:  # No other client could tell that they count as gone.
            in_doubt |= passed
            sent = [
                operations.ReleaseQubit(each.qubit) if type(each) is operations.PassOn else each
                for each in listed
            ]
        ref = client.session.ask(wire.RunProgram, now_ns(), operations=sent)
        client._given_up.by_program[ref] = in_doubt
        legs = legs_of(client, self._moved)
        try:
            answer = yield from answer_to(client, ref, wire.ProgramResults)
            while any(client._answers.get(r, True) for r in client._given_up.spoilt_before(ref)):
                yield None, now_ns() + MS  # Its thread has yet to say what else is gone.
            void, doubt = yield from void_among(client, legs, names)
            in_doubt.update(void)
        except BaseException as error:
            is_rejection = error is client.session.rejection
            if is_rejection or not isinstance(error, InvalidRequest | NodeBusy | Denied):
                self._give_up(names, ref)
            if is_rejection:  # `Denied` would say that nothing was done.
                raise NodeUnreachable(f"the node hung up before it answered: {error}") from error
            raise
        finally:
            del client._given_up.by_program[ref]
        gone: dict[str, None] = {}
        for place, (operation, answered) in enumerate(zip(listed, answer.results, strict=True)):
            if is_spoilt := not in_doubt.isdisjoint(qubits_of(operation)):
                in_doubt.update(qubits_of(operation))  # It counts as skipped, as at the node.
            result = None if is_spoilt else answered
            if isinstance(result, list):
                self._outputs[place] += [[complex(*entry) for entry in row] for row in result]
            elif isinstance(operation, operations.MeasureQubit):
                self._outputs[place].append(result)
            if result is None and not isinstance(operation, operations.ReleaseQubit):
                gone |= dict.fromkeys(qubits_of(operation))
        if doubt:
            self._give_up(names, ref)  # A later program would measure them with no such error.
            raise doubt
        if spoilt := in_doubt.intersection(gone):
            self._give_up(spoilt, ref)
        if gone:
            raise QubitGone([*gone])

    def _give_up(self, names: set[str], ref: int) -> None:
        """Nobody knows what was done to these qubits, so they are gone from this program on."""
        for qubit in self._handles:
            qubit._is_in_doubt |= qubit.name in names
        session, now = self._client.session, now_ns()
        self._client._given_up.add(session, names, ref, now)
        moved = (each.qubit for each in self._operations if type(each) is operations.MoveQubit)
        session.release([pair for pair in moved if pair in names], now)


class Program(BaseProgram[None]):
    """Use it in `with`. Leaving the block raises `QubitGone` if an operation found no qubit."""

    def __enter__(self) -> Self:
        return self._open()

    def __exit__(self, error: object, *_: object) -> None:
        if self._shut(error):
            self._run(self._steps())


class AsyncProgram(BaseProgram[Awaitable[None]]):
    """Use it in `async with`. It is otherwise like `Program`."""

    async def __aenter__(self) -> Self:
        return self._open()

    async def __aexit__(self, error: object, *_: object) -> None:
        if self._shut(error):
            await self._run(self._steps())
