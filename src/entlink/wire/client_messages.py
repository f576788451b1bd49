"""The client protocol: one JSON object a line, on a stream socket.

Times are nanoseconds on the client's own monotonic clock, from any origin. Each request carries a
reading of that clock, from which the node converts its limits, always erring on the early side.
"""

from typing import Annotated, Literal

from msgspec import UNSET, Meta, Struct, UnsetType

from entlink.model.names import NAME_PATTERN, ORDER_ID_PATTERN
from entlink.model.orders import MAX_HOLD_MS, MAX_PAIRS, Bases, Cause, Lost, Quote, Reason, Terms
from entlink.model.physics import Basis, Calibration, Measurements, X, Z
from entlink.model.processor import Limit, Matrix
from entlink.wire.program_messages import Operation

VERSION = 1
MAX_REQUEST_BYTES = 64 * 1024
DEFAULT_BASES = (Z, X)

Name = Annotated[str, Meta(pattern=NAME_PATTERN)]
OrderId = Annotated[str, Meta(pattern=ORDER_ID_PATTERN)]
OrderName = Annotated[str, Meta(max_length=200)]
"""`node/application/id`, the same at both ends."""
Count = Annotated[int, Meta(ge=0, le=1 << 61)]
Pattern = Annotated[
    str,
    Meta(pattern=r"^([A-Za-z0-9_/*-]{1,130}|([A-Za-z0-9_*-]{1,64}/){2}[A-Za-z0-9_.:-]{1,64})\Z"),
]
Landmark = tuple[Count, Annotated[str, Meta(max_length=200)]]
"""A position, and the ID of its pair."""
Lifeline = Annotated[str, Meta(max_length=100)]
"""A text by which another client can tell for sure that this one is gone."""
MAX_WITHHELD = 1_000_000
Outcome = Literal["fulfilled", "failed"]
State = Literal["running", "fulfilled", "failed", "unconfirmed", "unknown", "catching_up"]


def _snake_case(name: str) -> str:
    return "".join(f"_{c.lower()}" if c.isupper() else c for c in name)[1:]


class _Request(Struct, tag=_snake_case, kw_only=True, forbid_unknown_fields=True):
    now: Count


class _Question(_Request, kw_only=True):
    """A request with exactly one answer, which repeats `ref`. `error` can answer any."""

    ref: Count


class _Event(Struct, tag=_snake_case, omit_defaults=True):
    pass


# Client to node


class Hello(_Request):
    """The first line. `client` is random, and stays the same when the client reconnects."""

    version: int
    app: Name
    token: Annotated[str, Meta(max_length=256)]
    client: OrderId
    steady: bool | UnsetType = UNSET
    """No time daemon slews the client's clock. Clients of 0.1.0 are known by leaving it out."""
    patient: bool = False
    """The client can wait 2 s for a fulfilled order's `ended` or `recorded`."""


class Hurry(_Request):
    """The client is no longer `patient`."""


class Pong(_Request):
    """A fresh clock reading. Send it at once on `ping`: a hand-over may be waiting."""


class Accept(_Question):
    """Receive orders on this connection, including open ones that no connection is reading."""

    senders: Annotated[tuple[Pattern, ...], Meta(max_length=256)]
    """Each is `node/application`, where `*` stands for anything. None at all stops accepting.

    `node/application/start` takes only the orders whose IDs begin with `start`.
    """
    max_pairs: Count = MAX_PAIRS
    max_hold_ms: float = MAX_HOLD_MS
    max_open: Count = 256
    bases: Bases = DEFAULT_BASES
    max_periods: Count = 0
    """Of a standing order, all of whose sets count towards `max_pairs`."""
    again: bool = False
    """It only repeats what this client said before it reconnected."""
    lifeline: Lifeline = ""
    """While it holds, the node keeps this client's unacknowledged pairs."""
    timed: bool = False
    """It also lets in orders with `start_ms` or `fresh`, such as the legs of groups."""


class Order(_Request, omit_defaults=True):
    """Answered by `acknowledged` or `refused`; by `status` if an earlier request placed this ID."""

    id: OrderId
    peer: Name
    receiver: Name
    terms: Terms
    submitted: Count
    """When the deadline started to run. A retry repeats it."""
    bases: Bases = DEFAULT_BASES
    lifeline: Lifeline = ""
    withheld: Annotated[int, Meta(ge=0, le=MAX_WITHHELD)] | UnsetType = UNSET
    """How many orders for this peer the client has not sent since the last, for `stands_ms`."""
    new_id: bool = False
    """The ID starts with the client's own, and the client has used it for no other order."""


