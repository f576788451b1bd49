"""What a move or a take-over demands of the host that a node goes to, and what it brings along."""

import copy

import pytest

from entlink.runtime.config.network import Arrival
from entlink.runtime.takeover import rules
from tests.support.cluster import CHAIN, eventually
from tests.support.commands import await_link, command
from tests.support.sites import SPARE, A, B, C
from tests.takeover.test_lost_hosts import TRIANGLE, waits
from tests.takeover.test_rules import notices_without, planned


def after_moving(before, name):
    after = copy.deepcopy(before)
    after.revision, node = before.revision.next(), after.nodes[name]
    node.host, node.standby = node.standby, node.host
    after.incarnations[name] = 1
    return after


def test_no_node_moves_to_a_standby_that_etcd_shows_lost(site):
    await_link(site.first, "b", "c")
    site.kill(SPARE)
    site.lapse(SPARE)
    assert command(site.first, "move", "c", "--to", SPARE) == 2


@pytest.mark.parametrize("is_unreported", [False, True])
def test_a_node_stays_drained_if_the_host_that_it_has_moved_to_is_lost(is_unreported):
    moved = after_moving(before := planned(CHAIN), "c")
    moved.arrivals["c"] = Arrival(holds=("drained",))
    notices = notices_without(moved, lost := moved.nodes["c"].host)
    notices.reports[lost].wire_version = 5
    if is_unreported:
        notices.reports[lost].revision = before.revision
    else:
        notices.reports[lost].incarnations = {"c": 1}
        assert not notices.holds_of(moved, "c"), "the drain was undone there"
        notices.reports[lost].holds = {"c": ("drained",)}
    assert rules.after_take_over(moved, notices, ["c"]).arrivals["c"].holds == ("drained",)


@pytest.mark.parametrize("is_ahead", [False, True])
def test_a_standby_is_fit_only_with_the_release_of_the_nodes_neighbours(is_ahead):
    notices = notices_without(network := planned(CHAIN))
    standby = notices.reports[network.nodes["c"].standby]
    for report in notices.reports.values():
        report.wire_version = 5 if report is standby or not is_ahead else 4
    assert bool(rules.unfitness(network, notices, standby, ["c"])) == is_ahead


@pytest.mark.parametrize("options", [(), ("--force",)])
def test_a_move_passes_over_a_standby_that_is_lost(site, options):
    await_link(site.first, "a", "b")
    site.kill(SPARE)
    site.lapse(SPARE)
    assert command(site.first, "move", "a", *options) == 0
    assert site.latest.nodes["a"].hosts == [C, A, SPARE]
    await_link(site.first, "a", "b")


def test_force_sends_no_part_to_a_lost_standby_that_was_not_named(site):
    site.kill(A, C, SPARE)
    site.lapse(A, C, SPARE)
    assert command(site.first, "move", "a", "--force") == 2
    assert site.latest.nodes["a"].host == A


def test_no_command_takes_the_way_back_from_a_node_that_waits(make_site, capsys):
    site = make_site(TRIANGLE)
    await_link(site.first, "a", "b")
    site.lose(A, B)
    eventually(lambda: waits(site, "a") and waits(site, "b"))
    second = (before := site.latest).nodes["a"].further_standbys[0]
    assert "nothing was moved" in site.said(capsys, "move", "a", "--to", second, status=2)
    assert "could not return" in site.said(capsys, "move", "a", "--to", "127.0.1.5", status=2)
    assert site.latest == before
