"""Faults that strike a whole host: which host, what the audit is told, and what is reported."""

from collections.abc import Iterable, Iterator, Mapping
from itertools import combinations

from msgspec import Struct

from entlink.lab.audit import records
from entlink.lab.bench.errors import BenchError
from entlink.runtime.config.network import Network
from entlink.runtime.faults import EVERYTHING, Fault

_AS_FAULTS_OF_PARTS = {
    "kill_host": ("power_cut", "power_cut_station"),
    "lose_host": ("wipe", "move_station"),
    "pause_host": ("pause", "pause_station"),
    "cut_host": ("cut", "cut"),
}
"""What each is to a node, and to a station, that is not taken over."""
HOST_ACTIONS = frozenset(_AS_FAULTS_OF_PARTS)
DEFAULT_HOSTS = 8
MAX_HOSTS = 32


class Hosting(Struct, frozen=True):
    """How many hosts a replay on one machine has."""

    working: int = DEFAULT_HOSTS
    spare: int = 1

    @property
    def addresses(self) -> list[str]:
        return [f"127.0.1.{number + 1}" for number in range(self.working)]

    @property
    def spares(self) -> list[str]:
        return [f"127.0.2.{number + 1}" for number in range(self.spare)]


class HostOutage(Struct):
    """Times run from the fault's start."""

    at_s: float
    action: str
    host: str
    parts: int
    moved: int = 0
    moved_after_s: float | None = None
    """Until every running host had the version that moved the last of them."""
    serving_after_s: float | None = None
    """Until all links of the hosts that took them served."""


def hosting_for(
    faults: Iterable[Fault], working: int | None = None, spare: int | None = None
) -> Hosting | None:
    if working is None and spare is None and not any(f.action in HOST_ACTIONS for f in faults):
        return None
    return Hosting(working or DEFAULT_HOSTS, 1 if spare is None else spare)


def host_strikes(faults: Iterable[Fault], network: Network) -> list[tuple[Fault, str]]:
    """Each fault with its host, which is the one on which its node starts."""
    strikes = [
        (fault, host)
        for fault in faults
        if fault.action in HOST_ACTIONS
        for host in network.hosts
        if fault.target == EVERYTHING or network.nodes[fault.target].host == host
    ]
    for (one, host), (other, others_host) in combinations(strikes, 2):
        if host == others_host and one.at_s <= other.until_s and other.at_s <= one.until_s:
            raise BenchError(
                f"{one.action} of {one.target} at {one.at_s:g} s and {other.action} of "
                f"{other.target} at {other.at_s:g} s strike one host at once"
            )
    return strikes


def audit_records(
    fault: Fault, network: Network, host: str, spell: tuple[int, int], moved_at: Mapping[str, int]
) -> Iterator[records.Fault]:
    """The fault of a part that is taken over ends with its move, and excuses nothing after that."""
    (since, until), (of_node, of_station) = spell, _AS_FAULTS_OF_PARTS[fault.action]
    yield records.Fault(since, until, fault.action, fault.target)  # This one excuses nothing.
    victims = [(node, node, of_node, "move") for node in network.nodes]
    victims += [
        (at.station, link, of_station, "move_station") for link, at in network.links.items()
    ]
    parts = network.parts
    for part, target, if_it_stays, if_it_moves in victims:
        if part in moved_at:
            yield records.Fault(since, moved_at[part], if_it_moves, target)
        elif parts[part].host == host:
            yield records.Fault(since, until, if_it_stays, target)
