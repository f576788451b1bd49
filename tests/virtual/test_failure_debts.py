"""What a link answers after an application's orders have failed more often than stated."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Cause
from tests.support.virtual import ONE_PAIR, audited, key, link, run_to_end


@pytest.mark.parametrize("pairs", [1, 100_000])
@pytest.mark.parametrize("confidence", [0.99, 0.999])
def test_a_refusal_for_past_failures_offers_an_order_that_gets_in(confidence, pairs):
    cluster = Cluster([link()])
    app, sure = cluster.app("a"), replace(ONE_PAIR, min_fidelity=0.7, confidence=confidence)
    for _ in range(10):
        assert run_to_end(cluster, app.order("b", sure)) == ["fulfilled"]
    missed = [app.order("b", replace(sure, pairs=30)) for _ in range(3)]
    cluster.run(0.02)
    cluster.inject("pause_app", "a/app", for_s=1.1)
    assert "fulfilled" not in run_to_end(cluster, *missed)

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
