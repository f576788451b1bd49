"""A store that lost something fills itself from its twin, and a follower misses nothing."""

import os

import pytest

from entlink.wire import queries
from entlink.wire.recording import Batch
from tests.support.recording import MEASURED, order


@pytest.fixture
def restorable(open_host, tmp_path):
    host = open_host(tmp_path / "records.db")

    def restore():
        host.close()
        os.replace(tmp_path / "backup.db", host.place)
        host.open()

    host.back_up, host.restore = lambda: host.store.copy_to(str(tmp_path / "backup.db")), restore
    return host


def test_a_restored_store_gets_back_what_it_had_taken(restorable, open_host):
    twin = open_host()
    twin.send(order(1, "unconfirmed"))
    restorable.fill_from(twin)
    restorable.back_up()
    twin.send(order(1), order(2))
    twin.vouch()
    restorable.fill_from(twin)
    restorable.restore()
    assert restorable.fill_from(twin)
    assert restorable.rows() == twin.rows()
    assert restorable.coverage() == twin.coverage()


@pytest.mark.parametrize("has_restarted", [False, True])
def test_nobody_misses_what_a_restored_store_gets_next(restorable, open_host, has_restarted):
    twin = open_host()
    restorable.send(order(1))
    restorable.back_up()
    if has_restarted:
        restorable.close()
        restorable.open()
    restorable.send(order(2), order(3), order(4))
    twin.fill_from(restorable)
    cursor = restorable.ask(queries.FollowOrders()).feed
    restorable.restore()
    restorable.send(*map(order, range(5, 12)))
    twin.fill_from(restorable)
    assert len(twin.rows()) == 11
    followed = restorable.every(queries.FollowOrders(after=cursor))
    assert followed == restorable.rows()[0 if has_restarted else 1 :]


def test_a_follower_gets_each_later_change_of_a_listed_row(host):
    host.send(order(2), open=[order(1, "running", terms=MEASURED)])
    cursor = host.ask(queries.ListOrders()).feed
    host.send(order(2), order(1, terms=MEASURED))
    page = host.ask(queries.FollowOrders(after=cursor))
    assert [(row.order, row.outcome) for row in page.rows] == [("a/alice/order-1", "fulfilled")]
    assert host.ask(queries.FollowOrders(after=page.feed)).rows == []


def test_a_twin_that_breaks_off_has_vouched_for_nothing_that_was_left(open_host):
    host, twin = open_host(), open_host()
    twin.send(order(1, "unconfirmed"))
    twin.vouch()
    twin.send(order(2), order(3), order(1))
    host.fill_from(twin, limit=2, pages=1)
    assert (len(host.rows()), host.coverage().state) == (2, "unavailable")
    host.fill_from(twin, limit=2)
    assert (len(host.rows()), host.coverage().state) == (3, "complete")


def test_the_cursors_of_nodes_are_not_copied(open_host):
    host, twin = open_host(), open_host()
    twin.send(order(1), cursor=b"the twin's")
    host.fill_from(twin)
    assert host.recorder.hello("a", "recorder.0", "token").cursors == []


def test_a_row_that_waits_for_its_commit_is_stored_with_the_twins_span(restorable, open_host):
    twin = open_host()
    twin.send(order(1))
    twin.vouch()
    restorable.receive("a", Batch(0, 1, b"", [("a:b", order(1))]))
    restorable.fill_from(twin)
    restorable.close()
    restorable.open()
    assert [(row.fulfilled, row.state) for row in restorable.usage()] == [(1, "complete")]
