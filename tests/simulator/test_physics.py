"""The simulator against closed forms. Each tolerance is about four standard deviations."""

import math
from itertools import pairwise, product
from random import Random
from statistics import correlation, fmean, pstdev

import numpy as np
import pytest
from msgspec.structs import replace

from entlink.audit.records import Attempted, Born, HalvesEnded, MeasuredBatch
from entlink.model.names import pair_prefix
from entlink.model.physics import Basis, Bell, X, Y, Z
from entlink.model.time import MS, SECOND, US
from entlink.wire.device_messages import Begin, Measure, Release, Rotate, SetBases
from entlink.wire.station_messages import Measured, Stored
from tests.support.midpoint import ENDS, FOLLOWER, LEAD, MANY, Rig, stream

PAULI = {
    "x": np.array([[0, 1], [1, 0]]),
    "y": np.array([[0, -1j], [1j, 0]]),
    "z": np.array([[1, 0], [0, -1]]),
}
KETS = {
    Bell.PHI_PLUS: [1, 0, 0, 1],
    Bell.PHI_MINUS: [1, 0, 0, -1],
    Bell.PSI_PLUS: [0, 1, 1, 0],
    Bell.PSI_MINUS: [0, 1, -1, 0],
}


def expected_product(bell, fidelity, bases, rotations=((), ())):
    """The mean product of the two ±1 outcomes, from the density matrix."""
    pure = np.outer(KETS[bell], KETS[bell]) / 2
    state = fidelity * pure + (1 - fidelity) * (np.eye(4) - pure) / 3
    observables = []
    for basis, turns in zip(bases, rotations, strict=True):
        ket = np.array([np.cos(basis.theta / 2), np.exp(1j * basis.phi) * np.sin(basis.theta / 2)])
        gate = np.eye(2)
        for axis, angle in turns:
            gate = (np.cos(angle / 2) * np.eye(2) - 1j * np.sin(angle / 2) * PAULI[axis]) @ gate
        observables.append(gate.conj().T @ (2 * np.outer(ket, ket.conj()) - np.eye(2)) @ gate)
    return np.trace(state @ np.kron(*observables)).real


def assert_mean(signs, expected):
    assert len(signs) > 300
    assert fmean(signs) == pytest.approx(
        expected, abs=4 * math.sqrt((1 - expected**2) / len(signs))
    )


def sign(*bits):
    return -1 if sum(bits) % 2 else 1


def test_an_emitter_at_the_briefs_figures_makes_ten_pairs_a_second():
    rig = Rig(emitters=1, attempt_hz=100_000, success_prob=1e-4)
    rig.measure(stream(1, batch_ns=5 * SECOND))
    rig.run(1000 * SECOND)
    assert len(rig.seqs(1)) == pytest.approx(10_000, abs=450)


@pytest.mark.parametrize(
    ("emitters", "held", "attempting"),
    [(4, (0, 0), 4), (4, (3, 1), 4), (4, (6, 0), 2), (8, (1, 5), 3), (8, (0, 8), 0)],
)
def test_the_rate_follows_the_free_qubits_at_the_fuller_end(emitters, held, attempting):
    rig = Rig(qubits=8, emitters=emitters, success_prob=0.05)
    halves = [herald.at for herald in rig.fill(8)]
    for end in ENDS:
        rig.command(Release(halves[held[end] :], True), [end])
    assert rig.midpoint.occupied() == held
    rig.measure(stream(1), for_ns=SECOND)
    rig.run(2 * SECOND)
    expected = 5000 * attempting
    assert len(rig.seqs(1)) == pytest.approx(expected, abs=4 * math.sqrt(expected))


def test_frequent_changes_of_rate_do_not_bias_it():
    rig = Rig(success_prob=0.005)
    rig.measure(stream(1))
    for _ in range(2000):
        for dark in (False, True):
            rig.midpoint.set_dark(dark, rig.now)
            rig.exchange()
            rig.run(500 * US)
    rig.run(SECOND)
    assert len(rig.seqs(1)) == pytest.approx(2000, abs=180)


def test_each_stored_pair_takes_an_emitter_away_and_gaps_are_exponential():
    rig = Rig(qubits=2000, emitters=2000, success_prob=1e-4)
    times = [rig.link_now] + [herald.at for herald in rig.fill(2000)]
    gaps = [(b - a) / SECOND * 10 * (2000 - i) for i, (a, b) in enumerate(pairwise(times))]
    assert fmean(gaps) == pytest.approx(1, abs=0.09)
    assert pstdev(gaps) == pytest.approx(1, abs=0.13)


def test_attempt_times_stay_distinct_at_any_rate():
    rig = Rig(qubits=500, emitters=500, attempt_hz=1e9, success_prob=1)
    times = [herald.at for herald in rig.fill(500)]
    assert times == sorted(set(times))


