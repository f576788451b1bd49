"""Quotes, counter-offers, free starts and times to retry are true if they are tried."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.model.orders import Cause, Terms
from entlink.model.time import MS
from tests.support.answers import answered, ending, lasting, quote, refusal, started
from tests.support.tickets import PROMPT, with_a_book
from tests.support.virtual import key, link
from tests.support.windows import HOUR_S, Desk
from tests.virtual.test_limits import limit


@pytest.mark.parametrize("from_s", [0, -2400])
def test_a_free_start_is_free(from_s):
    cluster = started()
    for id, *times in ("early", 0, 1200), ("late", 3000, 10_200):
        Desk(cluster, app="key").reserve(id, 120, 0, *times)
    desk = Desk(cluster)
    free_ms = desk.reserve("w", 80, 0, from_s, from_s + HOUR_S).free_start_ms
    free_s = (free_ms - desk.secretary.wall_ms(0)) / 1000
    assert desk.reserve("w", 80, 0, free_s, free_s + HOUR_S).refusal is None


def test_no_start_is_free_for_a_window_that_would_then_be_too_long():
    cluster = started()
    limit(cluster, "a", max_duration_ms=1_800_000)
    Desk(cluster, app="key").reserve("early", 120, 0, 0, 1200)
    answer = Desk(cluster).reserve("w", 80, 0, -2400, 1200)
    assert answer.refusal and answer.free_start_ms is None


@pytest.mark.parametrize("app", ["with a book", "without"])
def test_a_quote_allows_for_the_ticket_that_its_order_would_have(app):
    cluster, terms = with_a_book("a"), replace(PROMPT, deadline_ms=60)
    for node in "ab":
        cluster.inject("disk_slow", node, for_s=60, value=60)
    for _ in range(20):
        ending(cluster, PROMPT, is_made_up=True)
        cluster.run(0.1)
    if app == "without":
        cluster.inject("kill_app", "a/app", for_s=0.1)
        cluster.run(0.5)
    quoted = quote(cluster, terms)
    is_fulfilled = ending(cluster, terms, is_made_up=True) == "fulfilled"
    assert (quoted.reason is None) == is_fulfilled == (app == "with a book")


def offers_get_in(cluster, terms, **options):
    offers = quote(cluster, terms, **options).counter_offers
    return offers and not any(quote(cluster, each.terms, **options).reason for each in offers)


@pytest.mark.parametrize("terms", [key(1200, 4000), Terms.standing(30, 0.8, 200, 20)])
@pytest.mark.parametrize(
    "limits", [{"max_share": 0.2}, {"max_share": 0.2, "max_duration_ms": 8000}]
)
def test_counter_offers_keep_to_the_operators_limits(limits, terms):
    cluster = started()
    limit(cluster, "a", **limits)
    assert offers_get_in(cluster, terms)


@pytest.mark.parametrize("length_ms", [10_000, 600_000])
def test_counter_offers_for_a_standing_order_leave_the_reserve(length_ms):
    cluster = started(lasting(1e-3))
    for period_ms in 10, 12, 16, 20, 25, 30, 40, 50, 60, 70:
        assert offers_get_in(cluster, Terms.standing(30, 0.9, period_ms, length_ms // period_ms))
        cluster.run(0.1)


@pytest.mark.parametrize(
    "terms", [key(1200, 4000), key(10**6, 3_600_000), Terms.standing(30, 0.8, 200, 3000)]
)
def test_offers_for_hopeless_terms_get_in_beside_what_the_link_has_booked(terms):
    cluster = started()
    assert refusal(cluster, key(700_000, 7_200_000), "key") is None
    assert quote(cluster, terms).retry_after_ms is None and offers_get_in(cluster, terms)


@pytest.mark.parametrize(
    "terms",
    [
        key(500_000, 3_600_000),
        Terms("keep", 84_000, 0.8, 600_000, hold_ms=2),
        Terms("keep", 20, 0.8, 3000, True, 15_000),
    ],
)
def test_a_busy_link_names_no_time_to_retry_what_an_idle_one_refuses_for_good(terms):
    cluster = started()
    idle = quote(cluster, terms)
    assert refusal(cluster, key(360_000, 3_600_000), "key") is None
    assert refusal(cluster, Terms("keep", 4, 0.8, 3000, True, 30_000), "flood") is None
    cluster.run(1)
    busy = quote(cluster, terms)
    assert (idle.cause, idle.retry_after_ms) == (busy.cause, busy.retry_after_ms)
    assert (busy.cause, busy.retry_after_ms) == (Cause.RESERVE, None)


def test_offers_allow_for_the_pairs_that_an_idle_link_keeps_ready():
    cluster = started(lasting(decay_ms=5000))
    answered(cluster, Terms("keep", 6, 0.8, 400, True, 5), receiver="key")
    assert offers_get_in(cluster, Terms("keep", 20, 0.8, 200, True, 60))


def test_the_end_of_another_applications_order_is_no_time_to_retry_for_a_limit():
    cluster = started()
    assert Desk(cluster).reserve(pairs_per_s=40, qubits=0).windows
    limit(cluster, "a", max_share=0.2)
    assert refusal(cluster, Terms.standing(2, 0.8, 600, 8), "key") is None
    assert refusal(cluster, key(120, 30_000)).retry_after_ms > 1000 * (HOUR_S - 10)


def test_an_order_that_only_its_window_can_take_waits_for_that_windows_orders():
    cluster, terms = started(), key(7200, 60_000)
    limit(cluster, "a", max_share=0.65)
    assert Desk(cluster).reserve(pairs_per_s=130, qubits=0).windows
    limit(cluster, "a", max_share=0.1)
    assert refusal(cluster, terms, window="w") is None
    assert refusal(cluster, terms, window="w").retry_after_ms


def test_a_refusal_for_passing_delays_has_a_time_to_retry():
    for life in range(4):
        cluster = Cluster([link(qubits=8, emitters=1, success_prob=1e-4, decay_ms=900)], seed=life)
        cluster.app("a").habits, orders = Habits(dawdle=0.5, dawdle_ns=90 * MS), []
        for _ in range(200):
            orders.append(cluster.app("a").order("b", Terms("keep", 1, 0.9, 3000, hold_ms=0)))
            cluster.run(0.05)
        refusals = [order.declined for order in orders if order.declined]
        assert refusals and all(each.retry_after_ms for each in refusals)


@pytest.mark.parametrize("max_share", [1, 0.4])
def test_nor_is_a_refusal_for_a_dim_link_final(max_share):
    cluster, terms = started(), key(4000, 60_000)
    limit(cluster, "a", max_share=max_share)
    cluster.inject("dim", "a:b", for_s=20, value=0.3)
    answered(cluster, key(10_000, 3_600_000), "key")
    cluster.run(15)
    assert refusal(cluster, terms).retry_after_ms
    cluster.run(20)
    assert refusal(cluster, terms) is None
