"""How a grant ends when it does not complete. See journal/grant-holes.md."""

import pytest
from msgspec.structs import replace

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.lab.virtual.process import Step
from entlink.lab.virtual.timing import Span, Timing
from entlink.model.limits import COUNT_PATIENCE_NS
from entlink.model.orders import Terms
from entlink.model.time import MS, SECOND
from entlink.station import station
from tests.support.disks import ENDS, acknowledged, copy_disks, restart, states
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import audited, delivered, key, link, occupied, recorded, run_to_end

PATIENT = Terms("keep", 4, 0.9, 20_000, together=True, hold_ms=5)
VICTIMS = pytest.mark.parametrize("victim", "ab")


@pytest.fixture
def cluster():
    return Cluster([link()])


def armed_in_the_dark(cluster, requester, receiver, for_s):
    """An order that has had no pair, and can have none for so long."""
    order = acknowledged(cluster, requester, receiver, PATIENT)
    cluster.inject("dark", "a:b", for_s=for_s)
    cluster.run(0.01)
    return order


@ENDS
@pytest.mark.parametrize("action", ["kill", "power_cut", "wipe", "rekey", "recalibrate"])
@VICTIMS
def test_an_order_that_has_lost_nothing_gets_a_new_grant(
    cluster, requester, receiver, action, victim
):
    order = armed_in_the_dark(cluster, requester, receiver, for_s=0.5)
    cluster.inject(action, victim, for_s=0.1)
    assert run_to_end(cluster, order) == ["fulfilled"]
    assert recorded(cluster, records.Lost) == []
    audited(cluster)


@ENDS
def test_so_does_one_whose_station_restarts(cluster, requester, receiver):
    order = armed_in_the_dark(cluster, requester, receiver, for_s=0.5)
    cluster.inject("kill_station", "a:b", for_s=0.1)
    assert run_to_end(cluster, order) == ["fulfilled"]
    audited(cluster)


@ENDS
def test_pairs_that_are_bound_while_the_holders_node_is_down_are_lost_beyond_doubt(
    cluster, requester, receiver
):
    order = acknowledged(cluster, requester, receiver, PATIENT)
    cluster.inject("kill", requester, for_s=0.5)
    assert run_to_end(cluster, order) == ["failed: handover_missed"]
    (lost,) = recorded(cluster, records.Lost)
    assert (lost.node, len(lost.seqs), lost.in_doubt) == (requester, 4, False)
    audited(cluster)


def test_a_grant_that_a_running_end_met_only_in_a_catch_up_is_not_in_doubt(cluster):
    cluster.inject("cut", "a>b", for_s=0.05)
    cluster.inject("kill", "a", for_s=0.1, step=Step.SYNCED)
    order = cluster.app("a").order("b", PATIENT)
    assert run_to_end(cluster, order) == ["fulfilled"]
    assert recorded(cluster, records.Lost) == []
    audited(cluster)


@ENDS
def test_a_power_cut_of_both_ends_and_the_station_puts_the_grant_in_doubt(
    cluster, requester, receiver
):
    order = armed_in_the_dark(cluster, requester, receiver, for_s=0.5)
    cluster.inject("power_cut", "*", for_s=0.3)
    cluster.inject("power_cut_station", "a:b", for_s=0.3)
    assert run_to_end(cluster, order, within_s=2) == ["failed: handover_missed"]
    cluster.run(1)
    here, there = recorded(cluster, records.Lost)
    assert here.in_doubt and there.in_doubt and len(here.seqs) == 4
    assert (here.prefix, here.seqs, here.bells) == (there.prefix, there.seqs, there.bells)


@ENDS
@VICTIMS
def test_a_restarted_end_does_not_wait_for_ever_for_a_dead_station(
    cluster, requester, receiver, victim
):
    order = armed_in_the_dark(cluster, requester, receiver, for_s=0.5)
    cluster.inject("kill_station", "a:b", for_s=1000)
    cluster.inject("kill", victim, for_s=0.1)
    cluster.run((PATIENT.deadline_ns + COUNT_PATIENCE_NS) / SECOND)
    assert [told.state for told in recorded(cluster, records.Outcome, order=order)] == [
        "failed"
    ] * 2
    assert order.outcome.at_ns <= order.submitted_ns + PATIENT.deadline_ns


@ENDS
@VICTIMS
def test_an_order_outlasts_a_restart_beside_a_silent_station(cluster, requester, receiver, victim):
    order = armed_in_the_dark(cluster, requester, receiver, for_s=0.5)
    cluster.inject("pause_station", "a:b", for_s=10)
    cluster.inject("kill", victim, for_s=0.1)
    assert run_to_end(cluster, order, within_s=12) == ["fulfilled"]
    assert recorded(cluster, records.Lost) == []
    audited(cluster)