def test_no_herald_leaves_before_light_has_crossed_the_fibre():
    rig = Rig(km=100)
    rig.measure(stream(1, until=5, batch_ns=0), keep_until=5)
    rig.run(SECOND, poll_ns=100 * US)
    waits = [
        at - rig.now + rig.link_now - (m.first_at if isinstance(m, Measured) else m.heralds[0].at)
        for at, *_, m in rig.received
        if isinstance(m, Stored | Measured)
    ]
    assert waits == [pytest.approx(100e3 * 1.468 / 299_792_458 * SECOND, rel=1e-3)] * 10


def measured_rows(bases, fidelity, pairs=80_000):
    rig = Rig(success_prob=0.5, fidelity=fidelity)
    rig.measure(stream(1, until=pairs), bases=bases)
    rig.run(SECOND)
    assert len(rig.seqs(1)) == pairs
    return rig.readings()


def test_the_error_rate_is_two_thirds_of_the_infidelity_and_labels_and_bits_are_fair():
    rows = measured_rows(((Z, X), (Z, X)), fidelity=0.91)
    flips = {0: lambda bell: bell >> 1, 1: lambda bell: bell & 1}
    assert_mean([sign(x, y, flips[i](bell)) for bell, i, x, j, y in rows if i == j], 1 - 2 * 0.06)
    assert_mean([sign(x, y) for _, i, x, j, y in rows if i != j], 0)
    for column in (2, 4):
        assert_mean([sign(row[column]) for row in rows], 0)
    for bell in Bell:
        assert_mean([1 if row[0] == bell else -1 for row in rows], -0.5)


def test_the_chsh_value_is_what_the_fidelity_predicts():
    diagonals = (Basis(math.pi / 4), Basis(-math.pi / 4))
    rows = [row for row in measured_rows(((Z, X), diagonals), 0.95) if row[0] == Bell.PHI_PLUS]
    value = sum(
        sign(i * j) * fmean(sign(x, y) for _, a, x, b, y in rows if (a, b) == (i, j))
        for i, j in product((0, 1), repeat=2)
    )
    assert value == pytest.approx(2 * math.sqrt(2) * (4 * 0.95 - 1) / 3, abs=0.085)


def test_streams_match_the_density_matrix_in_any_weighted_bases():
    bases = ((Y, Basis(1.1, 2.3, weight=3)), (Y, Basis(2.0, -0.7)))
    rows = measured_rows(bases, 0.9)
    assert_mean([sign(row[1]) for row in rows], -0.5)
    for bell, i, j in product(Bell, (0, 1), (0, 1)):
        signs = [sign(x, y) for label, a, x, b, y in rows if (label, a, b) == (bell, i, j)]
        assert_mean(signs, expected_product(bell, 0.9, (bases[0][i], bases[1][j])))


def big_memory(seed=1, **hardware):
    """4,000 pairs, all made within microseconds."""
    rig = Rig(seed=seed, qubits=4000, emitters=4000, attempt_hz=1e6, success_prob=1, **hardware)
    return rig, rig.fill(4000)


def measure_all(rig, end, heralds, basis=Z):
    return rig.operate(end, [Measure(herald.at, basis) for herald in heralds])


def z_agreement(heralds, bits_a, bits_b):
    return [sign(h.bell >> 1, a, b) for h, a, b in zip(heralds, bits_a, bits_b, strict=True)]


@pytest.mark.parametrize("seed", range(4))
def test_stored_halves_match_the_density_matrix_after_any_rotations_in_any_order(seed):
    random = Random(seed)
    rig, heralds = big_memory(seed, fidelity=0.98, decay_ms=1e9)
    bases = [Basis(random.uniform(0, 3), random.uniform(0, 6)) for _ in ENDS]
    turns = [[(axis, random.uniform(-3, 3)) for axis in random.sample("xyz", 3)] for _ in ENDS]
    bits = {}
    for end in ENDS if seed % 2 else reversed(ENDS):
        rig.operate(end, [Rotate(h.at, *turn) for h in heralds for turn in turns[end]])
        bits[end] = measure_all(rig, end, heralds, bases[end])
        assert_mean([sign(bit) for bit in bits[end]], 0)
    for bell in Bell:
        signs = [sign(bits[0][n], bits[1][n]) for n, h in enumerate(heralds) if h.bell == bell]
        assert_mean(signs, expected_product(bell, 0.98, bases, turns))
    assert rig.midpoint.occupied() == (0, 0)


