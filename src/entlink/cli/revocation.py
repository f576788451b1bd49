"""Brings a revocation to the nodes themselves, wherever etcd does not bring it to their hosts."""

import asyncio
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import aclosing, suppress

from entlink.cli.errors import CommandError
from entlink.cli.reload import MAX_NAMED, POLL_S, announce
from entlink.monitor.hosts import views
from entlink.monitor.probe import NoAnswer, NodeProbe, ask_each
from entlink.runtime.config import publishing
from entlink.runtime.config.board import Board
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.runtime.config.network_file import peek_network
from entlink.runtime.config.vault import readable_keyrings
from entlink.runtime.errors import NetworkError, first_of

HEARD_WITHIN_S = 1.0
"""A host that follows etcd takes a version on sooner."""
ANSWER_WITHIN_S = 5.0
_AT_ONCE = 128

Digests = Mapping[str, Sequence[bytes]]
"""Of tokens, by node."""


def tokens_of(layout: Layout, app: str, nodes: Iterable[str]) -> Digests:
    """None if a name is wrong, which the edit will say."""
    with suppress(NetworkError):
        keyrings = readable_keyrings(layout, peek_network(layout).nodes_with(app, nodes))
        return {node: each.token_digests.get(app, ()) for node, each in keyrings.items()}
    return {}


def revoke(
    layout: Layout, edit: Callable[[], list[str]], digests: Digests, *, only_tokens: bool = True
) -> None:
    """Make an edit that revokes these tokens, and fail unless they are dead on every host.

    If it revokes `only_tokens`, the nodes hear of them even if etcd refuses it.
    """
    if not (digests and publishing.is_draft(layout, network := peek_network(layout))):
        announce(layout, edit())
        return
    try:
        changed = edit()
        behind = _hosts_behind(layout, network := peek_network(layout), HEARD_WITHIN_S)
    except NetworkError as error:
        if not only_tokens:
            raise
        silent = _tell(layout, network, digests, network.hosts)
        raise CommandError(
            f"{error}. "
            + (_warning(silent) if silent else "But each node has been told, and refuses the token")
            + ". Run this again once that is mended"
        ) from None
    silent = _tell(layout, network, digests, behind)
    if told := behind - silent:
        print(f"The nodes on {_some(told)} have been told directly, and refuse the token.")
    announce(layout, changed, excused=told if only_tokens else ())
    if silent := silent & _hosts_behind(layout, network, 0):
        raise CommandError(f"{_warning(silent)}, until it reaches etcd or gets an export")


def _hosts_behind(layout: Layout, network: Network, patience_s: float) -> set[str]:
    """Those that may run without this version. One that was stopped asks before it starts."""
    board, deadline_s = Board(layout, network), time.monotonic() + patience_s
    while True:
        hosts = (host for host in views(network, board.notices()) if host.state in ("up", "lost"))
        behind = {h.name: h.state for h in hosts if (h.version or 0) < network.revision.number}
        if "up" not in behind.values() or time.monotonic() >= deadline_s:
            return set(behind)
        time.sleep(5 * POLL_S)


def _tell(layout: Layout, network: Network, digests: Digests, hosts: Iterable[str]) -> set[str]:
    """Returns those of the `hosts` on which a node has not confirmed it."""
    hosts, places = set(hosts), asyncio.Semaphore(_AT_ONCE)

    async def tell(probe: NodeProbe) -> NoAnswer | None:
        async with places, aclosing(probe):
            return await probe.revoke(digests[probe.node])

    nodes = [name for name, at in network.nodes.items() if digests.get(name) and at.host in hosts]
    silences = asyncio.run(ask_each(layout, nodes, tell, ANSWER_WITHIN_S))
    return {network.nodes[node].host for node, silence in silences.items() if silence}


def _warning(hosts: set[str]) -> str:
    return f"The token may still work on {_some(hosts)}, where a node has not confirmed its end"


def _some(hosts: set[str]) -> str:
    return first_of(sorted(hosts), MAX_NAMED, " hosts")
