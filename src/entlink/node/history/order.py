"""An order at one end of its link: the replicated record, and what only this process knows."""

from entlink.model.orders import Reason
from entlink.model.physics import Basis
from entlink.wire.records import RECEIVER, REQUESTER, Cursor, Outcomes, Record


class Order:
    __slots__ = (
        "acknowledged",
        "app",
        "cancelled",
        "doubt_ns",
        "due",
        "expires",
        "flow",
        "hand_over_by",
        "holder_left",
        "holder_was_short",
        "left_at",
        "miss_noted",
        "name",
        "outcomes",
        "quiet_since",
        "record",
        "seen_unfulfilled",
        "side",
        "stated_deadline",
        "stored",
        "timed_for",
        "vouched",
        "withheld",
    )

    def __init__(self, record: Record, node: str) -> None:
        ticket = record.ticket
        requesting_node, requester, _ = ticket.name.split("/")
        self.record = record
        self.name = ticket.name
        self.flow = f"{requesting_node}/{requester}"
        self.side = REQUESTER if requesting_node == node else RECEIVER
        self.app = requester if requesting_node == node else ticket.receiver
        """The application at this end."""
        self.stored = ticket.terms.mode == "keep"
        self.outcomes: dict[int, Outcomes] = {}
        """By commit stamp: this end's measurement results, until they are acknowledged."""
        self.hand_over_by: dict[int, int] = {}
        """By commit stamp: the local time before which stored pairs may be handed over."""
        self.withheld: set[int] = set()
        """The stamps of commits made while this process ran, whose pairs no client has had."""
        self.acknowledged = False
        """Whether this process has told the holder that the order is admitted."""
        self.stated_deadline = 0
        """On the holder's clock, if it has told this process."""
        self.cancelled: Reason | None = None
        """Why this end has asked the lead to fail the order."""
        self.expires: int | None = None
        """When the holder gives up, on this node's clock."""
        self.timed_for = 0
        """The record's deadline that `expires` was taken from."""
        self.doubt_ns = 0
        """If `expires` is only a guess, how much later the truth may be."""
        self.due = record.deadline
        """When the lead gives up, on the link's present clock."""
        self.holder_left = False
        """Whether this process has had a sign, other than silence, that the holder is gone."""
        self.holder_was_short = False
        """It came to this process with fewer pairs than ordered, so none had told it `complete`."""
        self.vouched = False
        """Whether this process knows that a client of the receiver has gone on with the order."""
        self.seen_unfulfilled = False
        """At the requester's end: a client that lacked pairs has resumed it from this process."""
        self.left_at = 0
        """When a client of this end last stopped reading the order."""
        self.miss_noted = False
        """Whether the lead's policy knows that it failed by a late hand-over."""
        self.quiet_since: int | None = None
        """When housekeeping first found that the order had ended."""

    @property
    def cursor(self) -> Cursor:
        return self.record.cursors[self.side]

    @property
    def far_cursor(self) -> Cursor:
        return self.record.cursors[1 - self.side]

    @property
    def bases(self) -> tuple[Basis, ...]:
        """How this end measures."""
        record = self.record
        return record.ticket.bases if self.side == REQUESTER else record.receiver_bases or ()

    @property
    def has_missed_pairs(self) -> bool:
        """Whether either application has lost stored pairs, which are never made up."""
        return self.stored and bool(self.cursor.lost or self.far_cursor.lost)

    @property
    def only_holder_knows(self) -> bool:
        """Of an ended order: it is sealed, or two old disks may have lost its fulfilment."""
        record = self.record
        return record.failure is None or (record.doubted and not self.seen_unfulfilled)

    def erase_acknowledged_outcomes(self) -> None:
        through = self.cursor.through
        wanted = {commit.stamp for commit in self.record.commits if commit.end > through}
        self.outcomes = {stamp: kept for stamp, kept in self.outcomes.items() if stamp in wanted}
