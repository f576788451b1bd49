"""What one end of a link needs from the node that it is in."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Protocol

from entlink.link.archive_copy import Copying
from entlink.link.hardware.processor import Processor
from entlink.link.hardware.qubits import Hold
from entlink.link.history.log import SharedLog
from entlink.link.line import Line
from entlink.link.load import Load
from entlink.link.order import LinkOrder
from entlink.link.tickets.notes import TicketNotes
from entlink.link.usage.coverage import Audience
from entlink.link.usage.old_notes import KeptNotes
from entlink.link.usage.totals import RunningTotals
from entlink.model.delays import Lag
from entlink.model.orders import Quote, Reason
from entlink.model.windows import Window
from entlink.wire.records import BooksClosed, Ticket


class LagSource(Protocol):
    @property
    def by_app(self) -> dict[str, Lag]: ...

    def retime(self, app: str, now: int) -> None:
        """Measure this application's lag again, if it is long."""


@dataclass(slots=True)
class Host:
    """All of a node's links share one host."""

    node: str
    policy: str
    reserve: float
    log: SharedLog
    load: Load
    lags: LagSource
    link_of_order: dict[str, str]
    """The link of every open order, by the order's name."""
    random_bytes: Callable[[int], bytes]
    processor: Processor
    draining: bool = False
    skips_sets: bool = False
    """Whether standing orders miss their periods in its drain, as they do before a stop."""
    pauses: bool = False
    """Whether its drain holds measured orders back too, as it does before a move."""
    note_move: Callable[[bool], str | None] = lambda _: None
    """Keep for the next start whether the node is drained for a move. Returns why it could not."""
    end_kept_drain: Callable[[], str | None] = lambda: None
    """Have the next start admit orders. Returns why it could not."""
    is_alive: Callable[[str], bool | None] = lambda _: None
    """Whether the client with this lifeline runs, if that can be told."""
    wall_ns: Callable[[], int] = int
    """The time of day, which may be wrong. It dates the records, and opens and closes windows."""
    uses_tickets: bool = True
    weights: dict[str, float] = field(default_factory=dict)
    """Those of the node's applications."""
    ticket_notes: TicketNotes = field(default_factory=TicketNotes)
    line: Line = field(init=False)
    copying: Copying = field(init=False)
    totals: RunningTotals = field(init=False)
    old_notes: KeptNotes = field(init=False)
    audience: Audience = field(default_factory=Audience)
    link_of_request: dict[str, str] = field(default_factory=dict)
    """The link of every order that was placed here, and that its lead has yet to answer."""

    def __post_init__(self) -> None:
        self.line = Line(self.node, self.load, self.link_of_order)
        self.copying = Copying(self.log, self.link_of_order)
        self.totals = RunningTotals(self.new_run)
        self.old_notes = KeptNotes(self.log)

    def new_run(self) -> int:
        """A random number for the record stores, which is not 0."""
        return int.from_bytes(self.random_bytes(7)) + 1


class Applications(Protocol):
    """The side of one link that faces clients. The end calls it when something has happened."""

    def objection(self, ticket: Ticket, now: int) -> Reason | None:
        """Why this end's receiver would not take the order."""

    def answered(self, name: str, quote: Quote, now: int) -> None:
        """The lead has refused an order, or quoted one."""

    def admitted(self, order: LinkOrder, now: int) -> None:
        """Give a new order its client: the one that asked, or one that accepts it."""

    def heralded(self, order: LinkOrder, hold: Hold, now: int) -> None:
        """Hand these pairs over."""

    def freed(self, hold: Hold, now: int) -> None:
        """The last of these qubits is free."""

    def report(self, order: LinkOrder, now: int) -> None:
        """The order's record has changed in any way, or has become safe."""

    def shared(self, order: LinkOrder, now: int) -> None:
        """A flat order is now shared. This and the next each stand for `report`."""

    def fulfilled(self, order: LinkOrder, now: int) -> None:
        """A flat order's verdict is now safe."""

    def measures(self, order: LinkOrder) -> None:
        """The follower's device runs the order's stream."""

    def restored(self, order: LinkOrder) -> None:
        """A ticket in doubt has become an order."""

    def books_closed(self, closing: BooksClosed) -> None:
        """Both disks have this."""

    def windows_are_safe(self, now: int) -> None:
        """Both disks have a change of the link's windows."""

    def tell_windows(self) -> None:
        """A session begins, and the peer must hear what this disk has of the link's windows."""

    def peer_has_answered(self, now: int) -> None:
        """The end's `peer_word` may be newer."""

    def recall_windows(self, windows: tuple[Window, ...], now: int) -> None:
        """A record store has these. It may have been the last to answer."""

    def caught_up(self, now: int) -> None:
        """A session with the peer has caught up. Each open order is reported next."""

    def find_readers(self, _: None, now: int) -> None:
        """Some orders no longer wait for anything before a client can have them."""

    def ask_again(self, now: int) -> None:
        """A new epoch is safe, and the lead has ignored what it was asked since the last one."""
