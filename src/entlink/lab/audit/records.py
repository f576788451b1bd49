"""The lines of history.jsonl and truth.jsonl. Recorders may import this module; it is light.

A file is any number of parts, joined end to end. Each part starts with a `Header`, which names the
clock of its times: integer nanoseconds of the recording host's `entlink.now_ns`, or true time in a
virtual run. One application's records, and one link's truth, come in the order in which they were
written; nothing else needs sorting.

An order is named `node/application/id`, and a link `a:b` with the lower name first. A pair's ID is
its `prefix`, which starts with the link's name and a slash, and its number in 12 hex digits.
"""

from typing import Annotated, Literal

from msgspec import Meta, Struct

VERSION = 1
HISTORY, TRUTH = "history.jsonl", "truth.jsonl"

Nanoseconds = Annotated[int, Meta(ge=-(1 << 62), le=1 << 62)]


def _snake_case(name: str) -> str:
    return "".join(f"_{c.lower()}" if c.isupper() else c for c in name)[1:]


class _Record(Struct, tag=_snake_case, omit_defaults=True, gc=False):
    pass


class Header(_Record):
    """`clock` is the same for all that read one clock, such as the host's boot ID."""

    version: int
    clock: str


# history.jsonl: the run


class RunStarted(_Record):
    """The scenario's times count from `t`. This part's clock is the audit's reference."""

    t: Nanoseconds


class RunEnded(_Record):
    """The applications recorded everything up to `t`. What is due later is not judged."""

    t: Nanoseconds


class Fault(_Record):
    """A fault as it was really injected, in the words of faults.csv or any others.

    It lasts until the target was running again. These add to the scenario's own schedule.
    """

    t: Nanoseconds
    until: Nanoseconds
    action: str
    target: str
    value: float = 0.0


class Arrived(_Record):
    """A moved node's successor started, and its neighbours learnt of that, from `t` to `until`."""

    t: Nanoseconds
    until: Nanoseconds
    node: str


class Timed(_Record):
    """How slow the machine of these nodes is, as timed from outside them. No name means all."""

    t: Nanoseconds
    sync_ns: Nanoseconds
    wait_ns: Nanoseconds = 0
    """How long a process that woke had to wait for a CPU, on average."""
    nodes: tuple[str, ...] = ()
    chore_ns: Nanoseconds = 0
    """The CPU time of a fixed piece of Python, about twice what it takes to tell an outcome."""


class CpuLoad(_Record):
    """How full the CPUs of these nodes were, as measured from outside them. No name means all."""

    t: Nanoseconds
    until: Nanoseconds
    share: float
    nodes: tuple[str, ...] = ()
    is_foreign: bool = False
    """Whether other work than the service and its applications made most of the load."""


class Configured(_Record):
    """What the operator has set for all nodes. Without it, they forget and spoil nothing."""

    t: Nanoseconds
    retention_s: float | None = None
    processor_decay_ms: float | None = None
    gate_error: float = 0.0


class Sharing(_Record):
    """A node's settings from `t` on, if they are not the defaults. `weights` is by application."""

    t: Nanoseconds
    node: str
    reserve: float = 0.25
    weights: dict[str, float] = {}
    limits: dict[str, tuple[float, float]] = {}
    """By application: its greatest share, and its longest duration in milliseconds."""


class ClockSample(_Record):
    """A round trip: at some moment from `t` to `until`, the clock named `clock` read `reading`."""

    t: Nanoseconds
    until: Nanoseconds
    clock: str
    reading: Nanoseconds


# history.jsonl: the applications


class _ByApplication(_Record):
    t: Nanoseconds
    node: str
    app: str


class Started(_ByApplication):
    """A new client. Optional for an application's first one."""


class Killed(_ByApplication):
    """The application's client was lost, with all that it had not recorded."""


class Frozen(_ByApplication):
    """The application's process was kept from running until `until`."""

    until: Nanoseconds
    doubtful: bool = False
    """It stood still, but perhaps by its own doing. That excuses nothing."""


class NotReading(_ByApplication):
    """The application ran, but on purpose did not read or save its streams until `until`."""

    until: Nanoseconds


