"""An order as both ends of its link record it, and the facts that change it.

The same structures go over the wire and onto the disk, by position. Entries that only a disk has
are in `link/history/entries.py`. `upgrade/conversion.py` makes both from earlier formats.
"""

from typing import Literal

from msgspec import Struct
from msgspec.structs import astuple

from entlink.model.limits import MAX_REPLACED_HOLDERS
from entlink.model.meters import MeterReading
from entlink.model.milestones import Reach
from entlink.model.orders import Lost, Reason, Terms
from entlink.model.physics import Basis, Calibration, Evidence, Measurements
from entlink.model.reservation import Reservation
from entlink.model.runs import NO_SPAN, Span
from entlink.model.tickets import TICKET_PAIRS, may_use_ticket
from entlink.model.time import NEVER
from entlink.model.windows import Window
from entlink.wire.usage import Counted

REQUESTER, RECEIVER = 0, 1
BOTH_SIDES = 1 << REQUESTER | 1 << RECEIVER

STAMP_BITS = 32
"""The lead stamps each of its decisions: the epoch's number above this many bits of count."""


class Ticket(Struct, frozen=True, array_like=True, omit_defaults=True):
    """What was ordered. It never changes."""

    name: str
    receiver: str
    terms: Terms
    bases: tuple[Basis, ...]
    weight: float
    app_id: int = 0
    """It tells the requesting application from any other that has had its name."""
    window: str = ""
    """The ID of the application's window that the order is to use."""
    waited_us: int | None = None
    """Only the try of a call that waits has this: the time from that call to its submission."""


class Grant(Struct, frozen=True, array_like=True):
    """The names and labels that an order's next stored pairs will have, before they exist."""

    stamp: int
    position: int
    epoch: int
    nonce: int
    seq: int
    """The first one's number in its epoch."""
    bells: bytes
    run: int = 0
    """The station's run with which the lead had a session. No earlier one can have bound any."""

    @property
    def end(self) -> int:
        return self.position + len(self.bells)


class Commit(Struct, frozen=True, array_like=True):
    """Pairs that are an order's for good: a measured batch, or what a closed grant came to."""

    stamp: int
    position: int
    epoch: int
    nonce: int
    seqs: list[int]
    bells: bytes
    attempts: list[int]
    """A measured batch's first attempt time, which names it."""
    in_doubt: bool = False
    """Nobody knows whether these pairs were made."""
    fidelity: float = 0.0
    """Of measured pairs, as the link was served at the time. An old record has none."""

    @property
    def end(self) -> int:
        return self.position + len(self.seqs)


class AckCursor(Struct, frozen=True, array_like=True):
    """How far one application has acknowledged, and what it did not get."""

    through: int = 0
    lost: tuple[Lost, ...] = ()
    """Without the runs that end before the record's `settled` position."""
    told: int = 0
    """Both applications have acknowledged the pairs before this, and this one their voids too."""
    told_at: int = 0
    """The same as `through`, unless its client does not say which voids it has saved."""
    period: int = 0
    """It has had a standing order's periods before this, as served or missed."""


class Settled(Struct, frozen=True, array_like=True, order=True):
    """The start of a long measured order, whose lost runs are no longer listed but counted."""

    position: int = 0
    lost: int = 0
    """The pairs before `position` that either application lost."""
    committed: int = 0
    """The record's at the time. Once a later commit is safe, so are the acknowledgements."""


class RecordedVerdict(Struct, frozen=True, array_like=True):
    """The requesting client's last word, or its node's in place of one that will not come."""

    state: Literal["unconfirmed", "failed", "fulfilled"]
    reason: Reason | None = None
    refused: bool = False
    """The order was never acknowledged, and nobody knows whether its client heard the refusal."""
    may_be_refused: bool = False
    """Neither the node's process nor the holder has said that the order was acknowledged."""
    holder_may_live: bool = False
    """The node that said `unconfirmed` could not test the holder's lifeline."""


