"""When the nodes forget lost runs, and what is left after a fault just then."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.link.history import rules
from tests.support.books import copy
from tests.support.raw_client import RawClient, pair_ids, terms
from tests.support.restarts import PEER, shrink_bounds
from tests.support.virtual import link

PAIRS = 50


def lost_at(*positions):
    return [{"position": p, "count": 1, "first_pair": "", "last_pair": ""} for p in positions]


class Ends:
    """Raw clients that have every pair of an order. The receiver is at `loser`."""

    def __init__(self, loser):
        self.cluster = cluster = Cluster([link()])
        self.loser, self.name = loser, f"{PEER[loser]}/app/o"
        for node in "ab":
            cluster.app(node).kill()
        self.requester, self.receiver = (RawClient(cluster, n, "app") for n in (PEER[loser], loser))
        self.receiver.send("accept", ref=1, senders=["*"])
        cluster.run(0.1)
        asked, now = terms(pairs=PAIRS), cluster.loop.now
        self.requester.send("order", id="o", peer=loser, receiver="app", terms=asked, submitted=now)
        cluster.run(15)

    def lose(self, through, *positions):
        lost = lost_at(*positions)
        self.receiver.send("ack", order=self.name, through=through, lost=lost, void_saved=0)

    def save(self, through, void_saved):
        self.requester.send("ack", order=self.name, through=through, void_saved=void_saved)
        self.cluster.run(15)

    def settle(self, void_saved):
        """Returns when the loser's node has settled, and before anything is made up."""
        self.lose(20, 5, 10)
        self.cluster.run(15)
        self.save(40, void_saved)
        self.lose(30, 5, 10, 25)
        self.cluster.run_until(lambda: self.record(self.loser).settled.position)

    def record(self, node):
        (link,) = self.cluster.nodes[node].node._links
        return link.end.book.find(self.name).record

    def resume(self, **cursor):
        client = RawClient(self.cluster, self.loser, "app")
        return client.answer_to(client.line("resume", order=self.name, peer=self.name[0], **cursor))


@pytest.fixture(params="ab")
def ends(request, monkeypatch):
    shrink_bounds(monkeypatch, 3, 5)
    return Ends(request.param)


@pytest.mark.parametrize(
    ("void_saved", "settled", "listed"),
    [(0, 5, [5, 10, 25]), (6, 10, [10, 25]), (11, 20, [25])],
)
def test_only_saved_voids_are_forgotten(ends, void_saved, settled, listed):
    ends.settle(void_saved)
    ends.cluster.run(15)
    for record in map(ends.record, "ab"):
        assert (record.settled.position, record.committed) == (settled, PAIRS + 3)
        assert [run.position for run in record.cursors[1].lost] == listed


def test_a_copy_from_before_a_settlement_adds_nothing(ends):
    ends.settle(11)
    new, old = copy(ends.record(ends.loser)), copy(ends.record(PEER[ends.loser]))
    assert not old.settled.position
    assert rules.merge(old, new) == rules.merge(new, old) == new


def test_a_client_hears_of_a_settlement_only_with_later_pairs(ends):
    ends.settle(11)
    ends.cluster.run(15)
    news = [e for e in ends.receiver.events if e["type"] in ("measured_pairs", "void")]
    assert [(e.get("position"), e.get("settled")) for e in news[-2:]] == [(52, None), (None, 20)]


def test_a_settlement_that_a_new_client_has_heard_of_outlasts_a_power_cut(ends):
    """Its client has no cursor, so it cannot list those runs again."""
    ends.cluster.inject("dark", "a:b", for_s=100)  # so that no commit brings a sync
    ends.save(40, 0)
    ends.lose(20, 5, 10)
    ends.cluster.run(0.01)
    ends.requester.send("ack", order=ends.name, through=41, void_saved=11)
    ends.lose(30, 5, 10, 25)
    ends.cluster.run_until(lambda: ends.record(PEER[ends.loser]).cursors[1].through == 30)
    ends.requester.send("ack", order=ends.name, through=42, void_saved=26)
    ends.cluster.run(0.01)
    ends.lose(31, 5, 10, 25)
    ends.cluster.run(0.01)
    status = ends.resume(through=0)
    assert status["settled"]
    ends.cluster.inject("power_cut", "*", for_s=0.01)
    ends.cluster.run(1)
    again = ends.resume(through=31, lost=status.get("lost", []), settled=status["settled"])
    assert (again["state"], again["settled"]) == ("running", status["settled"])


