"""What a node and a recorder say to each other, on a connection to the node's client port.

    recorder                      node
    Hello           ->
                    <-            Batch, Batch, ...     or Denied, and the end of the connection
    Stored, Founded ->
    Hurry           ->            (batches that answer it)
                    <-            AskOpen, AskName, Query
    Copies, Reply   ->

Each message is one line, which `line_of` makes. A node with several workers takes one connection
too. Each worker then reads every line, and speaks for its own links.

A repeat of anything changes nothing, and a node repeats all that a store has not confirmed. The
recorder must end the connection whenever its store may have lost something that it had confirmed.
Times are milliseconds since 1970. A link's times are those of its lead's calendar.
"""

from typing import Any, Generic, TypeVar

import msgspec
from msgspec import Struct, field, msgpack

from entlink.model.milestones import Reach
from entlink.model.orders import Cause, LimitName, Quote, Reason, Terms
from entlink.model.time import NEVER
from entlink.model.windows import Window
from entlink.wire.records import Counts, Record
from entlink.wire.usage import Gap, Row, RowKey

FIRST_BYTE = b'"'
"""Every line begins so, and no line of a client does."""
MAX_LINE_BYTES = 8 << 20
MAX_UNCONFIRMED_BYTES = 1 << 20
"""A worker sends so much ahead of `Stored`. A recorder must commit well before it has all that."""

_R = TypeVar("_R")
_N = TypeVar("_N")


class _Message(Struct, array_like=True, tag=True):
    pass


# What a store keeps


class HoldTotal(Struct, frozen=True, array_like=True):
    """How long one end's applications have held the qubits of one hour's orders."""

    link: str
    hour: int
    requester: str
    """As `node/application`."""
    requester_id: int
    receiver: str
    receiver_id: int
    qubits: int
    """So many have been freed. They are no longer `qubits_untimed`."""
    held_us: int


RECENT_REFUSALS = 8
"""A store keeps so many of each kind by name for each day."""


class RefusedOrder(Struct, frozen=True, array_like=True):
    name: str
    receiver: str
    terms: Terms
    quote: Quote
    at_ms: int


class RefusalTotal(Struct, frozen=True, array_like=True):
    """The orders of one kind that the requester's node has refused in one hour of its clock.

    Some of them also have a row, for which `rules.was_refused` holds. Count those only here.
    """

    link: str
    """It is empty if the order named no neighbour."""
    hour: int
    requester: str
    requester_id: int
    reason: Reason
    """`deadline` means that the request was read after its client had given up."""
    cause: Cause | None
    count: int
    latest: list[RefusedOrder]
    """The last `RECENT_REFUSALS` since the last report."""
    limit: LimitName | None = None
    receiver: str = ""
    """It is empty if that is not known. This and the `limit` belong to the key."""


class Totals(Struct, frozen=True, array_like=True, tag=True):
    """Running totals of one process.

    A total's key is `run` and its fields before `qubits` or `count`. Of two values with one key,
    the greater is right. The values of different runs add up.
    """

    run: int
    """A random number below 2**63."""
    holds: list[HoldTotal]
    refusals: list[RefusalTotal]


class OldUsage(Struct, frozen=True, array_like=True, tag=True):
    """Part of what one end had counted under a release that had no record store.

    Both ends send theirs. Of two values of one link's row the greater is right, and an hour's
    figures are the sum of its rows. An order whose `admitted_ms` is 0 is from that time. The rows
    hold its `counted.amount`, so bill only the rest of it. These times are in seconds.
    """

    link: str
    rows: list[Row]
    covered: Gap | None = None
    """The rows and those orders are complete for this time, as with a `Span`, but for these:"""
    lost: tuple[Gap, ...] = ()
    """These times are `incomplete`, whatever covers them."""
    presumed: tuple[Gap, ...] = ()
    """These are at best `presumed`."""
    unread: tuple[Gap, ...] = ()
    """This end cannot read these, so only its peer can cover them."""
    open: tuple[tuple[RowKey, int, int], ...] = ()
    """Each open order's row, that row's version, and the order's `opened`.

    If no disk has the order open at the row's last version, then the row holds all of it.
    """