class Seat(Struct, frozen=True, array_like=True, omit_defaults=True, order=True):
    """The client that holds or reads an order. `node/service/seat.py` says who may have it."""

    generation: int = 0
    """It is 0 for the order's first client and then grows, so the greater of two seats is later."""
    client: str = ""
    lifeline: str = ""
    """A text by which a node may be able to tell whether that client still runs."""
    earlier: tuple[str, ...] = ()
    """The last few clients that had the seat before."""
    is_first: bool = False
    """The client came after the order was admitted, but no other can have had a pair before it."""

    def passed_to(self, client: str, lifeline: str, generation: int) -> "Seat":
        earlier = (*self.earlier, self.client)[-MAX_REPLACED_HOLDERS:]
        return Seat(generation, client, lifeline, earlier)


class Notes(Struct, frozen=True, array_like=True, omit_defaults=True):
    """What the nodes have seen of an order's clients. Each field only grows."""

    seats: tuple[Seat, Seat] = (Seat(), Seat())
    """By side. The requester's is empty until another client than the first holder has read on."""
    voided_through: tuple[int, int] = (0, 0)
    """By side: no client is left to acknowledge its pairs before this position."""
    short: tuple[int, int] = (0, 0)
    """An epoch in which it was shown not to have been fulfilled, and that epoch's lineage."""
    restored: int = 0
    """`BOTH_SIDES` once each end has come back with a backup or no disk. Less means nothing."""
    cancelled: bool = False
    released: int = 0
    """The record's revision when a holder last let go."""
    removed: bool = False
    """It was open when its link was removed. One disk may have had its last facts alone."""
    abandoned: bool = False
    """An end of that link has failed it without the other, whatever the lead has decided."""
    expired: bool = False
    """It has ended, and the lead has waited the retention time for its last acknowledgements."""
    waived: int = 0
    """A bit for each side that has since stopped waiting for its own client."""
    disputed: tuple[int, int] = (0, 0)
    """As `short`, but on the word of a receiver, whose successor an old disk may lack."""
    in_doubt: tuple[Span, Span] = (NO_SPAN, NO_SPAN)
    """By side: where its application may have pairs that count as lost or unacknowledged."""
    receiver_id: int = 0
    """The ID of the application which has accepted the order."""
    given_up_by: tuple[tuple[int, str], ...] = ()
    """By side: a generation of `seats`, and a client that lets its last pairs go for room."""

    @classmethod
    def of_voids(cls, side: int, through: int, doubt: Span) -> "Notes":
        if side == REQUESTER:
            return cls(voided_through=(through, 0), in_doubt=(doubt, NO_SPAN))
        return cls(voided_through=(0, through), in_doubt=(NO_SPAN, doubt))


class Record(Struct, array_like=True):
    ticket: Ticket
    chance: float
    opened: int

    # Only the lead changes these. Of two copies, the higher revision is right.
    revision: int
    deadline: int
    """On the link's clock, less the client's margin."""
    holder: Seat
    """The client that decides the outcome. Its generation is the stamp of its take-over."""
    committed: int = 0
    commits: tuple[Commit, ...] = ()
    """Those that an application has yet to acknowledge."""
    ended: bool = False
    failure: Reason | None = None
    """An order that ended with none is sealed: only its holder can decide the outcome."""

    # Either end adds to these, and they only grow.
    receiver_bases: tuple[Basis, ...] | None = None
    """None until the receiver's node has accepted the order."""
    cursors: tuple[AckCursor, AckCursor] = (AckCursor(), AckCursor())
    verdict: RecordedVerdict | None = None
    both_ends_restarted: bool = False
    """Both ends restarted while it was open, so both disks may be old."""

    clock: int = 0
    """The name of the clock that `deadline` is on. Only the lead changes it."""
    settled: Settled = Settled()
    """Either end can move it on."""
    grant: Grant | None = None
    """For the positions from `committed` on. Only the lead opens one."""
    span: int = 0
    """A standing order's periods start this long before `deadline`, and so move with it."""
    submitted: int | None = None
    """On the first holder's clock. With that client's ID, it names the admitted request."""
    notes: Notes = Notes()
    landmark: tuple[int, ...] = ()
    """Until it ends: the position, epoch, nonce and number of the pair just before `commits`."""
    run: int = 0
    """The station's, when it was admitted. No earlier run has served it."""
    reservation: Reservation | None = None
    """What the link has set aside for it, until it ends. Only the lead changes it."""
    hour: int | None = None
    """The hour of its admission, on the lead's wall clock. Without one it is not counted."""
    counted: Counted | None = None
    """How much of it the totals of format 4 or 5 hold. Of two copies, the greater is right."""
    part: int = 0
    """Which of those totals it was to count in."""
    admitted_ms: int = 0
    """Since 1970, on the clock that names `hour`. An order from before the record store has 0."""
    decided_after_us: int = 0
    """The time from its submission to its verdict, or 0 if that is not known."""
    book: int = 0
    """The number of its ticket's book, if it was admitted on a ticket."""
    is_restored: bool = False
    """It stands for a ticket in doubt, on its holder's word. Clients know another `opened`."""
    after_first: int = 0
    ordinal: int = 0
    """How many stamps it came after its series' first order, and its number there. See `Counts`."""
    were_stops_planned: bool = False
    """Each such restart of both ends followed a clean stop, so the disks were not old."""

    @property
    def series(self) -> int:
        return self.opened - self.after_first

    @property
    def granted(self) -> int:
        """No position from here on has a pair."""
        return self.grant.end if self.grant else self.committed

    def seat(self, side: int) -> Seat:
        """The client that last had the order's pairs at that end, whether it is there or not."""
        seat = self.notes.seats[side]
        return seat if side == RECEIVER or seat.generation else self.holder

    @property
    def starts(self) -> int:
        return self.deadline - self.span


