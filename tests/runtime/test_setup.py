import hashlib
import json
import os
import random
import socket
import stat
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from entlink.client.credential import Credential
from entlink.runtime.config import addresses, changes, files
from entlink.runtime.config.export import export_host
from entlink.runtime.config.keyring import load_keyring, node_config, station_configs
from entlink.runtime.config.network_file import load_neighbourhood, load_network
from entlink.runtime.config.rotation import Phase, rotate
from entlink.runtime.errors import NetworkError
from entlink.runtime.setup import create_network, plan_network
from tests.support.cluster import CHAIN, FAST

APPS = {"a": ["alice"], "b": ["bob"]}
HOSTS = ["192.0.2.1", "metro-2.example"]  # Only ever written to files.


@pytest.fixture
def layout(tmp_path):
    return create_network(tmp_path / "net", CHAIN, APPS, weights={"bob": 3}, tls=True)


def configs(layout):
    """Each part's configuration, read as that part reads it."""
    network = load_network(layout)
    nodes = {
        name: node_config(load_neighbourhood(layout, name), name, load_keyring(layout, name))
        for name in network.nodes
    }
    links = {
        config.link: config
        for name in network.stations
        for config in station_configs(
            load_neighbourhood(layout, name), name, load_keyring(layout, name)
        )
    }
    return nodes, links


def test_a_power_cut_at_any_point_of_an_edit_leaves_whole_files_that_fit(tmp_path, monkeypatch):
    synced, unsynced_folders, renamed = set(), set(), []
    fsync, replace = os.fsync, os.replace
    layout = None

    def sync(fd):
        fsync(fd)
        path = Path(os.readlink(f"/proc/self/fd/{fd}"))
        synced.add(path)
        unsynced_folders.discard(path)

    def rename(draft, path):
        synced.remove(draft)
        assert path.name != "network.json" or not unsynced_folders
        replace(draft, path)
        unsynced_folders.add(path.parent)
        renamed.append(path.name)
        if layout:
            configs(layout)  # every part could start

    monkeypatch.setattr(os, "fsync", sync)
    monkeypatch.setattr(os, "replace", rename)
    layout = create_network(tmp_path / "net", CHAIN, APPS, tls=True)
    changes.match_links(layout, {("a", "b"): FAST, ("a", "d"): FAST}, None, lambda *_: True)
    changes.remove_application(layout, "bob")
    for phase in Phase:
        rotate(layout, phase)
        if phase == Phase.PREPARE:
            changes.remove_node(layout, "d")
    export_host(layout, "127.0.0.1", tmp_path / "out")
    assert {"network.json", "rotation.json", "d.json", "alice.json"} <= {*renamed}
    assert not unsynced_folders


def test_two_writers_of_one_file_both_succeed(tmp_path, monkeypatch):
    path = tmp_path / "network.json"

    def let_another_write(_):
        monkeypatch.undo()
        with ThreadPoolExecutor() as pool:
            pool.submit(files.write, path, b"earlier", files.PUBLIC).result()

    monkeypatch.setattr(files, "flush", let_another_write)
    files.write(path, b"later", files.PUBLIC)
    assert [each.read_bytes() for each in tmp_path.iterdir()] == [b"later"]


def test_every_wrong_entry_of_the_network_file_is_named(layout):
    text = layout.network_file.read_text()
    layout.network_file.write_text(text.replace("0.98", "1.5").replace("alice", "a lice"))
    with pytest.raises(NetworkError, match=r"(?s)3 problems:.*'a lice'.*'a:b'.*'b:c'"):
        load_network(layout)


def channels(layout):
    """For each channel, the secrets that its two ends hold."""
    nodes, links = configs(layout)
    pairs = {}
    for name, link in links.items():
        lead, follower = (
            next(end for end in nodes[node].links if end.peer == peer)
            for node, peer in (link.ends, link.ends[::-1])
        )
        pairs[name, "peers"] = lead.peer_secrets, follower.peer_secrets
        pairs[name, "lead"] = lead.station_secrets, link.secrets[0]
        pairs[name, "follower"] = follower.station_secrets, link.secrets[1]
    return pairs


