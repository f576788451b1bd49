"""What a node knows of one application's qubits in the processor, and of its programs."""

from dataclasses import dataclass, field
from itertools import chain

from entlink.link.hardware.repeats import ForgottenRefs, RememberedRequest, Repeats
from entlink.wire.program_messages import MoveQubit, NewQubit, Operation, ReleaseQubit, qubits_of


@dataclass(slots=True, eq=False)
class ProcessorQubit:
    slot: int
    half_turn: str | None = None
    """Its link turned it about this axis as it was moved."""
    client: str = ""
    used_at: int = 0
    """Both are those of the last program that named it."""
    is_passed_on: bool = False
    """Only then can another client use it, as its own may have given up a program that was lost."""
    forgotten_refs: ForgottenRefs = field(default_factory=dict)


@dataclass(slots=True, eq=False)
class ProgramRun:
    """It is waiting, then perhaps being checked, then moving its halves, and then executing."""

    app: str
    client: str
    ref: int
    operations: list[Operation]
    asked: RememberedRequest
    operands: list[tuple[str, ...]] = field(init=False)
    """These are the qubits of each operation."""
    names: dict[str, None] = field(init=False)
    """These are all the qubits that it names, in order."""
    allocates: bool = field(init=False)
    brings_in: bool = field(init=False)
    """It allocates or moves, and so may need room."""
    only_releases: bool = field(init=False)
    is_in_doubt: bool = False
    """It may have been done before, and so its qubits are to be gone."""
    held_elsewhere: dict[int, set[str] | None] = field(default_factory=dict)
    """Which of its halves each other worker says are its application's. None awaits the answer."""
    qubits: dict[str, ProcessorQubit] = field(default_factory=dict)
    """Once it has started, each name has a slot. That of a qubit which is gone stays empty."""
    room: int = 0
    """So many qubits are set aside for it."""
    is_being_checked: bool = False
    """The processor has yet to say whether it fits, and none of it has been done."""
    has_moved: bool = False
    """Halves may have left their links for it, so it can no longer be refused."""
    moved_at: int = 0
    moving_on: set[str] = field(default_factory=set)
    """These links have yet to answer."""
    parcels: dict[str, bytes] = field(default_factory=dict)
    """It has an entry for each half that has been moved."""

    def __post_init__(self) -> None:
        self.operands = list(map(qubits_of, self.operations))
        self.names = dict.fromkeys(chain.from_iterable(self.operands))
        kinds = {*map(type, self.operations)}
        self.allocates = NewQubit in kinds
        self.brings_in = self.allocates or MoveQubit in kinds
        self.only_releases = kinds == {ReleaseQubit}

    @property
    def slots(self) -> dict[str, int]:
        return {name: qubit.slot for name, qubit in self.qubits.items()}


@dataclass(slots=True)
class Account:
    qubits: dict[str, ProcessorQubit] = field(default_factory=dict)
    waiting: list[ProgramRun] = field(default_factory=list)
    started: list[ProgramRun] = field(default_factory=list)
    """No two of them name the same qubit."""
    repeats: Repeats = field(default_factory=Repeats)
    forgotten_refs: ForgottenRefs = field(default_factory=dict)
    """These are of programs that allocate, whose repeat could bring back a qubit that is gone."""
    app_id: int = 0
    """That of the application which last ran a program under this name."""
    has_namesake: bool = False
    """Its qubits and programs are still those of a removed namesake."""
    asked_at: int = 0
    paid_until: int = 0
    """Programs are paid for with time that passes."""

    @property
    def used(self) -> int:
        return len(self.qubits) + sum(program.room for program in self.started)

    @property
    def is_in_use(self) -> bool:
        return bool(self.qubits or self.waiting or self.started)

    def may_have_done(self, program: ProgramRun) -> bool:
        """Returns whether it could be the repeat of a program that is no longer remembered."""
        return any(program.ref in refs.get(program.client, ()) for refs in self.notes_on(program))

    def notes_on(self, program: ProgramRun) -> list[ForgottenRefs]:
        notes = [self.qubits[name].forgotten_refs for name in program.names if name in self.qubits]
        return notes + [self.forgotten_refs] * program.allocates

    def idle_qubits(self) -> dict[str, ProcessorQubit]:
        """Those that no program names, least recently used first."""
        named = {name for program in (*self.started, *self.waiting) for name in program.names}
        return {name: qubit for name, qubit in self.qubits.items() if name not in named}
