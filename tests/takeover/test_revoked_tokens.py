"""A revocation reaches each node that can be reached, whatever etcd does."""

import os
import shutil
import signal
from hashlib import sha256
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from entlink import Client, Credential, Denied, EntlinkError
from entlink.cli import reload, revocation
from entlink.client.calls.waiting import ask
from entlink.runtime import linux
from entlink.runtime.config import changes, keyring, revocations
from entlink.runtime.config.addresses import LOOPBACK
from entlink.runtime.config.export import export_host
from entlink.runtime.faults import UNREACHABLE, Fault
from entlink.wire.client_messages import Ok, Revoke
from tests.support.cluster import FAST, PATIENCE_S, eventually
from tests.support.commands import await_link, command
from tests.support.sites import AN_HOUR, SPARE, A, B, C, warden_of


@pytest.fixture(autouse=True)
def patience(monkeypatch):
    monkeypatch.setattr(revocation, "ANSWER_WITHIN_S", PATIENCE_S)


def cut_off_from_etcd(site, host):
    """Only its warden talks to etcd."""
    os.kill(warden := warden_of(site.running[host]), signal.SIGSTOP)
    return warden


def is_denied(credential):
    try:
        with Client(credential, timeout_s=PATIENCE_S):
            return False
    except Denied:
        return True


def credential_of(site, app="alice", node="b"):
    return Credential.load(site.first.credential(node, app))


@pytest.mark.parametrize(("action", "workers"), [("remove", 1), ("renew", 1), ("renew", 2)])
def test_a_node_saves_a_revocation_that_its_host_does_not_hear_of(site, capsys, action, workers):
    assert command(site.first, "workers", workers, "b") == 0
    assert command(site.layout(B), "restart", "b") == 0
    site.board._etcd.change([site.board._notice("cooling/0", site.latest.parts_on(B))], {})
    revoked, warden = credential_of(site), cut_off_from_etcd(site, B)
    site.lapse(B)  # Its parts stay, as if they had just been taken over.
    with Client(revoked, timeout_s=PATIENCE_S) as connected:
        assert f"The nodes on {B} have been told" in site.said(
            capsys, "app", action, "alice", status=0
        )
        with pytest.raises(Denied):
            connected.links()
    for change in (site.running[B].reload, lambda: site.running[B].restart("b")):
        assert all(is_denied(revoked) for _ in range(4 * workers))
        change()
        eventually(lambda: site.report("b"))
    assert is_denied(revoked) and not is_denied(credential_of(site, "bob"))
    os.kill(warden, signal.SIGCONT)
    assert command(site.first, "app", "add", "alice") == 0
    site.export(B)
    eventually(lambda: not is_denied(credential_of(site)))


def test_a_host_that_has_its_lease_and_not_the_version_fails_the_command(site, monkeypatch, capsys):
    monkeypatch.setattr(reload, "TIMEOUT_S", 1)
    revoked, _ = credential_of(site), cut_off_from_etcd(site, B)
    said = site.said(capsys, "app", "remove", "alice", status=2)
    assert B in said.partition("serve as before")[2] and is_denied(revoked)


def test_a_whole_cut_fails_the_command_and_names_the_host(make_site, monkeypatch, capsys):
    site = make_site(standbys=1)
    monkeypatch.setattr(revocation, "ANSWER_WITHIN_S", 0.5)
    revoked = credential_of(site)
    site.kill(SPARE)  # It would take the host over.
    site.running[B].signal_host(signal.SIGSTOP)
    site.lapse(B, SPARE)
    eventually(lambda: all(B in site.board.notices().reports[host].silent for host in (A, C)))
    said = site.said(capsys, "app", "remove", "alice", "b", status=2)
    assert f"The token may still work on {B}," in said
    site.running[B].signal_host(signal.SIGCONT)
    eventually(lambda: is_denied(revoked))


def test_a_token_is_revoked_while_etcd_is_down(site, capsys):
    revoked = [credential_of(site, node=node) for node in "abc"]
    site.etcd.kill()
    assert "told" not in site.said(capsys, "app", "remove", "bob", "a", "z", status=2)
    said = site.said(capsys, "app", "remove", "alice", status=2)
    assert "etcd does not answer" in said and "each node has been told" in said
    assert all(map(is_denied, revoked)) and not is_denied(credential_of(site, "bob", "a"))
    site.etcd.start()
    assert command(site.first, "app", "remove", "alice") == 0


@pytest.mark.parametrize("has_moved", [False, True])
def test_a_revoked_client_is_told_so_wherever_its_node_runs(site, has_moved):
    await_link(site.first, "a", "b")
    revoked = credential_of(site, node="a")
    assert command(site.first, "app", "remove", "alice") == 0
    if has_moved:
        site.lose(A)
    eventually(lambda: site.report("a"))
    with pytest.raises(EntlinkError) as raised, Client(revoked, timeout_s=PATIENCE_S):
        pass
    assert raised.type is Denied


