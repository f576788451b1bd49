"""What the operator sets for a node's processor, and the limits of a program."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

MAX_OPERATIONS = 200
"""A program has at most this many."""
MAX_SHOWN_QUBITS = 4
MAX_SHOWN_STATES = 4
"""A program reads at most this many states, each of at most `MAX_SHOWN_QUBITS`."""

Limit = Literal["operations", "qubits", "qubits_per_application", "entangled", "state"]
Matrix = list[list[tuple[float, float]]]
"""The rows of a density matrix, with each entry's real and imaginary part."""

_Qubits = Annotated[int, Meta(ge=0, le=4096)]
_Chance = Annotated[float, Meta(ge=0, le=1)]


class ProcessorSettings(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    qubits: _Qubits = 256
    qubits_per_application: _Qubits = 32
    hold_s: Annotated[float, Meta(gt=0, le=86_400)] = 60
    """A qubit that no program has named for this long is reclaimed."""
    decay_ms: Annotated[float, Meta(ge=1e-3, le=1e12)] | None = 10_000
    """It means what a link's does, so each qubit of a pair causes half. None is no decay."""
    one_qubit_error: _Chance = 0
    two_qubit_error: _Chance = 0
    """Each is the chance that a gate leaves its qubits in the fully mixed state."""
    show_states: bool = False
    """Programs may read a qubit's state, which no hardware allows and which ends all secrecy."""


DEFAULT_PROCESSOR = ProcessorSettings()
