"""The rules of take-over, on random networks and with no etcd."""

import copy
import itertools
from collections import Counter
from pathlib import Path
from random import Random

import pytest
from msgspec.structs import replace

from entlink.model.names import ends_of, links_at
from entlink.runtime.config import publishing, standbys
from entlink.runtime.config.board import HostReport, Notices, Version
from entlink.runtime.config.excerpts import excerpts
from entlink.runtime.config.keyring import node_config, station_configs
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.memory import VersionMemory
from entlink.runtime.config.network import (
    ApplicationEntry,
    RecorderEntry,
    Revision,
    Takeover,
    check_network,
)
from entlink.runtime.config.vault import issue_secrets
from entlink.runtime.errors import NetworkError
from entlink.runtime.setup import TakeoverPlan, plan_network
from entlink.runtime.supervision.news import News
from entlink.runtime.takeover import rules
from tests.support.cluster import CHAIN, FAST
from tests.support.open_bugs import fails_if

HOSTS = [f"10.0.0.{number}" for number in range(1, 9)]
LOST, SPARE = HOSTS[0], "10.0.0.9"
SEEDS = range(20)


def planned(links, spares=(SPARE,), hosts=HOSTS, capacity=None, count=None):
    network = plan_network(links, hosts=hosts)
    settings = Takeover(("https://etcd.invalid",))
    TakeoverPlan(settings, spares, capacity, standby_count=count).apply_to(network)
    network.revision = Revision().next()
    return network


def drawn(seed, spares=(SPARE,), capacity=None, count=None):
    pairs = list(itertools.combinations((f"n{number:02}" for number in range(40)), 2))
    links = dict.fromkeys(Random(seed).sample(pairs, 70), FAST)
    return planned(links, spares, HOSTS, capacity, count)


def notices_without(network, *lost):
    """Every other host runs, and each of its nodes has its links' whole history."""
    reports = {
        host: HostReport(
            network.revision.without_ancestors(),
            silent=list(lost),
            whole={node: list(links_at(node, network.links)) for node in network.parts_on(host)},
        )
        for host in network.hosts
    }
    return Notices(network.revision, reports, network.hosts.keys() - lost, set(), {})


def taken(network, notices):
    return [part for part, why in rules.obstacles(network, notices).items() if why is None]


def after_losing(network, *hosts):
    notices = notices_without(network, *hosts)
    return rules.after_take_over(network, notices, taken(network, notices))


@pytest.mark.parametrize("spares", [(), (SPARE,)])
@pytest.mark.parametrize("seed", SEEDS)
def test_a_take_over_empties_the_host_and_needs_no_new_secret_or_port(seed, spares):
    network = drawn(seed, spares)
    before = copy.deepcopy(network)
    after = after_losing(network, LOST)
    assert network == before and after.parts_on(LOST) == []
    assert after.incarnations == dict.fromkeys(network.parts_on(LOST), 1)
    assert all(after.parts_held_by(host) == network.parts_held_by(host) for host in network.hosts)
    assert after.revision.descends_from(network.revision)
    standbys.settle(settled := Version.parse(Version.of(after).data, "").network)
    assert settled == after
    for node in network.nodes.keys() & after.incarnations.keys():
        beside = {
            network.nodes[end].host for k in links_at(node, network.links) for end in ends_of(k)
        }
        assert after.nodes[node].host not in beside or beside == network.hosts.keys()
    assert spares or max(Counter(at.host for at in after.nodes.values()).values()) <= 7


def many(count=None, hosts=30):
    names, addresses = [f"n{n:03}" for n in range(150)], [f"10.0.1.{n}" for n in range(hosts)]
    pairs = Random(0).sample([*itertools.combinations(names, 2)], 450)
    return planned(dict.fromkeys(pairs, FAST), (), addresses, count=count)


def stranded_links(network, lost):
    """Those that have kept an end, and yet have a part on a lost host after the take-over."""
    parts, before = after_losing(network, *lost).parts, network.parts
    return [
        name
        for name, link in network.links.items()
        if any(before[end].host not in lost for end in ends_of(name))
        and any(parts[part].host in lost for part in (*ends_of(name), link.station))
    ]


