"""One short run of the black-box check in checks/independent, and its recorder's timing."""

import asyncio
import os
import threading

import pytest

from checks.independent.checker import doctor, files
from checks.independent.checker.verdict import judge
from checks.independent.recorder import run
from checks.independent.recorder.raw_app import MS, RawOrder
from checks.independent.recorder.record import Record

# These depend on how promptly the machine runs the processes, so only the long runs judge them.
NEED_A_QUIET_MACHINE = ("3.2 ", "3.29 ", "5.2 ", "5.3 ", "5.5 ", "5.6 ", "6.2 ", "11.3 ")
SO_DO_THESE_WITH_HEIRS = ("3.17 ", "3.25 ", "3.26 ", "5.7 ", "5.19 ", "10.3 ", "10.5 ")


def test_promises_hold_under_faults_and_forgeries_are_caught(tmp_path):
    run.whole_network(tmp_path, seed=1, seconds=6, fault_gap_s=0.7, link_count=1, calm_s=5)
    records = files.read([tmp_path])

    findings = judge(records)
    broken = [check for check in findings.broken if not check.startswith(NEED_A_QUIET_MACHINE)]
    assert not broken, str(findings)
    assert findings.passed["1.3 ends agree"] and findings.passed["2.1 above the minimum"]

    assert findings.passed["11.1 usage counts orders once"]

    forgeries = [name for name, (check, _) in doctor.FORGERIES.items() if check < "2.4"]
    results = doctor.trial(records, forgeries)
    assert "caught" in results.values()
    assert "MISSED" not in results.values(), results
    misbilled = doctor.trial(records, ["usage billed to another receiver"])
    assert "MISSED" not in misbilled.values()


def test_promises_hold_while_orders_pass_between_clients(tmp_path):
    run.whole_network(tmp_path, 1, 10, fault_gap_s=0.4, link_count=1, calm_s=5, heirs=True)
    records = files.read([tmp_path])

    findings = judge(records)
    timed = NEED_A_QUIET_MACHINE + SO_DO_THESE_WITH_HEIRS
    assert not [check for check in findings.broken if not check.startswith(timed)], str(findings)
    assert (
        findings.passed["10.1 a refusal stands"] and findings.passed["3.24 nothing is taken back"]
    )

    planted = ("1.16", "1.17", "1.18", "2.14", "3.9", "3.22", "3.24", "3.29", "4.3", "10.1")
    results = doctor.trial(
        records, [name for name, (check, _) in doctor.FORGERIES.items() if check in planted]
    )
    assert "caught" in results.values()
    assert "MISSED" not in results.values(), results


def test_promises_hold_with_every_node_split(tmp_path):
    run.whole_network(tmp_path, 1, 6, fault_gap_s=0.4, link_count=2, calm_s=3, split=True)
    findings = judge(files.read([tmp_path]))
    broken = [check for check in findings.broken if not check.startswith(NEED_A_QUIET_MACHINE)]
    assert not broken, str(findings)
    assert findings.passed["1.3 ends agree"] and findings.passed["7.3 one node across its links"]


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
