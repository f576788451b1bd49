"""What a link answers after an application's orders have failed more often than stated."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Cause
from tests.support.virtual import ONE_PAIR, audited, key, link, run_to_end


def after_pauses(confidence, *orders_in_each):
    """The requester pauses, and so misses the pairs of so many orders each time."""
    cluster = Cluster([link()])
    app, sure = cluster.app("a"), replace(ONE_PAIR, min_fidelity=0.7, confidence=confidence)
    for count in orders_in_each:
        cluster.run(2)
        for _ in range(10):
            assert run_to_end(cluster, app.order("b", sure)) == ["fulfilled"]
        missed = [app.order("b", replace(sure, pairs=30)) for _ in range(count)]
        cluster.run(0.02)
        cluster.inject("pause_app", "a/app", for_s=1.1)
        assert "fulfilled" not in run_to_end(cluster, *missed)
    return cluster, app


@pytest.mark.parametrize("confidence", [0.99, 0.999])
def test_one_pause_gets_no_later_order_refused(confidence):
    cluster, app = after_pauses(confidence, 3)
    order = app.order("b", replace(key(1), confidence=confidence))
    assert run_to_end(cluster, order) == ["fulfilled"]


@pytest.mark.parametrize("pairs", [1, 100_000])
@pytest.mark.parametrize("confidence", [0.99, 0.999])
def test_a_refusal_for_past_failures_offers_an_order_that_gets_in(confidence, pairs):
    cluster, app = after_pauses(confidence, 1, 2)
    run_to_end(cluster, refused := app.order("b", replace(key(pairs), confidence=confidence)))
    quote = refused.declined
    assert quote.cause is Cause.DELAY and quote.counter_offers
    offer = quote.counter_offers[0]
    assert offer.terms.confidence <= min(offer.chance, quote.chance) < confidence
    taken = app.order("b", offer.terms)
    cluster.run(0.1)
    assert taken.chance
    app.cancel(taken)
    audited(cluster)
