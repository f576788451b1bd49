"""Where an operator's limit gives an application too much for a time. It is a known issue."""

from entlink.lab.audit import records
from entlink.model.orders import Terms
from tests.support.answers import answered
from tests.support.open_bugs import fails_if
from tests.support.virtual import key
from tests.virtual.test_meters import RATE, limited


@fails_if("is_stored", "a queued order is served at full speed, and paid for afterwards")
def test_a_long_order_is_served_no_faster_than_its_limit_beside_others(is_stored):
    cluster, stored = limited(0.1), Terms("keep", 6000, 0.8, 600_000, hold_ms=1)
    assert answered(cluster, stored if is_stored else key(6000, 600_000)).chance
    assert answered(cluster, Terms("keep", 20_000, 0.8, 700_000, hold_ms=1), "key").chance
    cluster.run(10)
    got = (each for each in cluster.history if isinstance(each, records.Stored | records.Measured))
    assert sum(len(r.seqs) for r in got if (r.node, r.app) == ("a", "app")) < 0.2 * RATE * 10
