"""How many workers a node has, and which of them has which link."""

from hashlib import sha256

from msgspec.structs import replace

from entlink.model.config import NodeConfig
from entlink.model.names import link_name

LINKS_IN_ONE_PROCESS = 24
"""One process serves a burst on about this many links within 200 ms."""
LINKS_PER_WORKER = 10
MAX_WORKERS = 32


def workers_for(links: int, cores: float) -> int:
    """1 stands for no front at all. Powers of two, as each change costs a copy of the ledger."""
    if links <= LINKS_IN_ONE_PROCESS:
        return 1
    workers = 1
    while workers * LINKS_PER_WORKER < links and 2 * workers <= min(cores, MAX_WORKERS):
        workers *= 2
    return workers


def worker_of(link: str, workers: int) -> int:
    """By its name alone, so that no link moves when others come and go. Ledgers depend on this."""
    return int.from_bytes(sha256(link.encode()).digest()[:4]) % workers


def share_out(config: NodeConfig, workers: int) -> list[NodeConfig]:
    """Each worker's configuration: the whole node's, but for the links of the others."""
    owners = {end: worker_of(link_name(config.name, end.peer), workers) for end in config.links}
    return [
        replace(config, links=tuple(end for end, owner in owners.items() if owner == worker))
        for worker in range(workers)
    ]
