"""What a wake-up costs, and how late timers fire, under each event loop.

    python benchmarks/event_loop.py [--rounds 5] [--seconds 2]

`echo`: 16 mostly idle processes each answer 200 datagrams a second and move a timer every time, as
a node does. `timer`: each sleeps until 500 random instants a second, as a station does.
It needs `pip install uvloop`.
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import random
import select
import socket
import statistics
import time
from functools import partial

import uvloop

from entlink.model.time import MS, SECOND, US
from entlink.runtime.io.loop import Loop
from entlink.runtime.linux import now_ns

PROCESSES = 16
ECHOES_PER_S = 200
TIMERS_PER_S = 500


class Work:
    """Stands for a protocol core."""

    def __init__(self, workload: str, port: socket.socket, seconds: float) -> None:
        self.port = port
        self.echoes = workload == "echo"
        self.until = now_ns() + int(seconds * SECOND)
        self.wake_at = now_ns()
        self.events = 0
        self.late_ns: list[int] = []

    def receive(self, data: bytes, sender: tuple[str, int]) -> None:
        self.port.sendto(data, sender)
        self.events += 1

    def drain(self, _events: int = 0) -> None:
        while True:
            try:
                self.receive(*self.port.recvfrom(2048))
            except BlockingIOError:
                return

    def advance(self) -> None:
        now = now_ns()
        if self.echoes:
            self.wake_at = now + 200 * MS
        elif now >= self.wake_at:
            self.late_ns.append(now - self.wake_at)
            self.events += 1
            self.wake_at = now + int(random.expovariate(TIMERS_PER_S) * SECOND)


def on_our_loop(work: Work, drain: bool = True) -> None:
    loop = Loop()
    read_one = lambda _: work.receive(*work.port.recvfrom(2048))  # noqa: E731
    loop.watch(work.port.fileno(), work.drain if drain else read_one)
    while work.wake_at < work.until:
        loop.wait(work.wake_at)
        work.advance()


def on_epoll_timeout(work: Work) -> None:
    epoll = select.epoll()
    epoll.register(work.port, select.EPOLLIN)
    while work.wake_at < work.until:
        if epoll.poll(max(work.wake_at - now_ns(), 0) / SECOND, 64):
            work.drain()
        work.advance()


def on_select(work: Work) -> None:
    while work.wake_at < work.until:
        if select.select([work.port], (), (), max(work.wake_at - now_ns(), 0) / SECOND)[0]:
            work.drain()
        work.advance()


def on_asyncio(new_loop, work: Work) -> None:
    loop = new_loop()

    def turn() -> None:
        nonlocal timer
        work.advance()
        timer.cancel()
        timer = loop.call_later((work.wake_at - now_ns()) / SECOND, turn)
        if work.wake_at >= work.until:
            loop.stop()

    def readable() -> None:
        work.drain()
        turn()

    timer = loop.call_soon(turn)
    loop.add_reader(work.port, readable)
    loop.run_forever()


LOOPS = {
    "asyncio": partial(on_asyncio, asyncio.new_event_loop),
    "uvloop": partial(on_asyncio, uvloop.new_event_loop),
    "epoll timeout": on_epoll_timeout,
    "select timeout": on_select,
    "epoll+timerfd": on_our_loop,
    "same, one read": partial(on_our_loop, drain=False),
}


def serve(name: str, workload: str, port: socket.socket, seconds: float, results) -> None:
    work = Work(workload, port, seconds)
    before = time.process_time_ns()
    LOOPS[name](work)
    results.put((time.process_time_ns() - before, work.events, work.late_ns))


def measure(name: str, workload: str, seconds: float) -> tuple[float, list[int]]:
    context = multiprocessing.get_context("fork")
    results = context.Queue()
    with contextlib.ExitStack() as stack:
        sender, *ports = (
            stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(PROCESSES + 1)
        )
        for port in ports:
            port.bind(("127.0.0.1", 0))
            port.setblocking(False)
            context.Process(target=serve, args=(name, workload, port, seconds, results)).start()
        until = time.monotonic() + seconds
        while workload == "echo" and time.monotonic() < until:
            for port in ports:
                sender.sendto(bytes(120), port.getsockname())
            time.sleep(1 / ECHOES_PER_S)
        cpu_ns, events, late_ns = zip(*(results.get() for _ in ports), strict=True)
    return sum(cpu_ns) / sum(events) / US, [late for each in late_ns for late in each]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--seconds", type=float, default=2)
    args = parser.parse_args()
    for workload in ("echo", "timer"):
        runs = {name: [] for name in LOOPS}
        for _ in range(args.rounds):
            for name in LOOPS:
                runs[name].append(measure(name, workload, args.seconds))
        for name, results in runs.items():
            costs = sorted(cost for cost, _ in results)
            line = f"{workload:6}{name:16}{statistics.median(costs):6.1f} µs CPU an event"
            line += f" ({costs[0]:.1f} to {costs[-1]:.1f})"
            if late := [late / US for _, each in results for late in each]:
                percentiles = statistics.quantiles(late, n=100)
                line += f"; late p50 {percentiles[49]:.0f} µs, p99 {percentiles[98]:.0f} µs"
            print(line, flush=True)


if __name__ == "__main__":
    main()
