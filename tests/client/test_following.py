"""A client follows its node between two hosts, which the test plays."""

import asyncio
import json
import time
from contextlib import AsyncExitStack, asynccontextmanager, suppress

import pytest
from msgspec.structs import replace

from entlink.client import following
from entlink.client.connection import Connection
from entlink.client.credential import Credential
from entlink.runtime.config.addresses import free_ports
from tests.support.clocks import SkippingLoop
from tests.support.cluster import PATIENCE_S
from tests.support.open_bugs import fails_if

HOST, STANDBY, FURTHER = "127.0.0.1", "127.0.9.2", "127.0.9.4"


@pytest.fixture(autouse=True)
def _knock_often(monkeypatch):
    monkeypatch.setattr(following, "KNOCK_EVERY_S", 0.02)


class PlayedNode:
    """It welcomes each client as the node that its token names, unless it has no incarnation."""

    def __init__(self, incarnation):
        self.incarnation, self.clients, self._writers = incarnation, [], []
        self.delay_s, self.former_tokens = 0, {}

    async def listen(self, host, port):
        self._server = await asyncio.start_server(self._serve, host, port)

    def die(self):
        self._server.close()
        for writer in self._writers:
            writer.transport.abort()

    async def _serve(self, reader, writer):
        self._writers.append(writer)
        with suppress(OSError, ValueError):
            self.clients.append((hello := json.loads(await reader.readline()))["client"])
            await asyncio.sleep(self.delay_s)
            if self.incarnation is not None:
                node = self.former_tokens.get(hello["token"], hello["token"])
                welcome = {"type": "welcome", "node": node, "version": 1}
                writer.write(json.dumps(welcome | {"incarnation": self.incarnation}).encode())
                writer.write(b"\n")


class Stage:
    def __init__(self, stack):
        self._stack, self._port = stack, next(free_ports(HOST))

    async def node(self, host, incarnation):
        await (node := PlayedNode(incarnation)).listen(host, self._port)
        self._stack.callback(node.die)
        return node

    def credential(self, node="a"):
        return Credential("alice", node, HOST, self._port, node, standby=STANDBY)

    def connection(self, source):
        connection = Connection(source, lambda _: None)
        self._stack.push_async_callback(connection.close)
        return connection

    def session(self, node="a"):
        return self.connection(self.credential(node)).session


@asynccontextmanager
async def staged():
    async with AsyncExitStack() as stack, asyncio.timeout(PATIENCE_S):
        yield Stage(stack)


async def until(condition):
    while not condition():
        await asyncio.sleep(0.005)


@pytest.mark.parametrize("former", ["dead", "cut off", "paused"])
def test_a_client_turns_to_the_standby(former):
    async def play():
        async with staged() as stage:
            old = await stage.node(HOST, None if former == "paused" else 0)
            session = stage.session()
            await until(lambda: session.client_id in old.clients)
            if former == "dead":
                old.die()
            new = await stage.node(STANDBY, 1)
            await until(lambda: session.client_id in new.clients and session.connected)

    asyncio.run(play())


@pytest.mark.parametrize("first", ["dead", "paused", "replaced"])
def test_a_client_follows_to_a_further_standby_and_back(first):
    async def play():
        async with staged() as stage:
            old, who = await stage.node(HOST, 0), stage.credential()
            session = stage.connection(replace(who, further_standbys=(FURTHER,))).session
            await until(lambda: session.connected)
            if first != "dead":
                await stage.node(STANDBY, None if first == "paused" else 1)
            new = await stage.node(FURTHER, 2)
            await until(lambda: session.client_id in new.clients and session.connected)
            old.clients, old.incarnation = [], 3
            await until(lambda: session.client_id in old.clients and session.connected)

    asyncio.run(play())


@pytest.mark.parametrize(("former", "present"), [(HOST, STANDBY), (STANDBY, HOST)])
def test_a_new_client_does_not_settle_for_a_replaced_node_that_is_quicker(
    monkeypatch, former, present
):
    for limit in ("REACH_WITHIN_S", "LOOK_FOR_S", "ANSWER_WITHIN_S"):
        monkeypatch.setattr(following, limit, PATIENCE_S, raising=False)

    async def play():
        async with staged() as stage:
            await stage.node(former, 0)
            (new := await stage.node(present, 1)).delay_s = 0.1
            await (connection := stage.connection(stage.credential())).ready(PATIENCE_S)
            assert connection.session.incarnation == 1
            assert connection.session.client_id in new.clients

    asyncio.run(play())


