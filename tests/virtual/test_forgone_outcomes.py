"""A batch that only one end has is lost at both, and stays so."""

from entlink.lab.virtual.cluster import Cluster
from tests.support.virtual import key, link


def test_outcomes_that_an_end_has_given_up_do_not_come_back_with_its_restart():
    cluster = Cluster([link()], seed=1)
    name = cluster.app("a").order("b", key(100, 2000)).name

    def outcomes():
        return cluster.nodes["a"].node.links.get("a:b").end.book.open[name].outcomes

    cluster.run(0.01)
    cluster.nodes["b"].pause()
    cluster.app("a").pause()
    cluster.run_until(outcomes)
    cluster.run(0.01)
    cluster.nodes["b"].kill()
    cluster.nodes["b"].resume()
    cluster.nodes["b"].revive()
    cluster.run_until(lambda: not outcomes(), within_s=1)
    cluster.run(0.05)
    cluster.nodes["a"].restart()
    assert not outcomes()
