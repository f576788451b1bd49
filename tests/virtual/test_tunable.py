"""Links that trade rate against fidelity, from the applications down to the simulator."""

import pytest
from msgspec.structs import replace

from entlink.lab.audit import records
from entlink.lab.audit.report import Kind
from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Reason, Terms
from entlink.model.physics import werner_fidelity
from entlink.model.time import SECOND
from tests.support.virtual import (
    ONE_PAIR,
    SENSING,
    audited,
    flood,
    link,
    recorded,
    run_to_end,
    tunable,
)


def truth(cluster, kind):
    return [record for record in cluster.truth if isinstance(record, kind)]


def test_a_busy_link_gives_three_times_the_sets_each_pair_with_its_own_bound():
    cluster = Cluster([tunable()])
    outcomes = flood(cluster, SENSING, 100, 4)
    assert outcomes.count("fulfilled") > 63 * 4
    born = {(b.prefix, b.seq): b for b in truth(cluster, records.Born)}
    for batch in recorded(cluster, records.Stored):
        pairs = [born[batch.prefix, seq] for seq in batch.seqs]
        true = [werner_fidelity(1 - 0.02 * p.setting, 689.2, batch.t - p.t) for p in pairs]
        assert batch.bounds == pytest.approx(true, abs=0.001)
    assert len({pair.setting for pair in pairs}) == 8
    audited(cluster)


def test_a_weak_link_serves_the_sensing_order_only_if_it_is_tunable():
    weak = tunable(qubits=12, decay_ms=344.6)
    cluster = Cluster([weak])
    assert flood(cluster, SENSING, 2, 30).count("fulfilled") >= 57
    audited(cluster)
    assert "hopeless" in flood(Cluster([replace(weak, best_fidelity=None)]), SENSING, 1, 1)[0]


@pytest.mark.parametrize(("least", "setting"), [(0, 24.95), (0.9, 5), (0.995, 0.25)])
def test_a_measured_order_gets_the_highest_rate_that_its_minimum_allows(least, setting):
    cluster = Cluster([tunable()])
    terms = Terms("measure", round(1000 * setting), least, 8000)  # five seconds' worth
    assert run_to_end(cluster, cluster.app("a").order("b", terms)) == ["fulfilled"]
    for batch in truth(cluster, records.MeasuredBatch):
        assert batch.setting == pytest.approx(setting)
    audited(cluster)


def test_key_orders_of_unlike_settings_keep_their_pace_beside_a_flood():
    cluster = Cluster([tunable()], ["app", "fine", "rough"])
    keys = [  # Each needs a quarter of the link.
        cluster.app("a", "fine").order("b", Terms("measure", 250, 0.99, 10_000)),
        cluster.app("b", "rough").order("a", Terms("measure", 5000, 0.8, 10_000)),
    ]
    assert flood(cluster, SENSING, 60, 10).count("fulfilled") > 200
    assert run_to_end(cluster, *keys) == ["fulfilled"] * 2
    audited(cluster)


@pytest.mark.parametrize("hardware", [tunable(), link(success_prob=1e-4)], ids=["tunable", "fixed"])
@pytest.mark.parametrize("terms", [ONE_PAIR, replace(SENSING, deadline_ms=1000)])
def test_a_link_with_time_to_spare_gives_better_pairs_than_were_asked_for(hardware, terms):
    cluster = Cluster([hardware])
    assert set(flood(cluster, replace(terms, min_fidelity=0), 1, 20)) == {"fulfilled"}
    bounds = [bound for batch in recorded(cluster, records.Stored) for bound in batch.bounds]
    assert min(bounds) > (0.9 if terms.pairs == 1 else 0.84)
    audited(cluster)


def test_a_minimum_above_the_calibration_is_served_slowly_or_refused_with_an_offer():
    cluster = Cluster([tunable()])
    fine, perfect = (replace(ONE_PAIR, min_fidelity=least) for least in (0.99, 1))
    served, refused = (cluster.app("a").order("b", terms) for terms in (fine, perfect))
    assert run_to_end(cluster, served, refused)[0] == "fulfilled"
    assert refused.declined.reason is Reason.FIDELITY_UNREACHABLE
    (offer,) = refused.declined.counter_offers
    assert offer.terms.min_fidelity >= 0.98
    assert run_to_end(cluster, cluster.app("a").order("b", offer.terms)) == ["fulfilled"]
    audited(cluster)


def test_a_dim_link_is_noticed_at_any_setting():
    failures = []
    for seed in range(4):
        cluster = Cluster([tunable()], seed=seed)
        cluster.inject("dim", "a:b", 10, 0.5)
        flood(cluster, SENSING, 50, 2)
        outcomes = flood(cluster, SENSING, 50, 4)
        assert outcomes.count("fulfilled") > 100
        failures.append(sum(outcome.startswith("failed") for outcome in outcomes))
        audited(cluster)
    assert sum(failures) / len(failures) < 6


@pytest.mark.parametrize("terms", [ONE_PAIR, Terms("measure", 5, 0.9, SECOND / 1e6)])
def test_the_audit_judges_each_pair_by_its_own_setting(terms):
    cluster = Cluster([tunable()])
    run_to_end(cluster, cluster.app("a").order("b", terms))
    cluster.finish()
    for record in truth(cluster, records.Born | records.MeasuredBatch):
        record.setting = 5.01
    assert Kind.BELOW_MINIMUM in {violation.kind for violation in cluster.audit().violations}
