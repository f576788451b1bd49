"""What the record store tells an application of its own past, through its node."""

from entlink.wire.client_messages.events import BaseEvent
from entlink.wire.queries import Coverage, OrderRow, UsageRow

STORE_PATIENCE_S, STORES_TRIED = 10, 2
"""A node gives each of so many stores so long to answer, before it says `no_store`."""


class PastOrders(BaseEvent):
    ref: int
    rows: list[OrderRow]
    """By hour, link and admission. A page may be empty, and yet not be the last."""
    next: str | None = None
    """The `after` of the next page, if there is one."""


class OwnUsage(BaseEvent):
    ref: int
    rows: list[UsageRow]
    links: list[Coverage]
    """What is known of each link that begins on this page."""
    next: str | None = None
