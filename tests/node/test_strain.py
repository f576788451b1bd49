"""The ration, against a model of a machine whose waits grow as it fills."""

import math
from collections import Counter, defaultdict
from itertools import count
from statistics import fmean

import pytest
from msgspec.structs import replace

from entlink.model.time import MS, SECOND, US
from entlink.node.ration import DRAWS, Load, Ration
from entlink.node.strain import CpuUse, Handover, Strain
from entlink.wire.peer_messages import Request
from entlink.wire.records import Ticket
from tests.support.planning import GOOD
from tests.support.virtual import SENSING

STEP_NS = 10 * MS
ORDER_LASTS_STEPS = 10
RUNS_PER_S = 200
GOLDEN = (math.sqrt(5) - 1) / 2
FAR_PAST_FULL = Load(9, 9)


def evenly_spread(start):
    """Fractions that jump about as random ones do, but have no lucky or unlucky runs."""
    return ((start + n * GOLDEN) % 1 for n in count())


class Machine:
    """Each node has applications that ask at these rates. At `capacity` a second it is full."""

    def __init__(self, nodes, rates, capacity, weights=None, cpus=32):
        self.rates, self.capacity, self.weights = rates, capacity, weights or {}
        self.cpus = cpus
        self.neighbours_wait_ns = 0
        self.sync_ns = MS
        self.uses = [CpuUse()] * nodes
        self.nodes = [Strain(lambda n=n: self.uses[n]) for n in range(nodes)]
        self.now = 0
        self.fullness = []
        starts = (n * math.sqrt(2) for n in count(1))
        self._fractions = defaultdict(lambda: evenly_spread(next(starts)))
        self._due = {}
        self._admitted = [0] * ORDER_LASTS_STEPS

    def run(self, seconds):
        """Returns the share of each application's orders that was let through."""
        asked, passed, self.fullness = Counter(), Counter(), []
        for _ in range(round(seconds * SECOND / STEP_NS)):
            self.now += STEP_NS
            self._spend()
            before = passed.total()
            for n, node in enumerate(self.nodes):
                node.disk.add(self.sync_ns, self.now)
                for app, rate in self.rates.items():
                    for _ in range(self._arrivals((n, app), rate)):
                        asked[app] += 1
                        node.read(self.now)
                        request, hurried = self.request(app), "patient" not in app
                        passed[app] += bool(node.ration.screen(request, self.now, hurried=hurried))
            self._admitted = [*self._admitted[1:], passed.total() - before]
        return {app: passed[app] / asked[app] for app in asked}

    def request(self, app, terms=SENSING):
        ticket = Ticket(f"a/{app}/1", app, terms, (), self.weights.get(app, 1))
        return Request(ticket, int(next(self._fractions["draw", app]) * DRAWS), "client")

    def _exponential(self, *key):
        return -math.log1p(-next(self._fractions[key]))

    def _arrivals(self, source, rate):
        """How many come in this step, with gaps like those of a Poisson process."""
        if source not in self._due:
            self._due[source] = self._exponential("gap", source)
        self._due[source] -= rate * STEP_NS / SECOND
        arrivals = 0
        while self._due[source] < 0:
            self._due[source] += self._exponential("gap", source)
            arrivals += 1
        return arrivals

    def _spend(self):
        full = sum(self._admitted) * SECOND / (ORDER_LASTS_STEPS * STEP_NS) / self.capacity
        self.fullness.append(full)
        wait_ns = min(600 * US * full**4, 3 * MS) + self.neighbours_wait_ns
        runs, share_ns = RUNS_PER_S * STEP_NS // SECOND, STEP_NS // 10
        for n, use in enumerate(self.uses):
            waited_ns = int(runs * wait_ns * self._exponential("wait", n))
            step = int(min(full, 1) * 0.7 * share_ns), waited_ns, runs, share_ns
            step += (self.cpus * STEP_NS,)
            self.uses[n] = CpuUse(*map(sum, zip(use, step, strict=True)))


@pytest.mark.parametrize("times_capacity", [1.5, 4, 20])
@pytest.mark.parametrize("applications", [1, 10])
def test_an_overloaded_machine_settles_just_short_of_full(times_capacity, applications):
    rates = {f"app{n}": 60 / applications for n in range(applications)}
    machine = Machine(32, rates, capacity=32 * 60 / times_capacity)
    machine.run(2)
    machine.run(6)
    per_second = [sum(machine.fullness[n : n + 100]) / 100 for n in range(0, 600, 100)]
    assert all(0.65 < full < 1.05 for full in per_second), per_second


