"""A node of several workers is one node to its clients, even while a worker stands still."""

import json
import math
from random import Random

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.search.draw import DRAWS
from entlink.lab.virtual.search.sweep import sweep
from entlink.lab.virtual.timing import Timing
from entlink.link.load import Load
from entlink.node.workers import routes, switchboard
from entlink.node.workers.board import SharedIncoming
from entlink.node.workers.division import Division
from entlink.wire import channel
from entlink.wire import client_messages as wire
from entlink.wire.header import channel_prefix
from tests.support.disks import acknowledged, restart
from tests.support.processors import PERFECT, Programmer, op
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import ONE_PAIR, SENSING, audited, key, link, run_to_end
from tests.virtual.test_programs import measured_in_link, stored

HUB, PEERS = "m", "abyz"
WORKERS = len(PEERS) + 1  # Each link has its own, and so has the processor.
HOMES = pytest.mark.parametrize("home", range(WORKERS))


def star(seed=1, **hardware):
    links = [link(*sorted((HUB, peer)), **hardware) for peer in PEERS]
    timing = Timing(workers=WORKERS)
    return Cluster(links, ("app", "raw"), seed=seed, timing=timing, processor=PERFECT)


@pytest.fixture
def cluster():
    return star()


def client_at(cluster, home, name="raw", kind=RawClient, app="raw"):
    cluster.nodes[HUB].home = home
    client = kind(cluster, HUB, app, name)
    cluster.nodes[HUB].home = None
    client.answer_pings()
    cluster.run(0.01)
    return client


def order(client, peer, order_id="o", **changes):
    fields = {"id": order_id, "peer": peer, "receiver": "raw", "terms": terms(**changes)}
    return client.line("order", submitted=client.cluster.loop.now, **fields)


def how(answer):
    return answer["quote"]["reason"] if "quote" in answer else answer["type"]


@pytest.mark.parametrize("draw", DRAWS)
def test_no_seed_breaks_a_promise_with_every_node_split(draw):
    results = sweep(range(12), jobs=1, draw=draw, split=True)
    assert {result.seed: result.failures for result in results if result.failures} == {}


@pytest.mark.parametrize(("links", "workers"), [(0, 3), (1, 4), (5, 5), (100, 8), (257, 16)])
def test_a_division_is_even_and_takes_each_channel_to_its_link(links, workers):
    names = [f"hub:n{number}" for number in range(links)]
    division = Division.even(names, workers)
    assert len(division.workers) == workers
    assert division.most_links(names) == math.ceil(links / workers)
    for name in names:
        station, device = channel.station_channel_name, channel.device_channel_name
        channels = channel.peer_channel_name(name), station(name, "hub"), device(name, "hub")
        found = {division.worker_for(channel_prefix(each)) for each in channels}
        assert found == {division.worker_of(name)}


def test_one_client_orders_and_receives_on_every_link(cluster):
    assert len({cluster.nodes[HUB].worker_of(peer) for peer in PEERS}) == len(PEERS)
    orders = [cluster.app(HUB).order(peer, SENSING) for peer in PEERS]
    orders += [cluster.app(peer).order(HUB, key(100)) for peer in PEERS]
    assert set(run_to_end(cluster, *orders)) == {"fulfilled"}
    cluster.run(0.1)
    report = cluster.inspect(HUB)
    assert [(each.peer, each.counters["fulfilled"]) for each in report.links] == [
        (peer, 1) for peer in PEERS
    ]
    assert (report.workers, report.clients) == (WORKERS, 3)
    assert sum(report.wait_ms_buckets.values()) == len(PEERS)
    assert [each.peer for each in cluster.app(HUB).ask(wire.GetLinks).links] == list(PEERS)
    for each in orders:
        assert cluster.operator(HUB).ask(wire.LookUp, order=each.name).state == "fulfilled"
    audited(cluster)


