"""How soon a real hub serves with an empty disk: python -m benchmarks.emptied_hub DIR LINKS ORDERS

Its neighbours have that many finished orders between them, which are copies of a real one.
"""

import statistics
import sys
import tempfile
import threading
import time
from contextlib import ExitStack, closing, suppress
from itertools import count, cycle
from pathlib import Path

from msgspec import msgpack
from msgspec.structs import replace

import entlink
from entlink.link.history.book import Book
from entlink.link.history.entries import Entry
from entlink.model.names import link_name
from entlink.runtime.config.network import OPERATOR
from entlink.runtime.setup import create_network
from entlink.runtime.supervisor import Supervisor
from entlink.storage.ledger import open_ledger
from entlink.wire.records import OrderArchived
from tests.support.cluster import FAST

HUB = "hub"
NUMBERS = count()


def fill_archive(folder: Path, node: str, orders: int) -> None:
    link = link_name(HUB, node)
    with closing(open_ledger(folder, 3600)) as ledger:
        book = Book(link, node, ledger, {})
        for data in ledger.recover():
            book.apply(msgpack.decode(data, type=tuple[str, Entry])[1])
        model, first = book.filed_after(0, 1)[0].record, book.last_stamp + 1
        for number, stamp in enumerate(range(first, first + orders), 1):
            ticket = replace(model.ticket, name=f"{HUB}/app/{node}-{number}")
            record = replace(model, ticket=ticket, opened=stamp, revision=stamp)
            book.apply(OrderArchived(stamp, record))
            if number % 5000 == 0 or number == orders:
                ledger.checkpoint([msgpack.encode((link, e)) for e in book.snapshot()], 0)


def receive(client: entlink.Client) -> None:
    with suppress(entlink.EntlinkError):
        client.accept(f"{HUB}/app")
        while True:
            for block in client.receive():
                client.release(block)


def order_ms(client: entlink.Client, peer: str) -> float | None:
    """How long an order takes, if it is fulfilled. Every link must check a chosen ID."""
    began, terms = time.monotonic(), {"pairs": 1, "min_fidelity": 0.9, "deadline_ms": 1000}
    with suppress(entlink.EntlinkError):
        order = client.create_keep(peer, "app", id=str(next(NUMBERS)), hold_ms=5, **terms)
        for block in order:
            client.release(block)
        if order.outcome().fulfilled:
            return (time.monotonic() - began) * 1000
    return None


def describe(times: list[float | None]) -> str:
    good = sorted(filter(None, times))
    spread = f"median {statistics.median(good):.1f} ms, p99 {good[len(good) * 99 // 100]:.1f} ms"
    return f"{len(good)} of {len(times)} orders fulfilled, {spread}"


def measure(folder: Path, links: int, orders: int, stack: ExitStack) -> None:
    def connect(node: str, app: str = "app") -> entlink.Client:
        return stack.enter_context(entlink.Client(layout.credential(node, app), timeout_s=60))

    def paced_order_ms() -> float | None:
        time.sleep(0.01)
        return order_ms(client, next(turns))

    peers = [f"{'az'[number % 2]}{number}" for number in range(links)]  # The hub leads half.
    apps, turns = dict.fromkeys((HUB, *peers), ("app",)), cycle(peers)
    layout = create_network(folder, {(HUB, peer): FAST for peer in peers}, apps)
    supervisor = stack.enter_context(Supervisor(layout, seed=1))
    supervisor.wait_ready()
    for peer in peers:
        threading.Thread(target=receive, args=[connect(peer)], daemon=True).start()
    client = connect(HUB)
    print("before:", describe([paced_order_ms() for _ in range(300)]))
    for node in (HUB, *peers):
        supervisor.stop(node)
    for peer in peers:
        fill_archive(layout.node_disk(peer), peer, orders // links)
        supervisor.start(peer)
    supervisor.wipe(HUB)
    time.sleep(3)

    started = time.monotonic()
    supervisor.start(HUB)
    client, operator = connect(HUB), connect(HUB, OPERATOR)
    while any(link.trouble for link in operator.inspect().links):
        time.sleep(0.02)
    print(f"every link serves after {time.monotonic() - started:.2f} s")
    for peer in peers:
        while not order_ms(client, peer):
            time.sleep(0.01)
    print(f"every link has fulfilled an order after {time.monotonic() - started:.2f} s")
    assert client.look_up(f"{HUB}/app/{peers[-1]}-{orders // links}").state == "fulfilled"
    times: list[float | None] = []
    while not all(link.has_whole_history for link in operator.inspect().links):
        times += [paced_order_ms() for _ in range(20)]
    print(f"the archive is whole after {time.monotonic() - started:.1f} s")
    if times:
        print("meanwhile:", describe(times))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as scratch, ExitStack() as resources:
        measure(Path(scratch) / "network", int(sys.argv[2]), int(sys.argv[3]), resources)