@pytest.mark.parametrize("spares", [(), (SPARE,), (SPARE, "10.0.0.10")])
def test_any_two_hosts_may_be_lost(spares):
    network = drawn(0, spares)
    assert {len({*part.hosts}) for part in network.parts.values()} == {3}
    assert all({*spares} == {*part.standbys[: len(spares)]} for part in network.parts.values())
    for lost in itertools.combinations(network.hosts, 2):
        assert stranded_links(network, lost) == []
        assert after_losing(network, *lost).parts_by_holder() == network.parts_by_holder()


def test_a_third_of_the_hosts_may_be_lost_if_their_names_sort_together():
    hosts = sorted((network := many()).hosts)
    for first in range(len(hosts)):
        assert stranded_links(network, (hosts * 2)[first : first + 10]) == []


def test_any_third_may_be_lost_with_as_many_standbys():
    network = many(count=4, hosts=12)
    for seed in SEEDS:
        assert stranded_links(network, Random(seed).sample([*network.hosts], 4)) == []


def test_three_hosts_share_no_secret_with_a_standby_that_could_never_take_over():
    assert {len(part.standbys) for part in many(hosts=3).parts.values()} == {1}


def test_only_the_operator_gives_the_parts_further_standbys():
    before = copy.deepcopy(network := many(count=1))
    assert b"further" not in Version.of(network).data
    network.nodes["n000"].set_standbys([])
    standbys.settle(network)
    assert {len(part.standbys) for part in network.parts.values()} == {1}
    TakeoverPlan(network.takeover, standby_count=2).apply_to(network := copy.deepcopy(before))
    for name, part in network.parts.items():
        assert part.hosts[:-1] == before.parts[name].hosts


@pytest.mark.parametrize("has_heard", [False, True])
def test_a_part_rests_only_on_a_standby_that_has_heard_of_it(has_heard):
    after = after_losing(network := drawn(0), LOST)
    notices = notices_without(after, LOST, SPARE)
    notices.cooling.update(dict.fromkeys(after.parts_on(SPARE), after.revision.number))
    notices.reports[SPARE].revision = (after if has_heard else network).revision
    assert taken(after, notices) == ([] if has_heard else network.parts_on(LOST))


@pytest.mark.parametrize("mistake", ["calibration", "application", "station", "node"])
def test_an_edit_is_checked_wherever_it_can_have_done_harm(mistake):
    network = copy.deepcopy(checked := drawn(0))
    name, link = next(iter(network.links.items()))
    check_network(network, checked)
    if mistake == "calibration":
        link.calibration = replace(link.calibration, fidelity=2)
    elif mistake == "application":
        network.nodes[ends_of(name)[0]].applications["no name"] = ApplicationEntry()
    elif mistake == "station":
        del network.stations[link.station]
    else:
        del network.nodes[ends_of(name)[0]]
    with pytest.raises(NetworkError):
        check_network(network, checked)


def keep_lease(notices, hearers):
    notices.leased.add(LOST)
    for host in HOSTS[: 1 + hearers]:
        notices.reports[host].silent.clear()


@pytest.mark.parametrize("hearers", range(8))
def test_a_lease_counts_unless_most_hosts_find_its_holder_silent(hearers):
    keep_lease(notices := notices_without(network := drawn(0), LOST), hearers)
    is_lost = 2 * (len(network.hosts) - 1 - hearers) > len(network.hosts)
    assert taken(network, notices) == network.parts_on(LOST) * is_lost
    assert (LOST in rules.current_reports(network, notices)) != is_lost


def test_the_last_report_of_a_host_without_a_lease_is_no_vote():
    keep_lease(notices := notices_without(network := drawn(0), LOST), 3)
    notices.leased.remove(HOSTS[-1])
    assert LOST not in rules.lapsed_hosts(network, notices)


@pytest.mark.parametrize("count", [1, 2])
@pytest.mark.parametrize("has_lease", [False, True])
def test_no_part_goes_to_a_standby_that_is_lost_too(has_lease, count):
    network = drawn(0, count=count)
    notices = notices_without(network, LOST, *[SPARE] * has_lease)
    notices.leased.update(network.hosts) if has_lease else notices.leased.remove(SPARE)
    assert (parts := taken(network, notices)) == network.parts_on(LOST) * (count - 1)
    assert rules.after_take_over(network, notices, parts).parts_on(SPARE) == []


