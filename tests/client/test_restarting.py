"""An application that is interrupted, starts again, and finds its orders. The nodes are real."""

import asyncio
import json
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

import entlink
from entlink import AsyncClient, Client
from entlink.client import events
from tests.support.cluster import eventually

KEY = {"pairs": 3000, "min_fidelity": 0.9, "deadline_ms": 120_000, "id": "key"}
SET = {"pairs": 2, "min_fidelity": 0.9, "deadline_ms": 120_000, "together": True, "id": "set"}


@pytest.fixture
def alice(cluster):
    """Makes a new client."""
    return lambda **options: Client(cluster.credential("a", "alice"), **options)


@pytest.fixture
def bob(cluster):
    with Client(cluster.credential("b", "bob")) as client:
        client.accept("*/alice")
        yield client


def ids(blocks):
    return [pair.id for block in blocks for pair in block]


def finish(order, bob):
    """Read it at both ends. Returns whether this end got the other's pairs from its position on."""
    start = order.cursor.through
    with ThreadPoolExecutor() as pool:
        theirs = pool.submit(ids, bob.receive())
        return ids(order) == theirs.result()[start:] and order.outcome().fulfilled


def by_an_exception(credential):
    with pytest.raises(KeyboardInterrupt), Client(credential) as client:
        next(client.create_measure("b", "bob", **KEY))
        raise KeyboardInterrupt


def by_a_cancelled_task(credential):
    async def main():
        async with AsyncClient(credential) as client:
            await anext(await client.create_measure("b", "bob", **KEY))
            asyncio.current_task().cancel()
            await asyncio.Future()

    with pytest.raises(asyncio.CancelledError):
        asyncio.run(main())


def by_an_uncaught_exception(credential):
    client = f"entlink.Client({str(credential)!r}).connect()"
    script = f"import entlink; next({client}.create_measure('b', 'bob', **{KEY})); 1 / 0"
    assert b"ZeroDivision" in subprocess.run([sys.executable, "-c", script], stderr=-1).stderr


@pytest.mark.parametrize(
    "interrupt", [by_an_exception, by_a_cancelled_task, by_an_uncaught_exception]
)
def test_an_interrupted_key_order_goes_on_when_it_is_repeated(cluster, alice, bob, interrupt):
    interrupt(cluster.credential("a", "alice"))
    with alice() as client:
        order = client.create_measure("b", "bob", **KEY)
        assert order.resumed and order.cursor.through == 0  # its one block was never saved
        assert finish(order, bob)
    with alice() as client:
        order = client.create_measure("b", "bob", **KEY)
        assert list(order) == [] and order.outcome().fulfilled


@pytest.mark.parametrize("node_restarts", [False, True])
@pytest.mark.parametrize("name", ["key", "a/alice/key"])
def test_an_order_is_listed_and_resumed_by_name(cluster, alice, bob, name, node_restarts):
    with pytest.raises(ZeroDivisionError), alice() as client:
        order = client.create_measure("b", "bob", **KEY)
        next(order), next(order)
        assert [status.attended for status in client.open_orders()] == [True]
        raise ZeroDivisionError
    if node_restarts:
        cluster.supervisor.kill("a")
        cluster.supervisor.start("a")
    with alice(timeout_s=30) as client:
        (status,) = eventually(lambda: [s for s in client.open_orders() if not s.attended])
        assert (status.order, status.peer, status.terms) == (order.name, "b", order.terms)
        assert finish(client.resume(name), bob)
        eventually(lambda: client.open_orders() == [])


def test_a_receiver_lists_and_resumes_its_order_and_nobody_else_can(cluster, alice, bob):
    with alice() as client:
        order = client.create_measure("b", "bob", **KEY)
        bob.close()
        for node, app in (("a", "bob"), ("b", "alice")):
            with Client(cluster.credential(node, app)) as stranger:
                assert stranger.open_orders() == []
                with pytest.raises(entlink.InvalidRequest, match="no order"):
                    stranger.resume(order.name)
        with Client(bob.credential) as successor, ThreadPoolExecutor() as pool:
            assert successor.open_orders("c") == []
            (status,) = successor.open_orders()
            theirs = pool.submit(ids, successor.resume(status.order))
            assert ids(order) == theirs.result() and order.outcome().fulfilled


def test_a_list_is_refused_while_it_could_be_incomplete(cluster):
    for node in "bc":
        cluster.supervisor.kill(node)
    cluster.supervisor.start("b")
    with Client(cluster.credential("b", "bob"), timeout_s=30) as client:
        assert client.open_orders("a") == []
        with pytest.raises(entlink.InvalidRequest, match="not a neighbour"):
            client.open_orders("z")
        client.timeout_s = 1
        with pytest.raises(entlink.NodeBusy, match="to c is catching up"):
            client.open_orders()


