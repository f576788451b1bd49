"""Hardware that leaves its calibration is excused until that should have been noticed."""

import pytest
from msgspec import structs

from entlink.lab.audit import records as r
from entlink.lab.audit.evidence.links import MS, SECOND
from entlink.lab.audit.report import ChanceTally
from entlink.runtime.faults import Fault, Timeline
from tests.support.histories import KEY, LINK

OVERSTATED = {"chances_overstated"}


def failures_from(run, at_s):
    for i in range(9):
        run.failed_order(round(at_s * SECOND) + i * MS)


@pytest.mark.parametrize(
    ("action", "value", "success_prob", "notice_s"),
    [
        ("dim", 0.5, 1e-4, 2),
        ("dim", 0.05, 1e-4, 2),
        ("dark", 0, 1e-4, 2),
        ("dim", 0.75, 1e-4, 8),
        ("dim", 0.5, 1e-5, 20),
        ("noisy", 0.17, 1e-3, 15),
    ],
)
@pytest.mark.parametrize("is_overdue", [False, True])
def test_failures_are_excused_for_a_time(run, action, value, success_prob, notice_s, is_overdue):
    run.links["a:b"] = structs.replace(LINK, success_prob=success_prob)
    run.fault(action, "b:a", 10, 90, value)
    failures_from(run, 10 + notice_s + (0.1 if is_overdue else -0.1))
    assert run.found() == (OVERSTATED if is_overdue else set())
    chances = run.audit().chances
    assert (chances.all.failed, chances.off_calibration.failed) == (9, 0 if is_overdue else 9)


@pytest.mark.parametrize(
    ("faults", "is_excused"),
    [
        ([("kill_station", "a:b", 11, 30)], True),  # It has seen 1.5 s of it.
        ([("kill_station", "a:b", 11.9, 30)], False),
        ([("kill_station", "a:b", 29, 30)], False),
        ([("kill", "a", 29, 30)], False),
        ([("kill_station", "a:b", 29, 30), ("kill", "b", 29, 30)], False),
        ([("kill_station", "a:b", 29, 30), ("kill", "a", 28, 28.5)], False),
        ([("kill_station", "a:b", 29, 30), ("kill", "a", 20, 21)], False),
        ([("cut", "a:b", 11, 30)], True),
    ],
)
def test_the_time_pauses_while_the_link_stands_still(run, faults, is_excused):
    run.fault("dim", "a:b", 10, 90, 0.5)
    for action, target, start_s, end_s in faults:
        run.fault(action, target, start_s, end_s)
    failures_from(run, 30.5)
    assert run.found() == (set() if is_excused else OVERSTATED)


def test_a_link_at_its_full_rate_excuses_nothing(run):
    run.fault("dim", "a:b", 10, 90, 1)
    failures_from(run, 10)
    assert run.found() == OVERSTATED and run.audit().chances.off_calibration == ChanceTally()


@pytest.mark.parametrize(("factor", "found"), [(0.5, {"standstill"}), (0.01, set())])
def test_a_dim_link_must_still_serve_what_it_can(run, factor, found):
    run.fault("dim", "a:b", 0, 90, factor)
    name = run.submit(SECOND, KEY)
    run.measure(30 * SECOND, name, 40)
    run.end(30 * SECOND + MS, name)
    assert run.found() == found


@pytest.mark.parametrize(
    ("order", "loss", "at_s", "found", "excused"),
    [
        ("sensing_order", 0.17, 5, set(), 0),
        ("sensing_order", 0.17, 11, set(), 2),
        ("sensing_order", 0.17, 12, {"below_minimum"}, 0),
        ("sensing_order", 0.17, 91, set(), 0),
        ("sensing_order", 0.04, 30, set(), 2),
        ("sensing_order", 0.04, 40, {"below_claimed_bound"}, 0),
        ("key_order", 0.17, 9.4, set(), 40),
        ("key_order", 0.17, 12, {"below_minimum"}, 0),
        ("key_order", 0.04, 40, set(), 0),
    ],
)
@pytest.mark.parametrize("scheduled", [False, True])
def test_noisy_pairs(run, order, loss, at_s, found, excused, scheduled):
    """At 20,000 pairs a second, a loss of 0.17 is to be noticed in 1.5 s, and 0.04 in 27 s."""
    run.links["a:b"] = structs.replace(LINK, success_prob=1e-2)
    run.history.append(r.Fault(10 * SECOND, 90 * SECOND, "noisy", "a:b", loss))
    if scheduled:
        run.fault("noisy", "a:b", 10, 90, loss)
    getattr(run, order)(round(at_s * SECOND))
    assert (run.found(), run.audit().pairs_off_calibration) == (found, excused)


@pytest.mark.parametrize(
    ("faults", "overdue_s"),
    [
        ([], 160),
        ([("loss", "*", 0, 900, 0.02)], 160),
        ([("loss", "*", 0, 900, 0.9)], 160),
        ([("device_loss", "a:b", 0, 900, 0.3)], 160),
        ([("delay", "*", 0, 900, 300)], 160),
        ([("hoard", "a", 0, 900)], 160),
        ([("loss", "*", 20, 50, 1)], 160),
        ([("kill_station", "a:b", at_s, at_s + 1) for at_s in range(149, 900, 149)], 160),
        ([("kill_station", "a:b", at_s, at_s + 5) for at_s in range(20, 900, 50)], 160),
        ([("kill_station", "a:b", 100, 102), ("kill", "a", 100, 102)], 160),
    ],
)
@pytest.mark.parametrize("is_overdue", [False, True])
def test_noise_has_one_allowance_whatever_else_goes_wrong(run, faults, overdue_s, is_overdue):
    run.links["a:b"] = structs.replace(LINK, success_prob=1e-4)
    run.fault("noisy", "a:b", 10, 900, 0.17)
    for fault in faults:
        run.fault(*fault)
    run.sensing_order(round((overdue_s + (0.5 if is_overdue else -0.5)) * SECOND))
    expected = ({"below_minimum"}, 0) if is_overdue else (set(), 2)
    assert (run.found(), run.audit().pairs_off_calibration) == expected


@pytest.mark.parametrize(("at_s", "found"), [(1, set()), (60, {"standstill"})])
def test_a_noisy_link_must_serve_what_its_tests_have_had_time_to_show(run, at_s, found):
    run.links["a:b"] = structs.replace(LINK, success_prob=1e-2)
    run.fault("noisy", "a:b", 0, 900, 0.17)
    name = run.submit(at_s * SECOND, structs.replace(KEY, min_fidelity=0.65))
    run.measure((at_s + 30) * SECOND, name, 40)
    run.end((at_s + 30) * SECOND + MS, name)
    assert run.found() == found


def test_overlapping_faults_combine_on_the_timeline():
    faults = [
        Fault(1, "dim", "b:a", 2, 0.5),
        Fault(2, "dim", "*", 2, 0.2),
        Fault(1, "noisy", "a:b", 2, 0.125),
        Fault(2, "noisy", "*", 2, 0.25),
        Fault(0, "dim", "b:c", 9, 0),
    ]
    timeline = Timeline(faults, 0)
    assert [
        (timeline.rate_factor("a:b", s * SECOND), timeline.fidelity_loss("a:b", s * SECOND))
        for s in range(5)
    ] == [(1, 0), (0.5, 0.125), (0.1, 0.375), (0.2, 0.25), (1, 0)]