class TicketsInDoubt(_ByApplication):
    """The receiver got the notice of a book, whose pairs are lost and in doubt unless reported."""

    peer: str
    orders: dict[str, tuple[str, str]]
    """By its name, the IDs of the first and the last pair that each ticket could have had."""


class _AboutOrder(_ByApplication):
    order: str


class Asked(Struct, frozen=True, omit_defaults=True, gc=False):
    mode: Literal["keep", "measure"]
    pairs: int
    min_fidelity: float
    deadline_ms: float
    together: bool = False
    hold_ms: float = 0.0
    confidence: float = 0.95
    use_within_ms: float | None = None
    period_ms: float | None = None
    periods: int | None = None
    start_ms: float | None = None
    fresh: bool = False
    round: int | None = None


class Submitted(_AboutOrder):
    """`t` is when the deadline started to run."""

    peer: str
    receiver: str
    terms: Asked
    row: int | None = None
    """Its row of orders.csv, from 0."""
    deadline_at: Nanoseconds | None = None
    """When the requester's own clock reaches the deadline, if that clock is not the recorder's."""
    window: str = ""
    """The ID of the window that it names."""


class Booked(Struct, frozen=True, gc=False):
    """A window's terms. Its times are on the recorder's clock, if the lead's is right."""

    pairs_per_s: float
    qubits: int
    starts: Nanoseconds
    ends: Nanoseconds


class WindowAsked(_ByApplication):
    """A request about a window was made at `asked`. It is on record then, and with its answer."""

    asked: Nanoseconds
    peer: str
    window: str
    verb: Literal["reserve", "look_up", "cancel"]
    state: Literal["asked", "reserved", "ended", "unknown", "refused"]
    terms: Booked | None = None
    reason: str | None = None


class StoreStep(_Record):
    """What a record store did. It has `answered` a node's question about a link's disks."""

    t: Nanoseconds
    store: str
    step: Literal["started", "stopped", "answered", "held", "held_ending"]
    link: str = ""
    subject: str = ""
    """The node that it answered, or the window that it now holds, or holds as ended."""


Ending = Literal["returned", "refused", "unanswered", "given_up"]


class Waited(_ByApplication):
    """A call that asked to wait ended at `t`. Each of its `tries` is on record as an order."""

    client: str
    number: int
    """A client's calls are numbered as they came."""
    peer: str
    terms: Asked
    deadline_at: Nanoseconds
    tries: list[str]
    ending: Ending
    could_pass: bool = True
    """Whether the link's last refusal, if there was one, named a time to retry."""


class Offer(Struct, frozen=True, gc=False):
    terms: Asked
    chance: float


class Refused(_AboutOrder):
    reason: str
    chance: float
    retry_after_ms: float | None = None
    counter_offers: tuple[Offer, ...] = ()
    cause: str | None = None
    """If one of the operator's limits was in the way, its name."""


class Acknowledged(_AboutOrder):
    chance: float


class Incoming(_AboutOrder):
    """The receiver was told of an order."""

    terms: Asked


class _Pairs(_AboutOrder):
    """Consecutive pairs of an order, as the client reported them to this application."""

    prefix: str
    seqs: list[int]
    bells: bytes


class Stored(_Pairs):
    """`t` is the delivery time on the handles, and `bounds` their lower bounds on the fidelity."""

    bounds: list[float]
    period: int | None = None


class Measured(_Pairs):
    """One byte a pair. `bases` are indexes into this end's bases."""

    bases: bytes
    bits: bytes


class Lost(_Pairs):
    """Reported, but not handed over."""

    in_doubt: bool = False
    """They may never have been made, or an earlier client may have had them."""


class Missed(_AboutOrder):
    """This end had no set for `count` periods of a standing order, from `period` on."""

    period: int
    count: int


class Void(_AboutOrder):
    """The other end lost the order's pairs with IDs from `first_pair` to `last_pair`."""

    first_pair: str
    last_pair: str
    in_doubt: bool = False
    """The other end may have some of them after all."""


class Released(_AboutOrder):
    """The application released or measured this many of the order's qubits."""

    count: int


class Read(_AboutOrder):
    """The application measured its half of a stored pair, and was told `bit` at `t`.

    What both ends did to their halves before must leave the parity in this basis as it was.
    """

    pair: str
    basis: Literal["x", "z"]
    bit: Annotated[int, Meta(ge=0, le=1)]
    gates: int = 0
    """How many a program applied to it in the node's processor."""


