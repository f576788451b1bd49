"""One short run of the black-box check in checks/independent, and its recorder's timing."""

import asyncio
import os
import threading

import pytest

from checks.independent.checker import doctor, files, succession
from checks.independent.checker.findings import Findings
from checks.independent.checker.history import History
from checks.independent.checker.hosts import Groups
from checks.independent.checker.verdict import judge
from checks.independent.recorder import drills, run
from checks.independent.recorder.raw_app import MS, RawOrder
from checks.independent.recorder.record import Record
from tests.support.postgres import LocalPostgres, need_postgres

# These depend on how promptly the machine runs the processes, so checks/test_long_run.py
# enforces them, on cores of its own.
NEED_A_QUIET_MACHINE = (
    "2.9",
    "3.2",
    "3.29",
    "5.2",
    "5.3",
    "5.5",
    "5.6",
    "5.7",
    "5.19",
    "6.2",
    "11.9",
    "11.12",
)
SO_DO_THESE_WITH_HEIRS = "3.17", "3.25", "3.26", "10.3", "10.5"
SOME_WORK = "0.1 the run did some work"


def sound_records(folder, exercised, seconds, calm_s, timed=(), **options):
    """No run may break a check. A slow machine gets a longer one if some had nothing to judge."""
    for length_s in (calm_s, 20, 60):
        run.whole_network(out := folder / str(length_s), 1, seconds, calm_s=length_s, **options)
        findings = judge(records := files.read([out]))
        ignored = *NEED_A_QUIET_MACHINE, *timed, "0.1"
        assert all(check.split()[0] in ignored for check in findings.broken), str(findings)
        if all(findings.passed[check] for check in (SOME_WORK, *exercised)):
            return records
    pytest.fail(f"the run did too little:\n{findings}")


def assert_caught(records, is_chosen):
    """Each forgery against the chosen checks, if the run has material for it."""
    names = [name for name, (check, _) in doctor.FORGERIES.items() if is_chosen(check)]
    results = doctor.trial(records, names)
    assert "caught" in results.values()
    assert [name for name in names if results[name] == "MISSED"] == []


def test_promises_hold_under_faults_and_forgeries_are_caught(tmp_path):
    exercised = "1.3 ends agree", "2.1 above the minimum", "11.4 each order has its row"
    records = sound_records(tmp_path, exercised, 6, 5, fault_gap_s=0.7, link_count=1)

    assert_caught(records, lambda check: check < "2.4" and not check.startswith("11."))


def test_the_store_has_each_order_and_forged_rows_are_caught(tmp_path):
    exercised = "11.3 usage knows its state", "11.10 the feed misses nothing"
    records = sound_records(tmp_path, exercised, 6, 8, fault_gap_s=0.3, link_count=1)

    assert_caught(records, lambda check: check.startswith("11."))


def test_tickets_keep_their_promises_and_forgeries_are_caught(tmp_path):
    exercised = "3.34 a holder's verdict stands", "3.35 unused tickets stay so"
    records = sound_records(tmp_path, exercised, 6, 5, fault_gap_s=0.5, link_count=1)

    planted = "3.32", "3.33", "3.34", "3.35", "3.36", "3.8"
    forgeries = [name for name, (check, _) in doctor.FORGERIES.items() if check in planted]
    results = doctor.trial(records, forgeries)
    assert "caught" in results.values()
    assert "MISSED" not in results.values(), results


def test_both_kinds_of_client_make_a_double_crash_good_and_a_planned_stop_needs_none(tmp_path):
    drills.run(tmp_path / "out", ["tickets"], 1)
    findings = judge(files.read([tmp_path / "out"]))
    assert not findings.broken, str(findings)
    assert findings.passed["3.37 a double crash is made good"] >= 17
    assert findings.passed["3.33 doubt needs two crashes"] == 2


def test_so_has_a_database(tmp_path):
    need_postgres()
    with LocalPostgres() as database:
        options = {"fault_gap_s": 0.5, "link_count": 1, "database": database}
        sound_records(tmp_path, ["11.4 each order has its row"], 6, 5, **options)


def test_promises_hold_while_orders_pass_between_clients(tmp_path):
    exercised = "10.1 a refusal stands", "3.24 nothing is taken back"
    options = {"fault_gap_s": 0.4, "link_count": 1, "heirs": True}
    records = sound_records(tmp_path, exercised, 10, 5, SO_DO_THESE_WITH_HEIRS, **options)

    planted = ("1.16", "1.17", "1.18", "2.14", "3.9", "3.22", "3.24", "3.29", "4.3", "10.1")
    assert_caught(records, planted.__contains__)


def test_promises_hold_with_every_node_split(tmp_path):
    exercised = "1.3 ends agree", "7.3 one node across its links"
    sound_records(tmp_path, exercised, 6, 3, fault_gap_s=0.4, link_count=2, split=True)


def test_timers_run_while_a_record_is_synced(tmp_path, monkeypatch):
    record = Record(tmp_path / "out" / "records", "app", durable=True)
    timer_ran, waits = threading.Event(), []
    monkeypatch.setattr(os, "fdatasync", lambda _: waits.append(timer_ran.wait(10)))

    async def sync_beside_a_timer():
        asyncio.get_running_loop().call_later(0, timer_ran.set)
        await record.sync()

    asyncio.run(sync_beside_a_timer())
    assert waits == [True]


