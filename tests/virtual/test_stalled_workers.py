"""A worker that stands still holds up only what concerns it, and costs the others little."""

import math

import pytest

from entlink.node.workers import answers, bulletins, names, switchboard
from tests.support.open_bugs import fails_if
from tests.support.processors import Programmer, op
from tests.support.raw_client import terms
from tests.support.virtual import key
from tests.virtual.test_programs import stored
from tests.virtual.test_workers import HUB, acknowledged_raw, client_at, how, order, star

LONG_SENDERS = [f"{number:064}/{'a' * 64}/{'k' * 64}" for number in range(256)]


@pytest.fixture
def cluster():
    return star(fidelity=1.0, decay_ms=1e12)


def worker(cluster, peer):
    return cluster.nodes[HUB].worker_of(peer)


def pause(cluster, peer, for_s):
    cluster.inject("pause", HUB, for_s=for_s, value=worker(cluster, peer).index + 1)


def test_it_is_sent_no_news_of_clients_that_came_and_went_meanwhile(cluster, monkeypatch):
    cluster.app(HUB, "raw").kill()
    paused, sent = worker(cluster, "a"), []
    read = paused.stream_data
    monkeypatch.setattr(paused, "stream_data", lambda *both: sent.append(both[1]) or read(*both))
    pause(cluster, "a", 3)
    for number in range(100):
        client = client_at(cluster, worker(cluster, "z").index, f"c{number}")
        client.send("accept", ref=1, senders=["a/raw", *LONG_SENDERS[1:]])
        cluster.run(0.01)
        if number < 99:
            client.close()
    assert sum(map(len, sent)) < bulletins.MAX_UNNOTED * 65_536
    cluster.run_until(lambda: client.of_type("ok"))
    cluster.run(1)
    placed = acknowledged_raw(cluster, "a")
    cluster.run(0.01)
    assert [each["order"] for each in client.of_type("incoming")] == [placed.name]


def test_one_applications_accepts_do_not_keep_anothers_waiting(cluster):
    crowd = [client_at(cluster, 0, f"c{number}") for number in range(30)]
    modest = client_at(cluster, 0, app="app")
    for client in crowd:
        client.send("accept", ref=1, senders=LONG_SENDERS)
    cluster.run(0.001)
    assert how(modest.answer_to(modest.line("accept", ref=1, senders=["*"]))) == "ok"
    assert sum(bool(client.of_type("ok")) for client in crowd) < 10
    cluster.run(1)
    assert all(client.of_type("ok") for client in crowd)


def test_the_last_words_of_a_client_that_it_never_heard_of_reach_it(cluster):
    home, placed = worker(cluster, "z").index, cluster.app(HUB, "raw").order("a", key(4000))
    cluster.run_until(lambda: placed.chance)
    pause(cluster, "a", 0.5)
    for number in range(2 * bulletins.MAX_UNNOTED):
        client = client_at(cluster, home, f"c{number}")
    client.send("cancel", ref=1, order=placed.name, peer="a")
    client.close()
    cluster.run(1)
    assert placed.outcome.reason == "cancelled"
    assert not any(worker(cluster, "a").node._guests._early.values())


def test_a_first_accept_holds_up_no_order_on_another_link(cluster):
    client = client_at(cluster, worker(cluster, "z").index)
    pause(cluster, "a", 5)
    client.write(client.line("accept", ref=1, senders=["*"]))
    client.write(order(client, "z", "raw-1") + order(client, "b", "raw-2"))
    cluster.run(1)
    assert len({each["order"] for each in client.of_type("measured_pairs")}) == 2
    assert not client.of_type("ok")


def test_a_program_waits_only_for_the_workers_of_its_own_qubits(cluster):
    client = client_at(cluster, worker(cluster, "z").index, kind=Programmer, app="app")
    ((far, move_far),), ((near, move),) = stored(cluster, HUB, "a"), stored(cluster, HUB, "z")
    pause(cluster, "a", 1)
    flip = {"type": "rotate", "pair": far, "axis": "x", "angle": math.pi}
    client.send("operate", ref=100, actions=[flip])
    waiting = client.submit(move_far), client.submit(op("measure", far))
    began = cluster.loop.now
    assert None not in client.run(move, op("measure", near))
    assert cluster.loop.now - began < 0.5e9
    assert None not in [result for ref in waiting for result in client.answer(ref)]


