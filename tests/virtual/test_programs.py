"""Programs through real nodes, in JSON: their results, their limits, and faults."""

import math

import pytest
from msgspec.structs import replace

from entlink.hardware.processor import Executed
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.process import Step
from entlink.lab.virtual.search.sweep import run_seed
from entlink.link.hardware.repeats import REMEMBERED
from entlink.model.orders import Terms
from entlink.model.physics import X, Y, Z
from entlink.node.programs.service import MAX_WAITING, OPERATION_PRICE_NS
from entlink.runtime.drivers.processors import ABANDONED_NS
from entlink.simulator.processor import driver
from tests.support.processors import PERFECT, Programmer, op
from tests.support.virtual import SENSING, audited, delivered, link, run_to_end

HELD = Terms("keep", 1, 0.8, 5000, hold_ms=10_000)
TURNS = None, "z", "x", "y"


def network(*ends, fidelity=1.0, **settings):
    links = [link(*each, fidelity=fidelity, decay_ms=1e12) for each in ends or ["ab"]]
    return Cluster(links, ("app", "other"), processor=replace(PERFECT, **settings))


def stored(cluster, node="a", peer="b", pairs=1):
    """Returns each pair's ID, and the move that makes it Φ+."""
    order = cluster.app(node).order(peer, replace(HELD, pairs=pairs))
    assert run_to_end(cluster, order) == ["fulfilled"]
    pairs = delivered(cluster, node, order)
    return [(pair, op("move", pair, half_turn=TURNS[bell])) for pair, _, bell in pairs]


def along(basis):
    return {"theta": basis.theta, "phi": basis.phi}


def measured_in_link(client, pair, basis=Z):
    client.ref += 1
    action = {"type": "measure", "pair": pair, "basis": along(basis)}
    client.send("operate", ref=client.ref, actions=[action])
    return client.answer(client.ref)[0]


def ghz(names):
    joins = [op("cnot", names[0], name) for name in names[1:]]
    return [*(op("new", name) for name in names), op("h", names[0]), *joins]


@pytest.mark.parametrize(
    ("gates", "basis", "bit"),
    [
        ("", Z, 0), ("x", Z, 1), ("y", Z, 1), ("h", X, 0), ("hz", X, 1), ("hx", X, 0),
        ("hy", X, 1), ("hs", Y, 0), ("htt", Y, 0), ("hsss", Y, 1),
    ],
)  # fmt: skip
def test_each_gate_does_what_its_name_says(gates, basis, bit):
    client = Programmer(network(), "a")
    program = op("new", "q"), *(op(g, "q") for g in gates), op("measure", "q", basis=along(basis))
    assert {client.run(*program)[-1] for _ in range(20)} == {bit}


def test_a_swap_of_noisy_pairs_has_the_textbook_fidelity():
    cluster = network("ab", "bc", fidelity=0.9)
    a, b, c = (Programmer(cluster, node) for node in "abc")
    agreed = []
    for basis in (X, Y, Z) * 20:
        for (left, move_left), (right, move_right) in zip(
            stored(cluster, "b", "a", 15), stored(cluster, "b", "c", 15), strict=True
        ):
            early = measured_in_link(a, left, basis) if len(agreed) % 2 else None
            swap = op("cnot", left, right), op("h", left), op("measure", left), op("measure", right)
            *_, phase, flip = b.run(move_left, move_right, *swap)
            at_a = measured_in_link(a, left, basis) if early is None else early
            at_c = c.run(op("move", right), op("measure", right, basis=along(basis)))[1]
            agreed.append(at_a ^ at_c == {X: phase, Y: phase ^ flip ^ 1, Z: flip}[basis])
    fidelity = (3 * sum(agreed) / len(agreed) - 1) / 2
    assert fidelity == pytest.approx(0.81333, abs=0.05)  # three standard deviations
    audited(cluster)


def test_a_kept_measurement_leaves_the_state_that_it_found():
    client = Programmer(network(), "a")
    tilted = op("measure", "q", basis={"theta": 1.2, "phi": 0.4})
    answers = [client.run(op("new", "q"), tilted | {"keep": True}, tilted) for _ in range(30)]
    assert {tuple(answer) for answer in answers} == {(0, 0, 0), (0, 1, 1)}


