"""A delivered half is its holder's for the whole hold, and each operation on it is done once."""

import math

import pytest

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.lab.virtual.timing import Span, Timing
from entlink.link.hardware.operations import MAX_WAITING
from entlink.link.hardware.repeats import REMEMBERED
from entlink.model.names import pair_id
from entlink.model.orders import Terms
from entlink.model.physics import Z
from entlink.model.time import NEVER
from entlink.wire import client_messages as wire
from entlink.wire.station_messages import Dropped
from tests.support.raw_client import RawClient
from tests.support.virtual import audited, flood, link, occupied, recorded, run_to_end

EITHER_END = pytest.mark.parametrize("node", "ab")
PERFECT = link(fidelity=1.0, decay_ms=1e9)
NOTHING = {"type": "measure", "pair": "a:b/none", "basis": {}}


def handed_over(cluster, node):
    stored = recorded(cluster, records.Stored, node)
    return [pair_id(each.prefix, seq) for each in stored for seq in each.seqs]


def hold_set(cluster, pairs, hold_ms=30_000):
    terms = Terms("keep", pairs, 0.9, 1000, together=True, hold_ms=hold_ms)
    assert run_to_end(cluster, cluster.app("a").order("b", terms)) == ["fulfilled"]
    return handed_over(cluster, "a")[-pairs:]


def measure(cluster, node, pairs):
    actions = [wire.Measurement(pair, Z) for pair in pairs]
    return cluster.app(node).ask(wire.Operate, actions=actions).results if pairs else []


def flips(pairs):
    return [{"type": "rotate", "pair": pair, "axis": "x", "angle": math.pi} for pair in pairs]


def flipped(cluster, pairs):
    """Of a perfect link's last set."""
    bells = recorded(cluster, records.Stored, "a")[-1].bells
    bits = zip(measure(cluster, "a", pairs), measure(cluster, "b", pairs), bells, strict=True)
    return [a ^ b ^ bell >> 1 for a, b, bell in bits]


def operate(client, ref, actions, **more):
    return client.answer_to(client.line("operate", ref=ref, actions=actions, **more))


@EITHER_END
def test_a_half_that_the_device_was_not_told_to_keep_is_not_handed_over(node):
    cluster = Cluster([link(emitters=2)])
    order = cluster.app("a").order("b", Terms("keep", 8, 0.9, 3000, hold_ms=2000))
    cluster.run_until(lambda: handed_over(cluster, "a") and handed_over(cluster, "b"))
    cluster.inject("device_loss", node, for_s=0.5, value=1)
    cluster.run(0.6)
    assert None not in measure(cluster, node, handed_over(cluster, node))
    assert run_to_end(cluster, order) == ["failed: handover_missed"]
    audited(cluster)


@EITHER_END
@pytest.mark.parametrize("hold_ms", [0, 5, 10])
def test_a_short_hold_is_safe_with_no_word_from_the_device(node, hold_ms):
    """A set that is too old for its hold still needs the device, so some runs hand none over."""
    handed_over_more = []
    for seed in range(8):
        cluster = Cluster([link(decay_ms=260)], seed=seed, timing=Timing(timer_lateness=Span(0, 0)))
        for app in cluster.applications.values():
            app.habits = Habits(brink=1, hoard=1)
        cluster.app("a").order("b", Terms.standing(4, 0.9, 100, 30, hold_ms=hold_ms))
        cluster.run_until(lambda run=cluster: handed_over(run, "a") and handed_over(run, "b"))
        before = handed_over(cluster, node)
        cluster.inject("device_loss", node, for_s=1, value=1)
        cluster.run(1)
        handed_over_more.append(handed_over(cluster, node) != before)
        audited(cluster)
    assert sum(handed_over_more) >= 4 if hold_ms else all(handed_over_more)


