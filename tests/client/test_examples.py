"""The examples and the two commands, run as a user would, against real nodes."""

import asyncio
import json
import random
import re
import runpy
import shutil
import signal
import subprocess
import sys
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

import entlink
from tests.support.cluster import PATIENCE_S

EXAMPLES = Path(__file__).parents[2] / "examples"
ENTLINK = sys.executable, "-m", "entlink"


@contextmanager
def started(*command):
    with subprocess.Popen(map(str, command), stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def example(cluster, name, *options):
    credentials = cluster.credential("a", "alice"), cluster.credential("b", "bob")
    return started(sys.executable, EXAMPLES / name, *credentials, *options)


def output_of(process, status=0):
    output = process.stdout.read()
    assert process.wait() == status, output
    return output


def numbers(pattern, text):
    return [float(number) for number in re.search(pattern.replace("#", r"([\d.]+)"), text).groups()]


@contextmanager
def receiver(cluster, orders=1):
    options = "-d", cluster.layout.directory, "--as", "b/bob", "--orders", orders, "--json"
    with started(*ENTLINK, "receive", *options) as process:
        assert json.loads(process.stdout.readline())["type"] == "accepting"
        yield process


def test_the_sensing_loop_finds_the_phase(cluster):
    with example(cluster, "sensing.py", "--periods", 60, "--period-ms", 50) as process:
        estimate, true = numbers(r"= # rad \(true: #", output_of(process))
    assert estimate == pytest.approx(true, abs=0.3)  # five standard deviations


def test_chsh_finds_the_violation_that_the_fidelity_predicts(cluster):
    with example(cluster, "chsh.py", "--pairs", 1500) as process:
        s, deviation, predicted = numbers("S = # ± #, predicted #", output_of(process))
    assert s > 2 + 4 * deviation
    assert s == pytest.approx(predicted, abs=5 * deviation)


def test_bbm92_makes_a_key_across_a_restart_of_each_node(cluster):
    with example(cluster, "bbm92.py", "--pairs", 5000) as process:
        for node in "ab":
            assert "so far" in process.stdout.readline()
            cluster.kill_and_restart(node)
        output = output_of(process)
    assert "fulfilled" in output and "5000 pairs at both ends" in output
    assert numbers("error rate = #", output)[0] < 0.04  # 0.013 at a fidelity of 0.98
    assert numbers("key length = #", output)[0] > 0
    hers, his = re.findall(r"^(?:alice|bob): (key .*)", output, re.MULTILINE)
    assert hers == his and "the check passed" in output


@pytest.mark.parametrize("error_rate", [0.002, 0.02, 0.08])
def test_bbm92_corrects_every_error_and_discloses_little_more_than_it_must(error_rate):
    bbm92, rng = runpy.run_path(str(EXAMPLES / "bbm92.py")), random.Random(1)
    hers = [rng.getrandbits(1) for _ in range(5000)]
    his, asked = [bit ^ (rng.random() < error_rate) for bit in hers], []

    class Alice:
        send = asked.append

        async def receive(self):
            return [[bbm92["parity"](hers, block) for block in asked[-1]]]

    bbm92["cascade"].__globals__["random"] = rng
    asyncio.run(bbm92["cascade"](his, error_rate, Alice()))
    assert his == hers
    assert sum(map(len, asked[:-1])) < 1.5 * len(hers) * bbm92["entropy"](error_rate) + 50


@pytest.mark.skipif(not shutil.which("node"), reason="Node.js is not installed")
def test_the_javascript_client_gets_the_same_pairs(cluster):
    command = "node", EXAMPLES / "order.mjs", cluster.credential("a", "alice"), "b", "bob"
    with receiver(cluster) as far, started(*command) as near:
        ours = re.findall(r"^(a:b/\S+) \S+ [01]$", output_of(near), re.MULTILINE)
        *theirs, outcome = map(json.loads, output_of(far).splitlines())
    assert len(ours) == 4
    assert ours == [line["id"] for line in theirs if line["type"] == "pair"]
    assert outcome["state"] == "fulfilled"


@pytest.mark.parametrize("options", [["--together"], ["--measure", "--bases", "Z,45:90"]])
def test_order_and_receive_print_the_same_pairs(cluster, options):
    order = *ENTLINK, "order", "--credential", cluster.credential("a", "alice"), "b/bob", "-n", 5
    with receiver(cluster) as far, started(*order, *options) as near:
        _, *pairs, outcome = output_of(near).splitlines()
        theirs = [json.loads(line) for line in output_of(far).splitlines()]
    assert outcome.endswith("fulfilled")
    assert [line.split()[0] for line in pairs] == [line["id"] for line in theirs[1:6]]


def test_order_and_receive_print_each_period_of_a_standing_order(cluster):
    order = *ENTLINK, "order", "--credential", cluster.credential("a", "alice"), "b/bob", "-n", 2
    with receiver(cluster) as far, started(*order, "--periods", 4, "--period-ms", 300) as near:
        ours = output_of(near)
        theirs = [json.loads(line) for line in output_of(far).splitlines()]
    assert re.findall(r"period (\d) (?:served|missed)", ours) == list("0123")
    assert [line["period"] for line in theirs if line["type"] == "period"] == [0, 1, 2, 3]
    assert re.findall(r"^a:b/\S+", ours, re.M) == [x["id"] for x in theirs if x["type"] == "pair"]
    assert "served" in ours and ours.endswith("fulfilled\n")


def test_order_prints_its_pairs_on_a_terminal_without_greek(cluster, monkeypatch):
    monkeypatch.setenv("PYTHONIOENCODING", "ascii")
    order = *ENTLINK, "order", "--credential", cluster.credential("a", "alice"), "b/bob"
    with receiver(cluster), started(*order) as near:
        assert re.search(r"GREEK CAPITAL LETTER P[HS]I.*\n.*fulfilled", output_of(near))


def test_receive_ends_quietly_when_nobody_reads_its_pairs(cluster, capfd):
    receive = *ENTLINK, "receive", "--credential", cluster.credential("b", "bob")
    order = *ENTLINK, "order", "--credential", cluster.credential("a", "alice"), "b/bob"
    with started(*receive) as far:
        assert "accepts" in far.stdout.readline()
        with started(*order, "--measure", "-n", 20_000, "--deadline-ms", 600_000):
            assert "orders" in far.stdout.readline()
            far.stdout.close()
            assert far.wait(PATIENCE_S) == 128 + signal.SIGPIPE
    assert "BrokenPipeError" not in capfd.readouterr().err


def test_a_script_that_never_closes_its_client_still_passes_on_its_verdict(cluster):
    script = (
        f"import entlink; client = entlink.Client({str(cluster.credential('a', 'alice'))!r});"
        "client.connect().create_keep('b', 'bob', pairs=999, min_fidelity=0.5, deadline_ms=1e6)"
    )
    with receiver(cluster) as far, started(sys.executable, "-c", script) as near:
        output_of(near)
        lines = map(json.loads, output_of(far).splitlines())  # Voids can follow the outcome.
        assert [line["reason"] for line in lines if line["type"] == "outcome"] == ["cancelled"]


def test_order_explains_a_refusal_and_a_mistake(cluster):
    order = *ENTLINK, "order", "-d", cluster.layout.directory, "--as", "a/alice", "b/bob"
    with started(*order, "--quote", "-n", 500, "--deadline-ms", 10) as process:
        assert re.match(r"refused: hopeless.*\n  or ask for", output_of(process, 1))
    with started(*order, "--confidence", 1) as process:
        assert re.search(
            r"too seldom.*\n  or ask for .*, at confidence 0\.99", output_of(process, 1)
        )
    mistake = subprocess.run([*map(str, order), "-n", "0"], capture_output=True, text=True)
    assert mistake.returncode == 2
    assert re.fullmatch(r"entlink order: .*terms\.pairs.*\n", mistake.stderr)


def test_receive_lets_no_more_orders_in_at_once_than_it_will_read(cluster):
    terms = {"pairs": 10, "min_fidelity": 0.8, "deadline_ms": 60_000}
    with receiver(cluster) as process, entlink.Client(cluster.credential("a", "alice")) as client:
        process.send_signal(signal.SIGSTOP)
        client.create_measure("b", "bob", **terms)
        with pytest.raises(entlink.Refused, match="over_receiver_limit"):
            client.create_measure("b", "bob", **terms)


def test_receive_reads_the_orders_that_got_in_before_it_could_stop_them(cluster):
    terms = {"pairs": 1, "min_fidelity": 0.8, "deadline_ms": 60_000, "wait": True}
    with (
        receiver(cluster, orders=18) as process,
        entlink.Client(cluster.credential("a", "alice")) as alice,
    ):
        list(alice.create_measure("b", "bob", **terms))
        process.send_signal(signal.SIGSTOP)
        orders = [alice.create_measure("b", "bob", **terms) for _ in range(18)]
        process.send_signal(signal.SIGCONT)
        assert all(list(order) and order.outcome().fulfilled for order in orders)


def test_receive_takes_no_more_orders_than_it_has_yet_to_read(cluster):
    terms = {"pairs": 1, "min_fidelity": 0.8, "deadline_ms": 60_000}
    with (
        receiver(cluster, orders=2) as process,
        entlink.Client(cluster.credential("a", "alice")) as alice,
    ):
        list(alice.create_measure("b", "bob", **terms))
        process.send_signal(signal.SIGSTOP)
        admitted = []
        for _ in range(20):
            with suppress(entlink.Refused):
                admitted.append(alice.create_measure("b", "bob", **terms))
        assert len(admitted) <= 1
