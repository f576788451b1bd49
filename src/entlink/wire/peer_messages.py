"""What the two ends of a link tell each other, besides the facts of `records`."""

from msgspec import Struct, field

from entlink.hardware.device import Occupied, Stream
from entlink.model.delays import Delay, Lag, Stalls
from entlink.model.orders import Limits, Quote, Reason, Terms
from entlink.model.slot import Slot, Warmth
from entlink.model.time import NEVER
from entlink.model.windows import Window
from entlink.wire.records import (
    Counts,
    Covered,
    Doubt,
    Drains,
    Fact,
    Forgotten,
    Granted,
    Marks,
    OrderArchived,
    OrderOpened,
    RecordedVerdict,
    StrayVerdicts,
    Ticket,
    TicketBook,
    Uncopied,
)

# Catching up, at the start of each session


class Summary(Struct, frozen=True, array_like=True, tag=30):
    marks: Marks
    restarted: bool
    """This end has not caught up since it started."""
    since_cold_ns: int = NEVER
    """How long ago both ends last restarted together, if this one knows."""
    is_restored: bool = False
    """Its disk is a backup, or has never served the link."""
    may_serve: bool = True
    """It knows that these two incarnations are the link's heirs. One end's word is enough."""
    is_empty: bool = False
    """Its disk has nothing of the link."""
    uncopied: Uncopied | None = None
    """It lacks this part of the archive, whatever its marks say."""
    can_lend: bool = False
    """Its own archive is whole, so the other end can ask it about any name."""
    has_large_archive: bool = False
    is_current: bool = False
    """It knows that its disk is not old, even if it has restarted."""
    follows_stop: bool = False
    """Its folder says that the disk is as a clean stop left it."""
    covered: Covered = Covered()
    counts: Counts = field(default_factory=Counts)
    owes_archive: bool = False
    """It may have orders of another history that the peer lacks, whatever its marks say."""
    saw_founding: bool = False
    """It knows that the link had no order before both ends last started together."""
    was_emptied: bool = False
    """It knows that its disk was replaced, and so that it need not be a new link's."""


class Shelved(Struct, frozen=True, array_like=True, tag=63):
    """What the follower's disk has of ticket books. It comes before the `Summary`."""

    books: list[TicketBook]
    """The open ones. Each ends after the last ticket that this end may have taken."""
    doubts: list[Doubt]
    closed_through: int
    marks: Marks
    has_open_gap: bool
    """No mark has yet dated the gap of those doubts."""


class ArchiveBacklog(Struct, frozen=True, array_like=True, tag=31):
    """Archive entries that the other end lacks, and after all of those, the open orders."""

    filed: list[OrderArchived]
    open: list[OrderOpened] | None = None
    more: bool = False
    """More open orders follow."""
    gap_after: int = NEVER
    """Entries after this position have been left out, as the sender could not read them."""


class Merged(Struct, frozen=True, array_like=True, tag=32):
    """This end has taken in the whole backlog, and this is what has become of some open orders."""

    corrections: list[OrderArchived | Forgotten | OrderOpened]
    more: bool = False


class RecallPart(Struct, frozen=True, array_like=True, tag=60):
    """An end that serves without the whole archive asks for the entries after this position."""

    after: int


class RecallName(Struct, frozen=True, array_like=True, tag=61):
    """Such an end asks for the entry of one order."""

    name: str


class OldNotes(Struct, frozen=True, array_like=True, tag=119):
    """About the notes with the link's usage under an earlier release. It sets one field."""

    kept: list[str] = []
    """The names of those that this end keeps, in their order."""
    wanted: str = ""
    note: bytes = b""


class Recalled(Struct, frozen=True, array_like=True, tag=62):
    """The answer to either. It also comes unasked, before news of an order that was archived."""

    filed: list[OrderArchived]
    name: str = ""
    is_absent: bool = False
    """The uncopied part has no order of that name."""
    through: int = 0
    """The position up to which the asker now has every entry, if it asked for a part."""
    wait_ns: int = 0
    """The sender has no time for another part until so much later."""


class Synced(Struct, frozen=True, array_like=True, tag=33):
    """How many of this session's facts are on the sender's disk: its own, and those received."""

    own: int
    received: int


class WantSync(Struct, frozen=True, array_like=True, tag=37):
    """The sender waits for both disks to have the orders on tickets."""


class Shared(Struct, frozen=True, array_like=True, tag=38):
    """The follower has its own client's order on a ticket. Of any other it says `Accepted`."""

    name: str


class DiskState(Struct, frozen=True, array_like=True, tag=34):
    """The state of the sender's disk, whenever it changes. A session starts with the default."""

    is_failing: bool = False
    sync_ns: int = 0
    """Only if a sync takes a large part of the time that an order has to be answered."""


class QubitsHeld(Struct, frozen=True, array_like=True, tag=35):
    """A draining end's question, or with `qubits` its answer."""

    asked_at: int
    qubits: int | None = None
    """Those that the sender holds, but not for standing orders that still run."""
    standing: int = 0
    for_ns: int = 0
    """Until the last of those holds ends."""


