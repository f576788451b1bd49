"""An operator's wish, in etcd, that some of one host's parts go to their standbys.

The command only writes it and watches. That host's warden carries it out, and adds the version
only if the wish is still as the warden has claimed it. So any change of the wish fences a write
that etcd has held up.
"""

from msgspec import Struct

from entlink.runtime.config.network import Arrival, Network
from entlink.runtime.errors import NetworkError

WITHDRAWN = "the wish was withdrawn"
BEAT_EVERY_S = 1.0
_KEPT_FOR_S, _LONGEST_S = 600, 86_400
_WAITS = 10


class Move(Struct, frozen=True, omit_defaults=True):
    id: str
    host: str
    parts: dict[str, int]
    """Each has the incarnation that is to leave, so the wish can never move a successor."""
    drained: list[str]
    """These nodes are drained first."""
    timeout_s: float
    is_forced: bool = False
    is_return: bool = False
    """A warden sends these nodes back by itself, and writes the wish only as a fence."""
    claim: str = ""
    """It names the warden's process that works on the wish."""
    may_be_written: bool = False
    """Whether a warden may have sent etcd the version."""
    is_over: bool = False
    why: str = ""
    """Why it was given up. If `is_made` says so, the version has reached etcd even so."""
    left: list[str] = []
    """What force has left behind."""
    stayers: dict[str, int] = {}
    """These recorders have the bills of one that moves, so they must keep these incarnations."""
    to: dict[str, str] = {}
    """The standby of each part that is not to go to its first."""
    beats: int = 0
    """The command raises this while the wish is unclaimed, to show that it still stands."""

    @property
    def lasts_s(self) -> int:
        """etcd forgets it then, so that a host which returns much later moves nothing."""
        return int(min(_KEPT_FOR_S + _WAITS * self.timeout_s * (not self.is_over), _LONGEST_S))

    def destinations(self, network: Network) -> dict[str, str]:
        parts = network.parts
        hosts = {name: self.to.get(name, parts[name].standby) for name in self.parts}
        for name, host in hosts.items():
            if host not in parts[name].standbys:
                raise NetworkError(f"{host} is no longer a standby of {name}")
        return hosts

    def departed(self, network: Network) -> list[str]:
        """The parts that have left, by this wish or otherwise."""
        return [part for part, was in self.parts.items() if network.incarnation(part).number != was]

    def is_made(self, network: Network) -> bool:
        taken = (network.arrivals.get(part, Arrival()).taken_from for part in self.parts)
        return self.may_be_written and self.departed(network) == [*self.parts] and not any(taken)