def test_a_program_that_needs_it_is_refused_and_keeps_its_half(cluster):
    client = client_at(cluster, worker(cluster, "z").index, kind=Programmer, app="app")
    ((_, move),) = stored(cluster, HUB, "a")
    pause(cluster, "a", 2.5)
    assert client.run(move)["code"] == "busy"
    assert client.run(move) == [0]


@pytest.mark.parametrize("home", "bz")
def test_a_program_behind_a_rotation_is_refused_too_unless_it_is_a_repeat(cluster, home):
    client = client_at(cluster, worker(cluster, home).index, kind=Programmer, app="app")
    ((_, earlier),), ((pair, move),) = stored(cluster, HUB, "a"), stored(cluster, HUB, "a")
    done = client.line("run_program", ref=200, operations=[earlier])
    results = client.answer_to(done)
    pause(cluster, "a", 4.5)
    client.send(
        "operate", ref=100, actions=[{"type": "rotate", "pair": pair, "axis": "x", "angle": 1}]
    )
    refused = client.line("run_program", ref=201, operations=[move])
    assert client.answer_to(refused).get("code") == "busy"
    assert client.answer_to(done) == results
    cluster.run(1)
    client.write(refused)
    cluster.run(2)  # Its answer and the rotation's come from two workers, in either order.
    assert [each.get("code") for each in client.events if each.get("ref") == 201] == 2 * ["busy"]
    assert client.run(move) == results["results"] == [0]


def test_an_order_that_waits_for_a_first_accept_holds_up_no_take_over(cluster):
    placed = cluster.app(HUB, "raw").order("z", key(4000))
    cluster.run_until(lambda: placed.chance)
    cluster.app(HUB, "raw").kill()
    second, last = (client_at(cluster, worker(cluster, "z").index, name) for name in "12")
    last.answer_pings()
    resume = {"order": placed.name, "peer": "z", "through": 0, "take_over": True, "claim": 1}
    second.answer_to(second.line("resume", **resume))
    pause(cluster, "a", 5)
    last.send("accept", ref=1, senders=["*"])
    cluster.run(0.1)
    acknowledged_raw(cluster, "z")
    cluster.run(0.1)
    last.send("resume", **resume)
    cluster.run(1)
    assert last.of_type("status")


@pytest.mark.parametrize("paused", "ay", ids=["follows", "leads"])
def test_a_new_receiver_gets_orders_on_the_other_links_and_is_not_denied_later(cluster, paused):
    cluster.app(HUB, "raw").kill()
    pause(cluster, paused, 0.6)
    for number in range(2 * bulletins.MAX_UNNOTED):
        client = client_at(cluster, worker(cluster, "z").index, f"c{number}")
    client.send("accept", ref=1, senders=["*"])
    cluster.run(0.05)
    acknowledged_raw(cluster, "b")
    cluster.run(0.4)
    assert client.of_type("ok") and client.of_type("incoming")
    late = cluster.app(paused, "raw").order(HUB, key(100))
    cluster.run(1)
    assert late.chance or late.declined.reason == "link_down"
    assert len(client.of_type("ok")) == 1
    assert not any(worker(cluster, paused).node._clients.unread_accepts)


def test_a_receiver_that_closes_before_two_of_them_go_on_leaves_no_link_called_down(cluster):
    cluster.app(HUB, "raw").kill()
    client = client_at(cluster, worker(cluster, "z").index)
    client.answer_to(order(client, "b", "opens-a-lane"))
    for peer in "ab":
        pause(cluster, peer, 0.6)
    client.send("accept", ref=1, senders=["*"])
    cluster.run(0.05)
    acknowledged_raw(cluster, "z")
    cluster.run(0.2)
    assert client.of_type("ok")
    client.close()
    cluster.run(3)
    late = cluster.app("b", "raw").order(HUB, key(1))
    cluster.run(1)
    assert late.declined.reason == "not_accepting"