class GetQuote(_Question):
    peer: Name
    terms: Terms


class Ack(_Request, omit_defaults=True):
    """The application has the pairs before position `through`, except for all those in `lost`."""

    order: OrderName
    through: Count
    lost: tuple[Lost, ...] = ()
    settled: Count = 0
    """`lost` leaves out the runs that end before this position, as the node has allowed."""
    void_saved: Count | None = None
    """Every void before this position is saved. Without it, the order fails at 128 lost runs."""
    period: Count = 0
    """Of a standing order: the application has had the periods before this, served or missed."""
    opened: Count = 0
    """If given, it is ignored for any other order of this name."""
    peer: Name | None = None
    """If given, `sync` can say that the node has no link to this peer."""


class Resume(_Request, omit_defaults=True):
    """Carry on with an order on a new connection. It is an `ack` too, answered by `status`."""

    order: OrderName
    peer: Name
    through: Count
    lost: tuple[Lost, ...] = ()
    send_from: Count = 0
    """The first position that the client has not seen, if that is past `through`."""
    take_over: bool = False
    """The earlier client at this end is gone. A requester becomes the order's holder."""
    deadline: Count | None = None
    """From a holder, or a new one that knows it. The link may have lost track of the time."""
    last_seen: Landmark | None = None
    """Of stored pairs, or once the order is `doubted`. That position may have another pair now."""
    settled: Count = 0
    period: Count = 0
    """Both as in `ack`."""
    if_abandoned: bool = False
    """With `take_over`: only if its holder has let go, or is `gone`."""
    gone: Lifeline = ""
    """That of a holder which this client knows to be gone."""
    lifeline: Lifeline = ""
    """This client's, with `take_over` or from a receiver."""
    claim: Count = 0
    """A number for the answer to repeat, to tell it from the answer to an earlier `resume`."""
    submitted: Count | None = None
    """Of an `order` that had no answer. If another request made the order, it is `unknown`."""
    watching: bool = False
    """From a client that was told that another has taken its place."""
    opened: Count = 0
    """The order's, if known. Another order of this name is then `unknown`."""


class LetGo(_Request, omit_defaults=True):
    """This client reads the order no more, and will never give its outcome. It goes on running."""

    order: OrderName
    peer: Name
    offer_again: bool = False
    """From a receiver: it may still be offered the order, if it accepts it."""


class Verdict(_Request, omit_defaults=True):
    """The holder's last word. Repeat it after each reconnection, until `recorded`.

    From a receiver it recalls a failure, which two old disks could have undone.
    """

    order: OrderName
    peer: Name
    outcome: Outcome
    reason: Reason | None = None
    hurry: bool = False
    """Has no effect. Only `patient` clients' verdicts are not synced at once."""
    submitted: Count | None = None
    """Of an `order` that was not acknowledged. If another request made the order, it is ignored."""
    opened: Count = 0
    """As in `resume`."""
    client: OrderId | None = None
    """A client that has closed, if this one only hands in its verdict."""
    said_at: Count = 0
    """With `client`: the `now` of that client's own `verdict`."""


class Cancel(_Question, omit_defaults=True):
    """Answered by `ok` once both disks have the order's end. Its outcome says which end that is.

    An `ok` that says `unknown` speaks only for the links that it lists.
    """

    order: OrderName
    if_abandoned: bool = False
    """Only if the order is neither `attended` nor `awaited`. Otherwise the error is `busy`."""
    gone: Lifeline = ""
    """As in `resume`."""
    peer: Name | None = None
    """As in `look_up`."""
    opened: Count = 0
    """If given, no other order of this name is cancelled."""


class LookUp(_Question, omit_defaults=True):
    order: OrderName
    peer: Name | None = None
    """Look on this link first. A lost disk can let two links have orders of one name."""


class Sync(_Question):
    """Answered `ok` once the node's disk has this connection's `ack`s and `cancel`s so far."""


class GetOrders(_Question):
    """This application's orders on one link that are running, or have measured pairs to read."""

    peer: Name


class Rotation(Struct, tag="rotate", forbid_unknown_fields=True):
    pair: str
    axis: Literal["x", "y", "z"]
    angle: float


class Measurement(Struct, tag="measure", forbid_unknown_fields=True):
    pair: str
    basis: Basis


class Operate(_Question):
    """Act on stored qubits, in order. Repeating a `ref` after a reconnection is safe."""

    actions: Annotated[list[Rotation | Measurement], Meta(min_length=1, max_length=256)]
    after_ms: Annotated[float, Meta(ge=0, le=MAX_HOLD_MS)] = 0
    """Wait until this long after the latest of these pairs' heralds, on the link's clock."""


