"""After a delay, a later request still beats an earlier one."""

import pytest

from tests.support.disks import acknowledged
from tests.support.virtual import key
from tests.virtual.test_delayed_requests import running, take_over
from tests.virtual.test_hub_as_one_node import ANY_NODE, node_of
from tests.virtual.test_workers import HUB, how


@ANY_NODE
@pytest.mark.parametrize("is_delayed", [False, True])
def test_a_take_over_beats_one_that_was_confirmed_before_its_client_connected(workers, is_delayed):
    cluster = node_of(workers)
    order = acknowledged(cluster, HUB, "a", key(4000))
    earlier = running(cluster, "app", "earlier")
    assert earlier.answer_to(take_over(earlier, order))["holding"]
    cluster.run(0.3)
    later = running(cluster, "app", "later")
    line = take_over(later, order)
    cluster.run(2 if is_delayed else 0)
    assert later.answer_to(line).get("holding")


@ANY_NODE
@pytest.mark.parametrize("was_idle", [False, True])
def test_an_undoing_beats_an_older_drain_that_was_delayed_with_it(workers, was_idle):
    cluster = node_of(workers)
    earlier = running(cluster, "operator", "earlier")
    cluster.run(24 if was_idle else 0)
    drain = earlier.line("drain", ref=1)
    cluster.run(1)
    later = running(cluster, "operator", "later")
    undoing = later.line("drain", ref=1, draining=False)
    cluster.run(1)
    assert how(earlier.answer_to(drain)) == "ok"
    assert how(later.answer_to(undoing)) == "ok"
    assert not cluster.inspect(HUB).draining


@ANY_NODE
@pytest.mark.parametrize("was_idle", [False, True])
def test_a_take_over_beats_an_older_one_that_was_delayed_with_it_and_given_up(workers, was_idle):
    cluster = node_of(workers)
    earlier = running(cluster, "app", "earlier")
    earlier.answer_to(earlier.line("get_links", ref=1))
    cluster.run(24 if was_idle else 0)
    order = acknowledged(cluster, HUB, "a", key(4000))
    older = take_over(earlier, order)
    cluster.run(0.3)
    later = running(cluster, "app", "later")
    line = take_over(later, order)
    cluster.run(0.3)
    earlier.answer_to(older)
    earlier.close()
    cluster.run(0.01)
    assert later.answer_to(line).get("holding")
