"""What one version of a virtual network's file says about where its parts are."""

from msgspec import Struct
from msgspec.structs import replace

from entlink.model.config import Address, LinkEnd, NodeConfig, StationConfig
from entlink.model.incarnations import Incarnation, LinkParties, Parties
from entlink.model.names import ends_of, link_name


class Placement(Struct, frozen=True):
    """It is laid over a process's own configuration, which other faults change."""

    stays: dict[str, tuple[Address, ...]] = {}
    """For each part that has moved, the address of each of its incarnations."""
    founders: dict[str, tuple[int, int]] = {}
    """For each link that the operator has vouched for."""
    first_ends: dict[str, tuple[int, int]] = {}
    """For each link that was made after one of its nodes had moved."""
    revived: dict[str, dict[str, int]] = {}
    """By node and link, the incarnation that a node counts as after its return."""

    def incarnation(self, part: str) -> Incarnation:
        return Incarnation(len(self.stays[part]) - 1 if part in self.stays else 0, part)

    def incarnations_of_ends(self, link: str) -> tuple[int, int]:
        lead, follower = ends_of(link)
        return self.incarnation(lead).number, self.incarnation(follower).number

    def counted(self, link: str, node: str) -> int:
        return self.revived.get(node, {}).get(link, self.incarnation(node).number)

    def counted_ends(self, link: str) -> tuple[int, int]:
        lead, follower = ends_of(link)
        return self.counted(link, lead), self.counted(link, follower)

    def former_addresses(self, address: Address) -> list[Address]:
        """Where the part that is now at `address` has been."""
        stays = next((each for each in self.stays.values() if each[-1] == address), ())
        return [former for former in dict.fromkeys(stays) if former != address]

    def of_node(self, config: NodeConfig) -> NodeConfig:
        if not self.stays:
            return config
        links = tuple(self._of_end(config.name, end) for end in config.links)
        removed = tuple(self._of_end(config.name, end) for end in config.removed_links)
        return replace(config, links=links, removed_links=removed)

    def of_station(self, config: StationConfig) -> StationConfig:
        own, (lead, follower) = self.incarnation(config.parties[0].own.part), config.ends
        parties = Parties(own, self.incarnation(lead)), Parties(own, self.incarnation(follower))
        addresses = tuple(map(self._address, config.ends, config.addresses))
        return replace(config, addresses=addresses, parties=parties, has_moved=own.number > 0)

    def _of_end(self, node: str, end: LinkEnd) -> LinkEnd:
        link, station = link_name(node, end.peer), self.incarnation(end.parties.station.part)
        are_founders = self.founders.get(link, (0, 0)) == self.counted_ends(link)
        ends = self.incarnation(node), self.incarnation(end.peer)
        counted = self.counted(link, node), self.counted(link, end.peer)
        revived = None if counted == (ends[0].number, ends[1].number) else counted
        are_first = self.first_ends.get(link, (0, 0)) == self.counted_ends(link)
        return replace(
            end,
            peer_address=self._address(end.peer, end.peer_address),
            station_address=self._address(station.part, end.station_address),
            device_address=self._address(station.part, end.device_address),
            parties=LinkParties(
                *ends, station, station, are_founders, revived, are_first_ends=are_first
            ),
        )

    def _address(self, part: str, first: Address) -> Address:
        return self.stays[part][-1] if part in self.stays else first
