"""A window is reserved, kept and ended, whatever befalls the link."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import Timing
from entlink.link.lead import windows as lead_windows
from entlink.model.orders import Cause, Reason, Terms
from entlink.model.time import SECOND
from entlink.model.windows import MAX_WINDOWS, Window
from entlink.runtime.faults import Fault
from entlink.wire import client_messages as wire
from entlink.wire import queries
from entlink.wire.records import WindowsChanged
from tests.support.raw_client import RawClient
from tests.support.virtual import ONE_PAIR, audited, key, link, run_to_end
from tests.support.windows import APPS, DAY_S, HOUR_S, Desk, network, other
from tests.virtual.test_limits import limit

TOMORROW = {"from_s": DAY_S, "until_s": DAY_S + HOUR_S}
WEEK_S = 7 * DAY_S


@pytest.fixture(params=[("a", 1), ("b", 1), ("b", 3)], ids=["lead", "follower", "hub"])
def place(request):
    node, workers = request.param
    return network(timing=Timing(workers=workers), stores=1), node


def answer(cluster, node, window="w", terms=ONE_PAIR, app="app"):
    order = cluster.app(node, app).order(other(node), terms, window=window)
    run_to_end(cluster, order)
    return order.declined or str(order.outcome)


def listed(cluster, node):
    return cluster.operator(node).ask(wire.GetWindows, peer=other(node)).windows


def test_a_window_opens_is_used_and_is_over(place):
    cluster, node = place
    desk = Desk(cluster, node)
    (window,) = desk.reserve(from_s=2, until_s=4).windows
    assert (window.name, window.ended) == (f"{node}/app/w", None)
    early = answer(cluster, node)
    assert early.reason is Reason.WINDOW_CLOSED and 1900 < early.retry_after_ms <= 2001
    cluster.run(early.retry_after_ms / 1000)
    assert answer(cluster, node) == "fulfilled"
    assert answer(cluster, node, app="key").reason is Reason.WINDOW_CLOSED
    cluster.run(2)
    late = answer(cluster, node)
    assert (late.reason, late.retry_after_ms) == (Reason.WINDOW_CLOSED, None)
    assert desk.look_up(window.name) == listed(cluster, "a") == listed(cluster, "b") == [window]
    audited(cluster)


def test_only_its_application_and_operators_see_or_cancel_it(place):
    cluster, node = place
    desk = Desk(cluster, node)
    (window,) = desk.reserve().windows
    for stranger in cluster.app(node, "key"), cluster.app(other(node)):
        peer = other(stranger.credential.node)
        assert stranger.ask(wire.GetWindows, peer=peer).windows == []
        assert stranger.ask(wire.CancelWindow, peer=peer, window=window.name).windows == []
    assert desk.reserve().windows == [window]
    assert desk.reserve(qubits=7).refusal.reason is Reason.ID_IN_USE
    (ended,) = Desk(cluster, other(node), "operator").cancel(window.name)
    assert ended.ended is Reason.CANCELLED
    assert desk.reserve().windows == desk.cancel(window.name) == [ended]
    assert answer(cluster, node).reason is Reason.WINDOW_CLOSED
    cluster.run(3)
    assert cluster.recorders[0].ask(queries.ListWindows()).rows == [("a:b", ended)]
    of_key = queries.ListWindows(queries.Selection(apps=("key",)))
    assert cluster.recorders[0].ask(of_key).rows == []
    audited(cluster)


@pytest.mark.parametrize(("wanted_h", "free_h"), [(24.2, 25), (23.7, 23), (25.4, 25), (25.6, 27)])
def test_a_refusal_offers_the_nearest_free_time(place, wanted_h, free_h):
    cluster, node = place
    first, second = Desk(cluster, node), Desk(cluster, other(node), "key")
    for hour in 24, 26:
        assert first.reserve(f"w{hour}", 100, 8, hour * HOUR_S, (hour + 1) * HOUR_S).windows
    wanted_h += (wanted_h > 25.5) / 2
    refused = second.reserve("w", 100, 8, wanted_h * HOUR_S, (wanted_h + 1) * HOUR_S)
    assert (refused.refusal.reason, refused.refusal.cause) == (Reason.OVER_SHARE, Cause.RESERVE)
    assert refused.free_start_ms == second.secretary.wall_ms(free_h * HOUR_S)
    assert second.reserve("w", 100, 8, free_h * HOUR_S, (free_h + 1) * HOUR_S).windows
    audited(cluster)


def test_windows_and_long_orders_share_one_calendar():
    cluster = network()
    desk, keys = Desk(cluster), cluster.app("b", "key")
    assert desk.reserve(**TOMORROW).windows
    orders = [keys.order("a", key(100 * s, 1000 * s)) for s in (WEEK_S, DAY_S - 10)]
    cluster.run(0.5)
    assert orders[0].declined.cause is Cause.RESERVE and orders[1].chance
    refused = desk.reserve("sooner", 80, 8, HOUR_S, 2 * HOUR_S)
    assert refused.free_start_ms == desk.secretary.wall_ms(DAY_S + HOUR_S)
    assert desk.reserve("small", 30, 3, HOUR_S, 2 * HOUR_S).windows


def test_long_holds_leave_a_window_its_qubits():
    cluster, held = network(), Terms("keep", 12, 0.5, 1000, hold_ms=20_000)
    desk = Desk(cluster)
    assert desk.reserve(from_s=10).windows
    assert answer(cluster, "b", "", held, "key").cause is Cause.RESERVE
    assert answer(cluster, "b", "", replace(held, hold_ms=5000), "key") == "fulfilled"
    assert desk.reserve("now", 10, 8, 0, 8).refusal.cause is Cause.RESERVE


@pytest.mark.parametrize(
    ("terms", "reason"),
    [
        ({"qubits": 21}, Reason.TOO_FEW_QUBITS),
        ({"pairs_per_s": 201}, Reason.HOPELESS),
        ({"pairs_per_s": 140}, Reason.OVER_SHARE),
        ({"qubits": 16}, Reason.OVER_SHARE),
        ({"from_s": -9, "until_s": -1}, Reason.WINDOW_CLOSED),
        ({"until_s": 91 * DAY_S}, Reason.WINDOW_CLOSED),
    ],
)
def test_what_can_never_be_reserved_is_offered_no_time(terms, reason):
    refused = Desk(network()).reserve(**terms)
    assert (refused.refusal.reason, refused.free_start_ms, refused.windows) == (reason, None, [])


def test_bad_requests_get_clear_answers():
    raw = RawClient(network(), "a", "app")
    good = {"ref": 1, "id": "w", "peer": "b", "pairs_per_s": 1, "qubits": 1}
    good |= {"start_ms": 5, "end_ms": 6}
    assert "after" in raw.answer_to(raw.line("reserve", **good | {"end_ms": 5}))["message"]
    elsewhere = raw.answer_to(raw.line("reserve", **good | {"peer": "c"}))
    assert elsewhere["refusal"]["reason"] == "no_such_link"
    assert (
        "pairs_per_s" in raw.answer_to(raw.line("reserve", **good | {"pairs_per_s": 0}))["message"]
    )


def test_limits_hold_for_windows_and_evict_none(place):
    cluster, node = place
    desk = Desk(cluster, node)
    limit(cluster, node, max_share=0.5, max_duration_ms=HOUR_S * 1000)
    assert desk.reserve("long", until_s=2 * HOUR_S).refusal.limit == "max_duration"
    assert desk.reserve("large", 110).refusal.limit == "max_share"
    assert desk.reserve().windows
    second = desk.reserve("second", 40, 4, 100, 200)
    assert second.refusal.limit == "max_share"
    assert second.free_start_ms == desk.secretary.wall_ms(HOUR_S)
    limit(cluster, node, max_share=0.001)
    assert [answer(cluster, node) for _ in range(20)] == ["fulfilled"] * 20
    audited(cluster)


@pytest.mark.parametrize("victim", "ab")
@pytest.mark.parametrize("action", ["kill", "power_cut", "wipe", "rollback", "move"])
def test_windows_and_their_endings_outlive_a_fault(place, victim, action):
    cluster, node = place
    desk = Desk(cluster, node)
    (gone,) = desk.reserve("gone", **TOMORROW).windows
    if action == "rollback":  # to a disk that has one window, and not its ending
        cluster.inject(action, victim, for_s=0.2, value=0.5)
        cluster.run(0.1)
    windows = desk.reserve().windows + desk.cancel(gone.name)
    if action != "rollback":
        cluster.inject(action, victim, for_s=0.2)
    cluster.run(3)
    assert listed(cluster, "a") == listed(cluster, "b") == windows
    cluster.inject("wipe", other(victim), for_s=0.2)
    cluster.run(2)
    assert listed(cluster, "a") == windows and answer(cluster, node) == "fulfilled"


@pytest.mark.parametrize("losses", ["rollback rollback", "rollback wipe", "wipe wipe"])
@pytest.mark.parametrize("slow_s", [0, 1.5, 20])
def test_the_store_gives_back_what_both_disks_have_lost(place, losses, slow_s):
    cluster, node = place
    desk, recorder = Desk(cluster, node), cluster.recorders[0]
    (gone,) = desk.reserve("gone", **TOMORROW).windows
    for end, action in zip("ab", losses.split(), strict=True):
        cluster.faults.schedule(Fault(cluster.now_s + 0.3, action, end, 0.2, 0.3))
    cluster.run(0.2)
    windows = desk.reserve().windows + desk.cancel(gone.name)
    cluster.run(0.25)
    recorder.slow_commits_ns.append(round(slow_s * SECOND))
    cluster.run(0.6 if slow_s < 3 else 2 * slow_s + 5)
    first = cluster.operator(node).ask(wire.GetWindows, peer=other(node))
    assert first.windows == windows if isinstance(first, wire.Windows) else first.code == "busy"
    assert listed(cluster, node) == listed(cluster, other(node)) == windows
    assert answer(cluster, node) == "fulfilled"


def test_without_a_store_windows_wait_for_seconds_and_orders_not_at_all():
    cluster = network(stores=1)
    desk = Desk(cluster)
    (window,) = desk.reserve().windows
    cluster.recorders[0].kill()
    for node in "ab":
        cluster.inject("kill", node, for_s=0.1)
    cluster.run(0.6)
    assert answer(cluster, "a") == "fulfilled"
    assert answer(cluster, "a", "lost").reason is Reason.CATCHING_UP
    assert "a record store" in desk.reserve("next", 1, 0).message
    assert desk.look_up(window.name) == [window]
    assert answer(cluster, "a", "lost").reason is Reason.WINDOW_CLOSED


@pytest.mark.parametrize("skew_ms", [0, -60_000])
def test_a_namesake_can_use_the_name_of_a_window_that_a_store_gave_back(skew_ms):
    cluster = network(stores=1)
    cluster.inject("kill", "b", for_s=0.1)
    cluster.run(1)
    (window,) = Desk(cluster).reserve().windows
    cluster.run(3)
    for node in "ab":
        cluster.inject("wipe", node, for_s=0.1)
    cluster.inject("skew", "a", for_s=60, value=skew_ms)
    cluster.run(3)
    cluster.reload("a", without=["app"])
    cluster.reload("a")
    raw = RawClient(cluster, "a", "app")
    terms = dict(zip(("pairs_per_s", "qubits", "start_ms", "end_ms"), window.terms, strict=True))
    assert raw.answer_to(raw.line("reserve", ref=1, id="w", peer="b", **terms)).get("windows")
    assert [each.ended for each in listed(cluster, "b")] == [None]


def test_a_name_that_was_reserved_again_before_the_store_answered_keeps_its_new_window():
    cluster = network(stores=1)
    desk = Desk(cluster)
    cluster.inject("kill", "b", for_s=0.1)  # The first window then has the later epoch.
    cluster.run(1)
    desk.cancel(desk.reserve().windows[0].name)
    cluster.run(3)
    cluster.recorders[0].kill()
    for node in "ab":
        cluster.inject("wipe", node, for_s=0.1)
    cluster.run(5)
    windows = desk.reserve(pairs_per_s=40).windows
    cluster.recorders[0].revive()
    cluster.run(3)
    assert listed(cluster, "a") == windows


@pytest.mark.parametrize("node", "ab")
def test_nothing_is_said_that_one_disk_lacks(node):
    cluster = network()
    desk = Desk(cluster, node)
    cluster.inject("disk_slow", other(node), for_s=2.5, value=2500)
    assert desk.reserve().code == "busy"
    cluster.run(5)
    assert desk.reserve().windows
    audited(cluster)


@pytest.mark.parametrize("days", [-400, 400])
def test_a_wrong_clock_shifts_a_window_and_never_deletes_it(days):
    cluster = network(checkpoint_bytes=200)
    desk = Desk(cluster, "b")
    (window,) = desk.reserve().windows
    cluster.nodes["b"].skews_ns.append(days * DAY_S * SECOND)
    assert answer(cluster, "b") == "fulfilled"
    cluster.nodes["a"].skews_ns.append(days * DAY_S * SECOND)
    assert answer(cluster, "b").reason is Reason.WINDOW_CLOSED
    assert Desk(cluster).reserve("meanwhile").windows
    cluster.inject("kill", "a", for_s=0.2)
    cluster.run(70)
    cluster.nodes["a"].skews_ns.clear()
    assert desk.look_up(window.name) == [window] and answer(cluster, "b") == "fulfilled"


@pytest.mark.parametrize("restarts", [False, True])
def test_admitted_orders_go_first_if_a_jump_makes_a_window_overlap_them(restarts):
    cluster = network()
    assert Desk(cluster).reserve("w", 120, 8, **TOMORROW).windows
    order = cluster.app("b", "key").order("a", key(2600, 20_000))
    cluster.run(1)
    cluster.nodes["a"].skews_ns.append(DAY_S * SECOND)
    if restarts:
        cluster.inject("rekey", "a", for_s=0.01)
    while not order.is_over:
        answer(cluster, "a", terms=key(20, 200))
        cluster.run(0.01)
    assert str(order.outcome) == "fulfilled"


def test_a_new_calibration_ends_the_newest_of_the_windows_that_it_cannot_honour():
    cluster = network()
    desk = Desk(cluster)
    for id, rate, qubits, day in ("old", 60, 4, 1), ("new", 60, 4, 1), ("wide", 1, 12, 2):
        assert desk.reserve(id, rate, qubits, day * DAY_S, day * DAY_S + HOUR_S).windows
    cluster.recalibrate(link(qubits=10, success_prob=1e-4))
    cluster.run(2)
    assert {each.name[6:]: each.ended for each in listed(cluster, "b")} == {
        "old": None, "new": Reason.HOPELESS, "wide": Reason.TOO_FEW_QUBITS,
    }  # fmt: skip


def endings(cluster):
    assert listed(cluster, "a") == listed(cluster, "b")
    return {each.name[6:]: each.ended for each in listed(cluster, "a") if each.ended}


@pytest.mark.parametrize(
    ("action", "part", "ended"),
    [
        ("dim", 0.7, {}),
        ("dim", 0.4, {"new": Reason.HOPELESS}),
        ("dim", 0.1, {"old": Reason.HOPELESS, "new": Reason.HOPELESS}),
        ("dark", 0, {"old": Reason.LINK_DARK, "new": Reason.LINK_DARK}),
    ],
)
def test_a_link_that_stays_dim_ends_the_open_windows_that_it_cannot_honour(action, part, ended):
    cluster = network(timing=Timing(workers=2))
    desk = Desk(cluster)
    assert all(desk.reserve(id, 55, 0, 0, 150).windows for id in ("old", "new"))
    assert desk.reserve("later", **TOMORROW).windows
    cluster.inject(action, "a:b", for_s=60, value=part)
    cluster.run(12)
    assert endings(cluster) == {}
    cluster.run(60)
    assert endings(cluster) == ended
    audited(cluster)


@pytest.mark.parametrize("action", ["dim", "dark"])
def test_short_spells_end_no_window_however_many_they_are(action):
    cluster = network()
    assert Desk(cluster).reserve("w", 80, 8, 0, 100).windows
    for _ in range(5):
        cluster.inject(action, "a:b", for_s=6, value=0.1)
        cluster.run(14)
    assert endings(cluster) == {}


def test_a_slow_link_ends_no_window_before_it_can_have_seen_its_recovery():
    for seed in range(20):
        cluster = Cluster([link(success_prob=5e-7)], APPS, seed=seed)  # A pair a second.
        cluster.inject("dim", "a:b", for_s=400, value=0.4)
        cluster.run(399)
        assert Desk(cluster).reserve("w", 0.6, 0, 400, 600).windows
        cluster.run(200)
        assert endings(cluster) == {}


def test_a_slow_link_that_stays_dim_ends_its_windows_all_the_same():
    cluster = Cluster([link(success_prob=5e-7)], APPS)
    assert Desk(cluster).reserve("w", 0.6, 0, 0, HOUR_S).windows
    cluster.inject("dim", "a:b", for_s=HOUR_S, value=0.1)
    cluster.run(HOUR_S / 3)
    assert endings(cluster) == {"w": Reason.HOPELESS}


def test_a_window_that_opens_on_a_dark_link_waits_from_its_own_start():
    cluster = network()
    assert Desk(cluster).reserve("w", 80, 8, 60, 160).windows
    cluster.inject("dark", "a:b", for_s=100)
    cluster.run(68)
    assert endings(cluster) == {}
    cluster.run(6)
    assert endings(cluster) == {"w": Reason.LINK_DARK}


@pytest.mark.parametrize("victim", [("pause", "a"), ("kill", "b"), ("kill_station", "a:b")])
def test_a_moment_of_darkness_before_an_outage_ends_no_window(victim):
    cluster = network()
    assert Desk(cluster).reserve("w", 80, 8, 0, 100).windows
    cluster.inject("dark", "a:b", for_s=3)
    cluster.run(2.5)
    cluster.inject(*victim, for_s=30)
    cluster.run(40)
    assert endings(cluster) == {}


@pytest.mark.parametrize("ends", ["a", "b", "ab"])
def test_it_ends_with_its_link_and_does_not_return_with_it(place, ends):
    cluster, node = place
    desk = Desk(cluster, node)
    (window,) = desk.reserve(**TOMORROW).windows
    for end in ends:
        cluster.reload(end, without=["a:b"])
    cluster.run(3)
    assert [each.ended for each in listed(cluster, ends[0])] == [Reason.NO_SUCH_LINK]
    for end in ends:
        cluster.reload(end)
    cluster.run(3)
    assert desk.look_up(window.name)[0].ended is Reason.NO_SUCH_LINK
    assert desk.reserve("again", **TOMORROW).windows[0].ended is None
    cluster.run(3)
    assert [each.ended for each in listed(cluster, "a")].count(None) == 1


@pytest.mark.parametrize("node", "ab")
def test_it_ends_with_its_application_and_a_namesake_inherits_nothing(node):
    cluster = network()
    desk = Desk(cluster, node)
    (window,) = desk.reserve().windows
    cluster.reload(node, without=["app"])
    cluster.run(1)
    assert [each.ended for each in listed(cluster, other(node))] == [Reason.CANCELLED]
    cluster.reload(node)
    raw = RawClient(cluster, node, "app")
    assert raw.answer_to(raw.line("get_windows", ref=1, peer=other(node)))["windows"] == []
    terms = dict(zip(("pairs_per_s", "qubits", "start_ms", "end_ms"), window.terms, strict=True))
    (new,) = raw.answer_to(raw.line("reserve", ref=2, id="w", peer=other(node), **terms))["windows"]
    assert "ended" not in new


def test_places_are_bounded_and_those_of_past_windows_are_used_again(monkeypatch):
    monkeypatch.setattr(lead_windows, "MAX_WINDOWS", 8)
    cluster = network()
    desk = Desk(cluster)
    assert all(desk.reserve(f"w{n}", 1, 0, 0, 2 if n else HOUR_S).windows for n in range(4))
    assert desk.reserve("more", 1, 0).refusal.cause is Cause.PLACES
    assert Desk(cluster, app="key").reserve("w", 1, 0).windows
    cluster.nodes["a"].skews_ns.append(DAY_S * SECOND)  # The link's clock does not agree.
    assert Desk(cluster).reserve("more", 1, 0).refusal.cause is Cause.PLACES
    cluster.nodes["a"].skews_ns.clear()
    cluster.run(2)
    assert desk.reserve("more", 1, 0).windows
    assert {each.name for each in listed(cluster, "b")} == {"a/app/w0", "a/app/more", "a/key/w"}


def test_a_full_table_with_the_longest_names_is_copied_saved_and_recorded():
    cluster = network(stores=1, checkpoint_bytes=200)
    start_ms, flow = Desk(cluster).secretary.wall_ms(DAY_S), f"b/{'x' * 64}"
    times = [(start_ms + 1000 * n, start_ms + 1000 * n + 900) for n in range(MAX_WINDOWS)]
    windows = [
        Window(f"{flow}/{n:064}", 1, 1, *each, app_id=1 << 60) for n, each in enumerate(times)
    ]
    (served,) = cluster.nodes["b"].node.links
    served.end.replica.save(WindowsChanged(tuple(windows)), urgent=True)
    cluster.inject("wipe", "a", for_s=0.2)
    cluster.run(3)
    cluster.inject("wipe", "b", for_s=0.2)
    cluster.run(3)
    for node in "ab":
        cluster.inject("kill", node, for_s=0.2)
    cluster.run(5)
    assert listed(cluster, "b") == windows
    assert len(cluster.recorders[0].ask(queries.ListWindows()).rows) == MAX_WINDOWS
    for node in "ab":
        cluster.inject("wipe", node, for_s=0.2)
    cluster.run(5)
    assert listed(cluster, "b") == windows


@pytest.mark.parametrize("node", "ab")
def test_a_request_that_waits_outlives_neither_its_application_nor_its_link(node):
    for gone in "app", "a:b":
        cluster = network()
        cluster.inject("disk_slow", other(node), for_s=0.5, value=400)
        answers = Desk(cluster, node).secretary.reserve("w", 80, 8, 0, HOUR_S)
        cluster.run(0.1)
        cluster.reload(node, without=[gone])
        cluster.run(4)
        assert all(each.ended for each in listed(cluster, node))
        assert not any(w.ended is None for k in answers for w in getattr(k, "windows", ()))
