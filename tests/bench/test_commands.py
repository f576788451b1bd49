"""`entlink bench` and `entlink multihost`, from the scenario's files to the reports."""

import csv
import json
import re
import shutil
import socket
import subprocess
import sys
import time

import msgspec
import pytest

from entlink.cli import main
from entlink.lab.audit import records
from entlink.lab.audit.check import audit_folder
from entlink.lab.audit.evidence.files import read_truth
from entlink.lab.bench.host_faults import HOST_ACTIONS
from entlink.lab.bench.multihost.kit import Kit, prepare
from entlink.lab.bench.outages import NODE_OUTAGES, STATION_OUTAGES
from entlink.lab.bench.outputs import Outputs
from entlink.lab.bench.recording import read_part
from entlink.lab.bench.report.demo import tell
from entlink.lab.bench.report.summary import summary
from entlink.lab.bench.settings import Settings
from entlink.lab.bench.usage import Usage
from entlink.lab.scenario import Fault, Link, Order, Scenario, read_scenario, write_scenario
from entlink.lab.scenario.actions import ACTIONS
from entlink.runtime.config.network_file import load_network

LINKS = [Link(a, b, 8, 8, 5, 100_000, 5e-4, 0.98, 5000) for a, b in ("ab", "cb", "cd")]
ORDERS = [
    *(
        Order(n / 10, f"sense-{link.a}", link.a, link.b, "keep", 2, 0.9, 1000, True, 2)
        for link in LINKS
        for n in range(20)
    ),
    Order(0, "key", "a", "b", "measure", 1_000_000, 0.9, 1e8, False, 0),
    Order(0, "hopeless", "d", "c", "keep", 9, 0.9, 200, True, 5),
]
HOSTS = ["127.0.0.1", "127.0.0.2"]
REQUIRED_FIGURES = (
    "violations", "pairs_delivered", "pairs_one_sided", "heralds_per_s", "handover_p50_ms",
    "handover_p99_ms", "service_cores", "service_memory_mb", "startup_s",
)  # fmt: skip


def entlink(*arguments):
    return main([str(argument) for argument in arguments])


def outputs(folder):
    with (folder / "results.csv").open() as file:
        return list(csv.DictReader(file)), json.loads((folder / "report.json").read_text())


def history(folder, kind):
    return [record for record in read_part(folder / "history.jsonl") if isinstance(record, kind)]


def pairs_in(lines):
    return {
        (line.prefix, seq)
        for line in lines
        for seq in ([line.seq] if isinstance(line, records.Born) else getattr(line, "seqs", ()))
    }


def test_every_fault_action_on_real_processes(tmp_path, capsys):
    faults = [
        Fault(0.6, "kill", "d", 0.2),
        Fault(0.7, "pause", "d", 0.3),
        Fault(0.8, "wipe", "a", 0.1),
        Fault(1.2, "rollback", "d", 0.1, 0.1),
        Fault(0.5, "skew", "b", 1, -5000),
        Fault(0.2, "disk_slow", "c", 0.5, 3),
        Fault(0.6, "kill_station", "c:d", 0.1),
        Fault(0.9, "pause_station", "c:d", 0.1),
        Fault(1.1, "wipe_station", "c:d", 0.1),
        Fault(1.3, "dark", "c:d", 0.2),
        Fault(1.6, "dim", "c:d", 0.2, 0.5),
        Fault(1.7, "noisy", "c:d", 0.2, 0.01),
        Fault(1.5, "cut", "b:c", 0.2),
        *(Fault(0, action, "*", 2, 0.01) for action in ("loss", "duplicate", "reorder")),
        Fault(1, "delay", "c", 0.5, 3),
    ]
    # Those of whole hosts need etcd, and are in tests/takeover/test_replay.py.
    assert {fault.action for fault in faults} | HOST_ACTIONS == {
        name for name, action in ACTIONS.items() if not action.virtual_only
    }
    write_scenario(Scenario(LINKS, ORDERS, faults), tmp_path / "in")
    out = tmp_path / "out"

    assert entlink("bench", tmp_path / "in", "--out", out, "--drain", 0.3) == 0

    rows, figures = outputs(out)
    assert len(rows) == len(ORDERS)
    assert (rows[-2]["outcome"], rows[-2]["reason"]) == ("failed", "cancelled")
    assert (rows[-1]["outcome"], rows[-1]["reason"]) == ("refused", "too_few_qubits")
    assert {row["pairs"] for row in rows if row["outcome"] == "fulfilled"} == {"2"}
    assert all(figures[name] is not None for name in REQUIRED_FIGURES)
    assert figures["pairs_delivered"] == sum(int(row["pairs"]) for row in rows)
    [minute] = figures["minutes"]
    assert minute["orders"] == len(ORDERS) and all(minute["footprint"].values())
    assert (figures["crashes"], figures["leftovers"]["silent_nodes"]) == ([], 0)
    assert {f.action for f in history(out, records.Fault)} >= NODE_OUTAGES | STATION_OUTAGES
    assert "no broken promise" in capsys.readouterr().out
    assert not list(out.glob("running-*"))


