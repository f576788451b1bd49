"""A station's process, on a clock and a socket that the test drives."""

import contextlib
from collections import deque
from functools import partial
from random import Random
from types import SimpleNamespace

import pytest

from entlink.model.time import MS, NEVER, SECOND, US
from entlink.runtime.faults import Fault, Timeline
from entlink.runtime.io.loop import Loop
from entlink.runtime.parts import station_host
from entlink.runtime.parts.control import PartOptions
from entlink.runtime.parts.station_host import StationHost
from entlink.runtime.setup import create_network
from entlink.simulator import driver
from entlink.simulator.midpoint import HardwareConditions
from tests.support.cluster import CHAIN

WORK_NS = 200 * US


class Machine:
    """The clock, the port and the midpoints. Each call of a midpoint is noted."""

    wake_at = NEVER

    def __init__(self):
        self.now = SECOND
        self.socket = deque()
        self.calls = []
        self.sent = []
        self.ahead_ns = 0

    def clock(self):
        self.now += US
        return self.now

    def port(self, _loop, _address, receive):
        self._receive = receive
        return self

    def read_all(self):
        while self.socket and self.socket[0][0] <= self.now:
            arrived_at, link = self.socket.popleft()
            self._receive(b"v" + link.encode().ljust(8), self.now, arrived_at)
        return self.now

    def send(self, datagrams, _now):
        self.sent += [(worked_out_for, self.now) for worked_out_for in datagrams]

    def midpoint(self, config, store, **_):
        return Midpoint(self, config.link, store)


class Midpoint:
    def __init__(self, machine, link, store):
        self._machine, self._link, self._conditions = machine, link, HardwareConditions()
        self.close, self.is_routine = lambda _now: store.close(), False
        self.channels = [SimpleNamespace(id=link.encode().ljust(8), greet_as_newcomer=lambda: None)]

    def datagram_received(self, _data, _now, arrived_at):
        self._machine.calls.append((self._link, "command", arrived_at))
        return True

    def set_conditions(self, conditions, now):
        if is_new := conditions != self._conditions:
            self._conditions = conditions
            self._machine.calls.append((self._link, conditions, now))
        return is_new

    def advance(self, now):
        self._machine.calls.append((self._link, "advance", now))
        self._machine.now += WORK_NS
        self._at = now
        return [now]

    def wake_at(self):
        self.ahead_from = self._at + 10 * MS - self._machine.ahead_ns
        return self._at + 10 * MS if self._link == "a:b" else NEVER


@pytest.fixture
def machine():
    return Machine()


@pytest.fixture
def host(machine, tmp_path, monkeypatch):
    monkeypatch.setattr(station_host, "now_ns", machine.clock)
    monkeypatch.setattr(station_host, "StampedUdpPort", machine.port)
    monkeypatch.setattr(driver, "Midpoint", machine.midpoint)
    with contextlib.closing(Loop()) as loop:
        host = StationHost(loop, create_network(tmp_path, CHAIN, {}), "station.0", PartOptions())
        host.turn()
        machine.calls.clear()
        yield host
        host.stop()


@pytest.mark.parametrize(
    ("ahead_us", "late_us"), [(9000, (0, 30)), (50, (150, 152)), (0, (200, 201))]
)
def test_it_works_ahead_as_far_as_it_may_and_sends_nothing_early(machine, host, ahead_us, late_us):
    machine.ahead_ns = ahead_us * US
    for _ in range(200):
        machine.now = max(host.turn(), machine.now)
    lateness = [(sent_at - due_at) / US for due_at, sent_at in machine.sent[100:]]
    assert late_us[0] <= min(lateness) <= max(lateness) <= late_us[1]


def test_no_link_advances_past_a_command_that_came_while_the_process_was_busy(machine, host):
    began = machine.now
    machine.socket += [(began, "a:b"), (began, "b:c"), (began + WORK_NS // 2, "b:c")]
    host.turn()
    assert [call[1:] for call in machine.calls if call[0] == "b:c"] == [
        ("command", began),
        ("command", began + WORK_NS // 2),
        ("advance", began + WORK_NS),
    ]


def test_a_links_routine_waits_for_the_input_that_comes_during_anothers(machine, host):
    tick = machine.now + 50 * MS
    for link in host._links.values():
        link.rig.is_routine, link.rig.ahead_from = True, NEVER
        link.rig.wake_at = lambda: tick if machine.now < tick else NEVER
        machine.socket.append((machine.now, link.name))
    assert host.turn() == tick
    machine.now = tick
    machine.calls.clear()
    machine.socket.append((tick + WORK_NS // 2, "a:b"))
    while host.turn() <= machine.now:
        pass
    steps = [("a:b", "advance"), ("a:b", "command"), ("a:b", "advance"), ("b:c", "advance")]
    assert [call[:2] for call in machine.calls] == steps


def test_a_late_process_applies_faults_and_commands_in_the_order_of_their_times(machine, host):
    began = machine.now
    faults = [Fault(1, "dim", "b:c", 2, 0.5), Fault(2, "noisy", "c:b", 5, 0.25)]
    host.follow(Timeline(faults, began))
    machine.socket.append((began + 1500 * MS, "b:c"))
    machine.now += 4 * SECOND
    host.turn()
    assert [(what, at - began) for link, what, at in machine.calls if link == "b:c"] == [
        (HardwareConditions(brightness=0.5), SECOND),
        ("command", 1500 * MS),
        (HardwareConditions(brightness=0.5, fidelity_loss=0.25), 2 * SECOND),
        (HardwareConditions(fidelity_loss=0.25), 3 * SECOND),
        ("advance", 4 * SECOND),
    ]


@pytest.mark.parametrize("seed", range(20))
def test_each_link_advances_when_it_asked_to_and_the_process_wakes_for_the_first(
    machine, host, seed
):
    random, wanted = Random(seed), {}

    def ask(link):
        link.rig.is_routine, link.rig.ahead_from = random.random() < 0.5, NEVER
        wanted[link.name] = random.choice([NEVER, machine.now + random.randint(1, 5) * MS])
        return wanted[link.name]

    for link in host._links.values():
        link.rig.wake_at = partial(ask, link)
        machine.socket.append((machine.now, link.name))
    for _ in range(200):
        while (wake_at := host.turn()) <= machine.now:
            pass
        assert machine.now < wake_at <= min(wanted.values())
        machine.now = min(wake_at, machine.now + random.randint(1, 3) * MS)
        if random.random() < 0.5:
            machine.socket.append((machine.now, random.choice([*wanted])))
