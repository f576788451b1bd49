"""What a client says to its node."""

from typing import Annotated, Literal

from msgspec import UNSET, Meta, Struct, UnsetType

from entlink.model.names import CLIENT_PATTERN, NAME_PATTERN, ORDER_ID_PATTERN
from entlink.model.orders import (
    MAX_HOLD_MS,
    MAX_PAIRS,
    Bases,
    Cause,
    LimitName,
    Lost,
    Reason,
    Terms,
)
from entlink.model.physics import Basis, X, Z
from entlink.model.tickets import MAX_NUMBER
from entlink.wire.program_messages import Operation
from entlink.wire.queries import Cursor, Per

VERSION = 1
MAX_REQUEST_BYTES = 64 * 1024
DEFAULT_BASES = (Z, X)

Name = Annotated[str, Meta(pattern=NAME_PATTERN)]
OrderId = Annotated[str, Meta(pattern=ORDER_ID_PATTERN)]
ClientId = Annotated[str, Meta(pattern=CLIENT_PATTERN)]
WindowId = ClientId
OptionalId = Annotated[str, Meta(pattern=rf"{CLIENT_PATTERN}|^\Z")]
WallTime = Annotated[int, Meta(ge=0, le=1 << 42)]
"""In milliseconds since 1970."""
OrderName = Annotated[str, Meta(max_length=300)]
"""`node/application/id`, the same at both ends."""
Count = Annotated[int, Meta(ge=0, le=1 << 61)]
Pattern = Annotated[
    str,
    Meta(pattern=r"^([A-Za-z0-9_/*-]{1,130}|([A-Za-z0-9_*-]{1,64}/){2}[A-Za-z0-9_.:~-]{1,64})\Z"),
]
TicketNumber = Annotated[int, Meta(ge=1, le=MAX_NUMBER)]
PairId = Annotated[str, Meta(max_length=200)]
Landmark = tuple[Count, PairId]
"""A position, and the ID of its pair."""
Lifeline = Annotated[str, Meta(max_length=100)]
"""A text by which another client can tell for sure that this one is gone."""
WholeHour = Annotated[int, Meta(ge=0, le=1 << 36, multiple_of=3600)]
"""In seconds since 1970."""
MAX_PAGE_ROWS = 200
MAX_WITHHELD = 1_000_000
Outcome = Literal["fulfilled", "failed"]


def snake_case(name: str) -> str:
    return "".join(f"_{c.lower()}" if c.isupper() else c for c in name)[1:]


class _Request(Struct, tag=snake_case, kw_only=True, forbid_unknown_fields=True):
    now: Count


class _Question(_Request, kw_only=True):
    """A request with exactly one answer, which repeats `ref`. `error` can answer any."""

    ref: Count


class Hello(_Request):
    """The first line. `client` is random, and stays the same when the client reconnects."""

    version: int
    app: Name
    token: Annotated[str, Meta(max_length=256)]
    client: ClientId
    steady: bool = False
    """No time daemon slews the client's clock."""
    patient: bool = False
    """Has no effect."""
    clock: Annotated[str, Meta(max_length=200)] = ""
    """The name of the client's clock. A node that reads the same clock need not allow for drift."""


class Hurry(_Request):
    """Has no effect."""


class Pong(_Request):
    """A fresh clock reading. Send it at once on `ping`: a hand-over may be waiting."""


class ShowToken(_Request):
    """The connection now rests on this token, if the node accepts it. It has no answer."""

    token: Annotated[str, Meta(max_length=256)]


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
    """The most periods of a standing order, all of whose sets count towards `max_pairs`."""
    again: bool = False
    """It only repeats what this client said before it reconnected."""
    lifeline: Lifeline = ""
    """While it holds, the node keeps this client's unacknowledged pairs."""
    timed: bool = False
    """It also lets in orders with `start_ms` or `fresh`, such as the legs of groups."""
    doubts: bool = False
    """This client understands `doubt`."""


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
    """The ID starts with the client's own and `~`, and the client has used it for no other."""
    unique_id: bool = False
    """Refuse the order as `catching_up`, if its acknowledgement would list `unchecked` peers."""
    window: OptionalId = ""
    """The ID of this application's open window on that link, if the order is to use one."""
    called: Count | None = None
    """If the client will try again after a refusal: when it began to wait.

    Such a try may have no answer until shortly before its deadline, and its refusal is not counted.
    It is refused as `cancelled` if anyone has cancelled its name since then.
    For a leg it is the time of the group's call, and means only that a refusal is not counted.
    """


