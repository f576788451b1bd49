"""A qubit in the processor is its client's, until that passes it on behind its own programs."""

from itertools import pairwise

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


def test_a_refused_release_leaves_the_qubit_with_its_client(client, second):
    qubit = client.run(lambda p: p.new()).filled

    def release_and_entangle_too_many(program):
        program.release(entlink.Qubit(qubit.name))
        for control, target in pairwise([program.new() for _ in range(13)]):
            program.cnot(control, target)

    assert isinstance(second.run(release_and_entangle_too_many).error, entlink.OverLimit)
    assert isinstance(measured(second, qubit).error, entlink.Denied)
    assert measured(client, qubit).filled == [0]


def test_a_program_that_is_given_up_while_it_is_held_back_loses_its_qubits(client):
    cluster, (flipped, passed) = client.cluster, client.run(lambda p: [p.new(), p.new()]).filled
    cluster.inject("pause", "a", 0.2)
    earlier = Call(client, lambda p: p.new())
    held_back = Call(client, lambda p: (p.x(flipped), p.pass_on(passed)))
    later = Call(client, lambda p: p.measure(entlink.Qubit(flipped.name), keep=True))
    cluster.run(0.1)
    held_back.cancel()
    cluster.run(1)
    assert earlier.error is None and isinstance(later.error, entlink.QubitGone)
    assert is_gone(client, flipped.name) and is_gone(client, passed.name)