class Echo(Struct, frozen=True, array_like=True, tag=39):
    """A question that the other end sends back, after every fact that it has sent so far."""

    asked_at: int
    """The time on the clock of the end that asks."""
    is_answer: bool = False


class WallTime(Struct, frozen=True, array_like=True, tag=74):
    """What an end's wall clock shows. The follower answers the lead's with its own."""

    wall_ms: int


class Marked(Struct, frozen=True, array_like=True, tag=110):
    """The lead has sent every order that it admitted before this time. The follower echoes it."""

    ms: int
    asked_at: int
    """That of the last `WantMark`."""
    pace: int
    refused: dict[tuple[int, int], int] = {}
    """The latest of the sender's `Counts.refused`."""


class WantMark(Struct, frozen=True, array_like=True, tag=111):
    asked_at: int
    """The time on the follower's clock."""


class Chosen(Struct, frozen=True, array_like=True, tag=83):
    """A leg's holder has chosen its round, and the sender keeps its halves until this new T."""

    name: str
    limit: int
    is_early: bool
    """It is not yet the receiver's turn. Another `Chosen` follows when it is."""


class AskReceiver(Struct, frozen=True, array_like=True, tag=104):
    """The sender's application `app` asks about a receiver at the other end."""

    number: int
    app: str
    receiver: str
    id: str = "?"
    """That of an order to come, if it is known."""


class OfReceiver(Struct, frozen=True, array_like=True, tag=105):
    number: int
    places: int | None
    """It is None if the receiver does not accept that application's orders."""
    taking_ns: int
    """The receiver's usual lag. Unless it shares its node's clock, that includes the way back."""


class WantPlace(Struct, frozen=True, array_like=True, tag=106):
    """The lead would admit its own client's waiting order, if the receiver keeps a place for it."""

    ticket: Ticket


class Place(Struct, frozen=True, array_like=True, tag=107):
    name: str
    waited_us: int | None
    """That of the ticket, which tells one try from the next."""
    refusal: Quote | None


class FreePlace(Struct, frozen=True, array_like=True, tag=108):
    """The lead has refused the order after all."""

    name: str


class KnownWindows(Struct, frozen=True, array_like=True, tag=121):
    """All that the sender's disk has. It comes before the `Summary`."""

    windows: tuple[Window, ...]
    restarted: bool
    epoch: int
    lineage: int
    ancestry: tuple[int, ...]
    """These four are as in the `Summary`."""

    def is_behind(self, other: "KnownWindows") -> bool:
        """Whether the other disk has every change of this one's that ever reached both.

        It has, if it has seen a later epoch of the same history. The rest was never confirmed.
        """
        return self.restarted and self.lineage in other.ancestry and self.epoch < other.epoch


class WantWindow(Struct, frozen=True, array_like=True, tag=122):
    """To the lead. It is answered by `WindowRefused`, or by a window of that name."""

    number: int
    window: Window
    limits: Limits | None


class WindowRefused(Struct, frozen=True, array_like=True, tag=123):
    number: int
    quote: Quote
    free_start_ms: int | None = None


class Strain(Struct, frozen=True, array_like=True, tag=36):
    """How short of CPU the sender is, until it says otherwise. A session starts with none."""

    gap_ns: int = 0
    """How long a flow must wait after an order that takes one gap."""
    delay_ns: int = 0
    """While the sender is full, one in ten steps of a hand-over may wait longer than this."""
    waits: Delay = Delay()
    """How long its work waits for a CPU, if that is long."""
    was_late: bool = False
    """Whether its timers have lately run late, which swells the delays that it measures."""
    machine: int = 0
    """Names the capacity that the sender shares. A peer that shares it too knows that pace."""
    stalls: Stalls = Stalls()


# To the lead


class Request(Struct, frozen=True, array_like=True, tag=40):
    """Answered by the order's first fact or by `Answer`. With no holder it asks for a quote."""

    ticket: Ticket
    deadline: int
    holder: str | None
    clock: int
    """The name of the link's clock, as the sender knew it."""
    submitted: int | None = None
    lifeline: str = ""
    stands_for: int = 1
    """Itself, and the flow's orders that its full node has refused since the last."""
    limits: Limits | None = None


class CancelOrder(Struct, frozen=True, array_like=True, tag=41):
    name: str
    reason: Reason


class Rephase(Struct, frozen=True, array_like=True, tag=75):
    """The link's clock has drifted from the ordering node's. The periods move with `deadline`."""

    name: str
    deadline: int
    clock: int


class TakeOver(Struct, frozen=True, array_like=True, tag=42):
    name: str
    client: str
    lifeline: str = ""


class CloseBooks(Struct, frozen=True, array_like=True, tag=64):
    """A client has left, or has retired a lane. The fields are those of `BooksClosed`."""

    lanes: str
    clears: bool = False