class RunProgram(_Question):
    """Work on qubits in the node's processor. Repeating a `ref` after a reconnection is safe."""

    operations: Annotated[list[Operation], Meta(min_length=1)]


class Release(_Request):
    pairs: list[str]


class GetLinks(_Question):
    pass


class Inspect(_Question, omit_defaults=True):
    """Operators only: the node's state and counters, with one link's queue and memory if named."""

    peer: Name | None = None
    fresh: bool = False
    """The node first finds out whether each link's other parts answer. That can take a second."""


class GetUsage(_Question):
    """Operators only: some days of one link's usage. Days count from 1970, in UTC."""

    peer: Name
    first_day: int
    last_day: int
    hourly: bool


class Drain(_Question, omit_defaults=True):
    """Operators only: refuse new orders, or stop refusing them."""

    draining: bool = True
    pause: bool = False
    """The drain also holds measured orders back."""
    peer: Name | None = None
    """Drain only the link to this neighbour, at both its ends and across restarts."""
    drains: Annotated[int, Meta(ge=0, le=1 << 30)] | None = None
    """The link's count of drains and reversals, with this one. A late request then does nothing."""


Request = (
    Hello | Pong | Accept | Order | GetQuote | Ack | Resume | LetGo | Verdict | Cancel | LookUp
    | GetOrders | Operate | Release | GetLinks | Inspect | Drain | Sync | RunProgram | Hurry
    | GetUsage
)  # fmt: skip


# Node to client


class Welcome(_Event):
    node: str
    version: int
    retention_ms: float = 0
    """How long a finished order keeps its name."""
    settles: bool = False
    """Always true. Clients of earlier releases send `void_saved` only if it is."""
    incarnation: int = 0
    """It grows whenever the node changes hosts."""


class Ping(_Event):
    pass


class Ok(_Event):
    ref: int
    behind: tuple[str, ...] = ()
    """After `sync`: the peers of links that are catching up, and could not save every line."""
    unknown: bool = False
    """After `cancel`: the node found no such order, and so has cancelled nothing."""
    asked: tuple[str, ...] = ()
    """With `unknown`: the peers that have just confirmed that their links have no such order."""


class Error(_Event):
    """With no `ref`, the node closes the connection after this line."""

    code: Literal[
        "malformed", "too_large", "version", "denied", "too_fast", "busy", "invalid", "over_limit"
    ]
    message: str
    ref: int | None = None
    limit: Limit | None = None
    """With `over_limit`, it names the one that a program would pass."""


class Acknowledged(_Event):
    order: str
    chance: float
    opened: int = 0
    """A number that tells it from earlier and later orders of its name."""


class Refused(_Event):
    order: str
    quote: Quote
    final: bool = False
    """With `link_down`: neither end has admitted it, so it needs no verdict."""
    needs_verdict: bool = False
    """With another reason: the node gave up waiting, and the order may have been admitted."""
    stands_ms: float = 0
    """With `cpu`: for so long, the application's new orders for this peer need not be sent."""


class Quoted(_Event):
    ref: int
    quote: Quote


class Incoming(_Event):
    """An order for this receiver. Its pairs follow, from `position`."""

    order: str
    peer: str
    terms: Terms
    bases: tuple[Basis, ...]
    position: int = 0
    lost: tuple[Lost, ...] = ()
    """What this end has already reported lost."""
    doubted: bool = False
    settled: int = 0
    """`lost` leaves out the runs that end before this position."""
    period: int = 0
    """Of a standing order: the first that this end has not acknowledged."""
    last_seen: Landmark | None = None
    """An earlier client's, for this one to repeat in `resume` until it has its own."""
    opened: int = 0
    """As in `acknowledged`."""


class Period(_Event):
    """A standing order's period ends this long from now, and each later one `period_ms` later."""

    order: str
    period: int
    left_ms: float


class _Pairs(_Event):
    """Consecutive pairs of an order. A pair's ID is `prefix` and its number in 12 hex digits."""

    order: str
    position: int
    prefix: str
    seqs: list[int]
    bells: list[int]


class StoredPairs(_Pairs):
    """Hand these over only while the clock reads less than `deliver_by`; else they are lost."""

    deliver_by: int
    born: list[int]
    """About each pair's attempt time: its fidelity bound decays from here."""
    fidelity: float
    """When they were new: the lowest, if they differ."""
    decay_ms: float
    heralded: int | None = None
    """With `use_within_ms`: when the station bound them, which is one instant at both ends."""
    fidelities: list[float] | None = None
    """On a tunable link, each pair's own."""
    period: int | None = None
    left_ms: float = 0
    """Of a standing order: the set's period, and how long that has left, as in `period`."""


