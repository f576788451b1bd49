"""A foregone commit is the one that the policy would have made."""

from random import Random

import pytest

from entlink.model.orders import Terms
from entlink.model.physics import Calibration
from entlink.model.time import MS, SECOND
from entlink.planner import policies
from entlink.planner.interface import Job, View

LINK = Calibration(20, 20, 10, 100_000, 1e-4, 0.98, 690)


def view(now, halves):
    return View(now, halves, now, [], 2 * MS, 4 * MS)


@pytest.mark.parametrize("name", ["entlink", "admit-all"])
def test_it_agrees_with_the_next_decision(name):
    completed = 0
    for seed in range(400):
        rng, now = Random(seed), SECOND
        policy = policies.create(name, LINK, rng)
        for number in range(rng.randint(1, 3)):
            mode = rng.choice(("keep", "keep", "keep", "measure"))
            together = mode == "keep" and rng.random() < 0.6
            terms = Terms(mode, rng.randint(1, 8), rng.uniform(0.85, 0.95), 300, together=together)
            deadline, pairs = now + rng.randint(5, 300) * MS, terms.pairs
            job = Job(str(number), "a/app", 1, terms, deadline, pairs, pairs, rng.random() < 0.9)
            policy.restore(job, view(now, []))
        spare = sorted(now - rng.randrange(90 * MS) for _ in range(rng.randint(0, 4)))
        decision = policy.decide(view(now, spare))
        later = now + rng.randrange(MS, 40 * MS)
        if decision.assign or decision.fail or not decision.foregone or later >= decision.wake_at:
            continue
        spare = [half for half in spare if half not in decision.drop]
        spare += sorted(rng.randrange(now, later) for _ in range(rng.randint(1, 8)))
        if halves := decision.foregone.halves(spare, later):
            completed += 1
            assert policy.decide(view(later, spare)).assign[0] == (decision.foregone.job, halves)
    assert completed > 30
