"""The operations of a program, in the client protocol.

A qubit's name is its application's own: the ID of the pair that it came from, or the name that
`new` gave it. The qubit is its client's, until that client passes it on.
"""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from entlink.model.names import CLIENT_PATTERN
from entlink.model.physics import Basis, Z

QubitName = Annotated[str, Meta(max_length=200)]
GateName = Literal["x", "y", "z", "h", "s", "t"]


class _Operation(Struct, forbid_unknown_fields=True, omit_defaults=True):
    pass


class MoveQubit(_Operation, tag="move"):
    """Move a delivered half into the processor. One that is already there is left as it is."""

    qubit: QubitName
    half_turn: Literal["x", "y", "z"] | None = None
    """The link first turns it by π about this axis, which can make the pair Φ+."""


class NewQubit(_Operation, tag="new"):
    """Allocate a qubit in the state |0>."""

    qubit: Annotated[str, Meta(pattern=CLIENT_PATTERN)]


class ApplyGate(_Operation, tag="gate"):
    qubit: QubitName
    gate: GateName


class RotateQubit(_Operation, tag="rotate"):
    qubit: QubitName
    axis: Literal["x", "y", "z"]
    angle: float


class Cnot(_Operation, tag="cnot"):
    qubits: tuple[QubitName, QubitName]
    """The control comes first."""


class Cz(_Operation, tag="cz"):
    qubits: tuple[QubitName, QubitName]


class MeasureQubit(_Operation, tag="measure"):
    qubit: QubitName
    basis: Basis = Z
    keep: bool = False
    """The qubit stays, in the state that was found."""


class ReleaseQubit(_Operation, tag="release"):
    qubit: QubitName


class PassOn(_Operation, tag="pass_on"):
    """The qubit goes to whichever client of this application next names it in a program."""

    qubit: QubitName


class ReadState(_Operation, tag="state"):
    """Give the qubits' density matrix, if the operator allows that."""

    qubits: Annotated[tuple[QubitName, ...], Meta(min_length=1)]
    whole: bool = False
    """All qubits that share a state with them follow, at any node."""


Operation = (
    MoveQubit | NewQubit | ApplyGate | RotateQubit | Cnot | Cz | MeasureQubit | ReleaseQubit
    | ReadState | PassOn
)  # fmt: skip


_ON_SEVERAL = Cnot, Cz, ReadState


def qubits_of(operation: Operation) -> tuple[str, ...]:
    if isinstance(operation, _ON_SEVERAL):
        return operation.qubits
    return (operation.qubit,)


def frees(operation: Operation) -> bool:
    if type(operation) is MeasureQubit:
        return not operation.keep
    return type(operation) is ReleaseQubit
