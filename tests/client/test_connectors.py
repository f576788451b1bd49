"""The commands, the adapter and the examples pass on all that they were told, and leave nothing."""

import asyncio
import json
import os
import runpy
import select
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from random import Random
from unittest.mock import AsyncMock, MagicMock, Mock, patch

import pytest
import qlink_interface as qlink

import entlink
from entlink import AsyncClient, AsyncOrder, Client, Denied, Lost, NodeUnreachable, Terms
from entlink.cli import order as order_module
from entlink.cli import receive as receive_module
from entlink.cli.errors import CommandError
from entlink.cli.printer import Printer
from entlink.client.qlink import QlinkAdapter, _Voids
from entlink.client.qlink_bases import BasisChoice
from entlink.client.session import Session
from entlink.model.runs import union
from entlink.wire.client_messages import DEFAULT_BASES
from tests.client.test_examples import ENTLINK, EXAMPLES, example, output_of, started
from tests.client.test_qlink import NODES, flatten, with_adapters
from tests.support.cluster import PATIENCE_S, eventually

INTERRUPTIBLE = "env", "--default-signal=INT,HUP"  # A background job ignores these.
LONG_KEY = "--measure", "-n", 500_000, "--deadline-ms", 3_600_000


@pytest.fixture
def bob(cluster):
    with Client(cluster.credential("b", "bob")) as client:
        client.accept("a/alice")
        yield client


def order_command(cluster, *options):
    credential = cluster.credential("a", "alice")
    return *INTERRUPTIBLE, *ENTLINK, "order", "--credential", credential, "b/bob", *options


def test_a_line_is_written_whole_however_little_each_write_takes(capfd, monkeypatch):
    write, sizes = os.write, iter([0, 3, 0, 1, 4, 100])

    def write_some(fd, data):
        if not (size := next(sizes)):
            raise BlockingIOError
        return write(fd, data[:size])

    with monkeypatch.context() as patch:
        patch.setattr(os, "write", write_some)
        Printer(as_json=False).say("pair", "a whole line")
    assert capfd.readouterr().out == "a whole line\n" and next(sizes, None) is None


def test_receive_fails_if_it_is_denied_during_its_last_order(monkeypatch):
    client = MagicMock()
    client.__enter__.return_value = client.connect.return_value = client
    client.receive.side_effect = [MagicMock(), entlink.NoOrder("no other has come")]
    monkeypatch.setattr(receive_module.pairs, "Client", Mock(return_value=client))
    monkeypatch.setattr(Printer, "follow", Mock(side_effect=Denied("bob was removed")))
    with pytest.raises(CommandError, match="bob was removed"):
        receive_module.run(Mock(json=False, who=None, senders=None, orders=1))


def test_a_void_is_printed_while_no_block_comes(capfd):
    class Order:
        name, untaken = "a/alice/1", (Lost(0, 2, "p/1", "p/2"),)
        void = untaken

        def __iter__(self):
            eventually(lambda: '"void"' in capfd.readouterr().out)
            raise KeyboardInterrupt

        def take_void(self, forget):
            taken, self.untaken = self.untaken, ()
            return taken

        def is_in_doubt(self, run):
            return False

    with pytest.raises(KeyboardInterrupt):
        Printer(as_json=True).follow(None, Order())


def test_orders_that_only_wait_take_no_lock_and_share_one_watcher():
    printer, before = Printer(as_json=True), threading.active_count()
    orders = [Mock(void=()) for _ in range(20)]
    voided = Mock(void=(Lost(0, 2, "p/1", "p/2"),), **{"take_void.return_value": ()})
    with ExitStack() as stack:
        for order in (*orders, voided):
            stack.enter_context(printer._voids_as_they_come(order))
        eventually(lambda: voided.take_void.call_count > 1)
        assert threading.active_count() <= before + 1
    assert not any(order.take_void.called for order in orders)