@pytest.mark.parametrize(
    ("deadline_ms", "unanswered_ms", "acknowledged_ms"),
    [(4, 2, 2), (30, 7.5, 3), (200, 20, 4), (1500, 30, 30), (60_000, 50, 50)],
)
def test_the_json_client_keeps_the_documented_margins(deadline_ms, unanswered_ms, acknowledged_ms):
    order = RawOrder("a/raw/1", "b", {"deadline_ms": deadline_ms}, [], {"submitted": 0})
    assert order.deadline - order.gives_up_at == unanswered_ms * MS
    order.acknowledged = True
    assert order.deadline - order.gives_up_at == acknowledged_ms * MS


@pytest.mark.parametrize(
    ("spans_ms", "is_broken"),
    [
        pytest.param([(290, 305, 10), (305, 320, 12)], False, id="two stalls without a CPU"),
        pytest.param([(296 + 3 * n, 299 + 3 * n, 2.6) for n in range(8)], False, id="short waits"),
        pytest.param([(-1, 25, 22)], False, id="a wait as it asks"),
        pytest.param([(290, 305, 9), (305, 320, 9)], True, id="waits that are too short"),
        pytest.param([(290, 320, 0)], True, id="its own work"),
        pytest.param([(100, 200, 99)], True, id="an earlier wait"),
    ],
)
def test_only_waits_for_a_cpu_excuse_an_answer_that_is_20_ms_late(spans_ms, is_broken):
    part = []
    for since, until, waited in spans_ms:
        span = {"since": since * MS, "t": until * MS}
        part.append(span | {"kind": "waited", "ns": waited * MS})
        part.append(span | {"kind": "stall", "ran": (until - since - waited) * MS})
    checker = Groups(part, None, None, Findings())
    checker.on_time("in time", {"t": 320 * MS}, asked=0, deadline_ms=300)
    assert bool(checker.findings.broken) == is_broken


def life(name, began_ms, *entries, order="a/x/1"):
    header = {"role": "application", "name": name, "clock": "", "node": "a", "app": "x"}
    timed = [(kind, ms, more) for kind, ms, more in entries if ms is not None]
    said = [{"kind": kind, "t": ms * MS, "order": order, **more} for kind, ms, more in timed]
    return [header | {"t": began_ms * MS}, *said]


SUBMIT = "submit", 0, {"peer": "b", "terms": {"deadline_ms": 10_000}}


@pytest.mark.parametrize(
    ("late_first", "late_successors", "is_broken"), [(6, 0, False), (0, 6, False), (6, 6, True)]
)
def test_first_holders_and_successors_share_one_allowance_for_their_own_work(
    late_first, late_successors, is_broken
):
    parts = [[{"role": "conductor", "clock": "", "t": 0}]]
    stall = "stall", 10_005, {"since": 9995 * MS, "ran": 10 * MS}
    for n in range(30):
        for whose, late in ("first", late_first), ("successor", late_successors):
            told = [("outcome", 10_005 if n < late else 9990, {"state": "failed"}), stall]
            name, resumed = f"a/x/{whose}{n}", ("resumed", 8500, {})
            parts.append(life(name, 0, SUBMIT, *told * (whose == "first"), order=name))
            if whose == "successor":
                parts.append(life(f"{name}+", 8000, resumed, *told, order=name))
    succession.check(History(parts), findings := Findings())
    assert list(findings.broken) == ["3.2 by the deadline"] * is_broken


@pytest.mark.parametrize(
    ("gave_up_ms", "down_ms", "took_over_ms", "told_ms", "is_broken"),
    [
        pytest.param(None, None, 9000, 9990, False, id="in time"),
        pytest.param(None, None, 9000, 10_030, True, id="late with the order"),
        pytest.param(None, (8000, 10_800), 10_900, 10_901, True, id="it never gave up"),
        pytest.param(10_000, None, 10_900, 10_901, True, id="the peer was up"),
        pytest.param(10_500, (8000, 10_800), 10_900, 10_901, True, id="it gave up late"),
        pytest.param(10_000, (8000, 10_800), 10_900, 10_901, False, id="it lacked the peer"),
        pytest.param(10_000, (8000, 10_800), 13_000, 14_500, True, id="late once it has the order"),
    ],
)
def test_a_successor_has_the_deadline_of_10_s_unless_it_lacked_the_peer(
    gave_up_ms, down_ms, took_over_ms, told_ms, is_broken
):
    first = life("first", 0, SUBMIT)
    steps = ("resumed", 8500, {}), ("detached", gave_up_ms, {}), ("took_over", took_over_ms, {})
    second = life("second", 8000, *steps, ("outcome", told_ms, {"state": "failed"}))
    conductor = [{"role": "conductor", "clock": "", "t": 0}]
    if down_ms:
        kill = {"name": "", "action": "kill", "target": "b", "links": ["a:b"]}
        conductor.append(kill | {"kind": "fault", "t": down_ms[0] * MS})
        conductor.append(kill | {"kind": "fault_ended", "t": down_ms[1] * MS})
    succession.check(History([first, second, conductor]), findings := Findings())
    assert list(findings.broken) == ["3.2 by the deadline"] * is_broken