def test_a_real_station_is_dim_and_noisy_on_schedule(tmp_path):
    faults = [Fault(0.2, "noisy", "a:b", 1, 0.01), Fault(1.2, "dim", "a:b", 0.6, 0)]
    write_scenario(Scenario(LINKS[:1], [*ORDERS[:20], ORDERS[-2]], faults), tmp_path / "in")
    out = tmp_path / "out"
    assert entlink("bench", tmp_path / "in", "--out", out, "--drain", 0.3) == 0
    (started,) = history(out, records.RunStarted)
    made = [
        ((record.t - started.t) / 1e9, record.fidelity)
        for record in read_truth(out / "truth.jsonl")
        if isinstance(record, records.Born | records.MeasuredBatch)
    ]
    assert {fidelity for at_s, fidelity in made if 0.21 < at_s < 1.79} == {0.97}
    assert {fidelity for at_s, fidelity in made if not 0.19 < at_s < 1.21} == {None}
    assert not any(1.21 < at_s < 1.79 for at_s, _ in made)


def play_on_two_hosts(folder, victim, sign, meanwhile, drain_s):
    """Kill a host once its history holds `sign`, call `meanwhile`, and start the host again."""
    kits, shares = folder / "kits", folder / "shares"
    write_scenario(Scenario(LINKS, ORDERS), folder / "in")
    command = "multihost", "prepare", folder / "in", "--hosts", ",".join(HOSTS), "--out", kits
    assert entlink(*command, "--drain", drain_s, "--retention", 90) == 0
    started, latest = [], {}

    def start(host):
        command = "multihost", "run", kits / host, "--out", shares / host, "--wait", "60"
        latest[host] = subprocess.Popen([sys.executable, "-m", "entlink", *command])
        started.append(latest[host])

    try:
        for host in HOSTS:
            start(host)
        # The latest records are in a part's tail.
        while not any(sign in p.read_bytes() for p in (shares / victim).glob("history/*.jsonl*")):
            assert latest[victim].poll() is None
            time.sleep(0.02)
        latest[victim].kill()
        latest[victim].wait()
        meanwhile()
        start(victim)
        assert [process.wait() for process in latest.values()] == [0, 0]
    finally:
        for process in started:
            process.kill()
            process.wait()


def test_on_loopback_the_hosts_probes_get_a_reserved_port(tmp_path):
    settings = Settings(1, 10, "entlink")
    kit, _ = prepare("t", Scenario(LINKS), settings, HOSTS, None, tmp_path)
    port = json.loads(kit.manifest.read_text())["plan"]["beacon_port"]
    with socket.socket() as probe, pytest.raises(OSError, match="in use"):
        probe.bind((HOSTS[0], port))


def test_the_applications_of_an_empty_replacement_count_as_successors(tmp_path):
    victim, shares = HOSTS[1], tmp_path / "shares"

    def replace():
        (shares / victim).rename(shares / "lost")
        for name in ("data", "nature", "truth"):
            (tmp_path / "kits" / victim / "network" / name).rename(tmp_path / name)

    play_on_two_hosts(tmp_path, victim, b'"cursor"', replace, drain_s=6)

    assert entlink("multihost", "merge", tmp_path / "in", shares, "--out", tmp_path / "out") == 0
    assert "b" in {resumed.node for resumed in history(tmp_path / "out", records.Resumed)}