@ENDS
@VICTIMS
@pytest.mark.parametrize("is_armed", [True, False])
def test_an_order_outlasts_a_restart_beside_a_recalibration(
    cluster, requester, receiver, victim, is_armed
):
    if not is_armed:
        cluster.inject("pause_station", "a:b", for_s=0.05)
    order = armed_in_the_dark(cluster, requester, receiver, for_s=0.5)
    cluster.inject("kill", victim, for_s=0.1)
    for values in link(decay_ms=800), link():
        cluster.recalibrate(values, ["a:b"])
    assert run_to_end(cluster, order, within_s=12) == ["fulfilled"]
    assert recorded(cluster, records.Lost) == []
    audited(cluster)


@VICTIMS
def test_pairs_that_were_bound_before_a_recalibration_are_reported_at_both_ends(cluster, victim):
    order = armed_in_the_dark(cluster, "a", "b", for_s=0.02)
    cluster.inject("kill", victim, for_s=0.5)
    cluster.run_until(lambda: any(cluster.stations["a:b"].occupied()))
    cluster.inject("kill", "ab".replace(victim, ""), for_s=0.1)
    for values in link(decay_ms=800), link():
        cluster.recalibrate(values, ["a:b"])
    assert run_to_end(cluster, order) == ["failed: handover_missed"]
    audited(cluster)


@ENDS
@VICTIMS
def test_a_cancel_ends_the_wait_for_a_dead_station(cluster, requester, receiver, victim):
    order = armed_in_the_dark(cluster, requester, receiver, for_s=0.5)
    cluster.inject("kill_station", "a:b", for_s=1000)
    cluster.inject("kill", victim, for_s=0.1)
    cluster.run(3)
    cluster.app(requester).cancel(order)
    cluster.run(COUNT_PATIENCE_NS / SECOND + 0.5)
    outcomes = recorded(cluster, records.Outcome, order=order)
    assert [(told.state, told.reason) for told in outcomes] == [("failed", "cancelled")] * 2


@pytest.mark.xfail(
    reason="its receiver's outcome cannot wait for the station", raises=AssertionError, strict=True
)
def test_a_station_that_is_silent_past_the_deadline_puts_no_pair_in_doubt(cluster):
    armed_in_the_dark(cluster, "a", "b", for_s=0.5)
    cluster.inject("pause_station", "a:b", for_s=25)
    cluster.inject("kill", "a", for_s=0.1)
    cluster.run(30)
    assert not any(lost.in_doubt for lost in recorded(cluster, records.Lost))


@ENDS
def test_a_client_cannot_claim_pairs_of_a_grant_that_its_restarted_node_has_yet_to_count(
    cluster, requester, receiver
):
    cluster.app(receiver).kill()
    liar = RawClient(cluster, receiver, "app")
    liar.answer_to(liar.line("accept", ref=1, senders=["*"]))
    order = armed_in_the_dark(cluster, requester, receiver, for_s=5)
    cluster.inject("kill", receiver, for_s=0.1)
    cluster.run_until(lambda: cluster.nodes[receiver].alive)
    RawClient(cluster, receiver, "app").send("resume", order=order.name, peer=requester, through=4)
    assert run_to_end(cluster, order, within_s=1) == ["failed: cancelled"]
    assert recorded(cluster, records.Lost) == []


@ENDS
def test_a_holder_that_has_yet_to_take_its_pairs_when_both_disks_go_back_is_believed(
    requester, receiver
):
    """It has heard `complete`, and takes its pair in the last moment."""
    cluster = Cluster([link(decay_ms=60_000)], timing=Timing(timer_lateness=Span(0, 0)))
    cluster.app(requester).habits = Habits(brink=1)
    order = acknowledged(cluster, requester, receiver, PATIENT)
    disks = copy_disks(cluster)
    cluster.run_until(lambda: delivered(cluster, receiver))
    cluster.run(0.002)
    for node in "ab":
        cluster.nodes[node].kill()
        cluster.nodes[node].disk.restore(disks[node])
        cluster.nodes[node].revive()
    cluster.inject("pause_app", receiver, for_s=1)
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.run(3)
    assert states(cluster, order) == {"fulfilled"}


