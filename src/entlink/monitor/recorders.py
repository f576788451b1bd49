"""What is wrong with each recorder and its store. No order depends on them."""

import asyncio
import statistics
import time
from collections.abc import Collection, Iterator, Mapping
from contextlib import closing
from typing import Literal, NamedTuple

from msgspec import Struct

from entlink.monitor.forms import moment
from entlink.monitor.hosts import TakeoverView
from entlink.runtime.config.addresses import machine
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.runtime.config.recorders import FIRST_TWINS, store_of
from entlink.runtime.config.vault import readable_keyrings
from entlink.runtime.errors import first_of
from entlink.runtime.recorder.asking import NoStore, RecorderLine, call_all
from entlink.runtime.recorder.lines import Health
from entlink.wire.queries import GetState, StoreState
from entlink.wire.usage import DAY_S, HOUR_S, ROW_DAYS

Trouble = Literal["down", "damaged", "behind", "no_twin", "pruning"]
BEHIND_S = 300
"""An idle link reports once a minute."""
_NO_STORE = "the network has no record store: run `entlink recorder add`"


class RecorderReading(NamedTuple):
    health: Health
    store: StoreState | None = None


class RecorderView(Struct, frozen=True):
    name: str
    host: str
    state: Literal[Trouble, "up", "stopped"]
    troubles: dict[Trouble, str]
    """The worst comes first, and is the state."""
    size_bytes: int | None = None
    max_bytes: int | None = None
    two_outcomes: int = 0


async def read_recorders(
    layout: Layout, network: Network, timeout_s: float
) -> dict[str, RecorderReading]:
    """A folder that has no recorder's secrets watches none."""

    async def read(line: RecorderLine | NoStore) -> RecorderReading:
        if isinstance(line, NoStore):
            return RecorderReading(Health(str(line)))
        try:
            with closing(line):
                if line.health.trouble:
                    return RecorderReading(line.health)
                return RecorderReading(line.health, await line.ask(GetState(), StoreState))
        except NoStore as error:
            return RecorderReading(Health(str(error)))

    if not network.recorders:
        return {FIRST_TWINS[0]: RecorderReading(Health(_NO_STORE))}
    if not readable_keyrings(layout, network.recorders):
        return {}
    lines = await call_all(layout, network, timeout_s)
    return dict(zip(lines, await asyncio.gather(*map(read, lines.values())), strict=True))


def recorder_views(
    network: Network,
    readings: Mapping[str, RecorderReading],
    serving: Collection[str],
    takeover: TakeoverView | None,
    said: Mapping[str, Mapping[str, str]],
) -> list[RecorderView]:
    """`serving` has the nodes and links that work, and so must be heard by every store.

    `said` has each node's `Report.store_troubles`.
    """
    views = []
    for name, (health, store) in sorted(readings.items()):
        host = entry.host if (entry := network.recorders.get(name)) else ""
        if not store and takeover and takeover.work_on(host):
            views.append(RecorderView(name, host, "stopped", {}))
            continue
        troubles = dict(_troubles(health, store, serving))
        own = store_of(network, name) if entry else name
        if complaints := [(of[own], node) for node, of in said.items() if own in of]:
            what, node = max(complaints)  # A drop is worse than a backlog.
            troubles["behind"] = f"{node} {what}"
        twin = readings.get(health.twin or "")
        if store and entry and not entry.database and not (twin and twin.health.trouble):
            troubles |= _lack_of_twin(network, host, health)
        sizes = (store.size_bytes, store.max_bytes, store.two_outcomes) if store else ()
        views.append(RecorderView(name, host, next(iter(troubles), "up"), troubles, *sizes))
    return views


def _troubles(
    health: Health, store: StoreState | None, serving: Collection[str]
) -> Iterator[tuple[Trouble, str]]:
    if store is None:
        yield "damaged" if health.is_damaged else "down", health.trouble or ""
        return
    if health.set_aside:
        yield "damaged", f"it has replaced a damaged store from its twin: delete {health.set_aside}"
    now_s = time.time()
    # The median is proof against a few links' wrong clocks.
    lags_s = [now_s - through_s for link, through_s in store.through_s.items() if link in serving]
    if absent := sorted(health.absent.keys() & serving):
        yield "behind", f"it gets nothing from {first_of(absent, 1)}: {health.absent[absent[0]]}"
    elif lags_s and (lag_s := statistics.median(lags_s)) > BEHIND_S:
        yield "behind", f"it lacks the orders of the last {lag_s / 60:,.0f} min"
    cut_s = ((store.pruned_early or 0) + 1) * HOUR_S
    if cut_s > now_s - ROW_DAYS * DAY_S and store.size_bytes > store.max_bytes / 2:
        yield "pruning", f"it is near its bound, and has pruned the rows before {moment(cut_s)}"


def _lack_of_twin(network: Network, host: str, health: Health) -> dict[Trouble, str]:
    twin = network.recorders.get(health.twin or "")
    hosts = {machine(node.host) for node in network.nodes.values()}
    if twin is None:
        return {"no_twin": "it has the only copy of the bills: run `entlink recorder add`"}
    if machine(twin.host) == machine(host) and len(hosts) > 1:
        return {"no_twin": f"{health.twin} is on the same host: move one of them"}
    if (health.twin_lag_s or 0) > BEHIND_S:
        why = health.twin_trouble or "it is still copying"
        return {"no_twin": f"it is not in step with {health.twin}: {why}"}
    return {}
