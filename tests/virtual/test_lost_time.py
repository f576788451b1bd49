"""Deadlines across a jump of the link's clock, and holders that only seem lost."""

import pytest
from msgspec.structs import replace

from entlink.client.stream import Cursor
from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.lab.virtual.timing import Timing
from entlink.model.time import MS, SECOND
from entlink.wire import client_messages as wire
from tests.support.disks import acknowledged
from tests.support.virtual import ONE_PAIR, audited, key, link, recorded, run_to_end

ENDS = pytest.mark.parametrize(("requester", "receiver"), ["ab", "ba"])
HOUR_MS = 3_600_000


def look_up(cluster, node, order):
    return cluster.app(node).ask(wire.LookUp, order=order.name)


def reboot_everything(cluster, wall_clock_error_ms, for_s=0.5):
    cluster.inject("power_cut_station", "a:b", for_s=for_s, value=wall_clock_error_ms)
    for node in "ab":
        cluster.inject("power_cut", node, for_s=for_s)


def assert_remaining(cluster, node, order, short_by_ms=200):
    """What the node says is true, and short by no more than the margin and the drift."""
    said_ns = look_up(cluster, node, order).remaining_ms * MS
    (submitted,) = recorded(cluster, records.Submitted, order=order)
    assert 0 <= submitted.deadline_at - cluster.loop.now - said_ns + MS < short_by_ms * MS


@ENDS
@pytest.mark.parametrize("error_ms", [HOUR_MS, 50_000, -HOUR_MS])
def test_a_holder_restates_a_deadline_that_no_node_knows(requester, receiver, error_ms):
    cluster = Cluster([link()])
    order = cluster.app(requester).order(receiver, key(4000))
    cluster.run(0.5)
    reboot_everything(cluster, error_ms, for_s=5)
    cluster.run(7)
    for node in "ab":
        assert_remaining(cluster, node, order)
    assert run_to_end(cluster, order) == ["fulfilled"]
    audited(cluster)


@ENDS
@pytest.mark.parametrize("also_rebooted", ["", "a", "b", "ab"])
def test_many_reboots_do_not_wear_a_deadline_away(requester, receiver, also_rebooted):
    cluster = Cluster([link(success_prob=1e-5)], timing=Timing(max_drift_ppm=200))
    order = cluster.app(requester).order(receiver, key(10_000, deadline_ms=HOUR_MS))
    for count in range(20):
        cluster.run(1)
        cluster.inject("power_cut_station", "a:b", for_s=0.1, value=(-1) ** count * HOUR_MS)
        for node in also_rebooted:
            cluster.inject("power_cut", node, for_s=0.1)
    cluster.run(1)
    for node in "ab":
        assert_remaining(cluster, node, order, short_by_ms=0.002 * HOUR_MS)


@ENDS
def test_the_lead_waits_for_a_paused_holder_to_restate_its_deadline(requester, receiver):
    cluster = Cluster([link()])
    order = cluster.app(requester).order(receiver, key(1000))
    cluster.run(0.5)
    cluster.inject("pause_app", requester, for_s=40)
    reboot_everything(cluster, HOUR_MS)
    assert run_to_end(cluster, order) == ["fulfilled"]
    audited(cluster)


@ENDS
def test_a_holder_that_never_restates_keeps_its_order(requester, receiver, monkeypatch):
    resume = wire.Resume
    cluster = Cluster([link()])
    outbox = type(cluster.app(requester).session._out)
    send = outbox.send

    def as_released(self, request, *more):
        send(self, replace(request, deadline=None) if type(request) is resume else request, *more)

    monkeypatch.setattr(outbox, "send", as_released)
    order = cluster.app(requester).order(receiver, key(1000))
    cluster.run(0.5)
    reboot_everything(cluster, HOUR_MS)
    assert run_to_end(cluster, order) == ["fulfilled"]
    audited(cluster)