def test_a_state_is_shown_only_where_the_operator_allows_it():
    program = op("new", "q"), op("rotate", "q", axis="x", angle=math.pi / 2), op("state", "q")
    matrix = Programmer(network(), "a").run(*program)[-1]
    assert [complex(*entry) for row in matrix for entry in row] == pytest.approx(
        [0.5, 0.5j, -0.5j, 0.5]
    )
    assert Programmer(network(show_states=False), "a").run(*program)["code"] == "denied"


def test_a_gone_qubit_takes_with_it_only_those_that_it_meets():
    client = Programmer(network(), "a")
    client.run(op("new", "met"), op("new", "spared"))
    program = op("move", "a:b/nothing"), op("cz", "met", "a:b/nothing"), op("x", "spared")
    assert client.run(*program) == [None, None, 0]
    assert client.run(op("measure", "met"), op("measure", "spared")) == [None, 1]


def test_applications_cannot_touch_each_others_qubits():
    cluster = network()
    owner, other = Programmer(cluster, "a"), Programmer(cluster, "a", "other")
    (moved, move), (unmoved, _) = stored(cluster, pairs=2)
    owner.run(op("new", "q"), move)
    attempts = op("x", "q"), op("move", unmoved), op("move", moved), op("release", moved)
    assert other.run(*attempts) == [None] * 4
    assert other.run(op("new", "q"), op("x", "q")) == [0, 0]
    assert owner.run(op("measure", "q"), op("move", unmoved), op("x", moved)) == [0, 0, 0]


LETTERS = "abcdefghijklmnop"


@pytest.mark.parametrize(
    ("limit", "program"),
    [
        ("operations", [op("z", "own")] * 199),
        ("qubits_per_application", [op("new", name) for name in LETTERS[:15]]),
        ("entangled", ghz(LETTERS[:13])),
        ("state", [*ghz(LETTERS[:5]), op("state", "a", whole=True)]),
        ("state", [op("state", "own")] * 5),
    ],
)
def test_a_program_past_a_limit_is_refused_whole_with_its_name(limit, program):
    cluster = network(qubits_per_application=16)
    client, ((pair, move),) = Programmer(cluster, "a"), stored(cluster)
    client.run(op("new", "own"))
    refusal = client.run(move, op("x", "own"), *program)
    assert (refusal["code"], refusal["limit"]) == ("over_limit", limit)
    assert client.run(op("measure", "own"), op("x", "a")) == [0, None]
    assert measured_in_link(client, pair) is not None


@pytest.mark.parametrize("grown_at", "ab")
def test_a_state_that_earlier_programs_have_grown_leaves_the_half_in_its_link(grown_at):
    cluster = network()
    near, far, ((pair, move),) = Programmer(cluster, "a"), Programmer(cluster, "b"), stored(cluster)
    if grown_at == "a":
        near.run(*ghz(LETTERS[:11]))
    else:
        far.run(op("move", pair), *ghz(LETTERS[:10]), op("cz", pair, "a"))
        near.run(op("new", "a"))
    assert near.run(move, op("cnot", pair, "a"))["limit"] == "entangled"
    assert near.run(op("measure", pair)) == [None]
    assert measured_in_link(near, pair) is not None


def test_halves_whose_partners_share_a_state_count_that_state_once():
    cluster = network()
    near, far = Programmer(cluster, "a"), Programmer(cluster, "b")
    (first, move_first), (second, move_second) = stored(cluster, pairs=2)
    joins = op("cz", first, "a"), op("cz", second, "a")
    far.run(op("move", first), op("move", second), *ghz(LETTERS[:8]), *joins)
    assert near.run(move_first, move_second, op("cz", first, second)) == [0, 0, 0]


def test_a_processor_that_dies_before_its_check_leaves_the_half_in_its_link():
    cluster = network()
    client, ((pair, move),) = Programmer(cluster, "a"), stored(cluster)
    client.run(op("new", "q"))
    cluster.inject("kill_processor", "*", 100)
    assert client.run(move, op("cz", pair, "q"))["code"] == "busy"
    assert measured_in_link(client, pair) is not None