def test_a_retired_token_works_on_no_host(site, monkeypatch, capsys):
    old = credential_of(site)
    for phase in ("prepare", "switch"):
        assert command(site.first, "rotate", phase) == 0
        site.export(A, B, C, SPARE)
        eventually(lambda: "needs new secrets" not in site.said(capsys, "status"))
    eventually(lambda: not is_denied(credential_of(site, "operator")))
    monkeypatch.setattr(reload, "TIMEOUT_S", 1)
    cut_off_from_etcd(site, B)
    assert B in site.said(capsys, "rotate", "retire", status=2).partition("serve as before")[2]
    assert is_denied(replace(credential_of(site), token=old.token))
    assert not is_denied(credential_of(site))


def revoke(cluster, app, credential):
    digests = [sha256(credential.token.encode()).hexdigest()]
    with Client(cluster.credential("b", app), timeout_s=PATIENCE_S) as client:
        client._run(ask(client, Revoke, Ok, digests=digests))


def test_only_an_operator_revokes_and_a_failing_disk_is_named(cluster):
    bob = Credential.load(cluster.credential("b", "bob"))
    with pytest.raises(Denied):
        revoke(cluster, "alice", bob)
    assert not is_denied(bob)
    cluster.layout.revocations("b").parent.touch()  # It cannot be made a folder.
    with pytest.raises(EntlinkError, match="a restart could undo this"):
        revoke(cluster, "operator", bob)
    cluster.supervisor.reload()
    assert is_denied(bob)


def test_a_node_forgets_only_the_oldest_revocations_and_none_that_its_secrets_need(
    cluster, monkeypatch
):
    layout = cluster.layout
    for module in (keyring, revocations):
        monkeypatch.setattr(module, "MAX_REVOKED", 3)
    revoke(cluster, "operator", bob := Credential.load(cluster.credential("b", "bob")))
    for _ in range(5):
        assert command(layout, "app", "renew", "alice") == 0
        held = keyring.load_keyring(layout, "b")
        latest = [digest for _, digest in held.revoked]
        revocations.adopt(layout, "b", latest, [digest for _, digest in held.tokens])
    assert len(latest) == 3
    assert revocations.load(layout, "b") == {*latest, sha256(bob.token.encode()).digest()}


def test_without_etcd_earlier_secrets_bring_no_token_back(cluster, capsys):
    layout, leaked = cluster.layout, Credential.load(cluster.credential("b", "bob"))
    earlier = layout.secrets("b").read_bytes()
    assert command(layout, "app", "renew", "bob") == command(layout, "reload") == 0
    layout.secrets("b").write_bytes(earlier)
    assert command(layout, "reload") == 0
    assert "a revoked token of bob" in capsys.readouterr().err
    assert command(layout, "restart", "b") == 0
    assert is_denied(leaked)


def test_without_etcd_a_node_that_moves_takes_its_revocations_along(cluster, tmp_path, capsys):
    layout, leaked = cluster.layout, Credential.load(cluster.credential("b", "bob"))
    revoke(cluster, "operator", leaked)  # Like a backup, the secrets do not show it.
    assert command(layout, "move", "b", "--to", "127.0.0.2", "--now", "--force") == 0
    assert "b has revoked this folder's token of bob" in capsys.readouterr().out
    revoked = keyring.load_keyring(export_host(layout, "127.0.0.2", tmp_path / "new"), "b").revoked
    assert revoked == (("bob", sha256(leaked.token.encode()).digest()),)


@pytest.mark.parametrize("words", [("remove", "alice"), ("renew", "alice")])
def test_a_repeat_tells_the_node_what_the_first_run_could_not(site, monkeypatch, capsys, words):
    site.board._etcd.change([site.board._notice("cooling/0", site.latest.parts_on(B))], {})
    leaked, _ = credential_of(site), cut_off_from_etcd(site, B)
    site.lapse(B)
    with monkeypatch.context() as patch:
        patch.setattr(revocation, "tell", Mock(side_effect=KeyboardInterrupt))
        assert command(site.first, "app", *words) == 128 + signal.SIGINT
    assert not is_denied(leaked)
    assert command(site.first, "app", *words) == 0
    assert is_denied(leaked)


def test_a_host_that_goes_back_to_an_earlier_version_brings_no_token_back(site):
    leaked, there = credential_of(site), site.layout(B)
    earlier = there.network_file.read_bytes()
    assert command(site.first, "app", "remove", "alice") == 0
    site.kill(B)
    site.etcd.kill()
    shutil.rmtree(there.version(0).parent)
    there.network_file.write_bytes(earlier)
    site.start(B)
    eventually(lambda: not command(there, "takeover", "trust-files") and site.report("b"))
    assert is_denied(leaked)


def test_a_removed_node_counts_until_its_host_has_stopped_it(site, capsys):
    leaked, warden = credential_of(site, node="c"), cut_off_from_etcd(site, C)
    changes.remove_node(site.first, "c")
    assert f"may still work on {C}" in site.said(capsys, "app", "remove", "alice", status=2)
    assert not is_denied(leaked)
    os.kill(warden, signal.SIGCONT)
    eventually(lambda: command(site.first, "app", "remove", "alice") == 0)


