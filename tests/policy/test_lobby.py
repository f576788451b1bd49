"""Answers that are put off, on a clock that the test moves."""

from random import Random

import pytest
from msgspec.structs import replace

from entlink.model.orders import Cause
from entlink.model.time import MS
from tests.policy.test_admission import NOW, job, policy_for
from tests.support.virtual import SENSING


def play(seed, deadline_ms, per_s):
    """Yields each job, its answer and the time. The first in line gets its set every 50 ms."""
    policy, rng = policy_for(), Random(seed)
    terms = replace(SENSING, deadline_ms=deadline_ms)
    for ms in range(6000):
        now, waits = NOW + ms * MS, policy.lobby.waits
        due = [each for each, wait in waits.items() if wait.judge_at <= now or ms % 50 == 0]
        if ms % 50 == 0 and policy.queue.entries:
            policy.remove(policy.queue.entries[0].job, now)
        if rng.random() < per_s / 1000:
            due.append(job(terms, now=now))
        for each in due:
            if quote := policy.admit(each, now):
                yield each, quote, now
        assert len(policy.lobby.waits) <= 10


@pytest.mark.parametrize("deadline_ms", [120, 200, 260, 1000])
@pytest.mark.parametrize("per_s", [15, 30, 300])
def test_every_answer_comes_before_the_requester_s_node_gives_up(deadline_ms, per_s):
    for each, _, now in play(per_s, deadline_ms, per_s):
        waited_ns = now - each.submitted - each.terms.verdict_margin_ns
        assert waited_ns <= min(0.7 * deadline_ms, 151) * MS


@pytest.mark.parametrize("seed", range(3))
def test_like_orders_get_in_as_they_came_and_the_rest_are_told_of_the_queue(seed):
    answers = list(play(seed, 200, 30))
    admitted = [each.deadline for each, quote, _ in answers if not quote.reason]
    assert admitted == sorted(admitted) and len(admitted) > 100
    assert {quote.cause for _, quote, _ in answers} == {None, Cause.QUEUE}