def test_runs_that_neither_a_client_nor_two_old_disks_list_fail_the_order(ends):
    ends.cluster.inject("kill", "*", for_s=0.01)
    ends.cluster.run(1)
    holder = RawClient(ends.cluster, PEER[ends.loser], "app")
    holder.send("resume", order=ends.name, peer=ends.loser, through=0)
    assert ends.resume(through=30, settled=20)["state"] == "unknown"
    ends.cluster.run(1)
    assert holder.of_type("ended")[0]["reason"] == "history_lost"


def heir_to_an_unshared_settlement(ends, comes_by):
    """A client with no cursor, at a node that has settled since its peer was killed."""
    cluster, peer = ends.cluster, PEER[ends.loser]
    cluster.inject("dark", "a:b", for_s=100)  # so that no commit brings a sync
    ends.lose(20, 5, 10)
    cluster.run(0.01)
    ends.requester.send("ack", order=ends.name, through=45, lost=lost_at(40), void_saved=11)
    cluster.run(0.01)
    cluster.inject("kill", peer, for_s=5)
    ends.lose(30, 5, 10, 25)
    ends.receiver.close()
    cluster.run(0.001)  # Lines of two connections can overtake each other.
    heir = RawClient(cluster, ends.loser, "app", "heir")
    if comes_by == "resume":
        heir.send("resume", order=ends.name, peer=peer, through=0)
    else:
        heir.send("accept", ref=1, senders=["*"])
    cluster.run(4)
    assert ends.record(ends.loser).settled.position == 20
    return heir


def cursor_of(heir):
    for told in heir.of_type("status") + heir.of_type("incoming"):
        through = told.get("position") or told["acknowledged"][1]
        return {"through": through, "lost": told["lost"], "settled": told["settled"]}
    return {"through": 0}


@pytest.mark.parametrize("comes_by", ["resume", "accept"])
def test_a_new_client_skips_no_run_that_one_disk_alone_has_settled(ends, comes_by):
    cursor = cursor_of(heir_to_an_unshared_settlement(ends, comes_by))
    ends.cluster.inject("wipe", ends.loser, for_s=0.01)
    ends.cluster.run(3)
    assert ends.resume(**cursor)["state"] == "running"


@pytest.mark.parametrize("comes_by", ["resume", "accept"])
def test_it_is_answered_once_both_disks_have_the_settlement(ends, comes_by):
    heir = heir_to_an_unshared_settlement(ends, comes_by)
    ends.cluster.run(2)
    pair = pair_ids(ends.receiver)[25]
    lost = [{"position": 25, "count": 1, "first_pair": pair, "last_pair": pair}]
    assert cursor_of(heir) == {"through": 30, "lost": lost, "settled": 20}
    assert ends.record("a").holder.client == "raw", "a receiver's wait is no take-over"


def test_a_client_that_skips_nothing_need_not_wait_for_that(ends):
    heir_to_an_unshared_settlement(ends, "resume").close()
    asked_at = ends.cluster.now_s
    assert ends.resume(through=30, send_from=30, lost=lost_at(5, 10, 25))["state"] == "running"
    assert ends.cluster.now_s - asked_at < 0.1


def test_a_new_client_waits_through_a_cut_for_the_settlement(ends):
    ends.cluster.inject("dark", "a:b", for_s=100)
    ends.lose(20, 5, 10)
    ends.cluster.run(15)
    ends.save(40, 11)
    ends.cluster.inject("cut", "a:b", for_s=0.5)
    ends.lose(30, 5, 10, 25)
    ends.cluster.run(0.01)
    assert ends.resume(through=0)["settled"] == 20
    assert ends.record(PEER[ends.loser]).settled.position == 20
