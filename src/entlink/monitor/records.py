"""Puts the monitor's questions to the record store."""

from collections.abc import Iterator
from contextlib import AbstractContextManager
from typing import TypeVar

from msgspec.structs import replace

from entlink.monitor.hosts import survey_hosts
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network
from entlink.runtime.recorder.asking import BlockingStoreClient, asking_store
from entlink.wire import queries
from entlink.wire.queries import Selection

Paged = (
    queries.GetUsage | queries.ListOrders | queries.FollowOrders | queries.GetRefusals
    | queries.GetLevels | queries.ListWindows
)  # fmt: skip
Page = TypeVar(
    "Page", queries.UsageAnswer, queries.OrdersAnswer, queries.RefusalsAnswer, queries.LevelsAnswer,
    queries.WindowsAnswer,
)  # fmt: skip


def store_of(
    layout: Layout, timeout_s: float, links: tuple[str, ...] = (), *, fresh: bool = True
) -> AbstractContextManager[BlockingStoreClient]:
    """With `fresh`, the store first fetches all that the ends of these links have, or of all."""
    survey_hosts(layout, timeout_s)  # A recorder may have been taken over.
    return asking_store(layout, load_network(layout), timeout_s, fresh=fresh, links=links or None)


def narrowed(of: Selection) -> Selection:
    """An application's orders are all on its own node's links, so no other link need be read."""
    if of.nodes or not all("/" in app for app in of.apps):
        return of
    return replace(of, nodes=tuple(app.partition("/")[0] for app in of.apps))


def pages(store: BlockingStoreClient, question: Paged, kind: type[Page]) -> Iterator[Page]:
    yield (page := store.ask(question, kind))
    while page.next:
        yield (page := store.ask(replace(question, after=page.next), kind))
