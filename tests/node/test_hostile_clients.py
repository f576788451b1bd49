"""Whatever one application sends, its node lives, and another's orders are served."""

from random import Random

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import Timing
from entlink.model.orders import Terms
from entlink.wire import client_messages as wire
from tests.support.hostile import Hostile
from tests.support.raw_client import RawClient
from tests.support.virtual import delivered, key, link, run_to_end

REQUESTS = 300
PAIRS = 300


def misbehave(seed, damage, workers):
    """`rogue` at both ends sends hostile requests, while `app` runs a key order between them."""
    rng = Random(seed)
    cluster = Cluster([link()], ("app", "rogue"), seed=seed, timing=Timing(workers=workers))
    for node in "ab":
        cluster.app(node, "rogue").kill()
    order = cluster.app("a").order("b", key(PAIRS))
    cluster.run_until(lambda: order.chance)
    hostile, clients = Hostile(rng, [order.name]), {}
    for _ in range(REQUESTS):
        who = rng.choice("ab"), rng.choice(("first", "first", "first", "second"))
        client = clients.get(who)
        if client is None or client.closed or rng.random() < 0.01:
            client = clients[who] = RawClient(cluster, who[0], "rogue", who[1])
            client.send("accept", ref=0, senders=["*"])
        line = hostile.request(client)
        client.write(hostile.damaged(line) if rng.random() < damage else line)
        cluster.run(rng.choice((0, 0, 0.001, 0.005, 0.05)))
        if rng.random() < 0.003:
            cluster.inject("kill", rng.choice("ab"), for_s=0.05)
            cluster.run(0.5)
        for client in clients.values():
            while client.events:
                event = client.events.pop(0)
                hostile.learn(event)
                if event.get("order") == order.name:
                    assert event["type"] == "recorded" or event["state"] in (
                        "unknown",
                        "catching_up",
                    )
    for client in clients.values():
        client.close()
    return cluster, order


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("damage", [0, 0.5])
@pytest.mark.parametrize(("seed", "workers"), [(seed, 1 if seed < 16 else 3) for seed in range(20)])
def test_no_request_crashes_a_node_or_disturbs_another_application(seed, workers, damage):
    cluster, order = misbehave(seed, damage, workers)
    assert run_to_end(cluster, order) == ["fulfilled"]
    assert len(delivered(cluster, "a", order)) >= PAIRS
    for node, peer in ("ab", "ba"):
        cluster.inject("kill", node, for_s=0.05)  # what it has logged must replay, too
        cluster.run(1)
        assert cluster.app(node).ask(wire.LookUp, order=order.name).state == "fulfilled"
        later = cluster.app(node).order(peer, Terms("measure", 10, 0.9, 120_000))
        assert run_to_end(cluster, later, within_s=120) == ["fulfilled"]
