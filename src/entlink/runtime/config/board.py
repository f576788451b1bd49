"""What a network keeps in etcd: its file, and what each host says of itself.

Every value is signed with the hosts' own key, so whoever can write to etcd cannot make up a
version. No value holds a secret or an order.
"""

import hmac
import zlib
from collections.abc import Collection, Iterable
from contextlib import suppress
from typing import NamedTuple, TypeVar

import msgspec
from msgspec import Struct

from entlink.runtime.config import files
from entlink.runtime.config.etcd import Etcd, Put
from entlink.runtime.config.layout import Hold, Layout
from entlink.runtime.config.network import Network, Revision
from entlink.runtime.config.network_file import encode_network, parse_network
from entlink.runtime.errors import NetworkError

T = TypeVar("T")

COMMAND_TIMEOUT_S = 5.0
_SEAL_BYTES = 16


class Version(NamedTuple):
    """One version of the network file."""

    network: Network
    data: bytes

    @classmethod
    def of(cls, network: Network) -> "Version":
        return cls(network, encode_network(network))

    @classmethod
    def parse(cls, data: bytes, source: object) -> "Version":
        return cls(parse_network(data, source), data)

    @property
    def revision(self) -> Revision:
        return self.network.revision


class Upgrade(Struct, frozen=True):
    """The operator asks the hosts to try the installed release, and then to switch to it."""

    id: str
    switches: bool = False


class Trial(Struct, frozen=True):
    """A host's answer to an `Upgrade`."""

    id: str
    release: str = ""
    error: str = ""


class HostReport(Struct, omit_defaults=True):
    revision: Revision
    release: str = ""
    run: str = ""
    """It is new at each start of the host's supervisor."""
    secrets: str = ""
    """The fingerprint of the secrets that it has."""
    lacks: list[str] = []
    """The parts, its own or its wards, of which it has no secrets at all."""
    holds: dict[str, tuple[Hold, ...]] = {}
    """Its nodes that an operator keeps drained or stopped."""
    missing: list[str] = []
    """The hosts that are silent or lack a lease, once its nodes have all been asked about them."""
    silent: list[str] = []
    """The missing hosts that do not answer its probes."""
    whole: dict[str, list[str]] = {}
    """By node, the missing hosts' links whose whole history its running process has."""
    trial: Trial | None = None
    trouble: str = ""


class Notices(NamedTuple):
    """All but the file itself, as of one moment."""

    head: Revision
    """The latest version. Its number is 0 if etcd has none."""
    reports: dict[str, HostReport]
    leased: set[str]
    resting: set[str]
    """The hosts that have lately been stopped cleanly."""
    cooling: set[str]
    """The parts that have lately been taken over."""
    upgrade: Upgrade | None = None

    def has_lost(self, known: Revision) -> bool:
        """Whether etcd lacks a version that someone has had, as it does after a restore."""
        revisions = known, *(report.revision for report in self.reports.values())
        return not all(map(self.head.descends_from, revisions))


LOST_VERSIONS = "etcd has lost versions of the network file: run `entlink takeover restore`"


def seal(key: bytes, purpose: str, data: bytes) -> bytes:
    return hmac.digest(key, b"%b\0%b" % (purpose.encode(), data), "sha256")[:_SEAL_BYTES] + data


def unseal(key: bytes, purpose: str, sealed: bytes) -> bytes:
    if not hmac.compare_digest(seal(key, purpose, data := sealed[_SEAL_BYTES:]), sealed):
        raise NetworkError(f"{purpose} in etcd is not signed with this folder's key")
    return data


