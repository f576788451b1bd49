"""What a network keeps in etcd: its file, and what each host says of itself.

Every value is signed with the hosts' own key, or named by its hash in one that is. So whoever can
write to etcd cannot make up a version. No value holds a secret or an order.
"""

import zlib
from collections.abc import Collection, Mapping
from contextlib import suppress
from types import MappingProxyType
from typing import NamedTuple, TypeVar

import msgspec
from msgspec import Struct

from entlink.runtime.config.etcd import Etcd, EtcdDown, EtcdRefused, Put
from entlink.runtime.config.hosts_keys import HostsKeys, RetiredSeal
from entlink.runtime.config.layout import Hold, Layout
from entlink.runtime.config.moves import Move
from entlink.runtime.config.network import Arrival, Network, Revision
from entlink.runtime.config.network_file import encode_network, parse_checked
from entlink.runtime.config.pieces import Pieces
from entlink.runtime.errors import NetworkError
from entlink.wire.client_messages.reports import UNSTATED_WIRE_VERSION

T = TypeVar("T")

COMMAND_TIMEOUT_S = 5.0


class Version(NamedTuple):
    """One version of the network file."""

    network: Network
    data: bytes

    @classmethod
    def of(cls, network: Network) -> "Version":
        return cls(network, encode_network(network))

    @classmethod
    def parse(cls, data: bytes, source: object) -> "Version":
        return cls(parse_checked(data, source), data)

    @classmethod
    def unpack(cls, packed: bytes) -> "Version":
        """Up to 0.5.0, a version was one value: the compressed file, and then its marks."""
        stream = zlib.decompressobj()
        version = cls.parse(stream.decompress(packed), "the file in etcd")
        if not stream.unused_data:
            return version
        marks = msgspec.msgpack.decode(stream.unused_data, type=dict[str, bytes])
        return cls.of(msgspec.structs.replace(version.network, secret_marks=marks))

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
    etcd_tag: str = ""
    lacks: list[str] = []
    """The parts, its own or its wards, for which it lacks a secret that its version names."""
    awaits: dict[str, int] = {}
    """Those that lack only what has been added since their export, each with its first version."""
    wire_version: int = UNSTATED_WIRE_VERSION
    disk_trouble: str = ""
    """Why its disk could take no further part."""
    holds: dict[str, tuple[Hold, ...]] = {}
    """Its nodes that an operator keeps drained or stopped."""
    incarnations: dict[str, int] = {}
    """Those of its nodes that have moved, to which the `holds` belong."""
    missing: list[str] = []
    """The hosts that are silent or lack a lease, once its nodes have all been asked about them."""
    silent: list[str] = []
    """The missing hosts that do not answer its probes."""
    whole: dict[str, list[str]] = {}
    """By node, the missing hosts' links whose whole history its running process has."""
    unserved: dict[str, list[str]] = {}
    """By node, the links that have waited in the first process of its present incarnation."""
    removal_marks: dict[str, dict[str, int]] = {}
    """Those that 0.5.0 has left in only some folders. Every host keeps each, and passes it on."""
    revoked: dict[str, list[bytes]] = {}
    """By node, the digests of revoked tokens that its version still names. Standbys keep them."""
    lagging: list[str] = []
    """The nodes that may run there with other secrets than its version names."""
    stale: list[str] = []
    """The parts that have yet to take on a version which concerns them."""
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
    cooling: dict[str, int]
    """The parts that have lately been taken over, each with the number of that version."""
    upgrade: Upgrade | None = None
    shut_out: frozenset[str] = frozenset()
    """The hosts whose reports are not signed with a key that counts."""
    timers: frozenset[int] = frozenset()
    """The leases that nobody renews."""
    offered: Mapping[str, Revision] = MappingProxyType({})
    """By host, the version that it offers because etcd has lost it."""
    moves: Mapping[str, Move] = MappingProxyType({})
    """By their IDs."""
    leases: Mapping[str, int] = MappingProxyType({})
    """Those of the `leased` hosts."""

    @property
    def left_behind(self) -> set[str]:
        """The hosts that run on with an earlier wire version, while others have been upgraded."""
        newest = max(self.wire_versions.values(), default=0)
        return {host for host, version in self.wire_versions.items() if version < newest}

    @property
    def wire_versions(self) -> dict[str, int]:
        """Those of the running hosts."""
        return {host: at.wire_version for host, at in self.reports.items() if host in self.leased}

    def holds_of(self, network: Network, node: str) -> tuple[Hold, ...]:
        """A node has those that it came with, until its host reports on this incarnation."""
        report, number = self.reports.get(network.nodes[node].host), network.incarnations.get(node)
        if report and report.incarnations.get(node) == number:
            return report.holds.get(node, ())
        return network.arrivals.get(node, Arrival()).holds

    def has_seen(self, host: str) -> bool:
        return host in self.reports or host in self.shut_out

    def has_lost(self, known: Revision) -> bool:
        """Whether etcd lacks a version that someone has had, as it does after a restore."""
        revisions = known, *(report.revision for report in self.reports.values())
        return not all(map(self.head.descends_from, revisions))


