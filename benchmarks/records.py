"""Times the record store with made-up orders of the metro: 400 nodes, 1,200 links, 14,400 flows.

    python -m benchmarks.records DIR
    python -m benchmarks.records DIR --only sqlite --orders 2000000

`sqlite` and `postgres` give the orders a second. `month` gives the time for a month's totals on
both, and `cpu` what two twins take of a core at the metro's own 500 orders a second.

Each order comes from both ends, as lines that the recorder decodes. Sockets and TLS are left out.
The exit status is 1 if a figure misses its target.
"""

import argparse
import gc
import multiprocessing
import resource
import sys
import tempfile
import time
from collections import Counter, defaultdict
from contextlib import closing
from itertools import accumulate
from pathlib import Path
from random import Random

from entlink.model.names import ends_of, link_name
from entlink.records import sums, tables
from entlink.runtime.parts.part import RECORDER_GC_THRESHOLD
from entlink.runtime.recorder.twins import FOLLOW_EVERY_S
from entlink.wire import queries
from entlink.wire.recording import Batch, HoldTotal, Totals, from_node, line_of
from entlink.wire.records import Notes, Seat
from entlink.wire.usage import Figures
from tests.support.postgres import LocalPostgres
from tests.support.recording import HOUR, MEASURED, START_MS, STORED, Host, order, span

NODES, APPS_A_NODE, TURN_S = 400, 6, 4
LINKS = [link_name(f"n{n:04}", f"n{(n + d) % NODES:04}") for n in range(NODES) for d in (1, 2, 7)]
METRO_RATE = 500


class Metro:
    """A twentieth of the orders are measured and first come as open, and a twentieth fail."""

    def __init__(self, links, rate):
        self.links, self.rate, self.rng = links, rate, Random(links[0])
        ends = ((link, node) for link in links for node in ends_of(link))
        self.flows = [(*end, app) for end in ends for app in range(APPS_A_NODE)]
        self.rng.shuffle(self.flows)
        self.weights = list(accumulate((rank + 10) ** -0.5 for rank in range(len(self.flows))))
        self.now_ms, self.orders = START_MS, 0
        self.running, self.held = defaultdict(list), Counter()
        self.spoken_ms = {link: -self.rng.randrange(60_000) + START_MS for link in links}

    def turn(self):
        """Each node's line for the next 4 s."""
        finished, self.running, holds = self.running, defaultdict(list), defaultdict(dict)
        opened, count = defaultdict(list), round(self.rate * TURN_S)
        for link, node, app in self.rng.choices(self.flows, cum_weights=self.weights, k=count):
            self.orders += 1
            luck, client, flow = (
                self.rng.random(),
                f"{hash((link, app)) % 16**16:x}",
                f"{node}/app{app}",
            )
            how = {
                "name": f"{flow}/{client}~{self.orders}",
                "at_ms": self.now_ms + self.rng.randrange(1000 * TURN_S),
                "terms": MEASURED if luck < 0.05 else STORED,
                "holder": Seat(0, client, client * 4),
                "notes": Notes((Seat(), Seat(0, client, client * 4))),
                "decided_after_us": round(self.rng.lognormvariate(10.5, 0.6)),
            }
            record = order(self.orders, "failed" if luck > 0.95 else "fulfilled", **how)
            (self.running if luck < 0.05 else finished)[link].append(record)
            if luck < 0.05:
                opened[link].append(order(self.orders, "running", pairs=9, **how))
            else:
                self.held[key := (link, record.hour, flow)] += record.committed
                holds[link][key] = HoldTotal(*key, 0, "bob", 0, self.held[key], 99 * self.held[key])
        self.now_ms += 1000 * TURN_S
        batches = defaultdict(lambda: Batch(0, 1, bytes(200), [], [], [Totals(1, [], [])], []))
        for link in self.links:
            if finished[link] or opened[link] or self.now_ms - self.spoken_ms[link] > 60_000:
                self.spoken_ms[link] = self.now_ms
                for node in ends_of(link):
                    batch = batches[node]
                    batch.finished += [(link, record) for record in finished[link]]
                    batch.open += [(link, record) for record in opened[link]]
                    batch.notes[0] = Totals(
                        int(node[1:]), [*batch.notes[0].holds, *holds[link].values()], []
                    )
                    batch.spans.append(span(START_MS, self.now_ms, link=link, open=opened[link]))
        lines = [(node, line_of(batch)) for node, batch in batches.items()]
        return self.rng.sample(lines, len(lines))

    def check(self, host):
        rows = host.usage()
        assert sum(row.fulfilled + row.failed + row.running for row in rows) == self.orders
        assert {row.state for row in rows} == {"complete"}


def receive(host, lines):
    for node, line in lines:
        host.recorder.receive(node, from_node(line))
        if host.recorder.is_urgent:
            host.recorder.commit(host.now_s)
    host.recorder.commit(host.now_s)


def _record(place, turns, now_s, barrier):
    with closing(Host(place, now_s=now_s)) as host:
        barrier.wait()
        for lines in turns:
            receive(host, lines)
            host.keep_house()
        barrier.wait()


