"""What a recorder's process reads from the network's files."""

from contextlib import suppress
from typing import NamedTuple

from entlink.runtime.config import recorders
from entlink.runtime.config.board import Board
from entlink.runtime.config.incarnations import check_is_current
from entlink.runtime.config.keyring import Keyring
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network, RecorderEntry
from entlink.runtime.config.network_file import load_network
from entlink.runtime.config.secret_marks import load_usable_keyring
from entlink.runtime.errors import NetworkError
from entlink.runtime.recorder.stores import Place, place_of

_ETCD_PATIENCE_S = 1


class Settings(NamedTuple):
    name: str
    network: Network
    keyring: Keyring
    place: Place
    layout: Layout

    @property
    def entry(self) -> RecorderEntry:
        return self.network.recorders[self.name]

    @property
    def twin(self) -> str | None:
        return recorders.twin_of(self.network, self.name)

    def knows_every_move(self, askers: dict[str, int] | None) -> bool:
        """Only etcd can show that, or without it the first folder. `askers` is as in `Refresh`."""
        network, latest = self.network, askers
        with suppress(NetworkError, OSError):
            if network.takeover:
                return (
                    Board(self.layout, network, _ETCD_PATIENCE_S).notices().head == network.revision
                )
            if not self.layout.is_exported:
                latest = load_network(self.layout).incarnations
        return latest == network.incarnations

    def secrets_with(self, part: str) -> tuple[bytes, ...]:
        return self.keyring.shared.get(recorders.recorder_key(self.name, part), ())


def read_settings(layout: Layout, name: str, old: Settings | None = None) -> Settings:
    """`old` is what the process runs with already."""
    network = load_network(layout)
    if name not in network.recorders:
        raise NetworkError(f"{layout.network_file} has no recorder {name!r}")
    check_is_current(layout, network, name, old.network if old else None)
    keyring = load_usable_keyring(layout, network, name)
    return Settings(name, network, keyring, place_of(layout, network, name), layout)
