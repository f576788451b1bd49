"""Times `entlink usage` on real nodes that have months of figures, and the orders beside it.

    python -m benchmarks.usage_cost DIR NODES [DAYS]

The nodes form a ring. Each link has had orders from both its ends in every hour.
"""

import statistics
import subprocess
import sys
import time
from contextlib import closing
from pathlib import Path
from random import Random

from msgspec import msgpack

from entlink import Client, Refused
from entlink.link.usage import sheets
from entlink.link.usage.meter import Meter
from entlink.model.names import ends_of, link_name, links_at
from entlink.model.physics import Calibration
from entlink.runtime.setup import create_network
from entlink.runtime.supervisor import Supervisor
from entlink.storage.ledger import open_ledger
from entlink.wire.records import Marks
from entlink.wire.usage import DAY_S, EVER, FOLLOWER_HOLDS, LEAD_HOLDS, ORDERS, Figures, UsageIndex

LINK = Calibration(
    qubits=20, emitters=20, km=2, attempt_hz=1e5, success_prob=1e-3, fidelity=0.98, decay_ms=5000
)


def sheet_of(link, day):
    rng, rows = Random(f"{link}/{day}"), {}
    for hour in range(24 * day, 24 * day + 24):
        for node in ends_of(link):
            n, key = rng.randrange(1, 50_000), (hour, f"{node}/app", "app")
            orders = Figures(n, n // 50, pairs=8 * n, booked_us=80_000 * n, qubits_untimed=16 * n)
            rows[*key, ORDERS] = hour, orders
            for part in LEAD_HOLDS, FOLLOWER_HOLDS:
                held = Figures(held_us=rng.randrange(40_000 * n), qubits_untimed=-8 * n)
                rows[*key, part] = hour, held
    return sheets.pack(day, rows)


def fill_disk(folder, links, days):
    with closing(open_ledger(folder, 3600)) as ledger:
        records = []
        for link in links:
            meter = Meter(link, ledger)
            meter.apply(UsageIndex({}, ((EVER, days[0] * DAY_S),)))
            for day in days:
                meter.apply(sheet_of(link, day))
            entries = Marks(1, 0, 0), *meter.snapshot()
            records += (msgpack.encode((link, entry)) for entry in entries)
        ledger.checkpoint(records, 0)


def time_orders(layout, node, peer, is_over):
    waits_ms, refused = [], 0
    with Client(layout.credential(node, "app")) as a, Client(layout.credential(peer, "app")) as b:
        b.accept("*/app")
        while len(waits_ms) < 2 or not is_over():
            time.sleep(0.005)
            began = time.monotonic()
            try:
                order = a.create_keep(peer, "app", pairs=1, min_fidelity=0.8, deadline_ms=5000)
            except Refused:
                refused += 1
                continue
            for each in b.receive(), order:
                next(iter(each))
            waits_ms.append(1000 * (time.monotonic() - began))
    median, p99 = statistics.quantiles(waits_ms, n=100, method="inclusive")[49::49]
    return f"{len(waits_ms)} orders, {refused} refused: median {median:.1f} ms, p99 {p99:.1f} ms"


def main(folder, count, days=90):
    nodes, today = [f"n{n:04}" for n in range(int(count))], int(time.time()) // DAY_S
    links = sorted({link_name(node, nodes[n - 1]) for n, node in enumerate(nodes)})
    applications = dict.fromkeys(nodes, ("app",))
    layout = create_network(Path(folder), dict.fromkeys(map(ends_of, links), LINK), applications)
    for node in nodes:  # Each follower gets its figures by catching up.
        led = [link for link in links_at(node, links) if ends_of(link)[0] == node]
        fill_disk(layout.node_disk(node), led, range(today - int(days), today))
    with Supervisor(layout) as supervisor:
        supervisor.wait_ready(600)
        time.sleep(10)
        until = time.monotonic() + 3
        print("alone:", time_orders(layout, *nodes[:2], lambda: time.monotonic() > until))
        for words in "--per month --csv", f"--node {nodes[0]} --csv", "--json", "--csv":
            command = [sys.executable, "-m", "entlink", "usage", "-d", folder, *words.split()]
            began = time.monotonic()
            with subprocess.Popen(command, stdout=subprocess.DEVNULL) as reader:
                beside = time_orders(layout, *nodes[:2], lambda: reader.poll() is not None)
            print(f"{words}: {time.monotonic() - began:.1f} s, exit {reader.returncode}; {beside}")


if __name__ == "__main__":
    main(*sys.argv[1:])
