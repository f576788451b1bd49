"""An application that takes its pairs at the last moment is treated as the hoarder that it is."""

from random import Random

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.model.orders import Terms
from tests.support.virtual import link

SENSING = Terms("keep", 8, 0.9, 200, together=True, hold_ms=5)
LONG_LIVED = Terms("keep", 8, 0.6, 300, together=True, hold_ms=1)


@pytest.mark.parametrize("late_at", ["a", "b"])
def test_a_neighbour_keeps_its_chances(late_at):
    cluster, rng, modest = Cluster([link(success_prob=1e-4)], ["modest", "hog"]), Random(1), []
    cluster.app(late_at, "hog").habits = Habits(brink=1)
    for _ in range(600):
        cluster.run(rng.expovariate(20))
        if rng.random() < 0.15:
            modest.append(cluster.app("a", "modest").order("b", SENSING))
        else:
            cluster.app("b", "hog").order("a", LONG_LIVED)
    cluster.finish()
    admitted = [order for order in modest if order.chance]
    fulfilled = sum(order.outcome.fulfilled for order in admitted)
    assert fulfilled > 0.8 * len(modest)
    assert fulfilled > 0.95 * len(admitted)