class MeasuredPairs(_Pairs):
    bases: list[int]
    """Indexes into this end's bases."""
    outcomes: list[int]
    fidelity: float
    """At measurement, by the link's calibration."""
    basis_set: tuple[Basis, ...] = ()
    """To a receiver: its bases, which a lost disk can change before the first pairs."""


class LostPairs(_Pairs):
    """Committed pairs that this end cannot hand over. Report them, and list them in `ack`."""

    in_doubt: bool = False
    """They may never have been made, or an earlier client may have had them."""
    cancelled: bool = False
    """Somebody has cancelled the order, which may be why."""


class Void(_Event):
    """Every pair that the other application lacks or may lack, and that is not yet settled."""

    order: str
    lost: tuple[Lost, ...]
    settled: int = 0
    """The client need no longer list its own runs that end before this position."""
    more: bool = False
    """The order has failed, but pairs or voids may follow: resume it until told otherwise."""
    cancelled: bool = False
    """As in `lost_pairs`."""
    expired: bool = False
    """The retention time is up. Pairs that have yet to be handed over are lost."""
    crowded: bool = False
    """The application is short of room. If it has stopped reading the order, the rest is lost."""
    in_doubt: tuple[Lost, ...] = ()
    """Those runs of `lost` of which the other application may have some pairs after all."""


class Complete(_Event):
    """The holder may say `fulfilled`, once it has every pair before `through` in time.

    The receiver has them too, unless it is a standing order, which has merely run to its end.
    """

    order: str
    through: int


class Ended(_Event):
    """To the holder, always `failed`. To the receiver, the outcome, or `unconfirmed`."""

    order: str
    state: State
    reason: Reason | None = None
    through: int = 0
    """How many pairs were committed. All of them come before this line."""


class Recorded(_Event):
    """Both disks have the verdict, or the order is unknown to them."""

    order: str


class Status(_Event):
    """An order as this end knows it. Answers `look_up` (with `ref`), `resume` and a reused ID.

    It also tells a holder or a receiver that another client has taken its place.
    """

    order: str
    state: State
    ref: int | None = None
    reason: Reason | None = None
    holding: bool = False
    """Whether this client holds the order, or for a receiver, reads it."""
    peer: str | None = None
    receiver: str | None = None
    terms: Terms | None = None
    bases: tuple[Basis, ...] = ()
    chance: float | None = None
    remaining_ms: float | None = None
    """A lower bound on the time to the deadline; in answer to `resume`, from its `now`."""
    committed: int = 0
    acknowledged: tuple[int, int] = (0, 0)
    """The requester's cursor and the receiver's."""
    lost: tuple[Lost, ...] = ()
    void: tuple[Lost, ...] = ()
    refusal: Quote | None = None
    """For an unknown order that this node recently refused."""
    doubted: bool = False
    """Both nodes restarted together while it was open."""
    settled: int = 0
    """`lost` and `void` leave out the runs that end before this position."""
    settled_lost: int = 0
    """The pairs before `settled` that either application lost."""
    attended: bool = False
    """Whether a connected client at this end holds or reads it."""
    period: int = 0
    """Of a standing order: the first that this end has not acknowledged."""
    awaited: bool = False
    """Its holder is not connected, but may yet be back. Ask again in 100 ms."""
    last_seen: Landmark | None = None
    """In answer to `resume`, as in `incoming`."""
    claim: int = 0
    """That of the `resume` which it answers."""
    reading: bool = False
    """This client does not hold the order, but is sent what is left of it, and its outcome."""
    lifeline: str = ""
    """At the requester's end, with `attended` and `awaited`: the holder's."""
    released: bool = False
    """Its holder has let go."""
    guessed: bool = False
    """The node does not know the deadline since a reboot, so `remaining_ms` is only a guess."""
    opened: int = 0
    """As in `acknowledged`."""
    void_in_doubt: tuple[Lost, ...] = ()
    """As `in_doubt` in `void`."""


class Orders(_Event):
    ref: int
    orders: list[Status]


class Results(_Event):
    """For each action: the measured bit, 0 for a rotation, or null if the qubit was gone."""

    ref: int
    results: list[int | None]


class ProgramResults(_Event):
    """For each operation: a bit, a state's matrix, or else 0; or null if its qubits are gone."""

    ref: int
    results: list[int | Matrix | None]


LinkState = Literal["idle", "busy", "overloaded", "noisy", "dark", "catching_up", "down"]


class Neighbour(Struct):
    peer: str
    calibration: Calibration
    state: LinkState


