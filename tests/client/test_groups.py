"""Groups and named starts through both clients, on real processes."""

import asyncio
import itertools
import pickle
import runpy
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack, ExitStack, closing, suppress
from functools import partial

import pytest

import entlink
from entlink.client.calls import groups, rounds
from entlink.client.calls.absence import Absence
from entlink.client.leg import Leg
from entlink.client.live_order import LiveOrder
from entlink.model.orders import group_of
from tests.client.test_examples import EXAMPLES, numbers, output_of, started
from tests.support.cluster import FAST, PATIENCE_S, eventually
from tests.support.defects import wrap

RECEIVERS = [("a", "bob"), ("c", "bob")]
TERMS = {"pairs": 4, "min_fidelity": 0.7, "deadline_ms": 5000, "hold_ms": 5000, "confidence": 0.5}


@pytest.fixture
def clients(cluster):
    with ExitStack() as stack:
        hub, *sensors = (
            stack.enter_context(entlink.Client(cluster.credential(*who)))
            for who in [("b", "alice"), *RECEIVERS]
        )
        for sensor in sensors:
            sensor.accept("b/alice")
        yield hub, sensors


def once_admitted(call):
    """A busy machine can refuse any order for a while."""
    give_up_at = time.monotonic() + PATIENCE_S
    while True:
        try:
            return call()
        except entlink.Refused as refusal:
            if refusal.reason != "overloaded" or time.monotonic() > give_up_at:
                raise
            time.sleep(0.2)


def assert_the_hub_holds_nothing(cluster):
    with entlink.Client(cluster.credential("b", "operator")) as operator:
        eventually(
            lambda: not any(k.held_qubits for peer in "ac" for k in operator.inspect(peer).links)
        )


def test_every_end_gets_the_sets_of_one_round(clients):
    hub, sensors = clients
    with ThreadPoolExecutor() as pool:
        receiving = [pool.submit(each.receive_group, timeout_s=PATIENCE_S) for each in sensors]
        group = once_admitted(lambda: hub.create_group(RECEIVERS, **TERMS))
    assert 0.5 <= group.chance < 1
    for block, sensor, future in zip(group.blocks, sensors, receiving, strict=True):
        there = future.result()
        assert (there.name, there.round, there.chance) == (group.name, group.round, None)
        assert there.blocks[0].ids == block.ids
        assert min(pair.fidelity_at(group.good_until_ns) for pair in block) >= 0.7 - 1e-9
        bits = hub.measure(block, phi_plus=True)
        assert None not in bits and sensor.measure(there.blocks[0]) == bits
        assert sensor.group_outcome(there).fulfilled


def test_a_sensor_that_has_stopped_waiting_fails_the_group_and_the_other_hears_so(clients):
    hub, (left, right) = clients
    with pytest.raises(entlink.NoOrder):
        left.receive_group(timeout_s=0)
    with ThreadPoolExecutor() as pool:
        ending = pool.submit(lambda: right.group_outcome(right.receive_group(timeout_s=PATIENCE_S)))
        with pytest.raises(entlink.GroupFailed, match="handover_missed"):
            once_admitted(lambda: hub.create_group(RECEIVERS, **TERMS))
    assert str(ending.result()) == "failed: unmatched"


def failed_group(hub):
    with pytest.raises(entlink.GroupFailed):
        once_admitted(lambda: hub.create_group(RECEIVERS, **TERMS))


@pytest.mark.parametrize("way", ["trusts", "asks", "releases", "provisional"])
def test_a_sensor_that_trusts_a_void_set_is_told_by_its_next_call(clients, way):
    hub, (_, sensor) = clients
    with ThreadPoolExecutor() as pool:
        ordering = pool.submit(failed_group, hub)
        group = sensor.receive_group(timeout_s=PATIENCE_S, provisional=way == "provisional")
        (sensor.release if way == "releases" else sensor.measure)(group.blocks[0])
        ordering.result()
    if way == "asks":
        assert not sensor.group_outcome(group).fulfilled
    if way == "trusts":
        with pytest.raises(entlink.GroupFailed, match=r"is void.*group_outcome"):
            sensor.receive_group(timeout_s=PATIENCE_S)
    with pytest.raises(entlink.NoOrder):
        sensor.receive_group(timeout_s=0.2)


