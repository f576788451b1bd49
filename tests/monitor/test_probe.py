"""The questions to one node take turns, and share what a silent node costs."""

import asyncio
import socket

import pytest

from entlink import Credential
from entlink.client.errors import NodeUnreachable
from entlink.monitor import probe
from entlink.monitor.patience import attentively
from entlink.runtime.config.layout import Layout
from entlink.runtime.setup import create_network
from tests.support.cluster import FAST


def test_questions_that_wait_behind_a_silence_do_not_wait_for_it_again(monkeypatch, tmp_path):
    dials = []

    class Silent:
        def __init__(self, credential, timeout_s):
            dials.append(credential)

        async def connect(self):
            await asyncio.sleep(0)
            raise NodeUnreachable("no answer")

    async def ask_twice():
        node = probe.NodeProbe(Layout(tmp_path), "a", 2)
        return [*await asyncio.gather(*map(node.inspect, "bcdefg")), await node.inspect()]

    monkeypatch.setattr(probe, "AsyncClient", Silent)
    assert asyncio.run(ask_twice()) == [probe.NoAnswer("no answer")] * 7
    assert len(dials) == 2


@pytest.mark.parametrize("is_starved", [False, True])
def test_a_node_that_listens_is_found_however_long_the_asker_waits_for_a_cpu(
    monkeypatch, tmp_path, is_starved
):
    layout, timeout_s = create_network(tmp_path, {("a", "b"): FAST}, {}), 600
    who, connect = Credential.load(layout.credential("a", "operator")), probe.dialling.connect

    async def lose_the_cpu_and_connect(address):
        loop = asyncio.get_running_loop()
        loop.time = lambda now=loop.time: now() + 2 * timeout_s * is_starved
        await asyncio.sleep(0)
        return await connect(address)

    monkeypatch.setattr(probe.dialling, "connect", lose_the_cpu_and_connect)
    with socket.create_server((who.host, who.port)):
        assert asyncio.run(probe.NodeProbe(layout, "a", timeout_s).locate()) is None


@pytest.mark.parametrize(("turns", "tries"), [(2000, [8]), (1, [8, 16]), (33, [8, 16])])
def test_a_silent_node_is_asked_again_only_after_the_asker_was_held_up(turns, tries):
    given, clock = [], [0.0]

    async def silent(timeout_s):
        steps = 2000 if given else turns
        given.append(timeout_s)
        for _ in range(steps):
            clock[0] += 1.01 * timeout_s / steps
            await asyncio.sleep(0)
        raise NodeUnreachable("no answer")

    async def ask():
        asyncio.get_running_loop().time = lambda: clock[0]
        await attentively(silent, 8)

    with pytest.raises(NodeUnreachable):
        asyncio.run(ask())
    assert given == tries
