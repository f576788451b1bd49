"""Editing a network file as an operator would."""

import json

from entlink.runtime.config import addresses

TABLES = "nodes", "stations", "processors", "recorders"


def edit_hosts(layout, hosts):
    """Change each part's `host` in the text of the file, and give it a port that is free there."""
    network = json.loads(layout.network_file.read_text())
    for part, host in hosts.items():
        entry = next(network[table][part] for table in TABLES if part in network.get(table, ()))
        entry.update(host=host, port=next(addresses.free_ports(host)))
    layout.network_file.write_text(json.dumps(network))


def as_0_5_0_left_it(layout, generations):
    """`generations` are those of alice at b."""
    for node in "ab":
        keyring = json.loads(layout.secrets(node).read_text())
        del keyring["application_ids"], keyring["last_application_id"]
        layout.secrets(node).write_text(json.dumps(keyring))
    if generations:
        table = {"version": 1, "last": 7, "nodes": {"b": {"alice": generations}}}
        layout.generations.write_text(json.dumps(table))


def leave_mark(layout, mark):
    (layout.directory / "removals/b").mkdir(parents=True)
    (layout.directory / "removals/b" / mark).touch()