@pytest.mark.parametrize("way", ["measures", "computes"])
def test_a_sensor_that_trusts_its_last_set_gets_no_result_of_a_void_one(clients, way):
    hub, (sensor, _) = clients
    with ThreadPoolExecutor() as pool:
        ordering = pool.submit(failed_group, hub)
        (block,) = sensor.receive_group(timeout_s=PATIENCE_S).blocks
        if way == "measures":
            bits = sensor.measure(block)
        else:
            with pytest.raises(entlink.QubitGone), sensor.program() as program:
                bits = program.measure(*map(program.move, block))
        ordering.result()
    assert bits == [None] * 4


def test_asking_for_an_outcome_lets_no_void_bit_out(clients):
    hub, (sensor, _) = clients
    with ThreadPoolExecutor() as pool:
        ordering = pool.submit(failed_group, hub)
        group = sensor.receive_group(timeout_s=PATIENCE_S)
        next(groups.group_outcome(sensor, group), None)  # Another task has begun to wait.
        assert sensor.measure(group.blocks[0]) == [None] * 4
        ordering.result()


@pytest.mark.parametrize("way", ["measures", "computes"])
@pytest.mark.parametrize("given", ["block", "pickled pairs"])
def test_another_client_of_a_sensor_gets_no_void_bit(clients, cluster, monkeypatch, way, given):
    hub, (sensor, _) = clients
    monkeypatch.setattr(Leg, "release", lambda *_: None)  # The measurement comes first.
    with ThreadPoolExecutor() as pool, entlink.Client(cluster.credential("a", "bob")) as other:
        ordering = pool.submit(failed_group, hub)
        pairs = sensor.receive_group(timeout_s=PATIENCE_S).blocks[0]
        if given == "pickled pairs":
            pairs = pickle.loads(pickle.dumps([*pairs]))
        if way == "measures":
            bits = other.measure(pairs)
        else:
            with pytest.raises(entlink.QubitGone), other.program() as program:
                bits = program.measure(*map(program.move, pairs))
        ordering.result()
    assert bits == [None] * 4


def test_another_client_of_a_sensor_gets_the_bits_of_a_round_that_counts(clients, cluster):
    hub, (sensor, _) = clients
    with ThreadPoolExecutor() as pool, entlink.Client(cluster.credential("a", "bob")) as other:
        ordering = pool.submit(once_admitted, lambda: hub.create_group(RECEIVERS[:1], **TERMS))
        bits = other.measure(sensor.receive_group(timeout_s=PATIENCE_S).blocks[0])
    assert None not in bits and bits == hub.measure(ordering.result().blocks[0], phi_plus=True)


def test_another_client_gets_no_void_bit_by_a_bare_id(clients, cluster, monkeypatch):
    hub, (sensor, _) = clients
    monkeypatch.setattr(Leg, "release", lambda *_: None)  # The measurement comes first.
    with ThreadPoolExecutor() as pool, entlink.Client(cluster.credential("a", "bob")) as other:
        for _ in range(5):  # A stall can cost the qubits before they are measured.
            ordering = pool.submit(failed_group, hub)
            ids = sensor.receive_group(timeout_s=PATIENCE_S).blocks[0].ids
            bits = other.operate([entlink.Measurement(id, entlink.Z) for id in ids])
            ordering.result()
            assert bits == [None] * 4
            with pytest.raises(entlink.GroupFailed):
                sensor.receive_group(timeout_s=PATIENCE_S)


def test_another_client_gets_the_bits_that_count_by_bare_ids(clients, cluster):
    hub, (sensor, _) = clients
    with ThreadPoolExecutor() as pool, entlink.Client(cluster.credential("a", "bob")) as other:
        ordering = pool.submit(once_admitted, lambda: hub.create_group(RECEIVERS[:1], **TERMS))
        while not sensor.group_outcome(
            group := sensor.receive_group(timeout_s=PATIENCE_S)
        ).fulfilled:
            pass
        bits = other.operate([entlink.Measurement(id, entlink.Z) for id in group.blocks[0].ids])
    assert None not in bits and len(bits) == len(ordering.result().blocks[0])


def test_a_hub_is_refused_while_a_sensor_stays_away_after_a_void_set(clients):
    hub, (sensor, _) = clients

    def answer():
        try:
            return type(hub.create_group(RECEIVERS[:1], **TERMS))
        except entlink.GroupFailed:
            return None
        except entlink.Refused as refusal:
            return refusal.reason, refusal.peer, refusal.quote.retry_after_ms

    with ThreadPoolExecutor() as pool:
        receiving = pool.submit(sensor.receive_group, timeout_s=PATIENCE_S)
        failed_group(hub)
        sensor.release(receiving.result().blocks[0])
        sensor.timeout_s = 0.1
        eventually(lambda: answer() == ("over_receiver_limit", "a", None))
        pool.submit(sensor.receive_group, timeout_s=PATIENCE_S)
        eventually(lambda: answer() is entlink.Group)


