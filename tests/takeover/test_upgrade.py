"""All hosts switch together to the release that is installed on them."""

import os
import shutil
import signal
import subprocess
import sys
from contextlib import ExitStack

import pytest

import entlink
from entlink.runtime.config.board import Board, HostReport, Trial, Upgrade
from entlink.runtime.config.network import Revision
from entlink.runtime.errors import NetworkError
from entlink.runtime.parts import control, locks
from entlink.runtime.recorder.asking import asking_store
from entlink.wire.queries import GetUsage, Selection, UsageAnswer
from tests.runtime.test_tickets_on_processes import Lane
from tests.support.cluster import PATIENCE_S, eventually
from tests.support.commands import await_link, link_state
from tests.support.sites import SPARE, A, B, C, warden_of
from tests.support.traffic import KEY_CHAIN, KEY_PAIRS, key_order
from tests.takeover.test_lost_hosts import finished_order, state_of

HOSTS = A, B, C, SPARE


def install(folder, release):
    """A process with the folder on its path takes this for entlink's release."""
    (info := folder / f"entlink-{release}.dist-info").mkdir(parents=True)
    (info / "METADATA").write_text(f"Metadata-Version: 2.1\nName: entlink\nVersion: {release}\n")


def run_up(site, tmp_path, stack, *options):
    """Start every host again with the real command."""
    site.kill(*HOSTS)
    ups = []
    for host in HOSTS:
        command = sys.executable, "-m", "entlink", "up", "--host", host, "-d", tmp_path / host
        env = os.environ | {"PYTHONPATH": str(tmp_path / "packages" / host)}
        ups.append(
            subprocess.Popen([*command, *options], env=env, stdout=subprocess.PIPE, text=True)
        )
        stack.enter_context(ups[-1])
        stack.callback(ups[-1].terminate)
    assert all(any("Ready" in line for line in up.stdout) for up in ups)
    return ups


def unvouched_restarts(site):
    await_link(site.first, "b", "c")
    with asking_store(site.first, site.latest, PATIENCE_S) as store:
        (link,) = store.ask(GetUsage(Selection(links=("b:c",))), UsageAnswer).links
    assert link.state in ("complete", "presumed")
    return link.presumed


def test_hosts_switch_only_once_all_have_the_same_release(make_site, tmp_path, capsys, monkeypatch):
    site = make_site(KEY_CHAIN)
    with ExitStack() as stack:
        ups = run_up(site, tmp_path, stack)
        unvouched = unvouched_restarts(site)
        with key_order(site.first, KEY_PAIRS, restarts=True) as key:
            key.await_progress()
            for host in HOSTS[1:]:
                install(tmp_path / "packages" / host, "99.0")
            assert f"{B} has 99.0 installed" in site.said(capsys, "upgrade", status=2)
            install(tmp_path / "packages" / A, "99.0")
            monkeypatch.setattr("entlink.cli.upgrade._STARTING_S", 3600)
            assert "All have restarted" in site.said(capsys, "upgrade", status=0)
            assert '"is_upgrading":true' in site.said(capsys, "status", "--json", status=0)
        await_link(site.first, "b", "c")
        assert {report.release for report in site.board.notices().reports.values()} == {"99.0"}
        assert unvouched_restarts(site) == unvouched
        assert site.latest.incarnations == {} and [up.poll() for up in ups] == [None] * 4


def test_an_upgrade_with_open_books_leaves_no_ticket_in_doubt(site, tmp_path, capsys):
    """The notes end with their supervisors, so a book that stayed open would be in doubt."""
    with ExitStack() as stack:
        run_up(site, tmp_path, stack)
        lanes = [Lane(stack, site.first, node) for node in "ab"]
        for lane in lanes:
            lane.fulfil()
        assert "All have restarted" in site.said(capsys, "upgrade", status=0)
        for lane in lanes:
            lane.fulfil()
        assert [lane.notices for lane in lanes] == [[], []]


def test_a_host_that_dies_as_the_others_switch_is_taken_over(site, tmp_path):
    with ExitStack() as stack:
        ups = dict(zip(HOSTS, run_up(site, tmp_path, stack), strict=True))
        earlier = finished_order(site, "b", "c")
        ups[C].kill()
        eventually(lambda: not locks.holder(site.layout(C), locks.supervisor_name(C)))
        run = site.board.notices().reports[B].run
        os.kill(locks.holder(site.layout(B), locks.supervisor_name(B)), control.SWITCH)
        eventually(lambda: site.board.notices().reports[B].run != run)
        site.await_take_over(C)
        eventually(lambda: link_state(site.first, "b", "c") == "idle")
        assert state_of(site, "c", earlier) == "fulfilled"


def test_all_hosts_come_back_from_an_interrupted_switch_although_their_options_are_outdated(
    site, tmp_path, capsys, monkeypatch
):
    announce, interruptions = Board.announce, [KeyboardInterrupt]

    def runs():
        return {report.run for report in site.board.notices().reports.values()}

    def announce_and_interrupt(board, upgrade, _for_s=0):
        announce(board, upgrade, 3600)
        if upgrade and upgrade.switches and interruptions:
            raise interruptions.pop()

    with ExitStack() as stack:
        ups = run_up(site, tmp_path, stack, "--app", "alice")
        earlier = runs()
        site.said(capsys, "app", "remove", "alice", "c", status=0)
        monkeypatch.setattr(Board, "announce", announce_and_interrupt)
        site.said(capsys, "upgrade", status=130)
        assert site.board.notices().upgrade.switches
        eventually(lambda: len(runs() - earlier) == len(HOSTS))
        await_link(site.first, "a", "b")
        assert [up.poll() for up in ups] == [None] * 4


def test_an_upgrade_switches_no_host_once_another_has_begun_its_trials(site):
    first, second = Upgrade("first"), Upgrade("second")
    site.kill(*HOSTS)
    site.board.announce(first, 3600)
    site.board.announce(second, 3600)
    with pytest.raises(NetworkError, match="nothing was switched"):
        site.board.announce(Upgrade(first.id, switches=True), 3600)
    site.board.withdraw(first)
    site.board.announce(switch := Upgrade(second.id, switches=True), 3600)
    site.board.report(A, HostReport(Revision(), trial=Trial(second.id)))
    with pytest.raises(NetworkError, match=f"is switching {A}"):
        site.board.announce(first, 3600)
    assert site.board.notices().upgrade == switch
    site.board.report(A, HostReport(Revision()))
    site.board.announce(first, 3600)


def test_a_dry_run_leaves_another_upgrade_alone(site, capsys):
    site.await_reports(bool)
    site.board.announce(other := Upgrade("other"), 3600)
    assert "another `entlink upgrade`" in site.said(capsys, "upgrade", "--dry-run", status=2)
    assert site.board.notices().upgrade == other


def test_a_warden_starts_again_after_another_release_has_been_installed(
    site, tmp_path, capsys, monkeypatch
):
    package = shutil.copytree(entlink.__path__[0], tmp_path / "installed" / "entlink")
    monkeypatch.setenv("PYTHONPATH", str(package.parent))
    site.kill(A)
    site.start(A)
    site.running[A].wait_ready()
    shutil.rmtree(package)
    os.kill(warden_of(site.running[A]), signal.SIGKILL)
    site.lapse(A)
    eventually(lambda: A in site.board.notices().leased)
    assert "4 of 4" in site.said(capsys, "app", "add", "carol", "c", status=0)