LOST_VERSIONS = "etcd has lost versions of the network file: run `entlink takeover restore`"


class Board:
    def __init__(
        self, layout: Layout, network: Network, timeout_s: float = COMMAND_TIMEOUT_S
    ) -> None:
        assert network.takeover is not None
        self.settings = network.takeover
        self.keys = HostsKeys.load(layout, network)
        self._etcd = Etcd(layout, self.settings.etcd, timeout_s)
        self._prefix = f"/entlink/{network.id}/"
        self._pieces = Pieces(self._etcd, f"{self._prefix}pieces/")

    # Versions

    def notices(self) -> Notices:
        values = self._etcd.get_all(f"{self._prefix}notices/")

        def read(name: str, kind: type[T]) -> T:
            return self._decode(name, values[name][0], kind)

        def read_all(folder: str, kind: type[T]) -> dict[str, T]:
            found = {}
            for name in values:
                if name.startswith(folder):
                    with suppress(NetworkError, msgspec.DecodeError):  # Its host will replace it.
                        found[name.removeprefix(folder)] = read(name, kind)
            return found

        reports = read_all("reports/", HostReport)
        heard = {name.removeprefix("reports/") for name in values if name.startswith("reports/")}
        leases = (lease for name, (_, lease) in values.items() if not name.startswith("leases/"))
        cooling = ((int(at), parts) for at, parts in read_all("cooling/", list[str]).items())
        return Notices(
            self._head_in(values["head"][0] if "head" in values else None),
            reports,
            leased := set(read_all("leases/", bool)),
            set(read_all("resting/", bool)),
            {part: number for number, parts in sorted(cooling) for part in parts},
            read_all("upgrade", Upgrade).get(""),
            frozenset(heard - reports.keys()),
            frozenset(filter(None, leases)),
            read_all("offered/", Revision),
            read_all("moves/", Move),
            {host: values[f"leases/{host}"][1] for host in leased},
        )

    def why_unchangeable(self) -> str | None:
        """An etcd that refuses changes still answers reads and renews leases, and so looks well."""
        if not (alarms := sorted(self._etcd.alarms())):
            try:  # No such key exists, so this only tries the user's right to write.
                self._etcd.change([self._put("none", None)], {})
            except EtcdRefused as error:
                return str(error)
            return None
        why = "is full" if alarms == ["NOSPACE"] else "refuses all changes"
        return f"etcd {why}: mend that, and disarm its alarm {' and '.join(alarms)}"

    def latest(self) -> Version | None:
        return self._version_at("index", "file")

    def append(
        self,
        version: Version,
        head: Revision,
        *,
        lost: Collection[str] = (),
        leased: Collection[str] = (),
        taken: Collection[str] = (),
        wished: Move | None = None,
    ) -> bool:
        """Make it the latest, unless `head` no longer is, or a `lost` host has come back.

        Those of them that are `leased` are lost in spite of that.
        A move is added only while its wish is unchanged.
        """
        head_key, number = f"{self._prefix}notices/head", version.revision.number
        sealed, index = self._etcd.get_each([head_key, f"{self._prefix}index"])
        if self._head_in(sealed) != head:
            return False
        stored = self._pieces.stored()
        names = self._pieces.write(version.data, number, stored, self._names_in("index", index))
        puts = [
            self._put("index", msgspec.json.encode(names)),
            self._put("file", None),
            self._notice("head", version.revision),
        ]
        if taken:
            lease = self._etcd.grant(self.settings.rest_s)
            puts.append(self._notice(f"cooling/{number}", sorted(taken), lease))
        none_new = {}  # A test for each host could pass etcd's limit on operations.
        for folder, known in (("leases", leased), ("resting", ())) if lost else ():
            present = self._etcd.keys(prefix := f"{self._prefix}notices/{folder}/")
            if (present.keys() & lost).difference(known):
                return False
            none_new[prefix] = max(present.values(), default=0)
        if is_added := self._etcd.change(puts, {head_key: sealed} | self._as_is(wished), none_new):
            with suppress(EtcdDown):  # The next version deletes them too.
                self._pieces.delete_unused(stored, names, number)
        return is_added

    def offer(self, host: str, version: Version | None) -> None:
        """Show the operator a version that etcd has lost. None withdraws it."""
        index = None
        if version:
            names = self._pieces.write(version.data, version.revision.number, self._pieces.stored())
            index = msgspec.json.encode(names)
        notice = self._notice(f"offered/{host}", version and version.revision)
        former = self._put(f"offers/{host}", None)
        self._etcd.change([self._put(f"indexes/{host}", index), former, notice], {})

    def offered_by(self, host: str) -> Version | None:
        return self._version_at(f"indexes/{host}", f"offers/{host}")

    # Moves

    def change_move(self, wish: Move, provided: Move | None = None) -> None:
        notice = self._notice(f"moves/{wish.id}", wish, self._etcd.grant(wish.lasts_s))
        self._etcd.change([notice], self._as_is(provided))

    def withdraw_move(self, wish: Move) -> None:
        self._etcd.change([self._notice(f"moves/{wish.id}", None)], {})

    def _as_is(self, wish: Move | None) -> dict[str, bytes | None]:
        """The condition that etcd has just this wish. Other keys may have signed it."""
        if wish is None:
            return {}
        name = f"moves/{wish.id}"
        sealed = self._etcd.get(key := f"{self._prefix}notices/{name}")
        return {key: sealed if sealed and self._decode(name, sealed, Move) == wish else b"never"}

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

    def unrenewed_s(self, lease: int) -> int:
        return self._etcd.unrenewed_s(lease)

    def term_s(self, lease: int) -> int:
        return self._etcd.term_s(lease)

    def revoke(self, lease: int) -> None:
        self._etcd.revoke(lease)

    def rest(self, host: str, for_s: int) -> None:
        """The host stops cleanly, so its parts stay with it for a while."""
        resting = self._notice(f"resting/{host}", True, self._etcd.grant(for_s))
        self._etcd.change([resting, self._notice(f"leases/{host}", None)], {})

    def announce(self, upgrade: Upgrade, for_s: int) -> None:
        """A host knows only its last trial, so it switches only if no other notice came between.

        New trials displace those of another command, but not a switch that a host has yet to make.
        """
        while True:
            standing, as_is = self._upgrade()
            if upgrade.switches and (standing is None or standing.id != upgrade.id):
                raise NetworkError("nothing was switched, as another `entlink upgrade` has begun")
            if standing and standing.switches and not upgrade.switches:
                trials = ((host, at.trial) for host, at in self.notices().reports.items())
                if due := sorted(host for host, at in trials if at and at.id == standing.id):
                    raise NetworkError(f"another `entlink upgrade` is switching {', '.join(due)}")
            notice = self._notice("upgrade", upgrade, self._etcd.grant(for_s))
            if self._etcd.change([notice], as_is):
                return

    def withdraw(self, upgrade: Upgrade) -> None:
        standing, as_is = self._upgrade()
        if standing == upgrade:
            self._etcd.change([self._notice("upgrade", None)], as_is)

    def _upgrade(self) -> tuple[Upgrade | None, dict[str, bytes | None]]:
        """The notice, and the condition that it is unchanged."""
        sealed = self._etcd.get(key := f"{self._prefix}notices/upgrade")
        with suppress(NetworkError, msgspec.DecodeError):
            return self._decode("upgrade", sealed or b"", Upgrade), {key: sealed}
        return None, {key: sealed}

    def _version_at(self, name: str, former_name: str) -> Version | None:
        """A version that only a retired key has signed counts as lost, and so does its head."""
        tried, keys = None, [self._prefix + name, self._prefix + former_name]
        while True:  # A later version can delete its pieces at any time.
            index, packed = self._etcd.get_each(keys)
            if not (names := self._names_in(name, index)):
                with suppress(RetiredSeal):
                    return Version.unpack(self.keys.unseal(former_name, packed)) if packed else None
                return None
            if data := self._pieces.read(names):
                return Version.parse(data, "the file in etcd")
            if names == tried:
                raise NetworkError(f"etcd lacks a piece of the network file that its {name} names")
            tried = names

    def _names_in(self, name: str, sealed: bytes | None) -> list[str]:
        with suppress(RetiredSeal):
            if sealed is not None:
                return msgspec.json.decode(self.keys.unseal(name, sealed), type=list[str])
        return []

    def _head_in(self, sealed: bytes | None) -> Revision:
        with suppress(RetiredSeal):
            if sealed is not None:
                return self._decode("head", sealed, Revision)
        return Revision()

    def _decode(self, name: str, sealed: bytes, kind: type[T]) -> T:
        return msgspec.json.decode(self.keys.unseal(f"notices/{name}", sealed), type=kind)

    def _notice(self, name: str, value: object, lease: int = 0) -> Put:
        data = None if value is None else msgspec.json.encode(value)
        return self._put(f"notices/{name}", data, lease)

    def _put(self, name: str, data: bytes | None, lease: int = 0) -> Put:
        return Put(self._prefix + name, None if data is None else self.keys.seal(name, data), lease)
