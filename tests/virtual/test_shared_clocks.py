"""A client that reads its node's own clock is spared pings, unless its readings belie that."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import Timing
from entlink.model.time import MS, SECOND
from entlink.wire.client_messages import VERSION
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import link

TIMING = Timing(names_clocks=True)


class ShiftedClient(RawClient):
    def __init__(self, cluster, clock, ahead_ns=0):
        super().__init__(cluster, "a")
        self.ahead_ns = ahead_ns
        who = {"app": "app", "token": cluster.app("a").credential.token, "client": "raw"}
        self.send("hello", version=VERSION, steady=True, clock=clock, **who)
        self.answer_pings()

    @property
    def now(self):
        return self.cluster.loop.now + self.ahead_ns

    def line(self, kind, **fields):
        return super().line(kind, now=self.now, **fields)

    def order(self, asked):
        self.send("order", id="1", peer="b", receiver="app", submitted=self.now, terms=asked)


@pytest.fixture
def cluster():
    cluster = Cluster([link()], seed=1, timing=TIMING)
    cluster.run(2)
    return cluster


@pytest.mark.parametrize(("clock", "pings"), [(TIMING.shared_clock, 1), ("another", 2), ("", 2)])
def test_a_line_that_has_waited_draws_a_ping_only_if_its_clock_is_another(cluster, clock, pings):
    client = ShiftedClient(cluster, clock)
    cluster.run(0.1)
    cluster.inject("pause", "a", for_s=0.02)
    client.send("get_links", ref=1)
    cluster.run(0.1)
    assert len(client.of_type("ping")) == pings


def test_a_pong_that_waits_in_its_node_does_not_make_its_application_seem_slow():
    cluster = Cluster([link()], seed=1, timing=TIMING)
    cluster.run(2)
    client = ShiftedClient(cluster, TIMING.shared_clock)
    cluster.run_until(lambda: client.of_type("ping"))
    cluster.inject("pause", "a", for_s=0.015)
    lags = cluster.nodes["a"].node._clients.lags.by_app
    with pytest.raises(TimeoutError):
        cluster.run_until(lambda: "app" in lags, within_s=0.1)


def test_an_order_that_has_waited_with_its_hello_is_judged_by_the_shared_clock(cluster):
    cluster.inject("pause", "a", for_s=0.3)
    client = ShiftedClient(cluster, TIMING.shared_clock)
    client.order(terms(deadline_ms=290))
    cluster.run(0.4)
    assert [each["quote"]["reason"] for each in client.of_type("refused")] == ["deadline"]


@pytest.mark.parametrize("workers", [1, 3])
@pytest.mark.parametrize("ahead_ns", [0, -SECOND, -MS, SECOND])
def test_pairs_get_a_true_time_limit_although_a_hello_has_named_the_wrong_clock(ahead_ns, workers):
    left_ns = []
    for clock in TIMING.shared_clock, "":
        cluster = Cluster([link()], seed=1, timing=Timing(names_clocks=True, workers=workers))
        cluster.run(2)
        client = ShiftedClient(cluster, clock, ahead_ns)
        cluster.run(0.1)
        client.order(terms("keep", 1))
        cluster.run(1)
        left_ns.append(client.of_type("stored_pairs")[0]["deliver_by"] - client.now)
    assert left_ns[0] == pytest.approx(left_ns[1], abs=TIMING.stream[1])


@pytest.mark.parametrize("workers", [1, 3])
def test_no_time_limit_rests_on_a_claim_that_no_pong_has_tested(workers, monkeypatch):
    monkeypatch.setattr(ShiftedClient, "answer_pings", lambda _: None)
    left_ns = []
    for clock in TIMING.shared_clock, "":
        cluster = Cluster([link()], seed=1, timing=Timing(names_clocks=True, workers=workers))
        cluster.run(2)
        client = ShiftedClient(cluster, clock, -300 * MS)
        client.order(terms("keep", 1))
        cluster.run(1)
        left_ns.append(client.of_type("stored_pairs")[0]["deliver_by"] - client.now)
    assert left_ns[0] == pytest.approx(left_ns[1], abs=MS)


def test_an_untested_claim_is_enough_to_refuse_an_expired_order(monkeypatch):
    monkeypatch.setattr(ShiftedClient, "answer_pings", lambda _: None)
    cluster = Cluster([link()], seed=1, timing=TIMING)
    cluster.inject("pause", "a", for_s=5)
    cluster.run(0.01)
    client = ShiftedClient(cluster, TIMING.shared_clock, 0)
    client.order(terms("keep", 1) | {"deadline_ms": 500})
    cluster.run(6)
    assert not client.of_type("acknowledged")
    assert [event["quote"]["reason"] for event in client.of_type("refused")] == ["deadline"]
