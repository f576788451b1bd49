"""A revoked secret stays dead, an edit can be run again, and `reload` knows whether it worked."""

import itertools
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from hashlib import sha256
from pathlib import Path
from threading import Event, Thread

import pytest

from entlink import Client, Credential, Denied
from entlink.runtime import setup
from entlink.runtime.config import addresses, changes
from entlink.runtime.config.export import export_host
from entlink.runtime.config.keyring import load_keyring
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network, save_network
from entlink.runtime.config.rotation import Phase, rotate
from entlink.runtime.errors import NetworkError
from entlink.runtime.setup import create_network
from tests.runtime.test_setup import APPS, accepts, assert_consistent, channels, configs
from tests.support.cluster import CHAIN, FAST, PATIENCE_S, eventually
from tests.support.commands import command
from tests.support.traffic import assert_serves, link_state


@pytest.fixture
def layout(tmp_path):
    return create_network(tmp_path / "net", CHAIN, APPS, tls=True)


def secrets_of(layout, link):
    return {each for key, (ours, _) in channels(layout).items() if key[0] == link for each in ours}


def move(layout, part, **address):
    with changes.editing(layout) as network:
        entry = network.parts[part]
        address = address or {"port": next(addresses.free_ports(entry.host))}
        for field, value in address.items():
            setattr(entry, field, value)
        save_network(layout, network)


def test_what_is_removed_during_a_rotation_does_not_come_back_with_it(layout):
    rotate(layout, Phase.PREPARE)
    rotate(layout, Phase.SWITCH)
    revoked, known = Credential.load(layout.credential("b", "bob")), secrets_of(layout, "b:c")
    key = load_keyring(layout, "c").identities[0]
    changes.remove_application(layout, "bob")
    changes.remove_node(layout, "c")
    assert revoked.token not in layout.rotation_file.read_text()
    changes.add_application(layout, "bob", ["b"])
    changes.add_links(layout, {("b", "c"): FAST})
    rotate(layout, Phase.RETIRE)
    assert_consistent(layout)
    assert not accepts(configs(layout)[0]["b"], revoked)
    assert not known & secrets_of(layout, "b:c")
    assert key not in load_keyring(layout, "c").identities


def test_a_rotation_reaches_a_links_new_station(layout):
    old = secrets_of(layout, "b:c")
    rotate(layout, Phase.PREPARE)
    changes.use_drivers(layout, "b:c", changes.Drivers("simulator", None, {}))
    rotate(layout, Phase.SWITCH)
    rotate(layout, Phase.RETIRE)
    assert_consistent(layout)
    assert not old & secrets_of(layout, "b:c")


@pytest.mark.parametrize("words", ["app remove bob", "remove b", "apply links.csv --yes"])
def test_a_removal_that_is_interrupted_at_any_step_is_finished_by_running_it_again(
    layout, tmp_path, monkeypatch, words
):
    monkeypatch.chdir(tmp_path)
    header = "a,b,qubits,emitters,km,attempt_hz,success_prob,fidelity,decay_ms"
    (tmp_path / "links.csv").write_text(f"{header}\na,c,20,20,2,1e5,0.001,0.98,5000\n")
    rotate(layout, Phase.PREPARE)
    revoked = Credential.load(layout.credential("b", "bob"))
    assert all('"bob"' in file.read_text() for file in (layout.secrets("b"), layout.rotation_file))
    real = {name: getattr(os, name) for name in ("replace", "unlink")}
    for stop_at in itertools.count():
        copy = Layout(shutil.copytree(layout.directory, tmp_path / str(stop_at)))
        steps = itertools.count()

        def step(name, *arguments, steps=steps, stop_at=stop_at):
            if next(steps) == stop_at:
                raise KeyboardInterrupt
            real[name](*arguments)

        with monkeypatch.context() as patch:
            for name in real:
                patch.setattr(os, name, lambda *arguments, name=name: step(name, *arguments))
            if command(copy, *words.split()) == 0:
                break
        assert command(copy, *words.split()) == 0
        assert not copy.credential("b", "bob").exists()
        if copy.secrets("b").exists():
            held = load_keyring(copy, "b")
            assert "bob" not in held.token_digests | held.application_ids
            assert ("bob", sha256(revoked.token.encode()).digest()) in held.revoked
        assert '"bob"' not in copy.rotation_file.read_text()
        changes.add_links(copy, {("b", "d"): FAST})
        changes.add_application(copy, "bob")
        assert_consistent(copy)
        assert not accepts(configs(copy)[0]["b"], revoked)
    assert stop_at > 4


def test_an_open_question_holds_up_no_other_command_and_undoes_no_edit(layout):
    def approve(*_):
        other = Thread(target=changes.remove_application, args=(layout, "bob"), daemon=True)
        other.start()
        other.join(PATIENCE_S)
        return True

    with pytest.raises(NetworkError, match="changed the network meanwhile"):
        changes.match_links(layout, {("a", "b"): FAST}, None, approve)
    assert "bob" not in load_network(layout).nodes["b"].applications


def test_a_nodes_former_host_does_not_answer_for_it(tmp_path, capsys):
    hosts = ["127.0.0.2", "127.0.0.3"]
    layout = create_network(tmp_path / "net", CHAIN, APPS, hosts=hosts, tls=True)
    former = export_host(layout, hosts[0], tmp_path / "former")
    former.node_disk("c").mkdir(parents=True)
    move(layout, "c", host=hosts[1])
    export_host(layout, hosts[0], former.directory)
    assert changes.follow_addresses(former) == []
    assert command(former, "stop", "c") == 2
    assert "on its own machine" in capsys.readouterr().err