@pytest.mark.parametrize("order_id", ["o", "raw-1"])
def test_an_id_is_in_use_on_every_other_link(cluster, order_id):
    client = client_at(cluster, 0)
    answers = [how(client.answer_to(order(client, p, order_id, mode="keep"))) for p in PEERS[:1]]
    cluster.run(1)
    answers += [how(client.answer_to(order(client, p, order_id, mode="keep"))) for p in PEERS[1:]]
    assert answers == ["acknowledged"] + ["id_in_use"] * 3


@pytest.mark.parametrize("first_client", ["raw", "another"])
def test_an_id_that_starts_with_the_clients_own_is_checked_on_a_new_connection(
    cluster, first_client
):
    earlier = client_at(cluster, 0, first_client)
    assert how(earlier.answer_to(order(earlier, "a", "raw-1"))) == "acknowledged"
    earlier.close()
    later = client_at(cluster, 0)
    assert how(later.answer_to(order(later, "z", "raw-1"))) == "id_in_use"


@pytest.mark.parametrize("pairs", [10, 10_000], ids=["archived", "open"])
@pytest.mark.parametrize("then", ["later", "restart", "wipe"])
@pytest.mark.parametrize("own_id", [None, "o"])
def test_an_id_stays_in_use(cluster, pairs, then, own_id):
    first = cluster.app(HUB, "raw").order("a", key(pairs, 600_000), id=own_id)
    cluster.run(1)
    if then == "later":
        cluster.inject("dark", "a:m", for_s=200)
        cluster.run(150)
    elif then == "restart":
        cluster.inject("kill", HUB, for_s=0)
    else:
        restart(cluster, {HUB: None})
    cluster.run(0.3)
    client = client_at(cluster, 0)
    assert how(client.answer_to(order(client, "z", first.name.split("/")[2]))) == "id_in_use"


def test_the_marks_of_forgotten_orders_grow_stale():
    cluster = Cluster([link(), link("a", "c")], timing=Timing(workers=3), retention_s=1)
    hub, app = cluster.nodes["a"], cluster.app("a")
    assert run_to_end(cluster, app.order("b", ONE_PAIR, id="o")) == ["fulfilled"]
    marks = hub.worker_of("c").node._marks
    assert marks.others_with("a/app/o") == [hub.worker_of("b").index]
    cluster.run(150)
    assert marks.others_with("a/app/o") == []


@pytest.mark.parametrize("seed", range(20))
def test_an_id_that_is_placed_on_all_links_at_once_makes_one_order(seed):
    cluster, rng = star(seed), Random(seed)
    clients = [client_at(cluster, rng.randrange(WORKERS), peer) for peer in PEERS]
    cluster.inject("pause", HUB, rng.choice([0, 0.0003, 0.01]), value=rng.randint(1, WORKERS))
    for client, peer in rng.sample([*zip(clients, PEERS, strict=True)], len(PEERS)):
        client.write(order(client, peer))
        cluster.run(rng.choice([0, 0.0001]))
    cluster.run(0.1)
    answers = [e for c in clients for e in c.of_type("acknowledged") + c.of_type("refused")]
    assert sorted(map(how, answers)) == ["acknowledged"] + ["id_in_use"] * 3


@pytest.mark.parametrize("max_open", [1, 2])
@HOMES
def test_max_open_counts_the_orders_of_all_links(cluster, max_open, home):
    cluster.app(HUB, "raw").kill()
    for _ in range(2):  # A connection that has gone leaves no count behind.
        receiver = client_at(cluster, home)
        receiver.send("accept", ref=1, senders=["*/raw"], max_open=max_open)
        cluster.run(0.01)
        orders = [cluster.app(peer, "raw").order(HUB, key(1000)) for peer in PEERS]
        cluster.run(0.1)
        reasons = [each.declined.reason for each in orders if each.declined]
        assert reasons == ["over_receiver_limit"] * (len(PEERS) - max_open)
        for each in orders:
            cluster.app(each.name[0], "raw").cancel(each)
        cluster.run(0.1)
        for ended in receiver.of_type("ended"):
            receiver.send("ack", order=ended["order"], through=ended.get("through", 0))
        receiver.close()
        cluster.run(0.1)


