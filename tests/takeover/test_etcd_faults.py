"""etcd is full, emptied, away or newly led, and a host's own files differ from etcd's."""

import json
import shutil
import time
from datetime import UTC, datetime
from unittest.mock import Mock

import pytest

from entlink.cli import reload
from entlink.cli.errors import CommandError
from entlink.cli.reload import announce
from entlink.runtime.config.board import Board
from entlink.runtime.config.certificates import self_signed
from entlink.runtime.config.etcd import Etcd, Put
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Revision
from entlink.runtime.config.network_file import load_network
from entlink.runtime.takeover.timers import Timers
from tests.runtime.test_moves import client
from tests.support.cluster import PATIENCE_S, eventually
from tests.support.commands import await_link, command
from tests.support.gates import Gate
from tests.support.sites import SPARE, A, B, C, start_etcd
from tests.support.virtual import key
from tests.takeover.test_etcd import is_admitted, links_file
from tests.takeover.test_lost_hosts import TRIANGLE, waits


def etcd_of(site):
    return Etcd(site.first, [site.etcd.url], PATIENCE_S)


def edit(layout, change):
    change(network := json.loads(layout.network_file.read_text()))
    layout.network_file.write_text(json.dumps(network))


def test_a_full_etcd_is_named_and_its_refusal_leaves_the_network_as_it_was(site, capsys):
    member = etcd_of(site)._post("/maintenance/status")["header"]["member_id"]
    etcd_of(site)._post("/maintenance/alarm", action="ACTIVATE", memberID=member, alarm="NOSPACE")
    assert "as etcd is full" in site.said(capsys, "status", status=1)
    said = site.said(capsys, "app", "remove", "alice", status=2)
    assert "etcd is full" in said and "Nothing was changed" in said
    assert load_network(site.first) == site.latest


def test_a_lost_host_is_no_health_and_stays_lost_when_etcd_is_restored(site, capsys):
    site.lose(B)
    for node in "ac":
        await_link(site.first, node, "b")
    site.said(capsys, "status", status=1)
    site.etcd.kill()
    shutil.rmtree(site.etcd.data)
    site.etcd.start()
    site.await_reports(lambda report: "has lost versions" in report.trouble)

    prefix = f"/entlink/{load_network(site.first).id}/"  # A snapshot has leases, but no offers.
    offers = [key for key in etcd_of(site).get_all(prefix) if "offer" in key]
    etcd_of(site).change([Put(prefix + key, None) for key in offers], {})
    eventually(lambda: site.board.offered_by(A))

    assert command(site.first, "takeover", "restore", "--yes") == 0
    hosts = json.loads(site.said(capsys, "status", "--json", status=1))["takeover"]["hosts"]
    assert [host["name"] for host in hosts if host["state"] == "lost"] == [B]


def test_a_lease_that_is_shortened_is_renewed_in_time(site):
    edit(site.first, lambda network: network["takeover"].update(lease_s=15))
    assert command(site.first, "reload") == 0
    etcd, left = etcd_of(site), {}

    def is_renewed():
        _, lease = etcd.get_all(f"/entlink/{site.latest.id}/notices/leases/").get(A, (b"", 0))
        before, left[lease] = left.get(lease), etcd._post("/kv/lease/timetolive", ID=lease)
        return before and int(left[lease].get("TTL", 0)) > int(before.get("TTL", 0))

    eventually(is_renewed)


def test_a_take_over_does_not_wait_for_a_lease_that_etcd_has_lengthened(make_site, monkeypatch):
    monkeypatch.setattr("tests.support.sites.start_etcd", lambda at: Gate(start_etcd(at), 600))
    site = make_site(lease_s=5)
    assert site.board.term_s(site.board.notices().leases[C]) > 2 * PATIENCE_S
    await_link(site.first, "b", "c")
    site.kill(C)
    eventually(lambda: site.latest.nodes["c"].host == SPARE)