def repeat_after_a_holder_that_left_no_proof(cluster):
    terms = {"pairs": 50, "min_fidelity": 0.8, "deadline_ms": 600_000}
    no_proof = patch.multiple(Session, show_life=Mock(), close=Mock())
    with no_proof, Client(cluster.credential("a", "alice")) as first:
        first.create_measure("b", "bob", id="key", **terms)
    return order_command(cluster, "--measure", "-n", 50, "--deadline-ms", 600_000, "--id", "key")


@pytest.mark.xfail(reason="that holder may only be cut off", raises=AssertionError, strict=True)
def test_a_plain_repeat_of_the_command_carries_on_as_in_0_2_0(cluster, bob):
    with started(*repeat_after_a_holder_that_left_no_proof(cluster)) as second:
        assert "was placed earlier" in second.stdout.readline()


def test_the_command_can_take_over_from_a_holder_that_left_no_proof(cluster, bob):
    command = repeat_after_a_holder_that_left_no_proof(cluster)
    refused = subprocess.run(map(str, command), capture_output=True, text=True)
    assert refused.returncode == 1 and "--take-over" in refused.stdout
    with started(*command, "--take-over") as second:
        assert sum(map(len, bob.receive())) == 50
        assert output_of(second).endswith("fulfilled\n")


def test_the_command_refuses_more_periods_than_can_be_timed(cluster):
    command = order_command(cluster, "--period-ms", 10, "--periods", "9" * 400)
    assert (
        "--periods is at most"
        in subprocess.run(map(str, command), capture_output=True, text=True).stderr
    )


def test_the_command_says_which_pairs_the_other_end_never_confirmed(cluster, bob, capfd):
    with Client(cluster.credential("a", "alice")) as alice, ThreadPoolExecutor(1) as thread:
        order = alice.create_measure("b", "bob", pairs=50, min_fidelity=0.9, deadline_ms=1e6)
        theirs = bob.receive(auto_ack=False)
        while theirs.cursor.through < 50:
            next(theirs)
        theirs.acknowledge(20)
        eventually(lambda: alice.look_up(order).acknowledged[1] == 20)
        alice.timeout_s = 2
        following = thread.submit(Printer(as_json=True).follow, alice, order)
        eventually(lambda: order.cursor.through == 50)
        order.cancel()
        assert not following.result().fulfilled
    last = json.loads(capfd.readouterr().out.splitlines()[-1])
    assert last == {"type": "unconfirmed_pairs", "order": order.name, "position": 20, "count": 30}


def test_receive_ends_on_ctrl_c_although_its_output_is_blocked(cluster, monkeypatch):
    monkeypatch.delenv("PYTHONUNBUFFERED", raising=False)
    command = *INTERRUPTIBLE, *ENTLINK, "receive", "--credential", cluster.credential("b", "bob")
    reading, writing = os.pipe()
    with (
        subprocess.Popen(map(str, command), stdout=writing) as far,
        open(reading) as output,
        open(writing),
    ):
        assert "accepts" in output.readline()
        with started(*order_command(cluster, *LONG_KEY)):
            eventually(lambda: not select.select([], [writing], [], 0)[1])
            far.send_signal(signal.SIGINT)
            assert far.wait(PATIENCE_S) == 128 + signal.SIGINT


@pytest.mark.parametrize("ending", [signal.SIGTERM, signal.SIGHUP, signal.SIGPIPE])
def test_the_command_cancels_an_order_that_nobody_could_find_again(cluster, bob, ending):
    with started(*order_command(cluster, *LONG_KEY)) as near:
        if ending == signal.SIGPIPE:
            near.stdout.close()
        else:
            near.stdout.readline()
            near.send_signal(ending)
        assert near.wait(PATIENCE_S) == 128 + ending
    order = bob.receive()
    assert eventually(lambda: bob.look_up(order).reason) == "cancelled"


