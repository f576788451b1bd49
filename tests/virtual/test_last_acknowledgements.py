"""An acknowledgement that nothing follows is sent and synced at once, even on an idle link."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.wire import client_messages as wire
from tests.support.disks import ENDS
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import delivered, key, link
from tests.virtual.test_last_words import failed_unread, voided

MODES = pytest.mark.parametrize("mode", ["measure", "keep"])


def unacknowledged(requester, receiver, mode, *, is_cancelled):
    """A link that has fallen idle, and the holder of an order that has had its 10 pairs."""
    cluster = Cluster([link(decay_ms=1e5)], seed=1)
    holder, name = RawClient(cluster, requester, "app"), f"{requester}/app/k"
    placing = {"id": "k", "peer": receiver, "receiver": "app", "submitted": cluster.loop.now}
    holder.send("order", terms=terms(mode=mode, pairs=10, deadline_ms=60_000), **placing)
    cluster.run(0.1)
    if is_cancelled:
        holder.send("cancel", ref=1, order=name)
    cluster.run(0.1 if mode == "keep" else 3)
    return cluster, holder, name


def acknowledged(cluster, node, name):
    return cluster.operator(node).ask(wire.LookUp, order=name).acknowledged[0]


@ENDS
@MODES
def test_the_other_end_hears_at_once_after_a_failure(requester, receiver, mode):
    cluster, holder, name = unacknowledged(requester, receiver, mode, is_cancelled=True)
    holder.send("ack", order=name, through=5)
    cluster.run(0.1)
    assert acknowledged(cluster, receiver, name) == 5


@ENDS
@pytest.mark.parametrize("is_cancelled", [True, False])
@pytest.mark.parametrize("is_alone", [True, False])
def test_a_closed_client_s_outlasts_a_kill(requester, receiver, is_cancelled, is_alone):
    cluster, holder, name = unacknowledged(
        requester, receiver, "measure", is_cancelled=is_cancelled
    )
    if is_alone:
        cluster.inject("kill", receiver, for_s=1)
    holder.send("ack", order=name, through=5)
    cluster.run(0.01)
    holder.close()
    cluster.run(0.05)
    cluster.inject("kill", requester, for_s=0.1)
    cluster.run(3)
    assert acknowledged(cluster, receiver, name) == 5


@pytest.mark.parametrize("is_read", [True, False])
def test_pairs_that_a_closed_client_has_saved_are_at_most_in_doubt_after_a_kill(is_read):
    cluster = Cluster([link()], seed=1, retention_s=30)
    order = failed_unread(cluster, "a", "b", "b", key(400, 3000), 6)
    cluster.run_until(lambda: delivered(cluster, "b", order))
    if not is_read:
        cluster.inject("pause", "b", for_s=1)
    cluster.run(0.5)
    cluster.app("b").habits = Habits(resumes=False)
    cluster.inject("kill_app", "b", for_s=10_000, value=1)
    cluster.run(0.2)
    cluster.inject("kill", "b", for_s=1)
    cluster.run(200)
    if delivered(cluster, "b", order) != delivered(cluster, "a", order):
        pytest.fail("the ends should have the same pairs")
    assert voided(cluster, "a", order, surely=True) == {False}
    assert voided(cluster, "a", order) == {not is_read}