def accepts(config, credential):
    digest = hashlib.sha256(credential.token.encode()).digest()
    return digest in config.applications[credential.app].token_digests


def assert_consistent(layout):
    pairs = channels(layout).values()
    assert all(ours == theirs for ours, theirs in pairs)
    assert len({ours for ours, _ in pairs}) == len(pairs)
    nodes, _ = configs(layout)
    credentials = [Credential.load(path) for path in layout.directory.glob("credentials/*/*")]
    assert len(credentials) == sum(len(node.applications) for node in nodes.values())
    assert all(accepts(nodes[credential.node], credential) for credential in credentials)
    endpoints = [(at.host, at.port) for at in load_network(layout).parts.values()]
    assert len(set(endpoints)) == len(endpoints)


def test_each_channel_has_a_secret_of_its_own_and_each_application_a_token(layout):
    assert_consistent(layout)
    applications = configs(layout)[0]["b"].applications
    assert {name: (app.weight, app.operator) for name, app in applications.items()} == {
        "operator": (1, True),
        "bob": (3, False),
    }


def test_only_the_network_file_is_open_to_others_and_it_has_no_secret(layout):
    rotate(layout, Phase.PREPARE)
    paths = layout.directory.rglob("*")
    assert [p for p in paths if stat.S_IMODE(p.stat().st_mode) & 0o077] in (
        [layout.network_file],
        [],
    )
    public = layout.network_file.read_text()
    secrets = json.loads(layout.secrets("b").read_text())
    assert not any(secret in public for each in secrets["shared"].values() for secret in each)
    assert "PRIVATE KEY" not in public
    assert Credential.load(layout.credential("b", "bob")).token not in public


def test_secrets_that_others_can_read_are_refused(layout):
    layout.secrets("a").chmod(0o640)
    with pytest.raises(NetworkError, match="chmod 600"):
        load_keyring(layout, "a")


def test_an_existing_network_is_not_overwritten(layout):
    with pytest.raises(NetworkError, match="already holds"):
        create_network(layout.directory, CHAIN)


@pytest.mark.parametrize(
    ("links", "settings", "message"),
    [
        ({}, {}, "needs a link"),
        ({("a", "b"): FAST, ("b", "a"): FAST}, {}, "at most one"),
        ({("a", "a"): FAST}, {}, "two different nodes"),
        ({("a", "../b"): FAST}, {}, "node name '../b'"),
        (CHAIN, {"applications": {"z": ["x"]}}, "no node 'z'"),
        (CHAIN, {"applications": {"a": ["x/y"]}}, "application name"),
        (CHAIN, {"applications": {"a": ["operator"]}}, "reserved"),
        (CHAIN, {"applications": APPS, "weights": {"bob": 0}}, "weight"),
        (CHAIN, {"base_port": 65534}, "do not fit"),
        (CHAIN, {"links_per_station": 0}, "positive"),
        (CHAIN, {"retention_s": float("nan")}, "positive"),
        (CHAIN, {"policy": "best"}, "policy 'best'"),
        (CHAIN, {"hosts": ["a b"]}, "not a host"),
        (CHAIN, {"hosts": ["0.0.0.0"]}, "not a host"),
        (CHAIN, {"hosts": ["fe80::1%lo"]}, "link-local"),
        (CHAIN, {"hosts": ["fe80::1"]}, "link-local"),
        (CHAIN, {"hosts": ["ff02::1"]}, "not a host"),
        (CHAIN, {"hosts": ["224.0.0.1"]}, "not a host"),
        (CHAIN, {"hosts": ["127.0.0.1", "192.0.2.1"]}, "loopback"),
        (CHAIN, {"hosts": ["2001:db8::1", "192.0.2.1"]}, "IPv6"),
    ],
)
def test_bad_settings_are_named_and_write_nothing(tmp_path, links, settings, message):
    with pytest.raises(NetworkError, match=message):
        create_network(tmp_path / "net", links, **settings)
    assert not (tmp_path / "net").exists()


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ('"version": 1', '"version": 2, "novelty": 0', "has version 2"),
        ('"version": 1', '"version": 2', "has version 2"),
        ('"qubits":20', '"qubits":"many"', "qubits"),
        ('"qubits":20', '"qubits":0', "qubits"),
        ('"decay_ms":100000', '"decay_ms":0', "decay_ms"),
        ('"station":"station.0"', '"station":"station.9"', "unknown station"),
        ('"a:b"', '"a:z"', "unknown node"),
        ('"links": {', '"links": [', "network.json"),
    ],
)
def test_a_wrong_edit_of_the_network_file_is_named(layout, old, new, message):
    text = layout.network_file.read_text()
    assert old in text
    layout.network_file.write_text(text.replace(old, new))
    for load in (load_network, lambda layout: load_neighbourhood(layout, "a")):
        with pytest.raises(NetworkError, match=message):
            load(layout)


