import random

import pytest

from entlink.model.time import MS, NEVER, SECOND, US
from entlink.wire.clock import RemoteClock


def test_without_samples_it_promises_nothing():
    clock = RemoteClock()
    clock.sent_at(5, 6)
    assert not clock.known
    clock.clear()
    assert clock.at_least(0) == clock.local_before(0) == -NEVER
    assert clock.at_most(0) == clock.local_after(0) == NEVER


def test_a_slow_sample_is_used_only_once_drift_has_made_it_the_better_one():
    clock = RemoteClock()
    for at, delay, width in ((0, 0, 0), (SECOND, MS, 802 * US), (10 * SECOND, MS, 2 * MS)):
        clock.sent_at(at - delay, at)
        clock.received_at(at, at + delay)
        assert clock.at_most(at) - clock.at_least(at) == pytest.approx(width, abs=US)


@pytest.mark.parametrize("seed", range(10))
def test_bounds_hold_for_past_and_future_under_wandering_rates(seed):
    rng = random.Random(seed)
    readings = [(rng.randrange(10**16), rng.randrange(10**16))]
    for _ in range(300):
        ticks, ppm = rng.choice([1, 100, 100_000]), rng.choice([200, 200, -200, 0]) * (-1) ** seed
        local, remote = readings[-1]
        readings.append((local + ticks * (10**6 + ppm), remote + ticks * (10**6 - ppm)))

    clock = RemoteClock()
    for _ in range(100):
        sent = rng.randrange(len(readings) - 2)
        received = sent + rng.randrange(3)
        clock.sent_at(readings[sent][1], readings[received][0])
        clock.received_at(readings[sent][0], readings[received][1])
        for local, remote in readings:
            assert clock.at_least(local) <= remote <= clock.at_most(local)
            assert clock.local_before(remote) <= local <= clock.local_after(remote)


@pytest.mark.parametrize("jump_ns", [-SECOND, -2 * MS, 2 * MS, SECOND])
@pytest.mark.parametrize("echo_age_ns", [200 * US, 50 * MS])
def test_bounds_never_contradict_each_other_and_recover_from_a_jump(jump_ns, echo_age_ns):
    clock = RemoteClock()

    def remote(at):
        return at + jump_ns * (at > SECOND)

    for now in range(100 * MS, 1200 * MS, 10 * MS):
        clock.sent_at(remote(now - 100 * US), now)
        clock.received_at(now - echo_age_ns, remote(now - echo_age_ns + 100 * US))
        assert clock.at_least(now) <= clock.at_most(now)
    assert remote(now) - MS < clock.at_least(now) <= remote(now)
    assert remote(now) <= clock.at_most(now) < remote(now) + MS
