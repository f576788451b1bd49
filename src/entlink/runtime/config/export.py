"""Picks out the files that one machine needs."""

from contextlib import suppress
from pathlib import Path

from entlink.runtime.config import files, incarnations, upkeep
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.runtime.config.network_file import load_network
from entlink.runtime.errors import NetworkError
from entlink.system.paths import exists


def export_host(layout: Layout, host: str, directory: Path) -> Layout:
    """Copy the network file, and the secrets and credentials of the parts on `host`.

    A host whose parts have all moved away gets only the network file, which stops them there.
    """
    with files.locked(layout.directory):
        return _export(layout, load_network(layout), host, directory)


def _export(layout: Layout, network: Network, host: str, directory: Path) -> Layout:
    target = Layout(directory)
    if _is_anothers_first_folder(target, network):
        raise NetworkError(f"{directory} holds another network, whose files this would replace")
    upkeep.follow_addresses(layout, network)
    is_former = host in incarnations.former_hosts(layout, network)
    parts = network.parts_on(host) if is_former else network.placed_on(host)
    incarnations.note_export(layout, network, parts)
    private = [layout.secrets(part) for part in parts]
    for node in network.nodes.keys() & parts:
        credentials = (layout.credential(node, app) for app in network.nodes[node].applications)
        private += filter(exists, credentials)
    copies = {directory / path.relative_to(layout.directory): path.read_bytes() for path in private}
    directory.mkdir(0o700, parents=True, exist_ok=True)
    files.flush([directory.absolute().parent])
    if not directory.samefile(layout.directory):
        copies[target.host_mark(host)] = b""
    files.write_all(copies, files.PRIVATE)
    files.write(target.network_file, layout.network_file.read_bytes(), files.PUBLIC)
    return target


def _is_anothers_first_folder(target: Layout, network: Network) -> bool:
    """An exported one can be made again."""
    with suppress(NetworkError):
        return not target.is_exported and load_network(target).id not in ("", network.id)
    return False