def test_a_repeat_leaves_a_living_client_its_order_even_if_it_is_given_up(alice, bob):
    async def give_up(credential):
        async with AsyncClient(credential) as client:
            repeat = asyncio.create_task(client.create_measure("b", "bob", **KEY))
            await asyncio.sleep(0)
            repeat.cancel()
            await client.links()

    with alice() as first, alice() as second:
        order = first.create_measure("b", "bob", **KEY)
        with pytest.raises(entlink.HeldElsewhere, match="running"):
            second.create_measure("b", "bob", **KEY)
        for change in ({"pairs": 5}, {"bases": [entlink.Y]}):
            with pytest.raises(entlink.Refused, match="id_in_use"):
                second.create_measure("b", "bob", **KEY | change)
        asyncio.run(give_up(first.credential))
        assert not order.resumed and finish(order, bob)


HOLDER = """
import entlink, os, signal, time
client = entlink.Client({credential!r}).connect()
for _ in range(600):
    try:
        order = client.create_{mode}("b", "bob", **{terms})
        os.kill(os.getpid(), signal.SIGSTOP)
        input()
    except entlink.Refused:  # A new link may have timed only its slow greetings.
        time.sleep(0.1)
"""


@pytest.mark.parametrize("mode", ["measure", "keep"])
def test_a_repeat_waits_for_a_holder_that_is_slow_to_find_its_restarted_node(
    cluster, alice, bob, mode
):
    terms = KEY | {"pairs": 20_000}
    script = HOLDER.format(credential=str(cluster.credential("a", "alice")), mode=mode, terms=terms)
    with subprocess.Popen([sys.executable, "-c", script], stdin=subprocess.PIPE) as holder:
        try:
            assert os.WIFSTOPPED(os.waitpid(holder.pid, os.WUNTRACED)[1])
            cluster.supervisor.kill("a")
            cluster.supervisor.start("a")
            with alice(timeout_s=30, on_event=(seen := []).append) as second:
                eventually(lambda: second.links()[0].state not in ("down", "catching_up"))
                seen.clear()

                def wake_the_holder():
                    eventually(lambda: sum(type(e) is events.Answered for e in seen) > 10)
                    holder.send_signal(signal.SIGCONT)

                with ThreadPoolExecutor() as pool, suppress(entlink.HeldElsewhere):
                    pool.submit(wake_the_holder)
                    again = getattr(second, f"create_{mode}")("b", "bob", **terms)
                    assert mode == "keep" and str(again.outcome()) == "failed: handover_missed"
        finally:
            holder.kill()


def test_a_repeated_stored_order_gives_its_outcome_and_no_pair_again(alice, bob):
    with alice() as client:
        assert finish(client.create_keep("b", "bob", **SET), bob)
    with alice() as client:
        order = client.create_keep("b", "bob", **SET)
        assert order.resumed and list(order) == [] and order.outcome().fulfilled
        for wrong in ("set", "nothing", 5):
            with pytest.raises(entlink.InvalidRequest):
                client.resume(wrong)


def test_a_stored_order_fails_on_an_exception_and_after_a_kill(cluster, alice, bob):
    slow = SET | {"pairs": 5000, "together": False, "hold_ms": 0}
    with pytest.raises(ZeroDivisionError), alice() as client:
        client.create_keep("b", "bob", **slow | {"id": "closed"})
        raise ZeroDivisionError
    client = f"entlink.Client({str(cluster.credential('a', 'alice'))!r}).connect()"
    script = f"import entlink, os; {client}.create_keep('b', 'bob', **{slow}); os._exit(0)"
    subprocess.run([sys.executable, "-c", script], check=True)
    with alice() as client:
        assert client.look_up("closed").state == "failed"
        order = client.create_keep("b", "bob", **slow)
        assert order.resumed and all(block.lost for block in order)
        assert order.outcome().state == "failed"


@pytest.mark.parametrize("own_id", [False, True])
def test_ctrl_c_spares_the_commands_order_only_if_it_has_an_id(cluster, alice, bob, own_id):
    credential = cluster.credential("a", "alice")
    command = [sys.executable, "-m", "entlink", "order", "--credential", credential, "b/bob"]
    command += ["--measure", "-n", "3000", "--deadline-ms", "120000", "--json"]
    command += ["--id", "key"] * own_id
    interruptible = ["env", "--default-signal=INT", *command]  # A background job ignores it.
    with subprocess.Popen(interruptible, stdout=subprocess.PIPE) as first:
        name = json.loads(first.stdout.readline())["order"]
        first.stdout.readline()
        first.send_signal(signal.SIGINT)
        first.communicate()
    with ThreadPoolExecutor() as pool:
        received = bob.receive()
        pool.submit(list, received)
        if own_id:
            lines = subprocess.check_output(command).splitlines()
            assert json.loads(lines[0]) == {"type": "resumed", "order": name}
        assert str(received.outcome()) == ("fulfilled" if own_id else "failed: cancelled")


def test_a_resume_that_is_still_waiting_raises_when_its_client_closes(cluster):
    async def resume_and_close():
        client = await AsyncClient(cluster.credential("a", "alice"), timeout_s=60).connect()
        resuming = asyncio.create_task(client.resume(entlink.Cursor("a/alice/key", "b")))
        await asyncio.sleep(0)
        await client.close()
        with pytest.raises(entlink.ClientClosed):
            await resuming

    cluster.supervisor.kill("b")
    asyncio.run(resume_and_close())
