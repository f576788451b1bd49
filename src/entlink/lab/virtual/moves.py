"""Moves virtual nodes and stations to other hosts, and plays the operator who vouches for links.

A move starts a new process. The former one keeps its disk and its old files, and runs on until a
neighbour tells it to stop.
"""

from collections.abc import Callable, Iterable, Iterator
from itertools import product

from msgspec.structs import replace

from entlink.lab.virtual.application import ApplicationProcess
from entlink.lab.virtual.loop import VirtualLoop
from entlink.lab.virtual.network import VirtualNetwork
from entlink.lab.virtual.node import NodeProcess
from entlink.lab.virtual.placement import Placement
from entlink.lab.virtual.station import StationProcess
from entlink.link.end import End
from entlink.link.history.replica import SERVING
from entlink.model.config import Address
from entlink.model.incarnations import LinkParties
from entlink.model.names import ends_of, links_at
from entlink.model.time import MS

_WATCH_EVERY_NS = 50 * MS

Movable = NodeProcess | StationProcess


class Moves:
    """A `name` is a node's, or a link's for its station."""

    def __init__(
        self,
        loop: VirtualLoop,
        network: VirtualNetwork,
        nodes: dict[str, NodeProcess],
        stations: dict[str, StationProcess],
        clients: Iterable[ApplicationProcess],
    ) -> None:
        """`nodes` and `stations` always hold the latest incarnations."""
        self.placement = Placement()
        self.former: dict[str, list[Movable]] = {}
        """The processes that have been replaced, oldest first."""
        self.served_twice: set[str] = set()
        """The links that two pairs of processes were seen to serve at once."""
        self.on_waiting: Callable[[str], object] | None = None
        """It is called with each link that is seen to wait for the operator."""
        self._loop = loop
        self._network = network
        self._nodes = nodes
        self._stations = stations
        self._clients = list(clients)

    def current(self, name: str) -> Movable:
        return self._nodes.get(name) or self._stations[name]

    def move(self, name: str, *, back: int = 0) -> Movable:
        """Make the next incarnation, which the caller starts. No other process hears of it yet.

        With `back` it goes to the host that the part left so many moves ago, and to the disk there.
        """
        if not self.former:
            self._loop.call_in(_WATCH_EVERY_NS, self._watch)
        old, former = self.current(name), self.former.setdefault(name, [])
        part = name if isinstance(old, NodeProcess) else old.config.parties[0].own.part
        stays = self.placement.stays.get(part) or (self._network.address_of(old),)
        address: Address = f"{part}.{len(stays)}", 1
        left = former[-back] if back and former else None
        if left:
            left.kill()
            address = stays[-1 - back]
        former.append(old)
        self.placement = replace(
            self.placement, stays=self.placement.stays | {part: (*stays, address)}
        )
        new: Movable
        if isinstance(old, NodeProcess):
            new = self._nodes[name] = old.successor(left if isinstance(left, NodeProcess) else None)
        else:
            assert not isinstance(left, NodeProcess)
            new = self._stations[name] = old.successor(left)
        new.placement = self.placement
        self._network.bind(address, new)
        return new

    def neighbours(self, name: str) -> list[str]:
        """The nodes and stations that share a channel with this one."""
        if name in self._stations:
            return list(ends_of(name))
        links = links_at(name, self._stations)
        return [*(end for link in links for end in ends_of(link) if end != name), *links]

    def clients(self, node: str) -> list[ApplicationProcess]:
        return [client for client in self._clients if client.credential.node == node]

    def reload(self, name: str) -> None:
        """Give the latest incarnation of this part the latest files."""
        process = self.current(name)
        process.placement = self.placement
        process.reload_placement()

    def redirect(self, client: ApplicationProcess) -> None:
        """Give a client the credential that leads to its node's latest incarnation."""
        client.follow(self._nodes[client.credential.node])

    def vouch(self, link: str) -> None:
        """The operator keeps their word, and so first switches off the ends' former processes."""
        founders = {link: self.placement.counted_ends(link)}
        self.placement = replace(self.placement, founders=self.placement.founders | founders)
        for node in ends_of(link):
            for process in self.former.get(node, ()):
                process.kill()
            self.reload(node)

    def _watch(self) -> None:
        for link in self._stations:
            leads, followers = (list(self._ends(link, node)) for node in ends_of(link))
            if sum(_serve_together(*ends) for ends in product(leads, followers)) > 1:
                self.served_twice.add(link)
            present = self.placement.incarnations_of_ends(link)
            if self.on_waiting and any(
                end.replica.awaits_operator and _numbers(end.config.parties) == present
                for end in leads
            ):
                self.on_waiting(link)
        self._loop.call_in(_WATCH_EVERY_NS, self._watch)

    def _ends(self, link: str, node: str) -> Iterator[End]:
        for process in (*self.former.get(node, ()), self._nodes[node]):
            assert isinstance(process, NodeProcess)
            yield from (found.end for core in process.cores if (found := core.links.get(link)))


def _serve_together(lead: End, follower: End) -> bool:
    are_partners = _numbers(lead.config.parties) == _numbers(follower.config.parties)[::-1]
    return are_partners and all(
        end.replica.state is SERVING and not end.config.is_removed for end in (lead, follower)
    )


def _numbers(parties: LinkParties) -> tuple[int, int]:
    return parties.own.number, parties.peer.number