OBSTACLES = {
    "it has a lease, and half of all hosts hear it": lambda notices: keep_lease(notices, 4),
    "it was stopped cleanly": lambda notices: notices.resting.add(LOST),
    "it has never reported": lambda notices: notices.reports.pop(LOST),
    "it answers probes": lambda notices: notices.reports[SPARE].silent.clear(),
    "the standby is behind": lambda notices: setattr(
        notices.reports[SPARE], "revision", Revision()
    ),
    "the standbys' disks are full": lambda notices: [
        setattr(each, "disk_trouble", "is full") for each in notices.reports.values()
    ],
    "most have no lease": lambda notices: notices.leased.difference_update(HOSTS[:5]),
    "all have restarted": lambda notices: [each.whole.clear() for each in notices.reports.values()],
}


@pytest.mark.parametrize("obstacle", OBSTACLES)
def test_one_obstacle_keeps_every_part_where_it_is(obstacle):
    notices = notices_without(network := drawn(0), LOST)
    OBSTACLES[obstacle](notices)
    assert taken(network, notices) == []


def test_a_standby_takes_only_what_fits_has_secrets_and_has_not_just_moved():
    notices = notices_without(network := drawn(0, capacity=2), LOST)
    nodes = [part for part in network.parts_on(LOST) if part in network.nodes]
    notices.cooling[nodes[0]] = network.revision.number
    notices.reports[SPARE].lacks.append(nodes[1])
    assert [part for part in taken(network, notices) if part in nodes] == nodes[2:4] != nodes[2:]


def test_a_disk_that_is_revived_twice_still_counts_as_its_first_incarnation():
    network = planned(CHAIN, hosts=HOSTS[:3])
    for _ in range(2):
        network = after_losing(network, network.nodes["b"].host)
        assert rules.may_return(network, notices_without(network), SPARE) == ["b"]
        network = rules.after_return(network, {"b": ["a:b"]}, {})
        assert not any(
            rules.may_return(network, notices_without(network), h) for h in network.hosts
        )
    assert [*map(network.incarnations_of_ends, network.links)] == [(0, 0), (4, 0)]


@pytest.mark.parametrize(("field", "value"), [("lacks", ["b"]), ("disk_trouble", "is full")])
def test_a_node_returns_only_to_a_host_that_can_run_it(field, value):
    network = planned(CHAIN, hosts=HOSTS[:3])
    network = after_losing(network, former := network.nodes["b"].host)
    setattr((notices := notices_without(network)).reports[former], field, value)
    assert rules.may_return(network, notices, SPARE) == []


def test_an_operator_is_told_to_wait_only_for_a_host_to_which_the_node_can_return():
    network = planned(CHAIN, hosts=HOSTS[:3])
    network = after_losing(network, former := network.nodes["b"].host)
    assert network.lost_hosts_of("a:b") == (former,)
    network.nodes["b"].standby = network.nodes["a"].host
    assert network.lost_hosts_of("a:b") == ()


RING = dict.fromkeys(map(tuple, ("ab", "bc", "cd", "de", "ae")), FAST)


def ring(**options):
    network = planned(RING, hosts=HOSTS[:5], **options)
    return network, [network.nodes[node].host for node in "ab"]


def sent_home(network, node, links):
    homes = rules.homes(network, notices_without(network), network.nodes[node].host)[node]
    return rules.after_return(network, {node: rules.homeward(network, node, links, homes)}, {})


def test_a_node_returns_to_a_standby_of_any_rank():
    network, lost = ring()
    node = (network := after_losing(network, *lost)).nodes["a"]
    node.put_first(node.further_standbys[0])
    assert network.lost_hosts_of("a:b") == tuple(sorted(lost))
    assert sent_home(network, "a", ["a:b"]).nodes["a"].host == lost[0]


@pytest.mark.parametrize("proof", ["taken at once", "reported", "none", "vouched for"])
def test_a_second_take_over_keeps_the_way_back_of_a_link_that_has_not_served(proof):
    network, lost = ring()
    if proof in ("reported", "none"):
        network = after_losing(after_losing(network, lost[0]), *lost)
    else:
        network = after_losing(network, *lost)
    if proof == "vouched for":
        network.links["a:b"].founders = 1, 1
    notices = notices_without(network, *lost, SPARE)
    notices.leased.update(network.hosts.keys() - {*lost, SPARE})
    if proof == "reported":
        notices.reports[SPARE].incarnations = {"a": 1, "b": 1}
        notices.reports[SPARE].unserved = {"a": ["a:b"], "b": ["a:b"]}
    for node in "ab":
        network.nodes[node].set_standbys([*network.nodes[node].standbys, HOSTS[3]])
    network = rules.after_take_over(network, notices, ["a", "b"])
    has_served = proof in ("none", "vouched for")
    assert network.lost_hosts_of("a:b") == ((SPARE,) if has_served else tuple(sorted(lost)))
    for node in "ab":
        network = sent_home(network, node, ["a:b"])
    assert network.incarnations_of_ends("a:b") == ((1, 1) if has_served else (0, 0))


