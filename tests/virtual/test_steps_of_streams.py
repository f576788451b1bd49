"""Measured orders that share a link cause no review or table that would change nothing."""

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.link.lead.reservations import Reservations
from entlink.link.lead.streams import MeasuredStreams
from tests.support.virtual import ONE_PAIR, audited, key, link, recorded, run_to_end
from tests.virtual.test_one_pace import count_calls


def test_bookings_that_the_gaps_keep_ahead_are_seldom_reviewed(monkeypatch):
    cluster = Cluster([link()])
    orders = [cluster.app(a).order(b, key(50_000, 10_800_000)) for a, b in ("ab", "ba")]
    cluster.run(5)
    reviews = count_calls(monkeypatch, Reservations, "_review")
    cluster.run(30)
    assert len(reviews) <= 3
    assert all(len(recorded(cluster, records.Measured, "a", order)) >= 11 for order in orders)


def test_a_stream_that_ends_beside_another_needs_no_new_table(monkeypatch):
    cluster = Cluster([link()])
    lasting = cluster.app("a").order("b", key(3000, 10_800_000))
    cluster.run(0.5)
    tables = count_calls(monkeypatch, MeasuredStreams, "_publish")
    assert run_to_end(cluster, cluster.app("b").order("a", key(20, 3000))) == ["fulfilled"]
    cluster.run(0.5)
    assert len(tables) == 1
    assert run_to_end(cluster, cluster.app("a").order("b", ONE_PAIR), lasting) == ["fulfilled"] * 2
    audited(cluster)


def test_a_booking_that_is_nearly_done_keeps_its_weight(monkeypatch):
    cluster, orders = Cluster([link()]), []
    cluster.app("a").order("b", key(50_000, 10_800_000))
    cluster.run(0.5)
    tables = count_calls(monkeypatch, MeasuredStreams, "_publish")
    for pairs in 1000, 500:
        orders.append(cluster.app("b").order("a", key(pairs, 10_000)))
        cluster.run(0.5)
    assert run_to_end(cluster, *orders) == ["fulfilled"] * 2
    assert len(tables) <= 4
