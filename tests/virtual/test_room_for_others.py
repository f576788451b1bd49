"""An order is refused for another application's sake only where that helps."""

import pytest
from msgspec.structs import replace

from entlink.audit import records
from entlink.model.names import pair_id
from entlink.model.orders import Terms
from entlink.virtual.cluster import Cluster
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import SENSING, link, recorded, run_to_end
from tests.virtual.test_workloads import LARGE, Request, Run, traffic

HELD = replace(SENSING, hold_ms=50)


@pytest.mark.parametrize("deadline_ms", [60, 95])
def test_one_tight_order_does_not_empty_an_overloaded_link(deadline_ms):
    tight = Request(3, "tight", replace(SENSING, deadline_ms=deadline_ms))
    run = Run([tight, *traffic(10, flood=(HELD, 30))], 10)
    assert run.fulfilled("flood", after_s=4) > 6 * 9


def test_one_refused_order_does_not_shut_out_a_light_holder():
    holds = [Request(2 * n, "holder", Terms("keep", 1, 0.9, 1000, False, 1000)) for n in range(10)]
    run = Run([*holds, Request(3, "tight", replace(SENSING, deadline_ms=60))], 20)
    assert run.orders("tight")[0].declined
    assert run.share_fulfilled("holder") == 1


def test_an_application_that_orders_in_bursts_is_expected_back():
    bursts = [Request(8 * n + at_s, "rare", SENSING) for n in range(5) for at_s in (0, 0.3)]
    run = Run(bursts + traffic(34, flood=(replace(SENSING, deadline_ms=2000), 40)), 34)
    assert run.share_fulfilled("rare", after_s=8) > 0.7


def test_a_flood_that_never_fits_beside_a_modest_order_makes_way_for_it():
    run = Run(
        traffic(60, modest=(SENSING, 2), flood=(LARGE, 12)),
        61,
        link(success_prob=1e-4, decay_ms=600),
    )
    assert run.share_fulfilled("modest") > 0.85
    assert run.fulfilled("flood") > 80


def test_a_set_that_fits_in_no_gap_may_go_before_a_standing_order_that_can_afford_it():
    terms = Terms.standing(8, 0.9, 100, 600, use_within_ms=10, confidence=0.9)
    run = Run(
        [Request(0, "standing", terms), *traffic(58, new=(SENSING, 1))],
        62,
        link(success_prob=1e-4, decay_ms=775),
    )
    (standing,) = run.orders("standing")
    assert run.share_fulfilled("new") > 0.8
    assert run.pairs(standing) >= standing.chance * 8 * 600


def test_the_released_qubits_of_a_set_are_free_for_others():
    cluster = Cluster([link()], ["app", "other"])
    run_to_end(cluster, cluster.app("a").order("b", Terms("keep", 15, 0.8, 3000, True, 60_000)))
    for node in "ab":
        (stored,) = recorded(cluster, records.Stored, node)
        app, pairs = cluster.app(node), [pair_id(stored.prefix, seq) for seq in stored.seqs[1:]]
        app.post(app.session.release, pairs, app.now())
    cluster.run(0.1)
    order = cluster.app("a", "other").order("b", replace(SENSING, deadline_ms=1000))
    assert run_to_end(cluster, order) == ["fulfilled"]


def test_a_sender_that_acknowledges_nothing_does_not_fill_its_receiver():
    cluster = Cluster([link()], ["app", "mute"])
    receiver = cluster.app("b")
    receiver.post(lambda: receiver.session.accept(["*/*"], receiver.now(), max_open=3))
    cluster.run(0.1)
    mute = RawClient(cluster, "a", "mute")
    for number in range(3):
        placed = {"id": f"o{number}", "terms": terms(pairs=1), "submitted": cluster.loop.now}
        mute.send("order", peer="b", receiver="app", **placed)
        cluster.run(0.2)
    assert len(mute.of_type("acknowledged")) == 3
    assert run_to_end(cluster, cluster.app("a").order("b", SENSING)) == ["fulfilled"]
