"""Keeps a link's nodes in place until two of its earlier hosts have heard of a new standby.

A link's hosts are those that run its nodes or stand by for them. One that starts without etcd asks
the others that its version names. If its folder is a restored one, one of them must know better.
"""

from collections import defaultdict
from collections.abc import Collection

from entlink.model.names import ends_of
from entlink.runtime.config.board import Notices, Untold
from entlink.runtime.config.network import Network


def awaited_hosts(network: Network, notices: Notices, parts: Collection[str]) -> list[str]:
    """Some hosts, of which one must hear of a new standby before all these parts may move."""
    concerned = (each for each in notices.untold if not {*each.nodes}.isdisjoint(parts))
    return next(filter(None, (_awaited(network, notices, each) for each in concerned)), [])


def untold_after(before: Network, after: Network, notices: Notices) -> list[Untold]:
    """What is untold once this edit is made. A node that the operator moves waits no longer."""
    earlier = (each for each in notices.untold if _awaited(after, notices, each))
    needs = {(each.hosts, node): each.version for each in earlier for node in each.nodes}
    for link in before.links.keys() & after.links.keys():
        if (hosts := _hosts_of(before, link)) != _hosts_of(after, link):
            needs |= {(hosts, end): after.revision.number for end in ends_of(link)}
    grouped = defaultdict[tuple[tuple[str, ...], int], list[str]](list)
    for (hosts, node), version in sorted(needs.items()):
        old, new = before.nodes.get(node), after.nodes.get(node)
        if old and new and old.host == new.host:
            grouped[hosts, version].append(node)
    return [Untold(hosts, version, tuple(nodes)) for (hosts, version), nodes in grouped.items()]


def _hosts_of(network: Network, link: str) -> tuple[str, ...]:
    return tuple(sorted({host for end in ends_of(link) for host in network.nodes[end].hosts}))


def _awaited(network: Network, notices: Notices, untold: Untold) -> list[str]:
    """Nobody waits for a host that the operator has taken out of the network."""
    reports = notices.reports
    known = reports.keys() & untold.hosts
    told = {host for host in known if reports[host].revision.number >= untold.version}
    return [] if len(told) >= 2 else sorted(network.hosts.keys() & {*untold.hosts} - told)
