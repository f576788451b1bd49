"""After a pause, the lead reads its input before its alarms, so the queue has overdue jobs."""

from random import Random

import pytest

from entlink.model.orders import Terms
from entlink.model.time import MS, SECOND
from entlink.policy.windows import Slice
from tests.policy.test_admission import NOW, job, policy_for
from tests.support.virtual import link


def random_terms(rng):
    ms = rng.choice([200, 600, 2000, 4000, 12_000])
    pairs = int(ms * rng.uniform(0.005, 0.1))
    return rng.choice(
        [
            *[Terms("measure", pairs, 0.8, ms, confidence=0.5)] * 4,
            Terms("keep", pairs, 0.8, ms, hold_ms=rng.choice([1, 300]), confidence=0.5),
            Terms("keep", 4, 0.8, ms, True, 5, 0.5),
            Terms("keep", 4, 0.8, ms, True, 5, 0.5).starting_in(50),
            Terms.standing(1, 0.8, 200, 10),
        ]
    )


def play(seed):
    """Returns how many steps found an overdue job in the queue."""
    rng, policy, now, jobs, overdue = Random(seed), policy_for(link(success_prob=3e-4)), NOW, [], 0
    for _ in range(150):
        is_paused = rng.random() < 0.1
        now += rng.randrange(3 * SECOND if is_paused else 30 * MS)
        policy.slices.set_clock(now, now)
        overdue += any(entry.expires <= now for entry in policy.queue.entries)
        if not policy.slices.near or rng.random() < 0.05:
            policy.set_windows([Slice("b/app", now, now + 5 * SECOND, 0.25, 5)], now)
        for each in [*policy.bookings.lines]:
            made = min(rng.randrange(10), each.remaining - 1)
            policy.recount(each, each.remaining - made, each.made + made)
            policy.pace(each, True, now)
        new = job(terms := random_terms(rng), f"a/{rng.randrange(3)}", now)
        new = new if terms.start_ms is None else new.timed("", now + terms.start_ns)
        quote = policy.admit(new, now)
        while new.steps:
            list(new.steps)
            quote = policy.admit(new, now)
        jobs += [new] * bool(quote is None or not quote.reason)
        policy.review(now)
        for each in [each for each in jobs if each.deadline <= now]:
            policy.remove(each, now)
            jobs.remove(each)
    return overdue


@pytest.mark.parametrize("seed", range(10))
def test_no_step_of_planning_stumbles_over_an_overdue_job(seed):
    assert play(seed) > 5
