"""What applications measure on their stored pairs, directly or in a program."""

import pytest
from msgspec import structs

from entlink.lab.audit import records as r
from entlink.lab.audit.evidence.links import MS, SECOND
from entlink.lab.audit.evidence.truth import pair_id
from tests.support.histories import LINK, PREFIX


def read_a_pair(run, t=SECOND, basis="z", *, is_wrong=False, gates=0):
    name, born = run.sensing_order(t), run.find(r.Born)
    parity = (born.bell >> 1 if basis == "z" else born.bell & 1) ^ is_wrong
    for node, bit in ("a", 0), ("b", parity):
        about = t + 56 * MS, node, "x", name
        run.history.append(r.Read(*about, pair_id(PREFIX, born.seq), basis, bit, gates))
        run.truth += [r.HalfMeasured(t + 55 * MS, "a:b", node, born.t, bit)] * (not gates)


def test_an_outcome_must_be_the_true_one(run):
    read_a_pair(run)
    assert run.found() == set()
    run.change(r.HalfMeasured, "a", bit=1)
    assert run.found() == {"wrong_measurement"}


@pytest.mark.parametrize(
    "spoil",
    [
        pytest.param(lambda run: run.change(r.HalvesEnded, "a", by_application=False), id="reset"),
        pytest.param(lambda run: run.drop(r.HalvesEnded, "a"), id="still in its memory"),
        pytest.param(lambda run: run.history.append(run.find(r.Read)), id="measured before"),
    ],
)
def test_a_program_gets_no_outcome_of_a_half_that_it_cannot_have(run, spoil):
    read_a_pair(run, gates=9)
    assert run.found() == set()
    spoil(run)
    assert run.found() == {"wrong_measurement"}


@pytest.mark.parametrize("basis", "xz")
def test_one_wrong_parity_is_too_many_on_a_perfect_link(run, basis):
    run.links["a:b"] = structs.replace(LINK, fidelity=1, decay_ms=1e12)
    read_a_pair(run, basis=basis)
    assert run.found() == set()
    read_a_pair(run, 2 * SECOND, basis, is_wrong=True)
    assert run.found() == {"wrong_parity"}


@pytest.mark.parametrize(
    ("wrong", "gates", "gate_error", "found"),
    [
        (5, 0, 0, set()),
        (20, 0, 0, {"wrong_parity"}),
        (20, 9, 0, {"wrong_parity"}),
        (20, 9, 0.02, set()),
        (20, 0, 0.02, {"wrong_parity"}),
    ],
)
def test_parities_are_wrong_no_more_often_than_noise_allows(run, wrong, gates, gate_error, found):
    run.history.append(r.Configured(0, gate_error=gate_error))
    for number in range(100):
        read_a_pair(run, SECOND + number * 200 * MS, is_wrong=number < wrong, gates=gates)
    assert run.found() == found
