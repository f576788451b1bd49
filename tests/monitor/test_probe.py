"""The questions to one node take turns, and share what a silent node costs."""

import asyncio

from entlink.client.errors import NodeUnreachable
from entlink.monitor import probe
from entlink.runtime.config.layout import Layout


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
