"""Each alert fires for its own trouble and for no other, on the metrics that the monitor writes."""

import re
import time
from copy import deepcopy
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from entlink.cli import main
from entlink.model.orders import Cause, Reason
from entlink.monitor.absences import planned_absences
from entlink.monitor.hosts import HostView, TakeoverView
from entlink.monitor.metrics import exposition
from entlink.monitor.overview import assess
from entlink.monitor.probe import STOPPED, NoAnswer
from entlink.monitor.recorders import RecorderReading
from entlink.monitor.watch import NetworkSnapshot
from entlink.runtime.config.network import RecorderEntry
from entlink.runtime.recorder.lines import Health
from entlink.runtime.setup import plan_network
from entlink.wire.client_messages import Inspect, Setbacks
from entlink.wire.queries import StoreState
from tests.support.alerts import RULES, assert_fired, promtool
from tests.support.cluster import FAST
from tests.support.groups import group_terms, run_groups, star, successes
from tests.support.monitor import link_report, report

PAIR = plan_network({("a", "b"): FAST}, {})
PAIR.recorders = {f"recorder.{n}": RecorderEntry("127.0.0.1", 9000 + n) for n in range(2)}
GONE = NoAnswer("gone")


def snapshot(b=None, takeover=None, restarts=0, stores=None, **at_a):
    """`at_a` are the fields of a's report on the link."""
    a = report("a", replace(link_report("b"), **at_a), uptime_s=600)
    readings = {"a": a, "b": b or report("b", link_report("a"))}
    overview = assess(PAIR, readings, takeover=takeover, stores=stores)
    return NetworkSnapshot(0, 1, overview, {}, (), readings, (), {"a": restarts})


def scrape(**facts):
    return exposition(snapshot(**facts), traffic=True).decode()


def hosts(state="up", needs_secrets=False, is_unfit=False, **facts):
    return TakeoverView(
        1, [HostView("127.0.0.1", state, 3, 0, 1, "", needs_secrets, None, is_unfit)], **facts
    )


def traffic(minute, failed=0, cancelled=0, cpu=0, **facts):
    """The link admits 100 orders a minute."""
    counts = {"acknowledged": 100, "failed:deadline": failed, "failed:cancelled": cancelled}
    counts["broken"] = failed
    refused = Setbacks("app", "refused", Reason.OVERLOADED, cpu * minute, [], Cause.CPU)
    return scrape(counters={k: n * minute for k, n in counts.items()}, setbacks=[refused], **facts)


def refusing(minute, reason=Reason.OVERLOADED, cause=None, pairs=0):
    refused = Setbacks("app", "refused", reason, 30 * minute, [], cause)
    return scrape(counters={"pairs": pairs * minute}, setbacks=[refused])


COLLECTED_S = time.time()


@pytest.fixture(autouse=True)
def stopped_clock(monkeypatch):
    """The cases are made when the tests are collected, which can be minutes before they run."""
    monkeypatch.setattr("entlink.monitor.recorders.time", Mock(time=lambda: COLLECTED_S))


def stores(store=None, **health):
    """The facts are the first recorder's. Its twin is sound."""
    sound = StoreState("records.db", 95, 100, 1, {"a:b": int(COLLECTED_S)}, 0, 0, None, 0)
    own = None if "trouble" in health else replace(sound, **store or {})
    return {
        "recorder.0": RecorderReading(Health(**{"twin": "recorder.1"} | health), own),
        "recorder.1": RecorderReading(Health(twin="recorder.0", twin_lag_s=10), sound),
    }