class Links(_Event):
    ref: int
    links: list[Neighbour]
    removed: list[str] = []
    """The peers of removed links that still have open orders."""


WAIT_EDGES_MS = (2, 5, 10, 20, 35, 50, 75, 100, 125, 150, 200, 500, 1000, 5000)
WAIT_BUCKETS = (*map(str, WAIT_EDGES_MS), "+Inf")


class Setback(Struct):
    """One refused or failed order."""

    order: str
    terms: Terms
    chance: float
    """As it was refused, or as it was admitted."""
    age_s: float


class Setbacks(Struct):
    """One application's orders on a link that ended badly in the same way."""

    app: str
    """`*` for all those that a link has no room to count apart."""
    outcome: Literal["refused", "failed"]
    reason: Reason | None
    count: int
    recent: list[Setback]
    """Newest first, within the retention time. Only one, unless `inspect` names the link."""
    cause: Cause | None = None
    receivers: list[str] = []
    """The applications that the latest 16 of these orders were meant for."""


Disagreement = Literal["wire_version", "own_files_old", "its_files_old"]
"""Why two parts that hear each other begin no session. Old files lack a move."""


class LinkReport(Struct):
    """Counters run from the node's start, and count the orders placed at this end."""

    peer: str
    state: LinkState
    leads: bool
    epoch: int
    open_orders: int
    counters: dict[str, int]
    """`acknowledged`, `fulfilled`, `pairs`, `refused:REASON` and `failed:REASON`."""
    wait_ms_buckets: dict[str, int]
    """Fulfilled stored orders by the time that they took, keyed by each bucket's upper edge.

    Empty buckets are left out.
    """
    wait_ms_sum: float = 0
    queue: list[Status] = []
    held_qubits: int = 0
    setbacks: list[Setbacks] = []
    measured: Measurements | None = None
    """At the lead."""
    unsaved_outcomes: int = 0
    """In a drain that pauses: those of running measured orders that only this end's disk has."""
    stored_orders: int = 0
    """Those that a restart would fail: asked for or open, not standing, and not yet overdue."""
    standing_qubits: int = 0
    """Of `held_qubits`, those of standing orders that still run."""
    station_run: int = 0
    """At the lead: it changes when the station restarts. 0 until one has been heard."""
    unreached: list[str] = []
    """Of `peer`, `station` and `device`, those that do not answer this end."""
    far_qubits: int | None = 0
    """In a drain: those held at the other end, but for `far_standing_qubits`. None: ask again."""
    far_standing_qubits: int = 0
    trouble: Reason | None = None
    """Why this end would refuse any order now."""
    disagreements: dict[str, Disagreement] = {}
    """With `peer`, `station` or `device`."""
    incarnation: int = 0
    """This node's, which grows with each of its moves."""
    has_whole_history: bool = False
    """If so, the other end can move, and the link serves on."""
    awaits_operator: bool = False
    """After a move, neither end is sure to have the whole history. See `entlink vouch`."""
    replaced_heard_s: float | None = None
    """How long ago this end last told a replaced peer, station or device to stop."""
    removals: int = 0
    """How often the link has been removed. Each time it is added again, it has a new station."""
    is_copying_archive: bool = False
    """This end started with an empty disk, and serves before it has the link's finished orders."""
    drains: int = 0
    """How often the link has been drained, or that undone. It is drained while this is odd."""
    rests: bool = False
    """The drained link has no stored order left, and makes no attempts."""
    retests: bool = False
    """The link has rested for so long that it needs new test pairs."""
    peer_drains: bool | None = None
    """Whether the peer's node was drained when it was last heard. None if it has not been heard."""
    hears_peer: bool = False
    """In a `fresh` report: the peer has answered since the request."""


class Report(_Event):
    ref: int
    node: str
    uptime_s: float
    clients: int
    draining: bool
    disk_trouble: str | None
    counters: dict[str, int]
    links: list[LinkReport]
    run: int = 0
    """It changes when the node restarts."""
    wait_ms_buckets: dict[str, int] = {}
    """As each link's, but with those of links that have been removed."""
    wait_ms_sum: float = 0
    removed_links: list[LinkReport] = []
    """Those with refusals or failures."""
    workers: int = 1


class Usage(_Event):
    ref: int
    page: bytes
    """It is for `entlink usage` of the same release, and is empty if the node lacks the link."""


Event = (
    Welcome | Ping | Ok | Error | Acknowledged | Refused | Quoted | Incoming | StoredPairs
    | MeasuredPairs | LostPairs | Void | Complete | Ended | Recorded | Status | Orders | Results
    | Links | Report | Period | ProgramResults | Usage
)  # fmt: skip