def test_those_that_ask_most_are_refused_and_weights_count():
    rates = {"flood": 60, "favoured": 60, "modest": 1}
    machine = Machine(20, rates, capacity=500, weights={"favoured": 3})
    machine.run(3)
    passed = machine.run(8)
    assert passed["modest"] > 0.97
    assert passed["flood"] < 0.15
    assert passed["favoured"] == pytest.approx(3 * passed["flood"], rel=0.2)


def test_patient_orders_are_refused_only_in_a_flood():
    machine = Machine(10, {"patient": 3, "patient flood": 90, "hurried": 10}, capacity=150)
    machine.run(3)
    passed = machine.run(8)
    assert passed["patient"] == 1
    assert passed["patient flood"] < 0.2
    assert passed["hurried"] < 0.2


def test_an_application_that_floods_with_hurried_orders_still_places_a_patient_one():
    ration, machine = Ration(), Machine(0, {}, 1)
    ration.follow(FAR_PAST_FULL, 250 * MS, now=0)
    for now in range(SECOND, 10 * SECOND, STEP_NS):
        ration.screen(machine.request("app"), now, hurried=True)
        if now % SECOND == 0:
            assert ration.screen(machine.request("app"), now, hurried=False)


def test_refusals_stop_soon_after_the_overload():
    machine = Machine(10, {"app": 60}, capacity=100)
    assert machine.run(5)["app"] < 0.3
    machine.capacity = 2000
    machine.run(1.5)
    assert machine.run(1) == {"app": 1}


def test_a_busy_machine_that_is_not_full_refuses_nothing():
    assert Machine(20, {"app": 30}, capacity=1000).run(10) == {"app": 1}


def test_the_waits_of_starting_up_are_no_strain():
    machine = Machine(5, {"app": 90}, capacity=2000)
    machine.uses = [CpuUse(SECOND, 5 * SECOND, 100)] * 5
    assert machine.run(1) == {"app": 1}
    assert {node.least_handover for node in machine.nodes} == {Handover()}


def test_waits_that_others_cause_lower_the_chances_but_set_no_ration():
    machine = Machine(10, {"app": 30}, capacity=3000)
    machine.neighbours_wait_ns = 600 * US
    assert machine.run(5) == {"app": 1}
    assert all(node.least_handover.slow_ns > 15 * MS for node in machine.nodes)


def test_a_disk_that_was_always_slow_sets_no_ration_but_one_that_fills_does():
    machine = Machine(2, {"app": 30}, capacity=1000)
    machine.sync_ns = 8 * MS
    assert machine.run(5) == {"app": 1}
    machine.sync_ns = 40 * MS
    machine.run(1)
    assert machine.run(1)["app"] < 0.1


def test_a_node_that_never_rests_sets_a_ration_on_an_idle_machine():
    now = 0
    strain = Strain(lambda: CpuUse(ran_ns=now, runs=1, share_ns=8 * now))
    for now in range(0, SECOND, STEP_NS):
        strain.read(now)
    assert strain.ration.applies


@pytest.mark.parametrize("flood_per_s", [0, 100])
def test_a_node_that_refusing_cannot_relieve_still_serves_a_modest_application(flood_per_s):
    machine = Machine(1, {"flood": flood_per_s, "modest": 4}, capacity=1000)
    machine.nodes = [Strain(lambda: CpuUse(ran_ns=machine.now, runs=1, share_ns=machine.now))]
    machine.run(3)
    passed = machine.run(10)
    assert passed["modest"] > 0.95
    assert passed.get("flood", 0) < 0.6


def test_no_share_of_a_huge_flood_slips_through():
    ration, machine = Ration(), Machine(0, {}, 1)
    ration.follow(FAR_PAST_FULL, 250 * MS, now=0)
    refused = [not ration.screen(machine.request("app"), 0, hurried=True) for _ in range(20_000)]
    assert all(refused[10_000:])


