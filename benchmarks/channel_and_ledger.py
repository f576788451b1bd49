"""Time the hot paths under a node: `python -m benchmarks.channel_and_ledger DIR`."""

import statistics
import sys
import tempfile
import time
from contextlib import closing

from entlink.model.time import MS, NEVER, SECOND
from entlink.storage.ledger import open_ledger
from entlink.wire.channel import Pace
from tests.support.channels import Network, Note
from tests.support.ledgers import sync


def report(name, action, repeats):
    cpu, wall_us = time.process_time(), []
    for _ in range(repeats):
        start = time.perf_counter()
        action()
        wall_us.append(1e6 * (time.perf_counter() - start))
    cpu_us = 1e6 * (time.process_time() - cpu) / repeats
    cuts = statistics.quantiles(wall_us, n=100, method="inclusive")
    print(f"{name:32} CPU {cpu_us:7.1f} us   p50 {cuts[49]:7.1f} us   p99 {cuts[98]:7.1f} us")


def channel_cpu():
    network = Network(keepalive_ns=NEVER).connect()
    a, b = (end.channel for end in network.ends)
    a_now, b_now = (end.now for end in network.ends)

    def exchange():
        data, acks = [], []
        a.send(Note(0, bytes(60)))
        a.transmit(a_now, data)
        for _, datagram in data:
            b.receive(datagram, b_now)
        b.transmit(b_now, acks)
        a.receive(acks[0][1], a_now)
        a.transmit(a_now, data)

    report("urgent message and its ack", exchange, 50_000)
    report("idle transmit", lambda: a.transmit(a_now, []), 50_000)


def channel_under_loss():
    for pace in (Pace.URGENT, Pace.TWICE):
        network = Network(keepalive_ns=NEVER).connect()
        network.loss, late, count = 0.01, 0, 20_000
        for number in range(count):
            network.dialer.channel.send(Note(number), pace)
            network.run(3 * MS)
            late += len(network.listener.received) <= number
            network.run(2 * SECOND)
        datagrams = sum(len(end.sent) for end in network.ends) / count
        print(
            f"{pace.name} at 1% loss: {late} of {count} over 3 ms, {datagrams:.2f} datagrams each"
        )
    for loss in (0, 0.01, 0.1):
        network = Network(keepalive_ns=NEVER).connect()
        network.loss, cpu = loss, time.process_time()
        network.dialer.channel.send(Note(0, bytes(20_000_000)))
        took = network.run(60 * SECOND, until=lambda end=network.listener: end.received)
        print(
            f"20 MB at {loss:.0%} loss: {took / MS:.0f} ms of waiting, "
            f"{len(network.dialer.sent)} datagrams, {time.process_time() - cpu:.2f} s of CPU"
        )


def ledger_costs(directory):
    with closing(open_ledger(directory, retention_s=1600)) as ledger:

        def record():
            ledger.append(bytes(200))
            sync(ledger)

        report("sync, new log", record, 1000)
        for _ in range(2):
            ledger.checkpoint([], now=0)
        report("sync, reused log", record, 1000)


if __name__ == "__main__":
    channel_cpu()
    channel_under_loss()
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as scratch:
        ledger_costs(scratch)
