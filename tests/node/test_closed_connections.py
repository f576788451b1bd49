"""What outlasts a connection keeps little of it."""

import gc
import tracemalloc

from entlink.lab.virtual.cluster import Cluster
from tests.support.raw_client import RawClient
from tests.support.virtual import link
from tests.virtual.test_stalled_workers import LONG_SENDERS


def test_last_words_keep_neither_the_accept_nor_the_unfinished_line():
    cluster = Cluster([link()], seed=1)
    cluster.inject("kill", "b", for_s=100)
    cluster.inject("kill", "a", for_s=0)
    cluster.run(0.5)
    tracemalloc.start()
    for number in range(50):
        client = RawClient(cluster, "a", "app", f"c{number}")
        client.send("accept", ref=1, senders=LONG_SENDERS)
        client.send("verdict", order=f"a/app/{number}", peer="b", outcome="failed")
        client.write(b" " * 65_000)
        client.close()
        cluster.run(0.002)
    gc.collect()
    kept, _ = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    (queue,) = cluster.nodes["a"].node.links.parking.orders.values()
    assert len(queue.last_words) == 50 and kept < 50 * 15_000
