"""What the record store tells an application of its own past, through its node."""

from msgspec import field

from entlink.wire.client_messages.events import BaseEvent
from entlink.wire.queries import Coverage, OrderRow, UsageRow

STORE_PATIENCE_S, STORES_TRIED = 10, 2
"""A node gives each of so many stores so long to answer, before it says `no_store`."""
STORE_ARRIVAL_S = 3
"""A look-up waits so long for a store that has yet to come. A recorder dials at least every 2 s."""


class PastOrders(BaseEvent):
    ref: int
    rows: list[OrderRow]
    """By hour, link and admission. A page may be empty, and yet not be the last."""
    next: str | None = None
    """The `after` of the next page, if there is one."""
    doubts: list[Coverage] = field(default_factory=list)
    """The links of which the list may lack orders: those that are not `complete`, or `pruned`."""


class OwnUsage(BaseEvent):
    ref: int
    rows: list[UsageRow]
    links: list[Coverage]
    """What is known of each link that begins on this page. One that goes on can come again."""
    next: str | None = None