def test_beyond_loopback_there_is_always_tls_and_ports_are_low(tmp_path):
    layout = create_network(tmp_path / "net", CHAIN, APPS, hosts=HOSTS)
    network = load_network(layout)
    assert {node.host for node in network.nodes.values()} == set(HOSTS)
    assert all(node.tls for node in network.nodes.values())
    assert all(at.port < 16384 for at in network.parts.values())
    assert "BEGIN CERTIFICATE" in Credential.load(layout.credential("b", "bob")).ca


def test_a_host_gets_its_own_secrets_and_no_others(tmp_path):
    layout = create_network(tmp_path / "net", CHAIN, APPS, hosts=HOSTS)
    exported = export_host(layout, HOSTS[1], tmp_path / "out").directory
    assert {str(p.relative_to(exported)) for p in exported.rglob("*.json")} == {
        "network.json",
        "secrets/b.json",
        "secrets/station.1.json",
        "secrets/recorder.1.json",
        "credentials/b/bob.json",
        "credentials/b/operator.json",
    }


def test_loopback_ports_are_reserved_and_outside_the_ephemeral_range(layout):
    for at in load_network(layout).parts.values():
        assert at.host == "127.0.0.1"
        assert at.port in addresses.FREE_PORTS
        with socket.socket() as probe, pytest.raises(OSError, match="in use"):
            probe.bind((at.host, at.port))


def test_a_network_on_another_loopback_host_gets_no_port_that_a_part_could_bring_there(tmp_path):
    first = create_network(tmp_path, CHAIN, hosts=["127.0.0.2"])
    ports = [at.port for at in load_network(first).parts.values()]
    with pytest.raises(NetworkError, match=r"127\.0\.0\.3 has too few free ports"):
        next(addresses.free_ports("127.0.0.3", among=ports))


@pytest.mark.parametrize("size", [1, 3, None])
def test_stations_keep_to_their_size_and_to_their_leads_host(size, monkeypatch):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(32)))
    links = {(f"n{i:02}", f"n{j:02}"): FAST for i in range(12) for j in range(i)}
    network = plan_network(links, hosts=HOSTS, links_per_station=size, own_station=["n05:n02"])
    loads = {name: [] for name in network.stations}
    for name, link in network.links.items():
        loads[link.station].append(name)
        assert network.stations[link.station].host == network.nodes[name[:3]].host
    assert len(network.links) == len(links)
    assert ["n02:n05"] in loads.values()
    assert all(1 <= len(load) <= (size or 9) for load in loads.values())  # an eighth of 66


@pytest.mark.parametrize("seed", range(5))
def test_any_run_of_edits_keeps_the_files_consistent_and_spares_other_secrets(layout, seed):
    rng = random.Random(seed)
    for _ in range(12):
        network, before = load_network(layout), channels(layout)
        ends, node = tuple(sorted(rng.sample("abcde", 2))), rng.choice(list(network.nodes))
        if rng.random() < 0.3:
            has = "x" in network.nodes[node].applications
            (changes.remove_application if has else changes.add_application)(layout, "x", [node])
        elif ":".join(ends) in network.links:
            changes.remove_link(layout, ":".join(ends[::-1]))
        else:
            changes.add_links(layout, {ends: FAST})
        assert_consistent(layout)
        after = channels(layout)
        assert all(after[channel] == before[channel] for channel in before.keys() & after.keys())


