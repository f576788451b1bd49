"""`entlink plan`, and the delays that it and `entlink bench --virtual` reckon with."""

import json
import math
import random
import re

import pytest
from msgspec.structs import replace

from entlink.cli import main
from entlink.lab.scenario import Fault, Order, Scenario, blocks, write_scenario
from entlink.lab.virtual.forecast import recorded_traffic
from entlink.model.orders import Terms

SENSING = "-n", 8, "--together", "--min-fidelity", 0.9, "--deadline-ms", 200, "--hold-ms", 5
ROOMY = blocks.make_link(0, 1, 8, 8, 60, 2, 2e-3)
SLOW = replace(ROOMY, emitters=1, success_prob=5e-6, decay_ms=600_000)
FLEETING = blocks.make_link(0, 1, 8, 8, 1.5, 2, 2e-3)
"""Real processes take about 1 ms to hand a pair over, and fulfil under 1% of its orders."""
ONE_PAIR = Terms("keep", 1, 0.9, 30, together=True, hold_ms=1)


@pytest.fixture
def entlink(capsys):
    def run(*arguments):
        status, output = main(list(map(str, arguments))), capsys.readouterr()
        return status, output.out + output.err

    return run


@pytest.fixture
def scenario(tmp_path):
    def write(link, seconds=0, own_id=None):
        orders = blocks.traffic(random.Random(1), seconds, 50, "sense", [link], ONE_PAIR)
        orders = [replace(order, own_id=own_id) for order in orders]
        write_scenario(Scenario([link], orders), tmp_path / "scenario")
        return tmp_path / "scenario"

    return write


def replay(entlink, folder, *options):
    out = folder.parent / "out"
    assert entlink("bench", folder, "--out", out, "--virtual", *options)[0] == 0
    return json.loads((out / "report.json").read_text())


def table(output):
    """By qubits, the emitters and the percentage fulfilled."""
    rows = re.findall(r"^ *(\d+) +(\d+) +([\d.]+)%", output, re.MULTILINE)
    return {int(qubits): (int(emitters), float(share)) for qubits, emitters, share in rows}


def write_results(folder, handover_ms, answer_ms, count=400):
    """As a real run's, with a tenth of the hand-overs at least 1.4 times the median."""
    rng, folder = random.Random(1), folder / "real"
    rows = [
        f"{handover_ms * rng.lognormvariate(0, math.log(1.4) / 1.28)},{answer_ms},0"
        for _ in range(count)
    ]
    folder.mkdir()
    (folder / "results.csv").write_text(
        "\n".join(["handover_ms,answer_ms,submit_ms", *rows, ",0.5,0"])
    )
    return folder


def plan_of(entlink, folder, link, orders, *options):
    write_scenario(Scenario([link], orders), folder)
    return entlink("plan", folder, "--target", 0.9, *options)[1]


def test_a_long_stored_order_is_played_to_its_end(entlink, tmp_path):
    order = Order(0, "app", SLOW.a, SLOW.b, "keep", 8, 0.6, 120_000, True, 5)
    assert "fulfils 100.0%" in plan_of(entlink, tmp_path / "long", SLOW, [order], "--orders", 2)


def test_a_scenario_whose_queue_grows_is_warned_of(entlink, tmp_path):
    link = replace(ROOMY, qubits=1, emitters=1, success_prob=1e-4)
    terms = "measure", 10, 0.8, 120_000, False, 0
    orders = [Order(n / 1.5, "app", SLOW.a, SLOW.b, *terms) for n in range(100)]
    assert "still open" in plan_of(entlink, tmp_path / "growing", link, orders, "--orders", 40)


def test_a_virtual_run_shows_the_delays_that_it_was_given_or_up_to_a_third_more(
    entlink, scenario, tmp_path
):
    """The answers' delay is fitted with a sync, which only an order without a ticket waits for."""
    figures = replay(
        entlink, scenario(ROOMY, 48, own_id=True), "--delays", write_results(tmp_path, 2, 6)
    )
    assert 1 <= figures["handover_ms"]["p50"] / 2 <= 4 / 3
    assert 1 <= figures["handover_ms"]["p90"] / 2.8 <= 4 / 3
    assert figures["answer_p50_ms"] == pytest.approx(6, rel=0.15)


def test_by_default_neither_promises_pairs_that_no_real_process_could_hand_over(entlink, scenario):
    folder = scenario(FLEETING, 3)
    assert replay(entlink, folder)["orders"]["fulfilled_share"] < 0.05
    assert replay(entlink, folder, "--ideal")["orders"]["fulfilled_share"] > 0.95
    status, output = entlink("plan", folder, "--orders", 40)
    assert status == 1
    assert table(output)[8][1] <= 5


