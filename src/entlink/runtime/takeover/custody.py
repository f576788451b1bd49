"""A host's own version of the network file, and the secrets and holds that go with it."""

import logging
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from threading import Lock

from msgspec.structs import replace

from entlink.runtime.config import files, first_secrets, hosts_keys, secret_marks, upkeep, versions
from entlink.runtime.config.board import Version
from entlink.runtime.config.keyring import Keyring
from entlink.runtime.config.layout import HOLDS, Hold, Layout, is_lasting
from entlink.runtime.config.network import Arrival, Network, Takeover
from entlink.runtime.config.network_file import parse_network
from entlink.runtime.config.vault import readable_keyrings, save_keyrings
from entlink.runtime.errors import NetworkError
from entlink.runtime.parts import control
from entlink.runtime.takeover import recall

log = logging.getLogger(__name__)


class Custody:
    """No part sees a version before it is on the disk, so a reboot never goes back."""

    def __init__(self, layout: Layout, host: str, signal_supervisor: Callable[[int], None]) -> None:
        assert layout.memory is not None
        self._layout, self._memory, self._host = layout, layout.memory, host
        self._signal_supervisor = signal_supervisor
        self.secrets = ""
        """The fingerprint of those that it has."""
        self.lacks: list[str] = []
        self.awaits: dict[str, int] = {}
        self._file_stamp = -1
        self._exported: Network | None = None
        self._has_news = self._is_in_doubt = False
        self._noting = Lock()
        self._secrets_stamps: dict[Path, int] = {}
        self._seen: dict[str, tuple[int, bytes | None]] = {}
        self._marks: dict[str, bytes] = {}
        if data := self._memory.read():  # An earlier warden of this supervisor has died.
            self.version = Version.parse(data, "the supervisor's version")
            signal_supervisor(control.RELOAD)
        else:
            self.version = versions.newest(layout)
        self._check_secrets()

    @property
    def is_confirmed(self) -> bool:
        """Whether the parts may run with the version."""
        return not self._layout.awaits_version

    @property
    def _has_all_secrets(self) -> bool:
        entry = self.version.network.hosts.get(self._host)
        return entry is not None and entry.secrets == self.secrets

    def adopt(self, version: Version) -> None:
        assert version.revision.descends_from(self.version.revision)
        self._carry_holds(version)
        self._derive_secrets(version)
        self._save(version)
        with self._noting:
            if not self._is_in_doubt:
                recall.remember(self._layout, version.network, self._host)
            self._memory.write({"": version.data})
            self.version, self._exported = version, None
        self._signal_supervisor(control.NEW_VERSION)
        self._check_secrets()
        log.info("has version %d", version.revision.number)

    def doubt_version(self, is_in_doubt: bool) -> None:
        """While this host's own move may be on its way, it must not start without etcd."""
        with self._noting:
            self._is_in_doubt = is_in_doubt
            if is_in_doubt:
                recall.forget(self.version.network, self._host)
            else:
                recall.remember(self._layout, self.version.network, self._host)

    def tend(self) -> None:
        """Follow what an operator has copied into the folder."""
        is_copying = any(files.stamp(path) != at for path, at in self._secrets_stamps.items())
        if is_copying:
            had = self.secrets
            self._check_secrets()
            self._has_news |= had != self.secrets
        # A copy is complete if it fits the version. One for another version is, once it has paused.
        if self._has_news and (self._has_all_secrets or not is_copying):
            log.info("has its new secrets")
            self._has_news = False
            self._signal_supervisor(control.NEW_VERSION)
        if (stamp := files.stamp(self._layout.network_file)) != self._file_stamp:
            self._file_stamp, self._exported = stamp, self._export_with_other_etcd()
            if self.is_confirmed and not self._exported:
                self._file_stamp = -1  # A failure is tried again.
                self._save(self.version)

    @property
    def way_to_etcd(self) -> Takeover:
        """Only an export can name etcd's new addresses, if none of the former ones is left."""
        settings = self.version.network.takeover
        assert settings is not None
        later = self._exported.takeover.etcd if self._exported and self._exported.takeover else ()
        return replace(settings, etcd=tuple(dict.fromkeys((*later, *settings.etcd))))

    def _export_with_other_etcd(self) -> Network | None:
        """It stays in the folder until etcd has brought a version, so a restart finds it too."""
        own = self.version.network
        with suppress(NetworkError):
            path = self._layout.network_file
            found = parse_network(files.read_bytes(path), path)
            is_later = found.id == own.id and found.revision.number > own.revision.number
            if is_later and found.takeover != own.takeover:
                return found
        return None

    def holds(self) -> dict[str, tuple[Hold, ...]]:
        layout, nodes = self._layout, self.version.network.nodes
        paths = set(filter(is_lasting, layout.holds()))
        return {
            node: tuple(hold for hold in HOLDS if layout.hold(node, hold) in paths)
            for node in (path.stem for path in paths)
            if node in nodes and nodes[node].host == self._host
        }

    def incarnations(self) -> dict[str, int]:
        network = self.version.network
        own = (name for name, node in network.nodes.items() if node.host == self._host)
        return {node: network.incarnations[node] for node in own if node in network.incarnations}

    def _save(self, version: Version) -> None:
        """A host whose disk is full can still start with the version that it has."""
        paths = self._layout.network_file, self._layout.version(version.revision.number)
        is_saved = False
        with suppress(NetworkError):
            is_saved = all(files.read_bytes(path) == version.data for path in paths)
        if not is_saved:
            versions.keep(self._layout, version, version.data)
        self._file_stamp = files.stamp(self._layout.network_file)

    def _derive_secrets(self, version: Version) -> None:
        """The version that gives an upgraded network its recorders needs no export."""
        if version.network.recorders and not (self.version.network.recorders and self.is_confirmed):
            layout, held = self._layout, version.network.parts_held_by(self._host)
            gained = first_secrets.gained(version.network, held, readable_keyrings(layout, held))
            save_keyrings(layout, gained, old={})

    def _carry_holds(self, version: Version) -> None:
        """A node's holds go with it, so its former host drops them."""
        layout, network = self._layout, version.network
        before = (self.version if self.is_confirmed else versions.last_taken_on(layout)).network
        upkeep.drop_stale_holds(layout, network)
        for node in filter(network.nodes.__contains__, network.parts_on(self._host)):
            life = upkeep.life_of(layout, network, node)
            if life != upkeep.life_of(layout, before, node):
                holds = network.arrivals.get(node, Arrival()).holds
                others = (layout.hold(node, hold) for hold in HOLDS if hold not in holds)
                files.remove(path for path in others if not _was_made_in(life, path))
                for hold in holds:
                    files.make_private_directory(layout.node_disk(node))  # for `entlink start`
                    files.write(layout.hold(node, hold), b"", files.PRIVATE)

    def _check_secrets(self) -> None:
        """It reads only those whose file, or whose marks in the version, have changed."""
        layout, network, keys = self._layout, self.version.network, []
        held, entry = network.parts_held_by(self._host), network.hosts.get(self._host)
        paths = layout.hosts_key, *map(layout.secrets, held)
        self._secrets_stamps = stamps = {path: files.stamp(path) for path in paths}
        with suppress(NetworkError):
            keys = hosts_keys.read_keys(layout)
        is_former = entry is not None and len(entry.secrets) == secret_marks.FORMER_DIGITS
        seen = {at: (stamps[layout.secrets(at)], network.secret_marks.get(at)) for at in held}
        news = held if is_former else upkeep.differing(self._seen, seen)
        keyrings = readable_keyrings(layout, seen.keys() & news)
        needs = {at: keyrings.get(at, Keyring()) for at in news if at in seen}
        self._seen = {at: seen[at] for at in held if at in keyrings or at not in needs}
        self._marks |= secret_marks.of(needs := secret_marks.needed(network, needs))
        self._marks = {part: self._marks[part] for part in held}
        self.secrets = secret_marks.fingerprint(self._marks, held, keys)
        if is_former:
            self.secrets = secret_marks.former_fingerprint(network, needs, keys)
        lacks = {} if self._has_all_secrets else secret_marks.lacking(network, self._marks)
        self.lacks, fresh = [*lacks], {part: lacks[part] for part in lacks.keys() & keyrings}
        self.awaits = {at: self.awaits[at] for at in (self.awaits.keys() & lacks) - needs.keys()}
        self.awaits |= secret_marks.first_awaited(network, needs, fresh) if fresh else {}


def _was_made_in(life: bytes, hold: Path) -> bool:
    with suppress(OSError):
        return hold.read_bytes() == life
    return False