def test_a_lease_is_never_taken_for_older_than_it_is(site):
    etcd, ages_s = etcd_of(site), []
    lease, since_s = etcd.grant(600), time.monotonic()
    assert etcd.renew(lease)
    while not ages_s or ages_s[-1] < 2:
        ages_s.append(etcd.unrenewed_s(lease))
        assert ages_s[-1] <= time.monotonic() - since_s < PATIENCE_S


def test_a_timer_ends_on_time_however_often_etcd_restarts_it():
    timers, board = Timers(), Mock(term_s=lambda _: 60)
    for now_s, leases in ((100, {1}), (130, {1, 2}), (159, {1, 2}), (161, {1, 2}), (162, {2})):
        timers.end_overdue(board, frozenset(leases), now_s)
    board.revoke.assert_called_once_with(1)


def test_the_wardens_end_a_rest_that_etcd_prolongs(site):
    site.board.rest("elsewhere", 2)
    leases = site.board.notices().timers
    eventually(lambda: not any(map(site.board.renew, leases)))


def test_a_clean_stop_counts_although_etcd_was_away(site):
    site.lapse(B)  # Once the others have seen it return, they have probed it too.
    eventually(lambda: B in site.board.notices().leased)
    site.etcd.kill()
    site.running.pop(B).close()
    site.etcd.start()
    eventually(lambda: site.lapse(B) or B in site.board.notices().resting)
    assert site.latest.incarnations == {}


def test_a_host_overwrites_an_edit_that_was_made_before_its_start(site):
    site.kill(A)
    shutil.rmtree(site.layout(A).version(0).parent)
    edit(site.layout(A), lambda network: network.update(retention_s=1))
    site.start(A)
    site.running[A].wait_ready()
    assert load_network(site.layout(A)) == site.latest


def test_a_new_node_does_not_inherit_the_stop_of_a_removed_one(site, tmp_path):
    assert command(site.layout(C), "stop", "c") == 0
    assert command(site.first, "remove", "c") == 0
    assert command(site.first, "link", "add", links_file(tmp_path, "bc"), "--host", C) == 0
    assert command(site.first, "app", "add", "bob", "c") == 0
    site.export(A, B, C, SPARE)
    await_link(site.first, "b", "c")


def test_a_new_node_inherits_no_stop_on_a_host_that_was_off(site, tmp_path):
    assert command(site.layout(C), "stop", "c") == 0
    site.running.pop(C).close()
    assert command(site.first, "remove", "c") == 0
    assert command(site.first, "link", "add", links_file(tmp_path, "bc"), "--host", C) == 0
    assert command(site.first, "app", "add", "bob", "c") == 0
    site.export(A, B, C, SPARE)
    site.start(C)
    await_link(site.first, "b", "c")


def test_standbys_stay_while_a_link_waits_for_its_nodes_to_return(make_site, capsys):
    site = make_site(TRIANGLE)
    site.lose(A, B)
    eventually(lambda: waits(site, "a") and waits(site, "b"))
    said = site.said(capsys, "takeover", "setup", "--standby", SPARE, status=2)
    assert f"a:b waits for {A} and {B}" in said and site.latest.lost_hosts_of("a:b") == (A, B)


def test_an_edit_fails_while_a_host_that_has_lost_only_etcd_serves_on(site, capsys, monkeypatch):
    monkeypatch.setattr(reload, "TIMEOUT_S", 1)
    real = Board.notices

    def without_a(board):
        """Its lease has lapsed and its report is old, but no other host finds it silent."""
        notices = real(board)
        notices.leased.discard(A)
        notices.reports[A].revision = Revision()
        return notices

    monkeypatch.setattr(Board, "notices", without_a)
    said = site.said(capsys, "link", "remove", "a:b", status=2)
    assert f"serve as before: {A}" in said


