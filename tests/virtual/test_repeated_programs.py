"""A `ref` has one answer, and a refusal means that nothing was done."""

from entlink.link.hardware import operations
from entlink.link.hardware.repeats import REMEMBERED
from entlink.node.programs.service import MAX_WAITING
from entlink.simulator.processor import register
from tests.support.processors import Programmer, op
from tests.virtual.test_programs import ghz, network, stored


def test_a_refused_program_is_not_done_after_its_successor():
    client = Programmer(network(qubits_per_application=2), "a")
    client.run(op("new", "q"), op("new", "spare"))
    first = op("x", "q"), op("new", "more")
    assert client.run(*first, ref=2)["code"] == "over_limit"
    client.run(op("measure", "q", keep=True), op("release", "spare"), ref=3)
    assert client.run(*first, ref=2)["code"] == "over_limit"
    assert client.run(*first, ref=4) == [0, 0]


def test_a_refused_rotation_is_not_done_after_its_successor():
    cluster = network()
    client, ((pair, _),) = Programmer(cluster, "a"), stored(cluster)
    turn = {"actions": [{"type": "rotate", "pair": pair, "axis": "x", "angle": 1}], "after_ms": 900}
    for ref in range(1, operations.MAX_WAITING + 2):
        client.send("operate", ref=ref, **turn)
    assert client.answer(ref)["code"] == "busy"
    cluster.run(2)
    client.send("operate", ref=ref, **turn)
    assert client.answer(ref)["code"] == "busy"


def test_an_idle_node_remembers_its_answers():
    client = Programmer(cluster := network(), "a")
    tosses = [op(kind, f"q{n}") for n in range(30) for kind in ("new", "h", "measure")]
    bits = client.run(*tosses, ref=1)
    cluster.run(100)
    assert Programmer(cluster, "a").run(*tosses, ref=1) == bits


def test_a_program_that_may_have_been_done_is_never_refused():
    cluster = network()
    client, other = Programmer(cluster, "a"), Programmer(cluster, "a", client="other")
    client.run(op("new", "q"), op("new", "r"))
    client.run(op("x", "q"), ref=2)
    for _ in range(REMEMBERED):
        other.run(op("x", "r"))
    cluster.inject("pause_processor", "*", 0.5)
    for _ in range(MAX_WAITING + 5):
        other.submit(op("x", "r"))
    cluster.run(0.1)
    assert client.run(op("x", "q"), ref=2) == [None]
    cluster.run(1)
    assert client.run(op("measure", "q"), ref=3) == [None]


def test_a_refused_program_displaces_no_qubit_of_a_departed_client():
    cluster, names = network(), [f"q{n}" for n in range(20)]
    (first := Programmer(cluster, "a", client="first")).run(*(op("new", name) for name in names))
    first.run(*(op("pass_on", name) for name in names))
    first.close()
    cluster.run(0.1)
    client = Programmer(cluster, "a")
    assert client.run(*ghz([f"r{n}" for n in range(13)]))["limit"] == "entangled"
    assert client.run(*(op("measure", name) for name in names)) == [0] * 20


def test_a_refusal_that_is_forgotten_is_not_done_after_its_successor():
    client = Programmer(network(qubits_per_application=2), "a")
    client.run(op("new", "q"), op("new", "spare"))
    first = op("x", "q"), op("new", "more")
    assert client.run(*first, ref=2)["code"] == "over_limit"
    for _ in range(REMEMBERED):
        client.run(op("z", "q"), op("release", "spare"))
    assert client.run(*first, ref=2) == [None, None]


def test_a_program_that_a_removed_namesake_held_up_stays_refused():
    Programmer(cluster := network(), "a").run(op("new", "old"), op("pass_on", "old"))
    cluster.inject("pause_processor", "*", 0.5)
    Programmer(cluster, "a", client="former").submit(op("x", "old"))
    for without in [], ["app"], []:
        cluster.reload("a", without)
        cluster.run(0.05)
    client = Programmer(cluster, "a", client="namesake")
    assert "removed application" in client.run(op("new", "q"), ref=1)["message"]
    cluster.run(1)
    assert client.run(op("measure", "old"), op("measure", "q"), ref=2) == [None, None]
    assert client.run(op("new", "q"), ref=1)["code"] == "busy"


def test_a_program_whose_half_has_moved_is_never_refused(monkeypatch):
    monkeypatch.setattr(register, "RESERVED_NS", 0)  # as if the node had outstayed it
    cluster = network()
    near, far, ((pair, move),) = Programmer(cluster, "a"), Programmer(cluster, "b"), stored(cluster)
    far.run(*ghz("abcdefghij"), op("move", pair))
    cluster.inject("pause_station", "a:b", 0.5)
    ref = near.submit(move, op("new", "q"), op("cnot", pair, "q"))
    cluster.run(0.1)
    assert far.run(op("cz", pair, "a")) == [0]
    assert near.answer(ref) == [None] * 3
    assert near.run(move) == [None]
