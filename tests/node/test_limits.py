"""Each limit on input in docs/limits.md, at the limit and just past it."""

import sys
from collections import Counter
from fnmatch import fnmatchcase
from itertools import product

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.link.lead import admissions
from entlink.model.names import flow_of
from entlink.model.orders import Reason, Terms
from entlink.node.connection import ClientConnection
from entlink.wire.client_messages import Accept
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import delivered, key, link, run_to_end

WEEK_MS = 7 * 24 * 3600 * 1000


@pytest.fixture
def cluster():
    return Cluster([link()], ("app", "raw"), seed=1)


@pytest.fixture
def client(cluster):
    client = RawClient(cluster, "a", "raw")
    cluster.run(0.1)
    return client


def order(client, id="o", **fields):
    usual = {"peer": "b", "receiver": "raw", "terms": terms(), "submitted": client.cluster.loop.now}
    return client.line("order", id=id, **usual | fields)


def assert_closed_with(client, code):
    client.cluster.run(0.1)
    assert client.closed and client.events[-1]["code"] == code


def calls_during(action):
    """How many functions it enters: a measure of work that does not depend on the machine."""
    events = Counter()
    sys.setprofile(lambda _, event, __: events.update([event]))
    try:
        action()
    finally:
        sys.setprofile(None)
    return events["call"] + events["c_call"]


@pytest.mark.parametrize("ending", [b"\n", b""])
def test_a_request_line_is_at_most_64_kb(client, ending):
    longest = client.line("get_links", ref=1).strip().ljust(64 * 1024)
    assert client.answer_to(longest + b"\n")["type"] == "links"
    client.write(longest + b" " + ending)
    assert_closed_with(client, "too_large")


def test_a_request_may_come_a_byte_at_a_time(client):
    for byte in client.line("get_links", ref=1).strip():
        client.write(bytes([byte]))
        client.cluster.run(0.001)
    assert client.answer_to(b"\n")["type"] == "links"


