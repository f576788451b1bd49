"""Floods of programs for a worker that stands still."""

import pytest

from entlink.model.physics import Z
from entlink.node.workers import qubits as shared
from tests.support.processors import Programmer, op
from tests.virtual.test_programs import along, stored
from tests.virtual.test_stalled_workers import pause, worker
from tests.virtual.test_workers import HUB, client_at, star


def stalled(home):
    cluster = star(fidelity=1.0, decay_ms=1e12)
    client = client_at(cluster, worker(cluster, home).index, kind=Programmer, app="app")
    ((pair, move),) = stored(cluster, HUB, "a")
    pause(cluster, "a", 1)
    return cluster, client, pair, move


@pytest.mark.parametrize("home", "bz")
def test_too_many_programs_behind_a_rotation_are_refused_and_their_client_stays(home):
    _, client, pair, move = stalled(home)
    turn = {"type": "rotate", "pair": pair, "axis": "x", "angle": 1}
    client.send("operate", ref=1000, actions=[turn])
    for ref in range(1001, 1400):
        client.send("run_program", ref=ref, operations=[move])
    first = client.line("run_program", ref=1001, operations=[move])
    assert client.answer_to(first).items() >= {"code": "busy", "ref": 1001}.items()
    assert client.run(op("new", "q"), op("measure", "q"))[-1] == 0


def test_a_worker_is_told_to_release_only_so_many_halves_before_it_answers(monkeypatch):
    monkeypatch.setattr(shared, "MAX_UNREAD_RELEASES", 3)
    cluster, client, pair, _ = stalled("b")
    began, times = cluster.loop.now, []
    for _ in range(4):
        client.run(op("release", pair))
        times.append(round((cluster.loop.now - began) / 1e9))
    assert times == [0, 0, 0, 1]


@pytest.mark.parametrize("home", "bz")
def test_a_release_waits_for_an_earlier_measurement_of_its_half(home):
    cluster, client, pair, _ = stalled(home)
    began, action = cluster.loop.now, {"type": "measure", "pair": pair, "basis": along(Z)}
    client.send("operate", ref=1000, actions=[action])
    client.run(op("release", pair))
    assert round((cluster.loop.now - began) / 1e9) == 1
    assert client.answer(1000) in ([0], [1])
