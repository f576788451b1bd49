"""The simulator against closed forms. Each tolerance is about four standard deviations."""

import math
from itertools import pairwise, product
from random import Random
from statistics import correlation, fmean, pstdev

import numpy as np
import pytest

from entlink.hardware.device import Keep, Measure, Release, Rotate, Rule
from entlink.lab.audit.records import Attempted, Born, HalvesEnded, MeasuredBatch
from entlink.model.names import measuring_nonce, pair_prefix
from entlink.model.physics import Basis, Bell, X, Y, Z
from entlink.model.time import MS, NEVER, SECOND, US
from entlink.wire.station_messages import BatchMeasured, Herald
from tests.support.midpoint import ENDS, FOLLOWER, LEAD, Rig, recipe, stream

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


def measured_in(rig, duration_ns):
    rig.measure(stream(1, batch_ns=SECOND))
    rig.run(duration_ns)
    rig.command(Rule())
    rig.run(2 * SECOND)
    return rig.count(1)


def test_an_emitter_of_100_khz_and_one_chance_in_10_000_makes_ten_pairs_a_second():
    rig = Rig(emitters=1, attempt_hz=100_000, success_prob=1e-4)
    assert measured_in(rig, 1000 * SECOND) == pytest.approx(10_000, abs=400)


@pytest.mark.parametrize(
    ("emitters", "held", "attempting"),
    [(4, (0, 0), 4), (4, (3, 1), 4), (4, (6, 0), 2), (8, (1, 5), 3), (8, (0, 8), 0)],
)
def test_the_rate_follows_the_free_qubits_at_the_fuller_end(emitters, held, attempting):
    rig = Rig(qubits=8, emitters=emitters, success_prob=0.05)
    halves = rig.fill(8).halves
    for end in ENDS:
        rig.command(Release(halves[held[end] :], True), [end])
    assert rig.occupied() == held
    expected = 5000 * attempting
    assert measured_in(rig, SECOND) == pytest.approx(expected, abs=4 * math.sqrt(expected))


def test_a_timer_that_runs_out_raises_the_rate_at_its_time():
    rig = Rig(qubits=8, emitters=8, success_prob=0.05)
    halves = rig.fill(8).halves
    rig.command(Keep(halves[:6], rig.link_now + 250 * MS), [LEAD])
    rig.command(Keep(halves[4:], rig.link_now + 500 * MS), [FOLLOWER])
    assert measured_in(rig, SECOND) == pytest.approx(4 * 2500, abs=400)


@pytest.mark.parametrize("brightness", [0, 0.3])
def test_a_dim_link_makes_that_part_of_its_pairs(brightness):
    rig = Rig(success_prob=0.05)
    rig.impair(brightness=brightness)
    expected = 20_000 * brightness
    assert measured_in(rig, SECOND) == pytest.approx(expected, abs=4 * math.sqrt(expected))


def test_frequent_changes_of_rate_do_not_bias_it():
    rig = Rig(success_prob=0.005)
    rig.measure(stream(1))
    for _ in range(2000):
        for lit in (True, False):
            rig.impair(lit=lit)
            rig.run(500 * US)
    rig.run(SECOND)
    assert rig.count(1) == pytest.approx(2000, abs=180)


def test_each_stored_pair_takes_an_emitter_away_and_gaps_are_exponential():
    rig = Rig(qubits=2000, emitters=2000, success_prob=1e-4)
    times = [rig.link_now, *rig.fill(2000).halves]
    gaps = [(b - a) / SECOND * 10 * (2000 - i) for i, (a, b) in enumerate(pairwise(times))]
    assert fmean(gaps) == pytest.approx(1, abs=0.09)
    assert pstdev(gaps) == pytest.approx(1, abs=0.13)


def test_attempt_times_stay_distinct_at_any_rate():
    times = Rig(qubits=500, emitters=500, attempt_hz=1e12, success_prob=1).fill(500).halves
    assert min(b - a for a, b in pairwise(times)) >= 2