def test_a_sensor_with_a_waiting_call_is_not_taken_to_be_away(clients, monkeypatch):
    hub, (sensor, _) = clients
    waiting = groups.receive_group(sensor, provisional=True)
    sensor._act(lambda: next(waiting))  # Its task is stalled from here on.
    with ThreadPoolExecutor() as pool:
        receiving = pool.submit(sensor.receive_group, timeout_s=PATIENCE_S, provisional=True)
        failed_group(hub)
    assert not sensor.group_outcome(receiving.result()).fulfilled
    wrap(monkeypatch, Absence, "note_end", lambda call, *args: call(*args[:3], 0, args[4]))

    def is_refused():
        with pytest.raises((entlink.GroupFailed, entlink.Refused)) as raised:
            once_admitted(lambda: hub.create_group(RECEIVERS[:1], **TERMS))
        return raised.value.reason == "over_receiver_limit"

    assert not any(is_refused() for _ in range(3))
    waiting.close()
    eventually(is_refused)


@pytest.fixture
def undecided(clients, monkeypatch, request):
    """A round has counted, but its sensor does not hear of that."""
    hub, sensor = clients[0], clients[1][number := getattr(request, "param", 0)]

    def receive(original, leg, *args):
        if leg.is_requester or not leg.block:
            original(leg, *args)

    wrap(monkeypatch, Leg, "receive", receive)
    with ThreadPoolExecutor() as pool:
        receiving = pool.submit(sensor.receive_group, timeout_s=PATIENCE_S)
        group = once_admitted(lambda: hub.create_group([RECEIVERS[number]], **TERMS))
    return hub, sensor, receiving.result().blocks[0], hub.measure(group.blocks[0], phi_plus=True)


@pytest.mark.parametrize("way", ["measures", "computes"])
def test_a_sensor_gets_its_bits_with_an_error_if_no_outcome_comes(undecided, way, monkeypatch):
    _, sensor, block, hubs_bits = undecided
    monkeypatch.setattr(rounds, "after", lambda timeout_s: 0)
    with pytest.raises(entlink.RoundInDoubt) as doubt:
        if way == "measures":
            sensor.measure(block)
        else:
            with sensor.program() as program:
                bits = program.measure(*map(program.move, block))
    if way == "measures":
        assert doubt.value.results == hubs_bits
    else:
        assert len(bits) == 4 and None not in bits


def test_an_overdue_outcome_keeps_no_sensor_from_another_group(undecided):
    hub, sensor, block, _ = undecided
    sensor.timeout_s = 10 * PATIENCE_S
    with ThreadPoolExecutor() as pool, closing(sensor):
        measuring = pool.submit(sensor.measure, block)

        def is_freed():
            with suppress(entlink.GroupFailed, entlink.Refused):
                hub.create_group(RECEIVERS[:1], **TERMS)
            return measuring.done()

        eventually(is_freed)
    assert isinstance(measuring.exception(), entlink.RoundInDoubt)


@pytest.mark.parametrize("provisional", [False, True])
@pytest.mark.parametrize("undecided", [1], ids=["second in turn"], indirect=True)
def test_a_provisional_sensor_waits_for_no_turn(undecided, monkeypatch, provisional):
    """That holds once it has called again without awaiting its last round's outcome."""
    (hub, sensor, *_), asked = undecided, set()
    wrap(monkeypatch, groups, "next_chosen", lambda call, *args: asked.add(args[1]) or call(*args))
    with ThreadPoolExecutor() as pool:
        ordering = pool.submit(failed_group, hub)
        group = sensor.receive_group(timeout_s=PATIENCE_S, provisional=provisional)
        ordering.result()
    assert len(group.blocks[0]) == 4 and asked == {not provisional}


