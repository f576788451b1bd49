"""A set of a thousand qubits can be worked on as a whole."""

import asyncio

import pytest
from msgspec.structs import asdict, replace

from entlink import AsyncClient, Client, InvalidRequest, Terms
from entlink.client import events
from entlink.client.calls import qubits
from entlink.client.calls.base import BaseClient
from entlink.lab.scenario import Link
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.model.time import MS
from entlink.runtime.config import changes
from entlink.runtime.config.network_file import save_network
from entlink.wire.client_messages import Error, Results, Rotation
from tests.support.cluster import FAST
from tests.support.scripted_node import Script
from tests.support.virtual import run_to_end

HERE, THERE = "a" * 64, "b" * 64  # which make the longest pair IDs
PERFECT = replace(FAST, qubits=1024, emitters=100, fidelity=1, decay_ms=1e12)
WANTED = {"pairs": 1024, "min_fidelity": 0.9, "deadline_ms": 20_000, "hold_ms": 10_000}
RESERVE = 0  # or a quarter of the qubits could not be held for so long


class VirtualClient(BaseClient):
    """Makes the library's calls as a virtual application, which keeps its qubits."""

    def __init__(self, cluster, node):
        self.cluster, self.app, self.seen = cluster, cluster.app(node), []
        super().__init__(self.app.credential, 5, self.seen.append)
        self._session = self.app.session
        self.app.on_event, self.app.habits = self._dispatch, Habits(hoard=1)

    def _act(self, action):
        self.app.post(action)

    def call(self, function, monkeypatch):
        """On the one block that it has been given."""
        for module in "qubits", "waiting":
            monkeypatch.setattr(f"entlink.client.calls.{module}.now_ns", self.app.now)
        (block,) = (each.block for each in self.seen if isinstance(each, events.PairsReported))
        steps = function(self, block)
        try:
            while next(steps):
                self.app.nudge()
                self.cluster.run(0.001)
        except StopIteration as stop:
            return stop.value


def test_a_whole_memory_is_corrected_and_measured_in_one_call_each(monkeypatch):
    cluster = Cluster([Link(HERE, THERE, **asdict(PERFECT))])
    lead = cluster.nodes[HERE]
    lead.config = replace(lead.config, reserve=RESERVE)
    cluster.inject("kill", HERE, for_s=0)
    cluster.run(3)
    clients = [VirtualClient(cluster, node) for node in (HERE, THERE)]
    order = cluster.app(HERE).order(THERE, Terms("keep", together=True, **WANTED))
    assert run_to_end(cluster, order) == ["fulfilled"]
    assert all(client.call(qubits.correct, monkeypatch) for client in clients)
    bits, other = (client.call(qubits.measure, monkeypatch) for client in clients)
    assert other == bits and len(bits) == 1024 and set(bits) == {0, 1}


@pytest.mark.parametrize("code", ["busy", "invalid"])
def test_trouble_in_a_later_part_loses_no_result_and_repeats_no_action(monkeypatch, code):
    script, done = Script(), []
    client = Client(script.session.credential)
    client._session = script.session
    for module in "qubits", "waiting":
        monkeypatch.setattr(f"entlink.client.calls.{module}.now_ns", lambda: script.now)
    actions = [Rotation(f"a:b/{number}", "z", 1.0) for number in range(300)]
    troubles = iter([None, code, None])
    with pytest.raises((StopIteration, InvalidRequest)) as ending:
        steps = qubits.operate(client, actions)
        while next(steps):
            for line in script.sent():
                if trouble := next(troubles):
                    script.say(Error(trouble, "", line.ref))
                else:
                    done += line.actions
                    script.say(Results(line.ref, [0] * len(line.actions)))
                client._dispatch(script.told(events.Answered)[-1])
            script.wait(10 * MS)
    results = ending.value.value if code == "busy" else ending.value.results
    assert done == actions[: 300 if code == "busy" else 200] and len(results) == len(done)


@pytest.mark.parametrize("is_busy", [False, True])
def test_the_parts_of_a_timed_call_go_at_once_and_share_no_qubit(monkeypatch, is_busy):
    script = Script()
    client = Client(script.session.credential)
    client._session = script.session
    for module in "qubits", "waiting":
        monkeypatch.setattr(f"entlink.client.calls.{module}.now_ns", lambda: script.now)
    actions = [Rotation(f"a:b/{number % 300}", "z", number) for number in range(600)]
    next(steps := qubits.operate(client, actions, after_ms=10))
    lines = script.sent()
    assert [len({action.pair for action in line.actions}) for line in lines] == [100] * 3
    if is_busy:
        script.say(Error("busy", "", lines.pop(1).ref))
    with pytest.raises(StopIteration) as ending:
        for _ in range(100):
            for line in lines:
                script.say(Results(line.ref, [int(action.angle) for action in line.actions]))
            for event in iter(script.session.next_event, None):
                client._dispatch(event)
            script.wait(10 * MS)
            next(steps)
            lines = script.sent()
    assert ending.value.value == [*range(600)] and not client._answers


def test_real_processes_carry_it_too(make_cluster):
    """A machine that stalls in the hand-over loses the set. Its lines are then just as long."""
    cluster = make_cluster({(HERE, THERE): PERFECT})
    with changes.editing(cluster.layout) as network:
        network.reserve = RESERVE
        save_network(cluster.layout, network)
    cluster.kill_and_restart(HERE)

    async def work(client, order):
        block = await anext(order)
        if block.lost:
            bits = await client.operate(Rotation(pair, "z", 0.0) for pair in block.ids)
        else:
            assert await client.correct(block)
            bits = await client.measure(block)
        return block, bits, str(await order.outcome())

    async def main():
        async with (
            AsyncClient(cluster.credential(HERE, "alice")) as alice,
            AsyncClient(cluster.credential(THERE, "bob")) as bob,
        ):
            await bob.accept("*/alice")
            order = await alice.create_keep(THERE, "bob", together=True, **WANTED)
            return await asyncio.gather(work(alice, order), work(bob, await bob.receive()))

    (ours, theirs), (bits, other), outcomes = zip(*asyncio.run(main()), strict=True)
    assert ours.ids == theirs.ids and len(ours) == len(bits) == len(other) == 1024
    if ours.lost or theirs.lost:
        assert outcomes == ("failed: handover_missed",) * 2
    else:
        assert outcomes == ("fulfilled",) * 2
        assert other == bits and set(bits) == {0, 1}
