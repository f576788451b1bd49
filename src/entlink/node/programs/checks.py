"""Why a program is refused before any of it is done."""

from collections.abc import Collection, Sequence

from entlink.model.processor import MAX_SHOWN_QUBITS, MAX_SHOWN_STATES, Limit
from entlink.node.programs.accounts import ProgramRun
from entlink.wire import client_messages as client
from entlink.wire.program_messages import (
    ApplyGate,
    Cnot,
    Cz,
    MoveQubit,
    NewQubit,
    Operation,
    PassOn,
    ReadState,
    RotateQubit,
    frees,
    qubits_of,
)

_GATES = frozenset({ApplyGate, RotateQubit, Cnot, Cz})
_LIMITS: dict[Limit, str] = {
    "operations": "a program has at most {} operations",
    "qubits": "the processor has {} qubits, and too few of them are free",
    "qubits_per_application": "an application has at most {} qubits in the processor",
    "entangled": "at most {} qubits share a state, counting those at other nodes",
    "state": f"a program reads at most {MAX_SHOWN_STATES} states, each of at most {{}} qubits",
}


def over_limit(limit: Limit, allowed: int | None, ref: int) -> client.Error:
    return client.Error("over_limit", _LIMITS[limit].format(allowed), ref, limit)


def objection(program: ProgramRun) -> client.Error | None:
    """Returns what is wrong with a program, whatever the processor holds."""
    operations, ref = program.operations, program.ref
    shown = [len(each.qubits) for each in operations if type(each) is ReadState]
    if len(shown) > MAX_SHOWN_STATES or max(shown, default=0) > MAX_SHOWN_QUBITS:
        return over_limit("state", MAX_SHOWN_QUBITS, ref)
    named, freed = set[str](), set[str]()
    for number, qubits in enumerate(program.operands):
        kind, why = type(operation := operations[number]), ""
        if len(qubits) > 1 and len({*qubits}) < len(qubits):
            why = "names one qubit twice"
        elif freed and not freed.isdisjoint(qubits):
            why = "names a qubit that the program has measured, released or passed on"
        elif (kind is MoveQubit or kind is NewQubit) and qubits[0] in named:
            why = "brings in a qubit that the program has already named"
        if why:
            return client.Error("invalid", f"operation {number} {why}", ref)
        named.update(qubits)
        if kind not in _GATES and (kind is PassOn or frees(operation)):
            freed.update(qubits)
    return None


def depends_on_sizes(operations: Sequence[Operation]) -> bool:
    """Returns whether the sizes of its qubits' states decide if a program is within the limits."""
    return any(
        isinstance(each, Cnot | Cz) or (isinstance(each, ReadState) and each.whole)
        for each in operations
    )


def room_for(operations: Sequence[Operation], held: Collection[str], moved: Collection[str]) -> int:
    """Returns the most qubits that a program needs at once, beyond those that are `held`."""
    operations = [each for each in operations if type(each) not in _GATES]
    made = {each.qubit for each in operations if isinstance(each, NewQubit)}
    needed = most = len(moved)
    for operation in operations:
        name = qubits_of(operation)[0]
        if isinstance(operation, NewQubit):
            most = max(most, needed := needed + 1)
        elif frees(operation) and (name in held or name in moved or name in made):
            needed -= 1
    return most
