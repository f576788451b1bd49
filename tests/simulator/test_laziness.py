"""The simulator wakes only to send, at exactly the right time, and that never shows."""

import time
from random import Random

import pytest

from entlink.hardware.device import MAX_BATCH, Keep, Outcomes, Release, Rule
from entlink.lab.audit.records import Born, HalvesEnded, MeasuredBatch
from entlink.model.physics import X, Z
from entlink.model.time import MS, NEVER, SECOND, US
from entlink.simulator.nature import Nature
from entlink.station.rate_meter import TICK_NS
from entlink.wire.station_messages import BatchMeasured, Herald, Withdraw
from tests.support.midpoint import ENDS, HOUR, LEAD, MANY, Rig, recipe, stream


def play(seed, let_time_pass, *, orders=True):
    """Random orders, streams, commands and faults. No input depends on when a herald arrives."""
    random = Random(seed)
    choice = random.choice
    hardware = {"success_prob": choice([3e-4, 1e-3, 1e-2]), "km": choice([0, 20, 300])}
    rig = Rig(seed=seed, qubits=random.randint(4, 12), **hardware)
    halves, arms, cutoff_ns = rig.fill(4).halves, [], 0
    for _ in range(60):
        action, ends = random.random(), choice([ENDS, ENDS, [0], [1]])
        if action < 0.3 and orders:
            how = recipe(
                choice([5, 20, 20, 80]) * MS,
                margin_ns=choice([0, 2 * MS]),
                grace_ns=choice([0, MS]),
                batch=choice([1, 3, MANY]),
                patience_ns=choice([0, 3 * MS, NEVER]),
                fresh_ns=choice([0, 5 * MS, NEVER]),
            )
            cutoff_ns, slot = how.cutoff_ns, {"rank": choice([0, 1]), "for_ns": 200 * MS}
            arms.append(rig.order(random.randint(1, 5), how, **slot))
        elif action < 0.5:
            streams = [
                stream(number, choice([3, 40, MANY]), choice([0, 1, 5]), choice([MS, 30 * MS]))
                for number in random.sample(range(40), random.randint(1, 3))
            ]
            rule = Rule(cutoff_ns, choice([0, 1]), choice([0, 5, NEVER]), choice([0, 7]))
            rig.measure(*streams, bases=[(Z, X)] * 2, rule=rule)
        elif action < 0.85:
            halves = rig.halves()[-8:] if orders else random.sample(halves, len(halves))
            until = rig.link_now + random.randrange(30 * MS)
            rig.command(choice([Release(halves[:2], True), Keep(halves[1:], until)]), ends)
        elif action < 0.9 and arms:
            rig.send("station", ends[0], Withdraw(choice(arms).grant.stamp))
        else:
            rig.impair(
                lit=random.random() < 0.8,
                brightness=choice([1, 1, 0.3]),
                fidelity_loss=choice([0, 0.2]),
            )
        let_time_pass(rig, random.randrange(choice([2, 30, 30, 900]) * MS))
    return rig


def restlessly(rig, duration_ns):
    rig.run(duration_ns, poll_ns=1370 * US)


@pytest.mark.parametrize("seed", range(20))
def test_extra_wake_ups_change_nothing(seed):
    punctual, restless = play(seed, Rig.run), play(seed, restlessly)
    assert len(punctual.halves()) > 4
    assert restless.received == punctual.received
    assert restless.records(Born | MeasuredBatch) == punctual.records(Born | MeasuredBatch)


@pytest.mark.parametrize("seed", range(20))
def test_the_station_is_woken_at_the_first_moment_when_it_can_bind(seed, monkeypatch):
    """Were that forecast late, a station that keeps looking would herald sooner."""
    punctual, wake_at = play(seed, Rig.run), Nature.wake_at

    def sooner(nature, until):
        at = wake_at(nature, until)
        return min(at, nature._now + 430 * US) if nature.trigger else at

    monkeypatch.setattr(Nature, "wake_at", sooner)
    assert play(seed, Rig.run).messages(Herald) == punctual.messages(Herald)


@pytest.mark.parametrize("seed", range(20))
def test_late_wake_ups_only_delay_measured_pairs(seed):
    punctual, late = (play(seed, way, orders=False) for way in (Rig.run, Rig.oversleep))
    assert punctual.messages(BatchMeasured)
    for kind in (BatchMeasured, Outcomes):
        assert late.messages(kind) == punctual.messages(kind)


