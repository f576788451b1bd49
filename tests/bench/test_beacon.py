import heapq
import random

import pytest

from entlink.lab.bench.multihost.beacon import Beacon
from entlink.model.time import MS, SECOND

HOSTS = ["a", "b", "c"]
KEY = b"k" * 32
MAX_DELAY_NS = 8 * MS


class Machines:
    """Beacons whose clocks are hours apart, on a lossy network with uneven delays."""

    def __init__(self, seed):
        self.rng = random.Random(seed)
        self.now = 0
        self.offsets, self.beacons, self.samples, self.flying = {}, {}, [], []
        for host in HOSTS:
            self.boot(host)

    def boot(self, host):
        clock = f"{host}/{len(self.offsets)}"
        self.offsets[clock] = self.offsets[host] = self.rng.randrange(10_000 * SECOND)
        self.beacons[host] = Beacon(
            host, HOSTS, clock, KEY, lambda sample: self.samples.append((clock, sample))
        )

    def send(self, sender, receiver, datagram):
        if self.rng.random() > 0.1:
            at = self.now + self.rng.randrange(MAX_DELAY_NS)
            heapq.heappush(self.flying, (at, sender, receiver, datagram))

    def run(self, seconds):
        for self.now in range(self.now, self.now + seconds * SECOND, MS):  # noqa: B020
            for host, beacon in self.beacons.items():
                local = self.now + self.offsets[host]
                if local >= beacon.wake_at:
                    self.send(host, *beacon.advance(local))
            while self.flying and self.flying[0][0] <= self.now:
                _, sender, host, datagram = heapq.heappop(self.flying)
                if reply := self.beacons[host].receive(datagram, self.now + self.offsets[host]):
                    self.send(host, sender, reply)

    def true_starts(self):
        return [b.start_ns and b.start_ns - self.offsets[h] for h, b in self.beacons.items()]


@pytest.mark.parametrize("seed", range(5))
def test_hosts_agree_on_time_zero_once_all_are_ready_and_a_rebooted_one_learns_it(seed):
    machines = Machines(seed)
    machines.beacons["a"].ready = machines.beacons["b"].ready = True
    machines.run(3)
    assert machines.true_starts() == [None] * 3
    assert machines.beacons["a"].awaited == ["c"]

    machines.beacons["c"].ready = True
    machines.run(3)
    agreed = machines.true_starts()[0]
    assert agreed > machines.now
    assert machines.true_starts() == pytest.approx([agreed] * 3, abs=MAX_DELAY_NS)

    machines.boot("a")
    machines.beacons["a"].ready = True
    machines.run(3)
    assert machines.true_starts() == pytest.approx([agreed] * 3, abs=2 * MAX_DELAY_NS)

    assert len(machines.samples) > 50
    for clock, sample in machines.samples:
        then = sample.reading - machines.offsets[sample.clock] + machines.offsets[clock]
        assert sample.t <= then <= sample.until


def test_datagrams_without_the_key_or_meant_for_another_clock_change_nothing():
    samples = []
    a = Beacon("a", HOSTS, "a/1", KEY, samples.append)
    b = Beacon("b", HOSTS, "b/1", KEY, samples.append, start_ns=5)
    stranger = Beacon("c", HOSTS, "c/1", b"x" * 32, samples.append)
    earlier_a = Beacon("a", HOSTS, "a/0", KEY, samples.append)
    assert b.receive(stranger.advance(1)[1], 2) is None
    assert b.receive(b"", 2) is None
    a.receive(b.receive(earlier_a.advance(1)[1], 2), 3)
    assert (samples, a.start_ns) == ([], None)
