"""What the calls say of qubits that their application no longer has."""

from entlink import Client

KEEP = {"pairs": 8, "min_fidelity": 0.8, "deadline_ms": 20_000, "together": True, "hold_ms": 30_000}


def test_correct_is_false_for_a_qubit_that_is_gone_even_if_it_needed_no_turn(cluster):
    with (
        Client(cluster.credential("a", "alice")) as alice,
        Client(cluster.credential("b", "bob")) as bob,
    ):
        bob.accept("*/alice")
        order = alice.create_keep("b", "bob", **KEEP)
        theirs, ours = next(bob.receive()), next(order)
        for client, block in ((alice, ours), (bob, theirs)):
            assert client.correct(block)
            client.release(block)
            assert not any(client.correct(pair) for pair in block)
