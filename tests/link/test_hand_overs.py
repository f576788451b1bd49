"""A machine's stalls, as its hand-overs and timers show them."""

import math
from random import Random

import pytest

from entlink.link.hand_overs import HandOvers
from entlink.model.delays import STALL_NS, Stalls
from entlink.model.machine import SHARED_CELLS, Machine
from entlink.model.time import MS, SECOND


class Nodes:
    """One of a machine's nodes has a wait in each millisecond, and all ask for the figures."""

    def __init__(self, count=12, seed=0):
        machine = Machine(1, count, [0.0] * SHARED_CELLS)
        self.all = [HandOvers(machine) for _ in range(count)]
        self.first, self.last = self.all[0], self.all[-1]
        self.now, self.random = SECOND, Random(seed)
        self.parts = []

    def run(self, for_s, part, mean_ms=10, *, timers=1.0, only=None, link=None):
        """That part of the waits are `timers`, and the rest are heralds. `only` one may stall."""
        random = self.random
        for _ in range(round(for_s * 1000)):
            self.now += MS
            node = random.choice(self.all)
            stalls = random.random() < part and only in (None, node)
            late_ns = int(STALL_NS + random.expovariate(1 / mean_ms / MS)) * stalls
            if random.random() < timers:
                node.timer_ran(late_ns, late_ns + 7 * MS, self.now)
            else:
                node.heralded(late_ns, link or f"link{random.randrange(40)}", self.now)
            if self.now % (50 * MS) == 0:
                self.review()
                self.parts.append(self.last.stalls.part)
        return self

    def review(self):
        self.now += 50 * MS * bool(self.now % (50 * MS))
        for node in self.all:
            node.review(self.now)
        return self.last.stalls

    def later(self):
        self.now += 50 * MS
        return self.review()


@pytest.mark.parametrize("timers", [1, 0.5])
@pytest.mark.parametrize(("part", "mean_ms"), [(0.02, 3), (0.02, 20), (0.1, 10)])
def test_it_finds_how_many_stall_for_how_long_and_soon_forgets_a_spell(part, mean_ms, timers):
    for seed in range(3):
        nodes = Nodes(seed=seed).run(20, part, mean_ms, timers=timers)
        for means in 0, 1, 2:
            found = nodes.last.stalls.later_than(STALL_NS + means * mean_ms * MS)
            assert 0.6 < found / (0.7 * part * math.exp(-means)) < 2 + 0.6 * means
        assert nodes.run(1, 0).last.stalls.part < 0.003
        assert not nodes.run(8, 0).last.stalls.part


@pytest.mark.parametrize("part", [0.01, 0.05])
def test_a_steady_spell_has_steady_figures_that_seldom_change(part):
    for seed in range(5):
        parts = Nodes(seed=seed).run(30, part).parts[100:]
        assert max(parts) < 2.5 * min(parts)
        assert len(set(parts)) < 15


def test_it_soon_follows_a_spell_that_begins_amid_rare_stalls_and_ends():
    for seed in range(5):
        nodes = Nodes(seed=seed).run(10, 0.005)
        assert nodes.run(0.7, 0.15).last.stalls.part > 0.05
        assert nodes.run(3, 0.15).run(1.5, 0.005).last.stalls.part < 0.02


def test_the_timers_keep_a_spell_on_record_while_no_order_gets_in():
    nodes = Nodes().run(5, 0.05, timers=0.2)
    before = nodes.last.stalls.part
    assert nodes.run(20, 0.05).last.stalls.part > 0.7 * before


def test_the_length_for_a_chance_is_the_inverse_of_the_chance_for_a_length():
    stalls = Stalls(0.5, 0.3, 0.2, 0.08, 0.02, 0.004, 5e-4, 4e-5)
    for ms in 1.5, 3, 5, 8, 23, 100:
        assert stalls.exceeded_by(stalls.later_than(ms * MS)) == pytest.approx(ms * MS)
    assert stalls.exceeded_by(0.6) == Stalls().exceeded_by(1e-9) == 0


