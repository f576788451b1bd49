import random

import pytest

from entlink.model.time import MS, NEVER, SECOND
from entlink.runtime.faults import Fault, Timeline
from entlink.runtime.io import impairment as module
from entlink.runtime.io.impairment import Impairment
from entlink.wire.datagram import Route

START = 50 * SECOND
ADDRESS = ("127.0.0.1", 1)
A_B = Route(ADDRESS, "a:b", ("a", "b"), True)
A_C = Route(ADDRESS, "a:c", ("a", "c"), True)
STATION_A = Route(ADDRESS, "a:b", ("a",), True)
STATION_B = Route(ADDRESS, "a:b", ("b",), True)
DEVICE_A = Route(ADDRESS, "a:b", ("a",), False)

PATHS = {
    "a>b": ("a", A_B),
    "b>a": ("b", A_B),
    "a>c": ("a", A_C),
    "a>station": ("a", STATION_A),
    "station>a": (None, STATION_A),
    "station>b": (None, STATION_B),
    "a>device": ("a", DEVICE_A),
    "device>a": (None, DEVICE_A),
}


def make(*faults, node="a", seed=1):
    return Impairment(faults, START, node=node, rng=random.Random(seed))


def numbered(count, route=A_B):
    return [(route, b"%06d" % i) for i in range(count)]


def run_out(impairment):
    out = []
    while impairment.wake_at < NEVER:
        out += impairment.apply([], impairment.wake_at)
    return out


@pytest.mark.parametrize(
    ("target", "cut"),
    [
        ("*", {"a>b", "b>a", "a>c", "a>station", "station>a", "station>b"}),
        ("a", {"a>b", "b>a", "a>c", "a>station", "station>a"}),
        ("b", {"a>b", "b>a", "station>b"}),
        ("b:a", {"a>b", "b>a", "a>station", "station>a", "station>b"}),
        ("a>b", {"a>b"}),
        ("a>*", {"a>b", "a>c", "a>station"}),
        ("*>a", {"b>a", "station>a"}),
    ],
)
def test_a_cut_hits_exactly_its_target_and_never_the_device(target, cut):
    fault = Fault(0, "cut", target, 1)
    lost = {
        path
        for path, (node, route) in PATHS.items()
        if not make(fault, node=node).apply([(route, b"x")], START)
    }
    assert lost == cut


def test_a_fault_lasts_from_its_start_until_just_before_its_end():
    impairment = make(Fault(1, "cut", "*", 2))
    times = [SECOND - 1, SECOND, 3 * SECOND - 1, 3 * SECOND]
    assert [len(impairment.apply(numbered(1), START + t)) for t in times] == [1, 0, 0, 1]


def test_overlapping_losses_are_independent():
    impairment = make(Fault(0, "loss", "*", 1, 0.1), Fault(0, "loss", "a", 1, 0.5))
    assert len(impairment.apply(numbered(40_000), START)) == pytest.approx(18_000, abs=400)


def test_duplicates_come_at_their_rate():
    out = make(Fault(0, "duplicate", "*", 1, 0.25)).apply(numbered(40_000), START)
    assert len(set(out)) == 40_000
    assert len(out) == pytest.approx(50_000, abs=350)


def test_delays_add_up_keep_order_and_outlast_their_fault():
    impairment = make(Fault(0, "delay", "*", 0.001, 5), Fault(0, "delay", "a:b", 0.001, 2))
    assert impairment.apply(numbered(10), START) == []
    assert impairment.wake_at == START + 7 * MS
    assert impairment.apply([], START + 7 * MS - 1) == []
    assert run_out(impairment) == numbered(10)


def test_reordering_loses_nothing():
    impairment = make(Fault(0, "reorder", "*", 1, 0.3))
    out = impairment.apply(numbered(1000), START) + run_out(impairment)
    assert out != numbered(1000)
    assert sorted(out) == numbered(1000)


def test_a_held_datagram_is_not_impaired_again():
    impairment = make(Fault(0, "delay", "*", 1, 10), Fault(0.005, "cut", "*", 1))
    impairment.apply(numbered(5), START)
    assert run_out(impairment) == numbered(5)


def test_the_delay_queue_is_bounded():
    impairment = make(Fault(0, "delay", "*", 1, 10))
    impairment.apply(numbered(module.MAX_HELD + 10), START)
    assert len(run_out(impairment)) == module.MAX_HELD


def test_the_seed_decides_everything():
    def outcome(seed):
        faults = (Fault(0, action, "*", 1, 0.2) for action in ("loss", "duplicate", "reorder"))
        impairment = make(*faults, seed=seed)
        return impairment.apply(numbered(200), START) + run_out(impairment)

    assert outcome(1) == outcome(1) != outcome(2)


@pytest.mark.parametrize("seed", range(20))
def test_the_timeline_agrees_with_a_plain_search(seed):
    rng = random.Random(seed)
    faults = [Fault(rng.randrange(20), "cut", f"n{i}", rng.randrange(6)) for i in range(15)]
    timeline = Timeline(faults, START)
    for t in sorted(rng.sample(range(-2, 30), 15)):
        now = START + t * SECOND
        assert set(timeline.active(now)) == {f for f in faults if f.at_s <= t < f.until_s}
        assert timeline.changes_at > now


def test_darkness_and_skew_follow_their_targets():
    faults = [
        Fault(0, "dark", "b:a", 1),
        Fault(0, "skew", "a", 1, -80),
        Fault(0, "skew", "*", 2, 5),
    ]
    timeline = Timeline(faults, START)
    assert [timeline.is_dark(link, START) for link in ("a:b", "a:c")] == [True, False]
    assert [timeline.skew_ns(node, START) for node in "ab"] == [-75 * MS, 5 * MS]
    assert not timeline.is_dark("a:b", START + SECOND)


def test_each_route_loses_at_its_own_rate_when_datagrams_go_a_few_at_a_time():
    impairment = make(Fault(0, "loss", "*", 1, 0.02), Fault(0, "loss", "a:c", 1, 0.1))
    routes, lost = (A_B, A_C, DEVICE_A), dict.fromkeys((A_B, A_C, DEVICE_A), 40_000)
    for route in routes * 20_000:
        lost[route] -= len(impairment.apply(numbered(2, route), START))
    assert list(lost.values()) == pytest.approx([800, 4720, 0], rel=0.12)


@pytest.mark.parametrize("target", ["*", "a", "b", "c", "b:a", "a:c", "a>b", "a>*", "*>b", "c>*"])
def test_a_fault_that_a_part_leaves_out_would_have_hit_none_of_its_datagrams(target):
    fault = Fault(0, "cut", target, 1)
    of_a_and_b = [PATHS[path] for path in PATHS if path != "a>c"]
    is_hit = any(not make(fault, node=n).apply([(route, b"x")], START) for n, route in of_a_and_b)
    assert fault.may_touch({"a", "b"}) == is_hit
