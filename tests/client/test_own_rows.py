"""An application reads its own rows and usage through its node, and nobody else's."""

import asyncio
from contextlib import ExitStack, suppress

import pytest

from entlink import AsyncClient, Client, InvalidRequest, StoreUnavailable
from tests.support.cluster import FAST, eventually
from tests.support.commands import command

PEERS = "bcd"
TERMS = {"pairs": 2, "min_fidelity": 0.5, "deadline_ms": 60_000}


@pytest.fixture
def star(make_cluster):
    return make_cluster({("a", peer): FAST for peer in PEERS})


def order_and_cancel(cluster, requester, receiver, count=1):
    """Each party is `NODE/APP`. Returns the orders' names."""
    with ExitStack() as stack:
        near, far = (
            stack.enter_context(Client(cluster.credential(*party.split("/"))))
            for party in (requester, receiver)
        )
        far.accept(requester)
        names = []
        for _ in range(count):
            order = near.create_measure(*receiver.split("/"), **TERMS)
            names.append(order.name)
            order.cancel()
            list(order), list(far.receive())
    return names


def every_row(client, **scope):
    rows, after = client.past_orders(after=None, **scope)
    while after is not None:
        page, after = client.past_orders(after=after, **scope)
        rows += page
    return sorted(row.order for row in rows)


@pytest.mark.parametrize("workers", [1, 3])
def test_an_application_gets_what_it_placed_or_received_and_no_other_row(star, workers):
    assert command(star.layout, "workers", workers, "a") == 0
    star.supervisor.restart("a")
    star.supervisor.wait_ready()
    placed = {peer: order_and_cancel(star, "a/alice", f"{peer}/bob", 2) for peer in PEERS}
    received = order_and_cancel(star, "b/bob", "a/alice")
    order_and_cancel(star, "a/bob", "b/alice")
    order_and_cancel(star, "b/alice", "a/bob")
    own = sorted(sum(placed.values(), received))
    with Client(star.credential("a", "alice")) as alice:
        eventually(lambda: sum(row.failed for row in alice.usage().rows) == len(own))
        assert every_row(alice, limit=3) == every_row(alice, newest_first=True) == own
        assert every_row(alice, peer="c") == sorted(placed["c"])
        assert every_row(alice, until_s=3600) == every_row(alice, peer="z") == []
        usage = alice.usage(per="day")
        assert {(row.node, row.app) for row in usage.rows} == {("a", "alice"), ("b", "bob")}
        assert [each.link for each in usage.links] == [f"a:{peer}" for peer in PEERS]
    with Client(star.credential("c", "bob")) as bob:
        assert every_row(bob) == sorted(placed["c"])
        assert [each.link for each in bob.usage().links] == ["a:c"]


def test_a_renewed_application_keeps_its_rows_and_a_namesake_gets_none(star):
    def seen_after(*edits):
        for edit in edits:
            assert command(star.layout, "app", edit, "alice", "a") == 0
        assert command(star.layout, "reload") == 0
        with Client(star.credential("a", "alice")) as alice:
            return every_row(alice), len(alice.usage().rows)

    names = sorted(
        order_and_cancel(star, "a/alice", "b/bob") + order_and_cancel(star, "b/bob", "a/alice")
    )
    eventually(lambda: seen_after() == (names, 2))
    assert seen_after("renew") == (names, 2)
    assert seen_after("remove", "add") == ([], 0)
    with Client(star.credential("b", "bob")) as bob:
        assert every_row(bob) == names


def test_calls_take_turns_and_without_a_store_they_fail_while_orders_go_on(star):
    async def ask_at_once():
        async with AsyncClient(star.credential("a", "alice"), timeout_s=60) as alice:
            return await asyncio.gather(alice.usage(), *(alice.past_orders() for _ in range(4)))

    (name,) = order_and_cancel(star, "a/alice", "b/bob")
    with Client(star.credential("a", "alice")) as alice:
        eventually(lambda: every_row(alice))
        _, *pages = asyncio.run(ask_at_once())
        assert [page.rows[0].order for page in pages] == [name] * 4
        for mistake in {"since_s": 1800}, {"limit": 201}, {"after": "no cursor"}:
            with pytest.raises(InvalidRequest):
                alice.past_orders(**mistake)
        star.supervisor.pause("recorder.0")
        assert every_row(alice) == [name]
        for recorder in "recorder.0", "recorder.1":
            star.supervisor.kill(recorder)
        with pytest.raises(StoreUnavailable, match="no record store"):
            alice.usage()
        assert order_and_cancel(star, "a/alice", "b/bob")
        star.supervisor.start("recorder.1")
        eventually(lambda: len(rows_if_any(alice)) == 2)


def rows_if_any(client):
    with suppress(StoreUnavailable):
        return every_row(client)
    return []
