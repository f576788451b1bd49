"""Properties of the audit, on the records of a virtual cluster that suffered faults."""

import random
from contextlib import suppress

import pytest
from msgspec import ValidationError, json, structs

from entlink.lab.audit import records as r
from entlink.lab.audit.check import audit
from entlink.lab.audit.evidence.links import MS, SECOND, LinkPhysics
from entlink.lab.audit.report import RecordError
from entlink.lab.scenario import Link
from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms

LINKS = {"a:b": LinkPhysics(20, 20, 100_000, 1e-4, 0.98, 690)}
TIMES = ("t", "until", "asked", "deadline_at")


@pytest.fixture(scope="module")
def recorded():
    cluster = Cluster([Link("a", "b", 20, 20, 10, 100_000, 1e-4, 0.98, 690)], seed=2)
    key = cluster.app("b").order("a", Terms("measure", 1500, 0.9, 60_000))
    for action, target in [("pause_app", "b/app"), ("kill", "b"), ("kill_app", "a/app")] * 2:
        for together in (True, False):
            cluster.app("a").order("b", Terms("keep", 4, 0.9, 200, together, hold_ms=5))
            cluster.run(0.2 if together else 0.01)
        cluster.inject(action, target, for_s=0.3)
        cluster.run(2)
    cluster.run_until(lambda: key.is_over)
    cluster.finish(4)
    cluster.close()
    return cluster.history, cluster.truth


@pytest.mark.parametrize("seed", range(10))
def test_clock_error_never_turns_a_kept_promise_into_a_violation(recorded, seed):
    history, truth = recorded
    rng = random.Random(seed)
    offset = rng.randrange(10**15)

    def moved(record):
        times = {name: getattr(record, name, None) for name in TIMES}
        return structs.replace(record, **{k: t + offset for k, t in times.items() if t is not None})

    samples = []
    for t in range(0, 80 * SECOND, SECOND):
        out, back = (rng.randrange(10 * MS) for _ in "ob")
        samples.append(r.ClockSample(t, t + out + back, "far", t + out + offset))
    here = [record for record in history if getattr(record, "node", "a") == "a"]
    far = [moved(record) for record in history if getattr(record, "node", "a") == "b"]
    exact = audit(history, truth, LINKS)
    blurred = audit([*here, *samples, r.Header(r.VERSION, "far"), *far], truth, LINKS)
    assert exact.violations == blurred.violations == []
    assert exact.pairs_delivered == blurred.pairs_delivered >= 1500
    assert blurred.unverified["claimed_bounds_undecided"] > 0


def test_no_shared_pair_can_go_missing_at_an_application_that_lived(recorded):
    history, truth = recorded
    deliveries = [x for x in history if isinstance(x, r.Stored | r.Measured) and x.node == "b"]
    shared = audit(history, truth, LINKS).pairs_delivered
    assert deliveries
    for delivery in deliveries:
        report = audit([x for x in history if x is not delivery], truth, LINKS)
        assert report.violations or report.pairs_delivered == shared, delivery


@pytest.mark.parametrize("seed", range(5))
def test_mangled_records_give_a_report_or_a_typed_error(recorded, seed):
    rng, reports = random.Random(seed), 0
    for _ in range(100):
        history, truth = map(list, recorded)
        for _ in range(rng.randrange(1, 12)):
            records = rng.choice((history, history, truth))
            mangle(records, rng.randrange(len(records)), rng)
        with suppress(RecordError, ValidationError):  # the file reader turns one into the other
            history = json.decode(json.encode(history), type=list[r.HistoryRecord])
            truth = json.decode(json.encode(truth), type=list[r.TruthRecord])
            reports += bool(audit(history, truth, LINKS).orders)
    assert reports > 20


def mangle(records, i, rng):
    record, other = records[i], rng.choice(records)
    field = rng.choice(record.__struct_fields__)
    match rng.randrange(4):
        case 0:
            del records[i]
        case 1:
            records.insert(rng.randrange(len(records)), record)
        case 2 if hasattr(other, field):
            records[i] = structs.replace(record, **{field: getattr(other, field)})
        case 3 if type(getattr(record, field)) is int:
            records[i] = structs.replace(record, **{field: rng.choice((-1, 0, 300, 2**40, 2**64))})
