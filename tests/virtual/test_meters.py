"""An application has one meter. It gives back what was never made, and outlives a restart."""

import pytest

from entlink.model.orders import Terms
from entlink.model.time import SECOND
from entlink.policy.meters import Charge, Meter
from tests.support.answers import answered, ending, lasting, quote, refusal, started
from tests.support.virtual import audited, key
from tests.support.windows import Desk
from tests.virtual.test_limits import limit

RATE, DAY_NS = 200, 86_400 * SECOND
UPSETS = {
    "follower": [("restart", "b")],
    "lead": [("kill", "a")],
    "both": [("kill", "a"), ("kill", "b")],
    "lead's disk": [("wipe", "a")],
    "station": [("kill_station", "a:b")],
}


def limited(share, *links, **options):
    cluster = started(*links, **options)
    limit(cluster, "a", max_share=share)
    return cluster


def upset(cluster, what):
    for action, target in UPSETS[what]:
        cluster.inject(action, target, for_s=0.1)
    cluster.run(3)


def limit_of(quote):
    return quote and quote.limit


@pytest.mark.parametrize(
    "terms", [key(90, 4900), key(10, 4900), key(90, 6000), key(10, 6000)], ids=str
)
@pytest.mark.parametrize("hops", [False, True])
def test_windows_give_no_more_than_the_limit(hops, terms):
    cluster, pairs, number = limited(0.1), 0, 0
    desk = Desk(cluster)
    while cluster.now_s < 41:
        name, until_s = f"w{number * hops}", cluster.now_s + 6.5 if hops else 60
        desk.reserve(name, 19.9, 2, cluster.now_s * hops, until_s)
        pairs += terms.pairs * (ending(cluster, terms, window=name) == "fulfilled")
        if hops:
            desk.cancel(f"a/app/{name}")
        cluster.run(0.05)
        number += 1
    assert 0.07 < pairs / RATE / 40 < 0.135


@pytest.mark.parametrize("window", ["", "w"])
@pytest.mark.parametrize("deadline_ms", [1000, 6000])
def test_brief_holds_get_no_more_than_the_limit(window, deadline_ms):
    cluster, held_s = limited(0.1, lasting(5e-3)), 0
    assert not window or Desk(cluster).reserve(pairs_per_s=999, qubits=2).windows
    terms = Terms("keep", 16, 0.8, deadline_ms, True, 60)
    while cluster.now_s < 31:
        held_s += 0.06 * 16 * (ending(cluster, terms, window=window) == "fulfilled")
        cluster.run(0.06)
    assert 0.05 < held_s / 20 / 30 < 0.14


def test_long_and_short_orders_share_their_windows_part():
    cluster, pairs = limited(0.1), 0
    assert Desk(cluster).reserve(pairs_per_s=19.9, qubits=1).windows
    while cluster.now_s < 101:
        for terms in key(50, 5100), key(10, 4900):
            pairs += terms.pairs * (ending(cluster, terms, window="w") == "fulfilled")
        cluster.run(0.05)
    assert 0.08 < pairs / RATE / 100 < 0.115


def test_a_windows_urgent_order_goes_before_its_backlog():
    cluster = limited(0.2)
    assert Desk(cluster).reserve(pairs_per_s=39.9, qubits=4).windows
    assert refusal(cluster, key(300, 3000)) is None  # Nothing more gets in outside the window.
    for terms in key(100, 4900), key(20, 1000):
        assert refusal(cluster, terms, window="w") is None
    assert limit_of(refusal(cluster, key(30, 1000), window="w")) == "max_share"


def test_a_standing_order_pays_only_until_its_last_period():
    cluster = limited(0.2)
    for _ in range(8):
        assert ending(cluster, Terms.standing(4, 0.8, 300, 2)) == "fulfilled"


def test_a_clock_that_is_set_back_prolongs_nothing():
    meter = Meter(DAY_NS, 0.1, debt_ns=SECOND, kept={(DAY_NS + 10 * SECOND, None): 0.05})
    meter.open["o"] = Charge(SECOND, 1, DAY_NS, DAY_NS + 20 * SECOND, is_loan=True)
    paid_in_ns = meter.paid_in_ns()
    meter.advance(0)
    assert meter.paid_in_ns() == paid_in_ns == pytest.approx(25 * SECOND)


def test_an_order_is_told_when_its_window_will_have_paid_for_the_last():
    cluster, terms = limited(0.1), key(1500, 100_000)
    assert Desk(cluster).reserve(pairs_per_s=19.9, qubits=1).windows
    assert ending(cluster, terms, window="w") == "fulfilled"
    retry_ms = refusal(cluster, terms, window="w").retry_after_ms
    cluster.run(retry_ms / 1000)
    assert retry_ms < 100_000 and refusal(cluster, terms, window="w") is None


