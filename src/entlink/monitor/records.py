"""Puts the monitor's questions to the record store."""

from collections.abc import Iterable, Iterator
from contextlib import AbstractContextManager
from typing import TypeVar

from msgspec.structs import replace

from entlink.client.calls.windows import Window
from entlink.model import windows
from entlink.model.names import ends_of, origin_of
from entlink.monitor.hosts import survey_hosts
from entlink.records.selecting import links_in
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network
from entlink.runtime.errors import first_of
from entlink.runtime.recorder.asking import BlockingStoreClient, NoStore, asking_store
from entlink.wire import queries
from entlink.wire.queries import Selection

_MAX_NAMED = 8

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
    """Raises `NoStore` rather than go on in a store that may lack what the first one had.

    That is the one which has answered any earlier question, such as what it lacks.
    """
    while True:
        first, page = store.client.recorder, store.ask(question, kind)
        if first and (other := store.client.recorder) and other is not first:
            has_refusals = isinstance(question, queries.GetRefusals | queries.GetLevels)
            links = store.client.network.links
            if lacking := lacking_links(store, question.of, links, with_refusals=has_refusals):
                raise NoStore(
                    f"{first.name} failed in the middle of its answer, and {other.name} may lack "
                    f"records of {first_of(lacking, _MAX_NAMED)}: ask again"
                )
        yield page
        if not page.next:
            return
        question = replace(question, after=page.next)


def lacking_links(
    store: BlockingStoreClient, of: Selection, links: Iterable[str], *, with_refusals: bool = False
) -> list[str]:
    """Those of which the store may lack selected orders. It must know the network's `links`."""
    question = queries.GetUsage(of, has_rows=False, with_refusals=with_refusals)
    states = {each.link: each.state for each in store.ask(question, queries.UsageAnswer).links}
    if (recorder := store.client.recorder) and recorder.health.is_filling:
        links = *links, *store.client.network.removals  # Only its twin may know those.
    expected = {*states, *links_in(of, links)}
    return sorted(link for link in expected if states.get(link) not in ("complete", "presumed"))


def recorded_window(link: str, window: windows.Window) -> Window:
    return Window.of(window, min({*ends_of(link)} - {origin_of(window.name)}))