def test_a_given_authority_is_trusted_whatever_the_date(tmp_path, monkeypatch):
    monkeypatch.setattr(
        "entlink.runtime.config.certificates.VALID_FROM", datetime(2200, 1, 1, tzinfo=UTC)
    )
    layout = Layout(tmp_path)
    (ca := layout.etcd_tls_files[0]).parent.mkdir()
    for path, text in zip((ca, tmp_path / "key"), self_signed("etcd", "127.0.0.1"), strict=True):
        path.write_text(text)
    with start_etcd(tmp_path / "etcd", f"--cert-file={ca}", f"--key-file={tmp_path}/key") as etcd:
        assert Etcd(layout, [etcd.url], PATIENCE_S).get("absent") is None


def test_an_export_that_is_ahead_of_its_hosts_version_revokes_a_token_and_stops_no_node(
    site, tmp_path
):
    revoked = shutil.copy(site.first.credential("a", "bob"), tmp_path)
    site.running.pop(A).close()
    site.running.pop(SPARE).close()
    assert command(site.first, "app", "remove", "bob", "a") == 2  # Its host has not confirmed it.
    site.etcd.kill()
    site.start(A)
    eventually(
        lambda: not command(site.layout(A), "takeover", "trust-files") and is_admitted(revoked)
    )
    site.export(A)
    eventually(lambda: not is_admitted(revoked))
    site.running[A].restart("a")
    await_link(site.first, "a", "b")


def test_a_node_that_came_while_its_host_was_off_keeps_a_stop_made_since(site, tmp_path):
    site.running.pop(C).close()
    assert command(site.first, "remove", "c") == 0
    assert command(site.first, "link", "add", links_file(tmp_path, "bc"), "--host", C) == 0
    site.export(A, B, C, SPARE)
    assert command(site.layout(C), "stop", "c") == 0
    site.start(C)
    site.await_reports(lambda report: report.revision.number == site.latest.revision.number)
    assert site.layout(C).hold("c", "stopped").exists()


@pytest.mark.parametrize("is_first", [False, True])
def test_a_command_waits_for_a_silent_member_at_most_once(site, monkeypatch, is_first):
    class SilentMember:
        def __getattr__(self, request):
            waits.append(request)
            raise TimeoutError

    def with_silent_member(etcd, *args):
        initialise(etcd, *args)
        etcd._members.insert(0 if is_first else 1, (f"{site.etcd.url}/silent", SilentMember()))

    initialise, waits = Etcd.__init__, []
    monkeypatch.setattr(Etcd, "__init__", with_silent_member)
    assert command(site.first, "app", "remove", "alice") == 0
    assert len(waits) <= 1


def test_an_edit_fails_if_a_node_that_it_concerns_cannot_reload(site, capsys, monkeypatch):
    site.layout(B).secrets("b").chmod(0o644)
    site.said(capsys, "app", "add", "carol", "a", status=0)
    with monkeypatch.context() as patch:
        patch.setattr("entlink.cli.reload.TIMEOUT_S", 0)
        site.said(capsys, "app", "add", "carol", "b")
        site.await_reports(lambda report: report.revision.number == 3)
        eventually(lambda: site.board.notices().reports[B].stale == ["b"])
        with pytest.raises(CommandError, match="have not reloaded, and serve as before: b"):
            announce(site.first, ["b"])


@pytest.mark.parametrize("cannot_reload", [False, True])
def test_an_edit_of_no_secret_succeeds_only_once_it_holds(site, monkeypatch, cannot_reload):
    await_link(site.first, "b", "c")
    if cannot_reload:
        site.layout(B).secrets("b").chmod(0o644)
        monkeypatch.setattr("entlink.cli.reload.TIMEOUT_S", 2)
    status = command(site.first, "app", "limit", "alice", "--max-duration", "10s")
    with client(site.first, "b", "alice") as alice:
        is_limited = bool(alice.quote("c", key(10, 60_000)).limit)
    assert (status, is_limited) == ((2, False) if cannot_reload else (0, True))
    command(site.first, "workers", 1, "c")
    assert command(site.first, "reload") == status
