"""The versions of the network file that a folder has had from etcd."""

from pathlib import Path

from entlink.runtime.config import files
from entlink.runtime.config.board import Version
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network, Revision
from entlink.runtime.config.network_file import parse_checked, parse_network, parsed_once
from entlink.system.paths import exists

_KEPT = 16


def keep(layout: Layout, version: Version, network_file: bytes) -> None:
    """Save a version, and the network file that stems from it."""
    contents = {layout.version(version.revision.number): version.data}
    files.write_all(contents | {layout.network_file: network_file}, files.PUBLIC)
    files.remove(layout.versions()[:-_KEPT])


def kept(layout: Layout, revision: Revision) -> Version | None:
    """Callers share it, and change nothing."""
    if exists(path := layout.version(revision.number)):
        network = parsed_once(data := files.read_bytes(path), path, parse_checked)
        return Version(network, data) if network.revision == revision else None
    return None


def kept_before(layout: Layout, number: int) -> Network | None:
    """The latest that has this number or a lower one."""
    paths = [path for path in layout.versions() if path <= layout.version(number)]
    return _read(paths[-1]).network if paths else None


def newest(layout: Layout) -> Version:
    """An export can be older than what its host has had since, or newer."""
    found = last_taken_on(layout), _read(layout.network_file)
    return max(found, key=lambda version: version.revision.number)


def last_taken_on(layout: Layout) -> Version:
    """A host that has yet to take one on has only its export."""
    return _read(max(layout.versions(), default=layout.network_file))


def _read(path: Path) -> Version:
    """A host's network file may have been edited by hand."""
    data = files.read_bytes(path)
    is_copy = path.stem.isdecimal()
    return Version.parse(data, path) if is_copy else Version(parse_network(data, path), data)