class Restore(Struct, frozen=True, array_like=True, tag=65):
    """The holder of a ticket in doubt says what its order was, and how it ended."""

    name: str
    terms: Terms
    submitted: int
    verdict: RecordedVerdict


class Attendance(Struct, frozen=True, array_like=True, tag=43):
    """Whether the follower's application is reading this order."""

    name: str
    present: bool
    weight: float = 0.0
    """The requester's present weight, if it is at that end."""


class Fenced(Struct, frozen=True, array_like=True, tag=44):
    """The sender will hand over nothing more of a grant, and has handed over nothing from here."""

    name: str
    stamp: int
    position: int
    is_final: bool = False
    """Nor has the other end: the station bound no more."""
    in_doubt: bool = False
    """Nobody could tell it how far the grant got, so this is the grant's end."""


class Freed(Struct, frozen=True, array_like=True, tag=45):
    """The sender's qubits of one herald are free again, well before or after their hold's end."""

    first_half: int
    left: int = 0
    """Or all but so many."""


class Overstay(Struct, frozen=True, array_like=True, tag=48):
    """The sender still has qubits of one herald, after their hold. `Freed` follows."""

    name: str
    first_half: int
    count: int
    for_ns: int
    """At most."""


class Condition(Struct, frozen=True, array_like=True, tag=46):
    hardware: int
    """Grows each time that the station or the device is reached anew; 0 while one is not."""
    trouble: Reason | None
    clock: int = 0
    """The name of the link's clock, as the follower knows it."""
    deadlines: dict[str, int] = {}
    """On the link's present clock, for the orders that are recorded on an earlier one."""
    tested_at: int = -NEVER
    """On that clock: when the link last tested as good as its calibration, at the earliest."""
    pauses: bool = False
    """The follower is about to move, and wants no more measured pairs."""
    skips_sets: bool = False
    """It is about to stop or move, and wants no more sets of standing orders."""


class FollowerTiming(Struct, frozen=True, array_like=True, tag=47):
    """The follower's delays, whenever they change."""

    sync: Delay = Delay()
    queueing_ns: int = 0
    heralds: Delay = Delay()
    grace_ns: int = 0
    lags: dict[str, Lag] = {}
    """Of the applications whose lag has changed."""
    keeping: Delay = Delay()
    """Until its device answers `Keep`."""
    saves: Delay = Delay()


# From the lead


class Answer(Struct, frozen=True, array_like=True, tag=50):
    name: str
    quote: Quote


class Serve(Struct, frozen=True, array_like=True, tag=51):
    """A new grant. No disk has its slot, so it is not served after a restart."""

    fact: OrderOpened | Granted
    slot: Slot


class Restored(Struct, frozen=True, array_like=True, tag=66):
    """The answer to `Restore`. The order's verdict follows."""

    fact: OrderOpened


class Fence(Struct, frozen=True, array_like=True, tag=52):
    """Answered by `Fenced`."""

    name: str


class StreamTable(Struct, frozen=True, array_like=True, tag=53):
    """The measured streams. The first ones have places in the queue, at these ranks."""

    names: list[str]
    streams: tuple[Stream, ...]
    ranks: list[int]
    can_wait: bool = False
    """It only drops streams that have had all their pairs, so it applies from the next grant."""


class Retime(Struct, frozen=True, array_like=True, tag=54):
    """An order was refused for this application's lag, which may be out of date."""

    app: str


class Warm(Struct, frozen=True, array_like=True, tag=55):
    """Keep an idle memory filled in this way, as after a grant whose recipe does."""

    warmth: Warmth


class Draining(Struct, frozen=True, array_like=True, tag=56):
    """From either end: whether its node is drained. In a new session it is not, until it says."""

    is_on: bool
    leaves: bool = False
    """Whether the drained node is stopping cleanly, or is about to be moved."""
    stays_away: bool = False
    """Whether an operator keeps it stopped from now on."""


class DeadlinesMoved(Struct, frozen=True, array_like=True, tag=59):
    """Every deadline that either end knows is now on the clock of this name."""

    clock: int


Notice = (
    Request
    | CancelOrder
    | Rephase
    | TakeOver
    | CloseBooks
    | Restore
    | Attendance
    | Fenced
    | Freed
    | Overstay
    | Condition
    | FollowerTiming
)
FromLead = Answer | Serve | Fence | StreamTable | Retime | Warm | Draining | DeadlinesMoved
PeerMessage = (
    Occupied
    | Fact
    | Shelved
    | Restored
    | Summary
    | ArchiveBacklog
    | Merged
    | RecallPart
    | RecallName
    | Recalled
    | OldNotes
    | Synced
    | WantSync
    | Shared
    | DiskState
    | QubitsHeld
    | Echo
    | Marked
    | WantMark
    | Chosen
    | AskReceiver
    | OfReceiver
    | WantPlace
    | Place
    | FreePlace
    | KnownWindows
    | WantWindow
    | WindowRefused
    | Strain
    | WallTime
    | Drains
    | StrayVerdicts
    | Notice
    | FromLead
)
