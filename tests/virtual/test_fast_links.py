"""A fast link loses no time as it changes between unlike orders."""

from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from tests.support.virtual import link, run_to_end


def test_sets_that_keep_passing_a_stream_cost_it_only_their_own_pairs():
    cluster = Cluster([link(qubits=100, success_prob=5e-4, decay_ms=350)], seed=1)
    app, began = cluster.app("a"), cluster.loop.now
    streams, sets = [app.order("b", Terms("keep", 750, 0.9, 5000, hold_ms=2)) for _ in "12"], []
    while not all(stream.is_over for stream in streams):
        sets.append(app.order("b", Terms("keep", 8, 0.9, 100, together=True, hold_ms=2)))
        cluster.run(0.006)
    seconds = (cluster.loop.now - began) / 1e9
    assert set(run_to_end(cluster, *streams, *sets)) == {"fulfilled"}
    assert (1500 + 8 * len(sets)) / seconds > 3950
