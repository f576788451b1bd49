"""The IDs of tickets, and the orders that can use one. journal/tickets.md has the rules.

A ticket's ID is `<client>~<peer>~<lane>.<number>`. Its client begins a *lane* for each peer and
receiver, and numbers the lane's orders from 1.
"""

import re
from typing import NamedTuple

from entlink.model.names import MADE_UP, flow_of, is_quote
from entlink.model.orders import Terms

LONGEST_DEADLINE_MS = 1000
BOOK_TICKETS = 512
"""Half of them outlast a stall of 300 ms at 500 orders a second, with room to spare."""
TICKET_PAIRS = 256
"""So many pair IDs are set aside for each ticket."""
MAX_NUMBER = 10**12 - 1
"""Of a lane, and of a ticket."""
_FORM = re.compile(r"([^~]+)~([^~]+)~([1-9][0-9]{0,11})\.([1-9][0-9]{0,11})")


class TicketId(NamedTuple):
    client: str
    peer: str
    lane: int
    number: int


def may_use_ticket(terms: Terms) -> bool:
    return terms.deadline_ms <= LONGEST_DEADLINE_MS and not terms.is_resumable


def lane_prefix(client: str, peer: str, lane: int) -> str:
    """Each ID of the lane is this and a number."""
    return f"{client}{MADE_UP}{peer}{MADE_UP}{lane}."


def quote_id(client: str, number: int) -> str:
    """No order can have it."""
    return f"?{number}{MADE_UP}{client}"


def lanes_of_asker(name: str) -> str:
    """If the name is a quote's, how the lanes of the client that asks for it begin."""
    return f"{flow_of(name)}/{name.rpartition(MADE_UP)[2]}{MADE_UP}" if is_quote(name) else ""


def parse_ticket(order: str) -> TicketId | None:
    """Takes an order's ID or its name. Each ticket has only one spelling."""
    form = _FORM.fullmatch(order, order.rfind("/") + 1)
    return TicketId(form[1], form[2], int(form[3]), int(form[4])) if form else None


def split_ticket(name: str) -> tuple[str, int]:
    """A ticket's lane, as a book names it, and its number. Any other order has the number 0."""
    lane, _, digits = name.rpartition(".")
    return lane, int(digits) if _FORM.fullmatch(name, name.rfind("/") + 1) else 0