@pytest.mark.parametrize("qubits", [4, 40])
def test_it_finds_the_least_number_of_qubits_from_either_side(entlink, scenario, qubits):
    links = scenario(blocks.make_link(0, 1, qubits, qubits, 60, 10)) / "links.csv"
    status, output = entlink("plan", links, "--rate", 8, *SENSING, "--orders", 120, "--target", 0.9)
    needed, tries = int(re.search(r"For 90% it needs (\d+) qubits", output)[1]), table(output)
    assert status == 0
    assert 20 <= needed <= 23
    assert tries[needed - 1][1] < 90 <= tries[needed][1]
    assert all(emitters == count for count, (emitters, _) in tries.items())


def test_more_qubits_do_not_help_one_emitter(entlink, scenario):
    links = scenario(blocks.make_link(0, 1, 8, 1, 60, 10)) / "links.csv"
    status, output = entlink("plan", links, "--rate", 1, *SENSING, "--orders", 8)
    assert status == 1
    assert set(table(output).values()) == {(1, 0)}
    assert "reaches 99%. With those:\n  100.0% refused: hopeless" in output


def test_a_plan_agrees_with_a_replay_and_takes_delays_as_it_does(entlink, scenario, tmp_path):
    folder = scenario(blocks.make_link(0, 1, 1, 1, 60, 2, 2e-3), 30)
    delays = "--delays", write_results(tmp_path, 2, 5)
    shares = []
    for options in ((), delays):
        _, output = entlink("plan", folder, "--orders", 1500, "--target", 0.01, *options)
        shares.append(table(output)[1][1] / 100)
        replayed = replay(entlink, folder, *options)["orders"]["fulfilled_share"]
        assert shares[-1] == pytest.approx(replayed, abs=0.08)
    assert shares[0] > shares[1] + 0.08


def test_it_warns_of_a_queue_that_hides_an_overload(entlink, scenario):
    links = scenario(blocks.make_link(0, 1, 1, 1, 60, 2, 1e-3)) / "links.csv"
    _, output = entlink("plan", links, "--rate", 150, "--orders", 200)
    assert table(output) == {1: (1, 100)}
    assert "The queue may be growing" in output


def test_it_warns_of_delays_from_a_run_that_refused_in_its_slow_moments(
    entlink, scenario, tmp_path
):
    rows = ["handover_ms,answer_ms,submit_ms,cause", *["1,3,0,"] * 40, *[",2,0,delay"] * 60]
    (tmp_path / "results.csv").write_text("\n".join(rows))
    _, output = entlink("plan", scenario(ROOMY, 0.1), "--orders", 4, "--delays", tmp_path)
    assert "refused 60% of its orders for being slow" in output


def test_delays_too_uneven_for_a_virtual_link_are_named_as_the_cause(entlink, scenario, tmp_path):
    rows = ["handover_ms,answer_ms,submit_ms", *["0.5,4,0"] * 30, *["500,4,0"] * 10]
    (tmp_path / "results.csv").write_text("\n".join(rows))
    status, output = entlink("plan", scenario(ROOMY, 0.1), "--orders", 4, "--delays", tmp_path)
    assert status == 2 and output.endswith("is not serving\n")
    assert "a tenth of the hand-overs took 1000 times the median" in output


def test_the_parts_of_a_scenario_keep_their_faults():
    orders = [blocks.order(random.Random(1), at_s, "x", ROOMY, ONE_PAIR) for at_s in range(8)]
    runs = recorded_traffic(Scenario([ROOMY], orders, [Fault(1, "dark", "*", 2, 0)]), ROOMY, 8)
    assert [[order.at_s for order in run.orders] for run in runs] == [[0, 1]] * 4
    assert [[(f.at_s, f.for_s) for f in run.faults] for run in runs] == [[(1, 2)], [(0, 1)], [], []]


@pytest.mark.parametrize(
    ("command", "message"),
    [
        ("plan LINKS", "give --rate"),
        ("plan FOLDER --rate 5", "--rate needs a links.csv"),
        ("plan FOLDER", "has no orders on n0000:n0001"),
        ("plan LINKS --link a:b", "has no link 'a:b'"),
        ("plan LINKS --rate 5 --target 99", "'99' is not above 0 and at most 1"),
        ("plan LINKS --rate 5 --min-fidelity 90", "<= 1.0 - at `$.min_fidelity`"),
        ("plan LINKS --rate 5 --deadline-ms 1", "`deadline_ms` must be at least 6"),
        ("plan LINKS --rate 5 --measure --together", "--together applies only to stored pairs"),
        ("plan LINKS --rate 5 --delays FOLDER", "results.csv: No such file"),
        ("plan LINKS --rate 5 --delays SHORT", "has 3 fulfilled stored orders, and delays need 30"),
        ("bench FOLDER --out SHORT --delays SHORT", "--delays needs --virtual"),
    ],
)
def test_bad_input_is_named(entlink, scenario, tmp_path, command, message):
    folder = scenario(ROOMY)
    paths = {
        "FOLDER": folder,
        "LINKS": folder / "links.csv",
        "SHORT": write_results(tmp_path, 1, 3, 3),
    }
    status, output = entlink(*(paths.get(word, word) for word in command.split()))
    assert status == 2
    assert message in output
