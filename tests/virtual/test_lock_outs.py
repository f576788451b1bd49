"""Groups and named starts keep no modest application out."""

from random import Random

import pytest
from msgspec.structs import replace

from entlink.client.errors import Refused
from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from tests.support.virtual import SENSING, key, link, run_to_end

SINGLE = Terms("keep", 1, 0.8, 10_000, together=True, hold_ms=10)
KEY = key(2000, 100_000)
STANDING = Terms.standing(pairs=2, min_fidelity=0.8, period_ms=200, periods=100)


@pytest.fixture
def cluster():
    """Its links make 200 pairs a second."""
    return Cluster([link("a", peer, success_prob=1e-4) for peer in "bc"], ["app", "rival"], seed=1)


def is_admitted(cluster, terms):
    """A long order is cancelled as soon as it has its answer."""
    order = cluster.app("a").order("b", terms)
    cluster.run_until(lambda: order.chance or order.is_over)
    if terms != SENSING and not order.is_over:
        cluster.app("a").cancel(order)
    run_to_end(cluster, order)
    return not order.declined


def share_admitted(cluster, terms, tries=20, *, preceded_by=None):
    rng, admitted = Random(0), 0
    for _ in range(tries):
        cluster.run(rng.uniform(0.2, 0.4))
        if preceded_by:
            is_admitted(cluster, preceded_by)
        admitted += is_admitted(cluster, terms)
    return admitted / tries


def keep_ordering(cluster, terms, every_s):
    cluster.app("a", "rival").order("b", terms)
    cluster.at(cluster.now_s + every_s, keep_ordering, cluster, terms, every_s)


def keep_ordering_groups(cluster, peers, terms, group=None):
    """The rival orders one group after another, and obeys `retry_after_ms`."""
    group, wait_ms = group or cluster.app("a", "rival").group(peers, terms), 5
    if (result := group.result) is not None:
        group, wait_ms = None, terms.hold_ms
        if isinstance(result, Refused):
            wait_ms = result.quote.retry_after_ms or 100
    cluster.at(cluster.now_s + wait_ms / 1000, keep_ordering_groups, cluster, peers, terms, group)


@pytest.mark.parametrize("only_standing", [False, True])
def test_groups_leave_room_for_a_standing_order(cluster, only_standing):
    for _ in range(2):
        keep_ordering_groups(cluster, "bc", replace(SENSING, deadline_ms=1000))
    terms = Terms.standing(pairs=4, min_fidelity=0.9, period_ms=200, periods=100)
    terms = replace(terms, start_ms=300, deadline_ms=terms.deadline_ms + 300)
    assert share_admitted(cluster, terms, 40, preceded_by=None if only_standing else SENSING) >= 0.6


@pytest.mark.parametrize("as_groups", [False, True])
def test_a_hoarder_leaves_room_for_sensing(cluster, as_groups):
    hoard = Terms("keep", 10, 0.85, 600, together=True, hold_ms=5000, confidence=0.5)
    if as_groups:
        keep_ordering_groups(cluster, "b", hoard)
    else:
        keep_ordering(cluster, hoard, 5.1)
    share_admitted(cluster, SENSING, 30)  # The link has this long to notice.
    assert share_admitted(cluster, SENSING, 40) >= 0.6


@pytest.mark.parametrize("is_leg", [False, True])
def test_one_pair_with_a_deadline_in_a_week_leaves_room_for_keys(cluster, is_leg):
    terms = replace(SINGLE, start_ms=50, deadline_ms=7 * 86_400_000, round=0 if is_leg else None)
    rival = cluster.app("a", "rival")
    rival.order("b", terms, id=f"{rival.session.client_id}-1.0")
    assert share_admitted(cluster, KEY) >= 0.5


@pytest.mark.parametrize("names_start", [False, True])
@pytest.mark.parametrize("terms", [KEY, STANDING], ids=["key", "standing"])
def test_two_patient_pairs_a_second_leave_room_for_a_long_order(cluster, terms, names_start):
    keep_ordering(cluster, replace(SINGLE, start_ms=700 if names_start else None), 0.5)
    assert share_admitted(cluster, terms) >= 0.5


@pytest.mark.parametrize("names_start", [False, True])
def test_ten_urgent_pairs_a_second_leave_room_for_sensing(cluster, names_start):
    terms = replace(SINGLE, min_fidelity=0.9, deadline_ms=50)
    if names_start:
        terms = replace(terms, start_ms=500, deadline_ms=550)
    keep_ordering(cluster, terms, 0.1)
    share_admitted(cluster, SENSING, 30)  # The link has this long to notice.
    assert share_admitted(cluster, SENSING, 60) >= 0.7


def test_a_hoarder_gains_nothing_by_what_it_calls_its_rounds_and_groups(cluster):
    rival = cluster.app("a", "rival")
    decoy = replace(SINGLE, deadline_ms=100, start_ms=5, round=0)
    hoard = Terms("keep", 10, 0.85, 200, True, 5000, 0.5, start_ms=50, round=1)

    def place(number):
        for terms in decoy, hoard:
            rival.order("b", terms, id=f"{rival.session.client_id}-1.{terms.round}-{number}")
        cluster.at(cluster.now_s + 5.3, place, number + 1)

    place(0)
    share_admitted(cluster, SENSING, 30)
    assert share_admitted(cluster, SENSING, 40) >= 0.6


@pytest.mark.parametrize("terms", [key(2500, 18_000), Terms.standing(8, 0.8, 100, 100)], ids=str)
def test_a_long_order_takes_no_time_that_a_timed_set_needs(cluster, terms):
    tight, outcomes = Terms("keep", 8, 0.8, 1140, True, 10, 0.9, start_ms=1000, fresh=True), []
    for _ in range(15):
        timed = cluster.app("a", "rival").order("b", tight)
        cluster.run(0.02)
        long = cluster.app("a").order("b", terms)
        outcomes += run_to_end(cluster, timed)
        if not long.is_over:
            cluster.app("a").cancel(long)
        run_to_end(cluster, long)
    assert outcomes.count("fulfilled") >= 14


def test_named_starts_are_not_limited_for_refusals_that_they_did_not_cause(cluster):
    cluster.app("b").order("a", key(14_000, 100_000))
    cluster.run(0.5)
    orders = []
    for _ in range(20):
        orders.append(cluster.app("a", "rival").order("b", replace(SINGLE, start_ms=700)))
        assert not is_admitted(cluster, key(14_000, 100_000))
        cluster.run(0.5)
    assert set(run_to_end(cluster, *orders)) == {"fulfilled"}
