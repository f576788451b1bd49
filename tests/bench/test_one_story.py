"""A report's text, plots and JSON are about the same span and the same orders.

Its banner says what was broken, excused or left unchecked.
"""

import json
import re

import pytest

from entlink.cli import main
from entlink.lab.audit.report import Kind, Violation
from entlink.lab.bench.report.figures import MAX_LISTED_VIOLATIONS, compute_figures
from entlink.lab.scenario import Fault, Link, Order, Scenario, write_scenario

LINK = Link("a", "b", 20, 20, 10, 100_000, 1e-4, 0.98, 700)


@pytest.fixture
def bench(tmp_path, capsys):
    def replay(orders, faults=(), *options):
        write_scenario(Scenario([LINK], orders, faults), tmp_path / "in")
        main(["bench", str(tmp_path / "in"), "--virtual", "--out", str(tmp_path / "out"), *options])
        figures = json.loads((tmp_path / "out" / "report.json").read_text())
        return capsys.readouterr().out, figures, (tmp_path / "out" / "report.html").read_text()

    return replay


def sets(count, gap_s, pairs=8, deadline_ms=10_000):
    terms = "keep", pairs, 0.9, deadline_ms, True, 5
    return [Order((n + 1) * gap_s, "app", "a", "b", *terms) for n in range(count)]


def test_a_burst_fulfils_no_more_than_the_link_can(bench):
    _, figures, _ = bench(sets(30, 0.01))
    assert figures["orders"]["fulfilled"] > 10
    assert 0.5 < figures["capacity"]["fulfilled_share"] < 1.3


def test_one_order_gives_no_rate_of_heralds(bench):
    text, figures, _ = bench([Order(0.1, "key", "a", "b", "measure", 500, 0.8, 60_000, False, 0)])
    assert figures["heralds_per_s"] is None and "500 delivered, 0 one-sided\n" in text


def test_impossible_orders_are_not_called_possible(bench):
    text, _, _ = bench(sets(10, 0.2, pairs=1) + sets(10, 0.2, pairs=50))
    assert "50.00% of orders fulfilled," in text


def test_every_fault_is_listed(bench):
    faults = [Fault(0.2, "loss", "*", 1, 0.2), Fault(0.5, "dim", "a:b", 1, 0.5)]
    text, _, page = bench(sets(10, 0.2), faults)
    assert "1 loss, 1 dim" in text and "<td>dim a:b</td>" in page


def test_the_plots_leave_standing_orders_out_as_the_text_does(bench):
    standing = Order(0.5, "loop", "a", "b", "keep", 2, 0.8, 8000, True, 10, None, 100, 40)
    _, figures, page = bench([*sets(20, 0.2, pairs=1), standing])
    assert figures["periods"]["served"] > 0
    plotted = re.findall(r">(\d+) orders (?:tested|that a fault|on links)", page)
    assert sum(map(int, plotted)) == figures["chances"]["all"]["orders"] == 20


def test_orders_admitted_below_their_confidence_count_among_all(bench):
    text, figures, _ = bench(sets(60, 0.02, deadline_ms=200), (), "--policy", "admit-all")
    assert f"left out {figures['orders']['failed']} failed orders" in text
    assert figures["chances"]["all"]["failed"] == figures["orders"]["failed"] > 0


def banner(page):
    return next(line for line in page.splitlines() if 'class="verdict' in line)


@pytest.fixture
def tampered(monkeypatch):
    """Lets a test change what a replay found, just before its figures are computed."""

    def install(change):
        def changed(scenario, results, report, *rest, **options):
            change(results, report)
            return compute_figures(scenario, results, report, *rest, **options)

        monkeypatch.setattr("entlink.lab.bench.outputs.compute_figures", changed)

    return install


def test_only_a_run_with_nothing_to_excuse_is_plain_green(bench):
    assert "verdict good" in banner(bench(sets(5, 0.2, pairs=1))[2])


def test_the_banner_says_what_noise_excused(bench):
    text, figures, page = bench(sets(10, 0.2), [Fault(0.1, "noisy", "a:b", 5, 0.2)])
    worse = figures["pairs_off_calibration"]
    assert worse and not figures["violations"] and "verdict qualified" in banner(page)
    assert f"It excused {worse} pairs worse than promised" in banner(page)
    assert "It excused" in text


def test_the_banner_says_what_is_unverified(bench, tampered):
    tampered(lambda _, report: report.unverified.update(timings_undecided=3))
    shown = banner(bench(sets(2, 0.2))[2])
    assert "verdict qualified" in shown and "It left unverified 3 timings undecided." in shown


def test_the_banner_says_that_orders_got_no_answer(bench):
    _, figures, page = bench(sets(10, 0.2, deadline_ms=300), [Fault(0.1, "pause", "a", 1.5)])
    count = figures["orders"]["unanswered"]
    assert count and f"No answer came to {count} of" in banner(page) and "qualified" in banner(page)


def test_refusals_are_counted_by_cause(bench):
    text, figures, page = bench(sets(30, 0.01, deadline_ms=300))
    queued = figures["refusal_causes"]["overloaded/queue"]
    assert sum(figures["refusal_causes"].values()) == figures["orders"]["refused"]
    assert f"{queued} overloaded/queue" in text and f"{queued} overloaded/queue" in page


def test_a_failed_report_counts_violations_by_kind_and_explains_its_words(bench, tampered):
    common = [Violation(3, Kind.LATE_OUTCOME, "late", f"a/app/{n}") for n in range(150)]
    rare = Violation(5, Kind.STARVED, "<b>starved</b>", "a/app/x")
    tampered(lambda _, report: report.violations.extend([*common, rare]))
    text, figures, page = bench(sets(2, 0.2))
    assert figures["violation_kinds"] == {"late_outcome": 150, "starved": 1}
    assert len(figures["violation_details"]) == MAX_LISTED_VIOLATIONS
    assert "151 (150 late_outcome, 1 starved)" in banner(page) and "a/app/x" in text
    top = page[: page.index("<h2>Figures")]
    assert top.count("a/app/") == 2 and "&lt;b&gt;starved" in top
    assert all(f"<tr><td>{word}</td>" in page for word in ("kept", "on pace", "one-sided"))