@EITHER_END
@pytest.mark.parametrize("pairs", [1, 3])
def test_a_set_timer_covers_brief_pairs_with_no_word_to_the_device(node, pairs):
    """The pairs last for 8 ms, are taken at the last moment, and are held for 5 ms."""
    timing = Timing(timer_lateness=Span(0, 0), local_devices=True)
    cluster = Cluster([link(decay_ms=70, success_prob=3e-4)], timing=timing)
    terms = Terms("keep", pairs, 0.9, 500, together=True, hold_ms=5, confidence=0)
    cluster.app(node).habits = Habits(brink=1, hoard=1)
    for count in range(1, 4):
        order = cluster.app("a").order("b", terms)
        cluster.run_until(lambda order=order: order.chance)  # Both devices now have the rule.
        cluster.inject("device_loss", node, for_s=0.5, value=1)
        cluster.run(5)
        assert len(handed_over(cluster, node)) == count * pairs
    audited(cluster)


@EITHER_END
def test_a_drop_of_the_warm_memory_spares_halves_that_needed_no_keep(node):
    cluster = Cluster([link(decay_ms=1000)])
    cluster.app(node).habits = Habits(hoard=1)
    pairs = hold_set(cluster, 1, hold_ms=10)
    cluster.stations["a:b"].midpoint._station.channels["ab".index(node)].send(Dropped(NEVER))
    assert all(occupied(cluster))  # Asking wakes the station, which then sends that.
    cluster.run(0.003)
    assert None not in measure(cluster, node, pairs)


@pytest.mark.parametrize("after_us", range(0, 400, 100))
def test_a_keep_that_gets_no_answer_costs_no_later_pair(after_us):
    cluster = Cluster([link(decay_ms=1e5)])
    terms = Terms("keep", 1, 0.9, 1000, hold_ms=100)
    cluster.app("a").order("b", terms)
    cluster.run_until(lambda: any(occupied(cluster)))
    cluster.run(after_us / 1e6)
    cluster.inject("kill_station", "a:b", for_s=0.01)
    outcomes = flood(cluster, terms, per_s=20, seconds=2)
    assert set(outcomes[10:]) == {"fulfilled"}
    audited(cluster)


@pytest.mark.parametrize("after_us", range(0, 400, 50))
def test_a_station_that_dies_after_a_herald_takes_no_delivered_half(after_us):
    cluster = Cluster([link(emitters=1)])
    cluster.app("a").order("b", Terms("keep", 1, 0.9, 3000, hold_ms=5000))
    cluster.run_until(lambda: any(occupied(cluster)))
    cluster.run(after_us / 1e6)
    cluster.inject("kill_station", "a:b", for_s=0.5)
    cluster.run(1.5)
    for node in "ab":
        assert None not in measure(cluster, node, handed_over(cluster, node))


def test_a_timed_measurement_goes_before_the_reclaim_in_a_node_that_is_late():
    cluster = Cluster([link()])
    cluster.app("a").habits = Habits(hoard=1)
    (pair,) = hold_set(cluster, 1, hold_ms=100)
    cluster.at(cluster.now_s + 0.07, cluster.nodes["a"].pause)
    cluster.at(cluster.now_s + 0.2, cluster.nodes["a"].resume)
    actions = [{"type": "measure", "pair": pair, "basis": {}}]
    answer = operate(RawClient(cluster, "a", "app"), 1, actions, after_ms=90)
    assert answer["results"] in ([0], [1])


@pytest.mark.parametrize(("restarted", "survivor"), ["ab", "ba"])
def test_a_restarted_node_s_peer_drops_the_orphans(restarted, survivor):
    cluster = Cluster([link(qubits=4)])
    pairs = hold_set(cluster, 3)
    cluster.inject("kill", restarted, for_s=0)
    cluster.run(1)
    assert occupied(cluster) == (0, 0)
    assert measure(cluster, survivor, pairs) == [None] * 3
    hold_set(cluster, 3, hold_ms=5)


@EITHER_END
def test_an_orphan_is_not_reset_while_its_pair_can_still_be_delivered(node):
    cluster = Cluster([link(decay_ms=60_000)])
    cluster.app("a").order("b", Terms("keep", 1, 0.9, 3000, hold_ms=5000))
    cluster.run_until(lambda: any(occupied(cluster)))
    cluster.inject("pause_app", node, for_s=0.15)
    cluster.run(0.005)
    cluster.inject("kill", node, for_s=0)
    cluster.run(1)
    assert handed_over(cluster, node)
    audited(cluster)