@pytest.mark.parametrize("provisional", [False, True])
def test_sensors_that_await_each_outcome_serve_two_groups_at_once(
    clients, monkeypatch, provisional
):
    (hub, sensors), first = clients, set()

    def next_chosen(original, inbox, takes_turns):
        """The two choices reach the sensors together, and in opposite orders."""
        if inbox not in first:
            if len(chosen := [leg for leg in inbox if leg.has_chosen_set]) < 2:
                return None
            for leg in sorted(chosen, key=lambda leg: group_of(leg.name), reverse=bool(first)):
                inbox.remove(leg)
                inbox.add(leg, None)
            first.add(inbox)
        return original(inbox, takes_turns)

    def sense(sensor):
        sensor.group_outcome(sensor.receive_group(timeout_s=PATIENCE_S, provisional=provisional))
        sensor.receive_group(timeout_s=1, provisional=provisional)

    wrap(monkeypatch, groups, "next_chosen", next_chosen)
    order = partial(hub.create_group, RECEIVERS, **TERMS | {"pairs": 1, "hold_ms": 1000})
    with ThreadPoolExecutor(4) as pool:
        for sensor in sensors:
            pool.submit(sense, sensor)
        assert all(pool.map(once_admitted, [order] * 2))


def test_the_asyncio_client_frees_a_group_whose_task_is_cancelled(cluster):
    async def main():
        async with AsyncExitStack() as stack:
            hub, left, right = [
                await stack.enter_async_context(entlink.AsyncClient(cluster.credential(*who)))
                for who in [("b", "alice"), *RECEIVERS]
            ]
            for sensor in left, right:
                await sensor.accept("b/alice")

            async def order():
                while True:
                    try:
                        return await hub.create_group(RECEIVERS, **TERMS)
                    except (entlink.Refused, entlink.GroupFailed):
                        await asyncio.sleep(0.2)

            task = asyncio.create_task(order())
            while not (block := await anext(leg := await left.receive_keep(), None)) or block.lost:
                pass
            task.cancel()  # The other sensor has not read its set, so the round cannot count.
            assert not (await leg.outcome()).fulfilled
            assert await left.measure(block) == [None] * 4

            group, *sets = await asyncio.gather(
                order(), left.receive_group(), right.receive_group()
            )
            assert [each.blocks[0].ids for each in sets] == [each.ids for each in group.blocks]

    asyncio.run(asyncio.wait_for(main(), 2 * PATIENCE_S))


def test_an_interrupt_between_two_verdicts_counts_the_whole_round_and_frees_it(
    cluster, clients, monkeypatch
):
    (hub, sensors), calls = clients, itertools.count()

    def count(original, leg, now):
        if next(calls) == 1:
            raise KeyboardInterrupt
        original(leg, now)

    wrap(monkeypatch, Leg, "count", count)
    with ThreadPoolExecutor() as pool:
        receiving = [pool.submit(each.receive_group, timeout_s=PATIENCE_S) for each in sensors]
        with pytest.raises(KeyboardInterrupt):
            once_admitted(lambda: hub.create_group(RECEIVERS, **TERMS | {"hold_ms": 50_000}))
    assert len({future.result().name for future in receiving}) == 1
    assert_the_hub_holds_nothing(cluster)


def test_an_interrupt_while_a_set_is_taken_frees_it(cluster, clients, monkeypatch):
    def hand_over(original, leg, now):
        block = original(leg, now)
        if leg.is_requester:
            raise KeyboardInterrupt
        return block

    wrap(monkeypatch, LiveOrder, "_hand_over", hand_over)
    with ThreadPoolExecutor() as pool, pytest.raises(KeyboardInterrupt):
        for sensor in clients[1]:
            pool.submit(sensor.receive_group, timeout_s=PATIENCE_S)
        once_admitted(lambda: clients[0].create_group(RECEIVERS, **TERMS | {"hold_ms": 50_000}))
    eventually(lambda: not clients[0].open_orders())
    monkeypatch.setattr("tests.support.cluster.PATIENCE_S", 1)
    assert_the_hub_holds_nothing(cluster)


def test_a_group_with_a_deaf_receiver_fails_and_frees_every_qubit(cluster, clients):
    hub, _ = clients
    with pytest.raises(entlink.GroupFailed, match="handover_missed") as failure:
        once_admitted(lambda: hub.create_group(RECEIVERS, **TERMS | {"hold_ms": 50_000}))
    assert failure.value.chance >= 0.5
    assert_the_hub_holds_nothing(cluster)
    eventually(lambda: not hub.open_orders())


@pytest.mark.parametrize(
    ("receiver", "reason"), [(("c", "alice"), "not_accepting"), (("x", "bob"), "no_such_link")]
)
def test_a_refusal_names_the_link(clients, receiver, reason):
    with pytest.raises(entlink.Refused, match=f"{reason} on the link to {receiver[0]}"):
        once_admitted(lambda: clients[0].create_group([RECEIVERS[0], receiver], **TERMS))


