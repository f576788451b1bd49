"""An order at one end of its link: the replicated record, and what only this process knows.

`stages.py` says which stages it passes through. Each field has one writer, which is either a single
module or the methods here. tests/link/test_writers.py holds the source to that.
"""

from bisect import insort

from msgspec import Struct, field

from entlink.link.history.entries import SavedOutcomes
from entlink.model.orders import Lost, Reason, Terms
from entlink.model.physics import Basis
from entlink.model.time import NEVER
from entlink.wire.peer_messages import Fenced
from entlink.wire.records import RECEIVER, REQUESTER, AckCursor, Record, Seat


class FarEnd(Struct):
    """What the lead has heard from the follower about one order, and has asked of it."""

    is_attended: bool = False
    is_announced: bool = False
    """Whether the follower has said who attends the order, and so can no longer refuse it."""
    fenced: Fenced | None = None
    asked_to_fence: int = 0
    """The stamp of the last grant that the follower was asked to fence."""

    def expect_reader(self) -> None:
        """The order is new, and the follower says so if it finds no reader for it."""
        assert not self.is_announced
        self.is_attended = True


class LinkOrder(Struct, eq=False):
    record: Record
    """Only the `Book` changes the record, by the facts that it applies."""
    name: str
    flow: str
    side: int
    app: str
    """The application at this end."""
    terms: Terms
    hold_ns: int
    stored: bool
    standing: bool

    # The order's deadline
    due: int
    """When the lead gives up, on the link's present clock."""
    expires: int | None = None
    """When the holder gives up, on this node's clock."""
    uncertainty_ns: int = 0
    """If `expires` is only a guess, how much later the truth may be."""

    is_flat: bool = False
    """Whether the order is still on the short path of `node/service/flat.py`."""
    is_shared: bool = False
    """Whether a ticket or a herald has shown that the order may be acknowledged, safe or not."""

    # The order's pairs
    heralded: int = 0
    """This process has heard of every stored pair before this position."""
    period: int = 0
    """For a standing order, the period after that of the last set that this process heard of."""
    margin_ns: int = 0
    """How long a hand-over of the order's present grant may take."""
    witnessed_from: int = NEVER
    """The pairs from this position on were made while this process ran."""
    sent: list[Lost] = field(default_factory=list)
    """The runs of those pairs that were sent to a client, and not as lost. They have no IDs."""
    fenced: Fenced | None = None
    """How far this end got with the last grant that it has stopped serving."""
    was_streamed: bool = False
    """Whether this follower has let its device measure for the order."""
    outcomes: dict[int, SavedOutcomes] = field(default_factory=dict)
    """By commit stamp: this end's measurement results, until they are acknowledged."""

    # The order's clients
    weight: float = 0.0
    """The requester's present weight, once its end has told the lead. Its ticket has the first."""
    attended: bool = False
    """Whether a client at this end is reading the order."""
    cancelled: Reason | None = None
    """Why this end has asked the lead to fail the order."""
    is_unwanted: bool = False
    """Whether a client's request to end the order is waiting until this end can answer it."""
    acknowledged: bool = False
    """Whether this process has told the holder that the order is admitted."""
    unchecked: tuple[str, ...] = ()
    """The neighbours that could not be asked whether they have another order of this name."""
    stated_deadline: int = 0
    """The deadline on the holder's clock, if the holder has told this process."""
    holder_left: bool = False
    """Whether this process has had a sign, other than silence, that the holder is gone."""
    vouched: bool = False
    """Whether this process knows that a client of the receiver has gone on with the order."""
    declined_by: set[str] = field(default_factory=set)
    """The receiving clients that have let go."""
    seen_unfulfilled: bool = False
    """Whether a witness has shown this process that the order was never fulfilled."""
    saw_removal: bool = False
    """Whether this process was serving the link when the link was removed."""
    left_at: int = 0
    """When a client of this end last stopped reading the order."""
    claim_delay_ns: int = 0
    """The last take-over was made so long before `claimed_at`, unless its clock was slewed."""
    claimed_at: int = 0
    """When the last take-over that this process granted was made, at the latest."""
    quiet_since: int | None = None
    """When housekeeping first found that the order had ended."""

    # At the lead
    waited_ns: int = 0
    """For how long the link has been up while the ended order had unacknowledged pairs."""
    far: FarEnd = field(default_factory=FarEnd)
    is_brief: bool = False
    """Whether the order is measured before any disk has it, in the epoch that admitted it."""
    watched_grant: int = 0
    """The stamp of a standing order's last grant that was given a time limit."""
    planned_for_ns: int = 0
    """How slow a hand-over was when that grant was planned."""
    rests_until: int = 0
    """A standing order gives up the periods before this, because a set was kept too long."""
    failing: Reason | None = None
    """Why the order is to fail, once its grant is closed."""

    @classmethod
    def at(cls, node: str, record: Record) -> "LinkOrder":
        ticket = record.ticket
        flow = ticket.name.rpartition("/")[0]
        origin, _, requester = flow.partition("/")
        side, app = (REQUESTER, requester) if origin == node else (RECEIVER, ticket.receiver)
        terms = ticket.terms
        kind = terms, terms.hold_ns, terms.mode == "keep", terms.periods is not None
        return cls(record, ticket.name, flow, side, app, *kind, record.deadline)

    @property
    def cursor(self) -> AckCursor:
        return self.record.cursors[self.side]

    @property
    def far_cursor(self) -> AckCursor:
        return self.record.cursors[1 - self.side]

    @property
    def bases(self) -> tuple[Basis, ...]:
        """How this end measures."""
        record = self.record
        return record.ticket.bases if self.side == REQUESTER else record.receiver_bases or ()

    @property
    def seat(self) -> Seat:
        return self.record.seat(self.side)

    @property
    def is_released(self) -> bool:
        """Whether the order's holder, or its last receiving client, has let go."""
        record = self.record
        if self.side == RECEIVER:
            return record.notes.seats[RECEIVER].client in self.declined_by
        return not self.holder

    @property
    def is_left(self) -> bool:
        """Whether the order is released, and no client at all has read it since."""
        return self.is_released and (
            self.side == RECEIVER or not self.record.notes.seats[REQUESTER].generation
        )

    @property
    def holder(self) -> str:
        """The holder's ID, or "" once it has let go. Only a take-over then gives it the order."""
        record = self.record
        return (
            "" if record.notes.released >= (record.holder.generation or 1) else record.holder.client
        )

    @property
    def has_missed_pairs(self) -> bool:
        """Whether either application has lost stored pairs, which are never made up."""
        requester, receiver = self.record.cursors
        return self.stored and bool(requester.lost or receiver.lost)

    @property
    def is_spoilt(self) -> bool:
        """Whether lost pairs keep the order from being fulfilled."""
        return self.has_missed_pairs and not self.standing

    def begin(self) -> None:
        """This process has seen the order admitted."""
        grant = self.record.grant
        self.is_flat = bool(grant and len(grant.bells) == self.terms.pairs and not self.standing)

    def inflate(self) -> None:
        """From now on, every part of the end reviews the order after each change."""
        self.is_flat = False

    def share(self) -> None:
        self.is_shared = True

    def fail(self, reason: Reason) -> None:
        """The lead calls this. The first reason stands, unless the record has a failure."""
        self.is_flat = False
        self.failing = self.record.failure or self.failing or reason

    def attend(self, present: bool) -> None:
        """A client at this end has begun to read the order, or has stopped."""
        self.attended = present
        if present and self.side == RECEIVER:
            self.vouched = True

    def reweigh(self, weight: float) -> None:
        """Only the requester's end knows the weight. The other says 0."""
        self.weight = weight or self.weight

    def attend_there(self, present: bool) -> None:
        """The lead has heard that a client of the follower has begun to read, or has stopped."""
        self.far.is_attended, self.far.is_announced = present, True
        self.vouched |= present and self.side == REQUESTER

    def cancel(self, reason: Reason) -> None:
        assert self.cancelled is None, "the first reason stands"
        self.cancelled, self.attended = reason, False

    def note_left(self, now: int) -> None:
        self.left_at = now

    def note_holder(self, *, has_left: bool) -> None:
        self.holder_left = has_left

    def note_stated_deadline(self, deadline: int) -> None:
        self.stated_deadline = deadline

    def note_unfulfilled(self) -> None:
        self.seen_unfulfilled = True

    def note_made(self, position: int) -> None:
        """The pairs from this position on are made while this process runs."""
        if position < self.witnessed_from:
            self.witnessed_from = position

    def note_fenced(
        self, stamp: int, position: int, *, is_final: bool, in_doubt: bool = False
    ) -> Fenced:
        assert not (is_final and in_doubt)
        self.fenced = Fenced(self.name, stamp, position, is_final, in_doubt)
        return self.fenced

    def note_sent(self, start: int, end: int) -> None:
        assert start < end
        sent = self.sent
        if sent and sent[-1].position <= start <= sent[-1].end:
            start, end = sent[-1].position, max(end, sent.pop().end)
        elif sent:  # Runs that have been acknowledged no longer matter.
            sent[:] = [run for run in sent if run.end > self.cursor.through]
        insort(sent, Lost(start, end - start, "", ""))

    def keep_outcomes(self, outcomes: SavedOutcomes) -> None:
        self.outcomes[outcomes.stamp] = outcomes
        for commit in reversed(self.record.commits):
            if commit.stamp == outcomes.stamp and commit.position >= self.cursor.through:
                return
        self.erase_acknowledged_outcomes()

    def drop_outcomes_after(self, stamp: int) -> None:
        self.outcomes = {at: kept for at, kept in self.outcomes.items() if at <= stamp}

    def erase_acknowledged_outcomes(self) -> None:
        """The acknowledged part of a batch becomes zeros, as it is never sent again.

        Batches that this end has given up are erased too.
        """
        through = self.cursor.through
        needed_from = max(through, self.record.notes.voided_through[self.side])
        outcomes, self.outcomes = self.outcomes, {}
        for commit in self.record.commits:
            if commit.end > needed_from and (kept := outcomes.get(commit.stamp)):
                if (done := through - commit.position) > 0:
                    bases, bits = (bytes(done) + each[done:] for each in (kept.bases, kept.bits))
                    kept = SavedOutcomes(kept.name, kept.stamp, bases, bits)
                self.outcomes[commit.stamp] = kept
