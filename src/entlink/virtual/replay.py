"""Replays a scenario on a virtual cluster."""

import gc
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec

from entlink.model.time import SECOND
from entlink.runtime import files
from entlink.runtime.setup import DEFAULT_POLICY
from entlink.scenario import Order, Scenario
from entlink.virtual.application import ApplicationProcess
from entlink.virtual.cluster import Cluster
from entlink.wire.client_messages import Report

POLL_NS = SECOND // 10
ALLOCATIONS_PER_COLLECTION = 200_000


def replay(
    scenario: Scenario,
    out: Path,
    seed: int,
    drain_s: float,
    policy: str = DEFAULT_POLICY,
    progress: Callable[[float], object] | None = None,
) -> list[Report]:
    """Write history.jsonl and truth.jsonl in `out`, and return each node's last report.

    `progress` is told the scenario's time, ten times a virtual second.
    """
    with _rare_collections():
        cluster = Cluster(scenario.links, scenario.applications, seed=seed, policy=policy)
        for fault in scenario.faults:
            cluster.faults.schedule(fault)
        _play(cluster, scenario, drain_s, progress or (lambda _: None))
        cluster.finish()
    reports = [cluster.inspect(name) for name, node in cluster.nodes.items() if node.running]
    cluster.close()
    out.mkdir(parents=True, exist_ok=True)
    _write(out / "history.jsonl", cluster.history)
    _write(out / "truth.jsonl", cluster.truth)
    return reports


@contextmanager
def _rare_collections() -> Iterator[None]:
    """A metro is millions of long-lived objects, which the collector would walk again and again."""
    usual = gc.get_threshold()
    gc.set_threshold(ALLOCATIONS_PER_COLLECTION)
    try:
        yield
    finally:
        gc.set_threshold(*usual)


def _play(
    cluster: Cluster, scenario: Scenario, drain_s: float, progress: Callable[[float], object]
) -> None:
    coming = sorted(enumerate(scenario.orders), key=lambda item: item[1].at_s)[::-1]
    end_s = scenario.last_order_s + drain_s
    while coming or (cluster.now_s < end_s and _any_open(cluster)):
        until_s = min(cluster.now_s + POLL_NS / SECOND, end_s)
        while coming and coming[-1][1].at_s <= until_s:
            row, order = coming.pop()
            application = cluster.app(order.node, order.app)
            cluster.at(order.at_s, application.post, _submit, application, row, order)
        cluster.run(max(until_s - cluster.now_s, 1e-9))
        progress(cluster.now_s)


def _submit(application: ApplicationProcess, row: int, order: Order) -> None:
    application.player.submit(row, order)


def _any_open(cluster: Cluster) -> bool:
    return any(application.player.open_orders for application in cluster.applications.values())


def _write(path: Path, records: Iterable[object]) -> None:
    files.write(path, msgspec.json.Encoder().encode_lines(records), files.PRIVATE)