def test_a_new_client_does_not_wait_for_ever_for_a_paused_standby():
    async def play():
        async with staged() as stage:
            await stage.node(HOST, 1)
            await stage.node(STANDBY, None)
            await (connection := stage.connection(stage.credential())).ready(1000)
            assert connection.session.connected

    asyncio.run(play())


@pytest.mark.parametrize("outdated", [{"standby": "127.0.9.3"}, {"token": "a.old"}])
def test_a_connected_client_knocks_with_its_rewritten_credential(tmp_path, outdated):
    async def play():
        async with staged() as stage:
            (await stage.node(HOST, 0)).former_tokens = {"a.old": "a"}
            replace(stage.credential(), **outdated).save(path := tmp_path / "alice.json")
            await (connection := stage.connection(path)).ready(PATIENCE_S)
            stage.credential().save(path)
            new, session = await stage.node(STANDBY, 1), connection.session
            await until(lambda: session.client_id in new.clients and session.connected)

    asyncio.run(play())


def test_a_client_returns_only_to_a_later_incarnation():
    async def play():
        async with staged() as stage:
            new, session = await stage.node(STANDBY, 1), stage.session()
            await until(lambda: session.connected)
            old = await stage.node(HOST, 0)
            new.die()
            await until(lambda: len(old.clients) >= 5 and not session.connected)
            assert session.client_id not in old.clients
            old.incarnation = 2
            await until(lambda: session.client_id in old.clients and session.connected)

    asyncio.run(play())


def test_a_client_hangs_up_on_an_earlier_incarnation_at_the_same_address():
    async def play():
        async with staged() as stage:
            node, session = await stage.node(HOST, 2), stage.session()
            await until(lambda: session.connected)
            node.die()
            rolled_back = await stage.node(HOST, 0)
            await until(lambda: len(rolled_back.clients) >= 3)
            assert not session.connected

    asyncio.run(play())


@fails_if("has_gone_back", "a client cannot tell a restored node from a replaced one")
def test_a_running_client_joins_a_network_that_has_gone_back(has_gone_back):
    async def play():
        async with staged() as stage:
            moved, session = await stage.node(STANDBY, 1), stage.session()
            await until(lambda: session.connected)
            moved.die()
            later = await stage.node(HOST, 0 if has_gone_back else 2)
            with suppress(TimeoutError):
                async with asyncio.timeout(2 if has_gone_back else None):
                    await until(lambda: session.client_id in later.clients and session.connected)
            assert session.client_id in later.clients and session.connected

    asyncio.run(play())


def test_the_clients_of_one_loop_share_a_knock(monkeypatch):
    monkeypatch.setattr(following, "KNOCK_EVERY_S", 1000)
    monkeypatch.setattr(following, "ANSWER_WITHIN_S", 1000)

    async def play():
        async with staged() as stage:
            new = await stage.node(STANDBY, 1)
            sessions = [stage.session() for _ in range(20)]
            await until(lambda: all(session.connected for session in sessions))
            assert len(set(new.clients)) == len(sessions) + 1

    asyncio.run(play())


def test_clients_of_many_nodes_knock_in_turn_and_all_follow(monkeypatch):
    knocks, knock = [], following._Door._knock
    monkeypatch.setattr(following._Door, "_knock", lambda *its: knocks.append(1) or knock(*its))

    async def play():
        async with staged() as stage:
            await stage.node(HOST, 0)
            sessions = [stage.session(f"n{number}") for number in range(40)]
            await until(lambda: all(session.connected for session in sessions))
            knocks.clear()
            began_s = time.monotonic()
            await asyncio.sleep(0.5)
            assert len(knocks) <= 2 + 4 * (time.monotonic() - began_s)
            new = await stage.node(STANDBY, 1)
            await until(lambda: all(session.client_id in new.clients for session in sessions))

    asyncio.run(play())


def test_an_answered_knock_ends_the_wait_of_the_next():
    async def main():
        street, loop = following._Street(), asyncio.get_running_loop()
        await street.await_turn()
        began_s = loop.time()
        loop.call_later(0.02, street.hurry)
        await street.await_turn()
        return loop.time() - began_s

    with asyncio.Runner(loop_factory=SkippingLoop) as runner:
        assert runner.run(main()) == pytest.approx(0.02, abs=0.005)
