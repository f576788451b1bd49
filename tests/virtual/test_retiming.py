"""A lead measures its delays again when they may have changed."""

from collections import Counter

import pytest

from benchmarks.policy.lines import play
from entlink.client.errors import Refused
from entlink.client.groups import gathering
from entlink.lab.virtual.application import LIMITS
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import Span, Timing
from entlink.link.load import Load
from entlink.model.orders import Terms
from entlink.model.time import MS
from entlink.node.connection import ClientConnection
from entlink.node.lags import Lags
from tests.support.groups import group_terms, run_groups, star, successes
from tests.support.raw_client import RawClient
from tests.support.virtual import delivered, link, run_to_end
from tests.virtual.test_true_chances import fulfilled


def test_it_does_so_only_after_the_refusal_has_been_read(monkeypatch):
    """A ping that left with the refusal would count the work on that refusal as a delay."""
    timing, pinged_at = Timing(stream=Span(2 * MS, 2 * MS)), []
    cluster = Cluster([link(decay_ms=20)], timing=timing)
    cluster.run(1)
    monkeypatch.setattr(Lags, "retime", lambda *_: pinged_at.append(cluster.loop.now))
    order = cluster.app("a").order("b", Terms("keep", 1, 0.9, 200))
    cluster.run_until(lambda: order.is_over)
    assert order.declined.cause == "delay" and not pinged_at
    cluster.run(0.01)
    assert len(pinged_at) == 2


@pytest.mark.parametrize("target", ["a:b", "b>a"])
def test_a_slow_request_on_an_idle_link_is_warning_enough(target):
    for seed in range(8):
        cluster = Cluster([link(qubits=4, success_prob=5e-4, decay_ms=300)], seed=seed)
        cluster.run(14)
        cluster.inject("delay", target, for_s=30, value=54)
        cluster.run(1.5)
        order = cluster.app("b").order("a", Terms("keep", 1, 0.9, 160, hold_ms=1))
        run_to_end(cluster, order)
        assert not order.chance or order.outcome.fulfilled


def test_a_request_that_met_a_pause_is_not_taken_for_a_slow_spell():
    cluster = Cluster([link(decay_ms=200)])
    cluster.run(14)
    cluster.inject("pause", "a", for_s=0.05)
    order = cluster.app("b").order("a", Terms("keep", 1, 0.9, 160, hold_ms=1))
    assert run_to_end(cluster, order) == ["fulfilled"]


def test_a_quick_ping_undoes_a_slow_one_from_before_the_first_hand_over():
    cluster = Cluster([link()])
    lags, now = Lags({}, cluster.nodes["a"].node.links.get("a:b").end.host.load), cluster.loop.now
    lags.believe("in a crowd", 20 * MS, True, now)
    for app in "in a crowd", "alone":
        lags.believe(app, MS, False, now + 100 * MS)
    assert lags.by_app["in a crowd"] == lags.by_app["alone"]


@pytest.mark.parametrize(("mix", "app", "least"), [(261996, "app4", 300), (9100125, "app1", 520)])
def test_stale_halves_keep_no_slow_reader_s_tight_order_waiting(mix, app, least):
    admitted = [order for order in play(mix, unruly=True)[2][app] if order.chance]
    assert len(admitted) >= least and fulfilled(admitted) > 0.98 * len(admitted)


@pytest.mark.parametrize("delay_ms", [0, 3, 10, 30])
def test_a_standing_order_on_a_link_that_has_just_turned_slow_gets_its_share(delay_ms):
    cluster = Cluster([link(decay_ms=300)], seed=1)
    cluster.run(3)
    cluster.inject("delay", "a:b", for_s=100, value=delay_ms)
    order = cluster.app("a").order("b", Terms.standing(8, 0.9, 100, 50))
    run_to_end(cluster, order)
    assert order.chance or (delay_ms and order.declined.cause == "delay")
    both = set(delivered(cluster, "a")) & set(delivered(cluster, "b"))
    assert len(both) / 400 >= (order.chance or 0) - 0.08


