"""What a node asks of its own quantum memory on one link. Times are on the link's clock.

A device knows only its own successes and what its node tells it. It runs a rule that it was given
beforehand, and an attempt yields a pair only if both ends' devices run the same one.

    free -> timed -> kept -> free

A success starts the half's timer, and the device resets the half when that runs out. So a message
that is late or lost can cost a pair, but never a qubit. A node hands a pair over only once it
knows that the timer outlasts the hold. A half is named by its attempt time, which never repeats, so
a late command cannot hit the qubit's next occupant.
"""

from typing import Literal

from msgspec import Struct

from entlink.model.physics import Basis
from entlink.model.slot import Ramp
from entlink.model.time import MS

MAX_BATCH = 2048
"""Measured pairs in one batch."""
MAX_TEST_PAIRS = 1024
"""Of each kind, in one sample."""
MIN_CUTOFF_NS = MS
"""A rule's cut-off is raised to this, unless it is 0."""
REMEMBERED_OPERATIONS = 32
REMEMBERED_ACTIONS = 8192
"""A node has at most so many operations unanswered, with at most so many actions in all."""


class Begin(Struct, frozen=True, array_like=True, tag=1):
    """Forget the rule and the streams, and attempt only for this epoch.

    Every half but those in `keep` is reset `within_ns` from now, if its timer is longer.
    """

    epoch: int
    nonce: int
    keep: list[int]
    within_ns: int


class SetTimer(Struct, frozen=True, array_like=True):
    """A rule that gives a whole set the time for its hold, so that no hand-over waits for `Kept`.

    A new half's timer is `lone_cutoff_ns`, in place of the rule's cut-off. At each success, and
    when it gets the rule, the device counts its halves that are no older than `within_ns` and were
    never kept. If there are at least `pairs`, none of those is reset before `set_cutoff_ns`.
    Both devices run this if their station's driver `times_sets`, and otherwise neither does.
    """

    pairs: int
    within_ns: int
    lone_cutoff_ns: int
    set_cutoff_ns: int


class Rule(Struct, frozen=True, array_like=True, omit_defaults=True, tag=2):
    """What the coming successes are for: measured pairs if any are due, or else stored ones."""

    cutoff_ns: int = 0
    """The age at which a stored half is reset. With 0, nothing is stored."""
    first: int = 0
    """This many of the streams go first, each in turn until it has its count."""
    shared: int = 0
    """Then the streams with a weight share this many successes."""
    account: int = 0
    """Rules with the same account count those successes together."""
    ramp: Ramp | None = None
    """For stored pairs on a tunable link. Without one, the setting is 1."""
    set_timer: SetTimer | None = None


class Stream(Struct, frozen=True, array_like=True):
    """The pairs that are measured at once for one order."""

    stream: int
    until: int
    """Stop when it has had this many successes in the epoch."""
    weight: int
    """Its part of the shared successes. With 0, it is served only when it goes first."""
    batch_ns: int
    """A batch closes at this age, at `until`, or at `MAX_BATCH` pairs."""
    setting: float = 1.0
    """On a tunable link, of the attempts while it is this stream's turn."""


class Streams(Struct, frozen=True, array_like=True, tag=3):
    """Every stream, and this end's bases for each. One with no usable bases gets nothing."""

    streams: tuple[Stream, ...]
    bases: list[tuple[Basis, ...]]


class Keep(Struct, frozen=True, array_like=True, tag=4):
    """Set these halves' timers. It is answered by `Kept`."""

    halves: list[int]
    until: int
    is_awaited: bool = True
    """If it is not, the device may leave the answer out."""


class Kept(Struct, frozen=True, array_like=True, tag=91):
    """A `Keep` has taken effect, and not even a restart of the driver can undo it."""

    first: int
    """The first half that it named."""
    has_all: bool
    """False if any of them was already gone."""


class Release(Struct, frozen=True, array_like=True, tag=5):
    """Free these qubits. Halves that are already gone are ignored."""

    halves: list[int]
    by_application: bool


class Discard(Struct, frozen=True, array_like=True, tag=6):
    """Reset this epoch's halves that were attempted by this time, and never kept."""

    before: int


class Rotate(Struct, frozen=True, array_like=True, tag=1):
    half: int
    axis: Literal["x", "y", "z"]
    angle: float


class Measure(Struct, frozen=True, array_like=True, tag=2):
    """Measure a stored half, which frees its qubit."""

    half: int
    basis: Basis


class Move(Struct, frozen=True, array_like=True, tag=3):
    """Move a stored half to this slot of the node's processor, which frees its qubit.

    It is sent only to a device whose driver is also that of the processor.
    """

    half: int
    run: int
    slot: int


Action = Rotate | Measure | Move


class Operate(Struct, frozen=True, array_like=True, tag=7):
    """An application's actions, in order. A repeated `operation` is answered, not done again.

    That holds across a restart of the driver. One that cannot tell whether it did an operation
    must reset the halves that it was for.
    """

    operation: int
    actions: list[Action]
    corrections: dict[int, int] = {}
    """By half, the Pauli operator to apply first, as the bits of the Bell label that it flips."""


class Done(Struct, frozen=True, array_like=True, omit_defaults=True, tag=8):
    """One result for each action: a measured bit, or else 0, or None if the half was gone."""

    operation: int
    results: list[int | None]
    parcels: dict[int, bytes] = {}
    """By an action's index, it has what the processor needs to take the half.

    A simulator also gives one in place of a bit that only the processor can draw.
    """


class Outcomes(Struct, frozen=True, array_like=True, tag=9):
    """This end's results for one closed batch of a stream, one byte a pair."""

    first_at: int
    bases: bytes
    bits: bytes


class Sample(Struct, frozen=True, array_like=True, tag=10):
    """Measure some test pairs, each in X, Y or Z as its attempt time is 0, 1 or 2 modulo 3."""

    number: int
    expiring: int
    """This many halves that were never kept, as their timers run out,"""
    share: float
    """and at once, the successes of this part of the attempts. Both ends pick the same ones."""
    until: int
    """It ends then, or with no `share`, once it has the expiring halves."""


class Sampled(Struct, frozen=True, array_like=True, tag=11):
    """This end's results for a sample. They are no secret."""

    number: int
    halves: list[int]
    bits: bytes


class Occupied(Struct, frozen=True, array_like=True, tag=90):
    """The answer to a `Begin` that leaves halves behind: when each of them will be reset.

    A follower passes it on to the lead.
    """

    until: dict[int, int]


ToDevice = Begin | Rule | Streams | Keep | Release | Discard | Operate | Sample
FromDevice = Done | Outcomes | Sampled | Occupied | Kept
