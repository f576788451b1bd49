"""A key order on a virtual link, through one restart after another."""

from random import Random

from entlink.client import events
from entlink.lab.virtual.process import Step
from entlink.model import runs
from entlink.model.time import SECOND

WEEK_MS = 7 * 24 * 3600 * 1000
PEER = {"a": "b", "b": "a"}


def shrink_bounds(monkeypatch, settle_at, max_listed):
    monkeypatch.setattr(runs, "SETTLE_AT", settle_at)
    monkeypatch.setattr(runs, "MAX_LISTED", max_listed)


class LongOrder:
    """The applications at the nodes `takers` save voids apart; the others leave them in cursors."""

    def __init__(self, cluster, requester, terms, *, takers="", seed=0):
        self.cluster, self.rng, self._takers = cluster, Random(seed), takers
        self.ends = {}
        """Each node's latest client's view of the order."""
        self.longest_list = 0
        """The most lost runs that a record, or a client for its own end, has listed."""
        self._ids = {"a": {}, "b": {}}  # by position; None if lost
        self._taken = {"a": (), "b": ()}
        for node in "ab":
            cluster.app(node).on_event = lambda event, node=node: self._note(node, event)
        self.name = cluster.app(requester).order(PEER[requester], terms).name
        cluster.run_until(lambda: len(self.ends) == 2)

    @property
    def is_over(self):
        return any(order.is_over for order in self.ends.values())

    def record(self, node="a"):
        (link,) = self.cluster.nodes[node].node._links
        return link.end.book.find(self.name).record

    def lose_a_run(self, node):
        """The node's disk goes, with outcomes that its application has yet to save."""
        cluster, app, far = self.cluster, self.cluster.app(node), self.ends[PEER[node]]
        app.disconnect(node_notices_after_ns=60 * SECOND)
        app.pause()
        before = self.record(node).committed
        cluster.run_until(lambda: far.stream.seen > before or self.is_over)
        cluster.inject("wipe", node, for_s=0.01)
        app.resume()
        self.carry_on()

    def restart_something(self):
        cluster, rng = self.cluster, self.rng
        node, step = rng.choice("ab"), rng.choice((None, *Step))
        match rng.randrange(7):
            case 0:
                cluster.inject(rng.choice(("kill", "power_cut")), node, for_s=0.01, step=step)
            case 1:
                cluster.inject("rollback", node, for_s=0.01, value=0.2)
            case 2:
                action = rng.choice(("kill_station", "wipe_station", "power_cut_station"))
                cluster.inject(action, "a:b", for_s=0.01, value=rng.uniform(-1e7, 1e7))
            case 3:
                cluster.inject("power_cut", "*", for_s=0.01)
            case 4:
                cluster.inject("power_cut", "*", for_s=0.01)
                cluster.inject("kill_app", rng.choice(("a", "b", "*")), for_s=0.01)
            case _:
                cluster.inject("kill_app", node, for_s=0.01)
        cluster.run_until(lambda: not cluster.faults.pending or self.is_over)
        self.carry_on()

    def carry_on(self):
        """Run until both applications have had pairs that were made after the last fault."""
        cluster, ends = self.cluster, self.ends.values()
        cluster.loop.run_until(max(cluster.faults.healed_at, cluster.loop.now))
        for _ in range(2):
            last = max(order.stream.seen for order in ends)
            cluster.run_until(
                lambda last=last: self.is_over or all(order.stream.seen > last for order in ends)
            )
        if not self.is_over:
            lists = [cursor.lost for node in "ab" for cursor in self.record(node).cursors]
            self.longest_list = max(self.longest_list, *map(len, lists))

    def finish(self):
        """Returns the pairs that both applications have, which must be all that either keeps."""
        self.cluster.run_until(lambda: all(o.is_over for o in self.ends.values()), within_s=86_400)
        assert [str(order.outcome) for order in self.ends.values()] == ["fulfilled"] * 2
        assert self.kept("a") == self.kept("b")
        return self.kept("a")

    def void(self, node):
        return runs.union(self._taken[node], self.ends[node].void)

    def kept(self, node):
        void = {at for run in self.void(node) for at in range(run.position, run.end)}
        return [pair for at, pair in sorted(self._ids[node].items()) if pair and at not in void]

    def _note(self, node, event):
        if not isinstance(event, events.OrderEvent):
            return
        order = self.ends[node] = event.order
        if isinstance(event, events.PairsReported):
            block = event.block
            ids = [None] * len(block) if block.lost else block.ids
            self._ids[node].update(enumerate(ids, block.position))
            self.longest_list = max(self.longest_list, len(order.cursor.lost))
        elif isinstance(event, events.PairsVoided) and node in self._takers:
            self._taken[node] = runs.union(self._taken[node], order.take_void(forget=True))
