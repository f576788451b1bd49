"""The client core's CPU time for an order and for a pair, with no sockets and no node.

python benchmarks/client_cost.py
"""

import time
from collections.abc import Callable

import msgspec

from entlink.client.codec import check
from entlink.client.credential import Credential
from entlink.client.events import PairsReady
from entlink.client.session import Session
from entlink.model.orders import Terms
from entlink.model.refusals import too_busy
from entlink.model.time import SECOND
from entlink.wire import client_messages as wire

PREFIX = "a:b/00000001-00000000000000aa/"
SENSING = Terms("keep", 8, 0.9, 200, together=True, hold_ms=8)
NOW = SECOND
lines = msgspec.json.Encoder().encode_lines


def connected() -> Session:
    session = Session(Credential("alice", "a", "127.0.0.1", 1, "token"), "client")
    session.connection_made(NOW)
    session.data_received(lines([wire.Welcome("a", wire.VERSION)]), NOW)
    return session


def feed(session: Session, data: bytes, use: Callable) -> None:
    session.data_received(data, NOW)
    while event := session.next_event():
        if isinstance(event, PairsReady):
            use(event.order, session.take(event.order, NOW))
    session.data_to_send()
    assert session.wake_at > NOW


def sensing_order_us(count: int = 5000) -> float:
    session, scripts = connected(), []
    for number in range(count):
        name = f"a/alice/{number}"
        head = name, 0, PREFIX, list(range(8)), [1] * 8
        pairs = wire.StoredPairs(*head, 2 * NOW, [NOW] * 8, 0.97, 800.0)
        script = wire.Acknowledged(name, 0.99), pairs, wire.Complete(name, 8), wire.Recorded(name)
        scripts.append([lines([message]) for message in script])
    started = time.process_time()
    for number, script in enumerate(scripts):
        order = session.place("b", "bob", SENSING, NOW, id=str(number))
        for data in script:
            feed(session, data, lambda _, block: session.release(block.ids, NOW))
        assert order.outcome.fulfilled
    return (time.process_time() - started) / count * 1e6


def refused_order_us(stands_ms: float, count: int = 5000) -> float:
    """While a refusal stands, the client repeats it without asking its node."""
    session, quote = connected(), too_busy(SECOND)
    answers = [wire.Refused(f"a/alice/{n}", quote, stands_ms=stands_ms) for n in range(count)]
    script = [lines([answer]) for answer in answers]
    started = time.process_time()
    for number, data in enumerate(script):
        order = session.place("b", "bob", SENSING, NOW, id=str(number))
        if session.data_to_send():
            session.data_received(data, NOW)
        assert session.events.pop().order is order and order.declined
    return (time.process_time() - started) / count * 1e6


def measured_pair_us(size: int, read: Callable, blocks: int = 1000) -> float:
    session = connected()
    order = session.place("b", "bob", Terms("measure", size * blocks, 0.9, 1e6), NOW)
    session.data_received(lines([wire.Acknowledged(order.name, 0.99)]), NOW)
    chunks = []
    for start in range(0, size * blocks, size):
        columns = list(range(start, start + size)), [2] * size, [0] * size, [1] * size
        chunks.append(lines([wire.MeasuredPairs(order.name, start, PREFIX, *columns, 0.97)]))

    def use(order, block):
        read(block)
        session.acknowledge(order, block.end, NOW)

    started = time.process_time()
    for data in chunks:
        feed(session, data, use)
    assert order.cursor.through == size * blocks
    return (time.process_time() - started) / (size * blocks) * 1e6


def check_us(count: int = 20_000) -> float:
    request = wire.Order("1", "b", "bob", SENSING, NOW, now=NOW)
    started = time.process_time()
    for _ in range(count):
        check(request)
    return (time.process_time() - started) / count * 1e6


def main() -> None:
    print("µs of CPU, the least of 5 runs")
    print(f"sensing order at the requester: {min(sensing_order_us() for _ in range(5)):.1f}")
    print(f"  and for checking new terms: {min(check_us() for _ in range(5)):.1f}")
    for name, stands_ms in ("by the node", 0), ("while a refusal stands", 1000):
        print(f"order refused {name}: {min(refused_order_us(stands_ms) for _ in range(5)):.1f}")
    ways = {
        "columns": lambda block: block.outcomes,
        "NumPy": lambda block: block.to_numpy(),
        "with IDs": lambda block: block.ids,
        "objects": list,
    }
    for size in (10, 100, 1000):
        costs = {k: min(measured_pair_us(size, way) for _ in range(5)) for k, way in ways.items()}
        listed = ", ".join(f"{way} {cost:.2f}" for way, cost in costs.items())
        print(f"measured pair in blocks of {size}: {listed}")


if __name__ == "__main__":
    main()
