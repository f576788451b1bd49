"""What one machine's nodes and stations take up, sampled as a replay goes on."""

import os
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from msgspec import Struct

from entlink.lab.bench.hosts import Site, layouts_of
from entlink.runtime.config.network import is_hardware, is_node

SAMPLE_EVERY_S = 60
MB = 1e6


class Footprint(Struct, frozen=True):
    """Memory is proportional set size. The truth is the audit's, and is left out."""

    nodes_memory_mb: float
    stations_memory_mb: float
    largest_node_memory_mb: float
    nodes_disk_mb: float
    largest_node_disk_mb: float
    other_disk_mb: float
    """Logs, and the simulators' state."""


def measure_footprint(supervisor: Site, nodes: Iterable[str]) -> Footprint:
    layouts = layouts_of(supervisor.layout)
    memory = supervisor.memory_mb_by_part()
    nodes_mb = [mb for part, mb in memory.items() if is_node(part)]
    disks_mb = [sum(_folder_mb(each.node_disk(node)) for each in layouts) for node in nodes]
    return Footprint(
        nodes_memory_mb=sum(nodes_mb),
        stations_memory_mb=sum(mb for part, mb in memory.items() if is_hardware(part)),
        largest_node_memory_mb=max(nodes_mb, default=0),
        nodes_disk_mb=sum(disks_mb),
        largest_node_disk_mb=max(disks_mb, default=0),
        other_disk_mb=sum(_folder_mb(each.logs) + _folder_mb(each.nature) for each in layouts),
    )


def add_footprints(machines: list[Footprint]) -> Footprint:
    def combined(field: str) -> float:
        combine = max if field.startswith("largest_") else sum
        total: float = combine(getattr(machine, field) for machine in machines)
        return round(total, 2)

    return Footprint(*map(combined, Footprint.__struct_fields__))


def _folder_mb(folder: Path) -> float:
    size = 0
    for parent, _, names in os.walk(folder):
        for name in names:
            with suppress(FileNotFoundError):  # its owner is running
                size += os.stat(os.path.join(parent, name)).st_size
    return size / MB