def test_one_of_the_workers_that_ask_at_once_gets_the_last_place():
    counts, max_open = memoryview(bytearray(12)).cast("i"), 1
    workers = [SharedIncoming(counts, worker, []) for worker in range(3)]
    for worker in workers:
        worker.publish(reserved=1)  # All have reserved a place before any adds up the counts.
    assert sum(worker.elsewhere() < max_open for worker in workers) == max_open


@pytest.mark.parametrize("seed", range(30))
def test_workers_that_ask_in_any_order_take_exactly_the_places_that_there_are(seed):
    rng, counts = Random(seed), memoryview(bytearray(48)).cast("q")
    max_open = rng.randint(1, 5)
    workers = [SharedIncoming(counts, worker, []) for worker in range(6)]

    def ask(worker):
        yield worker._draw()
        yield (has_room := worker.elsewhere() < max_open)
        yield worker.add("order") if has_room else worker.publish()

    for steps in rng.sample([*map(ask, workers)] * 3, 18):
        next(steps)
    assert sum(map(len, workers)) == sum(counts) == max_open


@HOMES
def test_no_order_comes_in_before_the_answer_to_accept(cluster, home):
    cluster.app(HUB, "raw").kill()
    hub, receiver = cluster.nodes[HUB], client_at(cluster, home)
    slow = next(w for w in hub.workers if w.index != home and w is not hub.worker_of("a"))
    cluster.inject("pause", HUB, for_s=0.1, value=slow.index + 1)
    receiver.send("accept", ref=1, senders=["*/raw"])
    cluster.run(0.01)
    cluster.app("a", "raw").order(HUB, key(1000))
    cluster.run(0.2)
    kinds = [event["type"] for event in receiver.events if event["type"] != "ping"]
    assert kinds[:3] == ["welcome", "ok", "incoming"]


@HOMES
def test_a_cancel_by_name_finds_its_link_or_speaks_for_all(cluster, home):
    placed = acknowledged(cluster, HUB, "y", key(4000))
    client = client_at(cluster, home, app="app")
    none = client.answer_to(client.line("cancel", ref=1, order="m/app/none"))
    assert (none["unknown"], none["asked"]) == (True, list(PEERS))
    cluster.inject("kill", "a", for_s=100)
    assert client.answer_to(client.line("cancel", ref=2, order="m/app/none"))["code"] == "busy"
    cancel = client.line("cancel", ref=3, order=placed.name)
    assert client.answer_to(cancel) == {"type": "ok", "ref": 3}
    assert run_to_end(cluster, placed) == ["failed: cancelled"]


def test_a_paused_worker_holds_up_no_other_link_and_is_never_answered_for(cluster):
    hub, stuck = cluster.nodes[HUB], acknowledged(cluster, HUB, "a", key(2000))
    home = hub.worker_of("z").index
    client = client_at(cluster, home, app="app")
    hub.home = home
    cluster.inject("disconnect", HUB, for_s=0)
    cluster.run(0.3)
    cluster.inject("pause", HUB, for_s=5, value=hub.worker_of("a").index + 1)
    for ref, kind in enumerate(("look_up", "cancel")):
        client.send(kind, ref=ref, order="m/app/none")
    client.send("sync", ref=2)
    others = cluster.app(HUB).order("b", SENSING, id="own"), cluster.app("y").order(HUB, SENSING)
    assert run_to_end(cluster, *others) == ["fulfilled"] * 2
    cluster.run(4)
    assert not [event for event in client.events if "ref" in event]
    assert run_to_end(cluster, stuck) == ["fulfilled"]
    assert sorted(event["ref"] for event in client.events if "ref" in event) == [0, 1, 2]
    audited(cluster)


@pytest.mark.xfail(reason="a report needs every worker", raises=AssertionError, strict=True)
def test_a_hub_reports_on_its_other_links_while_a_worker_is_paused(cluster):
    cluster.nodes[HUB].home = 0
    cluster.inspect(HUB)
    cluster.inject("pause", HUB, for_s=2, value=2)
    cluster.run(0.01)
    asked_at = cluster.loop.now
    cluster.inspect(HUB)
    assert cluster.loop.now - asked_at < 1e9