@ENDS
def test_a_grant_that_two_old_disks_close_anew_does_not_add_to_a_later_ones_pairs(
    cluster, requester, receiver
):
    order = acknowledged(cluster, requester, receiver, Terms("keep", 200, 0.9, 20_000, hold_ms=1))
    cluster.inject("dark", "a:b", for_s=0.1)
    with_first_grant = copy_disks(cluster)
    cluster.inject("rekey", "a", for_s=0)
    cluster.run_until(lambda: delivered(cluster, "a") and delivered(cluster, "b"))
    cluster.inject("kill_station", "a:b", for_s=0.1)
    restart(cluster, with_first_grant)
    assert run_to_end(cluster, order) == ["failed: history_lost"]
    cluster.run(10)
    assert recorded(cluster, records.Lost) == []


@ENDS
@pytest.mark.parametrize("late", "ab")
def test_a_lost_pair_does_not_keep_its_qubit_for_its_hold(cluster, requester, receiver, late):
    order = acknowledged(cluster, requester, receiver, replace(PATIENT, hold_ms=60_000))
    cluster.inject("pause_app", late, for_s=0.3)
    cluster.run(0.31)
    assert run_to_end(cluster, order) == ["failed: handover_missed"]
    assert occupied(cluster) == ((0, 4) if late == "a" else (4, 0))


@ENDS
def test_a_closing_client_frees_the_qubits_that_it_still_holds(cluster, requester, receiver):
    order = cluster.app(requester).order(receiver, replace(PATIENT, hold_ms=60_000))
    assert run_to_end(cluster, order) == ["fulfilled"]
    assert occupied(cluster) == (4, 4)
    for app in map(cluster.app, "ab"):
        app.post(lambda app=app: app.session.close(app.now()))
    cluster.run(0.01)
    assert occupied(cluster) == (0, 0)


@ENDS
def test_a_take_over_that_acknowledges_the_last_pair_is_not_sealed_out(
    cluster, requester, receiver
):
    first = RawClient(cluster, requester, "app", "first")
    asked = {"peer": receiver, "receiver": "app", "terms": terms(), "submitted": cluster.loop.now}
    first.send("order", id="1", **asked)
    cluster.run_until(lambda: first.of_type("measured_pairs"))
    first.close()
    cluster.run(0.1)
    heir = RawClient(cluster, requester, "app", "heir")
    cursor = {"order": f"{requester}/app/1", "peer": receiver, "through": 10}
    assert heir.answer_to(heir.line("resume", take_over=True, **cursor))["holding"]
    cluster.run_until(lambda: heir.of_type("complete"), within_s=1)


def test_a_key_order_that_outlives_an_epoch_soon_gets_pairs_again(cluster):
    order = acknowledged(cluster, "a", "b", key(100_000, deadline_ms=3_600_000))
    cluster.run(3)
    cluster.inject("rekey", "b", for_s=0)
    cluster.run(0.6)
    assert delivered(cluster, "a", order)


ONE_QUBIT = link(qubits=1, success_prob=1e-2, decay_ms=1e9)
HURRIED = Terms("keep", 1, 0.9, 30)


@VICTIMS
def test_a_new_epoch_does_not_wait_for_a_warm_memorys_halves_to_time_out(victim):
    cluster = Cluster([ONE_QUBIT])
    assert run_to_end(cluster, cluster.app("a").order("b", HURRIED)) == ["fulfilled"]
    cluster.run(0.1)
    cluster.inject("rekey", victim, for_s=0)
    cluster.run(0.01)
    assert run_to_end(cluster, cluster.app("a").order("b", HURRIED)) == ["fulfilled"]
    audited(cluster)


@ENDS
@pytest.mark.parametrize("slow", ["a", "b", "ab"])
def test_a_herald_that_crosses_a_cancel_does_not_keep_its_qubit(requester, receiver, slow):
    cluster = Cluster([ONE_QUBIT])
    order = acknowledged(cluster, requester, receiver, HURRIED)
    send = cluster.network.send

    def with_late_heralds(node, datagrams):
        late = [d for d in datagrams if not node and d[0].classical and d[0].nodes[0] in slow]
        send(node, [datagram for datagram in datagrams if datagram not in late])
        cluster.loop.call_in(2 * MS, send, node, late)

    cluster.network.send = with_late_heralds
    cluster.run_until(lambda: any(isinstance(truth, records.Born) for truth in cluster.truth))
    cluster.app(requester).cancel(order)
    cluster.run(0.01)
    assert str(order.outcome) == "failed: cancelled"
    assert not any(delivered(cluster, node) for node in slow)
    assert occupied(cluster) == (0, 0)
    cluster.network.send = send
    assert run_to_end(cluster, cluster.app("a").order("b", HURRIED)) == ["fulfilled"]
    audited(cluster)


