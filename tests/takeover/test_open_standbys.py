"""Where the rules for standbys still fall short. Each is a known issue."""

import copy

from entlink.cli import steering
from entlink.runtime.config import new_standbys, standbys
from entlink.runtime.config.network import Arrival
from entlink.runtime.config.network_file import load_network, save_network
from entlink.runtime.takeover import rules
from tests.support.cluster import CHAIN, FAST
from tests.support.commands import await_link, command
from tests.support.open_bugs import fails_if
from tests.support.sites import SPARE, A, B
from tests.takeover.test_new_standbys import NEW, start_new_standby_of_a
from tests.takeover.test_rules import HOSTS, after_losing, notices_without, planned, taken


def after_moving(before, name):
    after = copy.deepcopy(before)
    after.revision, node = before.revision.next(), after.nodes[name]
    node.host, node.standby = node.standby, node.host
    return after


@fails_if("by_hand", "only `move` and the wardens wait until a new standby is known")
def test_no_edit_moves_a_node_to_a_standby_of_which_only_one_host_knows(make_site, capsys, by_hand):
    site = make_site({("a", "b"): FAST}, hosts=(A, B))
    await_link(site.first, "a", "b")
    for host in (A, SPARE):
        site.running.pop(host).close()
    start_new_standby_of_a(site, capsys)
    if by_hand:
        draft = load_network(site.first)
        draft.nodes["a"].host, draft.nodes["a"].standby = NEW, A
        save_network(site.first, draft)
    command(site.first, *(["reload"] if by_hand else ["move", "a"]))
    assert site.latest.nodes["a"].host == A


@fails_if("in_the_drain", "the standby is checked only before the drain")
def test_no_node_moves_to_a_standby_that_etcd_shows_lost(site, monkeypatch, in_the_drain):
    def lose_standby():
        site.kill(SPARE)
        site.lapse(SPARE)

    def eventful_drain(*args, **options):
        lose_standby()
        return drain(*args, **options)

    await_link(site.first, "b", "c")
    drain = steering.drain
    monkeypatch.setattr(steering, "drain", eventful_drain)
    if not in_the_drain:
        lose_standby()
    assert command(site.first, "move", "c") == 2


@fails_if("is_unreported", "the holds come from a report that is older than the node's arrival")
def test_a_node_stays_drained_if_the_host_that_it_has_moved_to_is_lost(is_unreported):
    moved = after_moving(before := planned(CHAIN), "c")
    moved.arrivals["c"] = Arrival(holds=("drained",))
    notices = notices_without(moved, lost := moved.nodes["c"].host)
    if is_unreported:
        notices.reports[lost].revision = before.revision
    else:
        notices.reports[lost].holds = {"c": ("drained",)}
    assert rules.after_take_over(moved, notices, ["c"]).arrivals["c"].holds == ("drained",)


@fails_if("is_forced", "the operator's word frees only the node that moves")
def test_the_neighbour_of_a_node_that_has_moved_to_a_new_standby_is_taken_over(is_forced):
    first = planned({("a", "b"): FAST, ("c", "d"): FAST}, hosts=HOSTS[:4])
    edited = copy.deepcopy(first)
    standbys.assign_all(edited, [HOSTS[4]])
    edited.revision = first.revision.next()
    moved, former = after_moving(edited, "a"), first.nodes["a"].host
    notices = notices_without(moved, former, moved.nodes["b"].host)
    if is_forced:
        notices.reports[former].revision = first.revision
    for before, after in (first, edited), (edited, moved):
        notices = notices._replace(untold=new_standbys.untold_after(before, after, notices))
    assert "b" in taken(moved, notices)


@fails_if("has_no_spare", "only the restored host knew of the take-over")
def test_one_restored_host_does_not_start_past_a_take_over(has_no_spare):
    backup = planned({("a", "b"): FAST}, () if has_no_spare else HOSTS[2:3], HOSTS[:2])
    lost, restored = HOSTS[:2]
    latest = after_losing(backup, lost)
    heard = dict.fromkeys(backup.hosts.keys() - {restored}, latest.revision)
    assert not rules.may_start_without_etcd(backup, restored, heard | {lost: backup.revision})


@fails_if("is_down", "it waits for its neighbours' hosts too, which 0.4.0 did not")
def test_a_host_starts_without_etcd_if_the_standbys_answer_and_have_never_changed(is_down):
    network = planned(CHAIN)
    heard = dict.fromkeys(network.hosts, network.revision)
    if is_down:
        del heard[network.nodes["c"].host]
    assert rules.may_start_without_etcd(network, network.nodes["b"].host, heard)


@fails_if("runs_0_4_0", "0.4.0 neither writes nor reads the notice of a new standby")
def test_a_restored_host_does_not_start_past_a_take_over_by_a_new_standby(runs_0_4_0):
    backup = planned({("a", "b"): FAST, ("c", "d"): FAST}, hosts=HOSTS[:4])
    edited, lost = copy.deepcopy(backup), backup.nodes["a"].host
    edited.nodes["a"].standby, edited.revision = backup.nodes["c"].host, backup.revision.next()
    notices, heard = notices_without(edited, lost), {}
    for host in backup.nodes["a"].hosts:
        heard[host] = notices.reports[host].revision = backup.revision
    if not runs_0_4_0:
        notices = notices._replace(untold=new_standbys.untold_after(backup, edited, notices))
    starts = rules.may_start_without_etcd(backup, backup.nodes["b"].host, heard)
    assert not ("a" in taken(edited, notices) and starts)


@fails_if("is_ahead", "only a standby that is behind the other hosts is refused")
def test_a_standby_is_fit_only_with_the_release_of_the_nodes_neighbours(is_ahead):
    notices = notices_without(network := planned(CHAIN))
    standby = notices.reports[network.nodes["c"].standby]
    for report in notices.reports.values():
        report.reads_marks = report is standby or not is_ahead
        report.release = "0.5.0" if report.reads_marks else "0.4.0"
    assert bool(rules.unfitness(network, notices, standby, ["c"])) == is_ahead