def test_a_node_visits_the_disks_of_two_waiting_links_in_turn():
    network, lost = ring()
    network = after_losing(network, *lost)
    network.nodes["a"].set_standbys([lost[0], HOSTS[3]])
    network = rules.after_take_over(network, notices_without(network, lost[0], SPARE), ["a"])
    network = sent_home(network, "a", ["a:e", "a:b"])
    assert (network.nodes["a"].host, network.arrivals["a"].revived) == (SPARE, {"a:e": 1})
    assert rules.homeward(network, "a", ["a:e", "a:b"], lost) == []
    network = sent_home(network, "a", ["a:b"])
    assert (network.nodes["a"].host, network.arrivals["a"].revived) == (lost[0], {"a:b": 0})


def test_a_take_over_onto_the_disk_of_a_waiting_link_revives_it():
    network, lost = ring()
    network = after_losing(after_losing(network, *lost), SPARE)
    assert [network.nodes[node].host for node in "ab"] == lost
    assert network.incarnations_of_ends("a:b") == (0, 0)


@pytest.mark.parametrize("lack", ["capacity", "secrets", "room", "the latest version"])
def test_a_first_standby_is_passed_over_only_for_a_lack_that_lasts(lack):
    network, (lost, _) = ring()
    notices, second = notices_without(network, lost), network.nodes["a"].further_standbys[0]
    report = notices.reports[SPARE]
    network.hosts[SPARE].capacity = 0 if lack == "capacity" else None
    report.lacks, report.disk_trouble = ["a"] * (lack == "secrets"), "is full" * (lack == "room")
    if lack == "the latest version":
        report.revision = Revision()
        assert "a" not in taken(network, notices)
    else:
        after = rules.after_take_over(network, notices, taken(network, notices))
        assert after.nodes["a"].host == second


def test_the_wanted_number_of_standbys_outlasts_a_lack_of_hosts():
    network = planned(CHAIN, hosts=HOSTS[:3], count=2)
    TakeoverPlan(network.takeover, ()).apply_to(network)
    assert "only 1 of 2 standbys" in standbys.shortfall(network)
    network = Version.parse(Version.of(network).data, "").network
    TakeoverPlan(network.takeover, [HOSTS[7]]).apply_to(network)
    assert {len(part.standbys) for part in network.parts.values()} == {2}
    assert not standbys.shortfall(network)


def test_a_host_starts_without_etcd_only_if_it_remembers_its_version_and_the_standbys_agree():
    def why(remembered, heard):
        return rules.obstacle_to_start(network, HOSTS[0], remembered, heard)

    network = planned({("a", "b"): FAST}, spares=HOSTS[2:4], hosts=HOSTS[:2])
    network.nodes["a"].standby, network.nodes["b"].standby = HOSTS[2:4]
    same, later = network.revision.without_ancestors(), network.revision.next()
    both = dict.fromkeys(HOSTS[2:4], same)
    assert why(same, both) is None
    for one, other in itertools.permutations(both):
        assert why(same, {one: same}) == f"it has no answer from {other}"
    assert why(same, both | {HOSTS[1]: later}) == f"{HOSTS[1]} has a later version"
    assert "is a restored one" in why(later, dict.fromkeys(HOSTS, same))
    assert "may be a restored one" in why(None, dict.fromkeys(HOSTS, same))


def test_a_version_descends_only_from_its_ancestors():
    line = list(itertools.accumulate(range(100), lambda at, _: at.next(), initial=Revision()))
    for one, other in itertools.product(line, repeat=2):
        assert one.descends_from(other.without_ancestors()) == (one.number >= other.number)
    assert not line[-1].descends_from(line[60].next())


