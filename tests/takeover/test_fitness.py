"""A part goes only to a host that can run it, and no host accepts a secret that is withdrawn."""

import shutil

import pytest

from entlink import Client
from entlink.runtime.config import changes, versions
from entlink.runtime.config import secret_marks as marks
from entlink.runtime.config.board import Board, HostReport
from entlink.runtime.config.hosts_keys import HostsKeys
from entlink.runtime.config.keyring import derived_for_removal, load_keyring, node_config
from entlink.runtime.config.network_file import load_network
from entlink.runtime.errors import NetworkError
from entlink.runtime.takeover import room, rules
from tests.support.cluster import FAST, PATIENCE_S, eventually
from tests.support.commands import await_link, command
from tests.support.sites import SPARE, A, B, C
from tests.takeover.test_etcd import is_admitted, links_file

PHASES = "prepare", "switch", "retire"


def rotate(site, phases, *hosts):
    def have_their_secrets():
        reports, entries = site.board.notices().reports, site.latest.hosts
        return all(reports[host].secrets == entries[host].secrets for host in hosts)

    for phase in phases:
        assert command(site.first, "rotate", phase) == 0
        site.export(*hosts)
        eventually(have_their_secrets)


@pytest.mark.parametrize("is_lost_first", [False, True])
def test_what_no_host_has_yet_keeps_no_part_from_its_standby(site, tmp_path, is_lost_first):
    await_link(site.first, "a", "b")
    if is_lost_first:
        site.kill(A)
    changes.add_application(site.first, "carol")
    changes.add_links(site.first, {("a", "c"): FAST})
    if not is_lost_first:
        site.await_reports(lambda report: report.revision.number == site.latest.revision.number)
        site.kill(A)
    site.await_take_over(A)
    await_link(site.first, "a", "b")


def test_a_standby_takes_a_node_only_once_it_has_a_new_applications_token(site, capsys):
    assert command(site.first, "app", "add", "carol", "b") == 0
    site.export(B)
    eventually(lambda: site.board.notices().reports[B].secrets == site.latest.hosts[B].secrets)
    eventually(lambda: "not take over, as it lacks the secrets" in site.said(capsys, "status"))
    site.kill(B)

    def is_kept_back():
        site.lapse(B)
        why = rules.obstacles(site.latest, notices := site.board.notices()).get("b")
        return notices.reports[SPARE].silent == [B] and "lacks the secrets" in (why or "")

    eventually(is_kept_back)
    site.export(SPARE)
    site.await_take_over(B)
    eventually(lambda: is_admitted(site.first.credential("b", "carol")))


@pytest.mark.parametrize("phases_had", range(3))
def test_a_host_that_missed_part_of_a_rotation_accepts_no_retired_token(site, tmp_path, phases_had):
    rotate(site, PHASES[: min(phases_had, 1)], A, B, C, SPARE)
    retired = shutil.copy(site.first.credential("a", "alice"), tmp_path)
    rotate(site, PHASES[1:phases_had], A, B, C, SPARE)
    assert is_admitted(retired)
    site.running.pop(A).close()
    rotate(site, PHASES[phases_had:-1], B, C, SPARE)
    assert command(site.first, "rotate", "retire") == 2  # The host has not confirmed it.
    assert not site.first.rotation_file.exists()
    site.export(B, C, SPARE)
    site.start(A)
    eventually(lambda: "a" in site.running[A].pids())
    site.running[A].reload()  # It then listens.
    assert not is_admitted(retired)
    if not phases_had:
        site.export(A)
    await_link(site.first, "a", "b")


def test_a_rotation_leaves_a_former_host_no_secret_that_works(site, tmp_path):
    former, before = site.layout(SPARE), site.latest
    site.running.pop(SPARE).close()
    rotate(site, PHASES[:1], A, B, C)
    assert command(site.first, "link", "remove", "b:c") == 0
    rotate(site, PHASES[1:], A, B, C)
    (derived,) = derived_for_removal(load_keyring(former, "b"), "b:c")
    assert derived not in load_keyring(site.first, "b").shared["removed/b:c"]

    Board(former, before).report("forged", HostReport(before.revision))
    notices = Board(site.first, site.latest).notices()
    assert notices.reports.keys() == notices.leased == {A, B, C} and SPARE in notices.shut_out
    probe = HostsKeys.load(former, before).seal("probe", b"?")
    with pytest.raises(NetworkError, match="not signed"):
        HostsKeys.load(site.layout(A), load_network(site.layout(A))).unseal("probe", probe)


