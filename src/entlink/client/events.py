"""What a session tells its application."""

from msgspec import Struct

from entlink.client.blocks import Block
from entlink.client.errors import EntlinkError
from entlink.client.order import ClientOrder
from entlink.client.order import Outcome as Outcome
from entlink.model.orders import Lost, Quote, Reason
from entlink.wire import client_messages as wire

Answer = (
    wire.Ok | wire.Error | wire.Quoted | wire.Status | wire.Orders | wire.Results | wire.Links
    | wire.Report | wire.ProgramResults | wire.Receiver | wire.PastOrders | wire.OwnUsage
    | wire.Windows
)  # fmt: skip


class Event(Struct, frozen=True):
    at_ns: int


class Connected(Event, frozen=True):
    """The node has accepted the credential."""


class Disconnected(Event, frozen=True):
    pass


class Rejected(Event, frozen=True):
    """The node will never serve this session, which is now closed."""

    error: EntlinkError


class Answered(Event, frozen=True):
    ref: int
    answer: Answer


class TicketsInDoubt(Event, frozen=True):
    """Both nodes crashed, and these orders may have existed. Their unreported pairs are lost."""

    peer: str
    orders: dict[str, tuple[str, str]]
    """By its name, the IDs of the first and the last pair that each could have had."""


class OrderEvent(Event, frozen=True):
    order: ClientOrder


class OrderAcknowledged(OrderEvent, frozen=True):
    chance: float


class OrderRefused(OrderEvent, frozen=True):
    quote: Quote


class OrderUnanswered(OrderEvent, frozen=True):
    """The request had no answer, and its ID may name an order with any outcome. None follows."""

    reason: Reason | None


class OrderKnown(OrderEvent, frozen=True):
    """Another client placed or holds the order. This is a look-up, and no outcome follows."""

    status: wire.Status


class OrderIncoming(OrderEvent, frozen=True):
    position: int
    """Where this client's pairs start: past 0 if an earlier one acknowledged some."""


class OrderResumed(OrderEvent, frozen=True):
    """The node has answered a resumption from a saved cursor, or another client has read on."""

    position: int
    """Where this client's pairs start: the cursor's place, or the node's if that is later."""


class OrderDetached(OrderEvent, frozen=True):
    """The application left the order to another client. No outcome follows."""


class PairsReady(OrderEvent, frozen=True):
    """There is something to take. Stored pairs do not wait long."""


class PairsReported(OrderEvent, frozen=True):
    """Pairs were delivered or lost. Each is reported once, in order, taken or not."""

    block: Block


class PairsVoided(OrderEvent, frozen=True):
    """Discard the pairs at these positions, which the other application lacks. Each comes once."""

    positions: range
    run: Lost
    """The whole run of void pairs that they belong to."""
    in_doubt: bool = False
    """The other application may have some of the run after all, but its node never heard so."""


class PeriodsMissed(OrderEvent, frozen=True):
    """This end has no set for these periods of a standing order. Each is told once."""

    periods: range


class OrderEnded(OrderEvent, frozen=True):
    outcome: Outcome