def throughput(label, place, recorders, target, orders):
    """Each recorder has some of the nodes, so a link's ends may reach different ones."""
    metro, barrier = Metro(LINKS, target), multiprocessing.Barrier(recorders + 1, timeout=3600)
    turns = [metro.turn() for _ in range(max(1, orders // (target * TURN_S)))]
    now_s = metro.now_ms // 1000
    for n in range(recorders):
        own = [[line for line in lines if int(line[0][1:]) % recorders == n] for lines in turns]
        multiprocessing.Process(target=_record, args=(place, own, now_s, barrier)).start()
    barrier.wait()
    start = time.monotonic()
    barrier.wait()
    rate = metro.orders / (time.monotonic() - start)
    with closing(Host(place, now_s=now_s)) as host:
        size = host.ask(queries.GetState()).size_bytes / metro.orders
        start = time.monotonic()
        metro.check(host)
        took_s = time.monotonic() - start
    print(f"{label}, {recorders} recording: {rate:,.0f} orders/s (target {target:,})")
    print(f"  {size:.0f} B an order, and {took_s:.2f} s for the usage of an hour that still runs")
    return rate >= target


def month(label, place):
    """A month of real rows would be 1.3 billion, so each link's days are made up as sums."""
    rng, fulfilled = Random(1), 0
    with closing(Host(place, now_s=(HOUR + 32 * 24) * 3600)) as host:
        for link in LINKS:
            host.vouch(link)
            accounts = [
                (n, f"app{a}", 0, "bob", 0) for n in ends_of(link) for a in range(APPS_A_NODE)
            ]
            days = []
            for day in range(31):
                counts = [rng.randrange(6000) for _ in accounts]
                amounts = [
                    Figures(n, n // 20, 0, 0, 1, 4 * n, 3, 40, 40_000 * n, 999 * n) for n in counts
                ]
                levels = [
                    {"fulfilled": n} | {f"wait:{k}": n // k for k in (2, 5, 10, 20, 50)}
                    for n in counts
                ]
                levels = [each | {sums.LONGEST_WAIT: 50_000} for each in levels]
                made = sums.Sums(
                    *(list(zip(accounts, each, strict=True)) for each in (amounts, levels))
                )
                days.append((link, 24, HOUR + 24 * day, *made.packed()))
                fulfilled += sum(counts)
            with host.store.writing(host.now_s) as writer:
                writer.db.put(tables.SUMS, days)
    with closing(Host(place, now_s=host.now_s)) as host:
        start = time.monotonic()
        rows = host.usage(since=HOUR, until=HOUR + 31 * 24)
        took_s = time.monotonic() - start
    assert (len(rows), sum(row.fulfilled for row in rows)) == (
        2 * APPS_A_NODE * len(LINKS),
        fulfilled,
    )
    print(f"{label}: a month's totals of {len(rows):,} flows in {took_s:.2f} s (target 2)")
    return took_s <= 2


def cpu(folder, minutes):
    """Each twin commits every 2 s, follows the other, and sums the hour up."""
    metro, twins = Metro(LINKS, METRO_RATE), [Host(folder / f"twin{n}.db") for n in range(2)]
    used_s, written = 0.0, resource.getrusage(resource.RUSAGE_SELF).ru_oublock
    for turn in range(minutes * 60 // TURN_S):
        lines, start = metro.turn(), time.process_time()
        for host in twins:
            host.now_s = metro.now_ms // 1000
            receive(host, lines[::2])
            receive(host, lines[1::2])
            host.keep_house()
        is_due = (turn + 1) * TURN_S % FOLLOW_EVERY_S < TURN_S
        for host, twin in zip(twins, twins[::-1], strict=True) if is_due else ():
            host.fill_from(twin)
        used_s += time.process_time() - start
    metro.check(twins[1])
    start = time.process_time()
    for host in twins:
        host.now_s += 3700
        host.keep_house()
        host.close()
    cores = (used_s + time.process_time() - start) / (60 * minutes)
    written = (resource.getrusage(resource.RUSAGE_SELF).ru_oublock - written) * 512 / (60 * minutes)
    print(f"Two twins at {METRO_RATE} orders/s: {cores:.3f} cores (target 0.1)")
    print(f"  {written / 1e6:.1f} MB/s written")
    return cores <= 0.1


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("folder", type=Path, help="an existing folder on the disk to measure")
    parser.add_argument("--only", choices=("sqlite", "postgres", "month", "cpu"))
    parser.add_argument("--orders", type=int, default=800_000)
    parser.add_argument("--recorders", type=int, default=3, help="for PostgreSQL")
    parser.add_argument("--minutes", type=int, default=10, help="of the metro's time, for `cpu`")
    args, met = parser.parse_args(), []
    gc.freeze()
    gc.set_threshold(RECORDER_GC_THRESHOLD)
    with tempfile.TemporaryDirectory(dir=args.folder) as name:
        folder = Path(name)
        if args.only in (None, "sqlite"):
            met.append(throughput("SQLite", folder / "rate.db", 1, 10_000, args.orders))
        if args.only in (None, "cpu"):
            met.append(cpu(folder, args.minutes))
        if args.only in (None, "month"):
            met.append(month("SQLite", folder / "month.db"))
    if args.only in (None, "postgres", "month"):
        with LocalPostgres("shared_buffers=1GB", "max_wal_size=8GB", within=args.folder) as server:
            if args.only != "month":
                met.append(
                    throughput(
                        "PostgreSQL", server.new_database(), args.recorders, 20_000, args.orders
                    )
                )
            if args.only != "postgres":
                met.append(month("PostgreSQL", server.new_database()))
    return not all(met)


if __name__ == "__main__":
    sys.exit(main())
