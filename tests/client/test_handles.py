"""A handle names its end, and no other end's client acts on it."""

import pytest

from entlink import Client, InvalidRequest
from tests.client.test_groups import once_admitted

TERMS = {"pairs": 2, "min_fidelity": 0.8, "deadline_ms": 20_000, "together": True, "hold_ms": 900}
CALLS = {
    "measure": lambda client, pairs: client.measure(pairs, phi_plus=True),
    "rotate": lambda client, pairs: client.rotate(pairs, "x", 1.0),
    "correct": Client.correct,
    "release": Client.release,
}


@pytest.mark.parametrize("call", CALLS)
def test_a_foreign_handle_is_refused_and_spends_nothing(cluster, call):
    with (
        Client(cluster.credential("a", "alice")) as alice,
        Client(cluster.credential("b", "bob")) as bob,
        Client(cluster.credential("b", "alice")) as neighbour,
    ):
        bob.accept("a/alice")
        order = once_admitted(lambda: alice.create_keep("b", "bob", **TERMS))
        ours, theirs = next(order), next(bob.receive())
        assert (ours.owner, theirs.owner) == ("a/alice", "b/bob")
        asked = alice.session.ask, alice.session.release
        alice.session.ask = alice.session.release = pytest.fail
        for client, foreign in (alice, theirs), (bob, ours), (neighbour, theirs):
            for pairs in foreign, next(iter(foreign)), [*ours, *theirs]:
                with pytest.raises(InvalidRequest, match="belongs to"):
                    CALLS[call](client, pairs)
        alice.session.ask, alice.session.release = asked
        CALLS[call](alice, ours)