class WindowNote(Struct, frozen=True, array_like=True, tag=True):
    """Windows as both disks have them. Both ends send theirs."""

    link: str
    windows: tuple[Window, ...]


Note = Totals | OldUsage | WindowNote


class Span(Struct, frozen=True, array_like=True):
    """An end's mark: its counts have every order that the link admitted in this time.

    It follows all that the end has of those. The spans of both ends and of all times add up. Time
    is `complete` only within them, and only if the store holds as much as they count.
    """

    link: str
    since_ms: int
    """The first instant. It stays the same from span to span while nothing goes wrong."""
    until_ms: int
    """The first instant after it. Cut it at your own clock, as the lead's may be far ahead."""
    lost_ms: int
    """Orders may have been lost just before this time, unless it is 0.

    A stretch between two spans is `incomplete` if it contains or ends at such a time. A new link
    cannot be told from one that lost both disks, so it has such a time too.
    """
    open: list[int]
    """The `opened` of each order from before `until_ms` that has not finished.

    Any other row of the link that was admitted before `until_ms`, and has only ever come as open,
    was lost with its disks. Without a verdict it is `unconfirmed`, until it is sent again.
    """
    is_removed: bool = False
    """The link admits no more orders, unless it is added again."""
    began_ms: int = 0
    """When the link first served, as far as its disks know, or 0."""
    cold_ms: int = 0
    """When both ends last restarted together, or 0. No span vouches for the instant before."""
    is_alone: bool = False
    """The peer has not confirmed it, so it holds only if this end has not been replaced."""
    hurry: int = 0
    """The `ref` of the last `Hurry` on this connection that came before the span was cut."""
    presumed_ms: int = NEVER
    """From then until `since_ms`, the counts have every order unless both disks were old."""
    refusals_ms: int = 0
    """They have this end's refusals from before this time."""
    counts: Counts = field(default_factory=Counts)
    after_ms: int = 0
    """Unless it is 0, `counts` has only what has changed since the span with this `until_ms`."""
    is_from_start: bool = False
    """The end is sure that the link had no order before `began_ms`."""
    is_last_resort: bool = False
    """No disk that can count the link is left. It closes only the spans that no other has."""
    periods: tuple[tuple[int, int], ...] = ()
    """The `opened` of each running standing order, and how many of its periods are surely over."""

    @property
    def needs_belief(self) -> bool:
        """Whether a store may take it only on proof that this end has not been replaced."""
        return self.is_alone and not self.is_removed


# From the recorder


class Hello(_Message):
    """The first line. The node answers with a `Batch` from each worker, or with `Denied`."""

    recorder: str
    token: str
    cursors: list[bytes]
    """The `cursor` of the last batch that the store has from each of this node's workers."""
    made_at: int | None = None
    """A hub's worker that passes it on says when the connection was made."""


class Stored(_Message):
    """The store durably has all of this worker's batches on this connection, up to this number.

    A worker keeps its records until every store has said it.
    """

    worker: int
    number: int


class Founded(_Message):
    """No store knows of any earlier time of this link than its span's `began_ms`."""

    link: str
    began_ms: int


class Hurry(_Message):
    """Send everything so far, with spans that reach the present. Each link's `Hurried` follows."""

    ref: int
    """It must grow on each connection."""
    links: list[str] | None = None
    """None means all."""


class Copy(Struct, frozen=True, array_like=True):
    link: str
    record: Record
    """For a row that keeps only columns, one that is rebuilt from those will do."""
    is_open: bool
    """Whether it has only ever come as open."""
    has_lapsed: bool = False
    """It has, and its link no longer has it."""


class Copies(_Message):
    """This answers `AskOpen` and `AskName`. Commit what the node has sent before you answer."""

    ref: int
    found: list[Copy]
    readmitted: list[str] = []
    """The names in `AskOpen` that the link has in a row with the same `submitted`, which is not
    None, and a higher `opened`."""
    windows: tuple[Window, ...] = ()
    is_busy: bool = False
    """The store has not looked, as it has too many look-ups, or is filling."""
    reach: Reach = {}
    """The link's milestones that the store has, if `AskOpen` has those of the disks."""
    unfinished: list[Record] = []
    lost_names: bytes = b""
    """If the disks lack admissions, the `name_digest` of recent orders with IDs of their own."""
    is_behind: bool = False
    """The store lacks milestones that `AskName` needs, so it may lack the order too."""
    is_filling: bool = False
    """That is why it `is_busy`. It then counts as a store that is away."""
    is_unbroken: bool = False
    """Its recorder has followed the link ever since its disks were whole, so `reach` is all."""
    uncounted: dict[int, int] = {}
    """By series, a later order than `ordinals` has. A row comes seconds before its milestone."""


