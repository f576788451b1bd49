"""What the record store tells an application of its own past, through its node."""

from entlink.wire.client_messages.events import BaseEvent
from entlink.wire.queries import Coverage, OrderRow, UsageRow

STORE_ANSWERS_WITHIN_S = 30
"""After this time a node answers `no_store`."""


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
