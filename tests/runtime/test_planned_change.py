"""Each change is made with the operator's commands, under a key order that must be fulfilled."""

import pytest

from entlink import Client, Credential, Denied, Reason, Refused
from entlink.cli import main
from entlink.runtime.config.network import UNREADY_STATES
from entlink.runtime.config.network_file import load_network
from tests.support.cluster import FAST, eventually
from tests.support.traffic import KEY_CHAIN, KEY_PAIRS, assert_serves, key_order, link_state

NEW_LINKS = """\
a,b,qubits,emitters,km,attempt_hz,success_prob,fidelity,decay_ms
a,c,20,20,2,100000,0.001,0.98,1e5
d,b,20,20,2,100000,0.001,0.98,1e5
"""


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(KEY_CHAIN, tls=True)


def operate(cluster, *arguments):
    assert main([*map(str, arguments), "--dir", str(cluster.layout.directory)]) == 0


def test_both_ends_restart(cluster):
    before = cluster.supervisor.pids()
    with key_order(cluster.layout, KEY_PAIRS, restarts=True) as key:
        for node in "ab":
            key.await_progress()
            operate(cluster, "restart", node)
    after = cluster.supervisor.pids()
    assert {part for part in before if before[part] != after[part]} == {"a", "b"}


def test_draining_refuses_new_orders_and_waits_for_held_qubits(cluster, capsys):
    terms = {"pairs": 2, "min_fidelity": 0.5, "deadline_ms": 20e3, "hold_ms": 50e3}
    with (
        Client(cluster.credential("a", "alice")) as alice,
        Client(cluster.credential("b", "bob")) as bob,
    ):
        bob.accept("*/alice")
        order = alice.create_keep("b", "bob", together=True, **terms)
        ours, theirs = next(order), next(bob.receive())
        assert main(["drain", "b", "--timeout", "0", "-d", str(cluster.layout.directory)]) == 2
        assert "2 qubits held" in capsys.readouterr().err
        with pytest.raises(Refused) as refused:
            alice.create_keep("b", "bob", **terms)
        assert refused.value.reason == Reason.DRAINING
        alice.release(ours)
        bob.release(theirs)
        operate(cluster, "drain", "b")
    operate(cluster, "drain", "b", "--undo")
    assert_serves(cluster.layout)


def test_links_and_a_node_come_and_go(cluster, tmp_path):
    layout, supervisor = cluster.layout, cluster.supervisor
    (tmp_path / "new.csv").write_text(NEW_LINKS)
    with key_order(layout, KEY_PAIRS) as key:
        key.await_progress()
        operate(cluster, "link", "add", tmp_path / "new.csv")
        operate(cluster, "app", "add", "alice", "d")
        operate(cluster, "reload")
        for node, peer in ("ac", "ca", "db", "bd"):
            eventually(
                lambda n=node, p=peer: link_state(layout, n, p) not in (None, *UNREADY_STATES)
            )
        assert_serves(layout, "a", "c")
        for link in ("c:a", "b:c"):
            operate(cluster, "link", "remove", link)
        supervisor.reload()
        assert link_state(layout, "a", "c") is None
    assert_serves(layout, "d", "b")
    assert supervisor.pids().keys() == load_network(layout).parts.keys()


def test_an_edited_file_is_shown_and_then_applied(make_cluster, tmp_path, capsys):
    cluster = make_cluster(KEY_CHAIN | {("c", "e"): FAST})
    layout, edited = cluster.layout, tmp_path / "links.csv"
    edited.write_text(NEW_LINKS.replace("a,c,20,20", "c,b,8,8") + "a,b,20,20,2,1e5,0.005,0.98,1e5")
    before = layout.network_file.read_text()
    operate(cluster, "apply", edited, "--dry-run")
    assert capsys.readouterr().out.splitlines() == [
        "+ node d on 127.0.0.1, with operator, alice, bob",
        "~ link b:c: qubits 20 -> 8, emitters 20 -> 8, success_prob 0.005 -> 0.001; it restarts",
        "+ link b:d",
        "- link c:e; its open orders fail",
        "- node e, with its secrets and credentials",
        "Nothing was changed.",
    ]
    assert layout.network_file.read_text() == before
    with key_order(layout, KEY_PAIRS) as key:
        key.await_progress()
        operate(cluster, "apply", edited, "--yes")
    eventually(lambda: cluster.supervisor.pids().keys() == load_network(layout).parts.keys())
    cluster.supervisor.wait_ready()
    assert_serves(layout, "d", "b")
    assert_serves(layout, "c", "b")
    with Client(cluster.credential("c", "alice")) as alice:
        assert [link.calibration.qubits for link in alice.links()] == [8]
    assert not (layout.secrets("e").exists() or cluster.credential("e", "alice").exists())
    operate(cluster, "apply", edited)
    assert "already matches" in capsys.readouterr().out


