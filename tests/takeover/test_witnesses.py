"""Which running nodes can vouch for a link, although they have not caught up since their start."""

import shutil
from functools import partial

import pytest

from entlink.runtime.takeover import recall, rules
from tests.support.cluster import eventually
from tests.support.commands import await_link, command, link_state
from tests.support.sites import SPARE, A, B, C
from tests.takeover.test_etcd import links_file
from tests.takeover.test_lost_hosts import finished_order, state_of


@pytest.mark.parametrize("workers", [1, 2])
def test_a_host_is_taken_over_although_its_neighbour_has_restarted_cleanly(site, workers):
    assert command(site.first, "workers", workers, "b") == 0
    site.await_reports(lambda report: report.revision.number == site.latest.revision.number)
    assert command(site.layout(B), "restart", "b") == 0
    await_link(site.first, "b", "c")
    earlier = finished_order(site, "b", "c")
    site.kill(C)
    assert command(site.layout(B), "restart", "b") == 0
    site.await_take_over(C)
    eventually(lambda: link_state(site.first, "b", "c") == "idle")
    assert state_of(site, "c", earlier) == "fulfilled"


@pytest.mark.parametrize("restarts", [1, 2])
def test_a_host_is_taken_over_although_its_neighbours_host_has_restarted_cleanly(site, restarts):
    earlier = finished_order(site, "b", "c")
    site.kill(C)
    for _ in range(restarts):
        restart_host(site, B)
    site.await_take_over(C)
    eventually(lambda: link_state(site.first, "b", "c") == "idle")
    assert state_of(site, "c", earlier) == "fulfilled"


def restart_host(site, host, meanwhile=lambda: None):
    site.running.pop(host).close()
    meanwhile()
    site.start(host)
    eventually(lambda: site.board.notices().reports[host].run == site.running[host].mark)
    eventually(lambda: site.report("b"))


@pytest.mark.parametrize("between", ["a reboot", "a run", "a crash", "a run in a container"])
def test_a_host_whose_folder_may_be_from_an_earlier_stop_vouches_for_nothing(
    site, tmp_path, between
):
    def serve_and_go_back():
        folder, hidden = site.layout(B).directory, {}
        shutil.copytree(folder, tmp_path / "copy", ignore=shutil.ignore_patterns("*.socket"))
        if between == "a run in a container":
            hidden = {note: note.read_bytes() for note in recall._notes(site.latest, B, "*")}
            site.forget(B)
        site.start(B)
        eventually(lambda: site.board.notices().reports[B].run == site.running[B].mark)
        finished_order(site, "b", "c")
        site.kill(C)
        site.kill(B) if between == "a crash" else site.running.pop(B).close()
        shutil.rmtree(folder)
        (tmp_path / "copy").rename(folder)
        for note, content in hidden.items():
            note.write_bytes(content)

    await_link(site.first, "b", "c")
    if between == "a reboot":
        site.kill(C)
    restart_host(site, B, partial(site.forget, B) if between == "a reboot" else serve_and_go_back)
    site.lapse(C)
    site.await_reports(lambda report: report.missing == [C])
    eventually(lambda: site.board.notices().reports[SPARE].silent)
    assert "whole history" in rules.obstacles(site.latest, site.board.notices())["c"]


def test_a_neighbour_whose_disk_is_from_an_earlier_stop_vouches_for_nothing(site):
    supervisor = site.running[B]
    supervisor.stop("b")
    old_disk = supervisor.snapshot("b")
    supervisor.start("b")
    await_link(site.first, "b", "c")
    site.kill(C)
    supervisor.stop("b")
    supervisor.rollback("b", old_disk)
    supervisor.start("b")
    site.lapse(C)
    site.await_reports(lambda report: report.missing == [C])
    eventually(lambda: site.board.notices().reports[SPARE].silent)
    assert "whole history" in rules.obstacles(site.latest, site.board.notices())["c"]


@pytest.mark.parametrize(("node", "is_killed"), [("a", False), ("a", True), ("d", False)])
def test_a_new_link_waits_only_if_an_earlier_process_may_have_served_it(
    site, tmp_path, node, is_killed
):
    def new_end():
        ends = (report := site.report(node)) and [end for end in report.links if end.peer == "c"]
        return ends and (ends[0].awaits_operator or ends[0].epoch) and ends[0]

    await_link(site.first, "b", "c")
    assert command(site.first, "link", "add", links_file(tmp_path, f"{node}c"), "--host", A) == 0
    site.kill(C)
    eventually(lambda: site.lapse(C) or site.latest.nodes["c"].host == SPARE)
    if is_killed:
        site.await_reports(lambda report: report.revision.number == site.latest.revision.number)
        site.running[A].kill(node)
        site.running[A].start(node)
    site.export(A, SPARE)
    assert eventually(new_end).awaits_operator == is_killed