def test_a_refused_removal_revokes_nothing(site, capsys):
    assert "told" not in site.said(capsys, "app", "remove", "operator", status=2)
    assert not is_denied(credential_of(site, "operator"))


def test_a_node_that_cannot_reload_is_told(site):
    leaked = credential_of(site)
    site.layout(B).secrets("b").chmod(0o644)
    assert command(site.first, "app", "remove", "alice") == 0
    assert is_denied(leaked)


def test_the_operators_own_token_is_renewed(site):
    former = credential_of(site, "operator")
    assert command(site.first, "app", "renew", "operator") == 0
    assert is_denied(former)


@pytest.mark.parametrize("way", ["command", "report"])
def test_a_standby_learns_what_was_revoked_without_etcd(site, monkeypatch, capsys, way):
    await_link(site.first, "b", "a")
    leaked, standbys = credential_of(site), site.latest.nodes["b"].standbys
    site.etcd.kill()
    if way == "report":
        monkeypatch.setattr(revocation, "ANSWER_WITHIN_S", 3)
        wardens = [cut_off_from_etcd(site, host) for host in standbys]
    said = site.said(capsys, "app", "remove", "alice", "b", status=2)
    if way == "report":
        assert all(host in said.partition("may still work")[2] for host in standbys)
        for warden in wardens:
            os.kill(warden, signal.SIGKILL)
        site.etcd.start()
        eventually(lambda: site.board.notices().reports[B].revoked)
        site.lose(B)
    else:
        site.kill(B)
        site.etcd.start()
        site.await_take_over(B)
    eventually(lambda: site.report("b"))
    assert is_denied(leaked)


def test_a_lost_host_counts_until_it_is_taken_out(site, monkeypatch, capsys):
    await_link(site.first, "b", "a")
    site.lose(B)
    with monkeypatch.context() as patch:
        patch.setattr(revocation, "ANSWER_WITHIN_S", 0.5)
        said = site.said(capsys, "app", "remove", "alice", status=2)
    assert B in said.partition("may still work")[2]
    assert command(site.first, "app", "remove", "bob", "a") == 0  # It has never run that node.
    assert command(site.first, "takeover", "setup", "--standby", SPARE) == 0
    assert command(site.first, "app", "remove", "alice") == 0


def test_nothing_is_retired_while_a_host_without_etcd_lacks_its_export(site, capsys):
    for phase in ("prepare", "switch"):
        assert command(site.first, "rotate", phase) == 0
        site.export(A, C, SPARE)
    site.await_reports(lambda report: report.revision.number == site.latest.revision.number)
    site.running[B].set_faults([Fault(0, UNREACHABLE, LOOPBACK, AN_HOUR)], linux.now_ns())
    site.lapse(B)  # Its warden takes a new lease only until it has read that.
    eventually(lambda: B not in site.board.notices().leased or site.lapse(B))
    assert B in site.said(capsys, "rotate", "retire", status=2).partition("First export to")[2]


@pytest.fixture
def come_back(site):
    """Puts the first folder back as it is now."""
    folder = site.first.directory
    backup = shutil.copytree(folder, folder.with_name("backup"))
    return lambda: (shutil.rmtree(folder), backup.rename(folder))


def test_a_first_folder_from_a_backup_undoes_no_renewal(site, come_back, capsys):
    leaked = credential_of(site)
    assert command(site.first, "app", "renew", "alice", "b") == 0
    site.export(*site.running)
    renewed = credential_of(site)
    come_back()
    assert f"b on {B}" in site.said(capsys, "app", "add", "key", status=2)
    assert command(site.first, "export", B, site.layout(B).directory) == 2
    assert command(site.first, "app", "add", "key", "a") == 0
    site.etcd.kill()
    assert "refuses the token" in site.said(capsys, "app", "remove", "bob", "b", status=2)
    assert is_denied(credential_of(site, "bob"))
    site.etcd.start()
    shutil.copy(site.layout(B).secrets("b"), site.first.secrets("b"))
    assert command(site.first, "app", "add", "key") == 2  # Its credential is still the leaked one.
    shutil.copy(site.layout(B).credential("b", "alice"), site.first.credential("b", "alice"))
    assert command(site.first, "app", "add", "key") == 0
    site.export(*site.running)
    eventually(lambda: not is_denied(credential_of(site, "key")))
    assert is_denied(leaked) and not is_denied(renewed)


def test_a_first_folder_from_a_backup_replaces_what_no_host_has(site, come_back):
    leaked, bob = credential_of(site), credential_of(site, "bob")
    ids = keyring.load_keyring(site.first, "b").application_ids
    assert command(site.first, "app", "renew", "alice") == 0
    changes.add_links(site.first, {("c", "d"): FAST})
    come_back()
    assert command(site.first, "remove", "d") == 2
    assert command(site.first, "takeover", "restore", "--yes") == 0
    site.export(*site.running)
    eventually(lambda: not is_denied(credential_of(site)))
    assert is_denied(leaked) and not is_denied(bob)
    assert keyring.load_keyring(site.first, "b").application_ids == ids
    eventually(lambda: site.report("d"))
    assert command(site.first, "remove", "d") == 0