@pytest.mark.parametrize("km", [0, 300])
def test_a_set_costs_one_wake_up_besides_the_rate_meters_ticks(km):
    rig, how = Rig(emitters=8, success_prob=3e-4, km=km), recipe(40 * MS)
    for _ in range(40):
        halves = rig.next_herald(rig.order(6, how)).halves
        assert rig.link_now - halves[-1] == km * 4897
        rig.command(Release(halves, True))
    assert 40 <= rig.wake_ups <= 40 + (rig.now - SECOND) // TICK_NS


def test_a_stream_costs_one_wake_up_a_batch_besides_those_ticks():
    rig = Rig(success_prob=0.05)
    rig.measure(stream(1, batch_ns=20 * MS), stream(2, weight=3, batch_ns=70 * MS))
    rig.run(SECOND)
    assert len(rig.readings()) > 15_000
    assert rig.wake_ups <= len(rig.messages(BatchMeasured)) + SECOND // TICK_NS


def test_a_release_that_nothing_waits_for_needs_no_turn_and_is_recorded_with_the_next_datagram():
    rig = Rig()
    halves = rig.next_herald(rig.order(2)).halves
    rig.run(MS)
    released_at, release = rig.now, rig.datagram_of(Release(halves, True))
    assert not rig.midpoint.datagram_received(release, rig.now, rig.now)
    rig.run(SECOND)
    assert rig.records(HalvesEnded) == []
    rig.channels["station", LEAD].probe()
    rig.exchange()
    assert [record.t for record in rig.records(HalvesEnded)] == [released_at]


@pytest.mark.parametrize("held_for_ns", [0, 100 * HOUR])
def test_an_order_after_days_of_idleness_does_not_replay_them(held_for_ns):
    rig, how = Rig(), recipe(40 * MS)
    rig.command(Keep(rig.next_herald(rig.order(2, how)).halves, rig.link_now + held_for_ns))
    rig.now += 100 * HOUR + MS
    began = time.process_time()
    assert len(rig.next_herald(rig.arm(rig.grant(2, how))).halves) == 2
    assert time.process_time() - began < 1


def test_a_late_simulator_keeps_true_attempt_times_and_records_how_late_it_was():
    rig = Rig()
    rig.order(1)
    due = rig.wake_at
    rig.oversleep(300 * MS)
    (born,) = rig.records(Born)
    assert born.t < due
    assert born.late_ns == rig.now - due


@pytest.mark.parametrize("late_ns", [100 * US, 30 * MS, 60 * SECOND])
def test_a_command_takes_effect_when_it_arrived_however_late_it_is_read(late_ns):
    rig = Rig()
    halves = rig.next_herald(rig.order(2, recipe(20 * MS))).halves
    rig.run(10 * US)
    arrived_at, keep = rig.now, rig.datagram_of(Keep(halves, rig.link_now + HOUR))
    rig.now += late_ns
    rig.midpoint.datagram_received(keep, rig.now, arrived_at)
    rig.run(20 * MS)
    assert rig.occupied() == (2, 0)


def test_a_herald_is_not_worked_out_ahead_across_a_reset_that_a_keep_could_still_prevent():
    rig = Rig(qubits=1, emitters=1, km=0, success_prob=1)
    (half,) = rig.next_herald(rig.order(1, recipe(20 * MS))).halves
    assert rig.midpoint.ahead_from == NEVER
    rig.order(1, recipe(20 * MS))
    assert rig.midpoint.ahead_from == half + 20 * MS + rig.now - rig.link_now < rig.wake_at


def test_the_bounds_on_the_links_clock_do_not_trust_the_time_of_arrival():
    rig = Rig()
    rig.run(SECOND)
    device, sent = rig.channels["device", LEAD], []
    device.probe()
    device.transmit(rig.now, sent)
    rig.midpoint.datagram_received(sent[-1][1], rig.now, rig.now - 500 * MS)
    rig.exchange(wake=True)
    assert rig.link_now <= device.clock.at_most(rig.now) < rig.link_now + US


@pytest.mark.parametrize(("success_prob", "most"), [(1e-3, 550), (1, 17 * MAX_BATCH)])
def test_a_long_pause_is_dark_and_brings_no_flood(success_prob, most):
    rig = Rig(success_prob=success_prob)
    rig.measure(stream(1))
    rig.oversleep(600 * SECOND)
    burst = sum(len(batch.seqs) for batch in rig.records(MeasuredBatch))
    assert 300 < burst <= most
    rig.run(200 * MS)
    seqs = [seq for batch in rig.records(MeasuredBatch) for seq in batch.seqs]
    assert seqs == list(range(1, len(seqs) + 1))
    assert len(seqs) > burst