def test_a_node_can_be_kept_drained_across_a_crash(cluster):
    operate(cluster, "drain", "b", "--keep")
    cluster.kill_and_restart("b")
    with Client(cluster.credential("a", "alice")) as alice, pytest.raises(Refused) as refused:
        alice.create_measure("b", "bob", pairs=1, min_fidelity=0.5, deadline_ms=20e3)
    assert refused.value.reason == Reason.DRAINING
    operate(cluster, "drain", "b", "--undo")
    cluster.kill_and_restart("b")
    assert_serves(cluster.layout)


def test_a_backup_brings_back_an_order_that_both_ends_had_lost(cluster, tmp_path, capsys):
    backup, folder = tmp_path / "a.zip", str(cluster.layout.directory)
    with (
        Client(cluster.credential("a", "alice")) as alice,
        Client(cluster.credential("b", "bob")) as bob,
    ):
        bob.accept("*/alice")
        order = alice.create_measure("b", "bob", pairs=10**6, min_fidelity=0.5, deadline_ms=600e3)
        operate(cluster, "backup", "a", backup)
    assert backup.stat().st_mode & 0o077 == 0
    for node in "ab":
        cluster.supervisor.wipe(node)
    cluster.supervisor.start("a")
    eventually(lambda: link_state(cluster.layout, "a", "b"))
    operate(cluster, "restore", "a", backup)
    cluster.kill_and_restart("b")
    with Client(cluster.credential("b", "bob")) as bob:
        assert bob.look_up(order.name).terms == order.terms

    assert main(["restore", "b", str(backup), "-d", folder]) == 2
    assert "not a backup of node b" in capsys.readouterr().err
    data = bytearray(backup.read_bytes())
    data[len(data) // 2] ^= 0xFF
    backup.write_bytes(data)
    assert main(["restore", "a", str(backup), "-d", folder]) == 2
    assert "damaged" in capsys.readouterr().err
    assert link_state(cluster.layout, "a", "b") not in UNREADY_STATES


def test_an_application_comes_and_goes(cluster):
    with key_order(cluster.layout, KEY_PAIRS // 4):
        operate(cluster, "app", "add", "carol", "a", "--weight", 2)
        cluster.supervisor.reload()
        credential = Credential.load(cluster.credential("a", "carol"))
        with Client(credential) as carol:
            assert [link.peer for link in carol.links()] == ["b"]
            operate(cluster, "app", "remove", "carol")
            cluster.supervisor.reload()
            with pytest.raises(Denied):
                carol.links()
        with pytest.raises(Denied):
            Client(credential).connect()


def test_every_secret_rotates(cluster):
    old = Credential.load(cluster.credential("a", "alice"))
    with key_order(cluster.layout, KEY_PAIRS, restarts=True) as key:
        for phase, part in (("prepare", "a"), ("switch", "a:b"), ("retire", None)):
            key.await_progress()
            operate(cluster, "rotate", phase)
            if part:  # It comes back a phase ahead of the others.
                cluster.kill_and_restart(part)
                key.await_progress()
            cluster.supervisor.reload()
    new = Credential.load(cluster.credential("a", "alice"))
    assert new.ca != old.ca
    with pytest.raises(Denied):
        Client(Credential(old.app, old.node, old.host, old.port, old.token, new.ca)).connect()
    cluster.kill_and_restart("b")
    assert_serves(cluster.layout)
