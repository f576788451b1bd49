"""Losses of a host that still need an operator. docs/known-issues.md lists them."""

import pytest

from entlink.runtime.takeover import rules
from tests.support.cluster import eventually
from tests.support.commands import await_link, command
from tests.support.sites import SPARE, A, B, C
from tests.takeover.test_etcd import links_file

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


def test_a_host_is_taken_over_although_its_neighbours_restart_as_in_an_upgrade(site):
    await_link(site.first, "b", "c")
    site.kill(C)
    assert command(site.layout(B), "restart", "b") == 0
    site.lapse(C)
    site.await_reports(lambda report: report.lapsed == [C] or not site.latest.parts_on(C))
    eventually(lambda: site.board.notices().reports[SPARE].silent or not site.latest.parts_on(C))
    assert rules.obstacles(site.latest, site.board.notices()).get("c") is None


def test_a_link_that_has_never_served_needs_no_operator_after_a_take_over(site, tmp_path):
    def new_end():
        ends = (report := site.report("a")) and [end for end in report.links if end.peer == "c"]
        return ends and (ends[0].awaits_operator or ends[0].has_whole_history) and ends[0]

    await_link(site.first, "b", "c")
    assert command(site.first, "link", "add", links_file(tmp_path, "ac")) == 0
    site.lose(C)
    site.export(A, SPARE)
    eventually(new_end)
    assert not new_end().awaits_operator
