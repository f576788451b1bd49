"""A revocation reaches each node that can be reached, whatever etcd does."""

import os
import signal
from hashlib import sha256

import pytest
from msgspec.structs import replace

from entlink import Client, Credential, Denied, EntlinkError
from entlink.cli import reload, revocation
from entlink.client.calls.waiting import ask
from entlink.runtime import linux
from entlink.runtime.config import revocations
from entlink.wire.client_messages import Ok, Revoke
from tests.support.cluster import PATIENCE_S, eventually
from tests.support.commands import await_link, command
from tests.support.open_bugs import fails_if
from tests.support.sites import SPARE, A, B, C


@pytest.fixture(autouse=True)
def patience(monkeypatch):
    monkeypatch.setattr(revocation, "ANSWER_WITHIN_S", PATIENCE_S)


def warden_of(supervisor):
    _, *children = linux.family_of(supervisor._launcher.pid)
    (warden,) = set(children).difference(*map(linux.family_of, supervisor.pids().values()))
    return warden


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


@fails_if("has_moved", "a knock that is denied counts as no answer")
def test_a_revoked_client_is_told_so_wherever_its_node_runs(site, has_moved):
    await_link(site.first, "a", "b")
    revoked = credential_of(site, node="a")
    assert command(site.first, "app", "remove", "alice") == 0
    if has_moved:
        site.lose(A)
    eventually(lambda: site.report("a"))
    with pytest.raises(EntlinkError) as raised, Client(revoked, timeout_s=5):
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


def test_a_node_keeps_only_the_revocations_that_its_secrets_need(cluster):
    layout = cluster.layout
    for app in ("bob", "alice", "alice", "alice"):
        assert command(layout, "app", "renew", app) == 0
        revoke(cluster, "operator", Credential.load(cluster.credential("b", app)))
    assert len(revocations.load(layout, "b")) == 2