def test_no_herald_leaves_before_light_has_crossed_the_fibre():
    rig = Rig(km=100)
    rig.measure(stream(1, until=5, batch_ns=0))
    rig.run(SECOND, poll_ns=100 * US)
    rig.order(5, recipe(batch=1))
    rig.run(SECOND, poll_ns=100 * US)
    waits = [
        at - (m.first_at if isinstance(m, BatchMeasured) else m.halves[0])
        for at, _, end, m in rig.received
        if isinstance(m, Herald | BatchMeasured) and end == LEAD
    ]
    assert waits == [pytest.approx(100e3 * 1.468 / 299_792_458 * SECOND, rel=1e-3)] * 10


def measured_rows(bases, fidelity, pairs=80_000):
    rig = Rig(success_prob=0.5, fidelity=fidelity)
    rig.measure(stream(1, until=pairs), bases=bases)
    rig.run(SECOND)
    assert rig.count(1) == pairs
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


def measure_all(rig, end, halves, basis=Z, corrections=None):
    return rig.operate(end, [Measure(half, basis) for half in halves], corrections=corrections)


def z_agreement(bells, bits_a, bits_b):
    return [sign(bell >> 1, a, b) for bell, a, b in zip(bells, bits_a, bits_b, strict=True)]


@pytest.mark.parametrize("seed", range(4))
def test_stored_halves_match_the_density_matrix_after_any_rotations_in_any_order(seed):
    random = Random(seed)
    rig, herald = big_memory(seed, fidelity=0.98, decay_ms=1e9)
    bases = [Basis(random.uniform(0, 3), random.uniform(0, 6)) for _ in ENDS]
    turns = [[(axis, random.uniform(-3, 3)) for axis in random.sample("xyz", 3)] for _ in ENDS]
    bits = {}
    for end in ENDS if seed % 2 else reversed(ENDS):
        rig.operate(end, [Rotate(half, *turn) for half in herald.halves for turn in turns[end]])
        bits[end] = measure_all(rig, end, herald.halves, bases[end])
        assert_mean([sign(bit) for bit in bits[end]], 0)
    for bell in Bell:
        signs = [sign(bits[0][n], bits[1][n]) for n, b in enumerate(herald.bells) if b == bell]
        assert_mean([1 if label == bell else -1 for label in herald.bells], -0.5)
        assert_mean(signs, expected_product(bell, 0.98, bases, turns))
    assert rig.occupied() == (0, 0)


@pytest.mark.parametrize("granted", Bell)
@pytest.mark.parametrize("follower_first", [False, True])
def test_a_correction_gives_the_granted_label_whichever_end_acts_first(granted, follower_first):
    rig, herald = big_memory(fidelity=0.98, decay_ms=1e9)
    bases, turns = (Basis(0.9, 0.5), Basis(1.1, 1.2)), ([("y", 0.3)], [])
    corrections = {h: bell ^ granted for h, bell in zip(herald.halves, herald.bells, strict=True)}
    theirs = follower_first and measure_all(rig, FOLLOWER, herald.halves, bases[1])
    rig.operate(LEAD, [Rotate(h, *turns[0][0]) for h in herald.halves], corrections=corrections)
    ours = measure_all(rig, LEAD, herald.halves, bases[0])
    theirs = theirs or measure_all(rig, FOLLOWER, herald.halves, bases[1])
    assert_mean([*map(sign, ours, theirs)], expected_product(granted, 0.98, bases, turns))


@pytest.mark.parametrize(
    ("decay_ms", "first_ms", "second_ms"), [(100, 0, 0), (100, 60, 60), (100, 0, 60), (10, 2, 12)]
)
def test_each_half_causes_half_of_the_decay_while_it_is_stored(decay_ms, first_ms, second_ms):
    rig, herald = big_memory(fidelity=0.97, decay_ms=decay_ms, km=0)
    rig.run(first_ms * MS)
    first = measure_all(rig, FOLLOWER, herald.halves)
    rig.run((second_ms - first_ms) * MS)
    second = measure_all(rig, LEAD, herald.halves)
    fidelity = 0.25 + 0.72 * math.exp(-(first_ms + second_ms) / 2 / decay_ms)
    assert_mean(z_agreement(herald.bells, first, second), (4 * fidelity - 1) / 3)