def test_what_awaits_its_secrets_is_not_taken_for_removed(site, tmp_path):
    old = site.layout(A).secrets("a").read_bytes()
    assert command(site.first, "app", "add", "carol", "a") == 0
    assert command(site.first, "link", "add", links_file(tmp_path, "ac")) == 0
    site.export(A, C)
    await_link(site.first, "a", "c")
    with Client(site.first.credential("c", "bob"), timeout_s=PATIENCE_S) as bob:
        bob.accept("*/carol")
        with Client(site.first.credential("a", "carol"), timeout_s=PATIENCE_S) as carol:
            order = carol.create_measure("c", "bob", pairs=10**6, min_fidelity=0.9, deadline_ms=1e7)
            carol.close(detach=True)
        site.layout(A).secrets("a").write_bytes(old)
        site.running[A].reload()
        network = site.latest
        config = node_config(network, "a", marks.load_usable_keyring(site.layout(A), network, "a"))
        assert "carol" in config.applications and len(config.links) == 2
        assert not is_admitted(site.first.credential("a", "carol"))
        eventually(lambda: "a" in site.board.notices().reports[A].lacks)
        site.export(A)
        eventually(lambda: is_admitted(site.first.credential("a", "carol")))
        await_link(site.first, "a", "c")
        assert bob.look_up(order.name).state == "running"


def test_a_host_finds_out_that_its_disk_is_full_or_broken(site, capsys, monkeypatch):
    layout = site.layout(SPARE)
    layout.node_disk("").write_text("A file is in the way.")
    eventually(lambda: "take over, as it cannot write to its disk" in site.said(capsys, "status"))
    layout.node_disk("").unlink()
    eventually(lambda: "could not take over" not in site.said(capsys, "status"))
    full = shutil.disk_usage(layout.directory)._replace(free=4096)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: full)
    assert "MB free" in room.Room(layout, SPARE, versions.newest(layout)).trouble


def test_nothing_is_retired_while_a_running_host_lacks_the_new_secrets(site, capsys):
    rotate(site, PHASES[:2], B, C, SPARE)
    assert f"First export to {A}" in site.said(capsys, "rotate", "retire", status=2)
    site.export(A)
    eventually(lambda: command(site.first, "rotate", "retire") == 0)


def test_etcd_can_be_restored_from_before_a_rotation(site, tmp_path):
    site.etcd.kill()
    backup = shutil.copytree(site.etcd.data, tmp_path / "backup")
    site.etcd.start()
    rotate(site, PHASES, A, B, C, SPARE)
    newest = site.latest
    site.await_reports(lambda report: report.revision.number == newest.revision.number)
    site.etcd.kill()
    shutil.rmtree(site.etcd.data)
    backup.rename(site.etcd.data)
    site.etcd.start()
    site.await_reports(lambda report: "has lost versions" in report.trouble)
    assert command(site.first, "takeover", "restore", "--yes") == 0
    site.await_reports(lambda report: not report.trouble)
    assert site.latest == newest


def test_a_link_that_came_and_went_unexported_keeps_no_node_from_its_standby(site):
    await_link(site.first, "a", "b")
    changes.add_links(site.first, {("a", "c"): FAST})
    changes.remove_link(site.first, "a:c")
    site.await_reports(lambda report: report.revision.number == site.latest.revision.number)
    site.kill(A)
    site.await_take_over(A)
    await_link(site.first, "a", "b")


def test_the_processors_only_await_a_new_nodes_secrets(site):
    changes.add_links(site.first, {("b", "d"): FAST}, C)
    latest = site.latest
    part = latest.simulated_processors
    keyring = load_keyring(site.layout(latest.parts[part].standby), part)
    lacks = marks.lacking(latest, marks.of(needs := marks.needed(latest, {part: keyring})))
    assert marks.first_awaited(latest, needs, lacks) == {part: latest.revision.number}
