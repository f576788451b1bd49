"""Picks out the files that one machine needs."""

from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from entlink.runtime.config import files, incarnations, publishing, upkeep
from entlink.runtime.config.keyring import load_keyring, node_config
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.runtime.config.network_file import load_network
from entlink.runtime.errors import NetworkError
from entlink.system.paths import exists


def export_host(layout: Layout, host: str, directory: Path) -> Layout:
    """Copy the network file, and the secrets and credentials of the parts on `host`.

    A host whose parts have all moved away gets only the network file, which stops them there.
    With take-over, a host also gets the secrets of the parts for which it stands by.
    """
    export_hosts(layout, {host: directory})
    return Layout(directory)


def export_hosts(layout: Layout, directories: Mapping[str, Path]) -> None:
    with files.locked(layout.directory):
        network, published = load_network(layout), None
        if publishing.is_draft(layout, network):
            network, published = publishing.publish(layout)
        else:
            upkeep.follow_addresses(layout, network)
        _check_secrets(layout, network)
        for host, directory in directories.items():
            _export_secrets(layout, network, host, directory)
            data = published or layout.network_file.read_bytes()
            files.write(Layout(directory).network_file, data, files.PUBLIC)


def _check_secrets(layout: Layout, network: Network) -> None:
    """A file that was edited by hand, or put back, can name what has no secrets."""
    for node in sorted(network.nodes.keys() & layout.parts_with_secrets()):
        if layout.is_for(network.nodes[node].host):
            keyring = load_keyring(layout, node)
            try:
                node_config(network, node, keyring)
            except NetworkError as error:
                raise NetworkError(
                    f"nothing was exported, as {error} Remove that, and add it again if you need it"
                ) from None


def _export_secrets(layout: Layout, network: Network, host: str, directory: Path) -> None:
    target = Layout(directory)
    if _is_anothers_first_folder(target, network):
        raise NetworkError(f"{directory} holds another network, whose files this would replace")
    if not target.is_for(host):
        raise NetworkError(
            f"{directory} holds another host's secrets: give {host} a folder of its own"
        )
    if host not in incarnations.former_hosts(layout, network):
        network.placed_on(host)
    parts = network.parts_held_by(host)
    incarnations.note_export(layout, network, parts)
    common = layout.generations, layout.hosts_key, layout.etcd_user, *layout.etcd_tls_files
    private = [*filter(exists, common)]
    if any(network.recorders[name].database for name in network.recorders.keys() & parts):
        private.append(layout.database_url)
    for node in network.nodes.keys() & parts:
        credentials = (layout.credential(node, app) for app in network.nodes[node].applications)
        private += [*filter(exists, credentials), *layout.removal_marks(node)]
    copies = {directory / path.relative_to(layout.directory): path.read_bytes() for path in private}
    copies |= {target.secrets(part): _secrets_of(layout, network, part) for part in parts}
    directory.mkdir(0o700, parents=True, exist_ok=True)
    files.flush([directory.absolute().parent])
    if not directory.samefile(layout.directory):
        copies[target.host_mark(host)] = b""
    files.write_all(copies, files.PRIVATE)


def _secrets_of(layout: Layout, network: Network, part: str) -> bytes:
    if not publishing.is_draft(layout, network):
        return layout.secrets(part).read_bytes()
    return files.encode(replace(load_keyring(layout, part), exported_with=network.revision.number))


def _is_anothers_first_folder(target: Layout, network: Network) -> bool:
    """An exported one can be made again."""
    with suppress(NetworkError):
        return not target.is_exported and load_network(target).id not in ("", network.id)
    return False
