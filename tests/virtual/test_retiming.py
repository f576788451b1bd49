"""A lead that refuses an order for its delays measures them again."""

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import Span, Timing
from entlink.model.orders import Terms
from entlink.model.time import MS
from entlink.node.lags import Lags
from tests.support.virtual import link


def test_it_does_so_only_after_the_refusal_has_been_read(monkeypatch):
    """A ping that left with the refusal would count the work on that refusal as a delay."""
    timing, pinged_at = Timing(stream=Span(2 * MS, 2 * MS)), []
    cluster = Cluster([link(decay_ms=20)], timing=timing)
    cluster.run(1)
    monkeypatch.setattr(Lags, "retime", lambda *_: pinged_at.append(cluster.loop.now))
    order = cluster.app("a").order("b", Terms("keep", 1, 0.9, 200))
    cluster.run_until(lambda: order.is_over)
    assert order.declined.cause == "delay" and not pinged_at
    cluster.run(0.01)
    assert len(pinged_at) == 2
