"""The library is patient only while its application cannot be waiting for an incoming outcome."""

import pytest

from entlink import Client

KEEP = {"pairs": 2, "min_fidelity": 0.5, "deadline_ms": 20_000, "together": True}


@pytest.mark.parametrize("wait", [list, lambda order: order.outcome()], ids=["loop", "outcome"])
def test_a_receiver_stops_being_patient_when_it_waits_for_an_outcome(cluster, wait):
    with (
        Client(cluster.credential("a", "alice")) as alice,
        Client(cluster.credential("b", "bob")) as bob,
    ):
        bob.accept("*/alice")
        for _ in range(10):  # On a starved machine, an outcome may come before the wait for it.
            order = alice.create_keep("b", "bob", **KEEP)
            incoming = bob.receive_keep()
            bob.release(next(incoming))
            alice.release(next(order))
            outcome = order.outcome()
            assert alice.session.is_patient and bob.session.is_patient
            wait(incoming)
            if not bob.session.is_patient:
                break
        assert not bob.session.is_patient
        assert incoming.outcome().state == outcome.state


def test_a_client_that_listens_for_events_is_never_patient(cluster):
    with Client(cluster.credential("b", "bob"), on_event=lambda _: None) as bob:
        assert not bob.session.is_patient