def test_a_flood_beside_its_own_window_keeps_no_order_out_of_it():
    cluster = limited(0.3)
    assert Desk(cluster).reserve(pairs_per_s=40, qubits=4).windows
    for _ in range(20):
        for terms in key(300, 4000), key(100, 6000):
            answered(cluster, terms)
        assert refusal(cluster, key(20, 1000), window="w") is None
        cluster.run(1)


@pytest.mark.parametrize("what", UPSETS)
@pytest.mark.parametrize("terms", [key(400, 4500), key(400, 250_000)], ids=["debt", "loan"])
def test_what_is_owed_outlives_a_restart(terms, what):
    cluster = limited(0.01)
    assert ending(cluster, terms) == "fulfilled"
    cluster.run(0.1)
    before = quote(cluster, terms).retry_after_ms
    upset(cluster, what)
    after = quote(cluster, terms)
    assert after.limit == "max_share" and 2900 < before - after.retry_after_ms < 3300
    cluster.run(after.retry_after_ms / 1000)
    assert refusal(cluster, terms) is None


@pytest.mark.parametrize("what", ["follower", "lead", "both"])
def test_an_order_that_is_open_at_a_restart_is_charged_once(what):
    cluster = limited(0.1)
    order = answered(cluster, key(1000, 100_000))
    cluster.run(4)
    upset(cluster, what)
    cluster.run_until(lambda: order.is_over)
    assert limit_of(quote(cluster, key(1200, 100_000))) == "max_share"
    assert refusal(cluster, key(800, 100_000)) is None
    audited(cluster)


def test_a_checkpoint_keeps_what_is_owed():
    cluster = limited(0.01, checkpoint_bytes=2000)
    assert ending(cluster, key(400, 4500)) == "fulfilled"
    for _ in range(30):
        ending(cluster, key(5, 1000), "key")
    upset(cluster, "both")
    assert limit_of(refusal(cluster, key(400, 4500))) == "max_share"


def test_an_order_that_catches_up_books_no_more_than_its_limit():
    cluster = limited(0.25)
    assert refusal(cluster, key(4000, 100_000)) is None
    cluster.run(0.5)
    cluster.inject("kill", "b", for_s=60)
    cluster.run(63)
    assert refusal(cluster, key(1600, 20_000), "key") is None


def test_a_new_limit_charges_nothing_for_earlier_use():
    cluster = limited(0.5)
    ending(cluster, key(1, 1000))
    limit(cluster, "a", max_duration_ms=43_200_000)
    for _ in range(30):
        ending(cluster, key(100, 3000))
    limit(cluster, "a", max_share=0.05)
    assert refusal(cluster, key(2, 3000)) is None


def test_a_higher_limit_pays_a_debt_sooner():
    cluster = limited(0.01)
    assert ending(cluster, key(400, 4500)) == "fulfilled"
    limit(cluster, "a", max_share=0.5)
    cluster.run(3.5)
    assert refusal(cluster, key(400, 4500)) is None


@pytest.mark.parametrize("window", ["", "w"])
@pytest.mark.parametrize("terms", [key(45, 5000), key(500, 60_000)], ids=["short", "long"])
@pytest.mark.parametrize("how", ["turned away", "cancelled", "dark", "lead killed"])
def test_pairs_that_were_never_made_are_given_back(how, terms, window):
    cluster = limited(0.05)
    assert not window or Desk(cluster).reserve(pairs_per_s=9.9, qubits=1).windows
    for _ in range(3):
        receiver = "key" if how == "turned away" else "app"
        order = answered(cluster, terms, window=window, receiver=receiver)
        assert limit_of(order.declined) is None
        if how in ("dark", "lead killed"):
            cluster.inject(*(("dark", "a:b") if how == "dark" else ("kill", "a")), for_s=0.5)
        cluster.app("a").cancel(order)
        cluster.run(0.1 if how in ("turned away", "cancelled") else 1.5)


def test_sets_that_are_cancelled_before_they_are_complete_still_cost_their_time():
    cluster, admitted = limited(0.1, lasting(1e-4, emitters=1, decay_ms=1e5)), 0
    while cluster.now_s < 41:
        order = answered(cluster, Terms("keep", 20, 0.8, 4000, True, 5))
        admitted += bool(order.chance)
        cluster.run(1)
        cluster.app("a").cancel(order)
        cluster.run(0.05)
    assert 3 <= admitted <= 5
