"""Picks out the files that one machine needs."""

from pathlib import Path

from entlink.runtime.config import files
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network


def export_host(layout: Layout, host: str, directory: Path) -> Layout:
    """Copy the network file, and the secrets and credentials of the parts on `host`."""
    network = load_network(layout)
    parts = network.placed_on(host)
    target = Layout(directory)
    private = [layout.secrets(part) for part in parts]
    for node in network.nodes.keys() & parts:
        credentials = (layout.credential(node, app) for app in network.nodes[node].applications)
        private += filter(Path.exists, credentials)
    copies = {directory / path.relative_to(layout.directory): path.read_bytes() for path in private}
    files.write_all(copies, files.PRIVATE)
    files.write(target.network_file, layout.network_file.read_bytes(), files.PUBLIC)
    return target
