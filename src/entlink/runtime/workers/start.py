"""Gets a node's folder ready, and starts the node as one process or as several."""

import logging
from pathlib import Path

from entlink.model.names import links_at
from entlink.runtime.config.layout import Layout
from entlink.runtime.errors import NetworkError
from entlink.runtime.io.loop import Loop
from entlink.runtime.parts import disk_swap
from entlink.runtime.parts.control import PartOptions
from entlink.runtime.parts.node_host import NodeHost
from entlink.runtime.parts.node_settings import NodeSettings, read_node_settings
from entlink.runtime.parts.starts import name_of_stop, noting_start, timing_reads
from entlink.runtime.workers import count, ledgers
from entlink.runtime.workers.foreman import Foreman
from entlink.storage.disk import ForeignDisk, NewerFormat
from entlink.storage.interface import DiskError
from entlink.system.paths import matching
from entlink.upgrade.folder import convert_folder

log = logging.getLogger(__name__)


def start_node(
    loop: Loop, layout: Layout, name: str, options: PartOptions, *, is_supervised: bool
) -> NodeHost | Foreman:
    settings, folder = read_node_settings(layout, name), layout.node_disk(name)
    cpus = count.usable_cpus(is_supervised=is_supervised)
    try:
        with timing_reads(folder):
            former_homes = ledgers.homes_in(folder)
            is_empty = not any(disk_swap.is_data(path.name) for path in matching(folder, "*"))
            _prepare(folder, settings, cpus)
            homes = ledgers.homes_in(folder)
    except (DiskError, OSError) as error:
        raise NetworkError(str(error)) from error
    since = options.baton.unused_since or settings.network.revision.number
    stops = tuple(name_of_stop(layout.clean_stop(name, home)) for home in former_homes)
    baton = options.baton._replace(unused_since=since, stops=stops)
    empty_links = [*links_at(name, settings.network.links)] if is_empty else []
    with noting_start(layout, name, former_homes, empty_links=empty_links) as start:
        settings = settings._replace(cpus=len(cpus), workers=len(homes), baton=baton, start=start)
        if len(homes) == 1:
            return NodeHost(loop, layout, settings, homes[0], options.machine)
        return Foreman(loop, layout, settings, options, cpus)


def _prepare(folder: Path, settings: NodeSettings, cpus: set[int]) -> None:
    network, owner = settings.network, settings.network.owner_of_disk(settings.name)
    if ledgers.homes_in(folder) != [folder]:
        disk_swap.outwait_last_workers(folder)
    disk_swap.finish_if_begun(folder)
    convert_folder(folder, owner)
    links = links_at(settings.name, network.links)
    workers = count.wanted_workers(network, settings.name, len(cpus))
    wanted = count.division_for(links, workers, ledgers.division_in(folder))
    try:
        ledgers.divide(folder, wanted, owner, cpus)
    except (ForeignDisk, NewerFormat):
        raise
    except (DiskError, OSError) as error:
        log.error("keeps its workers as they were, as it cannot copy its orders: %s", error)
    ledgers.spread_restored_mark(folder)