WELL = [scrape(stores=stores())] * 10
HOUR = range(60)
TROUBLES = {
    "Unwatched": [""] * 60,
    "TokenMissing": [exposition(snapshot(), traffic=False).decode()] * 60,
    "NodeDown": [scrape(b=GONE, state="down", peer_leaves=False)] * 60,
    "NodeKeepsRestarting": [scrape(restarts=minute // 6) for minute in HOUR],
    "DiskTrouble": [scrape(b=report("b", link_report("a", "down"), disk_trouble="full"))] * 60,
    "LinkDown": [scrape(state="down", unreached=["station"])] * 60,
    "LinkWaits": [scrape(state="down", awaits_operator=True, peer_leaves=True)] * 60,
    "LinkDark": [scrape(state="dark", retests=True)] * 60,
    "LinkNoisy": [scrape(state="noisy")] * 60,
    "OrdersFailing": [traffic(minute, failed=30) for minute in HOUR],
    "ReceiverNotReading": [
        scrape(unread_orders=256, counters={"refused:over_receiver_limit": minute})
        for minute in HOUR
    ],
    "ShortOfCpu": [traffic(minute, cpu=30) for minute in HOUR],
    "LinkUnsteady": [scrape(b=GONE, state="down"), scrape()] * 30,
    "LinkServesNobody": [refusing(minute, cause=Cause.DISK) for minute in HOUR],
    "HostLost": [scrape(takeover=hosts("lost", is_unfit=True))] * 60,
    "HostNeedsSecrets": [scrape(takeover=hosts(needs_secrets=True))] * 60,
    "StandbyUnfit": [scrape(takeover=hosts("unseen", is_unfit=True))] * 60,
    "NoTakeOver": [scrape(takeover=TakeoverView(1, [], "etcd is down"))] * 60,
    "RecorderDown": [scrape(stores=stores(trouble="its disk is full"))] * 60,
    "RecorderDamaged": [scrape(stores=stores(trouble="it is damaged", is_damaged=True))] * 60,
    "RecorderBehind": [scrape(stores=stores(absent={"a": "it has other secrets"}))] * 60,
    "RecorderWithoutTwin": [scrape(stores=stores(twin=None))] * 60,
    "RecorderPruning": [scrape(stores=stores({"pruned_early": int(time.time()) // 3600}))] * 60,
}


def test_a_store_for_which_a_node_has_dropped_records_is_behind():
    dropping = replace(report("b", link_report("a")), store_troubles={"recorder.1": "has dropped"})
    behind = [line for line in scrape(b=dropping, stores=stores()).splitlines() if "behind" in line]
    assert ["recorder.1" in line for line in behind if line.endswith(" 1.0")] == [True]


WORK = {
    "a drained node": {"b": report("b", link_report("a"), draining=True)},
    "a stopped node": {"b": STOPPED, "state": "down"},
    "a stopped node elsewhere": {"b": GONE, "state": "down", "peer_is_stopped": True},
    "a node that restarts": {"b": GONE, "state": "down", "peer_leaves": True},
    "a stopped node, by etcd": {"b": GONE, "state": "down", "takeover": hosts(stopped=["b"])},
    "a link that is draining": {"drains": 1, "state": "busy"},
    "a drained fibre that is cut": {"drains": 1, "rests": True, "state": "dark"},
    "a drained link's station": {"drains": 3, "state": "down", "unreached": ["station"]},
    "a link that is back": {"drains": 2, "state": "noisy", "retests": True},
    "half a move": {
        "state": "down",
        "peer_leaves": True,
        "disagreements": {"peer": "own_files_old"},
    },
    "a host's restart": {"b": GONE, "state": "down", "takeover": hosts("stopped")},
    "an upgrade": {"b": GONE, "state": "catching_up", "takeover": hosts(is_upgrading=True)},
}


def test_the_command_prints_rules_that_prometheus_accepts(tmp_path, capsys):
    assert main(["alerts"]) == 0
    (path := tmp_path / "rules.yml").write_text(printed := capsys.readouterr().out)
    assert re.findall(r"alert: Entlink(\w+)", printed) == list(TROUBLES)
    assert printed == RULES.read_text()
    promtool("check", "rules", path)


@pytest.mark.parametrize("alert", TROUBLES)
def test_trouble_fires_its_own_alert_only_if_it_lasts(tmp_path, alert):
    assert_fired(tmp_path, WELL + TROUBLES[alert], [alert])
    assert_fired(tmp_path, WELL + TROUBLES[alert][:1] + WELL, [])


def test_a_link_that_keeps_coming_and_going_and_a_stuck_dashboard_fire_too(tmp_path):
    assert_fired(
        tmp_path, [scrape(state="down"), scrape(state="catching_up"), scrape()] * 9, ["LinkDown"]
    )
    assert_fired(tmp_path, WELL * 2, ["Unwatched"], is_stuck=True)


def test_causes_that_take_turns_fire_although_none_lasts(tmp_path):
    turns = [TROUBLES[alert][0] for alert in ("NodeDown", "LinkDark", "LinkNoisy")]
    assert_fired(tmp_path, turns * 9, ["LinkUnsteady"])


def test_a_dead_lead_fires_no_alert_for_its_link(tmp_path):
    swapped = [text.replace('link="a:b"', 'link="b:c"') for text in TROUBLES["NodeDown"]]
    assert_fired(tmp_path, swapped, ["NodeDown"])


@pytest.mark.parametrize(
    ("facts", "alerts"),
    [
        ({"cause": Cause.DIM}, ["LinkServesNobody"]),
        ({"reason": Reason.OVER_RECEIVER_LIMIT}, []),
        ({"reason": Reason.HOPELESS}, []),
        ({"cause": Cause.QUBITS}, []),
        ({"cause": Cause.QUEUE, "pairs": 1}, []),
        ({"cause": Cause.DELAY, "pairs": 1}, []),
    ],
)
def test_refusals_fire_only_if_a_link_should_deliver_and_does_not(tmp_path, facts, alerts):
    assert_fired(tmp_path, [refusing(minute, **facts) for minute in HOUR], alerts)


@pytest.mark.parametrize(
    ("facts", "state"),
    [
        ({"stores": stores(set_aside="damaged.db")}, "damaged"),
        ({"stores": stores({"through_s": {"a:b": 1}})}, "behind"),
        ({"stores": stores({"through_s": {"a:b": 1}}, absent={"b": "gone"}), "b": GONE}, "up"),
        ({"stores": stores(absent={"b": "it has only just started"})}, "up"),
        ({"stores": stores(twin_lag_s=900, twin_trouble="it does not answer")}, "no_twin"),
        ({"stores": stores({"pruned_early": 1})}, "up"),
        ({"stores": stores({"pruned_early": 1 << 24, "max_bytes": 1000})}, "up"),
        ({"stores": stores(trouble="gone"), "takeover": hosts("stopped")}, "stopped"),
    ],
)
def test_a_recorder_is_blamed_only_for_its_own_present_trouble(facts, state):
    assert snapshot(**facts).overview.recorders[0].state == state


def test_twins_on_one_of_several_hosts_are_no_twins():
    network = deepcopy(PAIR)
    network.nodes["b"] = replace(network.nodes["b"], host="other")
    for states in ["no_twin"] * 2, ["up"] * 2:
        assert [each.state for each in assess(network, {}, stores=stores()).recorders] == states
        network.recorders["recorder.1"] = RecorderEntry("other", 9001)


def test_one_sound_reading_does_not_end_a_disks_alert(tmp_path):
    assert_fired(tmp_path, TROUBLES["DiskTrouble"] + WELL[:1], ["DiskTrouble"], within="1s")


def test_one_dead_dashboard_of_two_fires(tmp_path):
    names = "up", "entlink_healthy", "entlink_links"
    both = WELL[0] + "".join(f'{name}{{job="other"}} 1\n' for name in names)
    assert_fired(tmp_path, [both] * 10 + [WELL[0] + 'up{job="other"} 0'] * 10, ["Unwatched"])
    assert_fired(tmp_path, [both] * 10 + [WELL[0] + 'up{job="printer"} 0'] * 10, [])


def test_ordinary_failures_refusals_and_one_crash_fire_none(tmp_path):
    facts = {"failed": 5, "cancelled": 50, "cpu": 2, "state": "overloaded"}
    assert_fired(tmp_path, [traffic(m, restarts=m // 40, **facts) for m in HOUR], [])


def test_the_rounds_that_sound_groups_miss_fire_none(tmp_path):
    cluster, peers = star(3, seed=1)
    results = run_groups(cluster, peers, group_terms(8, 200), 8, pause_s=0.1)
    assert successes(results) > 0.6 * len(results)
    counts = cluster.operator("h").ask(Inspect).links[0].counters
    hour = [scrape(counters={k: n * minute for k, n in counts.items()}) for minute in HOUR]
    assert_fired(tmp_path, hour, [])


def test_a_link_that_misses_every_round_of_its_groups_fires(tmp_path):
    counters = "acknowledged", "failed:deadline", "rounds_missed"
    hour = [scrape(counters=dict.fromkeys(counters, 30 * minute)) for minute in HOUR]
    assert_fired(tmp_path, hour, ["OrdersFailing"])


@pytest.mark.parametrize("work", WORK)
def test_planned_work_is_no_outage_and_fires_none_however_long_it_takes(tmp_path, work):
    assert snapshot(**WORK[work]).overview.health == "maintenance"
    during = [traffic(minute, failed=50, **WORK[work]) for minute in HOUR]
    assert_fired(tmp_path, WELL + during + [traffic(60, failed=50)] * 30, [])


def test_a_node_that_fails_while_its_link_is_drained_still_fires(tmp_path):
    facts = {"b": GONE, "state": "down", "drains": 1, "peer_leaves": False}
    assert snapshot(**facts).overview.health == "degraded"
    assert_fired(tmp_path, [scrape(**facts)] * 10, ["NodeDown"])


def test_a_stopped_node_that_fails_to_start_again_fires(tmp_path):
    facts = {"b": NoAnswer("gone", is_expected=True), "state": "down", "peer_is_stopped": True}
    assert snapshot(**facts, peer_leaves=False).overview.health == "degraded"
    assert_fired(tmp_path, [scrape(**facts, peer_leaves=False)] * 10, ["NodeDown"])


def test_a_nodes_last_word_counts_only_while_etcd_cannot_show_whether_it_is_stopped():
    facts = {"b": GONE, "state": "down", "peer_is_stopped": True, "peer_leaves": False}
    for view, is_planned in (hosts(), False), (TakeoverView(1, [], "etcd is down"), True):
        readings = snapshot(**facts).readings
        assert ("b" in planned_absences(PAIR, readings, view)) == is_planned
    assert snapshot(**facts, takeover=hosts()).overview.health == "degraded"


def test_a_network_whose_nodes_are_all_stopped_is_down_but_fires_none(tmp_path):
    overview = assess(PAIR, readings := {"a": STOPPED, "b": STOPPED})
    assert (overview.health, overview.around("a").health) == ("down", "maintenance")
    assert assess(PAIR, {"a": STOPPED}).health == "maintenance"
    metrics = exposition(NetworkSnapshot(0, 1, overview, {}, (), readings, (), {}), traffic=True)
    assert_fired(tmp_path, WELL + [metrics.decode()] * 60, [])
