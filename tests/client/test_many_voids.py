"""Orders with hundreds of lost runs, through both clients and real nodes."""

import asyncio
import json
import runpy
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import pytest
import qlink_interface as qlink

import entlink
from entlink import AsyncClient, Client
from entlink.cli.printer import Printer
from entlink.client.codec import LineReader
from entlink.model.runs import MAX_LISTED, union
from entlink.wire import client_messages as wire
from tests.client.test_qlink import COMMON, exchange, with_adapters

PAIRS = 1200
MEASURE = {"pairs": PAIRS, "min_fidelity": 0.9, "deadline_ms": 60_000}


@pytest.fixture(autouse=True)
def lossy_nodes(monkeypatch):
    """As if node b had no outcome for every fourth pair, and node a for every 50th."""
    feed = LineReader.feed

    def split(reader, message):
        if isinstance(message, wire.Welcome):
            reader.every = {"a": 50, "b": 4}[message.node]
        if not isinstance(message, wire.MeasuredPairs):
            yield message
            return
        for index, seq in enumerate(message.seqs):
            position, one = message.position + index, slice(index, index + 1)
            pair = message.order, position, message.prefix, [seq], message.bells[one]
            whole = wire.MeasuredPairs(*pair, message.bases[one], message.outcomes[one], 0.98)
            yield whole if position % reader.every else wire.LostPairs(*pair)

    def feed_split(reader, data):
        return [part for message in feed(reader, data) for part in split(reader, message)]

    monkeypatch.setattr(LineReader, "feed", feed_split)


def positions(runs):
    return {at for run in runs for at in range(run.position, run.end)}


def kept(blocks, void):
    void = positions(void)
    return [p.id for block in blocks for p in block if not (p.lost or p.position in void)]


@pytest.mark.parametrize("takes", [False, True])
def test_a_blocking_requester_that_keeps_resuming_from_its_cursor(cluster, takes):
    alice = Client(cluster.credential("a", "alice")).connect()
    with ThreadPoolExecutor() as pool, Client(cluster.credential("b", "bob")) as bob:
        bob.accept("a/alice")
        order = alice.create_measure("b", "bob", **MEASURE)
        incoming = bob.receive_measure()
        theirs, ours, taken = pool.submit(list, incoming), [], ()
        while block := next(order, None):
            ours.append(block)
            taken = union(taken, order.take_void(forget=True) if takes else ())
            saved = msgspec.json.encode(order.cursor)
            if len(ours) in (300, 700, 1100):
                order.detach()
                alice.close()
                alice = Client(cluster.credential("a", "alice")).connect()
                order = alice.resume(msgspec.json.decode(saved, type=entlink.Cursor))
        assert order.outcome().fulfilled and theirs.result() and incoming.outcome().fulfilled
        assert alice.look_up(order).settled_lost
        alice.close()
    void = union(taken, order.take_void()) if takes else order.void
    assert kept(ours, void) == kept(theirs.result(), incoming.void)
    assert len(kept(ours, void)) == PAIRS
    assert len(void) > MAX_LISTED and (len(order.void) <= MAX_LISTED or not takes)


def test_async_clients_that_acknowledge_seldom(cluster):
    async def read(order):
        blocks = []
        async for block in order:
            blocks.append(block)
            if block.end >= 1000:
                order.acknowledge()
        assert (await order.outcome()).fulfilled
        return kept(blocks, order.void)

    async def main():
        async with (
            AsyncClient(cluster.credential("b", "alice")) as alice,
            AsyncClient(cluster.credential("a", "bob")) as bob,
        ):
            await bob.accept("b/alice")
            order = await alice.create_measure("a", "bob", auto_ack=False, **MEASURE)
            return await asyncio.gather(read(order), read(await bob.receive(auto_ack=False)))

    ours, theirs = asyncio.run(main())
    assert ours == theirs and len(ours) == PAIRS


def test_the_command_line_prints_each_void_once(cluster, capfd):
    with (
        ThreadPoolExecutor() as pool,
        Client(cluster.credential("a", "alice")) as alice,
        Client(cluster.credential("b", "bob")) as bob,
    ):
        bob.accept("a/alice")
        order = alice.create_measure("b", "bob", **MEASURE)
        theirs = pool.submit(list, bob.receive_measure())
        assert Printer(as_json=True).follow(alice, order).fulfilled
        lost = [block.position for block in theirs.result() if block.lost]
    lines = map(json.loads, capfd.readouterr().out.splitlines())
    void = [entlink.Lost(v["position"], v["count"], "", "") for v in lines if v["type"] == "void"]
    assert len({(run.position, run.count) for run in void}) == len(void)
    void = {run.position: run for run in void}.values()  # a run that has grown comes again
    assert sorted(positions(void)) == lost and sum(run.count for run in void) == len(lost)


def test_qlink_expires_every_pair_that_either_end_lost(cluster):
    def usable(responses):
        errors = [r for r in responses if isinstance(r, qlink.ResError)]
        expired = [range(e.sequence_number_low, e.sequence_number_high) for e in errors]
        numbers = {r.sequence_number for r in responses if not isinstance(r, qlink.ResError)}
        return {number for number in numbers if not any(number in span for span in expired)}

    request = qlink.ReqMeasureDirectly(**COMMON, max_time=60, number=PAIRS)
    ours, theirs = with_adapters(cluster, lambda *ends: exchange(*ends, request))
    assert usable(ours) == usable(theirs) and len(usable(ours)) == PAIRS


def test_the_bbm92_example_counts_only_the_pairs_at_both_ends(cluster, capsys):
    example = runpy.run_path(str(Path(__file__).parents[2] / "examples" / "bbm92.py"))
    credentials = cluster.credential("a", "alice"), cluster.credential("b", "bob")

    async def both():
        hers, his = [await example["Line"].over(end) for end in socket.socketpair()]
        parties = example["alice"](credentials[0], hers, PAIRS), example["bob"](credentials[1], his)
        await asyncio.gather(*parties)
        hers.close(), his.close()

    asyncio.run(both())
    assert f"fulfilled\n{PAIRS} pairs at both ends" in capsys.readouterr().out