@pytest.mark.parametrize("seed", SEEDS)
def test_an_edit_and_a_take_over_give_the_same_file_in_either_order(seed):
    def edited(network):
        rng, network = Random(seed), copy.deepcopy(network)
        for node in rng.sample(sorted(network.nodes), 15):
            network.nodes[node].applications["key"] = ApplicationEntry(weight=3)
        for link in rng.sample(sorted(network.links), 5):
            del network.links[link]
        return network

    latest = after_losing(base := drawn(seed), LOST)
    assert publishing.rebased(edited(base), base, latest) == edited(latest)


def concerned_parts(before, after):
    news = News(Layout(Path("/nowhere"), excerpts=VersionMemory()), 1)
    news.share(before, before.parts, b"")
    news.tell([], 0, is_move=False)
    news.share(after, after.parts, b"")
    news.tell(after.parts, 0, is_move=False)
    return {*news.take_due(10**10)}


@pytest.mark.parametrize("seed", SEEDS)
def test_a_take_over_reloads_just_the_parts_whose_configuration_it_changes(seed):
    after = after_losing(before := drawn(seed), HOSTS[seed % len(HOSTS)])
    keyrings = issue_secrets(before, Random(seed).randbytes).keyrings

    def config(network, part):
        read = node_config if part in network.nodes else station_configs
        return read(network, part, keyrings[part])

    parts = before.nodes | before.stations
    changed = {part for part in parts if config(before, part) != config(after, part)}
    assert concerned_parts(before, after) == changed | {*before.processors}
    for part, excerpt in excerpts(after, parts).items():
        assert config(excerpt, part) == config(after, part)
    edited = copy.deepcopy(after)
    edited.nodes[node := min(after.nodes)].applications["key"] = ApplicationEntry()
    edited.revision = after.revision.next().next()
    assert concerned_parts(after, edited) == {node}
    after.retention_s += 1
    assert concerned_parts(before, after) == {*before.parts}


def test_the_memory_has_the_last_version_that_was_written():
    memory = VersionMemory()
    assert memory.is_empty
    for data in (b"first and longest", b"second", b"third"):
        memory.write({"a": data[::-1], "": data})
        assert [memory.read(), memory.read("a"), memory.read("b")] == [data, data[::-1], None]


@pytest.mark.parametrize("is_awake", [False, True])
def test_a_host_that_an_upgrade_left_out_gets_a_version_that_it_can_read(is_awake):
    network, lost = ring()
    network.recorders["recorder.0"] = RecorderEntry(host=lost[0], port=1, standby=SPARE)
    notices = notices_without(network, *lost)
    for report in notices.reports.values():
        report.wire_version = 7
    notices.reports[left_out := network.nodes["d"].host].wire_version = 6
    if not is_awake:
        notices.leased.remove(left_out)
    network = rules.after_take_over(network, notices, ["a", "b", "recorder.0"])
    assert rules.for_hosts_left_behind(network, notices) is None
    if not is_awake:
        assert network.recorders["recorder.0"].stores_left_on and network.arrivals["a"].unserved
        notices.leased.add(left_out)
        before, network = network, rules.for_hosts_left_behind(network, notices)
        assert network.revision.number == before.revision.number + 1
        assert network.incarnations == before.incarnations and before.arrivals["a"].unserved
    assert not network.recorders["recorder.0"].stores_left_on
    assert not any(arrival.unserved for arrival in network.arrivals.values())
    assert network.lost_hosts_of("a:b") == tuple(sorted(lost))


@fails_if("is_at_its_peer", "a link whose ends are taken together counts as served on that host")
def test_a_node_keeps_its_way_back_if_its_standby_is_lost_before_running_it(is_at_its_peer):
    network, (home, peers) = ring()
    standby = peers if is_at_its_peer else SPARE
    network.nodes["a"].set_standbys([standby, HOSTS[3]])
    notices = notices_without(network, home)
    network = rules.after_take_over(network, notices, ["a"])
    assert network.nodes["a"].host == standby
    if not is_at_its_peer:  # The control's standby runs the node, and reports that the link waits.
        notices.reports[standby].incarnations = {"a": 1}
        notices.reports[standby].unserved = {"a": ["a:b"]}
    notices.leased.difference_update({standby, peers})
    network.nodes["b"].set_standbys([HOSTS[4]])
    network = rules.after_take_over(network, notices, ["a", "b"])
    assert home in network.lost_hosts_of("a:b")
