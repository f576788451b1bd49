"""The simulator wakes only to send, at exactly the right time, and that never shows."""

from random import Random

import pytest

from entlink.audit.records import Born, HalvesEnded, MeasuredBatch
from entlink.model.physics import X, Z
from entlink.model.time import MS, NEVER, SECOND, US
from entlink.wire.device_messages import Outcomes, Release
from entlink.wire.station_messages import MAX_BATCH, Measured
from tests.support.midpoint import ENDS, MANY, Rig, stream


def play(seed, let_time_pass, cutoffs):
    """Random plans, releases and darkness. No input depends on when a herald arrives."""
    random = Random(seed)
    rig = Rig(
        seed=seed,
        qubits=random.randint(2, 12),
        success_prob=random.choice([1e-3, 1e-2, 0.3]),
        km=random.choice([0, 20, 300]),
    )
    keep_until = 0
    for _ in range(30):
        action = random.random()
        if action < 0.5:
            counts = {n: len(rig.seqs(n)) for n in random.sample(range(4), random.randint(0, 3))}
            streams = [
                stream(
                    number,
                    until=count + random.choice([3, 40, MANY]),
                    first_until=count + random.choice([-5, 2, 20]),
                    weight=random.randint(1, 5),
                    batch_ns=random.choice([MS, 7 * MS, SECOND]),
                )
                for number, count in counts.items()
            ]
            keep_until += random.randint(0, 5)
            for_ns = random.choice([10 * MS, SECOND])
            terms = {"keep_until": keep_until, "for_ns": for_ns}
            if cutoffs:
                streams = random.choice([streams, [], []])
                terms["cutoff_ns"] = random.choice([0, 50 * US, MS, 5 * MS, 5 * MS, SECOND])
                terms["gather"] = random.random() < 0.5
            plan = rig.measure(*streams, bases=[(Z, X)] * 2, **terms)
            within_ns = random.choice([0, 3 * MS, NEVER])
            rig.arm(plan, report_at=keep_until - random.randint(0, 3), report_within_ns=within_ns)
        elif action < 0.9:
            halves = [born.t - rig.now + rig.link_now for born in rig.records(Born)]
            rig.command(Release(halves, True), random.choice([ENDS, ENDS, [0], [1]]))
        else:
            rig.midpoint.set_dark(random.random() < 0.4, rig.now)
            rig.exchange()
        let_time_pass(rig, random.randint(0, 20 * MS))
    return rig


def oversleep(rig, duration_ns):
    rig.now += duration_ns
    rig.exchange()


@pytest.mark.parametrize("seed", range(25))
@pytest.mark.parametrize("cutoffs", [False, True])
def test_extra_wake_ups_change_nothing_and_late_ones_only_delay_the_messages(seed, cutoffs):
    punctual = play(seed, Rig.run, cutoffs)
    restless = play(seed, lambda rig, duration_ns: rig.run(duration_ns, poll_ns=370 * US), cutoffs)
    late = play(seed, oversleep, cutoffs)
    assert punctual.records(Born) or punctual.records(MeasuredBatch)
    assert restless.received == punctual.received
    assert [(b.t, b.seq, b.bell) for b in late.records(Born)] == [
        (b.t, b.seq, b.bell) for b in punctual.records(Born)
    ]
    assert late.messages(Measured) == punctual.messages(Measured)
    assert late.messages(Outcomes) == punctual.messages(Outcomes)


def test_a_set_of_stored_pairs_costs_one_wake_up():
    rig = Rig()
    rig.run(SECOND)
    rig.wake_ups = 0
    assert len(rig.fill(8)) == 8
    assert rig.wake_ups == 1


def test_a_stream_costs_one_wake_up_a_batch():
    rig = Rig(success_prob=0.05)
    rig.measure(stream(1, batch_ns=20 * MS), stream(2, weight=3, batch_ns=70 * MS))
    rig.wake_ups = 0
    rig.run(SECOND)
    assert len(rig.readings()) > 15_000
    assert rig.wake_ups <= len(rig.messages(Measured)) + 2


def test_a_late_simulator_keeps_true_attempt_times_and_records_how_late_it_was():
    rig = Rig()
    rig.arm(rig.plan(1))
    due = rig.wake_at
    oversleep(rig, 300 * MS)
    (born,) = rig.records(Born)
    assert born.t < due
    assert born.late_ns == rig.now - due


def test_a_command_takes_effect_when_it_arrived_but_the_clock_bounds_do_not_trust_that():
    rig = Rig()
    (herald,) = rig.fill(1)
    rig.run(MS)
    device, sent = rig.channels["device", 0], []
    device.send(Release([herald.at], True))
    device.transmit(rig.now, sent)
    rig.now += 100 * US
    rig.midpoint.datagram_received(sent[0][1], rig.now, waited_ns=80 * US)
    rig.exchange()
    assert rig.records(HalvesEnded)[-1].t == rig.now - 80 * US

    rig.run(MS)
    device.probe()
    device.transmit(rig.now, sent)
    rig.midpoint.datagram_received(sent[-1][1], rig.now, waited_ns=500 * US)  # a clock jumped
    rig.exchange()
    assert device.clock.at_most(rig.now) >= rig.link_now


@pytest.mark.parametrize(("success_prob", "most"), [(1e-3, 550), (1, 17 * MAX_BATCH)])
def test_a_long_pause_is_dark_and_brings_no_flood(success_prob, most):
    rig = Rig(success_prob=success_prob)
    rig.measure(stream(1))
    oversleep(rig, 600 * SECOND)
    burst = sum(len(batch.seqs) for batch in rig.records(MeasuredBatch))
    assert 300 < burst <= most
    rig.run(200 * MS)
    assert len(rig.seqs(1)) > burst
    assert rig.seqs(1) == list(range(1, len(rig.seqs(1)) + 1))
