"""Time `entlink audit` on a made-up, faultless record with the metro's mix of orders.

python benchmarks/audit_speed.py FOLDER [--orders N]     (300,000 are 10 minutes of Tidewater)
"""

import argparse
import random
import resource
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import msgspec

from entlink.lab.audit import records as r
from entlink.lab.audit.evidence.links import MS, SECOND
from entlink.lab.scenario import Link, Order, Scenario, write_scenario

LINKS = 1200
ORDERS_PER_S = 500
MEASURED_BATCH = 25
SHAPES = {
    r.Asked("keep", 8, 0.9, 200, together=True): 210,
    r.Asked("keep", 8, 0.9, 200): 125,
    r.Asked("keep", 1, 0.9, 1000): 145,
    r.Asked("measure", 300, 0.9, 10_000): 20,
}

Write = Callable[[object], object]


def write_order(
    row: int, order: Order, terms: r.Asked, first_seq: int, history: Write, truth: Write
) -> None:
    t, app, link = round(order.at_s * SECOND), order.app, order.link
    name, prefix = f"{order.node}/{app}/{row}", f"{link}/00000001-0123456789abcdef/"
    ends = order.node, order.peer
    history(r.Submitted(t, order.node, app, name, order.peer, app, terms, row))
    history(r.Acknowledged(t + MS, order.node, app, name, 0.99))
    history(r.Incoming(t + MS, order.peer, app, name, terms))
    size = MEASURED_BATCH if terms.mode == "measure" else terms.pairs if terms.together else 1
    for done in range(0, terms.pairs, size):
        t += 10 * MS
        seqs = list(range(first_seq + done, first_seq + done + size))
        bells = bytes(seq % 4 for seq in seqs)
        if terms.mode == "measure":
            bits = bytes(seq % 2 for seq in seqs)
            truth(r.MeasuredBatch(t - 5 * MS, t - MS, prefix, seqs, bells, *[bits] * 4))
            for node in ends:
                history(r.Measured(t, node, app, name, prefix, seqs, bells, bits, bits))
                history(r.Cursor(t, node, app, name, done + size))
            continue
        born = [t - MS + seq for seq in seqs]
        for pair in map(r.Born, born, [prefix] * size, seqs, bells):
            truth(pair)
        for node in ends:
            history(r.Stored(t, node, app, name, prefix, seqs, bells, [0.9312345678912345] * size))
            history(r.Released(t + 5 * MS, node, app, name, size))
            truth(r.HalvesEnded(t + 5 * MS, link, node, born, True))
    for node in ends:
        history(r.Outcome(t + MS, node, app, name, "fulfilled"))


def write_replay(folder: Path, count: int) -> None:
    rng, encode = random.Random(1), msgspec.json.Encoder().encode
    links = [
        Link(f"n{i:04}", f"n{i + 1:04}", 20, 20, 10, 1e5, 1e-4, 0.98, 500) for i in range(LINKS)
    ]
    orders, next_seq = [], dict.fromkeys(links, 1)
    with open(folder / "history.jsonl", "wb") as seen, open(folder / "truth.jsonl", "wb") as true:
        history, truth = (lambda x, f=file: f.write(encode(x) + b"\n") for file in (seen, true))
        for write in (history, truth):
            write(r.Header(r.VERSION, "host"))
        history(r.RunStarted(0))
        for row, terms in enumerate(rng.choices(list(SHAPES), list(SHAPES.values()), k=count)):
            link = rng.choice(links)
            shape = msgspec.structs.astuple(terms)[:8]
            orders.append(
                Order(row / ORDERS_PER_S, f"app-{link.a}-{link.b}", link.a, link.b, *shape)
            )
            write_order(row, orders[-1], terms, next_seq[link], history, truth)
            next_seq[link] += terms.pairs
        history(r.RunEnded((count // ORDERS_PER_S + 10) * SECOND))
    write_scenario(Scenario(links, orders), folder / "scenario")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--orders", type=int, default=300_000)
    args = parser.parse_args()
    args.folder.mkdir(parents=True, exist_ok=True)
    write_replay(args.folder, args.orders)
    started = time.monotonic()
    subprocess.run([sys.executable, "-m", "entlink", "audit", args.folder], check=True)
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    size_mb = sum(path.stat().st_size for path in args.folder.glob("*.jsonl")) / 1e6
    print(
        f"{size_mb:,.0f} MB of records in {time.monotonic() - started:.1f} s: "
        f"{usage.ru_utime + usage.ru_stime:.1f} s of CPU, {usage.ru_maxrss / 1024:,.0f} MB at most"
    )


if __name__ == "__main__":
    main()
