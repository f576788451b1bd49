"""Floods of programs for a worker that stands still."""

import pytest

from entlink.model.physics import Z
from entlink.node.workers import program_line
from entlink.node.workers import qubits as shared
from tests.support.processors import Programmer, op
from tests.virtual.test_programs import along, measured_in_link, stored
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
@pytest.mark.parametrize("unechoed", [1, 2])
def test_a_release_waits_for_an_earlier_measurement_of_its_half(home, unechoed, monkeypatch):
    monkeypatch.setattr(program_line, "MAX_UNECHOED", unechoed)
    cluster, client, pair, _ = stalled(home)
    began, action = cluster.loop.now, {"type": "measure", "pair": pair, "basis": along(Z)}
    client.send("operate", ref=1000, actions=[action])
    client.run(op("release", pair))
    assert round((cluster.loop.now - began) / 1e9) == 1
    assert client.answer(1000) in ([0], [1])


def test_a_moved_qubit_is_released_while_its_links_worker_is_paused():
    cluster = star(fidelity=1.0, decay_ms=1e12)
    client = client_at(cluster, worker(cluster, "b").index, kind=Programmer, app="app")
    ((moved, move),) = stored(cluster, HUB, "a")
    client.run(move)
    ((other, _),) = stored(cluster, HUB, "a")
    measured_in_link(client, other)
    pause(cluster, "a", 3)
    assert client.run(op("release", moved)) == [0]


def fill_socket(cluster, peer, monkeypatch):
    """The runner keeps its next takings for that link's worker, until the result is called."""
    hub, kept = cluster.nodes[HUB], []
    runner = hub.workers[hub.division.worker_of(HUB)]
    write, outlet = runner.write, runner.node._outlets[worker(cluster, peer).index]

    def write_or_keep(number, data):
        if number == outlet and (kept or b'"link"' in data):
            kept.append(data)
        else:
            write(number, data)

    monkeypatch.setattr(runner, "write", write_or_keep)
    return lambda: monkeypatch.undo() or write(outlet, b"".join(kept))


@pytest.mark.parametrize("home", "ab")
@pytest.mark.parametrize("by", ["release", "move"])
def test_a_half_that_a_program_has_called_gone_gives_no_bit(monkeypatch, home, by):
    cluster = star(fidelity=1.0, decay_ms=1e12)
    client = client_at(cluster, worker(cluster, home).index, kind=Programmer, app="app")
    other = client_at(cluster, worker(cluster, home).index, kind=Programmer)
    ((pair, move),) = stored(cluster, HUB, "a")
    empty_socket = fill_socket(cluster, "a", monkeypatch)
    assert client.run(move if by == "move" else op("release", pair)) == [None]
    client.send("operate", ref=1000, actions=[{"type": "measure", "pair": pair, "basis": along(Z)}])
    cluster.run(0.01)
    assert client.closed and not client.of_type("results")
    assert measured_in_link(other, pair) is None
    empty_socket()
    again = client_at(cluster, worker(cluster, home).index, kind=Programmer, app="app")
    assert measured_in_link(again, pair) is None