@pytest.mark.parametrize(
    ("decay_ms", "first_ms", "second_ms"), [(100, 0, 0), (100, 60, 60), (100, 0, 60), (10, 2, 12)]
)
def test_each_half_causes_half_of_the_decay_while_it_is_stored(decay_ms, first_ms, second_ms):
    rig, heralds = big_memory(fidelity=0.97, decay_ms=decay_ms, km=0)
    rig.run(first_ms * MS)
    first = measure_all(rig, FOLLOWER, heralds)
    rig.run((second_ms - first_ms) * MS)
    second = measure_all(rig, LEAD, heralds)
    fidelity = 0.25 + 0.72 * math.exp(-(first_ms + second_ms) / 2 / decay_ms)
    assert_mean(z_agreement(heralds, first, second), (4 * fidelity - 1) / 3)


def test_a_half_whose_partner_was_reset_is_noise_and_the_truth_says_who_did_it():
    rig, heralds = big_memory()
    rig.command(Begin(rig.nonce, [heralds[0].at]), [FOLLOWER])
    assert rig.midpoint.occupied() == (4000, 1)
    assert measure_all(rig, FOLLOWER, heralds[1:3]) == [None, None]
    assert_mean(z_agreement(heralds, measure_all(rig, LEAD, heralds), [0] * 4000), 0)
    reset, *measured = rig.records(HalvesEnded)
    assert (reset.node, reset.by_application, len(reset.born)) == ("b", False, 3999)
    assert {(record.node, record.by_application) for record in measured} == {("a", True)}


def gaps(rig):
    return [b.at - a.at for a, b in pairwise(rig.fill(2000))]


def test_a_seed_repeats_but_links_seeds_and_restarts_are_independent():
    reference = gaps(restarted := Rig(qubits=2000))
    assert gaps(Rig(qubits=2000)) == reference
    restarted.start()
    restarted.new_epoch()
    for rig in (restarted, Rig(qubits=2000, seed=2), Rig(qubits=2000, ends=("a", "c"))):
        assert abs(correlation(gaps(rig), reference)) < 0.09


def test_the_truth_names_pairs_as_heralded_and_times_them_on_the_hosts_clock():
    rig = Rig()
    rig.measure(stream(1, until=20, batch_ns=SECOND), keep_until=2, bases=((Z, X), (Z, X, Y)))
    rig.run(SECOND)
    prefix, offset = pair_prefix("a:b", rig.epoch, rig.nonce), rig.now - rig.link_now
    births = [replace(born, so_far=None) for born in rig.records(Born)]
    assert births == [Born(h.at + offset, prefix, h.seq, h.bell) for h in rig.heralds()]
    (batch,), (herald,) = rig.records(MeasuredBatch), rig.messages(Measured)
    assert (batch.t, batch.prefix, batch.seqs) == (herald.first_at + offset, prefix, herald.seqs)
    columns = (batch.bells, batch.bases_a, batch.bits_a, batch.bases_b, batch.bits_b)
    assert list(zip(*columns, strict=True)) == rig.readings()


def test_the_truth_expects_successes_only_of_attempts_that_were_made():
    rig = Rig()
    rig.run(SECOND)
    rig.fill(2)
    rig.run(SECOND)
    rig.measure(stream(1), for_ns=10 * SECOND)
    rig.run(20 * SECOND)
    assert [born.so_far[1] for born in rig.records(Born)] == [1, 2]
    expected, successes = rig.records(Attempted)[-1].so_far
    assert successes == 2 + len(rig.seqs(1)) > 1000
    assert abs(successes - expected) < 4 * math.sqrt(expected)


@pytest.mark.parametrize(
    "bases",
    [
        (Basis(math.nan),),
        (Basis(0, math.inf),),
        (Basis(weight=0),),
        (Basis(weight=-1), Z),
        (Z,) * 17,
    ],
)
def test_unusable_bases_are_logged_and_measure_nothing(bases, caplog):
    rig = Rig()
    rig.measure(stream(1))
    rig.command(SetBases(1, bases), [LEAD])
    rig.run(SECOND)
    assert rig.seqs(1) == []
    assert "ignores the bases of stream 1" in caplog.text


def test_an_action_with_a_senseless_angle_does_nothing():
    rig = Rig()
    half = rig.fill(1)[0].at
    actions = [Rotate(half, "x", math.inf), Measure(half, Basis(math.nan))]
    assert rig.operate(LEAD, actions) == [None, None]
    assert rig.midpoint.occupied() == (1, 1)


def test_a_stale_command_cannot_hit_a_qubits_next_occupant():
    rig = Rig(qubits=1)
    old = rig.fill(1)[0].at
    rig.command(Release([old], False))
    rig.arm(rig.plan(MANY))
    rig.run(SECOND)
    rig.command(Release([old, old], False))
    assert rig.operate(LEAD, [Rotate(old, "x", 1), Measure(old, Z)]) == [None, None]
    assert rig.midpoint.occupied() == (1, 1)
    assert len(rig.records(HalvesEnded)) == 2
