"""The calls that read an application's own rows from the record store."""

from collections.abc import Sequence
from typing import Any, NamedTuple

from entlink.client.calls.base import BaseClient
from entlink.client.calls.waiting import answer_to, patiently
from entlink.client.questions import Question
from entlink.client.reader import Steps, T
from entlink.system.clock import now_ns
from entlink.wire import client_messages as wire
from entlink.wire.queries import Coverage, OrderRow, Per, UsageRow


class _Page(NamedTuple):
    rows: list[OrderRow]
    next: str | None
    """The `after` of the next page. The last page has None."""


class OrderPage(_Page):
    """It unpacks to `rows` and `next`."""

    doubts: Sequence[Coverage] = ()
    """The links of which the list may lack orders: those that are not `complete`, or `pruned`."""


class Usage(NamedTuple):
    rows: list[UsageRow]
    links: list[Coverage]
    """What is known of each link. One that is not `complete` may lack rows."""


def past_orders(
    client: BaseClient,
    /,
    *,
    since_s: int = 0,
    until_s: int | None = None,
    peer: str | None = None,
    newest_first: bool = False,
    after: str | None = None,
    limit: int = wire.MAX_PAGE_ROWS,
) -> Steps[OrderPage]:
    """One page of the orders that this application placed or accepted, by hour and link.

    Times are whole hours, in seconds since 1970. Raises `StoreUnavailable` if no store answers.
    """
    scope = {"since_s": since_s, "until_s": until_s, "peer": peer, "newest_first": newest_first}
    page, doubts = wire.PastOrders(0, [], after or ""), dict[str, Coverage]()
    while not page.rows and page.next is not None:
        fields = {**scope, "after": page.next, "limit": limit}
        page = yield from _ask_store(client, wire.GetPastOrders, wire.PastOrders, fields)
        doubts |= {each.link: each for each in page.doubts}
    found = OrderPage(page.rows, page.next)
    found.doubts = [*doubts.values()]
    return found


def usage(
    client: BaseClient,
    /,
    *,
    since_s: int = 0,
    until_s: int | None = None,
    peer: str | None = None,
    per: Per = "total",
) -> Steps[Usage]:
    """All the usage of the same orders, as `entlink usage` gives it."""
    whole, page = Usage([], []), wire.OwnUsage(0, [], [], "")
    while page.next is not None:
        fields = {"since_s": since_s, "until_s": until_s, "peer": peer, "per": per}
        page = yield from _ask_store(
            client, wire.GetOwnUsage, wire.OwnUsage, {**fields, "after": page.next}
        )
        whole.rows.extend(page.rows)
        again = {each.link for each in page.links}  # Another store may know less of it.
        whole.links[:] = [*(each for each in whole.links if each.link not in again), *page.links]
    return whole


def _ask_store(
    client: BaseClient, kind: type[Question], expected: type[T], fields: dict[str, Any]
) -> Steps[T]:
    def ask() -> Steps[T]:
        ref = client.session.ask(kind, now_ns(), **fields)
        return answer_to(client, ref, expected, wire.STORES_TRIED * wire.STORE_PATIENCE_S)

    return patiently(client, ask)
