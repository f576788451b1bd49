"""A restored host that starts without etcd must reach a host that knows of any later move."""

import copy
import shutil
import signal

import pytest

from entlink.runtime.config import new_standbys, standbys
from entlink.runtime.errors import NotReady
from entlink.runtime.takeover import rules
from tests.support.cluster import FAST, eventually
from tests.support.commands import await_link, command
from tests.support.sites import SPARE, A, B
from tests.takeover.test_lost_hosts import finished_order, state_of
from tests.takeover.test_rules import HOSTS, after_losing, notices_without, planned

NEW = "127.0.1.5"


def start_new_standby_of_a(site, capsys):
    assert "is now the standby" in site.said(capsys, "move", "--from", A, "--to", NEW, status=2)
    site.export(NEW)
    site.start(NEW)
    eventually(lambda: NEW in rules.current_reports(site.latest, site.board.notices()))


def test_a_node_stays_until_two_of_its_links_hosts_have_heard_of_its_new_standby(make_site, capsys):
    site = make_site({("a", "b"): FAST}, hosts=(A, B))
    await_link(site.first, "a", "b")
    earlier = finished_order(site, "a", "b")
    for host in (A, SPARE):
        site.running.pop(host).close()
    start_new_standby_of_a(site, capsys)
    assert f"{A} or {SPARE} has heard" in site.said(capsys, "move", "--from", A, status=2)
    site.start(SPARE)
    site.await_reports(lambda report: report.revision.number == site.latest.revision.number)
    site.said(capsys, "move", "--from", A, status=0)
    await_link(site.first, "a", "b")
    assert state_of(site, "a", earlier) == "fulfilled"


def test_a_restored_host_does_not_start_on_the_word_of_a_former_standby(
    make_site, capsys, tmp_path
):
    site = make_site({("a", "b"): FAST}, hosts=(A, B))
    await_link(site.first, "a", "b")
    site.running[B].signal_host(signal.SIGSTOP)
    folder, backup = site.layout(B).directory, tmp_path / "backup"
    sockets = [path.name for path in folder.rglob("*") if path.is_socket()]
    shutil.copytree(folder, backup, ignore=lambda *_: sockets)
    site.running[B].signal_host(signal.SIGCONT)
    site.running.pop(SPARE).close()
    start_new_standby_of_a(site, capsys)
    site.running.pop(A).close()
    assert command(site.first, "move", "--from", A) == 0
    await_link(site.first, "a", "b")

    site.etcd.kill()
    site.kill(B)
    shutil.rmtree(folder)
    backup.rename(folder)
    site.start(SPARE, B)
    with pytest.raises(NotReady, match="have confirmed"):
        site.running[B].wait_ready(3)


@pytest.mark.parametrize(
    ("former", "heard", "may_move"),
    [(2, [], False), (2, [1, 3], False), (2, [1, 2], True), (1, [1, 2], False), (1, [0, 1], True)],
)
def test_whose_word_frees_a_part_even_after_further_edits(former, heard, may_move):
    network = planned({("a", "b"): FAST}, spares=HOSTS[2:4], hosts=HOSTS[:2])
    network.nodes["a"].standby, network.nodes["b"].standby = HOSTS[former], HOSTS[0]
    notices = notices_without(network)
    for _edit in range(3):
        before, network = network, copy.deepcopy(network)
        network.nodes["a"].standby, network.revision = HOSTS[3], before.revision.next()
        notices = notices._replace(untold=new_standbys.untold_after(before, network, notices))
    assert len(notices.untold) == 1
    for host in heard:
        notices.reports[HOSTS[host]].revision = network.revision
    why = rules.unfitness(network, notices, notices.reports[HOSTS[3]], ["a"])
    assert (why is None) == may_move == (not new_standbys.untold_after(network, network, notices))


def test_nobody_waits_for_a_host_that_is_gone_for_good():
    before = after_losing(planned({("a", "b"): FAST}, spares=(), hosts=HOSTS[:2]), HOSTS[0])
    after, notices = copy.deepcopy(before), notices_without(before, HOSTS[0])
    standbys.assign_all(after, [HOSTS[2]])
    after.revision = before.revision.next()
    notices = notices._replace(untold=new_standbys.untold_after(before, after, notices))
    assert new_standbys.awaited_hosts(after, notices, "ab") == [HOSTS[1]]
    notices.reports[HOSTS[1]].revision = after.revision
    assert new_standbys.awaited_hosts(after, notices, "ab") == []
