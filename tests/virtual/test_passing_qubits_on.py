"""A qubit in the processor is its client's, until that passes it on behind its own programs."""

import pytest

import entlink
from entlink.model.time import SECOND
from tests.support.virtual_client import Call, VirtualClient
from tests.virtual.test_random_programs import client, is_gone

__all__ = ["client"]


def measured(client, qubit):
    return client.run(lambda p: p.measure(entlink.Qubit(qubit.name)))


@pytest.fixture
def second(client):
    return VirtualClient(client.cluster, "a", "second")


@pytest.mark.parametrize("is_cut_off", [False, True])
def test_no_other_client_uses_the_qubit_of_a_program_that_was_given_up(
    client, second, monkeypatch, is_cut_off
):
    cluster, qubit = client.cluster, client.run(lambda p: p.new()).filled
    if is_cut_off:
        monkeypatch.setattr(client.session, "data_to_send", lambda: b"")
    Call(client, lambda p: p.x(qubit)).cancel()
    client.session.close(cluster.loop.now)
    cluster.run(1)
    assert type(measured(second, qubit).error) is (
        entlink.Denied if is_cut_off else entlink.QubitGone
    )
    assert second.run(lambda p: p.release(entlink.Qubit(qubit.name))).error is None
    assert is_gone(second, qubit.name)


def test_a_qubit_that_is_passed_on_belongs_to_the_next_client_that_names_it(client, second):
    qubit = client.run(lambda p: p.new()).filled
    assert "yet to pass on" in str(measured(second, qubit).error)
    assert client.run(lambda p: (p.x(qubit), p.pass_on(qubit))).error is None
    assert second.run(lambda p: p.z(entlink.Qubit(qubit.name))).error is None
    assert isinstance(measured(client, qubit).error, entlink.Denied)
    assert measured(second, qubit).filled == [1]


def test_nothing_follows_the_passing_on_of_a_qubit_in_its_program(client):
    qubit = client.run(lambda p: p.new()).filled
    call = client.run(lambda p: (p.pass_on(qubit), p.x(qubit)))
    assert isinstance(call.error, entlink.InvalidRequest)
    assert measured(client, qubit).filled == [0]


@pytest.mark.parametrize("is_entangled", [False, True])
def test_a_qubit_is_not_passed_on_behind_a_program_that_is_given_up(client, second, is_entangled):
    cluster, (spoilt, other) = client.cluster, client.run(lambda p: [p.new(), p.new()]).filled
    client.cut(SECOND)
    cluster.run(0.001)
    lost = Call(client, lambda p: p.x(spoilt))
    if is_entangled:
        Call(client, lambda p: p.cnot(spoilt, other))
    passed = other if is_entangled else spoilt
    passing = Call(client, lambda p: p.pass_on(passed))
    cluster.run(0.1)
    lost.cancel()
    early = []
    while not passing.is_over:
        early.append(Call(second, lambda p: p.measure(entlink.Qubit(passed.name), keep=True)))
        cluster.run(0.02)
    assert isinstance(passing.error, entlink.QubitGone) and is_gone(second, passed.name)
    assert all(call.error for call in early)
