"""A network: what runs where. It holds no secrets, and every machine has a copy."""

import math
import os
import re
from collections.abc import Callable, Iterable
from functools import lru_cache, partial
from typing import Annotated, Any
from urllib.parse import urlsplit

from msgspec import UNSET, Meta, Struct, UnsetType

from entlink.model.config import DEFAULT_RESERVE
from entlink.model.incarnations import Incarnation
from entlink.model.names import NAME_PATTERN, ends_of, link_name
from entlink.model.orders import Limits
from entlink.model.physics import Calibration
from entlink.model.processor import DEFAULT_PROCESSOR, ProcessorSettings
from entlink.model.time import in_words
from entlink.policy import policies
from entlink.runtime.config import files
from entlink.runtime.config.addresses import (
    Endpoint,
    family_of,
    is_host,
    is_loopback,
    needs_interface,
)
from entlink.runtime.config.layout import Hold
from entlink.runtime.errors import NetworkError, listed

OPERATOR = "operator"
"""The application that every node has for its operator."""
STATION_PREFIX = "station."
DEVICE_PREFIX = "device."
PROCESSOR_PREFIX = "processor."
RECORDER_PREFIX = "recorder."
"""No node's name has a dot."""
DEFAULT_DRIVER = "simulator"
MAX_WORKERS = 32
UNREADY_STATES = ("down", "catching_up")
"""A link in any other state considers orders."""

_ANCESTORS_NAMED = 63

Count = Annotated[int, Meta(ge=0, le=1 << 31)]