class OrderOpened(Struct, frozen=True, array_like=True, tag=1):
    """An open order, whole: newly admitted, or as a checkpoint or a catch-up has it."""

    record: Record

    @property
    def name(self) -> str:
        return self.record.ticket.name


class OrderArchived(Struct, frozen=True, array_like=True, tag=2):
    """A finished order goes into the archive at this position."""

    position: int
    record: Record

    @property
    def name(self) -> str:
        return self.record.ticket.name


class Forgotten(Struct, frozen=True, array_like=True, tag=3):
    """An order from an old disk had finished, and has since passed out of the archive."""

    name: str


class Epoch(Struct, frozen=True, array_like=True, omit_defaults=True, tag=4):
    number: int
    nonce: int
    cold: bool
    """Neither end has run since it last knew the link's history."""
    fidelity_loss: float = 0.0
    """Both ends take its new pairs to be this much worse than calibrated."""
    calibrated: float = 0.0
    """With a loss: the fidelity that it was found against."""
    measured: float | None = None
    """With a loss: the fidelity that test pairs showed."""
    after_loss: bool = False
    """Finished orders are lost, as an end had yet to copy them. So a new history begins."""
    rests: bool = False
    """The link is drained, so its devices make no attempts, and its open orders wait."""
    is_planned: bool = False
    """It is cold, but follows a clean stop, so that the disks are not both old."""


class Drains(Struct, frozen=True, array_like=True, omit_defaults=True, tag=28):
    """The highest count of the link's drains and their reversals that an end has heard."""

    count: int = 0
    removals: int = 0
    """The link's removals before that count. A disk has them only if its file lacked some."""


class StrayVerdict(Struct, frozen=True, array_like=True):
    """A holder has said that its order failed, and neither end had that order."""

    name: str
    client: str
    opened: int
    submitted: int | None
    reason: Reason
    epoch: int
    """The link's at the time, or its next if the end was alone."""


class StrayVerdicts(Struct, frozen=True, array_like=True, tag=87):
    verdicts: tuple[StrayVerdict, ...]


class Found(Struct, frozen=True, array_like=True, tag=15):
    """What the link's test pairs have shown. Of two, the higher number is the later."""

    number: int
    calibration: Calibration
    clock: int
    """The name of the clock that the evidence's times are on."""
    run: int
    """The station's that found it."""
    measurements: Measurements
    evidence: Evidence


class Metered(Struct, frozen=True, array_like=True, tag=97):
    """What a limited application owes. Of two for one flow, the higher number is the later."""

    number: int
    reading: MeterReading


class Committed(Struct, frozen=True, array_like=True, tag=5):
    name: str
    commit: Commit


class OrderStopped(Struct, frozen=True, array_like=True, tag=6):
    name: str
    stamp: int
    failure: Reason | None


