"""Work and memory that grow with what a node's applications have done. Each is a known issue."""

from entlink.lab.virtual.cost import cost_of
from tests.support.answers import refusal, started
from tests.support.open_bugs import fails_if
from tests.support.virtual import key
from tests.support.windows import DAY_S, HOUR_S, Desk


def with_windows(count):
    cluster = started()
    desk = Desk(cluster, app="key")
    for number in range(count):
        from_s = HOUR_S + 240 * number
        assert desk.reserve(f"w{number}", 100, 0, from_s, from_s + 180).windows
    return cluster


def bytecodes(cluster, work):
    return cost_of(cluster, work).bytecodes


@fails_if("is_full", "each refusal walks the whole calendar, and is charged to nobody")
def test_a_refused_window_costs_little_more_with_a_full_calendar(is_full):
    def cost(cluster):
        desk = Desk(cluster, "b")
        return bytecodes(cluster, lambda: desk.reserve("w", 100, 0, HOUR_S, 2 * HOUR_S))

    assert cost(with_windows(300 if is_full else 12)) < 3 * cost(with_windows(10))


@fails_if("is_full", "its counter-offers each walk the whole calendar")
def test_a_refused_long_order_costs_little_more_with_a_full_calendar(is_full):
    def cost(cluster):
        return bytecodes(cluster, lambda: refusal(cluster, key(100 * DAY_S, 1000 * DAY_S)))

    assert cost(with_windows(300 if is_full else 12)) < 3 * cost(with_windows(10))