class GaveUp(_Request, omit_defaults=True):
    """A call whose tries had `called` has ended with this refusal. It has no answer."""

    id: OrderId
    """That of its last try, or a new one if it made none. A group gives its own."""
    peer: Name
    receiver: Name
    terms: Terms
    """The call's own, with its whole deadline."""
    reason: Reason
    cause: Cause | None = None
    """As in the refusal's `quote`."""
    limit: LimitName | None = None
    """As in the refusal's `quote`."""
    window: OptionalId = ""
    """As in `order`."""
    called: Count | None = None
    """As in its tries. Without it, the node also counts the call itself, after its deadline."""


class WatchCancels(_Request):
    """Calls with their own IDs wait to order from `peer`, so send `called_off` from now on."""

    peer: Name
    since: Count
    """When the first of them began. The node also repeats the cancels since then."""
    heard: Count = 0
    """The latest `at` of any `called_off` that the client has had."""


class GetQuote(_Question, omit_defaults=True):
    peer: Name
    terms: Terms
    window: OptionalId = ""


class Reserve(_Question):
    """Set a part of a link aside. Repeating it with the same `id` and terms is safe."""

    id: WindowId
    peer: Name
    pairs_per_s: Annotated[float, Meta(gt=0, le=MAX_PAIRS)]
    qubits: Annotated[int, Meta(ge=0, le=MAX_PAIRS)]
    start_ms: WallTime
    end_ms: WallTime


class GetWindows(_Question, omit_defaults=True):
    """This application's windows on one link, or for an operator all of them."""

    peer: Name
    window: OrderName = ""
    """If given, only the one of this name."""


class CancelWindow(_Question):
    """End a window. The orders that it has let in go on."""

    peer: Name
    window: Annotated[str, Meta(min_length=1, max_length=300)]


class GetReceiver(_Question, omit_defaults=True):
    peer: Name
    receiver: Name
    id: OrderId | None = None
    """The ID of an order to come, as a receiver may accept only some IDs."""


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
    """If given, it counts only on that link, and `sync` can say that the node has no such link."""
    submitted: Count | None = None
    """As in `resume`. The order had no answer, so the application has had none of its pairs."""
    last: bool = False
    """The application has read the failed order to its end. The rest may be given up for room."""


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
    """The order's deadline, if the client knows it. After a power cut, nobody else may."""
    last_seen: Landmark | None = None
    """The position and ID of the last pair that came, if it was stored or the order `doubted`."""
    settled: Count = 0
    """As in `ack`."""
    period: Count = 0
    """As in `ack`."""
    if_abandoned: bool = False
    """With `take_over`: only if its holder has let go, or is `gone`."""
    gone: Lifeline = ""
    """The lifeline of a holder that this client knows to be gone."""
    lifeline: Lifeline = ""
    """This client's lifeline. It goes with `take_over`, or comes from a receiver."""
    claim: Count = 0
    """A number for the answer to repeat, to tell it from the answer to an earlier `resume`."""
    submitted: Count | None = None
    """As in an `order` that had no answer. If another request made the order, it is `unknown`."""
    watching: bool = False
    """This client was told that another has taken its place, and wants only voids and the end."""
    opened: Count = 0
    """The order's `opened`, if known. Another order of this name is then `unknown`."""


class LetGo(_Request, omit_defaults=True):
    """This client reads the order no more, and will never give its outcome. It goes on running."""

    order: OrderName
    peer: Name
    offer_again: bool = False
    """From a receiver: it may still be offered the order, if it accepts it."""
    opened: Count = 0
    """As in `ack`."""


class Choose(_Request, omit_defaults=True):
    """The holder of a leg has a set on every link of its round. Both ends get this one again."""

    order: OrderName
    peer: Name
    came_last: bool = False
    """This set has just made the round whole, so the node can tell how quickly the holder reads."""
    early: bool = False
    """A receiver whose node's name sorts sooner lacks its set. Choose again when all have one."""