def test_a_half_that_is_already_there_is_never_taken_to_have_been_turned():
    cluster = network()
    client, ((pair, _), (turned, _)) = Programmer(cluster, "a"), stored(cluster, pairs=2)
    assert client.run(op("move", pair), op("move", turned, half_turn="x")) == [0, 0]
    assert "already been moved" in client.run(op("move", pair, half_turn="x"))["message"]
    assert client.run(op("move", pair), op("move", turned, half_turn="x")) == [0, 0]
    assert client.run(op("move", turned)) == [0]


@pytest.mark.parametrize("partner", ["moved before", "moved meanwhile"])
def test_of_two_programs_that_race_for_a_state_the_later_is_refused_whole(partner):
    cluster = network()
    near, far, ((pair, move),) = Programmer(cluster, "a"), Programmer(cluster, "b"), stored(cluster)
    far.run(*ghz(LETTERS[:10]), *[op("move", pair)] * (partner == "moved before"))
    cluster.inject("pause_station", "a:b", 0.5)
    ref = near.submit(move, op("new", "q"), op("cnot", pair, "q"))
    cluster.run(0.1)
    refusal = far.run(op("move", pair), op("cz", pair, "a"))
    assert near.answer(ref) == [0, 0, 0] and refusal["limit"] == "entangled"
    (bit,) = near.run(op("measure", "q"))
    if partner == "moved before":
        assert far.run(op("measure", pair)) == [bit]
    else:
        assert measured_in_link(far, pair) == bit


def test_a_program_that_waits_for_a_state_does_not_hold_up_the_one_that_has_reserved_it():
    cluster = network()
    client, ((pair, move),) = Programmer(cluster, "a"), stored(cluster)
    client.run(*ghz("ab"))
    cluster.inject("pause_station", "a:b", 0.2)
    refs = client.submit(move, op("cz", pair, "a")), client.submit(*ghz("c"), op("cz", "b", "c"))
    cluster.run(0.5)
    assert [event["ref"] for event in client.events if "results" in event] == [*refs]


def test_a_node_that_stops_during_a_move_delays_no_measurement_and_gates_only_briefly():
    cluster = network()
    near, far, ((pair, move),) = Programmer(cluster, "a"), Programmer(cluster, "b"), stored(cluster)
    far.run(op("move", pair), op("new", "a"), op("cnot", pair, "a"))
    cluster.inject("pause_station", "a:b", 0.5)
    near.submit(move, op("new", "q"), op("cnot", pair, "q"))
    cluster.run(0.1)
    cluster.inject("pause", "a", 100)
    ref = far.submit(op("measure", "a"))
    cluster.run(0.05)
    assert any(event.get("ref") == ref for event in far.events)
    assert far.run(op("new", "b"), op("cnot", pair, "b"), op("measure", "b"))[2:] == far.answer(ref)


def test_the_processors_size_is_shared_and_a_program_may_reuse_its_own_room():
    cluster = network(qubits=3, qubits_per_application=2)
    first, second = Programmer(cluster, "a"), Programmer(cluster, "a", "other")
    assert first.run(op("new", "a"), op("new", "b")) == [0, 0]
    assert second.run(op("new", "a"), op("new", "b"))["limit"] == "qubits"
    assert second.run(op("new", "a"), op("measure", "a"), op("new", "b")) == [0, 0, 0]


def test_programs_that_are_sent_together_wait_for_room_and_for_each_other():
    client = Programmer(network(qubits_per_application=2), "a")
    refs = [client.submit(op("new", "q")), *(client.submit(op("x", "q")) for _ in range(5))]
    refs += [client.submit(op("new", name), op("measure", name)) for name in LETTERS[:8]]
    assert client.run(op("measure", "q")) == [1]
    assert [set(client.answer(ref)) for ref in refs] == [{0}] * len(refs)


def test_a_departed_clients_qubits_stay_until_their_room_is_needed():
    cluster = network(qubits_per_application=2)
    first, second = Programmer(cluster, "a"), Programmer(cluster, "a", client="second")
    first.run(op("new", "old"), op("new", "recent"), op("x", "recent"))
    first.run(op("pass_on", "old"), op("pass_on", "recent"))
    assert second.run(op("new", "q"))["limit"] == "qubits_per_application"
    first.close()
    cluster.run(0.01)
    assert second.run(op("new", "q"), op("measure", "recent")) == [0, 1]
    assert second.run(op("measure", "old")) == [None]


