"""No refusal hides an earlier order of its ID, and a call that is given up leaves no pairs."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import entlink
from entlink.cli import main
from tests.support.cluster import PATIENCE_S, eventually

TERMS = entlink.Terms("measure", 5, 0.8, 3000, confidence=0)


@pytest.fixture
def with_old_order(cluster):
    """An earlier client of alice has had the order `old` fulfilled."""
    with (
        entlink.Client(cluster.credential("b", "bob")) as bob,
        entlink.Client(cluster.credential("a", "alice")) as alice,
        ThreadPoolExecutor() as threads,
    ):
        bob.accept("a/alice")
        received = threads.submit(lambda: list(bob.receive(timeout_s=PATIENCE_S)))
        list(order := alice.create("b", "bob", TERMS, id="old", wait=True))
        assert order.outcome().fulfilled and received.result()
        eventually(lambda: bob.look_up(order.name).state == "fulfilled")
    return cluster


def answers(cluster, *ids, wait, meanwhile=lambda: None):
    """The IDs are placed in turn, and each gets its outcome or its error."""

    async def place(alice, id):
        try:
            return (await (await alice.create("b", "bob", TERMS, id=id, wait=wait)).outcome()).state
        except entlink.Refused as refusal:
            assert ("may be in use" in str(refusal)) == refusal.id_may_be_in_use
            return "unsure" if refusal.id_may_be_in_use else "refused"
        except entlink.Unanswered:
            return "unanswered"

    async def run():
        async with entlink.AsyncClient(cluster.credential("a", "alice")) as alice:
            meanwhile()
            return await asyncio.gather(*(place(alice, id) for id in ids))

    return asyncio.run(run())


@pytest.mark.parametrize("wait", [False, True])
def test_a_node_that_cannot_ask_its_peer_says_that_the_id_may_be_in_use(with_old_order, wait):
    cluster = with_old_order
    for node in "ab":
        cluster.supervisor.kill(node)
    cluster.supervisor.start("a")
    assert answers(cluster, "new", "old", wait=wait) == ["unsure", "unsure"]


@pytest.mark.parametrize("wait", [False, True])
def test_a_repeat_does_not_stand_behind_a_new_order(with_old_order, wait):
    assert main(["drain", "a:b", "--dir", str(with_old_order.layout.directory)]) == 0
    found = answers(with_old_order, "new", "old", "newer", wait=wait)
    assert found == ["refused", "fulfilled", "refused"]


@pytest.mark.parametrize("wait", [False, True])
def test_a_silent_node_refuses_nothing(with_old_order, wait):
    supervisor = with_old_order.supervisor
    found = answers(
        with_old_order, "new", "old", wait=wait, meanwhile=lambda: supervisor.pause("a")
    )
    supervisor.resume("a")
    assert found == ["unanswered", "unanswered"]


@pytest.mark.parametrize("id", [None, "own"])
def test_a_call_that_is_cancelled_as_its_answer_comes_does_not_keep_its_pairs(cluster, id):
    """Those of an ID of the application's own stay for a repeat, unless the node needs room."""

    async def run(bob):
        def cancel_the_call(event):
            if type(event) is entlink.client.events.OrderAcknowledged:
                time.sleep(0.2)  # The pairs are made meanwhile.
                placed.append(event.order)
                call.cancel()

        placed, terms = [], {"pairs": 5, "min_fidelity": 0.8, "deadline_ms": 1000 * PATIENCE_S}
        credential = cluster.credential("a", "alice")
        async with entlink.AsyncClient(credential, on_event=cancel_the_call) as alice:
            call = asyncio.ensure_future(alice.create_measure("b", "bob", id=id, **terms))
            with pytest.raises(asyncio.CancelledError):
                await call
            order = await asyncio.to_thread(bob.receive)
            assert sum(map(len, await asyncio.to_thread(list, order))) == 5
            if id is None:
                await asyncio.to_thread(eventually, lambda: order.void)
                assert await alice.open_orders("b") == []
            else:
                assert placed[0].read_to == 0 and not order.void

    with entlink.Client(cluster.credential("b", "bob")) as bob:
        bob.accept("a/alice")
        asyncio.run(run(bob))
