"""Links take turns when a burst on all of them is more than one process can serve."""

from itertools import accumulate
from random import Random

import pytest

from entlink.audit import records
from entlink.model.orders import Terms
from entlink.model.time import MS, SECOND
from entlink.node.strain import CpuUse
from entlink.node.turns import Turns
from entlink.virtual.cluster import Cluster
from tests.support.virtual import ONE_PAIR, link, recorded, run_to_end


class Process:
    def __init__(self):
        self.use, self.now = CpuUse(), 0
        self.turns = Turns(lambda: self.use)

    def burst(self, links, ran_ms=0, waited_ms=0):
        """Returns how many can start within 80 ms. Each then costs this much."""
        self.now += SECOND
        latest = self.now + 80 * MS
        turns = {str(n): self.turns.book_turn(str(n), latest, self.now) for n in range(links)}
        started = sum(
            self.turns.book_turn(name, latest, at) == at for name, at in turns.items() if at
        )
        ran_ns, waited_ns, *_ = self.use
        self.use = CpuUse(ran_ns + started * ran_ms * MS, waited_ns + started * waited_ms * MS)
        if self.turns.rush_ends_at < self.now + SECOND:
            self.turns.woke(self.turns.rush_ends_at, self.turns.rush_ends_at)
        return started


@pytest.mark.parametrize(("ran_ms", "waited_ms"), [(1, 0), (3, 0), (9, 0), (3, 6)])
def test_a_burst_is_given_as_much_work_as_the_process_can_do(ran_ms, waited_ms):
    process = Process()
    process.burst(500, ran_ms, waited_ms)
    work_ms = process.burst(500) * (ran_ms + waited_ms)
    assert 110 < work_ms < 130


def test_one_stall_is_outvoted_and_a_slow_spell_is_forgotten():
    process = Process()
    *_, usual = [process.burst(500, 3) for _ in range(3)]
    process.burst(500, 3, waited_ms=100)
    assert process.burst(500, 3) == usual
    *_, slow = [process.burst(500, 3, waited_ms=100) for _ in range(3)]
    assert 0 < slow < usual / 5
    assert [process.burst(500, 3) for _ in range(3)][-1] == usual


def test_a_few_orders_are_no_measure():
    process = Process()
    process.burst(4, ran_ms=50)
    assert process.burst(500) == Process().burst(500)


def test_a_link_queues_afresh_if_the_process_is_behind_when_its_turn_comes():
    turns, now, patient = Turns(CpuUse), SECOND, 2 * SECOND
    *_, hasty, waits, last = [turns.book_turn(str(n), patient, now) for n in range(25)]
    assert now < hasty < waits < last
    turns.woke(due_at=hasty, now=waits)
    assert turns.book_turn("22", last, waits) is None
    assert (again := turns.book_turn("23", patient, waits)) > last
    assert turns.book_turn("23", patient, again) == again


def burst_at_a_follower(terms):
    """The leads state their chances before the one process of `z` has heard of the orders."""
    spokes = [f"n{n}" for n in range(60)]
    links = [link(spoke, "z", qubits=8, emitters=1, success_prob=1e-4) for spoke in spokes]
    cluster = Cluster(links, workers=1)
    orders = [cluster.app(spoke).order("z", terms) for spoke in spokes]
    run_to_end(cluster, *orders)
    return [r.t - cluster.start_ns for r in recorded(cluster, records.Acknowledged)]


def test_an_admitted_order_waits_only_for_time_that_its_chance_did_not_count_on():
    tight = burst_at_a_follower(Terms("keep", 5, 0.9, 1000, hold_ms=1))
    assert len(tight) >= 16 and max(tight) < 40 * MS
    loose = burst_at_a_follower(ONE_PAIR)
    assert len(loose) == 60 and max(loose) > 150 * MS


def is_bursty(times_s, links=8):
    """The process is quick: an order costs it 1 ms."""
    process = Process()
    for _ in range(3):
        process.burst(8, ran_ms=1)
    for n, at_s in enumerate(times_s):
        now = process.now + int((60 + at_s) * SECOND)
        process.turns.book_turn(str(n % links), now, now)
    return process.turns.bursty


def test_bursts_are_known_for_what_they_are_though_the_process_keeps_up():
    assert is_bursty([burst / 2 + n * 0.002 for burst in range(6) for n in range(8)])


@pytest.mark.parametrize("per_s", [5, 40, 150])
def test_orders_that_come_at_random_are_no_bursts(per_s):
    gaps = Random(1)
    assert not is_bursty(accumulate(gaps.expovariate(per_s) for _ in range(10 * per_s)), links=99)