class ApplicationEntry(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    weight: Annotated[float, Meta(gt=0)] = 1.0
    operator: bool = False
    since: Count = 0
    """With take-over, it is the version of the file that gave the application its token."""


class LimitsEntry(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    max_share: Annotated[float, Meta(gt=0, le=1)] | None = None
    max_duration_s: Annotated[float, Meta(gt=0, le=1e15)] | None = None

    def __str__(self) -> str:
        share = self.max_share and f"share {self.max_share:g}"
        duration = self.max_duration_s and f"duration {in_words(1000 * self.max_duration_s)}"
        return ", ".join(each for each in (share, duration) if each)

    @property
    def limits(self) -> Limits:
        return Limits(self.max_share or 1.0, 1000 * (self.max_duration_s or math.inf))


class PartEntry(Endpoint, kw_only=True, omit_defaults=True):
    standby: str = ""
    """The host that takes the part over if its own is lost. The two then change places."""
    further_standbys: tuple[str, ...] = ()
    """Each counts only while those before it are lost too."""

    @property
    def standbys(self) -> list[str]:
        return [self.standby, *self.further_standbys] if self.standby else []

    @property
    def hosts(self) -> list[str]:
        """The hosts that hold its secrets."""
        return [self.host, *self.standbys]

    def set_standbys(self, hosts: Iterable[str]) -> None:
        self.standby, *further = [*hosts] or [""]
        self.further_standbys = tuple(further)

    def put_first(self, standby: str) -> None:
        """A host that is new to the part replaces its first standby."""
        kept = self.standbys if standby in self.standbys else self.further_standbys
        self.set_standbys(dict.fromkeys([standby, *kept]))


class NodeEntry(PartEntry, omit_defaults=True):
    tls: bool
    applications: dict[str, ApplicationEntry]
    workers: int | None = None
    """Ignored. A stored file may have it."""
    processor: ProcessorSettings = DEFAULT_PROCESSOR
    processor_part: str = ""
    """Without one, its processor is simulated."""
    processes: Annotated[int, Meta(ge=1, le=MAX_WORKERS)] | None = None
    """How many workers it has. Without a number, it chooses one at each start."""


class HardwareEntry(PartEntry, omit_defaults=True):
    """A station's process, a device's or a processor's."""

    driver: str = DEFAULT_DRIVER
    options: dict[str, Any] = {}  # noqa: RUF012 (msgspec copies defaults)
    """For the driver."""


class RecorderEntry(PartEntry, omit_defaults=True):
    database: str = ""
    """Its URL without secrets. Without one, the recorder has a SQLite file of its own."""
    max_gb: Annotated[float, Meta(gt=0, le=1e6)] | None = None
    """The store's bound, if it is not the default."""
    stores_left_on: tuple[str, ...] = ()
    """Its standbys from which it has been taken over, and whose stores it has yet to go back to."""

    def note_arrival(self) -> None:
        waiting = {*self.standbys} - {self.host}
        self.stores_left_on = tuple(filter(waiting.__contains__, self.stores_left_on))


class LinkEntry(Struct, omit_defaults=True, forbid_unknown_fields=True):
    station: str
    calibration: Calibration
    devices: dict[str, str] = {}
    """By node. Without them, the station's driver plays both devices too."""
    founders: tuple[Count, Count] = (0, 0)
    """The incarnations of its lead and its follower that may serve with any history, even none."""
    first_ends: tuple[Count, Count] = (0, 0)
    """The founders that it had when it was first made. Their disks began empty."""
    station_since: Count = 0
    """The incarnation that its station had when it got this link."""
    since: Count = 0
    """With take-over, it is the version of the file that gave the link its secrets."""


class Takeover(Struct, frozen=True, forbid_unknown_fields=True):
    etcd: Annotated[tuple[str, ...], Meta(min_length=1)]
    """The URLs of its members."""
    lease_s: Annotated[int, Meta(ge=2, le=3600)] = 2
    """A host that is silent for this long counts as lost."""
    rest_s: Annotated[int, Meta(ge=2, le=86_400)] = 60
    """A part stays where it is for this long after a take-over, or a clean stop of its host."""


class HostEntry(Struct, omit_defaults=True, forbid_unknown_fields=True):
    port: Annotated[int, Meta(ge=1, le=65535)]
    """The UDP port at which the host answers probes."""
    is_spare: bool = False
    """Whether new parts get this host as their standby."""
    capacity: Count | None = None
    """A take-over leaves it with at most so many nodes."""
    secrets: str = ""
    """The fingerprint of the secrets that it should have."""


class FormerDisk(Struct, frozen=True, forbid_unknown_fields=True):
    """The last disk on which a node can have served a link."""

    host: str
    incarnation: Count


class Arrival(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """How a node came to its present host, if no operator moved it there."""

    taken_from: str = ""
    """The host that was lost. Without one, the node has returned to that host."""
    holds: tuple[Hold, ...] = ()
    revived: dict[str, Count] = {}
    """The earlier incarnation that it counts as on each link whose disk it has come back to."""
    revived_before: dict[str, Count] = {}
    """The same for the incarnation that was taken over."""
    unserved: dict[str, FormerDisk] = {}
    """The links on which it came to a peer without the history. Only a vouch lets it serve one."""


class Revision(Struct, frozen=True, forbid_unknown_fields=True):
    """The place of one version of the file in the sequence that etcd keeps."""

    number: Count = 0
    tags: str = ""
    """A random word for this version, followed by those of its latest ancestors."""

    def next(self) -> "Revision":
        tags = os.urandom(4).hex(), *self.tags.split()[:_ANCESTORS_NAMED]
        return Revision(self.number + 1, " ".join(tags))

    def without_ancestors(self) -> "Revision":
        return Revision(self.number, self.tags.partition(" ")[0])

    def descends_from(self, other: "Revision") -> bool:
        """A version descends from itself. One that is too old to be named goes by its number."""
        back = self.number - other.number
        named = self.tags.split()[back : back + 1]
        return back >= 0 and named in ([], other.tags.split()[:1])


class NetworkSettings(files.Versioned, kw_only=True):
    """The small part, which every process reads whole."""

    policy: str
    retention_s: Annotated[float, Meta(gt=0)]
    stations: dict[str, HardwareEntry]
    devices: dict[str, HardwareEntry] = {}  # noqa: RUF012
    processors: dict[str, HardwareEntry] = {}  # noqa: RUF012
    recorders: dict[str, RecorderEntry] = {}  # noqa: RUF012
    reserve: Annotated[float, Meta(ge=0, le=0.9)] = DEFAULT_RESERVE
    tickets: bool | UnsetType = UNSET
    """They are on unless this is false. Unset, it leaves an earlier release's file as it was."""
    limits: dict[str, LimitsEntry] = {}  # noqa: RUF012
    """By application. They hold at every node that it has, or gets later."""
    id: str = ""
    """Tells its disks from other networks'. One from before 0.3.0 gets it at its next edit."""
    removals: dict[str, Count] = {}  # noqa: RUF012
    """How often each link has been removed. By this a node that was down, or is restored, knows."""
    drains: dict[str, Count] = {}  # noqa: RUF012
    """How often each link has been drained, or that undone. It is drained while this is odd."""
    incarnations: dict[str, Count] = {}  # noqa: RUF012
    """Of each part that has changed hosts. A number outlasts its part, as the name may return."""
    takeover: Takeover | None = None
    """The remaining fields are used only with this."""
    hosts: dict[str, HostEntry] = {}  # noqa: RUF012
    etcd_tag: str = ""
    """That of the certificates and the user with which each host should reach etcd."""
    survive: Count = 0
    """How many standbys `takeover setup` gives each part, once there are enough hosts."""
    arrivals: dict[str, Arrival] = {}  # noqa: RUF012
    revision: Revision = Revision()
    retired_keys: tuple[bytes, ...] = ()
    """The marks of the hosts' keys that a rotation has withdrawn."""
    secret_marks: dict[str, bytes] = {}  # noqa: RUF012
    """By part, the marks of all its secrets. A version that 0.4.0 has made names none."""
    sealed_secrets: dict[str, tuple[str, bytes]] = {}  # noqa: RUF012
    """By recorder, until the next edit: see first_secrets.py."""

    def incarnation(self, part: str) -> Incarnation:
        return Incarnation(self.incarnations.get(part, 0), part)

    def incarnations_of_ends(self, link: str) -> tuple[int, int]:
        """As they count for the link's history. A node that has returned may count as its past."""
        lead, follower = (
            self.arrivals.get(end, Arrival()).revived.get(link, self.incarnation(end).number)
            for end in ends_of(link)
        )
        return lead, follower

    @property
    def simulated_processors(self) -> str | None:
        """One part simulates them all. A network from before 0.4.0 may lack it."""
        return next((n for n, at in self.processors.items() if at.driver == DEFAULT_DRIVER), None)

    def owner_of_disk(self, node: str) -> str:
        return f"{self.id}/{node}" if self.id else ""


class Network(NetworkSettings, kw_only=True):
    nodes: dict[str, NodeEntry]
    links: dict[str, LinkEntry]

    @property
    def hardware(self) -> dict[str, HardwareEntry]:
        return self.stations | self.devices | self.processors

    @property
    def parts(self) -> dict[str, PartEntry]:
        return {**self.hardware, **self.nodes, **self.recorders}

    @property
    def applications(self) -> set[str]:
        return {app for node in self.nodes.values() for app in node.applications}

    @property
    def removed_links(self) -> list[str]:
        """Those whose nodes are both still there, and so can settle its orders."""
        gone = (link for link in self.removals if link not in self.links)
        return [link for link in gone if all(end in self.nodes for end in ends_of(link))]

    @property
    def wired_parts(self) -> set[str]:
        """Real hardware, and the nodes that are wired to it."""
        wired = {node for link in self.links.values() for node in link.devices}
        wired |= {name for name, node in self.nodes.items() if node.processor_part}
        return wired | {name for name, at in self.hardware.items() if at.driver != DEFAULT_DRIVER}

    def former_disk(self, node: str, link: str) -> FormerDisk | None:
        """The disk that a take-over has left behind, unless the node is to serve from its own."""
        arrival, number = self.arrivals.get(node, Arrival()), self.incarnation(node).number
        founder = self.links[link].founders[ends_of(link).index(node)] if link in self.links else 0
        if link in arrival.revived or founder == number:
            return None
        if link in arrival.unserved or not arrival.taken_from:
            return arrival.unserved.get(link)
        return FormerDisk(arrival.taken_from, arrival.revived_before.get(link, number - 1))

    def way_back(self, node: str, link: str) -> str:
        """The host of that disk, if the node can still return to it."""
        disk = self.former_disk(node, link)
        return disk.host if disk and disk.host in self.nodes[node].standbys else ""

    def lost_hosts_of(self, link: str) -> tuple[str, ...]:
        """The hosts whose return would end the link's wait. Each end needs its way back."""
        hosts = {self.way_back(end, link) for end in ends_of(link) if self.former_disk(end, link)}
        return () if "" in hosts else tuple(sorted(hosts))

    def parts_held_by(self, host: str) -> list[str]:
        """The parts whose secrets a host has: its own, and those for which it stands by."""
        return [name for name, part in self.parts.items() if host in part.hosts]

    def parts_by_holder(self) -> dict[str, list[str]]:
        """The same for every host at once."""
        held: dict[str, list[str]] = {host: [] for host in self.hosts}
        for name, part in self.parts.items():
            for host in part.hosts:
                held.setdefault(host, []).append(name)
        return held

    def parts_on(self, host: str | None) -> list[str]:
        """The parts on one host, or with None all of them. Stations come first."""
        return [name for name, endpoint in self.parts.items() if host in (None, endpoint.host)]

    def placed_on(self, host: str | None) -> list[str]:
        """The same, but a host that has no parts and is no standby is an error."""
        if not ((parts := self.parts_on(host)) or host in self.hosts):
            hosts = ", ".join(sorted({*self.hosts, *(part.host for part in self.parts.values())}))
            raise NetworkError(f"nothing is placed on {host!r}; the network's hosts are {hosts}")
        return parts

    def node(self, name: str) -> NodeEntry:
        if name not in self.nodes:
            raise NetworkError(f"the network has no node {name!r}")
        return self.nodes[name]

    def nodes_with(self, app: str, named: Iterable[str] = ()) -> list[str]:
        """The `named` nodes, which must have the application, or else all that have it."""
        for node in (named := [*dict.fromkeys(named)]):
            if app not in self.node(node).applications:
                raise NetworkError(f"{node} has no application {app!r}")
        if found := named or [name for name, at in self.nodes.items() if app in at.applications]:
            return found
        raise NetworkError(f"no node has the application {app!r}")

    def link_named(self, link: str) -> str:
        """Its name, given its ends as `a:b` in either order."""
        if (name := link_name(*ends_of(link))) not in self.links:
            raise NetworkError(f"the network has no link {link!r}")
        return name

    def part_for(self, target: str) -> str:
        """The process that runs a part, or the station of a link written `a:b` in either order."""
        if target in self.parts:
            return target
        a, _, b = target.partition(":")
        if link := self.links.get(link_name(a, b)):
            return link.station
        raise NetworkError(f"the network has no node, link or station {target!r}")


def is_hardware(part: str) -> bool:
    """Whether it is a station, a device or a processor, and so runs a driver."""
    return part.startswith((STATION_PREFIX, DEVICE_PREFIX, PROCESSOR_PREFIX))


def is_node(part: str) -> bool:
    return not (is_hardware(part) or part.startswith(RECORDER_PREFIX))


@lru_cache(maxsize=1024)
def check_name(kind: str, name: str) -> None:
    if not re.match(NAME_PATTERN, name):
        raise NetworkError(f"{kind} name {name!r} is not 1 to 64 letters, digits, '-' or '_'")


def check_unmistakable(kind: str, name: str, others: Iterable[str]) -> None:
    for other in others:
        if other != name and other.lower() == name.lower():
            raise NetworkError(f"{kind} name {name!r} differs only in case from {other!r}")


def check_network(network: Network, checked: Network | None = None) -> None:
    """Raises with the first problem of each entry. Those that a `checked` network has are sound."""
    problems: list[str] = []
    nodes, links = [*network.nodes], [*network.links]
    if checked and checked.parts.keys() <= network.parts.keys():
        nodes = [name for name in nodes if checked.nodes.get(name) != network.nodes[name]]
        links = [name for name in links if checked.links.get(name) != network.links[name]]

    def attempt(check: Callable[[Network, str], None], names: Iterable[str]) -> None:
        for name in names:
            try:
                check(network, name)
            except NetworkError as error:
                problems.append(str(error))

    attempt(_check_settings, [network.policy])
    attempt(_check_node, nodes)
    attempt(partial(_check_prefix, STATION_PREFIX), network.stations)
    attempt(partial(_check_prefix, DEVICE_PREFIX), network.devices)
    attempt(_check_processor, network.processors)
    attempt(partial(_check_prefix, RECORDER_PREFIX), network.recorders)
    attempt(_check_link, links)
    attempt(_check_link_name, network.removals)
    if problems:
        raise NetworkError(listed(problems))


def _check_settings(network: Network, policy: str) -> None:
    if policy not in policies.NAMES:
        raise NetworkError(f"the policy {policy!r} is not one of {', '.join(policies.NAMES)}")
    _check_hosts({*network.hosts, *(host for at in network.parts.values() for host in at.hosts)})
    if network.revision.number and not network.takeover:
        raise NetworkError("`takeover` cannot be removed, as the hosts may still follow etcd")
    for url in network.takeover.etcd if network.takeover else ():
        _check_etcd(url)


def _check_etcd(url: str) -> None:
    try:
        place = urlsplit(url)
        is_url = place.scheme in ("http", "https") and place.port != 0
    except ValueError:
        is_url = False
    if not (is_url and place.hostname and url.rstrip("/").endswith(place.netloc)) or "@" in url:
        raise NetworkError(f"{url!r} is not the URL of an etcd member, like https://10.0.0.9:2379")
    if place.scheme == "http" and not is_loopback(place.hostname):
        raise NetworkError(f"etcd is reached beyond loopback only with TLS, so {url} needs https")


def _check_node(network: Network, name: str) -> None:
    check_name("node", name)
    for app in network.nodes[name].applications:
        check_name("application", app)
    if (part := network.nodes[name].processor_part) and part not in network.processors:
        raise NetworkError(f"node {name!r} has the unknown processor {part!r}")


def _check_processor(network: Network, name: str) -> None:
    _check_prefix(PROCESSOR_PREFIX, network, name)
    first = network.simulated_processors
    if network.processors[name].driver == DEFAULT_DRIVER and name != first:
        raise NetworkError(f"one part simulates all processors, so {name} cannot join {first}")


def _check_prefix(prefix: str, _network: Network, name: str) -> None:
    kind = prefix.removesuffix(".")
    if not name.startswith(prefix):
        raise NetworkError(f"{kind} name {name!r} does not start with {prefix!r}")
    check_name(kind, name.removeprefix(prefix))


def _check_link_name(_network: Network, name: str) -> None:
    lead, follower = ends_of(name)
    if lead >= follower:
        raise NetworkError(f"link {name!r} must join two different nodes, lower name first")


def _check_link(network: Network, name: str) -> None:
    link, (lead, follower) = network.links[name], ends_of(name)
    _check_link_name(network, name)
    if lead not in network.nodes or follower not in network.nodes:
        raise NetworkError(f"link {name!r} ends at an unknown node")
    _check_calibration(name, link.calibration)
    if link.station not in network.stations:
        raise NetworkError(f"link {name!r} is placed on the unknown station {link.station!r}")
    if link.devices and (
        link.devices.keys() != {lead, follower} or len({*link.devices.values()}) < 2
    ):
        raise NetworkError(f"link {name!r} needs a device at {lead} and another at {follower}")
    for device in link.devices.values():
        if device not in network.devices:
            raise NetworkError(f"link {name!r} has the unknown device {device!r}")


def _check_hosts(hosts: set[str]) -> None:
    for host in hosts:
        if not is_host(host):
            raise NetworkError(f"{host!r} is not a host's name or address")
        if needs_interface(host):
            raise NetworkError(
                f"{host!r} is link-local, so it means another address on each machine: "
                "give a global or a unique local one, such as fd00::1"
            )
    if len(set(map(is_loopback, hosts))) > 1:
        raise NetworkError("other machines cannot reach parts that are placed on loopback")
    if len(set(map(family_of, hosts))) > 1:
        raise NetworkError("either every host is an IPv6 address, or none is")


def _check_calibration(link: str, c: Calibration) -> None:
    for field, objection in c.objections():
        raise NetworkError(f"link {link!r} cannot have {field} {getattr(c, field)}: it {objection}")
