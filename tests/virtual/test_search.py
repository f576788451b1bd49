"""The seed search passes on the product, and fails on defects that are patched into it."""

import itertools
import signal

import pytest
from msgspec.structs import replace

from entlink.cli import main
from entlink.lab.virtual.search import trial
from entlink.lab.virtual.search.draw import draw_standing_case
from entlink.lab.virtual.search.sweep import case_of, run_seed, shrink, sweep
from entlink.lab.virtual.search.trial import run_case
from entlink.link.hardware.qubits import Qubits
from entlink.link.history import rules
from entlink.node.service.receiving import Receiving
from entlink.wire import clock
from entlink.wire.records import Settled

SEEDS = 300
TURMOIL_SEEDS = 60
SHARES = 6


@pytest.mark.parametrize("share", range(SHARES))
@pytest.mark.parametrize(
    ("draw", "seeds"),
    [("mixed", SEEDS), ("turmoil", TURMOIL_SEEDS), ("attrition", 24), ("standing", 48)],
)
def test_no_seed_breaks_a_promise(draw, seeds, share):
    failures = {
        f"entlink search --draw {draw} --replay {result.seed} --shrink": result.failures
        for result in sweep(range(share, seeds, SHARES), jobs=1, draw=draw)
        if result.failures
    }
    assert failures == {}


@pytest.mark.parametrize(
    "seed", [12011384, 13181195, 14005420, 14102216, 14155806, 14333002, 15038579, 15067004]
)
def test_chances_hold_for_bursts_and_slow_applications(seed):
    assert not run_seed(seed).failures


def test_a_standing_order_keeps_its_share_when_a_restart_finds_longer_delays():
    """Its first samples of delays decide whether it is admitted, so the case has several lives."""
    case = draw_standing_case(7100553)
    results = [run_case(replace(case, seed=case.seed + life)) for life in range(12)]
    assert sum(bool(result.tally.get("periods served")) for result in results) >= 2
    assert not any(result.failures for result in results)


def test_a_seed_gives_the_same_result_on_any_number_of_cores():
    assert list(sweep(range(6), jobs=2)) == list(sweep(range(6), jobs=1))


def first_failure(kind, after=-1):
    for seed in range(after + 1, SEEDS):
        if any(failure.kind == kind for failure in run_seed(seed).failures):
            return seed
    pytest.fail(f"{SEEDS} seeds did not find {kind}")


def test_it_finds_settled_runs_that_are_not_made_up(monkeypatch):
    monkeypatch.setattr(rules, "Settled", lambda at, _, committed: Settled(at, 0, committed))
    assert any(result.failures for result in sweep(range(10), jobs=1, draw="attrition"))


def test_it_finds_qubits_that_are_never_reclaimed_and_shrinks_the_case(monkeypatch):
    monkeypatch.setattr(Qubits, "reclaim", lambda qubits, hold, now: None)
    seed, sizes = -1, []
    for _ in range(5):
        seed = first_failure("qubit_leaked", after=seed)
        smaller = shrink(case_of(seed, "mixed", False), "qubit_leaked")
        sizes.append(len(smaller.requests) + len(smaller.strikes))
        assert "qubit_leaked" in [failure.kind for failure in run_case(smaller).failures]
    assert sizes.count(1) >= 4  # A few leaks need a fault at one exact moment.


def test_it_finds_a_clock_bound_that_forgets_drift(monkeypatch):
    monkeypatch.setattr(clock, "MAX_DRIFT", 0)
    assert first_failure("below_claimed_bound") < SEEDS


def test_it_finds_a_computation_that_does_not_end(monkeypatch):
    monkeypatch.setattr(trial, "MAX_CPU_S", 0.2)
    monkeypatch.setattr(Receiving, "adopt_orphans", lambda *_: all(True for _ in itertools.count()))
    assert [failure.kind for failure in run_seed(0).failures] == ["stuck"]


def test_it_finds_calls_that_do_not_end(monkeypatch):
    def call_again(cluster, *_):
        cluster.loop.call_in(1, call_again, cluster)

    monkeypatch.setattr(trial, "MAX_CPU_S", 0.2)
    monkeypatch.setattr(trial, "strike_hosts", call_again)
    assert [failure.kind for failure in run_seed(0).failures] == ["stuck"]


def test_a_case_that_only_takes_long_is_not_stuck(monkeypatch):
    def use_up_the_time(cluster, *_):
        cluster.at(cluster.now_s + 0.1, use_up_the_time, cluster)
        signal.raise_signal(signal.SIGVTALRM)

    monkeypatch.setattr(trial, "strike_hosts", use_up_the_time)
    assert run_seed(0).failures == []


def test_the_command_reports_a_failure_and_replays_it(monkeypatch, capsys):
    assert main(["search", "--seeds", "3", "--jobs", "1"]) == 0
    assert "3 seeds" in capsys.readouterr().out

    monkeypatch.setattr(Receiving, "adopt_orphans", lambda *_: 1 / 0)
    assert main(["search", "--seeds", "3", "--jobs", "1"]) == 1
    assert "crash: ZeroDivisionError" in capsys.readouterr().out
    assert main(["search", "--replay", "0"]) == 1
    trace = capsys.readouterr().out
    assert "=> peer/a:b" in trace
    assert "FAILED crash: ZeroDivisionError" in trace


@pytest.mark.parametrize("options", [["--seeds", "0"], ["--jobs", "0"], ["--shrink"]])
def test_the_command_refuses_wrong_options(options, capsys):
    assert main(["search", *options]) == 2
    assert options[0] in capsys.readouterr().err