class Reply(_Message):
    ref: int
    body: bytes
    is_busy: bool = False
    """It has no body, as too many questions are under way."""


# From the node


class Denied(_Message):
    why: str


class Hurried(Struct, frozen=True, array_like=True):
    """With this batch, the end has sent what it can for the `Hurry` requests up to `ref`."""

    link: str
    ref: int
    wall_s: int
    """What the node's wall clock shows."""


class Batch(_Message, Generic[_R, _N]):
    """Store all of a batch in one transaction, and a worker's batches in their order.

    A row's key is the record's `hour`, its link, `opened` and name. `rules.merge` joins two copies.
    The recorder gets a `Batch[Record, Note]`. The node fills both in without unpacking them.
    """

    worker: int
    number: int
    """It counts this worker's batches on this connection, from 1."""
    cursor: bytes
    """Keep the last one of each node and worker for `Hello`. A twin's cursors are not your own."""
    finished: list[tuple[str, _R]] = []
    """Each record comes after its link. Late news can bring it again, as finished or as open."""
    open: list[tuple[str, _R]] = []
    """Open orders that have changed, as both disks have them."""
    notes: list[_N] = []
    spans: list[Span] = []
    """Apply these after the records."""
    hurried: list[Hurried] = []
    links: list[str] | None = None
    """All of the worker's links, with the removed ones. It comes first, and after each change."""
    can_wait: bool = False
    """It needs no `Stored` of its own, which would only wake the node."""
    reached: list[tuple[str, Reach]] = []
    """By link, safe milestones. The store has been sent all the news that they follow."""


class OpenOrder(Struct, frozen=True, array_like=True):
    hour: int | None
    opened: int
    name: str
    submitted: int | None


class AskOpen(_Message):
    """Both ends' disks may be old. What does the store have of these orders? They wait for it."""

    ref: int
    link: str
    orders: list[OpenOrder]
    reach: Reach | None = None
    """The disks' milestones come with the last part of a question, which is about the whole link.

    Also give the link's windows, or the `MAX_WINDOWS` that end last.
    """
    within_ms: int = 0
    """As for `AskName`."""
    ordinals: dict[int, int] = {}
    """With `reach`: by series, the disks' last order. Also give any later, unfinished ones."""


class AskName(_Message):
    """The node may have lost an order of this name. Give the last of each link that it has had."""

    ref: int
    name: str
    within_ms: int
    """Leave out an order that ended longer ago than this, as its name may have been used again."""
    asker: str = ""
    """The application, which takes turns with the others."""
    needs: dict[str, Reach] = {}
    """By link, the milestones of admissions that its disks have lost."""


class Query(_Message):
    """An application's question about its own rows, which the node only passes on."""

    ref: int
    body: bytes


FromRecorder = Hello | Stored | Founded | Hurry | Copies | Reply
FromNode = Denied | Batch[Record, Note] | AskOpen | AskName | Query

_pack, _quote = msgpack.Encoder().encode, msgspec.json.Encoder().encode
_unquote = msgspec.json.Decoder(bytes).decode
_from_recorder: msgpack.Decoder[FromRecorder] = msgpack.Decoder(FromRecorder)
_from_node: msgpack.Decoder[FromNode] = msgpack.Decoder(FromNode)


def line_of(message: FromRecorder | FromNode | Batch[Any, Any]) -> bytes:
    """MessagePack within a JSON string, with the newline."""
    return _quote(_pack(message)) + b"\n"


def from_recorder(line: bytes) -> FromRecorder:
    """Raises `msgspec.DecodeError`."""
    return _from_recorder.decode(_unquote(line))


def from_node(line: bytes) -> FromNode:
    """Raises `msgspec.DecodeError`."""
    return _from_node.decode(_unquote(line))