def test_each_phase_of_a_rotation_works_with_the_one_before_and_the_last_ends_the_old(layout):
    def state():
        shown = load_keyring(layout, "b").identities[0].certificate
        credential = Credential.load(layout.credential("b", "bob"))
        return channels(layout), configs(layout)[0]["b"], shown, credential

    def works(ours, theirs):
        secrets, node, shown, _ = ours
        their_secrets, _, _, credential = theirs
        return (
            all(secrets[key][0][0] in their_secrets[key][1] for key in secrets),
            accepts(node, credential),
            shown in credential.ca,
        )

    first = before = state()
    for phase in (Phase.PREPARE, Phase.PREPARE, Phase.SWITCH, Phase.SWITCH, Phase.RETIRE):
        rotate(layout, phase)
        assert_consistent(layout)
        after = state()
        assert all(works(before, after) + works(after, before))
        before = after
    assert not any(works(first, after) + works(after, first))
    assert not layout.rotation_file.exists()


def test_an_application_keeps_its_weight_when_it_is_added_to_more_nodes(layout):
    changes.add_application(layout, "bob", ["a"], weight=3)
    changes.add_application(layout, "bob", ["c"], weight=2)
    changes.add_links(layout, {("c", "d"): FAST})
    changes.add_application(layout, "bob")
    weights = [node.applications["bob"].weight for node in load_network(layout).nodes.values()]
    assert weights == [3, 3, 2, 3]


def test_phases_cannot_be_skipped(layout):
    with pytest.raises(NetworkError, match="prepare comes first"):
        rotate(layout, Phase.SWITCH)
    rotate(layout, Phase.PREPARE)
    with pytest.raises(NetworkError, match="retire cannot follow prepare"):
        rotate(layout, Phase.RETIRE)


def test_edits_during_a_rotation_survive_it(layout):
    rotate(layout, Phase.PREPARE)
    changes.add_links(layout, {("c", "d"): FAST})
    changes.remove_application(layout, "alice")
    rotate(layout, Phase.SWITCH)
    changes.add_application(layout, "carol")
    changes.remove_link(layout, "a:b")
    rotate(layout, Phase.RETIRE)
    assert_consistent(layout)


def test_an_export_does_not_replace_another_networks_first_folder(layout, tmp_path):
    other = create_network(tmp_path / "other", CHAIN)
    before = other.network_file.read_bytes(), other.secrets("a").read_bytes()
    with pytest.raises(NetworkError, match="holds another network"):
        export_host(layout, "127.0.0.1", other.directory)
    assert (other.network_file.read_bytes(), other.secrets("a").read_bytes()) == before
    for source in (other, layout):
        export_host(source, "127.0.0.1", tmp_path / "out")


def test_a_mistake_in_the_json_is_named_with_its_line(layout):
    lines = layout.network_file.read_text().splitlines()
    layout.network_file.write_text("\n".join([*lines[:3], "// a remark", *lines[3:]]))
    with pytest.raises(NetworkError, match=r"network\.json, line 4: JSON is malformed"):
        load_network(layout)


def test_a_key_that_appears_twice_is_refused(layout):
    layout.network_file.write_text(layout.network_file.read_text().replace('"b:c"', '"a:b"'))
    with pytest.raises(NetworkError, match="'a:b' appears twice"):
        load_network(layout)


def test_an_earlier_releases_file_gets_the_same_id_each_time_that_it_is_put_back(layout):
    earlier, ids = json.loads(layout.network_file.read_text()), set()
    del earlier["id"]
    for _ in range(2):
        layout.network_file.write_text(json.dumps(earlier))
        changes.remove_application(layout, "bob")
        ids.add(load_network(layout).id)
    assert len(ids) == 1 and "" not in ids


def test_a_count_of_removals_that_no_record_could_hold_is_refused(layout):
    edited = json.loads(layout.network_file.read_text()) | {"removals": {"a:b": 2**64}}
    layout.network_file.write_text(json.dumps(edited))
    with pytest.raises(NetworkError, match="removals"):
        load_network(layout)