def test_mistakes_are_named(clients):
    hub, (sensor, _) = clients
    for receivers in [], ["ab"], [("a",)], None, [("a", "bob")] * 2, [("a", 7)]:
        with pytest.raises(entlink.InvalidRequest):
            hub.create_group(receivers, **TERMS)
    for name, value in ("pairs", 0), ("deadline_ms", "soon"), ("use_within_ms", 6000):
        with pytest.raises(entlink.InvalidRequest, match=name):
            hub.create_group(RECEIVERS, **TERMS | {name: value})
    with pytest.raises(entlink.InvalidRequest, match="start_ns"):
        hub.create_keep("a", "bob", together=True, start_ns=1.5, **TERMS)
    with pytest.raises(entlink.InvalidRequest, match=r"`start_ns` is \d+ d .* `entlink.now_ns`"):
        hub.create_standing("a", "bob", pairs=1, min_fidelity=0.9, period_ms=50, periods=5,
                            start_ns=time.time_ns())  # fmt: skip
    with pytest.raises(entlink.InvalidRequest, match="call `accept` first"):
        hub.receive_group()
    with pytest.raises(entlink.NoOrder):
        sensor.receive_group(timeout_s=0.01)


def test_a_fresh_set_is_made_after_the_start_that_it_names(clients):
    hub, _ = clients

    def order():
        start_ns = entlink.now_ns() + 700_000_000
        terms = TERMS | {"together": True, "fresh": True, "start_ns": start_ns}
        return start_ns, hub.create_keep("a", "bob", **terms)

    start_ns, placed = once_admitted(order)
    assert placed.terms.fresh and 0 < placed.terms.start_ms <= 700
    assert next(placed).at_ns > start_ns - 100_000_000


def test_a_set_that_names_its_start_can_be_repeated_by_its_id(cluster, clients):
    ids, terms = map(str, itertools.count(entlink.now_ns())), TERMS | {"together": True}

    def order(client, id, **changes):
        start_ns = entlink.now_ns() + 700_000_000 * (client is clients[0])
        return client.create_keep("a", "bob", id=id, start_ns=start_ns, **terms | changes)

    placed = once_admitted(lambda: order(clients[0], next(ids)))
    placed.cancel()
    assert placed.outcome().reason == "cancelled"
    id = placed.name.rpartition("/")[2]
    with entlink.Client(cluster.credential("b", "alice")) as later:
        eventually(lambda: later.look_up(id).state == "failed")
        assert order(later, id).outcome().reason == "cancelled"
        with pytest.raises(entlink.Refused, match="id_in_use"):
            order(later, id, pairs=1)


def test_a_standing_order_with_a_named_start_can_be_repeated(cluster):
    terms = {"pairs": 1, "min_fidelity": 0.8, "period_ms": 333.3, "periods": 300, "confidence": 0.5}
    ids, call = (f"standing-{number}" for number in itertools.count()), {}

    def place():
        call.update(terms, id=next(ids), start_ns=entlink.now_ns() + 900_000_000)
        return first.create_standing("b", "bob", **call)

    with entlink.Client(cluster.credential("b", "bob")) as bob:
        bob.accept("*/alice")
        first = entlink.Client(cluster.credential("a", "alice")).connect()
        once_admitted(place)
        first.close(detach=True)
        with entlink.Client(cluster.credential("a", "alice")) as later:
            with pytest.raises(entlink.Refused, match="id_in_use"):
                later.create_standing("b", "bob", **call | {"periods": 299})
            assert later.create_standing("b", "bob", **call).resumed


def test_the_example_claims_nothing_from_a_few_states():
    estimate = runpy.run_path(EXAMPLES / "ghz.py")["estimate"]
    fidelity, error = estimate({stabiliser: [1] for stabiliser in range(7)})
    assert fidelity - error < 0.88


def test_the_example_makes_ghz_states(make_cluster):
    cluster = make_cluster({(sensor, "hub"): FAST for sensor in "abc"})
    credentials = [cluster.credential(node, "alice") for node in ("hub", *"abc")]
    with started(sys.executable, EXAMPLES / "ghz.py", *credentials, "--states", 400) as process:
        (fidelity,) = numbers("fidelity = #", output_of(process))
    assert fidelity > 0.83  # Three pairs of 0.98 give 0.94, and one wrong sign gives 0.71.