class TakenOver(Struct, frozen=True, array_like=True, tag=7):
    """Another client has taken the order over."""

    name: str
    stamp: int
    holder: Seat


class Accepted(Struct, frozen=True, array_like=True, tag=8):
    name: str
    bases: tuple[Basis, ...]
    client: str = ""
    lifeline: str = ""
    receiver_id: int = 0


class Acked(Struct, frozen=True, array_like=True, tag=9):
    name: str
    side: int
    cursor: AckCursor
    for_good: bool = False
    """No other client was sent the stored pairs that it lost, so none can yet hand them over."""
    settled: Settled | None = None


class Decided(Struct, frozen=True, array_like=True, tag=10):
    name: str
    verdict: RecordedVerdict
    after_us: int = 0
    """As `Record.decided_after_us`."""


class Rebased(Struct, frozen=True, array_like=True, tag=11):
    """The link has a new clock, and this is the order's deadline on it."""

    name: str
    stamp: int
    deadline: int
    clock: int = 0


class Granted(Struct, frozen=True, array_like=True, tag=12):
    """A stored order's next grant. Its first comes with it."""

    name: str
    grant: Grant


class GrantClosed(Struct, frozen=True, array_like=True, tag=13):
    """Both ends have fenced the grant, and neither has handed over a pair from `ceiling` on."""

    name: str
    stamp: int
    ceiling: int
    in_doubt: bool


class Noted(Struct, frozen=True, array_like=True, tag=14):
    name: str
    notes: Notes


class Reserved(Struct, frozen=True, array_like=True, tag=16):
    """The order has lost its place in the link's queue, or has been given a new one."""

    name: str
    stamp: int
    reservation: Reservation


class TicketBook(Struct, frozen=True, array_like=True, tag=17):
    """The next IDs of one client's lane, and their pairs' IDs. Both disks have it before use."""

    number: int
    """It counts the books of its epoch, from 1."""
    lane: str
    """A ticket's name is this, a dot, and a number from `first` to just before `end`."""
    first: int
    end: int
    app_id: int
    lifeline: str
    receiver: str
    epoch: int
    nonce: int
    seq: int
    """The number of the first ticket's first pair."""
    receiver_id: int | None = None
    """The book is not used until both disks have this. A book of format 6 has none."""
    qubits: int = TICKET_PAIRS
    """The link's at the time, and so the most pairs that an order can have had together."""

    @property
    def key(self) -> tuple[int, int]:
        return self.nonce, self.number

    def fits(self, terms: Terms) -> bool:
        """One rule for serving an order and for restoring it, or a served one could be lost."""
        is_too_large = terms.pairs > TICKET_PAIRS or (terms.together and terms.pairs > self.qubits)
        return may_use_ticket(terms) and not is_too_large

    def seq_of(self, ticket: int) -> int:
        return self.seq + (ticket - self.first) * TICKET_PAIRS


class BookAddressed(Struct, frozen=True, array_like=True, tag=67):
    """The follower says which of its applications is the receiver of a lane's first book."""

    number: int
    receiver_id: int


class BooksClosed(Struct, frozen=True, array_like=True, tag=18):
    """The lead uses these books no more. By default that is all of them."""

    lanes: str = ""
    """Their tickets' names begin with this."""
    through: int = NEVER
    """Their highest number."""
    clears: bool = False
    """The lane's client has retired it, so none of its tickets is in doubt any longer."""

    def closes(self, book: TicketBook) -> bool:
        return book.number <= self.through and f"{book.lane}.".startswith(self.lanes)


class Doubt(Struct, frozen=True, array_like=True):
    """A book that was open when both ends crashed."""

    book: TicketBook
    tickets: tuple[int, ...]
    """With the `tail`, those that may have been used, and for which neither disk had an order."""
    epoch: int
    """The first that began with this doubt."""
    is_given_up: bool = False
    """Its client has been waited for."""
    is_cleared: bool = False
    is_noted: bool = False
    """Its receiver has been told."""
    is_over: bool = False
    tail: int = 0
    """So many of the book's last tickets are in doubt too."""

    @property
    def numbers(self) -> list[int]:
        return [*self.tickets, *range(self.book.end - self.tail, self.book.end)]

    def lists(self, number: int) -> bool:
        return self.book.end - self.tail <= number < self.book.end or number in self.tickets


