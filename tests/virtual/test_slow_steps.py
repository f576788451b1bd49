"""No application's slow orders keep a lead from its other work. Work is counted, not timed."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Cause, Reason, Terms
from entlink.model.time import MS
from entlink.node.node import Node
from entlink.policy import periods, standing
from entlink.policy.admission import Admission
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import ONE_PAIR, link, run_to_end


def count_by_turn(monkeypatch, module, name):
    """How often the function is called from each `advance` of a node to the next."""
    counts, function, advance = [0], getattr(module, name), Node.advance

    def counted(*arguments):
        counts[-1] += 1
        return function(*arguments)

    monkeypatch.setattr(module, name, counted)
    monkeypatch.setattr(Node, "advance", lambda *given: counts.append(0) or advance(*given))
    return counts


@pytest.mark.parametrize("nodes", ["ab", "ba"])
def test_counter_offers_are_tried_one_a_turn(monkeypatch, nodes):
    cluster = Cluster([link(success_prob=1e-4, decay_ms=600)], seed=1)
    chains = count_by_turn(monkeypatch, periods, "follow")
    wanted = Terms.standing(20, 0.5, 26_000, 20, hold_ms=11_000 + ord(nodes[0]), confidence=1)
    order = cluster.app(nodes[0]).order(nodes[1], wanted)
    run_to_end(cluster, order)
    assert order.declined.counter_offers
    assert max(chains) <= 25 < 100 < sum(chains)


def test_a_link_has_places_for_standing_orders_and_ends_them_cheaply(monkeypatch):
    cluster = Cluster([link(qubits=128, decay_ms=1e5)], ("app", "other"), seed=1)

    def place(app, number):
        wanted = Terms.standing(1, 0.8, 100_000 + 1000 * number, 100, confidence=0.5)
        order = cluster.app("a", app).order("b", wanted)
        cluster.run(0.05)
        return order

    steps = count_by_turn(monkeypatch, standing, "follow")
    *admitted, last = [place("app", number) for number in range(97)]
    assert not any(order.declined for order in [*admitted, place("other", 0)])
    assert (last.declined.reason, last.declined.cause) == (Reason.TOO_MANY_ORDERS, Cause.PLACES)
    assert max(steps) <= 2 * 9
    restored = count_by_turn(monkeypatch, standing.Standing, "add")
    cluster.inject("kill_station", "a:b", 0.1)
    cluster.run(1)
    assert max(restored) <= 16 and sum(restored) >= 97
    reviews = count_by_turn(monkeypatch, standing, "place")
    canceller = RawClient(cluster, "a", "app")
    for ref, order in enumerate(admitted):
        canceller.send("cancel", ref=ref, order=order.name)
    run_to_end(cluster, *admitted)
    assert run_to_end(cluster, cluster.app("a", "other").order("b", ONE_PAIR)) == ["fulfilled"]
    assert sum(reviews) == 1


def test_a_flow_pays_for_its_time_and_no_other_does(monkeypatch):
    cluster = Cluster([link()], ("app", "heavy"), seed=1)
    lead, judged = cluster.nodes["a"].node, []
    policy = lead._links.get("a:b").lead._admissions.policy
    quote = policy.quote
    monkeypatch.setattr(policy, "quote", lambda *given: judged.append(given) or quote(*given))
    lead.use_stopwatch(lambda: len(judged) * 20 * MS)
    heavy, orders = RawClient(cluster, "b", "heavy"), []
    for ref in range(200):
        heavy.send("get_quote", ref=ref, peer="a", terms=terms())
        if ref % 20 == 0:
            orders.append(cluster.app("b").order("a", ONE_PAIR))
        cluster.run(0.01)
    assert set(run_to_end(cluster, *orders)) == {"fulfilled"}
    cluster.run(1)
    causes = [line["quote"]["cause"] for line in heavy.of_type("quoted")]
    assert 10 <= len(judged) <= 20 and causes.count("cpu") == 200 - len(judged)


def test_a_flood_of_quotes_that_each_take_a_millisecond_gets_little_of_the_lead(monkeypatch):
    cluster = Cluster([link()], ("app", "heavy"), seed=1)
    judged, quote = [], Admission.quote
    monkeypatch.setattr(Admission, "quote", lambda *given: judged.append(1) or quote(*given))
    cluster.nodes["a"].node.use_stopwatch(lambda: len(judged) * MS)
    heavy, orders = RawClient(cluster, "b", "heavy"), []
    for step in range(400):
        for ref in range(10 * step, 10 * step + 10):
            heavy.send("get_quote", ref=ref, peer="a", terms=terms())
        if step % 20 == 0:
            orders.append(cluster.app("a").order("b", ONE_PAIR))
        cluster.run(0.01)
    assert set(run_to_end(cluster, *orders)) == {"fulfilled"}
    assert 500 < len(judged) < 1600


def test_a_flow_that_has_the_node_to_itself_need_not_rest(monkeypatch):
    cluster = Cluster([link()], ("heavy",), seed=1)
    lead, judged, quote = cluster.nodes["a"].node, [], Admission.quote
    monkeypatch.setattr(Admission, "quote", lambda *given: judged.append(1) or quote(*given))
    lead.use_stopwatch(lambda: len(judged) * 55 * MS)
    heavy = RawClient(cluster, "a", "heavy")
    for ref in range(40):
        heavy.send("get_quote", ref=ref, peer="b", terms=terms())
        cluster.run(0.1)
    assert [line["quote"]["reason"] for line in heavy.of_type("quoted")] == [None] * 40


def test_a_defect_in_a_step_of_planning_refuses_that_order_for_now(monkeypatch, planning_faults):
    cluster = Cluster([link(success_prob=1e-4, decay_ms=600)], seed=1)
    monkeypatch.setattr(periods, "follow", lambda *_: 1 / 0)
    order = cluster.app("b").order("a", Terms.standing(3, 0.8, 1234, 20))
    run_to_end(cluster, order)
    assert (order.declined.reason, order.declined.retry_after_ms) == (Reason.CATCHING_UP, 1000)
    assert planning_faults.pop().exc_info[0] is ZeroDivisionError


def test_no_order_is_judged_before_every_restored_standing_order_is_worked_out(monkeypatch):
    monkeypatch.setattr("entlink.policy.standing._REVIEWED_AT_ONCE", 2)
    cluster = Cluster([link()], seed=1)
    for _ in range(7):
        cluster.app("a").order("b", Terms.standing(1, 0.8, 1000, 100))
        cluster.run(0.1)
    cluster.inject("kill", "a", 0.1)
    cluster.run(1)
    order = cluster.app("a").order("b", Terms("keep", 1, 0.8, 1000))
    cluster.run_until(lambda: order.chance, 1)
    standing = cluster.nodes["a"].node.links.get("a:b").lead._policy.standing
    assert len(standing.bookings) == 7 and not standing.is_stale
