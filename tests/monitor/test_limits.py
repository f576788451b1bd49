"""`entlink cancel` and `entlink app limit`, against real processes."""

import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

from entlink import Client, Refused, Unanswered
from entlink.client.session import Session
from entlink.runtime.config.network_file import load_network
from tests.monitor.test_commands import PATIENT, run  # noqa: F401
from tests.support.monitor import eventually


@pytest.fixture
def command(run):  # noqa: F811
    return run


def test_the_operator_cancels_an_order_and_hears_how_any_other_has_ended(cluster, alice, command):
    order = alice.create_measure("b", "bob", pairs=50_000, id="long", wait=True, **PATIENT)
    for _ in range(2):
        status, said = command("cancel", order.name)
        assert status == 0 and ("failed (cancelled)" in said or "have stopped it" in said)
    assert order.outcome().reason == "cancelled"

    done = alice.create_measure("b", "bob", pairs=1, wait=True, **PATIENT)
    assert list(done) and done.outcome().fulfilled
    eventually(lambda: alice.look_up(done).state == "fulfilled")
    for name, status, words in (
        (done.name, 1, ": fulfilled"),
        ("a/alice/none", 1, ": unknown"),
        ("long", 2, "NODE/APPLICATION/ID"),
    ):
        assert (answer := command("cancel", name))[0] == status and words in answer[1]


@pytest.mark.parametrize(("pairs", "status"), [(1, 1), (50_000, 0)])
def test_a_cancel_succeeds_without_the_holder_only_if_pairs_are_missing(
    cluster, alice, command, pairs, status
):
    with Client(cluster.credential("a", "alice")) as away:
        order = away.create_measure("b", "bob", pairs=pairs, wait=True, **PATIENT)
        eventually(lambda: alice.look_up(order.name).committed)
        away.close(detach=True)
    assert command("cancel", order.name)[0] == status


def test_a_cancel_that_one_node_cannot_record_is_not_called_done(cluster, alice, command):
    order = alice.create_measure("b", "bob", pairs=50_000, wait=True, **PATIENT)
    cluster.supervisor.kill("b")
    status, said = command("cancel", order.name, "--timeout", "1")
    assert status == 2 and "may not be cancelled for good" in said


def test_limits_reach_the_link_and_evict_nothing(cluster, alice, command):
    def refusal(**terms):
        try:
            alice.create_measure("b", "bob", **PATIENT | terms).cancel()
        except Refused as refused:
            return refused if refused.quote.limit else None

    def set_limits(*words):
        assert command("app", "limit", "alice", *words)[0] == 0
        cluster.supervisor.reload()

    earlier = alice.create_measure("b", "bob", pairs=50_000, wait=True, **PATIENT)
    set_limits("--max-duration", "5min")
    assert "the operator's limit: max_duration" in str(eventually(lambda: refusal(pairs=10)))
    set_limits("--max-share", "0.01")
    assert "alice 1 (all) share 0.01, duration 5 min" in command("app", "list")[1]
    eventually(lambda: "max_share" in str(refusal(pairs=50_000, deadline_ms=200_000)))
    assert alice.look_up(earlier).state in ("running", "fulfilled")
    earlier.cancel()
    set_limits("--clear")
    assert b"limits" not in cluster.layout.network_file.read_bytes()
    eventually(lambda: not refusal(pairs=10))


def test_limits_outlast_a_new_weight_but_not_their_application(cluster, command):
    assert command("app", "limit", "alice", "--max-share", "0.5")[0] == 0
    assert command("app", "add", "alice", "--weight", "2")[0] == 0
    assert command("app", "remove", "alice", "a")[0] == 0
    assert load_network(cluster.layout).limits["alice"].max_share == 0.5
    assert command("app", "remove", "alice")[0] == 0
    assert not load_network(cluster.layout).limits


@pytest.mark.parametrize(
    ("words", "named"),
    [
        (["alice"], "--max-share"),
        (["alice", "--max-share", "30"], "at most 1"),
        (["alice", "--max-duration", "12"], "such as 90s"),
        (["alice", "--max-duration", "0h"], "positive"),
        (["nobody", "--max-share", "0.5"], "nobody"),
    ],
)
def test_wrong_limits_are_named(command, words, named):
    status, said = command("app", "limit", *words)
    assert status == 2 and named in said


def test_a_cancel_stops_an_order_that_waits_for_its_link(alice, command):
    assert command("drain", "a:b")[0] == 0
    with pytest.raises(Refused):
        alice.create_measure("b", "bob", pairs=1, id="once", **PATIENT)
    assert command("cancel", "a/alice/once")[0] == 0
    with ThreadPoolExecutor() as pool:
        call = pool.submit(
            alice.create_measure, "b", "bob", pairs=1, id="job", wait=True, **PATIENT
        )
        eventually(lambda: alice.look_up("job").waits)
        assert command("cancel", "a/alice/job")[0] == 0
        assert command("drain", "a:b", "--undo")[0] == 0
        with pytest.raises(Unanswered, match="cancelled"):
            call.result()


def test_a_cancel_stops_a_call_that_waits_under_an_id_that_was_refused_before(
    cluster, alice, command, monkeypatch
):
    """She orders from the follower, where a refusal by her receiver uses no ID up."""

    def ask_aside(*args, **fields):
        has_begun.set()
        return really_ask(*args, **fields)

    has_begun, really_ask = threading.Event(), Session.ask_aside
    with Client(cluster.credential("b", "alice")) as sender, ThreadPoolExecutor() as pool:
        place = partial(sender.create_measure, "a", "alice", pairs=1, id="job", **PATIENT)
        with pytest.raises(Refused, match="not_accepting"):
            place()
        monkeypatch.setattr(Session, "ask_aside", ask_aside)
        call = pool.submit(place, wait=True)
        has_begun.wait()
        assert command("cancel", "b/alice/job")[0] == 0
        alice.accept("b/alice")
        with pytest.raises(Unanswered, match="cancelled"):
            call.result()