@pytest.mark.parametrize(
    ("name", "long", "short"),
    [("bbm92.py", "--pairs=20000", "--pairs=500"), ("sensing.py", "--periods=9999", "--periods=9")],
)
@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGKILL])
def test_an_example_runs_again_after_it_was_interrupted(cluster, name, long, short, ending):
    credentials = cluster.credential("a", "alice"), cluster.credential("b", "bob")
    with started(
        *INTERRUPTIBLE, sys.executable, "-u", EXAMPLES / name, *credentials, long
    ) as first:
        first.stdout.readline()
        first.send_signal(ending)
        first.wait(PATIENCE_S)
    with example(cluster, name, short) as second:
        second.wait(2 * PATIENCE_S)
        assert "=" in output_of(second)


@pytest.mark.parametrize(
    ("name", "loop", "setting"), [("sensing.py", "sense", 0.3), ("chsh.py", "measure_all", "ZX")]
)
def test_an_example_outlasts_a_node_that_is_down_for_a_measurement(name, loop, setting):
    client, order, block = AsyncMock(), MagicMock(), MagicMock(lost=False)
    block.__iter__.return_value = [Mock(id="a:b/1")]
    order.__aiter__.return_value = [block, block]
    block.__len__.return_value = 1
    client.measure.side_effect = [NodeUnreachable("no answer"), [1]]
    read = runpy.run_path(str(EXAMPLES / name))[loop]
    assert [*asyncio.run(read(client, order, setting))] == ["a:b/1"]


@pytest.mark.parametrize(("purpose", "code"), [(70, "REJECTED"), (-7, "REJECTED"), (-3, None)])
def test_the_adapter_lets_in_only_the_purposes_that_are_welcome(cluster, purpose, code):
    async def scenario(creator, receiver):
        await receiver.put(qlink.ReqReceive(remote_node_id=1, purpose_id=-3))
        request = qlink.ReqMeasureDirectly(2, purpose_id=purpose, time_unit=2, max_time=20)
        reading = code or asyncio.create_task(flatten(receiver.receive()))
        responses = await flatten(creator.create(request))
        assert code or len(await reading) == 1
        return [isinstance(r, qlink.ResError) and r.error_code.name for r in responses]

    assert with_adapters(cluster, scenario) == [code or False]


@pytest.mark.parametrize("far_end", ["loses it late", "stays silent"])
def test_the_adapter_expires_a_pair_whose_loss_follows_the_failure(cluster, far_end):
    async def main():
        receive = *ENTLINK, "receive", "--credential", cluster.credential("b", "bob")
        async with AsyncClient(cluster.credential("a", "alice")) as alice:
            with started(*receive) as far:
                far.stdout.readline()
                far.send_signal(signal.SIGSTOP)
                alice.timeout_s = 1 if far_end == "stays silent" else PATIENCE_S
                request = qlink.ReqCreateAndKeep(2, minimum_fidelity=0.85)
                responses = []
                async for some in QlinkAdapter(alice, NODES, remote_app="bob").create(request):
                    responses += some
                    if not isinstance(some[-1], qlink.ResError):
                        await asyncio.sleep(1.5)  # longer than the pair stays that good
                        await alice.cancel(f"qlink:0:{some[0].create_id}")
                    elif far_end == "loses it late":
                        far.send_signal(signal.SIGCONT)
                return responses

    pair, *errors = asyncio.run(main())
    ranges = [range(e.sequence_number_low, e.sequence_number_high) for e in errors]
    assert any(pair.sequence_number in expired for expired in ranges)


@pytest.mark.parametrize("seed", range(20))
def test_the_adapter_expires_each_void_pair_once_and_only_after_giving_it(seed):
    def run_of(start, stop):
        return Lost(start, stop - start, f"a:b/{start:x}", f"a:b/{stop - 1:x}")

    random, voids, known, expired, given, reported = Random(seed), _Voids(), (), [], 0, 0
    for _ in range(50):
        start = reported + random.choice([0, 0, 5])
        reported = start + random.randint(1, 9)
        known = union(known, [run_of(start, reported)])
        given += random.randint(0, 12)
        expired += [number for span in voids.due(known[-1:], given) for number in span]
        assert expired == [n for run in known for n in range(run.position, min(run.end, given))]