@pytest.mark.parametrize(
    ("kind", "fields", "per_s"), [("pong", {}, 10_000), ("accept", {"ref": 1, "senders": []}, 100)]
)
def test_a_connection_has_a_rate_limit(client, kind, fields, per_s):
    for _ in range(3):
        client.write(client.line(kind, **fields) * (per_s * 99 // 100))
        client.cluster.run(1)
    assert not client.closed
    client.write(client.line(kind, **fields) * (per_s * 102 // 100))
    assert_closed_with(client, "too_fast")


def test_hello_must_come_within_5_s(cluster, client):
    silent = RawClient(cluster, "a")
    cluster.run(4.95)
    assert not silent.closed
    assert_closed_with(silent, "busy")
    assert not client.closed


@pytest.mark.parametrize(
    "fields",
    [
        lambda past: {"terms": terms(pairs=10**9 + past)},
        lambda past: {"terms": terms(deadline_ms=WEEK_MS + past)},
        lambda past: {"terms": terms("keep", hold_ms=60_000 + past)},
        lambda past: {"bases": [{}] * (16 + past)},
    ],
)
def test_an_order_has_a_largest_size(client, fields):
    assert client.answer_to(order(client, **fields(0)))["type"] in ("acknowledged", "refused")
    client.write(order(client, "larger", **fields(1)))
    assert_closed_with(client, "malformed")


def test_one_flow_gets_three_quarters_of_the_places_and_later_ones_a_part_of_the_rest(cluster):
    orders = [cluster.app("a").order("b", key(2000, WEEK_MS)) for _ in range(129)]
    cluster.run(1)
    reasons = [order.declined and order.declined.reason for order in orders]
    assert reasons == [None] * 96 + [Reason.TOO_MANY_ORDERS] * 33
    others = (cluster.app("b"), "a"), (cluster.app("a", "raw"), "b"), (cluster.app("b", "raw"), "a")
    orders += [app.order(peer, key(2000, WEEK_MS)) for app, peer in others for _ in range(33)]
    cluster.run(1)
    places = Counter(flow_of(order.name) for order in orders if order.declined is None)
    assert places.pop("a/app") == 96
    assert len(places) == 3 and min(places.values()) >= 6 and places.total() <= 24 + 8 + 6


def test_open_orders_are_limited_for_an_application_and_for_the_link(cluster, monkeypatch):
    monkeypatch.setattr(admissions, "MAX_OPEN_PER_APPLICATION", 4)
    monkeypatch.setattr(admissions, "MAX_OPEN_PER_LINK", 6)
    for app, room in ((cluster.app("a"), 4), (cluster.app("b"), 2)):
        peer = "b" if app is cluster.app("a") else "a"
        orders = [app.order(peer, key(2000, WEEK_MS)) for _ in range(room + 1)]
        cluster.run(0.1)
        reasons = [order.declined and order.declined.reason for order in orders]
        assert reasons == [None] * room + [Reason.TOO_MANY_ORDERS]


def test_32_requests_of_256_actions_may_wait_for_a_device(cluster, client):
    cluster.app("a", "raw").order("b", Terms("keep", 1, 0.9, 1000, hold_ms=5000))
    cluster.run(0.5)
    ((pair, *_),) = delivered(cluster, "a")
    station = cluster.stations["a:b"]
    station.pause()
    cluster.at(cluster.now_s + 0.05, station.resume)
    actions = [{"type": "rotate", "pair": pair, "axis": "z", "angle": 0}] * 256
    for ref in range(33):
        client.send("operate", ref=ref, actions=actions)
    cluster.run(1)
    assert [(error["ref"], error["code"]) for error in client.of_type("error")] == [(32, "busy")]
    assert [answer["results"] for answer in client.of_type("results")] == [[0] * 256] * 32
    client.send("operate", ref=99, actions=[*actions, actions[0]])
    assert_closed_with(client, "malformed")


@pytest.mark.parametrize(("node", "peer"), ["ab", "ba"])
def test_a_flood_of_hopeless_quotes_is_answered_and_stops_no_order(cluster, node, peer):
    client = RawClient(cluster, node, "raw")
    cluster.run(0.1)
    for ref in range(400):
        client.send("get_quote", ref=ref, peer=peer, terms=terms(pairs=10**6 + ref))
    bystander = cluster.app(node).order(peer, key(10))
    assert run_to_end(cluster, bystander) == ["fulfilled"]
    assert [answer["quote"]["reason"] for answer in client.of_type("quoted")] == ["hopeless"] * 400
    assert client.answer_to(order(client, peer=peer))["type"] == "acknowledged"


def test_needless_pongs_cost_no_more_with_many_open_orders(cluster, client):
    def pongs():
        client.write(client.line("pong") * 200)
        cluster.run(0.001)

    alone = calls_during(pongs)
    client.write(b"".join(order(client, str(n), terms=terms(pairs=1)) for n in range(30)))
    cluster.run_until(lambda: len(client.of_type("measured_pairs")) == 30)
    cluster.run(1)
    assert calls_during(pongs) < 2 * alone


def test_a_client_cannot_make_a_record_grow_without_end(cluster, client):
    client.write(order(client, terms=terms(pairs=3000)))
    cluster.run(20)
    for start in range(0, 3000, 500):
        runs = [(position, 1) for position in range(start, start + 500, 2)]
        lost = [{"position": p, "count": n, "first_pair": "", "last_pair": ""} for p, n in runs]
        client.send("ack", order="a/raw/o", through=start + 500, lost=lost)
    cluster.run(1)
    status = client.answer_to(client.line("look_up", ref=1, order="a/raw/o"))
    assert (status["reason"], len(status["lost"])) == ("handover_missed", 512)


def test_a_star_in_a_pattern_means_what_it_does_in_a_shell():
    connection = ClientConnection(1, {}, 0, 0)
    words = ["".join(letters) for n in range(1, 6) for letters in product("ab*", repeat=n)]
    texts = [word for word in words if "*" not in word]
    for pattern in words:
        connection.accept(Accept((pattern,), ref=1, now=0))
        assert [connection.accepts(f"{t}/id") for t in texts] == [
            fnmatchcase(t, pattern) for t in texts
        ]


@pytest.mark.parametrize("senders", [["[a-z]/app"], ["?/app"], [""], ["*" * 131], ["*"] * 257])
def test_other_patterns_are_refused(client, senders):
    client.send("accept", ref=1, senders=senders)
    assert_closed_with(client, "malformed")


def test_a_timed_request_keeps_its_place_until_the_device_has_answered(cluster, client):
    cluster.app("a", "raw").order("b", Terms("keep", 1, 0.9, 1000, hold_ms=5000))
    cluster.run(0.5)
    ((pair, *_),) = delivered(cluster, "a")
    station = cluster.stations["a:b"]
    station.pause()
    actions = [{"type": "rotate", "pair": pair, "axis": "z", "angle": 0}]
    for ref in range(1100):
        client.send("operate", ref=ref, actions=actions, after_ms=1)
        cluster.run(0.0001)
    station.resume()
    cluster.run(1)
    assert [answer["ref"] for answer in client.of_type("results")] == [*range(32)]
    assert Counter(error["code"] for error in client.of_type("error")) == {"busy": 1100 - 32}
    answer = client.answer_to(client.line("operate", ref=2000, actions=actions, after_ms=1))
    assert answer["results"] == [0]