@VICTIMS
@pytest.mark.parametrize("asked", [PATIENT, key(5, 20_000)], ids=["stored", "measured"])
def test_an_epoch_waits_until_the_station_has_each_ends_session_too(cluster, victim, asked):
    """The handshake's last knock is lost, so for a while only the node has the new session."""
    (end,) = (each.end for each in cluster.nodes[victim].node._links)
    station, send = end.hardware.station, cluster.network.send
    order = acknowledged(cluster, "a", "b", asked)
    cluster.inject("dark", "a:b", for_s=0.02)

    def deafened(node, datagrams):
        is_lost = station.session == 2 and cluster.now_s < 0.3
        send(node, [each for each in datagrams if not (is_lost and each[0] == station.route)])

    cluster.network.send = deafened
    cluster.inject("rekey", victim, for_s=0)
    assert run_to_end(cluster, order, within_s=2) == ["fulfilled"]
    audited(cluster)


@VICTIMS
def test_an_end_whose_readings_of_the_links_clock_contradict_each_other_serves_again(
    cluster, victim
):
    (end,) = (each.end for each in cluster.nodes[victim].node._links)
    now = cluster.loop.now
    end.clock.sent_at(end.clock.at_most(now) + MS, now)
    assert not end.clock.known
    cluster.inject("kill", "ab".replace(victim, ""), for_s=0.1)
    cluster.run(0.3)
    assert run_to_end(cluster, cluster.app("a").order("b", PATIENT)) == ["fulfilled"]


def test_a_follower_forgets_a_handshake_that_a_paused_station_drew_out():
    cluster = Cluster([link(decay_ms=100)])
    cluster.inject("pause_station", "a:b", for_s=2)
    cluster.inject("kill", "b", for_s=0.1)
    cluster.run(3)
    assert run_to_end(cluster, cluster.app("a").order("b", PATIENT)) == ["fulfilled"]


@pytest.mark.parametrize("hold_ms", [0, 2, 5, 15, 100, 1000])
@pytest.mark.parametrize("pairs", [1, 4])
def test_a_qubit_s_timer_covers_its_hold_before_its_pair_is_sent(cluster, hold_ms, pairs):
    """Or a node that stalled just then could hand over a half that times out."""
    ((end,), midpoint), spare = (
        (cluster.nodes["a"].node.links, cluster.stations["a:b"].midpoint),
        [],
    )
    heralded = end.end.applications.heralded

    def compare(order, hold, now):
        resets = [midpoint._memory.timers[0][half] for half in hold.halves.values()]
        spare.append(midpoint._clock.host_time(min(resets)) - hold.limit - hold_ms * 10**6)
        heralded(order, hold, now)

    end.end.applications.heralded = compare
    for _ in range(3):
        order = cluster.app("a").order("b", Terms("keep", pairs, 0.9, 5000, True, hold_ms))
        assert run_to_end(cluster, order) == ["fulfilled"]
        cluster.run(hold_ms / 1000)
    assert len(spare) == 3 and min(spare) >= 0


@ENDS
def test_an_order_that_comes_by_catching_up_is_not_served_before_its_holder_is_back(
    requester, receiver
):
    """Two old disks have brought back an order that was fulfilled."""
    cluster = Cluster([link(success_prob=0.1)])
    order = acknowledged(cluster, requester, receiver, key(20))
    disks = copy_disks(cluster)
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.run(5)
    cluster.inject("kill_app", "*", for_s=0.01)  # Their successors have never heard of it.
    cluster.run(1)
    cluster.inject("cut", "a>b", for_s=1)  # until the receiver is back
    cluster.inject("disk_slow", "a", for_s=2, value=5)  # so the follower is the last to speak
    restart(cluster, {"a": None, "b": disks["b"]})
    cluster.run(5)
    assert len(delivered(cluster, receiver)) == 20


def test_a_station_cannot_count_a_grant_that_it_has_forgotten(monkeypatch):
    monkeypatch.setattr(station, "REMEMBERED_GRANTS", 2)
    cluster = Cluster([link()], ("app", "other"))
    order = acknowledged(cluster, "a", "b", PATIENT)
    cluster.inject("pause_app", "a/app", for_s=5)
    cluster.inject("disconnect", "a/app", for_s=5)
    disks = copy_disks(cluster)
    for _ in range(3):
        run_to_end(cluster, cluster.app("b", "other").order("a", PATIENT))
    assert delivered(cluster, "b", order)
    restart(cluster, disks)
    cluster.run(6)
    assert [lost.in_doubt for lost in recorded(cluster, records.Lost, "a", order)] == [True]