def test_a_report_names_the_worker_that_it_has_waited_for_in_vain(cluster):
    client = client_at(cluster, 0, app="operator")
    cluster.inject("pause", HUB, for_s=6, value=2)
    for ref, kind in enumerate(("inspect", "get_links")):
        client.send(kind, ref=ref)
    cluster.run(4.1)
    errors = [(each["ref"], each["code"], each["message"]) for each in client.of_type("error")]
    assert errors == [(0, "busy", "this node's worker 1 does not answer")]
    cluster.run(2)
    assert client.of_type("links")  # A group waits for these until its own deadline.
    assert how(client.answer_to(client.line("inspect", ref=2))) == "report"
    assert len(client.of_type("report")) == 1


def test_requests_that_await_a_paused_worker_are_bounded(cluster, monkeypatch):
    monkeypatch.setattr(switchboard, "MAX_WAITING", 10)
    client = client_at(cluster, 0)
    cluster.inject("pause", HUB, for_s=5, value=2)
    for ref in range(11):
        client.send("get_links", ref=ref)
    cluster.run(0.1)
    assert client.closed and client.events[-1]["code"] == "busy"


def test_an_ack_finds_its_order_when_the_switchboard_has_forgotten_it(cluster, monkeypatch):
    monkeypatch.setattr(routes, "REMEMBERED_ORDERS", 1)
    client = client_at(cluster, 0)
    client.write(b"".join(order(client, peer, peer) for peer in PEERS))
    cluster.run(0.5)
    for peer in PEERS:
        client.send("ack", order=f"m/raw/{peer}", through=10)
    cluster.run(0.1)
    assert len(client.of_type("complete")) == len(PEERS)


def acknowledged_through(cluster, name, peer):
    return cluster.operator(HUB).ask(wire.LookUp, order=name, peer=peer).acknowledged[0]


def test_a_refused_repeat_of_an_id_does_not_divert_its_orders_acks(cluster, monkeypatch):
    monkeypatch.setattr(routes, "REMEMBERED_ORDERS", 1)
    client = client_at(cluster, 0)
    placed = [("a", "long"), ("b", "short"), ("z", "long")]
    for each in placed:
        client.write(order(client, *each))
        cluster.run(0.5)
    assert list(map(how, client.of_type("refused"))) == ["id_in_use"]
    client.send("ack", order="m/raw/long", through=10)
    cluster.run(0.1)
    assert acknowledged_through(cluster, "m/raw/long", "a") == 10


@pytest.mark.parametrize("reconnects", [False, True])
def test_an_ack_counts_for_no_other_order_of_its_name(cluster, monkeypatch, reconnects):
    """An emptied node lets an ID in a second time while the first order's peer is down."""
    monkeypatch.setattr(routes, "REMEMBERED_ORDERS", 1)
    first = client_at(cluster, 0, "first")
    first.write(order(first, "a", deadline_ms=600_000))
    cluster.run(1)
    assert first.of_type("measured_pairs")
    cluster.inject("kill", "a", for_s=2)
    restart(cluster, {HUB: None})
    cluster.run(1)
    app = cluster.app(HUB, "raw")
    second = app.order("z", key(6000, 600_000), id="o")
    cluster.run(0.1)
    if reconnects:
        cluster.inject("disconnect", HUB, for_s=0)
        cluster.run(0.3)
    assert run_to_end(cluster, app.order("b", ONE_PAIR), second) == ["fulfilled"] * 2
    assert acknowledged_through(cluster, second.name, "a") == 0


@HOMES
@pytest.mark.parametrize("bad", ["malformed", "too_large", "invalid"])
def test_a_bad_request_ends_every_lane(cluster, home, bad):
    client = client_at(cluster, home)
    weightless = json.loads(order(client, "a")) | {"bases": [{"weight": 0}]}
    lines = {"malformed": b"{\n", "too_large": bytes(70_000)}
    client.write(lines.get(bad) or json.dumps(weightless).encode() + b"\n")
    cluster.run(0.1)
    assert client.closed and [error["code"] for error in client.of_type("error")] == [bad]
    assert {len(core._clients.connections) for core in cluster.nodes[HUB].cores} == {2}