class Board:
    def __init__(
        self, layout: Layout, network: Network, timeout_s: float = COMMAND_TIMEOUT_S
    ) -> None:
        assert network.takeover is not None
        self.settings = network.takeover
        self.key = files.read_bytes(layout.hosts_key, private=True)
        self._etcd = Etcd(layout, self.settings.etcd, timeout_s)
        self._prefix = f"/entlink/{network.id}/"

    # Versions

    def notices(self) -> Notices:
        values = self._etcd.get_all(f"{self._prefix}notices/")

        def read(name: str, kind: type[T]) -> T:
            return msgspec.json.decode(unseal(self.key, f"notices/{name}", values[name]), type=kind)

        def read_all(folder: str, kind: type[T]) -> dict[str, T]:
            found = {}
            for name in values:
                if name.startswith(folder):
                    with suppress(NetworkError, msgspec.DecodeError):  # Its host will replace it.
                        found[name.removeprefix(folder)] = read(name, kind)
            return found

        return Notices(
            read("head", Revision) if "head" in values else Revision(),
            read_all("reports/", HostReport),
            set(read_all("leases/", bool)),
            set(read_all("resting/", bool)),
            {part for parts in read_all("cooling/", list[str]).values() for part in parts},
            read_all("upgrade", Upgrade).get(""),
        )

    def latest(self) -> Version | None:
        return self._version_at("file")

    def append(
        self,
        version: Version,
        head: Revision,
        *,
        lost: Iterable[str] = (),
        taken: Collection[str] = (),
    ) -> bool:
        """Make it the latest, unless `head` no longer is, or a `lost` host has come back."""
        puts = [
            self._put("file", zlib.compress(version.data)),
            self._notice("head", version.revision),
        ]
        if taken:
            lease = self._etcd.grant(self.settings.rest_s)
            puts.append(self._notice(f"cooling/{version.revision.number}", sorted(taken), lease))
        absent = (f"{folder}/{host}" for host in lost for folder in ("leases", "resting"))
        expected = [self._notice(name, None) for name in absent]
        expected.append(self._notice("head", head if head.number else None))
        return self._etcd.change(puts, {each.key: each.value for each in expected})

    def offer(self, host: str, version: Version | None) -> None:
        """Show the operator a version that etcd has lost. None withdraws it."""
        data = zlib.compress(version.data) if version else None
        self._etcd.change([self._put(f"offers/{host}", data)], {})

    def offered_by(self, host: str) -> Version | None:
        return self._version_at(f"offers/{host}")

    # Hosts

    def report(self, host: str, report: HostReport | None) -> None:
        self._etcd.change([self._notice(f"reports/{host}", report)], {})

    def take_lease(self, host: str, report: HostReport) -> int:
        lease = self._etcd.grant(self.settings.lease_s)
        puts = [
            self._notice(f"reports/{host}", report),
            self._notice(f"leases/{host}", True, lease),
            self._notice(f"resting/{host}", None),
        ]
        self._etcd.change(puts, {})
        return lease

    def renew(self, lease: int) -> bool:
        return self._etcd.renew(lease)

    def rest(self, host: str) -> None:
        """The host stops cleanly, so its parts stay with it for a while."""
        resting = self._notice(f"resting/{host}", True, self._etcd.grant(self.settings.rest_s))
        self._etcd.change([resting, self._notice(f"leases/{host}", None)], {})

    def announce(self, upgrade: Upgrade | None, for_s: int = 0) -> None:
        lease = self._etcd.grant(for_s) if upgrade else 0
        self._etcd.change([self._notice("upgrade", upgrade, lease)], {})

    def _version_at(self, name: str) -> Version | None:
        if (sealed := self._etcd.get(self._prefix + name)) is None:
            return None
        return Version.parse(zlib.decompress(unseal(self.key, name, sealed)), "the file in etcd")

    def _notice(self, name: str, value: object, lease: int = 0) -> Put:
        data = None if value is None else msgspec.json.encode(value)
        return self._put(f"notices/{name}", data, lease)

    def _put(self, name: str, data: bytes | None, lease: int = 0) -> Put:
        return Put(self._prefix + name, None if data is None else seal(self.key, name, data), lease)