@pytest.mark.parametrize(
    ("program", "complaint"),
    [
        ([op("cnot", "q", "q")], "operation 0 names one qubit twice"),
        ([op("measure", "q"), op("x", "q")], "operation 1 names a qubit that the program has"),
        ([op("x", "r"), op("new", "r")], "operation 1 brings in a qubit"),
        ([op("new", "q")], "there already is a qubit 'q'"),
    ],
)
def test_a_mistake_is_named(program, complaint):
    client = Programmer(network(), "a")
    client.run(op("new", "q"))
    assert complaint in client.run(*program)["message"]
    assert client.run(op("measure", "q")) == [0]


@pytest.mark.parametrize("wait_s", [0, 0.0003, 0.1])
def test_a_program_that_is_repeated_after_a_reconnection_is_done_once(wait_s):
    cluster = network()
    client = Programmer(cluster, "a")
    client.run(op("new", "q"))
    ref = client.submit(op("x", "q"))
    cluster.run(wait_s)
    again = Programmer(cluster, "a")
    assert again.run(op("x", "q"), ref=ref) == [0]
    assert again.run(op("z", "q"), ref=ref)["code"] == "invalid"
    assert again.run(op("measure", "q")) == [1]


def test_a_repeat_that_is_no_longer_remembered_finds_its_qubits_gone():
    client = Programmer(network(), "a")
    client.run(op("new", "spent"))
    client.run(op("new", "q"), op("release", "spent"))
    client.run(op("x", "q"))
    for _ in range(REMEMBERED):
        client.run(op("x", "nothing"))
    assert client.run(op("x", "q"), ref=3) == [None]
    assert client.run(op("new", "spent"), ref=1) == [None]
    assert client.run(op("measure", "q"), op("measure", "spent"), ref=5000) == [None, None]


@pytest.mark.parametrize("step", [None, Step.RECEIVED, Step.DECIDED, Step.SENDING])
@pytest.mark.parametrize(("action", "for_s"), [("kill_processor", 0.05), ("pause_processor", 3)])
def test_qubits_that_a_fault_of_the_processor_takes_are_reported_gone(action, for_s, step):
    cluster = network()
    near, far, ((pair, move),) = Programmer(cluster, "a"), Programmer(cluster, "b"), stored(cluster)
    near.run(move, op("new", "q"))
    cluster.inject(action, "*", for_s, step=step)
    near.run(op("x", "q"))
    cluster.run(for_s + 0.5)
    assert near.run(op("measure", "q"), op("measure", pair)) == [None, None]
    assert (measured_in_link(far, pair) is None) == (action == "kill_processor")
    assert near.run(op("new", "q"), op("measure", "q")) == [0, 0]


@pytest.mark.parametrize(
    ("action", "target"), [("pause_processor", "*"), ("pause", "a"), ("kill_station", "a:b")]
)
def test_a_pair_outlasts_a_short_fault(action, target):
    cluster = network()
    near, far = Programmer(cluster, "a"), Programmer(cluster, "b")
    pairs = stored(cluster, pairs=12)
    near.run(*(move for _, move in pairs))
    cluster.inject(action, target, 0.5)
    bits = near.run(*(op("measure", pair) for pair, _ in pairs))
    assert [measured_in_link(far, pair) for pair, _ in pairs] == bits
    assert set(bits) == {0, 1}


def test_a_half_whose_device_is_silent_is_gone_and_delays_no_other_program():
    cluster = network()
    client, ((pair, move),) = Programmer(cluster, "a"), stored(cluster)
    cluster.inject("pause_station", "a:b", 3)
    stuck = client.submit(move, op("measure", pair))
    assert client.run(op("new", "q"), op("measure", "q")) == [0, 0]
    assert not client.of_type("program_results")
    assert client.answer(stuck) == [None, None]
    cluster.run(3)
    assert measured_in_link(client, pair) is None


