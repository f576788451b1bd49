"""What a node asks of its processor, which holds qubits and applies gates to them.

A node works in *runs*. `Reset` begins one, with no qubits. A *slot* is a number that names one
qubit of a run, and is never reused, so a late step cannot hit another qubit. The node keeps the
timers and the quotas, and sends nothing twice: after any doubt it begins a new run.
"""

from collections.abc import Callable, Hashable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple, Protocol

from msgspec import Struct

from entlink.model.physics import Basis
from entlink.model.processor import MAX_SHOWN_QUBITS, Limit, Matrix, ProcessorSettings


class _Step(Struct, frozen=True, array_like=True):
    slots: tuple[int, ...]
    """If any of them is empty, the step is not done, and the others are emptied too."""


class New(_Step, frozen=True, tag=1):
    """Put |0> in an unused slot."""


class Take(_Step, frozen=True, tag=2):
    """The device has moved a half to this slot. Takes come before a program's other steps."""

    parcel: bytes = b""
    """It is whatever the device answered with."""
    pair: str = ""
    """It is the pair's ID, by which a check finds the state of a half that is still in its link."""


class Turn(_Step, frozen=True, tag=3):
    """Apply exp(−i·angle·σ/2), where σ is along the axis."""

    axis: Basis
    angle: float


class Control(_Step, frozen=True, tag=4):
    """Apply CNOT if it `flips`, and otherwise CZ. The first slot is the control."""

    flips: bool


class Read(_Step, frozen=True, tag=5):
    """Measure the qubit. That empties its slot, or with `keep` leaves the state that was found."""

    basis: Basis
    keep: bool = False


class Free(_Step, frozen=True, tag=6):
    pass


class Show(_Step, frozen=True, tag=7):
    """Give the qubits' density matrix. It is sent only to a processor that `shows_states`."""

    whole: bool = False
    """All qubits that share a state with them follow."""


Step = New | Take | Turn | Control | Read | Free | Show
Result = int | Matrix | None
"""A `Read` gives its bit, a `Show` its matrix, any other step 0, and one that is not done None."""


class Reset(Struct, frozen=True, array_like=True, tag=1):
    """Drop every qubit and program, and begin this run. It is answered by `Ready`."""

    run: int
    settings: ProcessorSettings


class Ready(Struct, frozen=True, array_like=True, tag=1):
    run: int
    max_entangled: int | None = None
    """How many qubits can share a state, if that is limited."""
    shows_states: bool = False


class Execute(Struct, frozen=True, array_like=True, tag=2):
    """One application's programs are done in order, and should not hold up another's."""

    number: int
    app: str
    steps: list[Step]
    only_checks: bool = False
    """No step is done, and the answer only says whether they would pass a limit. The takes have no
    parcels yet. It is asked only of a processor with a `max_entangled`. If they fit, the same
    program follows within about a second, and its states should not grow meanwhile."""


class Executed(Struct, frozen=True, array_like=True, tag=2):
    run: int
    number: int
    results: list[Result]
    passed: Limit | None = None
    """The program would pass this limit. Only its takes were done, and only they have results."""


ToProcessor = Reset | Execute
FromProcessor = Ready | Executed


class ProcessorSite(NamedTuple):
    """What a processor's driver is opened for."""

    node: str
    options: dict[str, Any]
    folder: Path
    """It is for the driver's own files, and may not exist yet."""


class ProcessorDriver(Protocol):
    """What a driver's `open_processor(site)` returns. Times are on the host's clock."""

    def obey(self, command: ToProcessor, now: int) -> None:
        """A `poll` follows the commands that came together."""

    def poll(self, now: int) -> int:
        """Work for a moment. Returns when to do so again, if no command comes first."""

    def replies(self) -> list[FromProcessor]:
        """Returns what is new for the node. It is asked after each `poll`."""

    def close(self) -> None: ...


@dataclass(slots=True, eq=False)
class _Group:
    size: int
    slots: list[int]
    """These are its qubits that the program names."""


def limit_passed(
    steps: Sequence[Step], state_of: Callable[[int], tuple[Hashable, int]], max_entangled: int
) -> Limit | None:
    """`state_of` gives a name for the state that a slot is in at first, and its count of qubits."""
    at_first: dict[Hashable, _Group] = {}
    groups: dict[int, _Group] = {}
    for slot in {slot for step in steps for slot in step.slots}:
        name, size = state_of(slot)
        groups[slot] = at_first.setdefault(name, _Group(size, []))
        groups[slot].slots.append(slot)
    for step in steps:
        first, last = groups[step.slots[0]], groups[step.slots[-1]]
        if isinstance(step, Control) and first is not last:
            first.size += last.size
            if first.size > max_entangled:
                return "entangled"
            first.slots += last.slots
            groups |= dict.fromkeys(last.slots, first)
        elif isinstance(step, Read | Free):
            first.size -= 1
            first.slots.remove(slot := step.slots[0])
            groups[slot] = _Group(1, [slot])
        elif isinstance(step, Show) and step.whole:
            shown = {groups[slot] for slot in step.slots}
            if sum(group.size for group in shown) > MAX_SHOWN_QUBITS:
                return "state"
    return None
