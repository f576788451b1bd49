"""What a node says to its client."""

from typing import Literal

from msgspec import Struct

from entlink.model.orders import Lost, Quote, Reason, Terms
from entlink.model.physics import Basis, Calibration
from entlink.model.processor import Limit, Matrix
from entlink.model.windows import Window
from entlink.wire.client_messages.requests import Landmark, snake_case

State = Literal["running", "fulfilled", "failed", "unconfirmed", "unknown", "catching_up"]


class BaseEvent(Struct, tag=snake_case, omit_defaults=True):
    pass


class Welcome(BaseEvent):
    node: str
    version: int
    retention_ms: float = 0
    """How long a finished order keeps its name."""
    settles: bool = False
    """Always true: the node takes `void_saved`."""
    incarnation: int = 0
    """It grows whenever the node changes hosts."""


class Ping(BaseEvent):
    old_token: bool = False
    """A rotation is about to retire this connection's token, so send `show_token` too."""
    lifts: str = ""
    """Orders for this peer need be held back no longer, whatever `stands_ms` has said."""


class CalledOff(BaseEvent):
    """Somebody has cancelled this name, so end the calls that wait to place an order with it."""

    order: str
    """If it is empty, the node has forgotten the name, so end every call that has its own ID."""
    at: int
    """When that was, on the client's clock. A call that began later goes on."""


class Ok(BaseEvent):
    ref: int
    behind: tuple[str, ...] = ()
    """After `sync`: the peers of links that are catching up, and could not save every line."""
    unknown: bool = False
    """After `cancel`: the node found no such order, and so has cancelled nothing."""
    asked: tuple[str, ...] = ()
    """With `unknown`: the peers that have just confirmed that their links have no such order."""


class Error(BaseEvent):
    """With no `ref`, the node closes the connection after this line."""

    code: Literal[
        "malformed", "too_large", "version", "denied", "too_fast", "busy", "invalid", "over_limit",
        "no_store",
    ]  # fmt: skip
    message: str
    ref: int | None = None
    limit: Limit | None = None
    """With `over_limit`, it names the one that a program would pass."""
    incarnation: int | None = None
    """With a `denied` for a wrong token, it is that of the node's `welcome`."""


class Acknowledged(BaseEvent):
    order: str
    chance: float
    opened: int = 0
    """A number that tells it from earlier and later orders of its name."""
    unchecked: tuple[str, ...] = ()
    """The neighbours that may have another order of its ID, and could not be asked."""
    stands_ms: float = 0
    """For so long, the node will refuse the application's new orders for this peer for `cpu`."""


class Refused(BaseEvent):
    order: str
    quote: Quote
    final: bool = False
    """With `link_down`: neither end has admitted it, so it needs no verdict."""
    needs_verdict: bool = False
    """With another reason: the node gave up waiting, and the order may have been admitted."""
    stands_ms: float = 0
    """As in `acknowledged`."""
    id_may_be_in_use: bool = False
    """The node cannot tell whether an earlier order has this ID, so repeat the same ID later."""


class Quoted(BaseEvent):
    ref: int
    quote: Quote


class Receiver(BaseEvent):
    """What a group must allow for. Of a receiver that does not accept the asker, it has nothing."""

    ref: int
    places: int | None = None
    """Its `max_open` has room for so many more orders."""
    trip_ms: float = 0
    """How long a round's choice usually takes from the asker's node to the receiver and back."""


class Incoming(BaseEvent):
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
    """An earlier client's `last_seen`, for this one to repeat in `resume` until it has its own."""
    opened: int = 0
    """As in `acknowledged`."""


class Period(BaseEvent):
    """A standing order's period ends this long from now, and each later one `period_ms` later."""

    order: str
    period: int
    left_ms: float


class _Pairs(BaseEvent):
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
    """Their fidelity when they were new, or the lowest if they differ."""
    decay_ms: float
    heralded: int | None = None
    """With `use_within_ms`: when the station bound them, which is one instant at both ends."""
    fidelities: list[float] | None = None
    """On a tunable link, each pair's own fidelity when it was new."""
    period: int | None = None
    left_ms: float = 0
    """Of a standing order: the time until the set's period ends."""
    chosen: bool = False
    """Of a leg: its holder has chosen the round, and the set comes again with a new limit."""
    early: bool = False
    """Of a chosen set: it is not yet this receiver's turn. The set comes again when it is."""