def test_an_order_that_passes_two_full_nodes_runs_the_risk_once():
    ends, machine, passed = (Ration(), Ration()), Machine(0, {}, 1), Counter()
    for ration in 2 * ends:
        ration.follow(FAR_PAST_FULL, 250 * MS, now=0)
    for now in range(0, 1000 * SECOND, 2 * SECOND):
        request = machine.request("app")
        for ration in ends:
            if not ration.screen(request, now, hurried=True):
                break
            passed[ration] += 1
    assert 10 < passed[ends[1]] == passed[ends[0]] < 100


def test_floods_are_cut_further_while_a_modest_application_is_about():
    def fullness(rates):
        machine = Machine(8, rates, capacity=150)
        machine.run(5)
        passed = machine.run(10)
        return fmean(machine.fullness), passed

    beside_modest, passed = fullness({"flood": 60, "modest": 2})
    assert passed["modest"] == 1
    assert beside_modest < 0.95 * fullness({"flood": 60})[0]


def test_a_flood_is_cut_to_half_its_floor_for_a_modest_application_which_loses_nothing():
    ration, machine, passed = Ration(), Machine(0, {}, 1), Counter()
    for now in range(0, 20 * SECOND, 20 * MS):
        ration.follow(Load(crowded=2, full=0.5), 20 * MS, now)
        for app in ["flood", "modest"] if now % (300 * MS) == 0 else ["flood"]:
            refused = not ration.screen(machine.request(app), now, hurried=True)
            passed[app] += not refused and now >= 5 * SECOND
    assert passed["modest"] == 50
    assert 2 < passed["flood"] / 15 < 3


def test_a_flood_is_cut_at_a_node_that_has_little_other_work():
    machine = Machine(10, {"flood": 30, "modest": 2}, capacity=3000)
    machine.nodes = [Strain(lambda n=n: tenth_of_its_share(machine.uses[n])) for n in range(10)]
    machine.neighbours_wait_ns = 400 * US
    machine.run(4)
    passed = machine.run(5)
    assert passed["flood"] < 0.2
    assert passed["modest"] == 1


def tenth_of_its_share(use):
    return use._replace(ran_ns=use.share_ns // 10)


def test_a_small_machine_takes_longer_waits_before_it_refuses_modest_applications():
    def passed(cpus):
        machine = Machine(20, {f"app{n}": 2 for n in range(5)}, capacity=220, cpus=cpus)
        machine.run(5)
        return fmean(machine.run(5).values())

    assert passed(cpus=2) == 1
    assert passed(cpus=32) < 0.99


def test_a_sudden_flood_is_cut_within_half_a_second():
    machine = Machine(20, {"app": 30}, capacity=100)
    machine.run(0.3)
    assert machine.run(0.2)["app"] < 0.3


@pytest.mark.parametrize("to_blame", [True, False])
def test_a_jam_turns_away_the_orders_that_it_would_fail_before_any_ration_applies(to_blame):
    use, machine = CpuUse(), Machine(0, {}, 1)
    strain = Strain(lambda: use)
    strain.read(0)
    use = CpuUse(5 * MS, 20 * MS, runs=12, share_ns=(5 if to_blame else 100) * MS)
    strain.read(50 * MS)
    hardy = replace(SENSING, min_fidelity=0.6)
    requests = [machine.request("app", terms=terms) for terms in (SENSING, hardy)]
    assert not strain.ration.applies
    assert [not strain.screen(each, GOOD, 50 * MS) for each in requests] == [to_blame, False]


def test_a_modest_applications_order_stands_only_for_itself():
    ration, machine = Ration(), Machine(0, {}, 1)
    ration.follow(FAR_PAST_FULL, 250 * MS, now=0)
    times = range(0, 200 * SECOND, 500 * MS)
    passed = [ration.screen(machine.request("app"), now, hurried=True) for now in times]
    assert None in passed
    assert {request.stands_for for request in passed if request} == {1}


def test_an_order_that_passes_stands_for_those_that_did_not():
    ration, machine = Ration(), Machine(0, {}, 1)
    ration.follow(Load(crowded=9, full=0), 250 * MS, now=0)
    times = range(0, 20 * SECOND, 20 * MS)
    passed = [ration.screen(machine.request("app"), now, hurried=True) for now in times]
    counts = [request.stands_for for request in passed if request]
    assert len(counts) < len(times) / 5
    assert sum(counts) == pytest.approx(len(times), rel=0.1)
