"""How late the client's timer fires."""

import asyncio
import math
import os
import ssl
import time
from contextlib import AsyncExitStack
from functools import partial
from itertools import pairwise
from random import Random

import msgspec
import pytest

from entlink.client import dialling, timer
from entlink.client.connection import Connection
from entlink.client.credential import Credential
from entlink.client.timer import sleep_s, timers_of
from entlink.model.orders import Reason, Terms
from entlink.model.time import MS, NEVER, US
from entlink.system.clock import now_ns
from entlink.wire import client_messages as wire
from tests.client.test_line import CERTIFICATE, HOST, line_to_an_echo
from tests.support.defects import wrap


def test_rounding_makes_a_timer_at_most_a_millisecond_late():
    """That of asyncio's selector, and then of epoll, on a system with no better timer."""
    for wait_ns in range(50 * US, 3000 * MS, 370 * US):
        left_ns = wait_ns
        while left_ns > 0:
            selector_s = math.ceil(sleep_s(left_ns) * 1e3) * 1e-3
            left_ns -= math.ceil(selector_s * 1e3) * MS
        assert -left_ns <= MS


class CountingLoop(asyncio.SelectorEventLoop):
    """Its first timer rings at once, which a real one does a little before its time."""

    sleeps = 0

    def call_later(self, delay, callback, *args):
        self.sleeps += 1
        return super().call_later(0 if self.sleeps == 1 else delay, callback, *args)


@pytest.mark.parametrize("cancelled", [False, True])
def test_the_last_stretch_is_not_left_to_the_loop_and_leaks_no_descriptor(cancelled, monkeypatch):
    monkeypatch.setattr(timer, "SHORT_NS", NEVER)

    async def main():
        loop, rang = asyncio.get_running_loop(), asyncio.Event()
        before = len(os.listdir("/proc/self/fd"))
        alarm = timers_of(loop)
        alarm.set(rang.set, at := now_ns() + (60_000 if cancelled else 20) * MS)
        if cancelled:
            for _ in range(3):
                await asyncio.sleep(0)
            assert len(os.listdir("/proc/self/fd")) == before + 1
            alarm.set(rang.set, NEVER)
        else:
            await rang.wait()
            assert now_ns() >= at
        assert (loop.sleeps, alarm.earliest, rang.is_set()) == (1, NEVER, not cancelled)
        assert len(os.listdir("/proc/self/fd")) == before

    with asyncio.Runner(loop_factory=CountingLoop) as runner:
        runner.run(main())


def test_it_rings_although_no_descriptor_is_free(monkeypatch):
    def refuse():
        raise OSError("too many open files")

    async def main():
        rang = asyncio.Event()
        timers_of(asyncio.get_running_loop()).set(rang.set, at := now_ns() + 12 * MS)
        await rang.wait()
        assert now_ns() >= at

    monkeypatch.setattr(timer, "TimerFd", refuse)
    asyncio.run(main())


@pytest.mark.parametrize("is_exact", [False, True])
def test_timers_that_share_an_alarm_ring_once_in_order_and_never_early(is_exact):
    async def main():
        timers, random = timers_of(asyncio.get_running_loop(), is_exact=is_exact), Random(1)
        rang, due = [], {}
        rings = [partial(lambda n: rang.append((n, now_ns())), n) for n in range(40)]
        for _ in range(200):
            number, wait_ns = random.randrange(40), random.randrange(30 * MS)
            due[number] = random.choice([NEVER, now_ns() + wait_ns])
            timers.set(rings[number], due[number])
        while timers.earliest < NEVER:
            await asyncio.sleep(0.001)
        assert [n for n, _ in rang] == sorted((n for n in due if due[n] < NEVER), key=due.get)
        assert all(at >= due[n] for n, at in rang)

    asyncio.run(main())


class Node(asyncio.Protocol):
    """Welcomes each client, and says nothing more unless the test does."""

    def __init__(self, transports):
        self._transports = transports

    def connection_made(self, transport):
        self._transports.append(transport)
        say(transport, wire.Welcome("a", wire.VERSION))


def encoded(message):
    return msgspec.json.encode(message) + b"\n"


def say(transport, message):
    transport.write(encoded(message))