def test_a_dead_processor_refuses_programs_and_leaves_orders_and_their_halves_alone():
    cluster, control = network(), network()
    cluster.inject("kill_processor", "*", 100)
    client, ((pair, move),) = Programmer(cluster, "a"), stored(cluster)
    stored(control)
    ref = client.submit(move)
    for each in (cluster, control):
        orders = [each.app("a").order("b", replace(SENSING, deadline_ms=400)) for _ in range(3)]
        assert run_to_end(each, *orders) == ["fulfilled"] * 3
    assert cluster.now_s == pytest.approx(control.now_s, abs=0.01)
    assert client.answer(ref)["code"] == "busy"
    assert measured_in_link(client, pair) is not None
    audited(cluster)


def test_a_processor_that_answers_amiss_is_reset(monkeypatch):
    client = Programmer(network(), "a")
    client.run(op("new", "q"))
    with monkeypatch.context() as patch:
        patch.setattr(driver, "Executed", lambda run, number, *_: Executed(run, number, []))
        assert client.run(op("x", "q")) == [None]
    assert client.run(op("measure", "q"), op("new", "r")) == [None, 0]


def test_an_application_with_too_many_programs_is_busy_and_others_are_not():
    cluster = network()
    client, other = Programmer(cluster, "a"), Programmer(cluster, "a", "other")
    client.run(op("new", "q"))
    cluster.inject("pause_processor", "*", 0.1)
    refs = [client.submit(op("x", "q")) for _ in range(MAX_WAITING + 5)]
    assert other.run(op("new", "q"), op("measure", "q")) == [0, 0]
    answers = [client.answer(ref) for ref in refs]
    assert answers[: MAX_WAITING + 1] == [[0]] * (MAX_WAITING + 1)
    assert [answer["code"] for answer in answers[MAX_WAITING + 1 :]] == ["busy"] * 4
    assert client.run(op("measure", "q")) == [(MAX_WAITING + 1) % 2]


def test_floods_of_programs_share_a_bounded_rate_and_hardly_delay_a_light_one():
    cluster = Cluster([link()], ("app", "other", "light"))
    *floods, light = (Programmer(cluster, "a", app) for app in ("app", "other", "light"))
    for client in floods:
        for number in range(MAX_WAITING):
            client.submit(
                op("new", f"q{number}"), *[op("h", f"q{number}")] * 198, op("release", f"q{number}")
            )
    cluster.run(0.5)
    done = [200 * len(client.of_type("program_results")) for client in floods]
    assert sum(done) == pytest.approx(0.5e9 / OPERATION_PRICE_NS, rel=0.1)
    assert done[0] == pytest.approx(done[1], rel=0.1)
    began_s = cluster.now_s
    assert light.run(op("new", "q"), op("measure", "q"))[0] == 0
    assert cluster.now_s - began_s < 0.001


def test_a_restart_of_its_node_resets_the_processor():
    cluster = network()
    Programmer(cluster, "a").run(op("new", "q"))
    cluster.inject("kill", "a", 0.01)
    cluster.run(0.2)
    assert Programmer(cluster, "a").run(op("x", "q"), ref=2) == [None]
    assert len(cluster.processor.register.states) == 0


def test_qubits_are_reclaimed_when_unused_and_when_their_node_is_gone():
    cluster = network(hold_s=5)
    client, states = Programmer(cluster, "a"), cluster.processor.register.states
    client.run(op("new", "used"), op("new", "unused"))
    for _ in range(2):
        cluster.run(3)
        assert client.run(op("x", "used")) == [0]
    assert len(states) == 1
    cluster.inject("kill", "a", 100)
    cluster.run(ABANDONED_NS / 1e9 + 1)
    assert len(states) == 0


def test_a_processor_hears_nothing_before_its_first_program_or_long_after_its_last():
    cluster, heard = network(), []
    arrive = cluster.processor.datagrams_arrived
    cluster.processor.datagrams_arrived = lambda data: (heard.append(data), arrive(data))
    client = Programmer(cluster, "a")
    assert measured_in_link(client, stored(cluster)[0][0]) is not None
    cluster.run(30)
    assert not heard
    client.run(op("new", "q"), op("measure", "q"))
    cluster.run(15)
    assert heard
    heard.clear()
    cluster.run(100)
    assert not heard


@pytest.mark.parametrize("first", range(0, 32, 16))
def test_seeds_with_programs(first):
    results = [run_seed(seed, "programs") for seed in range(first, first + 16)]
    assert [(each.seed, each.failures) for each in results if each.failures] == []
    assert sum(each.tally.get("swaps", 0) for each in results)
