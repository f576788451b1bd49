"""No hardware, terms or state of the link may make a policy raise, spin or overstep."""

import math
from random import Random

import pytest

from entlink.model.orders import MAX_DEADLINE_MS, MAX_HOLD_MS, MAX_PAIRS, Terms
from entlink.model.physics import Calibration
from entlink.model.time import MS
from entlink.planner import policies
from entlink.planner.interface import Unheralded, View
from tests.support.planning import NOW, job, planner


def spread(rng, low, high):
    return rng.choice((low, high, *[math.exp(rng.uniform(math.log(low), math.log(high)))] * 6))


def odd_link(rng):
    qubits = int(spread(rng, 1, 256))
    emitters, fidelity = int(spread(rng, 1, qubits)), rng.choice((0.6, 0.98, 1.0))
    return Calibration(
        qubits, emitters, 10, 1e5, spread(rng, 1e-8, 1), fidelity, spread(rng, 0.1, 1e8)
    )


def odd_terms(rng):
    mode = rng.choice(("keep", "keep", "measure"))
    return Terms(
        mode,
        int(spread(rng, 1, rng.choice((4, 300, MAX_PAIRS)))),
        rng.choice((0, 0.25, 0.5, 0.55, 0.9, 0.98, 1)),
        spread(rng, rng.choice((1e-7, 100)), MAX_DEADLINE_MS),
        mode == "keep" and rng.random() < 0.5,
        rng.choice((0, spread(rng, 0.1, MAX_HOLD_MS))) * (mode == "keep"),
        rng.choice((0, 0.5, 0.95, 0.95, 0.999, 1)),
    )


def odd_view(rng, link, now, cutoff_ns):
    halves = sorted({now - int(spread(rng, 1, 1e10)) for _ in range(rng.randint(0, link.qubits))})
    held = [(now + int(spread(rng, 1, 6e10)) - MS, 1) for _ in range(rng.randint(0, link.qubits))]
    handover = rng.choice((0, MS, MS, int(spread(rng, 1e4, 1e10))))
    heard_until = now - rng.choice((0, int(spread(rng, 1, 1e10))))
    if rng.random() < 0.5:
        halves, held = [], []
    view = View(now, halves, heard_until, held, handover, int(handover * spread(rng, 1, 30)))
    view.has_cutoffs = now % 4 > 0
    if cutoff_ns and view.has_cutoffs:
        view.unheralded = Unheralded(heard_until, cutoff_ns)
    return view


def check_decision(decision, view, link):
    used = [half for _, halves in decision.assign for half in halves] + decision.drop
    assert len(set(used)) == len(used) and set(used) <= set(view.halves)
    for served, halves in decision.assign:
        assert served.ready and 0 < len(halves) <= served.credit
        assert not served.terms.together or len(halves) == served.remaining
        assert halves[0] + link.life_ns(served.terms.min_fidelity) > view.now
    assert decision.wake_at > view.now
    assert decision.stock >= 0 and 0 <= decision.report_within_ns < 1 << 63
    assert 0 <= decision.cutoff_ns < 1 << 63
    assert not decision.gather or (decision.cutoff_ns and decision.stock <= link.qubits)
    for share in decision.shares:
        assert share.weight >= 1 and share.batch_ns > 0 and 0 <= share.first <= share.job.remaining


def exercise(seed):
    rng = Random(seed)
    link, name = odd_link(rng), rng.choice(("entlink",) * 12 + policies.NAMES)
    policy, now, jobs, cutoff_ns = planner(link, name), NOW, [], 0
    for _ in range(25):
        now += int(spread(rng, 1, rng.choice((1e6, 1e10))))
        view = odd_view(rng, link, now, cutoff_ns)
        new = job(odd_terms(rng), now, f"a/{rng.randrange(3)}", ready=rng.random() < 0.8)
        if rng.random() < 0.1 and link.life_ns(new.terms.min_fidelity) >= 0:
            policy.restore(new, view)
            jobs.append(new)
        else:
            quote = policy.admit(new, view)
            assert 0 <= quote.chance <= 0.999
            assert quote.retry_after_ms is None or 0 < quote.retry_after_ms <= MAX_DEADLINE_MS + 1e4
            assert all(o.chance >= o.terms.confidence for o in quote.counter_offers)
            if quote.reason is None:
                assert name != "entlink" or quote.chance >= new.terms.confidence
                jobs.append(new)
        decision = policy.decide(view)
        check_decision(decision, view, link)
        cutoff_ns = decision.cutoff_ns
        for served, halves in decision.assign:
            served.credit = served.remaining = served.remaining - len(halves)
        failed = [failed for failed, _ in decision.fail]
        for ended in [j for j in jobs if j in failed or not j.remaining or j.deadline <= now]:
            jobs.remove(ended)
            policy.remove(ended)


@pytest.mark.parametrize(
    "seeds", [range(start, start + 25) for start in range(0, 100, 25)], ids=str
)
def test_any_orders_on_any_link_get_sound_answers(seeds):
    for seed in seeds:
        exercise(seed)
