"""A host's own version of the network file, and the secrets and holds that go with it."""

import logging
from collections.abc import Callable
from contextlib import suppress

from entlink.runtime.config import files, versions
from entlink.runtime.config.board import Version
from entlink.runtime.config.keyring import load_keyring
from entlink.runtime.config.layout import HOLDS, Hold, Layout
from entlink.runtime.errors import NetworkError
from entlink.runtime.parts import control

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
        self._file_stamp = self._secrets_stamp = -1
        if self.is_confirmed:  # An earlier warden of this supervisor has died.
            self.version = Version.parse(self._memory.read(), "the supervisor's version")
            signal_supervisor(control.RELOAD)
        else:
            self.version = versions.newest(layout)
        self._check_secrets()

    @property
    def is_confirmed(self) -> bool:
        """Whether the parts may run with the version."""
        return not self._layout.awaits_version

    def adopt(self, version: Version) -> None:
        assert version.revision.descends_from(self.version.revision)
        self._carry_holds(version)
        self._save(version)
        self._memory.write(version.data)
        self.version = version
        self._signal_supervisor(control.NEW_VERSION)
        self._check_secrets()
        log.info("has version %d", version.revision.number)

    def tend(self) -> None:
        """Follow what an operator has copied into the folder."""
        if files.stamp(self._layout.secrets("").parent) != self._secrets_stamp:
            had, entry = self.secrets, self.version.network.hosts.get(self._host)
            self._check_secrets()
            if entry and had != self.secrets == entry.secrets:  # The copy is complete.
                log.info("has its new secrets")
                self._signal_supervisor(control.RELOAD)
        if self.is_confirmed and files.stamp(self._layout.network_file) != self._file_stamp:
            self._save(self.version)

    def holds(self) -> dict[str, tuple[Hold, ...]]:
        layout, nodes = self._layout, self.version.network.nodes
        paths = layout.holds()
        return {
            node: tuple(hold for hold in HOLDS if layout.hold(node, hold) in paths)
            for node in (path.stem for path in paths)
            if node in nodes and nodes[node].host == self._host
        }

    def _save(self, version: Version) -> None:
        """A host whose disk is full can still start with the version that it has."""
        paths = self._layout.network_file, self._layout.version(version.revision.number)
        is_saved = False
        with suppress(NetworkError):
            is_saved = all(files.read_bytes(path) == version.data for path in paths)
        if not is_saved:
            versions.keep(self._layout, version, version.data)
        self._file_stamp = files.stamp(self._layout.network_file)

    def _carry_holds(self, version: Version) -> None:
        """A node's holds go with it, so its former host drops them."""
        layout, network, before = self._layout, version.network, self.version.network
        for node, arrival in network.arrivals.items():
            holds = arrival.holds if network.nodes[node].host == self._host else ()
            is_concerned = self._host in network.nodes[node].hosts
            if is_concerned and network.incarnation(node) != before.incarnation(node):
                files.remove(layout.hold(node, hold) for hold in HOLDS if hold not in holds)
                for hold in holds:
                    files.make_private_directory(layout.node_disk(node))  # for `entlink start`
                    files.write(layout.hold(node, hold), b"", files.PRIVATE)

    def _check_secrets(self) -> None:
        self._secrets_stamp = files.stamp(self._layout.secrets("").parent)
        network, keyrings = self.version.network, {}
        for part in (held := network.parts_held_by(self._host)):
            with suppress(NetworkError):
                keyrings[part] = load_keyring(self._layout, part)
        self.lacks = [part for part in held if part not in keyrings]
        self.secrets = versions.fingerprint(network, self._host, keyrings)