@pytest.mark.parametrize("records_too", [False, True])
def test_what_a_power_cut_takes_from_young_files_is_unverified(tmp_path, records_too):
    victim, shares = HOSTS[0], tmp_path / "shares"

    def lose_unsynced_writes():
        network = tmp_path / "kits" / victim / "network"
        paths = [*network.glob("truth/*"), *network.glob("nature/*")]
        for path in [*paths, *(shares / victim).glob("*/*.jsonl")] if records_too else paths:
            path.write_bytes(b"")

    play_on_two_hosts(tmp_path, victim, b'"cursor"', lose_unsynced_writes, drain_s=6)

    status = entlink("multihost", "merge", tmp_path / "in", shares, "--out", tmp_path / "out")
    figures = outputs(tmp_path / "out")[1]
    assert (status, figures["violation_details"]) == (0, [])
    assert figures["unverified"]["pairs_without_truth"] > 0


def test_a_replay_across_hosts_survives_the_kill_of_one(tmp_path, capsys):
    scenario, shares = tmp_path / "in", tmp_path / "shares"

    def keep_a_copy():
        shutil.copytree(shares / HOSTS[0], tmp_path / "unfinished")

    play_on_two_hosts(tmp_path, HOSTS[0], b'"outcome"', keep_a_copy, drain_s=0.5)

    layout = Kit(tmp_path / "kits" / HOSTS[0]).layout
    assert load_network(layout).retention_s == 90
    assert not layout.secrets("b").exists()
    assert entlink("multihost", "merge", scenario, shares, "--out", tmp_path / "whole") == 0
    rows, figures = outputs(tmp_path / "whole")
    assert len(rows) == len(ORDERS)
    assert figures["hosts"] == 2
    assert figures["answer_p50_ms"] > 0 and not any(row["submit_ms"] for row in rows)
    assert figures["clock_error_ms"] > 0
    # The kill takes a node and its station at once, so an open order's pairs can be in doubt.
    in_doubt = pairs_in(lost for lost in history(tmp_path / "whole", records.Lost) if lost.in_doubt)
    never_made = in_doubt - pairs_in(read_truth(tmp_path / "whole" / "truth.jsonl"))
    assert figures["unverified"].get("pairs_without_truth", 0) == len(never_made)
    assert {killed.node for killed in history(tmp_path / "whole", records.Killed)} == {"a", "c"}
    faults = history(tmp_path / "whole", records.Fault)
    assert {fault.target for fault in faults if fault.action == "kill"} == {"a", "c"}

    # Had it never come back, its simulators' truth would be missing.
    merge = "multihost", "merge", scenario, tmp_path / "unfinished"
    assert entlink(*merge, shares / HOSTS[1], "--out", tmp_path / "part") == 0
    assert outputs(tmp_path / "part")[1]["unverified"]["pairs_without_truth"] > 0
    assert entlink(*merge, shares, "--out", tmp_path / "twice") == 2
    assert "copies of one host's output" in capsys.readouterr().err


@pytest.fixture(scope="module")
def virtual_demo(tmp_path_factory):
    folder = tmp_path_factory.mktemp("demo")
    assert entlink("scenario", "demo", folder / "in", "--seconds", 5) == 0
    assert entlink("bench", folder / "in", "--out", folder / "out", "--virtual") == 0
    return folder / "out"


def test_the_same_seed_gives_the_same_virtual_run(virtual_demo, tmp_path):
    assert entlink("bench", virtual_demo / "scenario", "--out", tmp_path, "--virtual") == 0
    for name in ("history.jsonl", "truth.jsonl", "results.csv", "report.json"):
        assert (tmp_path / name).read_bytes() == (virtual_demo / name).read_bytes()


def test_applications_hold_their_qubits_for_as_long_as_the_order_says(virtual_demo):
    delivered = {(r.node, r.order): r.t for r in history(virtual_demo, records.Stored)}
    holds_ns = [r.t - delivered[r.node, r.order] for r in history(virtual_demo, records.Released)]
    assert len(holds_ns) == len(delivered) > 100
    assert all(4.99e6 < hold < 5.5e6 for hold in holds_ns)