def test_a_new_session_alone_orphans_nothing():
    cluster = Cluster([link()])
    pairs = hold_set(cluster, 3)
    cluster.inject("rekey", "b", for_s=0)
    cluster.run(1)
    assert None not in measure(cluster, "a", pairs) + measure(cluster, "b", pairs)


@pytest.mark.parametrize("holds_a_qubit", [False, True])
def test_another_application_cannot_make_an_operation_be_done_twice(holds_a_qubit):
    cluster = Cluster([PERFECT], ("app", "other"))
    noise = [NOTHING]
    if holds_a_qubit:
        run_to_end(
            cluster,
            cluster.app("a", "other").order("b", Terms("keep", 1, 0.9, 1000, hold_ms=30_000)),
        )
        noise = flips(handed_over(cluster, "a"))
    pairs = hold_set(cluster, 4)
    client, other = RawClient(cluster, "a", "app"), RawClient(cluster, "a", "other")
    operate(client, 1, flips(pairs))
    for ref in range(REMEMBERED + 10):
        operate(other, ref, noise)
    assert operate(client, 1, flips(pairs))["results"] == [0] * 4
    assert flipped(cluster, pairs) == [1] * 4


def test_a_removal_that_is_undone_does_not_make_an_operation_be_done_twice():
    cluster = Cluster([PERFECT])
    pairs, client = hold_set(cluster, 4), RawClient(cluster, "a", "app")
    operate(client, 1, flips(pairs))
    cluster.inject("unlink", "a>b", for_s=0.1)
    cluster.run(1)
    assert operate(client, 1, flips(pairs))["results"] == [0] * 4
    assert flipped(cluster, pairs) == [1] * 4


def test_an_operation_that_is_too_old_to_remember_finds_its_qubits_gone():
    cluster = Cluster([PERFECT])
    first, second = hold_set(cluster, 1), hold_set(cluster, 1)
    client = RawClient(cluster, "a", "app")
    operate(client, 0, flips(first))
    for ref in range(1, REMEMBERED + 11):
        assert operate(client, ref, flips(second))["results"] == [0]
    assert operate(client, 0, flips(first))["results"] == [None]
    assert measure(cluster, "a", first) == [None]
    assert flipped(cluster, second) == [0]


def test_another_application_cannot_take_the_places_for_operations():
    cluster = Cluster([PERFECT], ("app", "other"))
    run_to_end(
        cluster, cluster.app("a", "other").order("b", Terms("keep", 1, 0.9, 1000, hold_ms=30_000))
    )
    noise, pairs = flips(handed_over(cluster, "a")), hold_set(cluster, 2)
    client, other = RawClient(cluster, "a", "app"), RawClient(cluster, "a", "other")
    cluster.inject("pause_station", "a:b", for_s=0.05)
    for ref in range(2 * MAX_WAITING):
        other.send("operate", ref=ref, actions=noise)
    cluster.run(0.01)
    assert len(other.of_type("error")) == MAX_WAITING
    client.send("operate", ref=1, actions=[{"type": "measure", "pair": pairs[0], "basis": {}}])
    client.send("release", pairs=pairs)
    cluster.run(0.1)
    assert [each["results"] for each in client.of_type("results")] in ([[0]], [[1]])
    assert occupied(cluster)[0] == 1


def test_operations_keep_their_order_across_a_new_session():
    for gap_us in range(0, 1500, 100):
        cluster = Cluster([PERFECT])
        pairs = hold_set(cluster, 4)
        client = RawClient(cluster, "a", "app")
        cluster.inject("kill_station", "a:b", for_s=0.1)
        client.send("operate", ref=1, actions=flips(pairs))
        cluster.run_until(lambda c=cluster: c.stations["a:b"].alive)
        cluster.run(gap_us / 1e6)
        assert flipped(cluster, pairs) == [1] * 4


def test_the_lead_hears_of_a_release_that_was_lost_with_a_session():
    cluster = Cluster([link(qubits=4)])
    cluster.app("a").habits = cluster.app("b").habits = Habits(hoard=1)
    pairs = hold_set(cluster, 3)
    measure(cluster, "a", pairs)
    cluster.inject("loss", "b>a", for_s=0.2, value=1)
    measure(cluster, "b", pairs)
    cluster.inject("rekey", "b", for_s=0)
    cluster.run(2)
    hold_set(cluster, 3, hold_ms=5)
