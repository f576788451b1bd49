"""An operator's limits on an application hold for every kind of order, and evict nothing."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import Timing
from entlink.model.orders import Limits, Reason, Terms
from entlink.wire import client_messages as wire
from tests.support.virtual import SENSING, audited, key, link, run_to_end
from tests.support.windows import Desk

RATE, HOUR_MS = 200, 3_600_000
LONG = {
    "measured": lambda part: key(int(part * RATE * 3600), HOUR_MS),
    "stored": lambda part: Terms("keep", int(part * 190 * 3600), 0.8, HOUR_MS, hold_ms=1),
    "standing": lambda part: Terms.standing(2, 0.7, 12 / part, 30_000, confidence=0.5),
}


def limit(cluster, node, **limits):
    config = cluster.nodes[node].config
    app = replace(config.applications["app"], limits=Limits(**limits))
    cluster.nodes[node].reload(replace(config, applications=config.applications | {"app": app}))
    cluster.run(0.1)


def answer(cluster, node, terms, app="app"):
    """The refusal, or None."""
    order = cluster.app(node, app).order("ba"[node == "b"], terms)
    cluster.run(0.4)
    return order.declined


@pytest.fixture(params=[("a", 1), ("b", 1), ("b", 3)], ids=["lead", "follower", "hub"])
def place(request):
    node, workers = request.param
    timing = Timing(workers=workers)
    return Cluster([link(success_prob=1e-4)], ["app", "other"], timing=timing), node


@pytest.mark.parametrize("kind", LONG)
def test_long_orders_of_any_kinds_stop_at_the_share(place, kind):
    cluster, node = place
    limit(cluster, node, max_share=0.25)
    never = answer(cluster, node, LONG[kind](0.35))
    assert (never.reason, never.limit, never.retry_after_ms) == (
        Reason.OVER_SHARE,
        "max_share",
        None,
    )
    assert answer(cluster, node, LONG["measured"](0.17)) is None
    later = answer(cluster, node, LONG[kind](0.12))
    assert later.limit == "max_share" and 0.99 * HOUR_MS < later.retry_after_ms < HOUR_MS
    assert answer(cluster, node, LONG[kind](0.04)) is None
    assert answer(cluster, node, LONG[kind](0.3), "other") is None


@pytest.mark.parametrize("kind", LONG)
def test_no_order_or_quote_outlasts_the_duration(place, kind):
    cluster, node = place
    limit(cluster, node, max_duration_ms=30_000)
    quoted = cluster.app(node).ask(wire.GetQuote, peer="ba"[node == "b"], terms=LONG[kind](0.1))
    held = Terms("keep", 1, 0.5, 900, hold_ms=31_000)
    for quote in quoted.quote, answer(cluster, node, LONG[kind](0.1)), answer(cluster, node, held):
        assert (quote.limit, quote.retry_after_ms) == ("max_duration", None)
    assert answer(cluster, node, key(100, 30_000)) is None


def test_long_holds_stop_at_the_share_of_the_qubits(place):
    cluster, node = place
    limit(cluster, node, max_share=0.25)
    held = Terms("keep", 3, 0.5, 60_000, hold_ms=20_000)
    assert answer(cluster, node, replace(held, pairs=6)).limit == "max_share"
    assert answer(cluster, node, held) is None
    assert answer(cluster, node, held).limit == "max_share"
    assert answer(cluster, node, replace(held, pairs=2)) is None


@pytest.mark.parametrize(
    ("terms", "booked"), [(SENSING, 0), (key(10, 500), 0), (key(100, 4000), 0), (SENSING, 0.2)]
)
def test_a_flood_of_short_orders_gets_about_what_its_share_has_left(terms, booked):
    cluster, orders = Cluster([link(success_prob=1e-4)]), []
    limit(cluster, "b", max_share=0.3)
    assert not booked or answer(cluster, "b", LONG["measured"](booked)) is None
    for _ in range(400):
        orders.append(cluster.app("b").order("a", terms))
        cluster.run(0.05)
    part = run_to_end(cluster, *orders).count("fulfilled") * terms.pairs / (20 * RATE)
    assert 0.7 * (0.3 - booked) < part < 1.05 * (0.3 - booked) + terms.pairs / (20 * RATE)
    assert orders[-1].outcome or orders[-1].declined.limit == "max_share"


def _pairs_of_a_flood(terms, rival, window=""):
    """The part of the link that an application limited to a tenth gets, with four orders open."""
    cluster, orders = Cluster([link(success_prob=1e-4)], ["app", "other"]), []
    limit(cluster, "b", max_share=0.1)
    assert not rival or answer(cluster, "b", rival, "other") is None
    assert not window or Desk(cluster, "b").reserve(window, 0.09 * RATE, 1).windows
    for _ in range(400):
        if sum(not (each.outcome or each.declined) for each in orders) < 4:
            orders.append(cluster.app("b").order("a", terms, window=window))
        cluster.run(0.05)
    return sum(each.outcome is not None for each in orders) * terms.pairs / (20 * RATE)


@pytest.mark.parametrize("terms", [key(20, 6000), Terms("keep", 20, 0.7, 50_000, hold_ms=1)])
def test_later_deadlines_let_no_flood_past_its_share(terms):
    """On an idle link it may have now what its share will have paid for by those deadlines."""
    assert 0.07 < _pairs_of_a_flood(terms, None) < 0.1 * (20 + terms.deadline_ms / 1000) / 20
    assert 0.07 < _pairs_of_a_flood(terms, LONG["measured"](0.1)) < 0.14


@pytest.mark.parametrize("terms", [key(20, 6000), Terms("keep", 20, 0.7, 6000, hold_ms=1)])
def test_nor_does_a_window_let_it_past_its_share(terms):
    assert 0.07 < _pairs_of_a_flood(terms, LONG["measured"](0.1), "w") < 0.14


def test_a_new_limit_evicts_nothing_even_after_a_restart():
    cluster = Cluster([link(success_prob=1e-4)])
    order = cluster.app("a").order("b", key(1000, 12_000))
    cluster.run(0.5)
    limit(cluster, "a", max_share=0.01, max_duration_ms=1000)
    cluster.inject("kill", "a", for_s=0.2)
    assert run_to_end(cluster, order) == ["fulfilled"]
    audited(cluster)


def test_the_simple_policies_keep_limits_too_and_promise_no_window():
    cluster = Cluster([link(success_prob=1e-4)], policy="fcfs")
    assert Desk(cluster).reserve().refusal.reason is Reason.HOPELESS
    limit(cluster, "a", max_share=0.02)
    assert answer(cluster, "a", LONG["measured"](0.1)).limit == "max_share"
    first, second = (answer(cluster, "a", SENSING) for _ in range(2))
    assert first is None and second.limit == "max_share"