class MeasuredPairs(_Pairs):
    bases: list[int]
    """Indexes into this end's bases."""
    outcomes: list[int]
    fidelity: float
    """An estimate of their fidelity at measurement, from the link's calibration."""
    basis_set: tuple[Basis, ...] = ()
    """To a receiver: its bases, which a lost disk can change before the first pairs."""


class LostPairs(_Pairs):
    """Committed pairs that this end cannot hand over. Report them, and list them in `ack`."""

    in_doubt: bool = False
    """They may never have been made, or an earlier client may have had them."""
    cancelled: bool = False
    """Somebody has cancelled the order, which may be why."""


class Void(BaseEvent):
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


class Doubt(BaseEvent):
    """Both ends have crashed, so these tickets may have had pairs that this receiver never got.

    All such pairs are lost and in doubt. The event is repeated until it is `noted`.
    """

    peer: str
    lane: str
    """A ticket's name is this, a dot and its number."""
    tickets: list[int]
    prefix: str
    seq: int
    """With `prefix`, it names the first pair of ticket `first`, and so identifies the notice."""
    first: int
    pairs: int
    """Each ticket has so many pair IDs, which follow those of the ticket before it."""


class Complete(BaseEvent):
    """The holder may say `fulfilled`, once it has every pair before `through` in time.

    The receiver has them too, unless it is a standing order, which has merely run to its end.
    """

    order: str
    through: int


class Ended(BaseEvent):
    """To the holder, always `failed`. To the receiver, the outcome, or `unconfirmed`."""

    order: str
    state: State
    reason: Reason | None = None
    through: int = 0
    """How many pairs were committed. All of them come before this line."""


class Recorded(BaseEvent):
    """Both disks have the verdict, or the order is unknown to them."""

    order: str


class Status(BaseEvent):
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
    """The positions up to which the requester and then the receiver have acknowledged."""
    lost: tuple[Lost, ...] = ()
    void: tuple[Lost, ...] = ()
    refusal: Quote | None = None
    """The refusal of an unknown order, if this node has recently refused it."""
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
    """The `claim` of the `resume` that it answers."""
    reading: bool = False
    """This client does not hold the order, but is sent what is left of it, and its outcome."""
    lifeline: str = ""
    """At the requester's end, with `attended` and `awaited`: the holder's lifeline."""
    released: bool = False
    """Its holder has let go."""
    guessed: bool = False
    """The node does not know the deadline since a reboot, so `remaining_ms` is only a guess."""
    opened: int = 0
    """As in `acknowledged`."""
    void_in_doubt: tuple[Lost, ...] = ()
    """As `in_doubt` in `void`."""
    waits: bool = False
    """With a `refusal`: the refused order had `called`, and its client may yet try again."""


class Orders(BaseEvent):
    ref: int
    orders: list[Status]


class Windows(BaseEvent):
    """Answers each request about windows, once both disks have what it says."""

    ref: int
    windows: list[Window]
    """The windows, by their starts. A refusal or an unknown name gives none."""
    refusal: Quote | None = None
    free_start_ms: int | None = None
    """The nearest start at which the link has room for the refused window."""


class Results(BaseEvent):
    """For each action: the measured bit, 0 for a rotation, or null if the qubit was gone."""

    ref: int
    results: list[int | None]
    legs: dict[str, list[str]] = {}
    """By leg, the pairs of a chosen set that another client received. Their round may not count."""


class ProgramResults(BaseEvent):
    """For each operation: a bit, a state's matrix, or else 0; or null if its qubits are gone."""

    ref: int
    results: list[int | Matrix | None]


LinkState = Literal["idle", "busy", "overloaded", "noisy", "dark", "catching_up", "down"]


class Neighbour(Struct):
    peer: str
    calibration: Calibration
    state: LinkState


class Links(BaseEvent):
    ref: int
    links: list[Neighbour]
    removed: list[str] = []
    """The peers of removed links that still have open orders, or windows."""
