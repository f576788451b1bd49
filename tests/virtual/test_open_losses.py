"""Outcomes that removals, old disks and backups still lose or blur."""

import pytest

from entlink.client.stream import Cursor
from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from entlink.wire import client_messages as wire
from tests.support.disks import acknowledged
from tests.support.open_bugs import fails_if
from tests.support.raw_client import RawClient
from tests.support.virtual import ONE_PAIR, key, link, run_to_end
from tests.virtual import test_restores as restores
from tests.virtual.test_last_words import FORGOTTEN_S, forgetful
from tests.virtual.test_open_outcomes import restart_applications
from tests.virtual.test_settling_removed_links import FAILED, remove

NO_STATION = "a removed link has no station to prove a failure"


@pytest.fixture
def cluster():
    return Cluster([link()], seed=1)


def resumed(cluster, node, cursor):
    app = cluster.app(node)
    heir = app.session.resume(cursor, app.now())
    app.nudge()
    return run_to_end(cluster, heir, within_s=300)


def orphan_on_a_removed_link(cluster, ordered, both_down):
    order = acknowledged(cluster, "a", "b", ordered)
    cluster.run(0.5)
    restart_applications(cluster)
    for node in "ab" * both_down:
        cluster.inject("kill", node, for_s=1)
    remove(cluster)
    cluster.run(5)
    return order


@fails_if("both_down", NO_STATION)
def test_a_standing_order_of_a_removed_link_fails_for_a_client_with_no_cursor(cluster, both_down):
    ordered = Terms.standing(pairs=2, min_fidelity=0.8, period_ms=200, periods=100)
    order = orphan_on_a_removed_link(cluster, ordered, both_down)
    assert resumed(cluster, "a", Cursor(order.name, "b")) == FAILED


@fails_if("both_down", NO_STATION)
def test_an_order_of_a_removed_link_fails_although_it_has_no_holder(cluster, both_down):
    order = orphan_on_a_removed_link(cluster, key(100_000, 3_600_000), both_down)
    cluster.run(120)
    assert cluster.operator("a").ask(wire.LookUp, order=order.name).state == "failed"


@pytest.mark.parametrize("is_forgotten", [False, True])
def test_an_outcome_that_was_read_is_not_unconfirmed_for_a_later_client(is_forgotten):
    cluster = forgetful()
    order = cluster.app("a").order("b", ONE_PAIR)
    run_to_end(cluster, order)
    cluster.run(3)
    restart_applications(cluster)
    cluster.run(FORGOTTEN_S if is_forgotten else 1)
    (told,) = resumed(cluster, "b", Cursor(order.name, "a", opened=order.opened))
    assert told == ("unknown: forgotten" if is_forgotten else "fulfilled")


@pytest.mark.parametrize("is_read_first", [False, True])
def test_a_later_backup_brings_back_the_outcomes_that_were_not_reported_lost(is_read_first):
    cluster = restores.with_raw_clients()
    earlier, later, unsaved = restores.backups_of_two_ages(cluster)
    restores.restore(cluster, earlier, "a")
    if is_read_first:
        reader = RawClient(cluster, "b", "key", "early")
        reader.send("resume", order=restores.ORDER, peer="a", through=0, take_over=True, claim=1)
        cluster.run_until(lambda: reader.of_type("lost_pairs"))
        so_far = restores.committed(cluster, "a")
        lost = [{"position": 0, "count": so_far, "first_pair": "", "last_pair": ""}]
        reader.send("ack", order=restores.ORDER, through=so_far, lost=lost)
        cluster.run(1)
        reader.close()
    restores.restore(cluster, later, "b")
    read = restores.resumed(cluster, "b")
    if is_read_first:  # docs/limits.md states this limit.
        assert not set(read) & set(unsaved["b"][:so_far])
    else:
        assert read[: len(unsaved["b"])] == unsaved["b"]