@pytest.mark.parametrize(("node", "peer"), ["ab", "ba"])
def test_a_crowd_s_slow_pings_cost_no_order_after_it_has_passed(node, peer, monkeypatch):
    believe, is_crowded, terms = Lags.believe, True, Terms("keep", 8, 0.9, 200, True, 5)

    def slowed(lags, app, ns, *more):
        believe(lags, app, ns + 60 * MS * is_crowded, *more)

    monkeypatch.setattr(Lags, "believe", slowed)
    cluster = Cluster([link()], timing=Timing(stream=Span(MS // 2, MS // 2)))
    cluster.run(0.1)
    early = cluster.app(node).order(peer, terms)
    cluster.run(0.2)
    assert early.declined.cause == "delay"
    is_crowded = False
    cluster.run(0.7)
    orders = [cluster.app(node).order(peer, terms) for _ in range(4)]
    assert run_to_end(cluster, *orders) == ["fulfilled"] * 4


def test_no_herald_overtakes_a_slow_follower_s_word_by_more_than_its_pairs_last():
    cluster = Cluster([link(decay_ms=300)])
    cluster.inject("delay", "b>a", for_s=30, value=54)
    for _ in range(5):
        order = cluster.app("b").order("a", Terms("keep", 3, 0.9, 1000, hold_ms=1))
        assert run_to_end(cluster, order) == ["fulfilled"]


@pytest.mark.parametrize("life", range(4))
def test_a_slow_reader_s_tight_orders_get_their_share(life):
    assert play(50876, unruly=True, life=life)[0] == []


@pytest.mark.parametrize("slow", ["hub", "sensors"])
def test_groups_are_admitted_again_once_slow_hand_overs_have_passed(slow, monkeypatch):
    (cluster, peers), terms = star(3, seed=1), group_terms(4, 500, 0.95, use_within_ms=5)
    monkeypatch.setattr(gathering, "_by_peer", lambda _: dict.fromkeys(peers, "other"))
    sensors = [cluster.app(peer, "other") for peer in peers]
    cluster.run(0.1)
    for each in sensors:
        each.post(lambda each=each: each.session.accept(["h/app"], each.now(), **LIMITS))
    run_groups(cluster, peers, terms, 0.5, pause_s=0.1)
    for peer in peers * 4:
        node, app = (cluster.nodes["h"], "app") if slow == "hub" else (cluster.nodes[peer], "other")
        lags = node.node.links.get(":".join(sorted((peer, "h")))).end.host.lags
        lags.taken(app, 10 * MS, node.now(), in_time=True)
        lags.announce(app)
        cluster.run(0.02)
    first, *later = run_groups(cluster, peers, terms, 2.5, pause_s=0.25)
    assert isinstance(first, Refused) and successes(later) == len(later) > 3


@pytest.mark.parametrize(("node", "peer"), ["ab", "ba"])
def test_another_application_s_refusals_keep_nobody_from_being_timed_again(node, peer, monkeypatch):
    cluster, timed = Cluster([link(decay_ms=20)], ["app", "rival"]), []
    terms = Terms("keep", 1, 0.9, 200)
    cluster.inject("delay", "a:b", for_s=10, value=2)
    cluster.run(1)
    monkeypatch.setattr(Lags, "retime", lambda _, app, now: timed.append(app))
    for step in range(400):
        cluster.at(1 + step / 200, cluster.app(node, "rival").order, peer, terms)
    for _ in range(5):
        cluster.run(0.25)
        timed.clear()
        order = cluster.app(node).order(peer, terms)
        cluster.run(0.1)
        assert order.declined.cause == "delay" and timed.count("app") == 2


@pytest.mark.parametrize("apps", [1, 100])
def test_a_crowd_of_slow_clients_is_pinged_a_few_at_a_time(apps, monkeypatch):
    names = [f"idle{number}" for number in range(apps)]
    cluster = Cluster([link()], names, timing=Timing(stream=Span(5 * MS, 5 * MS)))
    crowd = [RawClient(cluster, "a", names[n % apps], f"c{n}") for n in range(600)]
    for client in crowd:
        client.answer_pings()
    cluster.run(10)
    pinged, ping = [], ClientConnection.ping
    note = lambda self, now: (pinged.append((now, self)), ping(self, now))  # noqa: E731
    monkeypatch.setattr(ClientConnection, "ping", note)
    node = cluster.nodes["a"].node
    for _ in range(3):
        node.load._calm(cluster.loop.now)
        crowd[0].send("pong")  # which gives the node a turn
        cluster.run(0.2)
    cluster.run(10)
    count = len({each.client for _, each in pinged})
    assert 55 <= count <= 75 if apps == 1 else count >= len(crowd)  # One application is sampled.
    assert max(Counter(at // (10 * MS) for at, _ in pinged).values()) <= 90


def test_greeting_a_crowd_is_excused_but_no_churn_is(monkeypatch):
    excuses, cluster = [], Cluster([link()])
    monkeypatch.setattr(Load, "note_recovery", lambda _, until: excuses.append(until))
    for _ in range(3):
        for number in range(600):  # Each replaces the earlier connection of that client.
            RawClient(cluster, "a", "app", f"c{number}")
            cluster.run(0.001)
        assert len(excuses) == 2