def test_waits_that_are_too_brief_for_stalls_count_beside_some():
    nodes = Nodes().run(5, 0.01)
    for _ in range(200):
        nodes.first.heralded(3 * MS, "link", nodes.now)
    stalls = nodes.later()
    assert stalls.later_than(2 * MS) > 4 * stalls.part > 0


@pytest.mark.parametrize("count", [3, 12])
def test_the_stalls_of_one_node_are_its_own_and_not_its_machines(count):
    nodes = Nodes(count)
    nodes.run(10, 0.3, 30, only=nodes.first)
    assert nodes.last.stalls.part < 0.002 and not nodes.last.own_stalls.part
    assert nodes.first.own_stalls.part > 0.07


def test_one_stalling_node_adds_little_to_the_others_stalls():
    nodes = Nodes()
    for _ in range(200):
        nodes.run(0.05, 0.01, 3).run(0.05, 0.5, 60, only=nodes.first)
    assert nodes.last.stalls.later_than(30 * MS) < 0.001 < nodes.first.stalls.later_than(30 * MS)


def test_the_late_heralds_of_one_link_are_not_its_machines():
    nodes = Nodes()
    nodes.first.timer_ran(5 * MS, 12 * MS, nodes.now)
    assert nodes.run(5, 0.03, timers=0, link="link0").last.stalls.part < 0.002


def test_slow_messages_are_no_stalls():
    assert not Nodes().run(5, 0.3, timers=0).last.stalls.part


def test_one_pause_foretells_none():
    nodes = Nodes()
    nodes.first.timer_ran(150 * MS, 151 * MS, nodes.now)
    assert not nodes.later().part


def test_an_outage_is_no_stall():
    nodes = Nodes()
    for node in nodes.all:
        nodes.now += SECOND
        node.timer_ran(SECOND - MS, SECOND, nodes.now)
    assert not nodes.later().part


@pytest.mark.parametrize("part", [0, 0.02])
def test_slow_applications_count_only_as_far_as_the_nodes_stall(part):
    nodes = Nodes().run(10, part, 30, timers=0.5)
    before = nodes.last.stalls.later_than(30 * MS)
    for number in range(10_000):
        nodes.first.taken(60 * MS, f"app{number}", nodes.now + SECOND)
    assert 1.5 * before <= nodes.later().later_than(30 * MS) <= 4 * before


def test_one_slow_application_adds_nothing():
    nodes = Nodes().run(10, 0.02, timers=0.5)
    before = nodes.last.stalls
    for number in range(1000):
        nodes.first.taken(60 * MS, "app", nodes.now + SECOND + number)
    assert nodes.later() == before


def test_slow_applications_cannot_make_brief_stalls_long():
    nodes = Nodes().run(10, 0.05, 1)
    before = nodes.last.stalls
    for number in range(1000):
        nodes.first.taken(60 * MS, f"app{number}", nodes.now + SECOND)
    after = nodes.later()
    assert after.over_64_ms / after.part < 1.5 * before.over_64_ms / before.part < 0.02


def test_stalls_count_for_more_while_more_orders_fail_than_were_stated():
    nodes = Nodes().run(10, 0.02)
    before = nodes.last.stalls.part
    nodes.first.admitted(1)
    for _ in range(10):
        nodes.first.failed()
    assert 2 * before < nodes.later().part < 4 * before
    for _ in range(1000):
        nodes.first.admitted(0.98)
    assert nodes.later().part < 1.5 * before


def test_failures_soon_count_for_nothing_while_no_order_gets_in():
    nodes = Nodes().run(10, 0.02)
    before = nodes.last.stalls.part
    for _ in range(100):
        nodes.first.failed()
    assert nodes.run(3, 0.02).last.stalls.part < 1.7 * before


@pytest.mark.parametrize("has_eased", [False, True])
def test_the_stalls_of_an_overload_are_forgotten_once_it_has_ended(has_eased):
    nodes = Nodes().run(5, 0.005)
    if has_eased:
        nodes.last.eased(nodes.now)
    nodes.now += SECOND // 2
    assert (not nodes.later().part) == has_eased
