"""The figures, the files and the command."""

import json
import random
import subprocess
import sys

import msgspec
import pytest

from entlink.lab.audit import records as r
from entlink.lab.audit.check import audit_folder
from entlink.lab.audit.evidence import files
from entlink.lab.audit.evidence.links import MS, SECOND
from entlink.lab.audit.evidence.spells import Spells
from entlink.lab.audit.report import Kind, RecordError
from entlink.lab.scenario import Link, Order, Scenario, write_scenario
from tests.support.histories import PREFIX

SCENARIO = Scenario(
    [Link("b", "a", 20, 20, 10, 100_000, 1e-4, 0.98, 500)],
    [Order(1, "x", "a", "b", "keep", 2, 0.9, 200, True, 5)],
)


def test_the_figures_for_a_benchmark(run):
    run.sensing_order()
    run.change(r.Stored, "b", t=SECOND + 51 * MS)
    run.truth.append(r.Born(SECOND + 500 * MS, PREFIX, 999, 0, late_ns=7))  # for no order
    run.key_order(2 * SECOND)
    run.failed_order(3 * SECOND + 500 * MS)
    report = run.audit()
    sensing, key, failed = report.orders
    assert (sensing.outcome, sensing.pairs, sensing.handover_ns) == ("fulfilled", 2, 11 * MS - 1)
    assert (sensing.answered, sensing.ended) == (SECOND + MS, SECOND + 51 * MS)
    assert (key.pairs, key.handover_ns, key.last_delivery) == (40, None, 4 * SECOND)
    assert (failed.outcome, failed.reason, failed.chance) == ("failed", "deadline", 0.99)
    assert (report.pairs_delivered, report.heralds_for_orders) == (42, 22)
    assert list(report.deliveries["a:b"]) == [SECOND + 50 * MS, 3 * SECOND, 4 * SECOND]
    assert max(report.simulator_late_ns) == 7


def test_each_kind_knows_its_promise():
    kinds = Kind.FALSE_VOID, Kind.BELOW_MINIMUM, Kind.UNKNOWN_ORDER, Kind.OUT_OF_ORDER
    assert [kind.promise for kind in (*kinds, Kind.ABANDONED)] == [1, 2, 3, 4, 5]


@pytest.mark.parametrize("seed", range(10))
def test_spells_agree_with_sets_of_points(seed):
    rng = random.Random(seed)
    intervals = [(a := rng.randrange(60), a + rng.randrange(1, 6)) for _ in range(8)]
    covered = {t for a, b in intervals for t in range(a, b)}
    spells = Spells(intervals)
    for _ in range(50):
        start, end = sorted(rng.sample(range(70), 2))
        window = set(range(start, end))
        assert spells.length_within(start, end) == len(window & covered)
        assert {t for gap in spells.gaps(start, end) for t in range(*gap)} == window - covered
        assert spells.touch(start, end) == any(a <= end and start <= b for a, b in intervals)


@pytest.fixture
def folder(run, tmp_path):
    run.sensing_order()
    run.change(r.Submitted, row=0)
    write_scenario(SCENARIO, tmp_path / "scenario")
    save(run, tmp_path)
    return tmp_path


def save(run, folder):
    for name, records in zip(("history", "truth"), run.records(), strict=True):
        (folder / f"{name}.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(records))


def append(folder, data):
    with open(folder / "history.jsonl", "ab") as file:
        file.write(data)


@pytest.mark.parametrize("chunk_bytes", [1, 1 << 18])
def test_only_the_last_line_of_a_part_may_be_torn(folder, monkeypatch, chunk_bytes):
    monkeypatch.setattr(files, "CHUNK_BYTES", chunk_bytes)
    append(folder, b'{"type":"outco\n{"type":"header","version":1,"clock":"host"}\n{"type":"ou\n')
    assert audit_folder(folder).pairs_delivered == 2
    append(folder, b'{"type":"run_ended","t":5}\n')
    with pytest.raises(RecordError, match=r"history\.jsonl, line 13"):
        audit_folder(folder)


@pytest.mark.parametrize(
    ("line", "message"),
    [
        (b'{"type":"header","version":2,"clock":"host"}', "version 2"),
        (b'{"type":"run_ended","t":"soon"}', "line 11.*Expected `int`"),
        (b'{"type":"cancelled","t":1,"node":"a","app":"x","order":"7"}', "order name '7'"),
        (
            b'{"type":"lost","t":1,"node":"a","app":"x","order":"a/x/1","prefix":"a:b/",'
            b'"seqs":[1],"bells":""}',
            "different lengths",
        ),
    ],
)
def test_bad_records_are_named(folder, line, message):
    append(folder, line)
    with pytest.raises(RecordError, match=message):
        audit_folder(folder)


def test_the_orders_must_be_the_scenario_s(folder):
    (order,) = SCENARIO.orders
    longer = Scenario(SCENARIO.links, [order, order])
    assert audit_folder(folder, longer).unverified == {"orders_not_submitted": 1}
    stricter = Scenario(SCENARIO.links, [msgspec.structs.replace(order, min_fidelity=0.97)])
    with pytest.raises(RecordError, match="not order 0"):
        audit_folder(folder, stricter)


def command(*arguments):
    line = [sys.executable, "-m", "entlink", "audit", *map(str, arguments)]
    return subprocess.run(line, capture_output=True, text=True)


def test_the_command(run, folder):
    clean = command(folder)
    assert (clean.returncode, clean.stdout.count("no violation")) == (0, 5)

    run.change(r.Born, bell=0)
    save(run, folder)
    broken = command(folder, "--scenario", folder / "scenario", "--json")
    (violation,) = json.loads(broken.stdout)["violations"]
    assert (broken.returncode, violation["promise"], violation["kind"]) == (1, 1, "wrong_label")

    (folder / "truth.jsonl").unlink()
    unusable = command(folder)
    assert unusable.returncode == 2
    assert "truth.jsonl" in unusable.stderr and "Traceback" not in unusable.stderr


def test_several_processes_find_what_one_does(run, tmp_path):
    run.sensing_order()
    run.change(r.Born, bell=0)
    run.key_order(2 * SECOND)
    run.drop(r.Outcome, "b")
    run.history.append(r.Outcome(SECOND, "a", "x", "a/x/stray", "fulfilled"))
    save(run, tmp_path)
    for name in ("history.jsonl", "truth.jsonl"):  # the same again, on a link c:d
        text = (tmp_path / name).read_text()
        copy = text.replace('"a', '"c').replace('"b"', '"d"').replace(":b", ":d")
        copy = copy.replace('"cpp"', '"app"').replace('"cck', '"ack')
        (tmp_path / name).write_text(text + copy)
    (link,) = SCENARIO.links
    links = [link, msgspec.structs.replace(link, a="c", b="d")]
    scenario = Scenario(links, [msgspec.structs.replace(SCENARIO.orders[0], at_s=9)])
    alone, shared = (audit_folder(tmp_path, scenario, jobs=jobs) for jobs in (1, 2))
    assert len(alone.violations) == 6
    for report in (alone, shared):
        report.violations.sort(key=str)
        report.orders.sort(key=lambda order: order.name)
    assert alone == shared