def test_of_two_set_ups_at_once_one_makes_the_whole_network(tmp_path, monkeypatch):
    save, inside, second_saves = setup.save_keyrings, Event(), Event()

    def save_and_linger(*arguments, **options):
        save(*arguments, **options)
        if inside.is_set():
            second_saves.set()
        else:
            inside.set()
            second_saves.wait(0.5)

    monkeypatch.setattr(setup, "save_keyrings", save_and_linger)
    with ThreadPoolExecutor(1) as pool:
        first = pool.submit(create_network, tmp_path, CHAIN, APPS)
        inside.wait()
        with pytest.raises(NetworkError, match="already holds"):
            create_network(tmp_path, CHAIN, APPS)
    assert_consistent(first.result())


def test_a_node_whose_address_awaits_a_restart_takes_a_revocation_at_once(cluster, capsys):
    revoked = Credential.load(cluster.credential("b", "alice"))
    move(cluster.layout, "b")
    assert command(cluster.layout, "app", "remove", "alice") == 0
    assert command(cluster.layout, "reload") == 0
    with pytest.raises(Denied):
        Client(revoked).connect()
    assert "until `entlink restart b`" in capsys.readouterr().err


def test_reload_names_each_part_that_has_not_taken_the_files_on(cluster, capsys):
    layout = cluster.layout
    revoked = Credential.load(cluster.credential("b", "alice"))
    assert command(layout, "app", "remove", "alice") == 0
    layout.secrets("a").write_text('{"version": 1}')
    assert command(layout, "reload") == 2
    assert "a: the secrets of a have none" in capsys.readouterr().err
    with pytest.raises(Denied):
        Client(revoked).connect()
    cluster.supervisor.pause("c")
    assert command(layout, "reload", "--timeout", 1) == 2
    assert "c: no answer" in capsys.readouterr().err


def test_a_station_ends_the_sessions_of_a_retired_secret(make_cluster):
    layout = make_cluster({("a", "b"): FAST}).layout
    old = {node: layout.secrets(node).read_bytes() for node in "ab"}
    operator = layout.credential("a", "operator").read_bytes()
    for phase in Phase:
        rotate(layout, phase)
    for node, secrets in old.items():
        layout.secrets(node).write_bytes(secrets)
    layout.credential("a", "operator").write_bytes(operator)
    assert command(layout, "reload") == 0
    eventually(lambda: link_state(layout, "a", "b") == "down")


def test_any_retention_that_is_accepted_works(make_cluster):
    assert_serves(make_cluster(retention_s=1e300).layout)


def test_no_setting_drops_links_or_shares_a_port(tmp_path):
    hosts = ["localhost", "127.0.0.1"]
    layout = create_network(tmp_path, CHAIN, hosts=hosts, base_port=7000, links_per_station=10**400)
    network = load_network(layout)
    assert len(network.links) == len(CHAIN)
    assert len({at.port for at in network.parts.values()}) == len(network.parts)


def test_a_network_whose_policy_is_gone_gets_the_default(layout):
    layout.network_file.write_text(layout.network_file.read_text().replace('"entlink"', '"share"'))
    assert configs(layout)[0]["a"].policy == "entlink"


def test_a_misspelt_calibration_is_named(layout):
    text = layout.network_file.read_text().replace('"km"', '"best_fidelty":1,"km"')
    layout.network_file.write_text(text)
    with pytest.raises(NetworkError, match="best_fidelty"):
        load_network(layout)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")
def test_what_root_writes_belongs_to_the_folders_owner(layout):
    nobody = 65534
    layout.node_disk("a").mkdir(parents=True)
    for path in (layout.directory, *layout.directory.rglob("*")):
        os.chown(path, nobody, nobody)
    assert command(layout, "stop", "a") == command(layout, "app", "add", "carol") == 0
    assert {path.stat().st_uid for path in layout.directory.rglob("*")} == {nobody}


@pytest.mark.parametrize("unit", ["entlink", "entlink-node", "entlink-station"])
def test_every_unit_reloads_by_the_command_that_fails_if_a_part_has_not(unit):
    text = (Path(__file__).parents[2] / "deploy" / f"{unit}@.service").read_text()
    assert "\nExecReload=/opt/entlink/bin/entlink reload\n" in text


def test_a_links_new_station_shares_no_secret_with_the_former_one(layout):
    def of_station():
        keyring = load_keyring(layout, load_network(layout).links["b:c"].station)
        return {secret for secrets in keyring.shared.values() for secret in secrets}

    former = of_station()
    changes.use_drivers(layout, "b:c", changes.Drivers("simulator", None, {}))
    assert_consistent(layout)
    assert not former & of_station()


def test_no_host_is_exported_to_a_folder_with_anothers_secrets(tmp_path, capsys):
    layout = create_network(tmp_path / "net", CHAIN, APPS, hosts=["10.0.0.1", "10.0.0.2"])
    had = (out := export_host(layout, "10.0.0.1", tmp_path / "out")).parts_with_secrets()
    assert command(layout, "export", "10.0.0.2", out.directory) == 2
    assert "another host's secrets" in capsys.readouterr().err and out.parts_with_secrets() == had


def test_an_earlier_file_that_names_a_removed_application_is_not_exported(layout, tmp_path, capsys):
    earlier = layout.network_file.read_bytes()
    changes.remove_application(layout, "bob")
    layout.network_file.write_bytes(earlier)
    assert command(layout, "export", "127.0.0.1", tmp_path / "out") == 2
    assert "none for 'bob'" in capsys.readouterr().err and not (tmp_path / "out").exists()
    changes.remove_application(layout, "bob")
    assert command(layout, "export", "127.0.0.1", tmp_path / "out") == 0
