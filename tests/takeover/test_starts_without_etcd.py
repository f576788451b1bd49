"""No restored host starts without etcd, whoever has or has not heard of later moves."""

import shutil
import signal

import pytest

from entlink.runtime.config.network_file import load_network, save_network
from entlink.runtime.errors import NotReady
from entlink.runtime.setup import create_network
from entlink.runtime.takeover import recall, rules
from tests.support.cluster import FAST, eventually
from tests.support.commands import await_link, command
from tests.support.sites import SPARE, A, B, C
from tests.takeover.test_lost_hosts import finished_order, state_of

NEW = "127.0.1.5"


def start_new_standby_of_a(site, capsys):
    assert "is now the standby" in site.said(capsys, "move", "--from", A, "--to", NEW, status=2)
    site.export(NEW)
    site.start(NEW)
    eventually(lambda: NEW in rules.current_reports(site.latest, site.board.notices()))


def back_up(site, host, backup):
    site.running[host].signal_host(signal.SIGSTOP)
    folder = site.layout(host).directory
    sockets = [path.name for path in folder.rglob("*") if path.is_socket()]
    shutil.copytree(folder, backup, ignore=lambda *_: sockets)
    site.running[host].signal_host(signal.SIGCONT)


@pytest.mark.parametrize(
    ("way", "reboots"),
    [("move", False), ("by_hand", True), ("no_spare", False), ("no_spare", True)],
)
def test_a_restored_host_does_not_start_on_the_word_of_hosts_that_were_away(
    make_site, capfd, tmp_path, way, reboots
):
    spares = () if way == "no_spare" else (SPARE,)
    site = make_site({("a", "b"): FAST}, hosts=(A, B), spares=spares)
    await_link(site.first, "a", "b")
    back_up(site, B, backup := tmp_path / "backup")
    if way == "no_spare":
        site.lose(A)
    else:
        for host in (A, SPARE):
            site.running.pop(host).close()
        start_new_standby_of_a(site, capfd)
    if way == "move":
        assert command(site.first, "move", "--from", A) == 0
    elif way == "by_hand":
        draft = load_network(site.first)
        for part in map(draft.parts.get, draft.parts_on(A)):
            part.host, part.standby = NEW, A
        save_network(site.first, draft)
        command(site.first, "reload")
    await_link(site.first, "a", "b")

    site.etcd.kill()
    site.kill(*site.running)
    shutil.rmtree(folder := site.layout(B).directory)
    backup.rename(folder)
    if reboots:
        site.forget(B)
    site.start(*spares, A, B)
    why = "has no note of its version" if reboots else "its folder is a restored one"
    logs = []
    eventually(lambda: logs.append(capfd.readouterr().err) or why in "".join(logs))
    assert "trust-files" in "".join(logs).partition(why)[2].splitlines()[0]
    with pytest.raises(NotReady, match=r"have confirmed.*trust-files"):
        site.running[B].wait_ready(3)


def test_a_note_does_not_count_for_a_folder_from_which_none_was_kept(site, capfd):
    site.etcd.kill()
    site.kill(B)
    shutil.rmtree(site.layout(B).directory)
    site.export(B)
    site.start(B)
    logs = []
    eventually(lambda: logs.append(capfd.readouterr().err) or "without etcd," in "".join(logs))
    assert "has no note of its version" in "".join(logs)
    with pytest.raises(NotReady, match=r"have confirmed.*trust-files"):
        site.running[B].wait_ready(3)


def test_a_note_does_not_count_once_another_user_has_run_the_host(tmp_path, monkeypatch):
    network = load_network(layout := create_network(tmp_path / "network", {("a", "b"): FAST}))
    layout.run.mkdir(exist_ok=True)
    monkeypatch.setattr(recall, "FOLDER", tmp_path)
    recall.remember(layout, network, A)
    with monkeypatch.context() as other_user:
        other_user.setattr(recall.os, "geteuid", lambda: 54321)
        other_user.setattr(recall, "forget", lambda *_: None)  # It may not remove the first note.
        recall.remember(layout, network, A)
    assert recall.last_revision(layout, network, A) is None
    recall.remember(layout, network, A)
    assert recall.last_revision(layout, network, A) == network.revision


def test_a_new_standby_takes_both_ends_over_although_the_former_one_is_lost(make_site):
    site = make_site(standbys=1)
    await_link(site.first, "a", "b")
    earlier = finished_order(site, "a", "b")
    site.kill(A, SPARE)
    site.lapse(A, SPARE)
    command(site.first, "takeover", "setup", "--standby", NEW)
    site.export(NEW, B, C)
    site.start(NEW)
    site.await_take_over(A)
    await_link(site.first, "a", "b")
    site.lose(B)
    await_link(site.first, "a", "b")
    assert state_of(site, "a", earlier) == "fulfilled"


def test_a_host_restarts_without_etcd_although_a_neighbours_host_is_down(site):
    site.etcd.kill()
    site.kill(B, C)
    site.start(B)
    await_link(site.first, "a", "b")