@ENDS
@pytest.mark.parametrize("error_ms", [HOUR_MS, -HOUR_MS])
def test_a_cursor_brings_the_deadline_to_a_take_over(requester, receiver, error_ms):
    cluster = Cluster([link()])
    order = cluster.app(requester).order(receiver, key(2000, deadline_ms=20_000))
    cluster.run(0.5)
    cluster.inject("kill_app", requester, for_s=6)
    reboot_everything(cluster, error_ms, for_s=5)
    cluster.run(7)
    cluster.inject("dark", "a:b", for_s=1)
    assert_remaining(cluster, requester, order)
    cluster.run(13)
    assert [told.state for told in recorded(cluster, records.Outcome)] == ["fulfilled"] * 2
    audited(cluster)


@ENDS
def test_a_take_over_with_no_deadline_goes_by_the_wall_clock(requester, receiver):
    cluster = Cluster([link()])
    order = cluster.app(requester).order(receiver, key(4000))
    cluster.run(0.5)
    cluster.inject("kill_app", requester, for_s=6)
    reboot_everything(cluster, 0, for_s=5)
    cluster.run(1)
    cursors = cluster.app(requester).notebook.cursors
    cursors[order.name] = replace(cursors[order.name], clock="an earlier boot", deadline=1)
    cluster.run(6)
    assert_remaining(cluster, requester, order)
    cluster.run(15)
    assert [told.state for told in recorded(cluster, records.Outcome)] == ["fulfilled"] * 2
    audited(cluster)


@pytest.mark.parametrize("killed", ["ab", "a"])
def test_an_order_whose_deadline_nobody_knows_still_ends(killed):
    """A receiver that comes back short proves nothing: old disks may lack its successor."""
    cluster = Cluster([link()])
    order = cluster.app("a").order("b", key(1000, deadline_ms=10_000))
    cluster.run(0.5)
    for node in killed:
        cluster.app(node).habits = Habits(resumes=False)
        cluster.inject("kill_app", node, for_s=0)
    reboot_everything(cluster, HOUR_MS)
    cluster.run(9)
    assert look_up(cluster, "b", order).state == "catching_up"
    cluster.run(65)
    assert look_up(cluster, "b", order).state == "unconfirmed"
    audited(cluster)


@ENDS
@pytest.mark.parametrize("unaware", "ab")
def test_an_end_that_has_not_noticed_the_reboot_moves_no_deadline(requester, receiver, unaware):
    cluster = Cluster([link()])
    old = cluster.app(requester).order(receiver, key(4000))
    cluster.run(0.5)
    station = cluster.nodes[unaware]
    heard = station.datagrams_arrived
    peer_only = next(iter(station.node._links)).end.peer.id
    station.datagrams_arrived = lambda data: heard([d for d in data if d[1:9] == peer_only])
    cluster.inject("power_cut_station", "a:b", for_s=0.3, value=HOUR_MS)
    orders = [old]
    for _ in range(40):
        cluster.run(0.02)
        orders.append(cluster.app(requester).order(receiver, key(20)))
    del station.datagrams_arrived
    cluster.run(1)
    for node in "ab":
        assert_remaining(cluster, node, old)
    admitted = [order for order in orders if order.chance is not None]
    assert set(run_to_end(cluster, *admitted)) == {"fulfilled"}


def open_orders(cluster, node):
    (only,) = cluster.nodes[node].node._links
    return list(only.end.book.open.values())


def forget_clock_names(cluster, node):
    """As release 0.1 would have kept its records."""
    for order in open_orders(cluster, node):
        order.record.clock = 0


def test_an_order_that_a_follower_took_before_its_upgrade_is_filed_at_both_ends():
    cluster = Cluster([link()])
    order = cluster.app("a").order("b", key(1000))
    cluster.run(0.5)
    forget_clock_names(cluster, "b")
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.run(100)
    assert open_orders(cluster, "a") == open_orders(cluster, "b") == []


def test_an_order_from_before_an_upgrade_keeps_its_deadline_through_a_reboot():
    cluster = Cluster([link()])
    order = cluster.app("a").order("b", key(4000))
    cluster.run(0.5)
    for node in "ab":
        forget_clock_names(cluster, node)
    cluster.inject("kill_station", "a:b", for_s=0.1)  # its upgrade
    cluster.run(1)
    cluster.inject("power_cut_station", "a:b", for_s=0.3, value=HOUR_MS)
    assert run_to_end(cluster, order) == ["fulfilled"]