class Doubts(Struct, frozen=True, array_like=True, tag=19):
    """New doubts, or news of them."""

    doubts: list[Doubt]
    is_gap: bool = False
    """The link's usage may lack orders from before the next mark."""


class WindowsChanged(Struct, frozen=True, array_like=True, tag=120):
    """The lead reserves windows, and either end can end one."""

    windows: tuple[Window, ...]
    dropped: tuple[str, ...] = ()
    """The names of some whose time is over, and whose places are needed."""


class Milestone(Struct, frozen=True, array_like=True, tag=124):
    """The lead sets one after some news. Either end adds those whose loss it has dealt with."""

    reach: Reach
    is_urgent: bool = True
    """Otherwise it waits a little for a sync that another fact needs."""


_Decision = Granted | GrantClosed | Committed | OrderStopped | TakenOver | Rebased | Reserved
Change = _Decision | Accepted | Acked | Decided | Noted
TicketFact = TicketBook | BookAddressed | BooksClosed | Doubts
_OfTheLink = Epoch | Found | Metered | WindowsChanged | Milestone
Fact = OrderOpened | OrderArchived | Change | TicketFact | _OfTheLink


class Uncopied(Struct, frozen=True, array_like=True):
    """The positions of the peer's archive that an end copies while it serves."""

    after: int
    through: int
    lineage: int
    """The peer's lineage when the copy began."""
    is_lost: bool = False
    """The peer no longer has them all."""


class Covered(Struct, frozen=True, array_like=True, tag=112):
    """From when an end has counted, or still has open, every order of its link.

    The times are on the link's calendar. The lead's next mark replaces each that is `NEVER`.
    """

    since_ms: int = NEVER
    began_ms: int = NEVER
    """The first mark that either end knows of."""
    missed_ms: int = 0
    """This disk lacks some uncounted orders from before this time, which the peer's had."""
    lost_ms: int = 0
    """Both disks lack some from before this time."""
    cold_ms: int = 0
    """Both ends restarted just before this time, so both disks may have been old."""
    counted_ms: int = NEVER
    """An earlier release, which did not count, has admitted any orders before this time."""
    founded_ms: int = 0
    """The link surely had no order before this time. Two empty disks cannot tell by themselves."""
    closed_ms: int = 0
    """The start of the last mark's hour. A small step of a clock dates no order before it."""

    def marked(self, ms: int) -> "Covered":
        times = astuple(self)
        return Covered(*(ms if at == NEVER else at for at in times)) if NEVER in times else self


class Counts(Struct, array_like=True, tag=114):
    """How much a link has recorded. Of two values with one key, the greater is right."""

    series: dict[int, tuple[int, int, int]] = {}
    """By `Record.series`: the `ordinal`, `opened` and `admitted_ms` of its last order."""
    revised: dict[int, tuple[int, int, int]] = {}
    """By `opened`, for filed orders with late news: the hour, 1 if it is decided, and its pairs."""
    refused: dict[tuple[int, int], int] = {}
    """By hour and `Totals.run`: how many orders an end has refused."""
    since_ms: int = 0
    """Series from before this time have been dropped."""
    replaced: dict[int, tuple[int, int, int]] = {}
    """By `opened`, the hour, series and ordinal of each order that gave way to another record of
    its request, such as a restored ticket's. Only that one needs a row."""


class Marks(Struct, frozen=True, array_like=True, tag=21):
    """How far a link's history reaches at this end."""

    epoch: int
    filed_through: int
    forgotten_through: int
    lineage: int = 0
    """The nonce of the last cold epoch, from which the link's history descends."""
    ancestry: tuple[int, ...] = ()
    """The last few lineages that this end has had, or has merged."""
    noisy: Epoch | None = None
    """The latest epoch, if it has a fidelity loss."""
    origins: tuple[int, ...] = ()
    """The first lineage of each history that it has merged, which outlasts `ancestry`."""
    found: Found | None = None
    reach: Reach = {}
    meters: tuple[Metered, ...] = ()
