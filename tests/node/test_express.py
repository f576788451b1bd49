"""A grant's last pairs leave while their herald is being read, if the host allows that."""

import json

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from tests.support.virtual import link, run_to_end


@pytest.mark.parametrize("end", ["a", "b"])
@pytest.mark.parametrize(("pairs", "together"), [(4, True), (60, False)])
def test_only_the_last_pairs_go_by_express_and_the_order_is_fulfilled(end, pairs, together):
    cluster, lines = Cluster([link()], seed=1), []
    host = cluster.nodes[end]

    def send(output, _now):
        for number, data in output.writes:
            lines.extend(map(json.loads, data.splitlines()))
            host._streams[number].write(host, data)

    host.node.use_express(send)
    terms = Terms("keep", pairs, 0.8, 60_000, together=together, hold_ms=5)
    assert run_to_end(cluster, cluster.app("a").order("b", terms)) == ["fulfilled"]
    (line,) = lines
    assert line["position"] + len(line["seqs"]) == pairs and (line["position"] == 0) == together