def seal_and_pause(cluster, requester, receiver, pause_s):
    """The holder has its pair, and is paused before it can hear that the receiver has too."""
    cluster.inject("pause_app", receiver, for_s=0.05)
    order = cluster.app(requester).order(receiver, ONE_PAIR)
    cluster.run_until(lambda: recorded(cluster, records.Stored, requester))
    cluster.inject("pause_app", requester, for_s=pause_s)
    cluster.run(0.1)
    return order


@ENDS
def test_a_holder_that_is_paused_across_its_nodes_restart_is_not_lost(requester, receiver):
    cluster = Cluster([link()])
    order = seal_and_pause(cluster, requester, receiver, pause_s=55)
    cluster.inject("kill", requester, for_s=0.1)
    cluster.run(54)
    assert look_up(cluster, receiver, order).state == "catching_up"
    cluster.run(5)
    assert [told.state for told in recorded(cluster, records.Outcome)] == ["failed"] * 2
    audited(cluster)


@ENDS
def test_a_holder_that_is_lost_with_its_node_is_unconfirmed_after_a_minute(requester, receiver):
    cluster = Cluster([link()])
    order = seal_and_pause(cluster, requester, receiver, pause_s=0.2)
    cluster.inject("kill", requester, for_s=0.1)
    cluster.inject("kill_app", requester, for_s=0.1)
    killed_at = cluster.loop.now
    cluster.run_until(lambda: recorded(cluster, records.Outcome, receiver), within_s=70)
    assert 60 * SECOND < cluster.loop.now - killed_at < 62 * SECOND
    assert look_up(cluster, receiver, order).state == "unconfirmed"
    audited(cluster)


@ENDS
@pytest.mark.parametrize("restarted", ["a", "b", "ab"])
def test_a_first_reading_from_a_paused_station_does_not_shorten_a_deadline(
    requester, receiver, restarted
):
    cluster = Cluster([link()])
    order = cluster.app(requester).order(receiver, key(10_000))
    cluster.run(0.5)
    cluster.inject("pause_station", "a:b", for_s=1.5)
    for node in restarted:
        cluster.inject("kill", node, for_s=0.1)
    cluster.run(6)
    for node in "ab":
        assert_remaining(cluster, node, order)


def resumed_during_a_reboot(requester, receiver, restarted, wall_clock_error_s):
    """How much earlier than the order's own the new holder's deadline is, in s, and if guessed."""
    cluster = Cluster([link()], seed=1)
    order = acknowledged(cluster, requester, receiver, key(12_000, 100_000))
    deadline, app = order.cursor.deadline, cluster.app(requester)
    app.post(lambda: app.session.detach(order, app.now()))
    cluster.run(1)
    cluster.inject("power_cut_station", "a:b", for_s=1.5, value=1000 * wall_clock_error_s)
    for node in restarted:
        cluster.inject("kill", node, for_s=0.1)
    heir = app.second_client(lambda _: None)
    heir.player.handle = lambda _: None
    resumed = heir.session.resume(Cursor(order.name, receiver), heir.now())
    cluster.run_until(lambda: resumed.chance, within_s=3)
    early_s = (deadline - resumed.cursor.deadline) / SECOND
    return early_s, look_up(cluster, requester, order).guessed


@ENDS
@pytest.mark.parametrize("error_s", [60, -60])
def test_a_new_holder_waits_for_the_deadline_that_the_peer_knows(requester, receiver, error_s):
    early_s, is_guessed = resumed_during_a_reboot(requester, receiver, requester, error_s)
    assert 0 <= early_s < 0.5 and not is_guessed


@ENDS
def test_a_new_holder_is_told_that_a_deadline_which_nobody_knows_is_a_guess(requester, receiver):
    early_s, is_guessed = resumed_during_a_reboot(requester, receiver, "ab", 20)
    assert 20 <= early_s < 20.5 and is_guessed
