"""An order that two old disks have lost stays over, even if later disks bring it back."""

import pytest

from entlink.client.stream import Cursor
from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.model.orders import Terms
from tests.support.disks import ENDS, acknowledged, copy_disks, restart
from tests.support.virtual import audited, delivered, key, link, recorded, run_to_end

STANDING = Terms("keep", 1, 0.9, 20_000, together=True, hold_ms=5, period_ms=100, periods=100)


@ENDS
@pytest.mark.parametrize("terms", [STANDING, key(50_000, 600_000)], ids=["standing", "measured"])
def test_a_receiver_that_was_told_unknown_stops_the_order_when_it_comes_back(
    requester, receiver, terms
):
    cluster = Cluster([link()], seed=1)
    earlier = copy_disks(cluster)
    order = acknowledged(cluster, requester, receiver, terms)
    later = copy_disks(cluster)
    cluster.run(0.001)
    cluster.app(requester).habits = Habits(resumes=False)
    cluster.inject("kill_app", requester, for_s=0.1)
    restart(cluster, earlier)
    cluster.run(1)
    heard = recorded(cluster, records.Outcome, receiver, order)
    assert [(each.state, each.reason) for each in heard] == [("unconfirmed", "history_lost")]

    restart(cluster, later)
    cluster.run(1)
    app = cluster.app(requester)
    cursor = Cursor(order.name, receiver, period=0 if terms.periods else None)
    heir = app.session.resume(cursor, app.now())
    app.nudge()
    assert run_to_end(cluster, heir, within_s=20) == ["failed: history_lost"]
    assert delivered(cluster, requester) == delivered(cluster, receiver)


@pytest.mark.parametrize(("away_s", "told"), [(4, "unconfirmed"), (6, "failed")])
def test_the_audit_wants_no_sets_once_an_heir_has_heard_that_lost_disks_ended_it(away_s, told):
    cluster = Cluster([link()], seed=1)
    order = acknowledged(cluster, "a", "b", STANDING)
    cluster.run(0.3)
    later = copy_disks(cluster)
    cluster.inject("kill_app", "a", for_s=away_s)
    for node in "ab":
        cluster.inject("wipe", node, for_s=0.1)
    cluster.run(1)
    restart(cluster, {"a": later["a"]})
    cluster.run(10)
    assert [each.state for each in recorded(cluster, records.LookedUp, "a", order)] == [told]
    audited(cluster)
