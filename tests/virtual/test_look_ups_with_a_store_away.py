"""What look-ups and refusals say about an ID while a record store is away, and long after."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import Timing
from entlink.model.orders import Reason
from entlink.records.questions import Questions
from entlink.wire import client_messages as wire
from tests.support.bills import recorded_cluster
from tests.support.disks import restart
from tests.support.tickets import crash, look_up
from tests.support.virtual import key, link, run_to_end
from tests.virtual.test_third_copy import any_workers
from tests.virtual.test_tickets_in_doubt import lose_the_holder, served_from_memory
from tests.virtual.test_witnesses_of_old_disks import finished_after_a_copy


def refusal_of(cluster, terms, id):
    order = cluster.app("a").order("b", terms, id=id)
    cluster.run(2)
    return order


def test_a_refused_repeat_of_a_lost_order_says_that_its_id_may_be_in_use():
    cluster = recorded_cluster(seed=1)
    _, disks = finished_after_a_copy(cluster, id="mine")
    restart(cluster, disks)
    cluster.run(3)
    cluster.recorders[0].pause()
    repeat = refusal_of(cluster, key(20), "mine")
    assert repeat.declined.reason is Reason.CATCHING_UP and repeat.id_may_be_in_use


def test_refusals_doubt_an_id_for_one_retention_time_after_a_loss():
    cluster = recorded_cluster(seed=1, retention_s=30)
    _, disks = finished_after_a_copy(cluster)
    cluster.recorders[0].kill()
    restart(cluster, disks)
    cluster.run(3)
    impossible = replace(key(20), min_fidelity=0.999)
    assert refusal_of(cluster, impossible, "early").id_may_be_in_use
    cluster.run(30)
    late = refusal_of(cluster, impossible, "late")
    assert late.declined and not late.id_may_be_in_use


def test_one_store_of_two_settles_a_ticket_in_doubt():
    cluster, order = served_from_memory("a", stores=2)
    for recorder in cluster.recorders:
        recorder.kill()
    lose_the_holder(cluster, "a")
    crash(cluster)
    cluster.run(70)
    assert look_up(cluster, "a", order.name) == "catching_up"
    cluster.recorders[0].revive()
    cluster.run(5)
    assert look_up(cluster, "a", order.name) == "in_doubt"


@pytest.mark.parametrize("store", ["away", "emptied", "emptied, and asked again"])
def test_a_store_whose_twin_is_away_denies_nothing_on_empty_disks(store):
    cluster = recorded_cluster(stores=2, seed=1)
    order, _ = finished_after_a_copy(cluster)
    for recorder in cluster.recorders:
        recorder.kill()
    cluster.inject("kill_station", "a:b", for_s=0.1)
    restart(cluster, dict.fromkeys("ab"))
    if store != "away":
        cluster.recorders[0].replace_store()
        cluster.recorders[0].revive()
    cluster.run(10)
    if store.endswith("again"):  # It has the milestones of the new history by now.
        cluster.inject("kill", "a", for_s=0.1)
        cluster.run(5)
    assert look_up(cluster, "a", order.name) == "catching_up"


def new_network(away, workers=1, *, is_exported=False):
    """So many recorders have yet to start. An exported node cannot know that it is new."""

    class New(Cluster):
        def _start(self):
            for node in self.nodes.values():
                node.is_unstarted = not is_exported
            everyone, self.recorders = self.recorders, self.recorders[away:]
            super()._start()
            self.recorders = everyone

    return New([link()], seed=1, stores=2, timing=Timing(workers=workers))


def assert_plain_answers(cluster, node):
    assert look_up(cluster, node, f"{node}/app/unused") == "unknown"
    assert isinstance(cluster.app(node).ask(wire.Cancel, order=f"{node}/app/unused"), wire.Ok)


@any_workers
@pytest.mark.parametrize("away", [1, 2])
@pytest.mark.parametrize("restarted", ["", "a", "b"])
def test_a_new_network_needs_no_store_to_answer_at_once(away, restarted, workers):
    cluster = new_network(away, workers)
    if restarted:
        cluster.inject("wipe", restarted, for_s=0.1)
        cluster.run(3)
    asked_s = cluster.now_s
    for node in "ab":
        assert_plain_answers(cluster, node)
    assert cluster.now_s < asked_s + 0.5


@any_workers
@pytest.mark.parametrize("away", [1, 2])
def test_a_question_waits_for_the_stores_that_have_yet_to_come(away, workers):
    cluster = new_network(away, workers, is_exported=True)
    for recorder in cluster.recorders[:away]:
        cluster.at(cluster.now_s + 2, recorder.start)
    assert_plain_answers(cluster, "a")


class Growing(Cluster):
    """Its nodes start without the link a:c, which `reload` then adds."""

    def _start(self):
        for name, node in self.nodes.items():
            links = tuple(end for end in node.config.links if {name, end.peer} != {"a", "c"})
            node.config = replace(node.config, links=links)
        super()._start()


def growing_with_a_store_away():
    cluster = Growing([link(), link("b", "c"), link("a", "c")], seed=1, stores=2)
    cluster.run(6)
    cluster.recorders[1].kill()
    return cluster


def unused_id_at(cluster, node):
    cluster.run(5)
    assert run_to_end(cluster, cluster.app("a").order("c", key(20))) == ["fulfilled"]
    cluster.run(5)
    return look_up(cluster, node, f"{node}/app/never-used")


@pytest.mark.parametrize("node", "ac")
def test_a_link_that_running_nodes_add_needs_no_witness(node):
    cluster = growing_with_a_store_away()
    cluster.reload("a"), cluster.reload("c")
    assert unused_id_at(cluster, node) == "unknown"


def test_a_node_that_starts_with_a_new_link_needs_no_witness():
    cluster = growing_with_a_store_away()
    cluster.inject("kill", "c", for_s=0.1)
    cluster.nodes["c"].config = cluster._configs["c"]
    cluster.reload("a")
    assert unused_id_at(cluster, "c") == "unknown"


@pytest.mark.parametrize("node", "ab")
def test_a_restarted_end_learns_from_its_peer_that_no_store_knew_the_link(node):
    cluster = new_network(away=0, is_exported=True)
    cluster.run(5)
    cluster.recorders[0].kill()
    cluster.inject("kill", node, for_s=0.1)
    cluster.run(3)
    assert_plain_answers(cluster, node)


def test_no_question_waits_for_a_store_that_is_long_overdue():
    cluster = new_network(away=1, is_exported=True)
    cluster.run(30)
    asked_s = cluster.now_s
    assert look_up(cluster, "a", "a/app/unused") == "catching_up"
    assert cluster.now_s < asked_s + 0.5


@pytest.mark.parametrize("is_exported", [False, True])
def test_a_store_that_waits_for_its_twin_counts_as_one_that_is_away(monkeypatch, is_exported):
    answer = Questions.answer
    monkeypatch.setattr(
        Questions, "answer", lambda self, now_s, is_filling: answer(self, now_s, is_filling=True)
    )
    monkeypatch.setattr("entlink.records.questions.MAX_WAITED_COMMITS", 1)
    cluster = new_network(away=1, is_exported=is_exported)
    cluster.run(1)
    assert look_up(cluster, "a", "a/app/unused") == ("catching_up" if is_exported else "unknown")