@pytest.mark.parametrize("is_reason_waiting", [False, True])
def test_an_outcome_that_is_due_does_not_wait_for_the_loops_other_connections(is_reason_waiting):
    """The loop stands still past an order's deadline, while lines come for 20 other clients."""

    async def main():
        transports, heard, connections = [], [], []
        loop = asyncio.get_running_loop()
        async with await loop.create_server(lambda: Node(transports), "127.0.0.1", 0) as node:
            credential = Credential("alice", "a", *node.sockets[0].getsockname(), "secret")
            for _ in range(21):
                connections.append(Connection(credential, heard.append))
                await connections[-1].ready()
            holder, *others = connections
            for other in others:
                other.session.data_received = lambda *_: heard.append("line")
            order = holder.session.place("b", "bob", Terms("keep", 1, 0.9, 50), now_ns())
            holder.session.data_received(encoded(wire.Acknowledged(order.name, 0.99)), now_ns())
            holder.flush()
            for transport in transports[1:]:
                say(transport, wire.Ok(0))
            if is_reason_waiting:
                say(transports[0], wire.Ended(order.name, "failed", Reason.CANCELLED))
            heard.clear()
            time.sleep(0.06)
            while heard.count("line") < len(others) or not order.is_over:
                await asyncio.sleep(0)
            assert heard[:2] != ["line", "line"]
            assert order.outcome.reason == (
                Reason.CANCELLED if is_reason_waiting else Reason.DEADLINE
            )
            await asyncio.gather(*(each.close() for each in connections))

    asyncio.run(main())


def test_an_outcome_that_falls_due_does_not_wait_for_other_connections_waiting_lines():
    async def main():
        loop, steps = asyncio.get_running_loop(), []
        async with await loop.create_server(lambda: Node([]), "127.0.0.1", 0) as node:
            credential = Credential("alice", "a", *node.sockets[0].getsockname(), "secret")
            connections = [Connection(credential, print) for _ in range(3)]
            loose_timers = timers_of(loop, is_exact=False)
            for each in connections:
                each.session.advance = lambda *_, **__: steps.append("lines")
                loose_timers.set(each._send_waiting_lines, now_ns())
            timers_of(loop).set(partial(steps.append, "outcome"), now_ns())
            loose_timers.ring_overdue(now_ns())
            assert steps == ["lines", "outcome", "lines", "lines"]
            for each in connections:
                await each.close()

    asyncio.run(main())


def test_an_outcome_that_falls_due_waits_for_only_a_part_of_a_long_backlog():
    async def main():
        loop, transports, sizes, read_by_then = asyncio.get_running_loop(), [], [], []
        async with await loop.create_server(lambda: Node(transports), "127.0.0.1", 0) as node:
            credential = Credential("alice", "a", *node.sockets[0].getsockname(), "secret")
            await (connection := Connection(credential, print)).ready()

            def receive(data, now):
                sizes.append(len(data))
                timers_of(loop).set(lambda: read_by_then.append(sum(sizes)), now)

            connection.session.data_received = receive
            transports[0].write(bytes(60_000))
            while sum(sizes) < 60_000:
                await asyncio.sleep(0)
            assert read_by_then[0] < 5000
            await connection.close()

    asyncio.run(main())


@pytest.mark.parametrize(
    ("owner", "step"),
    [(Connection, "_reload_credential"), (dialling, "_tune"), (ssl.SSLObject, "do_handshake")],
)
def test_an_outcome_that_falls_due_waits_for_one_step_of_a_crowds_dialling(
    monkeypatch, owner, step
):
    """Twenty clients dial their nodes and knock at the standbys. Each hangs up in the handshake."""
    steps = []

    def note(original, *args):
        steps.append("step")
        timers_of(asyncio.get_running_loop()).set(partial(steps.append, "outcome"), now_ns())
        return original(*args)

    async def main():
        async with AsyncExitStack() as stack:
            for _ in range(20):
                node = await asyncio.start_server(lambda _, out: out.close(), "127.0.0.1", 0)
                stack.callback(node.close)
                place = node.sockets[0].getsockname()
                credentials.append(
                    Credential("x", "a", *place, "t", ca=CERTIFICATE, standby=place[0])
                )
            connections = [Connection(credential, print) for credential in credentials]
            while len(steps) < 200:
                await asyncio.sleep(0.001)
            await asyncio.gather(*(each.close() for each in connections))

    credentials = []
    wrap(monkeypatch, owner, step, note)
    asyncio.run(main())
    assert ("step", "step") not in pairwise(steps)


def test_a_slow_handshake_lets_an_outcome_go_first_that_is_nearly_due(monkeypatch):
    monkeypatch.setattr(timer, "MAX_AWAITING_LULL_NS", 60_000 * MS)

    async def main():
        timers, rang = timers_of(asyncio.get_running_loop()), asyncio.Event()
        timers.handshake_ns = 1000 * MS
        async with line_to_an_echo(0, is_secure=True) as line:
            timers.set(rang.set, now_ns() + 200 * MS)
            await line.secure(dialling.tls_context(CERTIFICATE), HOST)
            assert rang.is_set() and 0 < timers.handshake_ns < 1000 * MS

    asyncio.run(main())


def test_a_loose_timer_that_is_cancelled_does_not_wake_the_loop(monkeypatch):
    async def main():
        timers = timers_of(asyncio.get_running_loop(), is_exact=False)
        timers.set(print, now_ns() + MS)
        timers.set(print, NEVER)
        await asyncio.sleep(0.01)

    wake_ups = []
    monkeypatch.setattr(timer.Timers, "_wake", lambda timers: wake_ups.append(timers))
    asyncio.run(main())
    assert not wake_ups
