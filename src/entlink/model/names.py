"""How links, orders and pairs are named."""

import re
from collections.abc import Iterable
from functools import lru_cache

NAME_PATTERN = r"^[A-Za-z0-9_-]{1,64}\Z"
"""Nodes and applications."""

MAX_ORDER_ID, MAX_MADE_UP_ID = 64, 160
"""An ID that a client makes up can include its own name and a node's."""
ORDER_ID_PATTERN = (
    rf"^((?=[^~]*~)[A-Za-z0-9_.:~-]{{1,{MAX_MADE_UP_ID}}}|[A-Za-z0-9_.:-]{{1,{MAX_ORDER_ID}}})\Z"
)
CLIENT_PATTERN = rf"^[A-Za-z0-9_.:-]{{1,{MAX_ORDER_ID}}}\Z"
MADE_UP = "~"
"""In an order's ID, it follows the name of the one client that can place that order."""


def link_name(a: str, b: str) -> str:
    """`lead:follower`. The end with the lower name leads."""
    return f"{a}:{b}" if a < b else f"{b}:{a}"


def ends_of(link: str) -> tuple[str, str]:
    lead, _, follower = link.partition(":")
    return lead, follower


def links_at(node: str, links: Iterable[str]) -> list[str]:
    return [link for link in links if node in link and node in ends_of(link)]


def order_name(node: str, app: str, order_id: str) -> str:
    """The name that both ends use for an order: its ID, scoped to its requester."""
    return f"{node}/{app}/{order_id}"


def may_name_an_order(text: str) -> bool:
    """A client may look up any text. Only such a one can be given to a record store."""
    return text.isascii() and text.isprintable() and text.count("/") >= 2


def is_quote(name: str) -> bool:
    """A request for a quote is named like an order, with an ID that no order can have."""
    return "/?" in name


def origin_of(order: str) -> str:
    """The node at which an order was placed."""
    return order.partition("/")[0]


def flow_of(order: str) -> str:
    """An order's requester, as `node/app`. A link is shared out between flows."""
    return order.rpartition("/")[0]


def app_of(flow: str) -> str:
    return flow.partition("/")[2]


@lru_cache(maxsize=1024)
def pair_prefix(link: str, epoch: int, nonce: int) -> str:
    """What the IDs of one epoch's pairs share. Fixed widths make text order the pairs' order."""
    return f"{link}/{epoch:08x}-{nonce:016x}/"


def measuring_nonce(nonce: int) -> int:
    """The lead numbers an epoch's stored pairs and the station its measured ones, so IDs differ."""
    return nonce ^ 1


def pair_id(prefix: str, seq: int) -> str:
    return f"{prefix}{seq:012x}"


def pair_ids(prefix: str, seqs: Iterable[int]) -> list[str]:
    """As `pair_id` for each, but quicker."""
    return list(map(f"{prefix}%012x".__mod__, seqs))


def split_pair_id(pair: str) -> tuple[str, int] | None:
    """The prefix and number of `pair_id`, or None if it is no such ID."""
    match = re.fullmatch(r"(.*/)([0-9a-f]{12})", pair)
    return (match[1], int(match[2], 16)) if match else None


def link_of(pair: str) -> str:
    return pair.partition("/")[0]