def test_a_half_whose_partner_was_reset_is_noise_and_the_truth_says_who_did_it():
    rig, herald = big_memory()
    rig.begin(herald.halves[:1], ends=[FOLLOWER])
    rig.run(US)
    assert rig.occupied() == (4000, 1)
    assert measure_all(rig, FOLLOWER, herald.halves[1:3]) == [None, None]
    assert_mean(z_agreement(herald.bells, measure_all(rig, LEAD, herald.halves), [0] * 4000), 0)
    reset, *measured = rig.records(HalvesEnded)
    assert (reset.node, reset.by_application, len(reset.born)) == ("b", False, 3999)
    assert {(record.node, record.by_application) for record in measured} == {("a", True)}


def test_noise_spoils_the_pairs_made_in_its_time_and_the_truth_has_their_fidelity():
    rig = Rig(qubits=4000, emitters=4, success_prob=1e-2, fidelity=0.97, decay_ms=1e9)
    arm = rig.order(4000)
    for loss in (0, 0.17, 0.9, 0):
        rig.impair(fidelity_loss=loss)
        rig.run(240 * MS)
    herald = rig.next_herald(arm)
    signs = z_agreement(herald.bells, *(measure_all(rig, end, herald.halves) for end in ENDS))
    births = rig.records(Born)
    for spell, fidelity in enumerate((None, 0.97 - 0.17, 0.25, None)):
        made = [n for n, born in enumerate(births) if (born.t - SECOND) // (240 * MS) == spell]
        assert {births[n].fidelity for n in made} == {fidelity}
        assert_mean([signs[n] for n in made], (4 * (fidelity or 0.97) - 1) / 3)


def test_noise_spoils_the_measured_pairs_of_its_time():
    rig = Rig(success_prob=0.05, fidelity=0.97)
    rig.measure(stream(1, batch_ns=NEVER))
    for loss in (0.17, 0, 0.17):
        rig.run(90 * MS)
        rig.impair(fidelity_loss=loss)
    rig.run(MS)
    batches = rig.records(MeasuredBatch)
    assert [batch.fidelity for batch in batches] == [None, 0.97 - 0.17, None]
    for batch in batches:
        signs = z_agreement(batch.bells, batch.bits_a, batch.bits_b)
        assert_mean(signs, (4 * (batch.fidelity or 0.97) - 1) / 3)


def gaps(rig):
    return [b - a for a, b in pairwise(rig.fill(2000).halves)]


def test_a_seed_repeats_but_links_seeds_and_restarts_are_independent():
    reference = gaps(restarted := Rig(qubits=2000))
    assert gaps(Rig(qubits=2000)) == reference
    restarted.start()
    restarted.new_epoch()
    for rig in (restarted, Rig(qubits=2000, seed=2), Rig(qubits=2000, ends=("a", "c"))):
        assert abs(correlation(gaps(rig), reference)) < 0.09


def test_the_truth_names_pairs_as_granted_and_times_them_on_the_hosts_clock():
    rig = Rig()
    herald, offset = rig.fill(3), rig.now - rig.link_now
    assert rig.records(Born) == [
        Born(at + offset, pair_prefix("a:b", rig.epoch, rig.nonce), n + 1, n, 0, rig.link_now - at)
        for n, at in enumerate(herald.halves)
    ]
    rig.measure(stream(1, until=20, batch_ns=SECOND), bases=((Z, X), (Z, X, Y)))
    rig.run(SECOND)
    (batch,), (herald,) = rig.records(MeasuredBatch), rig.messages(BatchMeasured)
    assert batch.prefix == pair_prefix("a:b", rig.epoch, measuring_nonce(rig.nonce))
    assert (batch.t, batch.seqs) == (herald.first_at + offset, [*range(1, 21)])
    columns = (batch.bells, batch.bases_a, batch.bits_a, batch.bases_b, batch.bits_b)
    assert list(zip(*columns, strict=True)) == rig.readings()


@pytest.mark.parametrize("brightness", [1, 0.5])
def test_the_truth_expects_successes_only_of_attempts_that_were_made(brightness):
    rig = Rig(qubits=1, emitters=1, success_prob=1e-2)
    rig.impair(brightness=brightness)
    for _ in range(600):
        herald = rig.next_herald(rig.order(1, recipe(50 * MS)))
        rig.command(Rule(49 * MS))
        rig.run(40 * MS)
        rig.command(Release(herald.halves, True))
    expected, successes = rig.records(Attempted)[-1].so_far
    assert successes == 600
    assert expected == pytest.approx(600, abs=100)