def test_an_error_in_the_caller_s_loop_cancels_its_request(cluster, bob):
    async def main():
        async with AsyncClient(cluster.credential("a", "alice")) as alice:
            request = qlink.ReqMeasureDirectly(2, minimum_fidelity=0.9, number=500_000)
            responses = QlinkAdapter(alice, NODES, remote_app="bob").create(request)
            async for _ in responses:
                raise OSError("the key store is full")

    with pytest.raises(OSError, match="key store"):
        asyncio.run(main())
    order = bob.receive()
    assert eventually(lambda: bob.look_up(order).reason) == "cancelled"


@pytest.mark.parametrize(("given", "drawn"), [((0, 1), "Z"), ((1, 0), "X"), ((0, 0), "XZ")])
def test_a_basis_with_a_probability_of_0_is_never_drawn(given, drawn):
    assert [*BasisChoice("XZ", probabilities=given).bases()] == [*drawn]


def test_the_command_waits_for_the_voids_of_a_standing_order_that_was_fulfilled(capfd):
    order = Mock(terms=Terms.standing(2, 0.9, 100, 9), **{"take_void.return_value": ()})
    order.name, order.__iter__ = "a/alice/1", lambda _: iter(())
    order.outcome.return_value = Mock(fulfilled=True, state="fulfilled", reason=None)
    Printer(as_json=True).follow(Mock(await_voids=lambda _: range(6, 18)), order)
    last = json.loads(capfd.readouterr().out.splitlines()[-1])
    assert last == {"type": "unconfirmed_pairs", "order": order.name, "position": 6, "count": 12}


def test_the_adapter_reads_on_past_pairs_that_another_client_had(cluster):
    async def main():
        async with AsyncClient(cluster.credential("a", "alice")) as alice:
            request = qlink.ReqMeasureDirectly(2, minimum_fidelity=0.9, number=5)
            adapter = QlinkAdapter(alice, NODES, remote_app="bob")
            return await flatten(adapter.create(request))

    async def gap_first(order):
        yield Mock(lost=True, ids=[], skipped=3, position=0, end=0)
        with suppress(StopAsyncIteration):
            while True:
                yield await anext(order)

    receive = *ENTLINK, "receive", "--credential", cluster.credential("b", "bob")
    with started(*receive) as far, patch.object(AsyncOrder, "__aiter__", gap_first):
        far.stdout.readline()
        assert [type(each) for each in asyncio.run(main())] == [qlink.ResMeasureDirectly] * 5


def test_the_command_gives_up_the_pairs_of_an_order_that_nobody_could_find_again(cluster, bob):
    def read_one_block(_printer, _client, order):
        next(order)
        raise BrokenPipeError

    arguments = Mock(to="b/bob", quote=False, id=None, json=False, bases=DEFAULT_BASES)
    arguments.configure_mock(wait=False, window="")
    with Client(cluster.credential("a", "alice")) as alice:
        with patch.object(Printer, "follow", read_one_block), pytest.raises(BrokenPipeError):
            order_module._order(alice, Terms("measure", 500_000, 0.8, 3_600_000), arguments)
        theirs = bob.receive()
        eventually(lambda: not alice.open_orders())
        count = sum(map(len, theirs))
        eventually(lambda: sum(run.count for run in theirs.void) == count > 0)


def test_receive_reads_on_if_its_node_does_not_answer_the_closing_accept(capfd):
    client = MagicMock()
    client.accept.side_effect = [None, NodeUnreachable("node b did not answer")]
    client.receive.side_effect = [MagicMock(), entlink.NoOrder("no other has come")]
    args = Mock(json=False, senders=None, orders=1)
    with (
        patch.object(receive_module.pairs, "connected") as connected,
        patch.object(Printer, "follow") as follow,
    ):
        connected.return_value.__enter__.return_value = client
        assert receive_module.run(args) == 0
    follow.assert_called_once()
