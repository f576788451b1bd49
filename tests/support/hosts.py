"""Editing a network file as an operator would."""

import json

from entlink.runtime.config import addresses


def edit_hosts(layout, hosts):
    """Change each part's `host` in the text of the file, and give it a port that is free there."""
    network = json.loads(layout.network_file.read_text())
    for part, host in hosts.items():
        entry = (network["nodes"] | network["stations"] | network["processors"])[part]
        entry.update(host=host, port=next(addresses.free_ports(host)))
    layout.network_file.write_text(json.dumps(network))
