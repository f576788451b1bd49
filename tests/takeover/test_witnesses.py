"""Which running nodes can vouch for a link, although they have not caught up since their start."""

import pytest

from entlink.runtime.takeover import rules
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


@pytest.mark.xfail(strict=True, reason="a new supervisor cannot tell whether its disks are old")
def test_a_host_is_taken_over_although_its_neighbours_host_has_restarted_cleanly(site):
    def report():
        return site.board.notices().reports[B]

    await_link(site.first, "b", "c")
    site.kill(C)
    site.running.pop(B).close()
    site.start(B)
    site.lapse(C)
    eventually(lambda: report().missing == [C] or site.latest.nodes["c"].host == SPARE)
    assert report().whole.get("b") or site.latest.nodes["c"].host == SPARE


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
