"""Random mixes that break promise 5, or once did. benchmarks/policy/lines.py shows each one."""

from functools import partial

import pytest
from msgspec.structs import replace

from benchmarks.policy import mixes
from benchmarks.policy.lines import violations_of
from entlink.lab.virtual.timing import Span
from entlink.model.time import MS
from tests.support.virtual import SENSING, link
from tests.virtual.test_workloads import Run, traffic


@pytest.mark.parametrize("life", range(4))
def test_a_standing_order_keeps_its_share_when_another_application_first_reads_late(life):
    assert violations_of(50953, unruly=True, life=life) == []


@pytest.mark.parametrize("seed", [261427, 261900, 261924, 261996, 9100125])
def test_a_mix_that_once_failed_keeps_its_promises(seed):
    assert violations_of(seed, unruly=True) == []


def ruled_out_by_disks():
    """Its orders wait for two syncs, which take a third of their time."""
    scenario, timing, *_ = mixes.draw(9028)
    return scenario, replace(timing, sync=Span(16 * MS, 16 * MS, timing.sync.tail))


@pytest.mark.parametrize("draw", [ruled_out_by_disks, partial(mixes.draw, 9175)])
def test_the_audit_owes_no_order_that_a_slow_disk_or_a_fair_share_rules_out(draw):
    scenario, timing, *_ = draw()
    assert mixes.play(scenario, "entlink", timing).violations == []


@pytest.mark.xfail(reason="syncs of 8 ms", raises=AssertionError, strict=True)
def test_modest_applications_get_their_share_of_the_tight_orders_that_slow_disks_allow():
    scenario, timing, *_ = mixes.draw(9028)
    for life in range(6):
        assert mixes.play(scenario, "entlink", timing, seed=life).violations == []


def test_slow_disks_rule_out_tight_orders_beside_a_few_that_are_admitted():
    scenario, timing = ruled_out_by_disks()
    for row in range(0, len(scenario.orders), 100):
        scenario.orders[row] = replace(scenario.orders[row], deadline_ms=1000)
    assert mixes.play(scenario, "entlink", timing).violations == []


@pytest.mark.parametrize("life", range(4))
def test_modest_applications_get_their_share_among_many_that_are_a_little_over_theirs(life):
    scenario, timing, *_ = mixes.draw(9121)
    assert mixes.play(scenario, "entlink", timing, seed=life).violations == []


def test_modest_applications_have_enough_places_while_floods_make_the_queue_slow():
    one = replace(SENSING, pairs=1, deadline_ms=2000)
    flows = {f"modest{n}": (one, 8) for n in range(3)} | {f"flood{n}": (one, 150) for n in range(4)}
    run = Run(traffic(5, **flows, sets=(SENSING, 40)), 7, link(qubits=32, success_prob=1.25e-4))
    assert run.share_fulfilled("modest") > 0.93


def test_a_busier_one_has_enough_in_the_first_seconds_of_the_floods():
    scenario, timing, *_ = mixes.draw(9306)
    for life in range(2):
        assert mixes.play(scenario, "entlink", timing, seed=life).violations == []
