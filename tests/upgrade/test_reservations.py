"""The open orders of an earlier release get the reservations that their records imply."""

from msgspec import convert, msgpack, to_builtins

from entlink.link.history.entries import Entry
from entlink.model.orders import Terms
from entlink.model.reservation import Place
from entlink.model.time import MS
from entlink.upgrade import conversion
from entlink.upgrade import released as old

SET = Terms("keep", 8, 0.8, 60_000, True, 5000)
KEY = Terms("measure", 5000, 0.8, 60_000)


def opened(stamp, terms=SET, **fields):
    ticket = old.Ticket(f"a/app/o{stamp}", "app", convert(to_builtins(terms), old.Terms), (), 1.0)
    return old.Known(old.Record(ticket, 0.99, stamp, stamp, 10**12, "client", **fields))


def granted(order, stamp, behind_ns=None):
    return old.Granted(f"a/app/o{order}", old.Grant(stamp, 0, 1, 1, 1, bytes(8)), behind_ns)


def reservations(*entries, links=None):
    log = [msgpack.encode(each) for each in zip(links or ["a:b"] * 9, entries, strict=False)]
    new = [msgpack.decode(r, type=tuple[str, Entry])[1] for r in conversion.log_records(log)]
    return [entry.record.reservation for entry in new if hasattr(entry, "record")]


def places(*entries, **options):
    return [each.place for each in reservations(*entries, **options)]


def test_each_kind_of_order_keeps_what_it_was_admitted_with():
    taking = 8 * MS, 16 * MS
    hold, key, standing, ended = reservations(
        opened(1, allotted=0.9, behind_ns=7),
        opened(2, KEY, allotted=0.4),
        opened(3, Terms.standing(1, 0.8, 100, 100), taking=taking),
        opened(4, ended=True),
    )
    assert (hold.reserve_within(0.8), hold.behind_ns, hold.part) == (0.1, 7, None)
    assert (key.part, key.reserve_within(0.8)) == (0.4, 0.8)
    assert (standing.reserve_within(0.8), standing.reserve_within(0.1)) == (0.25, 0.1)
    assert 15 * MS < standing.delays.taking.slow_ns < 17 * MS
    assert ended is None


def test_a_later_grant_says_where_an_order_stands():
    (moved,) = reservations(opened(1, behind_ns=7), granted(1, 2, 9), granted(1, 3))
    assert moved.behind_ns == 9


def test_a_waiting_order_that_an_admission_overlooked_has_lapsed_and_no_other():
    log = opened(1), opened(2), opened(3), opened(4, KEY, overlooked=2), granted(1, 5)
    assert places(*log) == [Place.HELD, Place.LAPSED, Place.HELD, Place.HELD]
    closed = old.Closed("a/app/o1", 6, 0, False)
    assert places(*log, closed)[0] is Place.LAPSED


def test_an_admission_on_another_link_overlooks_nothing():
    log = opened(1), opened(2, KEY, overlooked=1)
    assert places(*log, links=["a:b", "a:c"]) == [Place.HELD] * 2