class Verdict(_Request, omit_defaults=True):
    """The holder's last word. Repeat it after each reconnection, until `recorded`.

    From a receiver it recalls a failure, which two old disks could have undone.
    """

    order: OrderName
    peer: Name
    outcome: Outcome
    reason: Reason | None = None
    hurry: bool = False
    """Has no effect."""
    submitted: Count | None = None
    """As in an unacknowledged `order`. If another request made the order, this one is ignored."""
    opened: Count = 0
    """As in `resume`."""
    client: ClientId | None = None
    """A client that has closed, if this one only hands in its verdict."""
    said_at: Count = 0
    """With `client`: the `now` of that client's own `verdict`."""
    terms: Terms | None = None
    """The terms of a ticket that an earlier connection used. They restore an order in doubt."""
    placed: Count = 0
    """With `terms`: the order's `submitted`."""


class Retire(_Question):
    """Every order of this lane is over, and every verdict is recorded. No other ticket was used.

    Answered by `ok` once both disks have that.
    """

    peer: Name
    lane: TicketNumber
    last: TicketNumber
    """The number of the last ticket that was used."""


class Noted(_Request):
    """The application has been told of this `doubt`. It has no answer."""

    peer: Name
    prefix: PairId
    seq: Count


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
    """If given, no order on another link is cancelled."""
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
    """Each action waits until this long after its pair's herald, on the link's clock."""


class RunProgram(_Question):
    """Work on qubits in the node's processor. Repeating a `ref` after a reconnection is safe."""

    operations: Annotated[list[Operation], Meta(min_length=1)]


class Release(_Request):
    pairs: list[str]


class GetLinks(_Question):
    pass


class Revoke(_Question):
    """Operators only: refuse these tokens from now on, also after a restart."""

    digests: Annotated[
        list[Annotated[str, Meta(pattern=r"^[0-9a-f]{64}\Z")]], Meta(max_length=1024)
    ]
    """The SHA-256 digest of each token, in hex."""
    app: Name | None = None
    """Every token that the node has for this application is revoked too."""


class Inspect(_Question, omit_defaults=True):
    """Operators only: the node's state and counters, with one link's queue and memory if named."""

    peer: Name | None = None
    fresh: bool = False
    """The node first finds out whether each link's other parts answer. That can take a second."""
    revoked: bool = False
    """The report lists the node's revoked tokens."""


class _AboutThePast(_Question, kw_only=True):
    since_s: WholeHour = 0
    until_s: WholeHour | None = None
    """The first hour to leave out."""
    peer: Name | None = None
    after: Cursor = ""
    """The `next` of the page before, which the same request had."""
    limit: Annotated[int, Meta(ge=1, le=MAX_PAGE_ROWS)] = MAX_PAGE_ROWS


class GetPastOrders(_AboutThePast):
    """A page of the recorded orders that this application placed or accepted."""

    newest_first: bool = False


class GetOwnUsage(_AboutThePast):
    """A page of their usage. It ends with the link's period in which it reaches `limit` rows."""

    per: Per = "total"


class Drain(_Question, omit_defaults=True):
    """Operators only: refuse new orders, or stop refusing them."""

    draining: bool = True
    pause: bool = False
    """The drain also holds measured orders back."""
    peer: Name | None = None
    """Drain only the link to this neighbour, at both its ends and across restarts."""
    drains: Annotated[int, Meta(ge=0, le=1 << 30)] | None = None
    """The link's count of drains and reversals, with this one. A late request then does nothing."""
    removals: Annotated[int, Meta(ge=0, le=1 << 30)] = 0
    """With `drains`: the removals of the link that came before, and so do not undo it."""
    until: Literal["closed", "restarted", "moved"] | None = None
    """A separate drain, which ends with this connection, this process, or the node's move.

    The last two pause measured orders too. Ending the plain drain ends all of these.
    """
    skip_sets: bool = False
    """Standing orders miss their periods in the drain. `pause` implies it."""


Request = (
    Hello | ShowToken | Pong
    | Accept | Order | GetQuote | Ack | Resume | LetGo | Verdict | Cancel | LookUp
    | GetOrders | Operate | Release | GetLinks | Inspect | Drain | Sync | RunProgram | Hurry
    | Choose | GetReceiver | Revoke | GetPastOrders | GetOwnUsage | Retire | Noted
    | Reserve | GetWindows | CancelWindow | WatchCancels | GaveUp
)  # fmt: skip
