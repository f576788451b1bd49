"""What one node, station or device needs to know about the network."""

from typing import Literal, NamedTuple

from msgspec import Struct

from entlink.model.incarnations import UNMOVED, LinkParties, Parties
from entlink.model.names import link_name
from entlink.model.orders import Limits
from entlink.model.physics import Calibration
from entlink.model.processor import ProcessorSettings

Address = tuple[str, int]

History = Literal["away", "interrupted", "catching_up", "merged", "whole"]
"""How far an end has caught up with its peer. The peer is not heard in the first two.

It is `whole` only from a peer that was running and could send everything. If it is just `merged`,
a disk that has been replaced may know more.
"""

DEFAULT_RESERVE = 0.25

_NOWHERE = "", 0
_NO_HARDWARE = Calibration(1, 1, km=0, attempt_hz=1, success_prob=1, fidelity=0.75, decay_ms=1)


def is_drained(drains: int) -> bool:
    """Whether a link is out of service, after so many drains and their reversals."""
    return drains % 2 == 1


class LinkEnd(Struct, frozen=True):
    """A link as one of its nodes sees it."""

    peer: str
    calibration: Calibration
    peer_address: Address
    station_address: Address
    peer_secrets: tuple[bytes, ...]
    """Shared with the peer. The first is used and all are accepted, so that they can rotate."""
    station_secrets: tuple[bytes, ...]
    device_address: Address
    device_secrets: tuple[bytes, ...]
    """Both are the station's if its process also simulates the device."""
    device_is_local: bool = False
    """Simulated on the node's own machine, a device has a command as soon as it has been sent."""
    removals: int = 0
    """How often the link has been removed. No order outlives a change of this."""
    parties: LinkParties = LinkParties()
    drains: int = 0
    """How often an operator has drained the link, or has undone that."""

    @classmethod
    def removed(
        cls, peer: str, removals: int, address: Address = _NOWHERE, secrets: tuple[bytes, ...] = ()
    ) -> "LinkEnd":
        """It has no hardware, and no secrets either if its peer has left the network."""
        return cls(peer, _NO_HARDWARE, address, _NOWHERE, secrets, (), _NOWHERE, (), True, removals)

    @property
    def is_removed(self) -> bool:
        return not self.station_secrets

    @property
    def is_peer_gone(self) -> bool:
        return not self.peer_secrets


ABOVE_GENERATIONS = 1 << 32
"""An application from before 0.6.0 has IDs below this."""


def shown_id(app_id: int) -> int:
    """Bills show 0 for an application from before 0.6.0, which can have several IDs."""
    return app_id if app_id >= ABOVE_GENERATIONS else 0


class ApplicationConfig(Struct, frozen=True):
    token_digests: tuple[bytes, ...]
    """SHA-256 of each token that is accepted."""
    weight: float = 1.0
    operator: bool = False
    id: int = 0
    """Its ID, which its new orders carry. No other application of that name has it."""
    first_id: int = 0
    """The lowest that its orders have. It differs only for an application from before 0.6.0."""
    limits: Limits | None = None

    def owns(self, id: int) -> bool:
        return self.first_id <= id <= self.id

    @property
    def usable_weight(self) -> float:
        """Beyond these bounds no share would differ, and sums of weights would lose the others."""
        return min(max(self.weight, 1e-7), 1e7)


class RecorderConfig(Struct, frozen=True):
    """A recorder as a node sees it."""

    store: str
    """Several recorders may share one."""
    token_digests: tuple[bytes, ...] = ()
    """SHA-256 of each token that is accepted. Without any, its store is just absent."""
    is_to_come: bool = False
    """Whether the network has yet to get it."""


class ProcessorEnd(Struct, frozen=True):
    """A processor as its node sees it."""

    address: Address
    secrets: tuple[bytes, ...]
    settings: ProcessorSettings
    links: frozenset[str]
    """The devices of these links can move halves to it."""
    parties: Parties = UNMOVED


class ServedNode(NamedTuple):
    """A node as its processor sees it."""

    address: Address
    secrets: tuple[bytes, ...]
    parties: Parties = UNMOVED


class Start(NamedTuple):
    follows_clean_stop: bool = False
    unplanned: int = 0
    """How many of the node's starts have followed no clean stop, with this one."""
    is_first: bool = False
    """The node has surely never run before, on any disk."""
    emptied: tuple[str, ...] = ()
    """The links that it had when it last found its disk empty, although it had run before."""


class NodeConfig(Struct, frozen=True):
    name: str
    links: tuple[LinkEnd, ...]
    applications: dict[str, ApplicationConfig]
    policy: str = "entlink"
    retention_s: float = 3600
    """How long a finished order can be looked up and safely retried."""
    reserve: float = DEFAULT_RESERVE
    """The part of a link's time, qubits and queue that long bookings and holds leave free."""
    max_clients: int = 3072
    """Connections of all applications together."""
    starts_drained: bool = False
    removed_links: tuple[LinkEnd, ...] = ()
    processor: ProcessorEnd | None = None
    incarnation: int = 0
    last_application_id: int = 0
    """An application that it lacks has been removed, if its ID is no higher than this."""
    start: Start = Start()
    clock: str = ""
    """The name of the node's clock, if a client can tell that it reads the same one."""
    starts_moving: bool = False
    """It was drained for a move, which its files do not show yet."""
    recorders: dict[str, RecorderConfig] = {}
    tickets: bool = True
    """Whether the links that this node leads open ticket books."""


class StationConfig(Struct, frozen=True):
    """One link's midpoint. Each tuple has the lead's value first."""

    ends: tuple[str, str]
    calibration: Calibration
    addresses: tuple[Address, Address]
    secrets: tuple[tuple[bytes, ...], tuple[bytes, ...]]
    parties: tuple[Parties, Parties] = UNMOVED, UNMOVED
    has_moved: bool = False
    """Whether the link has had this station on another host."""
    parcel_secrets: tuple[bytes, ...] = ()
    """A simulator shares these with that of the processors."""

    @property
    def link(self) -> str:
        return link_name(*self.ends)

    @property
    def incarnation(self) -> int:
        return self.parties[0].own.number


class DeviceConfig(Struct, frozen=True):
    """One end's quantum memory, in a process of its own."""

    ends: tuple[str, str]
    calibration: Calibration
    node: str
    address: Address
    """The node's."""
    secrets: tuple[bytes, ...]
    parties: Parties = UNMOVED

    @property
    def link(self) -> str:
        return link_name(*self.ends)