@HOMES
def test_one_ping_times_a_new_client_for_every_worker(cluster, home):
    cluster.nodes[HUB].home = home
    client = RawClient(cluster, HUB, "raw")
    cluster.run(0.01)
    assert len(client.of_type("ping")) == 1
    client.send("pong")
    cluster.run(0.02)
    lags = {core._clients.lags.by_app["raw"] for core in cluster.nodes[HUB].cores}
    assert len(lags) == 1 and lags.pop().taking.slow_ns > 2e6


def test_a_drain_covers_every_link(cluster):
    assert isinstance(cluster.operator(HUB).ask(wire.Drain), wire.Ok)
    assert cluster.inspect(HUB).draining
    orders = [cluster.app(HUB).order(peer, ONE_PAIR) for peer in PEERS]
    run_to_end(cluster, *orders)
    assert {each.declined.reason for each in orders} == {"draining"}


@HOMES
def test_a_program_swaps_halves_of_two_workers_links(home):
    """Each far half is measured in its link, by a worker that lacks the processor's channel."""
    cluster = star(home, fidelity=1.0, decay_ms=1e12)
    hub = client_at(cluster, home, kind=Programmer, app="app")
    ends = [Programmer(cluster, peer) for peer in "az"]
    halves = stored(cluster, HUB, "a", pairs=8), stored(cluster, HUB, "z", pairs=8)
    for (left, move_left), (right, move_right) in zip(*halves, strict=True):
        *_, parity = hub.run(move_left, move_right, op("cnot", left, right), op("measure", right))
        assert measured_in_link(ends[0], left) ^ measured_in_link(ends[1], right) == parity
        hub.run(op("release", left))


def test_a_program_does_not_overtake_a_rotation_of_its_half():
    cluster = star(fidelity=1.0, decay_ms=1e12)
    hub, far = cluster.nodes[HUB], Programmer(cluster, "a")
    client = client_at(cluster, hub.division.worker_of(HUB), kind=Programmer, app="app")
    for pair, move in stored(cluster, HUB, "a", pairs=15):
        flip = {"type": "rotate", "pair": pair, "axis": "x", "angle": math.pi}
        client.ref += 2
        program = client.line("run_program", ref=client.ref, operations=[move, op("measure", pair)])
        client.write(client.line("operate", ref=client.ref - 1, actions=[flip]) + program)
        assert client.answer(client.ref)[1] == 1 - measured_in_link(far, pair)


def streams_at(cluster):
    return sum(len(worker._streams) for worker in cluster.nodes[HUB].workers)


@HOMES
def test_a_client_gets_a_lane_only_to_the_worker_that_has_something_for_it(cluster, home):
    cluster.inject("stop_accepting", f"{HUB}/raw", for_s=60)
    cluster.run(0.1)
    before, client = streams_at(cluster), client_at(cluster, home)
    assert how(client.answer_to(client.line("accept", ref=1, senders=["*/raw"]))) == "ok"
    assert how(client.answer_to(client.line("sync", ref=2))) == "ok"
    assert streams_at(cluster) == before + 1

    placed = acknowledged_raw(cluster, "z")
    cluster.run(0.01)
    assert [each["order"] for each in client.of_type("incoming")] == [placed.name]
    is_at_home = cluster.nodes[HUB].worker_of("z").index == home
    assert streams_at(cluster) == before + (1 if is_at_home else 3)


def acknowledged_raw(cluster, peer):
    placed = cluster.app(peer, "raw").order(HUB, ONE_PAIR)
    cluster.run_until(lambda: placed.chance or placed.is_over)
    assert placed.chance
    return placed


