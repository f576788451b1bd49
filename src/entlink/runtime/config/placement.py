"""Chooses a host for each node, so that a link's two copies are on two machines.

This is graph colouring. A greedy pass places the most constrained node first, a local search parts
the neighbours that it left together, and a last pass evens the hosts out. Keeping neighbours apart
comes before balance. journal/placement.md compares the passes.
"""

import heapq
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from random import Random

from entlink.model.names import ends_of
from entlink.runtime.config import addresses
from entlink.runtime.config.network import Network

_SEARCH_STEPS_A_NODE = 100
_LEAST_SEARCH_STEPS = 50_000
_RANDOM_STEP_CHANCE = 0.1
"""Without some random steps, the search stays in the first dead end that it finds."""


def place(
    links: Iterable[str], hosts: Sequence[str], fixed: Mapping[str, str] | None = None
) -> dict[str, str]:
    """Return one of `hosts` for each end of `links` that `fixed` does not already place.

    The same arguments always give the same result. With nothing fixed, the hosts are first used
    in their given order, by the nodes in the order of their names.
    """
    hosts = list(dict.fromkeys(hosts))
    colouring = _Colouring(links, hosts, fixed or {})
    colouring.place_greedily()
    if len(hosts) > 1:
        colouring.part_neighbours()
        colouring.balance()
    placed = {node: colouring.host_of[node] for node in colouring.free}
    if fixed:
        return placed
    renamed = dict(zip(dict.fromkeys(placed.values()), hosts, strict=False))
    return {node: renamed[host] for node, host in placed.items()}


def exposed_links(network: Network) -> list[str]:
    """The links whose history the loss of one machine would destroy.

    A network on a single loopback address is a trial, and has none.
    """
    machines = {name: addresses.machine(node.host) for name, node in network.nodes.items()}
    distinct = set(machines.values())
    if len(distinct) == 1 and addresses.is_loopback(min(distinct)):
        return []
    return sorted(link for link in network.links if len({*map(machines.get, ends_of(link))}) == 1)


class _Colouring:
    def __init__(self, links: Iterable[str], hosts: list[str], fixed: Mapping[str, str]) -> None:
        self._hosts = hosts
        self._neighbours: dict[str, list[str]] = {node: [] for node in fixed}
        for lead, follower in map(ends_of, sorted(links)):
            self._neighbours.setdefault(lead, []).append(follower)
            self._neighbours.setdefault(follower, []).append(lead)
        self.free = dict.fromkeys(sorted(self._neighbours.keys() - fixed.keys()))
        """The nodes that are to be placed, in the order of their names."""
        self.host_of: dict[str, str] = {}
        self._load: Counter[str] = Counter()
        self._neighbours_on = {node: Counter[str]() for node in self._neighbours}
        """For each node, how many of its neighbours each host has."""
        self._exposed = 0
        for node, host in fixed.items():
            self._put(node, host)

    def place_greedily(self) -> None:
        """The node whose neighbours are on most hosts goes next, as in Brélaz's DSATUR."""
        queue = sorted(map(self._urgency, self.free))
        while queue:
            *_, node = heapq.heappop(queue)
            if node not in self.host_of:
                self._put(node, self._best_host(node, self._hosts))
                for neighbour in self._neighbours[node]:
                    if neighbour not in self.host_of:
                        heapq.heappush(queue, self._urgency(neighbour))

    def part_neighbours(self) -> None:
        """Move nodes away from their neighbours, and keep the best placement that is seen."""
        rng, best, fewest = Random(0), dict(self.host_of), self._exposed
        suspects = [node for node in self.free if self._is_exposed(node)]
        for _ in range(max(_SEARCH_STEPS_A_NODE * len(self.free), _LEAST_SEARCH_STEPS)):
            if (node := self._draw_exposed(rng, suspects)) is None:
                break
            counts = self._neighbours_on[node]
            hosts = rng.sample(self._hosts, len(self._hosts))
            is_random = rng.random() < _RANDOM_STEP_CHANCE
            host = hosts[0] if is_random else min(hosts, key=counts.__getitem__)
            self._put(node, host)
            suspects += [
                other
                for other in self._neighbours[node]
                if other in self.free and self.host_of[other] == host and other not in suspects
            ]
            if self._exposed < fewest:
                best, fewest = dict(self.host_of), self._exposed
        for node in self.free:
            self._put(node, best[node])

    def balance(self) -> None:
        """Move nodes to emptier hosts, where that exposes no more links."""
        has_moved = True
        while has_moved:
            has_moved = False
            for node in self.free:
                here, counts = self.host_of[node], self._neighbours_on[node]
                emptier = [
                    host
                    for host in self._hosts
                    if self._load[host] + 1 < self._load[here] and counts[host] <= counts[here]
                ]
                if emptier:
                    self._put(node, self._best_host(node, emptier))
                    has_moved = True

    def _urgency(self, node: str) -> tuple[int, int, str]:
        return -len(self._neighbours_on[node]), -len(self._neighbours[node]), node

    def _best_host(self, node: str, hosts: list[str]) -> str:
        counts = self._neighbours_on[node]
        return min(hosts, key=lambda host: (counts[host], self._load[host]))

    def _is_exposed(self, node: str) -> bool:
        return self._neighbours_on[node][self.host_of[node]] > 0

    def _draw_exposed(self, rng: Random, suspects: list[str]) -> str | None:
        """`suspects` has every exposed node, and loses the others as they are drawn."""
        while suspects:
            index = rng.randrange(len(suspects))
            if self._is_exposed(suspects[index]):
                return suspects[index]
            del suspects[index]
        return None

    def _put(self, node: str, host: str) -> None:
        former, counts = self.host_of.get(node), self._neighbours_on[node]
        if former == host:
            return
        self.host_of[node] = host
        self._count(node, host, 1)
        self._exposed += counts[host]
        if former is not None:
            self._count(node, former, -1)
            self._exposed -= counts[former]

    def _count(self, node: str, host: str, change: int) -> None:
        self._load[host] += change
        for neighbour in self._neighbours[node]:
            self._neighbours_on[neighbour][host] += change
