"""Replays a scenario on a virtual cluster."""

import gc
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec

from entlink.lab.audit.records import HISTORY, TRUTH
from entlink.lab.bench.host_faults import HOST_ACTIONS
from entlink.lab.scenario import Fault, Link, Order, Scenario
from entlink.lab.virtual.application import ApplicationProcess
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.hosts import strike_hosts
from entlink.lab.virtual.timing import Timing
from entlink.model.time import SECOND
from entlink.runtime.config import files
from entlink.runtime.faults import EVERYTHING, NETWORK_ACTIONS
from entlink.runtime.setup import DEFAULT_POLICY
from entlink.wire.client_messages import Report

WARM_UP_NS = SECOND
"""Ample for any cluster to start serving, so that every replay's record starts at one time."""
POLL_S = 0.1
ALLOCATIONS_PER_COLLECTION = 200_000

Progress = Callable[[float], object]
"""Is told the scenario's time, ten times a virtual second."""


def replay(
    scenario: Scenario,
    out: Path,
    seed: int,
    drain_s: float,
    policy: str = DEFAULT_POLICY,
    progress: Progress | None = None,
    only: Sequence[Link] | None = None,
    timing: Timing = Timing(),  # noqa: B008 (it is frozen)
) -> list[Report]:
    """Write the history and the truth in `out`, and return each node's last report.

    With `only`, the other links are left out, and the whole drain time is used.
    """
    cluster = play(scenario, seed, drain_s, policy, progress, only, timing)
    reports = list(_last_reports(cluster))
    cluster.close()
    _write(out / HISTORY, cluster.history)
    _write(out / TRUTH, cluster.truth)
    return reports


def play(
    scenario: Scenario,
    seed: int,
    drain_s: float,
    policy: str,
    progress: Progress | None,
    only: Sequence[Link] | None,
    timing: Timing,
) -> Cluster:
    """Returns the cluster, which has finished."""
    links = only or scenario.links
    names = {link.name for link in links}
    rows = [(row, order) for row, order in enumerate(scenario.orders) if order.link in names]
    applications = Scenario(links, [order for _, order in rows]).applications
    end_s = scenario.last_order_s + drain_s
    with _rare_collections():
        cluster = Cluster(
            links, applications, seed=seed, timing=timing, policy=policy, warm_up_ns=WARM_UP_NS
        )
        for fault in scenario.faults:
            if _concerns(fault, cluster) and fault.action not in HOST_ACTIONS:
                cluster.faults.schedule(fault)
        strike_hosts(cluster, scenario.links, scenario.faults, timing.hosting, seed)
        _play(cluster, rows, end_s, progress)
        if only:
            cluster.loop.run_until(cluster.start_ns + round(end_s * SECOND))
        cluster.finish()
    return cluster


@contextmanager
def _rare_collections() -> Iterator[None]:
    """A metro is millions of long-lived objects, which the collector would walk again and again."""
    usual = gc.get_threshold()
    gc.set_threshold(ALLOCATIONS_PER_COLLECTION)
    try:
        yield
    finally:
        gc.set_threshold(*usual)


def _concerns(fault: Fault, cluster: Cluster) -> bool:
    return (
        fault.action in NETWORK_ACTIONS
        or fault.target in (EVERYTHING, *cluster.nodes)
        or any(map(fault.covers_link, cluster.links))
    )


def _play(
    cluster: Cluster, rows: list[tuple[int, Order]], end_s: float, progress: Progress | None
) -> None:
    coming = sorted(rows, key=lambda item: item[1].at_s)[::-1]
    until_s = 0.0
    while coming or (until_s < end_s and _any_open(cluster)):
        until_s = min(until_s + POLL_S, end_s)
        while coming and coming[-1][1].at_s <= until_s:
            row, order = coming.pop()
            application = cluster.app(order.node, order.app)
            cluster.at(order.at_s, application.post, _submit, application, row, order)
        cluster.loop.run_until(cluster.start_ns + round(until_s * SECOND))
        if progress:
            progress(until_s)


def _submit(application: ApplicationProcess, row: int, order: Order) -> None:
    application.player.submit(row, order)


def _any_open(cluster: Cluster) -> bool:
    return any(application.player.open_orders for application in cluster.applications.values())


def _last_reports(cluster: Cluster) -> Iterator[Report]:
    for name, node in cluster.nodes.items():
        if node.running:
            with suppress(TimeoutError):  # it is stuck on its disk, and counts as silent
                yield cluster.inspect(name)


def _write(path: Path, records: Iterable[object]) -> None:
    files.write(path, msgspec.json.Encoder().encode_lines(records), files.PRIVATE)