@pytest.mark.parametrize("seed", range(6))
def test_every_worker_ends_up_with_just_the_clients_that_stay(seed):
    """Lanes overtake bulletins, clients replace themselves, and workers stand still."""
    cluster, rng, clients = star(seed), Random(seed), {}
    hub = cluster.nodes[HUB]
    for _ in range(150):
        name = f"c{rng.randrange(8)}"
        clients[name] = client = RawClient(cluster, HUB, "raw", name)
        lines = [client.line("accept", ref=1, senders=["*/raw"]), client.line("sync", ref=2)]
        lines += [client.line("get_quote", ref=3, peer=peer, terms=terms()) for peer in "az"]
        client.write(b"".join(rng.sample(lines, rng.randint(1, 4))))
        if rng.random() < 0.1:
            cluster.inject("pause", HUB, for_s=0.02, value=rng.randint(1, WORKERS))
        cluster.run(rng.choice((0.0005, 0.003, 0.03)))
        if rng.random() < 0.5:
            clients.pop(name).close()
    cluster.run(0.2)
    staying = {name: each for name, each in clients.items() if not each.closed}
    accepting = {name: {"type": "ok", "ref": 1} in each.events for name, each in staying.items()}
    assert staying
    for worker in hub.cores:
        connections = worker._clients.connections.values()
        known = [
            (each.client, bool(each.acceptance)) for each in connections if len(each.client) < 3
        ]
        assert sorted(known) == sorted(accepting.items())
        assert len(worker._guests._by_origin) + len(worker._homed) == len(connections)
        assert not (any(worker._guests._early.values()) or worker._guests._leaving)


@HOMES
def test_a_workers_express_takes_pairs_to_its_own_client_or_to_a_lane(cluster, home):
    def send(output, _now):
        for number, data in output.writes:
            sent.append(data)
            worker.write(number, data)

    worker, sent = cluster.nodes[HUB].worker_of("z"), []
    worker.node.use_express(send)
    client = client_at(cluster, home)
    client.write(order(client, "z", mode="keep", pairs=1))
    cluster.run(1)
    pairs = next(event for event in client.events if "seqs" in event)
    assert pairs in map(json.loads, b"".join(sent).splitlines())


@pytest.mark.parametrize(("clients", "is_local"), [(60, True), (60, False), (2, True)])
def test_a_returning_crowd_makes_no_client_on_the_hubs_machine_seem_far(clients, is_local):
    timing = Timing(workers=2, names_clocks=True)
    cluster = Cluster([link("a", HUB)], ("app", "raw"), seed=1, timing=timing)
    cluster.inject("kill", HUB, for_s=0.1)
    cluster.run(0.3)
    for number in range(clients):
        cluster.nodes[HUB].home = 0
        RawClient(cluster, HUB, "app", f"c{number}")
    slow, token = RawClient(cluster, HUB), cluster.app(HUB, "raw").credential.token
    clock = {"steady": True, "clock": timing.shared_clock if is_local else "elsewhere"}
    slow.send("hello", version=wire.VERSION, app="raw", token=token, client="slow", **clock)

    def seems_far_after_its_next_pong():
        cluster.run_until(lambda: slow.of_type("ping"))
        slow.events.clear()
        cluster.run(0.01)
        slow.send("pong")
        cluster.run(0.02)
        lags = (core._clients.lags.by_app.get("raw") for core in cluster.nodes[HUB].cores)
        return {bool(lag and lag.is_far) for lag in lags}

    assert seems_far_after_its_next_pong() == {not is_local or clients == 2}
    assert [seems_far_after_its_next_pong() for _ in range(3)][-1] == {True}


@pytest.mark.parametrize(("for_s", "every_s", "excused"), [(0.5, 3, 3), (0.5, 1, 1), (0.1, 3, 0)])
def test_only_a_long_and_rare_pause_is_kept_out_of_the_cost_of_orders(
    cluster, monkeypatch, for_s, every_s, excused
):
    cluster.run(2)
    excuses = []
    monkeypatch.setattr(Load, "note_recovery", lambda load, _: excuses.append(load))
    for _ in range(3):
        cluster.app(HUB).order("z", key(60, deadline_ms=280))  # Its deadline sets a timer.
        cluster.run(0.02)
        cluster.inject("pause", HUB, for_s=for_s)
        cluster.run(every_s)
    assert excuses.count(cluster.nodes[HUB].worker_of("z").node.load) == excused
