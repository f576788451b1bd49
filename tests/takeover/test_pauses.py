"""When a move pauses its nodes, and when it lets them leave. Nodes and clock are simulated."""

import math
from random import Random
from types import SimpleNamespace

import pytest

from entlink.runtime import departure
from entlink.runtime.departure import Departure, Depth
from entlink.runtime.errors import NetworkError
from entlink.wire.client_messages import LinkReport, Report

TIMEOUT_S, PERIOD_S, GAP_S = 60, 10, 2


class Node:
    """Its application has saved all once the node has been paused for `saves_in_s`."""

    def __init__(self, name, saves_in_s=0, holds_until_s=0, has_sets=False, ended=lambda _: 0):
        self.name, self.longest_pause_s = name, 0
        self._paused_at_s = self._skips_from_s = math.inf
        self._saves_in_s, self._holds_until_s = saves_in_s, holds_until_s
        self._has_sets, self._ended = has_sets, ended

    def drain(self, draining=True, *, skip_sets=False, pause=False, until):
        self.inspect()
        now_s = departure.time.now
        self._paused_at_s = min(self._paused_at_s, now_s) if pause else math.inf
        self._skips_from_s = min(self._skips_from_s, now_s) if skip_sets else math.inf

    def inspect(self):
        now_s = departure.time.now
        self.longest_pause_s = max(self.longest_pause_s, paused_s := now_s - self._paused_at_s)
        link = LinkReport("peer", "idle", True, 1, 1, {}, {}, is_paused=paused_s >= 0)
        set_at_s = now_s - now_s % PERIOD_S + GAP_S
        link.standing_qubits = int(self._has_sets and set_at_s < min(now_s, self._skips_from_s))
        link.held_qubits = link.standing_qubits + (now_s < self._holds_until_s)
        link.ended_outcomes = self._ended(now_s)
        link.unsaved_outcomes = link.ended_outcomes + (paused_s < self._saves_in_s)
        return Report(0, self.name, 0, 0, True, None, {}, [link])


@pytest.fixture(autouse=True)
def simulate(monkeypatch):
    clock = SimpleNamespace(now=0, monotonic=lambda: clock.now)
    clock.sleep = lambda seconds: setattr(clock, "now", clock.now + seconds)
    monkeypatch.setattr(departure, "time", clock)


def left_behind(*nodes, force=False):
    """The qubits and the outcomes that the nodes have at the end of the drain."""
    Departure(nodes, Depth.PAUSED, TIMEOUT_S, is_forced=force).await_rest()
    links = [node.inspect().links[0] for node in nodes]
    return sum(link.held_qubits for link in links), sum(link.unsaved_outcomes for link in links)


@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize("delay", ["holds_until_s", "saves_in_s"])
def test_a_set_that_begins_during_the_wait_for_another_node_keeps_its_qubits(delay, step):
    nodes = Node("a", has_sets=True), Node("c", **{delay: 4})
    assert left_behind(*nodes[::step]) == (0, 0)
    assert nodes[0].longest_pause_s < 2


@pytest.mark.parametrize("saves_in_s", [0, 2, 20])
def test_a_node_that_has_saved_all_runs_on_while_an_application_is_away(saves_in_s):
    quick, other, away = Node("a"), Node("c", saves_in_s), Node("e", math.inf)
    with pytest.raises(NetworkError, match="s e runs on, as it still has 1 outcomes"):
        left_behind(quick, away, other)
    assert not any(node.inspect().links[0].is_paused for node in (quick, other))
    assert quick.longest_pause_s < 2 and other.longest_pause_s < saves_in_s + 2


@pytest.mark.parametrize("times_s", [(0, 0, 0), (0, 2, 2), (3, 3.5, 3), (0, 5, 12), (9, 0, 4)])
def test_the_quickest_node_never_stands_still_for_slower_ones(times_s):
    nodes = [Node(name, time_s) for name, time_s in zip("ace", times_s, strict=True)]
    assert left_behind(*nodes) == (0, 0)
    assert nodes[times_s.index(min(times_s))].longest_pause_s < min(times_s) + 2


def test_force_gives_up_old_outcomes_but_waits_for_an_order_that_ends_in_the_pause():
    node = Node("a", ended=lambda now_s: 20 + 5 * (TIMEOUT_S + 0.3 < now_s < TIMEOUT_S + 3))
    assert left_behind(node, force=True) == (0, 20)
    assert node.longest_pause_s < 4


def test_force_gives_up_those_of_that_order_too_after_their_own_wait():
    node = Node("a", ended=lambda now_s: 20 + 5 * (now_s > TIMEOUT_S + 0.3))
    assert left_behind(node, force=True) == (0, 25)


def test_a_set_that_begins_during_the_last_pause_keeps_its_qubits():
    assert left_behind(Node("a", saves_in_s=GAP_S + 1, has_sets=True)) == (0, 0)


def test_no_node_stays_paused_if_an_application_goes_away_between_two_pauses():
    class Deserted(Node):
        def inspect(self):
            self._saves_in_s = math.inf if departure.time.now > 3 else 0
            return super().inspect()

    with pytest.raises(NetworkError):
        left_behind(Deserted("a"), slow := Node("c", saves_in_s=4))
    assert slow.longest_pause_s < 8


def test_no_node_is_paused_while_another_holds_a_set():
    slow, holder = Node("a", saves_in_s=3, holds_until_s=GAP_S + 1), Node("c", has_sets=True)
    assert left_behind(slow, holder) == (0, 0)
    assert slow.longest_pause_s < 5 and holder.longest_pause_s < 2


@pytest.mark.parametrize("seed", range(50))
def test_any_nodes_come_to_rest_together_and_none_waits_for_a_slower_one(seed):
    rng = Random(seed)
    times_s = [rng.choice((0, rng.uniform(0, 10))) for _ in range(rng.randint(1, 6))]
    nodes = [
        Node(str(at), time_s, rng.uniform(0, 20), rng.random() < 0.5)
        for at, time_s in enumerate(times_s)
    ]
    assert left_behind(*nodes) == (0, 0)
    for node, own_s in zip(nodes, times_s, strict=True):
        quicker_s = sum(time_s + 1 for time_s in times_s if time_s < own_s)
        assert node.longest_pause_s < own_s + quicker_s + 3