def order_with_a_new_id(cluster, id):
    client = client_at(cluster, worker(cluster, "z").index, "new")
    pause(cluster, "a", 0.5)
    fields = {"peer": "z", "receiver": "raw", "terms": terms(), "submitted": cluster.loop.now}
    return client.answer_to(client.line("order", id=id, new_id=True, **fields))


def test_an_id_that_is_called_new_is_refused_if_another_client_has_chosen_it(cluster):
    other = client_at(cluster, 0)
    assert how(other.answer_to(order(other, "a", "new-1"))) == "acknowledged"
    assert how(order_with_a_new_id(cluster, "new-1")) == "id_in_use"


@fails_if("is_marked", "only that worker can tell whether it has the ID")
def test_an_order_on_another_link_does_not_wait_for_it(cluster, is_marked):
    if is_marked:
        worker(cluster, "a").node._marks.mark("m/raw/new~1")  # as other names do by chance
    began = cluster.loop.now
    assert how(order_with_a_new_id(cluster, "new~1")) == "acknowledged"
    assert cluster.loop.now - began < 0.4e9


def test_look_ups_that_need_no_answer_from_it_do_not_count_as_waiting(cluster, monkeypatch):
    monkeypatch.setattr(switchboard, "MAX_WAITING", 10)
    client = client_at(cluster, worker(cluster, "z").index, app="app")
    placed = cluster.app(HUB).order("z", key(4000))
    cluster.run_until(lambda: placed.chance)
    pause(cluster, "a", 1)
    for ref in range(20):
        found = client.answer_to(client.line("look_up", ref=ref, order=placed.name))
        assert (found["ref"], found["state"]) == (ref, "running")
    cluster.run(2)
    assert len(client.of_type("status")) == 20


def test_the_ids_that_await_it_are_bounded_although_their_clients_leave(cluster, monkeypatch):
    monkeypatch.setattr(names, "MAX_CLAIMS", 5)
    pause(cluster, "a", 1)
    cluster.run(0.01)
    cluster.nodes[HUB].board.copying[worker(cluster, "a").index] = 1
    for number in range(10):
        client = client_at(cluster, worker(cluster, "z").index, f"c{number}")
        client.write(order(client, "z", f"o{number}"))
        client.close()
    cluster.run(0.1)
    assert len(worker(cluster, "z").node._names._claims) == 5


@pytest.mark.parametrize("is_read", [True, False])
def test_no_worker_gives_an_order_to_a_receiver_that_has_closed(cluster, monkeypatch, is_read):
    cluster.app(HUB, "raw").kill()
    first, successor = (client_at(cluster, worker(cluster, "z").index, name) for name in "12")
    for client in first, successor:
        client.answer_to(client.line("accept", ref=1, senders=["*"]))
    monkeypatch.setattr(bulletins, "_PAUSE_PER_READER_NS", 10**8)
    client_at(cluster, worker(cluster, "z").index, "news")
    home = worker(cluster, "z").node
    first.close() if is_read else home.client_hung_up(home._clients.find("raw", "1").number)
    cluster.run(0.001)
    placed = acknowledged_raw(cluster, "a")
    cluster.run(0.01)
    assert [each["order"] for each in successor.of_type("incoming")] == [placed.name]


def test_an_error_in_one_switchboard_closes_only_its_connection(cluster, monkeypatch, caplog):
    unlucky, other = client_at(cluster, 0, "unlucky"), client_at(cluster, 0)
    with monkeypatch.context() as planted:
        planted.setattr(answers, "joined", lambda *_: [][0])
        assert unlucky.answer_to(unlucky.line("get_links", ref=1))["code"] == "busy"
    assert how(other.answer_to(other.line("get_links", ref=1))) == "links"
    assert unlucky.closed and "IndexError" in caplog.text


def test_a_hello_that_waited_in_it_does_not_end_the_clients_later_connection(cluster):
    pause(cluster, "a", 0.5)
    cluster.run(0.01)
    given_up, live = (client_at(cluster, worker(cluster, peer).index) for peer in "az")
    cluster.run(1)
    assert given_up.closed and not live.closed
    assert how(live.answer_to(order(live, "a"))) == "acknowledged"
