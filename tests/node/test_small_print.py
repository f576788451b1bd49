"""The node keeps to docs/client-protocol.md, and sends a client only what it can read."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.link import line
from entlink.model.orders import Cause, Reason, Terms
from entlink.wire.client_messages import VERSION
from tests.support.raw_client import RawClient, pair_ids, terms
from tests.support.virtual import link


@pytest.fixture
def cluster():
    return Cluster([link(success_prob=2e-3)], ("app", "raw"), seed=1)


def greeted(cluster, node, client="c", **more):
    raw, token = RawClient(cluster, node), cluster.app(node, "raw").credential.token
    raw.send("hello", version=VERSION, app="raw", token=token, client=client, **more)
    return raw


def answer(client, kind, **fields):
    return client.answer_to(client.line(kind, ref=1, **fields))


def test_a_standing_order_keeps_to_the_window(cluster):
    deaf = greeted(cluster, "b")
    answer(deaf, "accept", senders=["*"], max_periods=1000)
    cluster.app("a").order("b", Terms.standing(8, 0.8, 20, 300, confidence=0.5), receiver="raw")
    cluster.run(3)
    assert 128 < len(pair_ids(deaf)) <= 256


@pytest.mark.parametrize("period_ms", [1000 / 30, 1000 / 7, 1000 / 3, 100])
@pytest.mark.parametrize("periods", [7, 10, 30])
def test_the_least_deadline_of_the_formula_is_valid(period_ms, periods):
    least_ms = 1.01 * period_ms * periods + 200 + min(period_ms / 2, 200)
    assert not Terms.standing(1, 0.8, period_ms, periods, deadline_ms=least_ms).objection
    assert Terms.standing(1, 0.8, period_ms, periods, deadline_ms=least_ms - 0.01).objection


@pytest.mark.parametrize("mistake", [{"colour": "red"}, {"first_pair": "x" * 201}])
def test_a_lost_run_is_checked_like_the_rest_of_a_request(cluster, mistake):
    client = greeted(cluster, "a")
    run = {"position": 0, "count": 1, "first_pair": "", "last_pair": ""} | mistake
    resume = client.line("resume", order="a/raw/1", peer="b", through=1, lost=[run])
    assert client.answer_to(resume).get("code") == "malformed"


@pytest.mark.parametrize("hello", [{}, {"steady": False}])
def test_a_receiver_hears_every_term_whatever_it_says_of_its_clock(cluster, hello):
    receiver = greeted(cluster, "b", **hello)
    answer(receiver, "accept", senders=["*"])
    wanted = Terms("keep", 1, 0.8, 1000, hold_ms=20, use_within_ms=10)
    order = cluster.app("a").order("b", wanted, receiver="raw")
    cluster.run_until(lambda: receiver.of_type("incoming"))
    told = receiver.of_type("incoming")[0], answer(receiver, "look_up", order=order.name)
    assert [line["terms"]["use_within_ms"] for line in told] == [10, 10]


@pytest.mark.parametrize("is_accepted", [False, True])
@pytest.mark.parametrize("question", ["get_orders", "look_up"])
def test_a_receiver_hears_of_timed_terms_only_if_it_has_accepted_them(
    cluster, is_accepted, question
):
    answer(greeted(cluster, "b", steady=True), "accept", senders=["*/*"], timed=is_accepted)
    asker = greeted(cluster, "b", steady=True, client="another")
    order = cluster.app("a").order("b", Terms("keep", 1, 0.8, 1000, fresh=True), receiver="raw")
    about = {"order": order.name} if question == "look_up" else {}
    for ref in range(2, 100):
        asker.send(question, ref=ref, peer="a", **about)
        cluster.run(0.00005)
    cluster.run(0.1)
    assert len(asker.of_type("status" if about else "orders")) == 98
    if about:
        assert any(each["state"] != "unknown" for each in asker.of_type("status"))
    else:
        assert any(each["orders"] for each in asker.of_type("orders")) == is_accepted
    assert ("fresh" in str(asker.events)) == is_accepted


def test_no_reason_or_cause_is_new_to_clients_of_the_second_release():
    """A new one would make them drop the connection. No node says `forgotten`.

    Only a group's legs end as `unmatched`, and only tickets are `in_doubt`. They have neither,
    and no windows.
    """
    later = {Reason.FORGOTTEN, Reason.UNMATCHED, Reason.IN_DOUBT, Reason.WINDOW_CLOSED}
    assert (len(set(Reason) - later), len(Cause)) == (21, 11)


def test_an_applications_connections_share_a_number_of_wildcards(cluster):
    first, second = greeted(cluster, "a", "first"), greeted(cluster, "a", "second")
    most = ["*a" * 32] * 255
    assert [answer(first, "accept", senders=most)["type"] for _ in range(2)] == ["ok", "ok"]
    assert answer(second, "accept", senders=most[:2]).get("code") == "invalid"
    assert answer(second, "accept", senders=["b/app"])["type"] == "ok"
    first.close()
    cluster.run(0.01)
    assert answer(second, "accept", senders=most)["type"] == "ok"


def test_quotes_that_nobody_awaits_do_not_pile_up(cluster, monkeypatch):
    """The node is too busy to take any out of line."""
    monkeypatch.setattr(line, "MAX_IN_LINE", 50)
    monkeypatch.setattr(line.Line, "step", lambda *_: "")
    client = greeted(cluster, "a", steady=True)
    for first in range(0, 200, 20):
        asked = {"peer": "b", "terms": terms("keep", 1, 6)}
        lines = (client.line("get_quote", ref=first + n, **asked) for n in range(20))
        client.write(b"".join(lines))
        cluster.run(0.01)
    cluster.run(1)
    assert len(client.of_type("quoted")) == 200
    assert sum(map(len, cluster.nodes["a"].node._host.line.flows.values())) == 50
