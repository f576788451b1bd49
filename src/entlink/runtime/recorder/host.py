"""A recorder's process."""

from entlink.model.time import NEVER
from entlink.runtime.config.incarnations import check_is_current
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.runtime.config.network_file import load_network
from entlink.runtime.config.secret_marks import load_usable_keyring
from entlink.runtime.errors import NetworkError
from entlink.runtime.faults import Timeline
from entlink.runtime.parts.desk import DeskAnswer


class RecorderHost:
    udp = None

    def __init__(self, layout: Layout, name: str) -> None:
        self._layout = layout
        self._name = name
        self._read_files(None)

    def turn(self) -> int:
        return NEVER

    def reload(self) -> None:
        self._read_files(self._network)

    def report(self) -> DeskAnswer:
        return DeskAnswer()

    def new_trouble(self) -> str | None:
        return None

    def rest(self, _at_most_s: float) -> None:
        """A store is copied while it is in use."""

    def follow(self, timeline: Timeline) -> None:
        """No injected fault is its own to apply."""

    def unready_links(self) -> list[str]:
        return []

    def stop(self) -> None:
        """Whatever it has confirmed is on disk."""

    abandon = stop

    def _read_files(self, old: Network | None) -> None:
        network = load_network(self._layout)
        if self._name not in network.recorders:
            raise NetworkError(f"{self._layout.network_file} has no recorder {self._name!r}")
        check_is_current(self._layout, network, self._name, old)
        self._keyring = load_usable_keyring(self._layout, network, self._name)
        self._network = network
