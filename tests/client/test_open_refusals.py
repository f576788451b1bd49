"""Orders that go to a node or a receiver that cannot serve them."""

import asyncio
import json
import signal
from contextlib import suppress

import pytest

from entlink import Client, Refused
from entlink.client import following
from tests.client.test_examples import ENTLINK, started
from tests.client.test_following import HOST, STANDBY, staged
from tests.support.cluster import PATIENCE_S, eventually
from tests.support.open_bugs import fails_if

SMALL = {"pairs": 10, "min_fidelity": 0.8, "deadline_ms": 600_000}


@pytest.mark.parametrize("has_read_one", [False, True])
def test_receive_lets_in_no_more_orders_than_it_has_yet_to_read(cluster, has_read_one):
    options = "--credential", cluster.credential("b", "bob"), "--orders", 1 + has_read_one
    with (
        started(*ENTLINK, "receive", "--json", *options) as receive,
        Client(cluster.credential("a", "alice"), timeout_s=PATIENCE_S) as alice,
        Client(cluster.credential("b", "operator"), timeout_s=PATIENCE_S) as operator,
    ):
        printed, admitted = (json.loads(line)["type"] for line in receive.stdout), []
        assert "accepting" in printed
        if has_read_one:
            list(alice.create_measure("b", "bob", **SMALL))
            assert "outcome" in printed
            eventually(lambda: not any(end.open_orders for end in operator.inspect("a").links))
        receive.send_signal(signal.SIGSTOP)
        with suppress(Refused):
            for _ in range(2):
                admitted.append(alice.create_measure("b", "bob", **SMALL))
        assert len(admitted) == 1


@fails_if("is_silent", "to wait on would stop every client whose standby is dead")
def test_a_new_client_never_settles_for_a_replaced_node(monkeypatch, is_silent):
    for limit in "REACH_WITHIN_S", "LOOK_FOR_S", "ANSWER_WITHIN_S":
        if not is_silent:
            monkeypatch.setattr(following, limit, PATIENCE_S, raising=False)

    async def first_incarnation():
        async with staged() as stage:
            await stage.node(HOST, 0)
            (await stage.node(STANDBY, 1)).delay_s = PATIENCE_S * is_silent
            await (connection := stage.connection(stage.credential())).ready(PATIENCE_S)
            return connection.session.incarnation

    assert asyncio.run(first_incarnation()) == 1