def test_the_demo_tells_of_a_fulfilment_a_stream_across_a_kill_and_a_refusal(virtual_demo):
    sensing, key, hopeless = tell(audit_folder(virtual_demo))
    assert "fulfilled after" in sensing and "the same 8 pairs" in sensing
    assert "was killed" in key and "fulfilled after" in key
    assert "refused as hopeless" in hopeless and "counter-offer" in hopeless


def test_a_broken_promise_reaches_every_report(virtual_demo, tmp_path):
    out = Outputs(shutil.copytree(virtual_demo, tmp_path / "out"))
    lines = list(read_part(out.history))
    stored = next(line for line in lines if isinstance(line, records.Stored))
    stored.bells = bytes(bell ^ 1 for bell in stored.bells)
    out.history.write_bytes(msgspec.json.Encoder().encode_lines(lines))
    scenario = read_scenario(out.folder / "scenario")

    figures, _ = out.conclude("<b>", scenario, Settings(1, 10, "entlink"), [Usage()], virtual=True)

    assert outputs(out.folder)[1]["violations"] == 1
    assert "FAILED" in summary(figures)
    page = out.page.read_text()
    assert "wrong_label" in page and "<h1>&lt;b&gt;</h1>" in page
    assert page.count("<svg") == 4 and "http" not in page and "<script" not in page


def test_the_reports_counts_agree_and_leave_nothing_out(tmp_path, capsys):
    faults = [
        Fault(0.5, "kill", "c", 2),
        *(Fault(n / 100, "cut", "a:b", 0.001) for n in range(210)),
    ]
    measured = Order(0, "short", "d", "c", "measure", 10, 0.9, 9000, False, 0)
    write_scenario(Scenario(LINKS, [measured, *ORDERS], faults), tmp_path)
    assert entlink("bench", tmp_path, "--out", tmp_path / "out", "--virtual") == 0
    lines = {line[:11].strip(): line[11:] for line in capsys.readouterr().out.splitlines()}
    counts = outputs(tmp_path / "out")[1]["orders"]
    assert counts["unanswered"] and counts["cancelled"]
    for label, key in ("Refused", "refused"), ("Failed", "failed"), ("No answer", "unanswered"):
        assert sum(map(int, re.findall(r"\d+", lines.get(label, "")))) == counts[key]
    assert re.match("stored p50 .*; measured p50", lines["Wait"])
    page = (tmp_path / "out" / "report.html").read_text()
    assert page.count("<td>cut a:b") == 210
    assert re.search(r"\d+ orders that a fault or stall excuses", page)


def test_a_replay_needs_no_extra(tmp_path):
    write_scenario(Scenario(LINKS, ORDERS), tmp_path)
    code = "import sys; sys.modules.update(numpy=None, matplotlib=None)"
    run = "from entlink.cli import main; sys.exit(main())"
    arguments = "bench", tmp_path, "--out", tmp_path / "out", "--virtual"
    subprocess.run([sys.executable, "-c", f"{code}; {run}", *arguments], check=True)
    assert "Plots need matplotlib" in (tmp_path / "out" / "report.html").read_text()


def test_a_scenario_without_orders_gives_empty_reports(tmp_path):
    write_scenario(Scenario(LINKS), tmp_path)
    assert entlink("bench", tmp_path, "--out", tmp_path / "out", "--virtual") == 0
    rows, figures = outputs(tmp_path / "out")
    assert (rows, figures["pairs_delivered"], figures["handover_p50_ms"]) == ([], 0, None)


def test_a_wrong_value_stops_everything_before_it_starts(tmp_path, capsys):
    write_scenario(Scenario(LINKS, ORDERS, [Fault(1, "kill", "z", 1)]), tmp_path)
    assert entlink("bench", tmp_path, "--out", tmp_path / "out") == 2
    assert "faults.csv, row 2, column target: 'z'" in capsys.readouterr().err
    assert not (tmp_path / "out").exists()
