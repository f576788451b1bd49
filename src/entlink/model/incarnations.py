"""A part that changes hosts gets a new incarnation, and its neighbours shut the old one out.

docs/recovery.md#moving-a-node has the rules.
"""

from typing import NamedTuple

from msgspec import Struct


class Incarnation(Struct, frozen=True):
    """One stay of a node, station or device on a host."""

    number: int = 0
    """It grows with each move."""
    part: str = ""


class Parties(NamedTuple):
    """The two ends of a channel, as one of them has them in its network file."""

    own: Incarnation = Incarnation()
    other: Incarnation = Incarnation()


UNMOVED = Parties()


class LinkParties(Struct, frozen=True):
    """The parts of a link, as one of its nodes has them in its network file."""

    own: Incarnation = Incarnation()
    peer: Incarnation = Incarnation()
    station: Incarnation = Incarnation()
    device: Incarnation = Incarnation()
    are_founders: bool = True
    """Whether these two ends may serve with whatever history they have, even none."""
    revived: tuple[int, int] | None = None
    """The incarnations that this end and its peer count as, if one has returned to its disk."""
    lost_hosts: tuple[str, ...] = ()
    """The hosts from which the ends were taken over."""
    is_new_here: bool = False
    """Whether this process is the only one that this end has had since the link was made."""
    are_first_ends: bool = True
    """Whether the link has never had other ends than these."""

    @property
    def with_peer(self) -> Parties:
        return Parties(self.own, self.peer)

    @property
    def with_station(self) -> Parties:
        return Parties(self.own, self.station)

    @property
    def with_device(self) -> Parties:
        return Parties(self.own, self.device)


class Replaced(Exception):
    """This process has a successor, and must stop without another word."""

    def __init__(self, part: str, successor: int) -> None:
        super().__init__(f"{part} has been replaced by its incarnation {successor}")
        self.successor = successor


def why_it_waits(link: str, lost_hosts: tuple[str, ...]) -> str:
    """Only a node that was taken over returns to its former disk by itself."""
    if lost_hosts:
        return (
            "neither end is sure to have its whole history after a take-over: "
            f"if {' and '.join(lost_hosts)} can come back, wait for that, which loses nothing. "
            f"As a last resort, `entlink vouch {link}` gives up the orders on the lost disks"
        )
    return (
        "neither end is sure to have its whole history after a move: "
        f"see that its former hosts stay off, and run `entlink vouch {link}`, "
        "which gives up any orders that only they have"
    )