class Cursor(_AboutOrder):
    """The application has saved the pairs before position `through`, counting lost ones."""

    through: int


class Resumed(_AboutOrder):
    """A new client carries on from position `through`: what came later was never saved.

    At the requester, it has taken the order over.
    """

    through: int
    period: int | None = None
    """Of a standing order: the first that it reports."""


class Cancelled(_AboutOrder):
    """The application asked to cancel."""


class Chosen(_AboutOrder):
    """The hub chose this leg's round. With `confirmed`, its node has sent the set again."""

    confirmed: bool = False
    early: bool = False
    """The hub had not given the receiver its turn, as another link's receiver lacked its set."""
    hold_ms: float = 0
    """The round counted, and its group's sets are to be held for so long from their delivery."""


class Outcome(_AboutOrder):
    """At either end. An order that got no answer fails too. Only a receiver sees `unconfirmed`."""

    state: Literal["fulfilled", "failed", "unconfirmed"]
    reason: str | None = None
    behind: int = 0
    """Since it fell due, its process has told so many failures, and refusals of this client's."""


class LookedUp(_AboutOrder):
    """`t` is when the answer came, and `asked` when the question was put."""

    asked: Nanoseconds
    state: str
    reason: str | None = None


Batch = Stored | Measured | Lost
OrderRecord = (
    Submitted | Refused | Acknowledged | Incoming | Stored | Measured | Lost | Void | Released
    | Cursor | Resumed | Cancelled | Outcome | LookedUp | Missed | Read | Chosen
)  # fmt: skip
HistoryRecord = (
    Header | RunStarted | RunEnded | Fault | ClockSample | Started | Killed | Frozen | NotReading
    | Arrived | Timed | CpuLoad | Configured | Sharing | TicketsInDoubt | Waited | OrderRecord
    | WindowAsked | StoreStep
)  # fmt: skip


# truth.jsonl


Yield = tuple[float, int]
"""Since the simulator started: the successes that a link's attempts give on average, and those
that they gave. Those of a long idle time are left out."""


class Born(_Record):
    """A stored pair was heralded. `t`, its true attempt time, names its halves on the link."""

    t: Nanoseconds
    prefix: str
    seq: int
    bell: Annotated[int, Meta(ge=0, le=3)]
    late_ns: Nanoseconds = 0
    """How long after it was due the simulator got round to it."""
    timed_ns: Nanoseconds = 0
    """How long it lay under a cut-off timer, until the station bound it."""
    so_far: Yield | None = None
    fidelity: float | None = None
    """When it was new, if that was not the calibration's."""
    setting: float | None = None
    """On a tunable link."""


class Attempted(_Record):
    """The yield at `t`, where no birth tells of it."""

    t: Nanoseconds
    link: str
    so_far: Yield


class HalvesEnded(_Record):
    """The halves at `node` of the pairs born at these times were released, measured or reset."""

    t: Nanoseconds
    link: str
    node: str
    born: list[int]
    by_application: bool


class HalfMeasured(_Record):
    """The memory at `node` measured its half of the pair that was born at this time."""

    t: Nanoseconds
    link: str
    node: str
    born: int
    bit: Annotated[int, Meta(ge=0, le=1)]


class MeasuredBatch(_Record):
    """Pairs attempted from `t` to `until`, and measured at once. `a` is the lower-named end."""

    t: Nanoseconds
    until: Nanoseconds
    prefix: str
    seqs: list[int]
    bells: bytes
    bases_a: bytes
    bits_a: bytes
    bases_b: bytes
    bits_b: bytes
    late_ns: Nanoseconds = 0
    fidelity: float | None = None
    """If it was not the calibration's."""
    setting: float | None = None
    """On a tunable link."""


class Down(_Record):
    """The link's simulator was not running. With `truth_lost`, records from then may be missing."""

    t: Nanoseconds
    until: Nanoseconds
    link: str
    truth_lost: bool = False


class Closed(_Record):
    """The simulator stopped cleanly: the link's truth is complete up to `t`."""

    t: Nanoseconds
    link: str


TruthRecord = Header | Born | Attempted | HalvesEnded | HalfMeasured | MeasuredBatch | Down | Closed
