"""On a machine that the run itself has filled, false chances and denied shares still show."""

import pytest

from entlink.lab.audit import records as r
from entlink.lab.audit.evidence.links import MS, SECOND
from entlink.lab.audit.promises.chances import check_pooled_chances
from entlink.lab.audit.report import Chances, ChanceTally, is_undecided
from tests.support.histories import END, LINK, SENSING

BROKEN = {"chances_overstated", "share_denied"}


@pytest.mark.parametrize(
    ("load", "found"),
    [
        pytest.param(None, BROKEN, id="no measure"),
        pytest.param(r.CpuLoad(0, END, 1.0), BROKEN, id="its own load"),
        pytest.param(r.CpuLoad(0, END, 1.0, is_foreign=True), set(), id="foreign load"),
        pytest.param(r.CpuLoad(0, END, 1.0, ("c",), True), BROKEN, id="on another machine"),
        pytest.param(r.CpuLoad(50 * SECOND, END, 1.0, (), True), BROKEN, id="at another time"),
    ],
)
def test_only_foreign_load_lets_a_measured_freeze_excuse_a_failure(run, load, found):
    run.history += [load] if load else []
    for at in range(SECOND, 5 * SECOND, 300 * MS):
        run.failed_order(at)
        run.history.append(r.Frozen(at + 50 * MS, "*", "*", at + 150 * MS))
    assert run.found() == found


@pytest.mark.parametrize(("links", "is_found"), [(3, False), (4, True)])
def test_failures_that_no_one_link_shows_are_found_together(run, links, is_found):
    for node in (f"n{number}" for number in range(links)):
        run.links[link := f"{node}:z"] = LINK
        run.truth.append(r.Closed(END, link))
        about = node, "x", f"{node}/x/1"
        run.history += [
            r.Submitted(SECOND, *about, "z", "x", SENSING),
            r.Acknowledged(SECOND + MS, *about, 0.99),
            r.Outcome(SECOND + 195 * MS, *about, "failed", "deadline"),
        ]
    found = [(each.kind, each.link) for each in run.audit().violations]
    assert found == [("chances_overstated", "all links")] * is_found


@pytest.mark.parametrize(
    ("orders", "failed", "stated", "is_found"),
    [
        (2677, 68, 12.1, True),
        (2677, 30, 12.1, False),
        (10**6, 12_500, 10_000, False),
        (10**6, 13_100, 10_000, True),
        (0, 0, 0, False),
    ],
)
def test_all_links_together_may_fail_a_quarter_more_than_stated(orders, failed, stated, is_found):
    tally = ChanceTally(orders, failed, stated)
    assert bool(check_pooled_chances(Chances(tally, tally, pooled=tally))) == is_found


@pytest.mark.parametrize(
    ("refused", "served", "expected"), [(101, 0, True), (100, 0, False), (101, 1, False)]
)
def test_a_run_that_judges_no_order_for_fairness_is_undecided(run, refused, served, expected):
    run.history.append(r.CpuLoad(0, END, 1.0))
    for at in range(SECOND, SECOND + refused * 500 * MS, 500 * MS):
        name = run.submit(at, SENSING, chance=None)
        run.history.append(r.Refused(at + MS, "a", "x", name, "overloaded", 0, cause="cpu"))
    for _ in range(served):
        run.sensing_order(80 * SECOND)
    report = run.audit()
    assert not report.violations
    assert is_undecided(report.owed_orders, report.unverified) == expected
