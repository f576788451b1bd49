"""The Φ+ frame, against state vectors."""

import math
import random

import numpy as np
import pytest

from entlink import Basis, Bell, InvalidRequest, MeasuredBlock, X, Y, Z
from entlink.client.frame import CORRECTION, corrected_basis, outcome_flips

STATES = {
    Bell.PHI_PLUS: [1, 0, 0, 1],
    Bell.PHI_MINUS: [1, 0, 0, -1],
    Bell.PSI_PLUS: [0, 1, 1, 0],
    Bell.PSI_MINUS: [0, 1, -1, 0],
}
PAULI = {"x": [[0, 1], [1, 0]], "y": [[0, -1j], [1j, 0]], "z": [[1, 0], [0, -1]]}


def correlation(bell, here, there):
    def observable(b):
        sin = math.sin(b.theta)
        axis = sin * math.cos(b.phi), sin * math.sin(b.phi), math.cos(b.theta)
        return np.tensordot(axis, list(PAULI.values()), 1)

    state = np.array(STATES[bell])
    return (state @ np.kron(observable(here), observable(there)) @ state).real / 2


def any_bases(seed):
    rng = random.Random(seed)
    return [Basis(rng.uniform(0, math.pi), rng.uniform(-math.pi, math.pi)) for _ in range(6)]


@pytest.mark.parametrize("bell", CORRECTION)
def test_each_correction_gives_phi_plus(bell):
    corrected = np.kron(PAULI[CORRECTION[bell]], np.eye(2)) @ STATES[bell]
    assert abs(corrected @ STATES[Bell.PHI_PLUS]) == pytest.approx(2)


@pytest.mark.parametrize("bell", Bell)
def test_a_corrected_basis_gives_the_correlations_of_phi_plus_at_any_angle(bell):
    for here, there in zip(any_bases(1), any_bases(2), strict=True):
        wanted = correlation(Bell.PHI_PLUS, here, there)
        assert correlation(bell, corrected_basis(here, bell), there) == pytest.approx(wanted)


@pytest.mark.parametrize("bell", Bell)
@pytest.mark.parametrize("here", [X, Y, Z, Basis(math.pi), Basis(-math.pi / 2, weight=3)])
def test_flipping_outcomes_along_an_axis_suits_any_basis_at_the_other_end(bell, here):
    sign = 1 - 2 * outcome_flips(here)[bell]
    for there in any_bases(3):
        wanted = correlation(Bell.PHI_PLUS, here, there)
        assert sign * correlation(bell, here, there) == pytest.approx(wanted)


def block(basis_set, *, at_requester=True):
    head = "a/alice/1", 7, "p/", [1, 2, 3, 4], [0, 1, 2, 3], 0, False, at_requester
    return MeasuredBlock(*head, basis_set, [0, 0, 0, 0], [0, 0, 0, 1])


def test_only_the_requester_corrects_and_only_along_an_axis():
    tilted = (Basis(math.pi / 4),)
    assert block(tilted, at_requester=False).phi_plus_outcomes() == [0, 0, 0, 1]
    with pytest.raises(InvalidRequest, match="along X, Y or Z"):
        block(tilted).phi_plus_outcomes()


def test_a_numpy_block_keeps_the_raw_label():
    rows = block((Z,)).to_numpy(phi_plus=True)
    assert rows.tolist() == [(7, 1, 0, 0, 0), (8, 2, 1, 0, 0), (9, 3, 2, 0, 1), (10, 4, 3, 0, 0)]
    assert block((Z,)).to_numpy()["outcome"].tolist() == [0, 0, 0, 1]
