"""How many workers a node starts. journal/workers.md has the measurements."""

import os
from collections.abc import Collection

from entlink.model.names import links_at
from entlink.node.workers.division import Division
from entlink.runtime import linux
from entlink.runtime.config.network import Network
from entlink.runtime.workers.ports import can_steer

WORKERS_FROM_LINKS = {32: 4, 64: 8, 192: 12, 256: 16}
"""A node with fewer links than any of these stays one process."""
CPUS_PER_WORKER = 2
"""The node's stations and applications need about as much again."""
_MAX_UNEVENNESS = 2


def usable_cpus(*, is_supervised: bool) -> set[int]:
    """A supervisor may have pinned the node's process to one of its own CPUs."""
    return os.sched_getaffinity(os.getppid() if is_supervised else 0)


def wanted_workers(network: Network, node: str, cpus: int) -> int:
    if chosen := network.nodes[node].processes:
        return chosen
    links = len(links_at(node, network.links))
    counts = [count for least, count in WORKERS_FROM_LINKS.items() if links >= least]
    if not (counts and can_steer()):
        return 1
    return max(min(max(counts), int(min(cpus, linux.cpu_quota()) / CPUS_PER_WORKER)), 1)


def division_for(links: Collection[str], workers: int, present: Division) -> Division:
    """A new division copies the whole archive, so the present one is kept while it will do."""
    if workers == 1:
        return Division()
    even = Division.even(links, workers)
    is_even_enough = present.most_links(links) < _MAX_UNEVENNESS * max(even.most_links(links), 1)
    return present if len(present.starts) == workers and is_even_enough else even
