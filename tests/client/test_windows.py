"""Windows through both clients, the commands and the example, on real processes."""

import asyncio
import csv
import json
import pickle
import sys
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta, timezone

import pytest

import entlink
from entlink.cli import main
from entlink.cli.windows import _after_removals
from entlink.model import windows as model
from tests.client.test_examples import EXAMPLES, numbers, output_of, started
from tests.support.cluster import PATIENCE_S, eventually

HOUR = timedelta(hours=1)
NOON = (datetime.now(UTC) + 48 * HOUR).replace(hour=12, minute=0, second=0, microsecond=0)
SMALL = {"pairs_per_s": 10, "qubits": 2}
TERMS = {"pairs": 2, "min_fidelity": 0.7, "deadline_ms": 1000 * PATIENCE_S, "wait": True}


@pytest.fixture
def alice(cluster):
    with entlink.Client(cluster.credential("b", "alice"), timeout_s=PATIENCE_S) as client:
        yield client


@pytest.fixture
def run(cluster, capfd):
    def run(*words):
        status = main([*map(str, words), "-d", str(cluster.layout.directory)])
        return status, "".join(capfd.readouterr())

    return run


def test_windows_are_reserved_found_and_cancelled(alice):
    start = NOON.astimezone(timezone(5.5 * HOUR))
    left, right = (
        alice.reserve(p, **SMALL, start=start, end=start + HOUR, id="noon") for p in "ac"
    )
    other = alice.reserve("a", **SMALL, start=NOON - HOUR, end=NOON)
    assert left == entlink.Window("b/alice/noon", "a", 10, 2, NOON, NOON + HOUR, None)
    assert alice.windows() == [other, left, right]
    assert alice.windows("noon") == [left, right]
    assert (
        alice.quote("a", entlink.Terms("keep", 1, 0.7, 900), window=left).reason == "window_closed"
    )
    assert alice.windows(right) == alice.windows(peer="c") == [right]
    assert alice.windows("none") == alice.cancel_window("none") == []
    assert [each.ended for each in alice.cancel_window("noon")] == ["cancelled"] * 2
    assert [each.ended for each in alice.windows(peer="a")] == [None, "cancelled"]


def test_a_refusal_offers_the_nearest_free_time(alice):
    half = {"pairs_per_s": 1, "qubits": alice.links()[0].calibration.qubits // 2}
    first = alice.reserve("a", **half, start=NOON, end=NOON + HOUR)
    with pytest.raises(entlink.Refused, match="it would fit from") as refused:
        alice.reserve("a", **half, start=NOON + HOUR / 2, end=NOON + 2 * HOUR)
    assert pickle.loads(pickle.dumps(refused.value)).free_start == first.end
    assert alice.reserve("a", **half, start=first.end, end=first.end + 1.5 * HOUR)


@pytest.mark.parametrize(
    ("wrong", "named"),
    [
        ({"start": NOON.replace(tzinfo=None)}, "time zone"),
        ({"end": 1e12}, "time zone"),
        ({"end": NOON}, "must be after"),
        ({"end": NOON + 100 * 24 * HOUR}, "90 days"),
        ({"start": NOON - 99 * HOUR, "end": NOON - 98 * HOUR}, "90 days"),
        ({"pairs_per_s": 0}, "pairs_per_s"),
        ({"id": "a/b"}, "id"),
    ],
)
def test_mistakes_are_named(alice, wrong, named):
    with pytest.raises(entlink.InvalidRequest, match=named):
        alice.reserve("a", **SMALL | {"start": NOON, "end": NOON + HOUR} | wrong)


def test_a_window_that_may_be_reserved_is_named(cluster, alice):
    cluster.supervisor.kill("a")
    alice.timeout_s = 0.5
    with pytest.raises(entlink.EntlinkError, match=r"may or may not be reserved|link_down"):
        alice.reserve("a", **SMALL, start=NOON, end=NOON + HOUR)


def test_every_kind_of_order_names_its_window_and_can_wait_for_it(cluster):
    async def scene(alice, bob):
        async with alice, bob:
            await bob.accept("*/alice")
            soon = datetime.now(UTC) + timedelta(seconds=1.5)
            window = await alice.reserve("a", **SMALL, start=soon, end=soon + HOUR)
            order = await alice.create_keep("a", "bob", **TERMS, window=window, id="own")
            assert datetime.now(UTC) >= window.start
            order.cancel()
            await alice.cancel_window(window)
            standing = {"period_ms": 500, "periods": 2}
            for call in (
                alice.create_keep("a", "bob", **TERMS, window=window),
                alice.create_measure("a", "bob", **TERMS, window=window.id, id="other"),
                alice.create_standing("a", "bob", **TERMS, **standing, window=window),
                alice.create_group([("a", "bob")], **TERMS, window=window),
            ):
                with pytest.raises(entlink.Refused, match="window_closed"):
                    await call

    clients = (
        entlink.AsyncClient(cluster.credential(*who)) for who in (("b", "alice"), ("a", "bob"))
    )
    asyncio.run(asyncio.wait_for(scene(*clients), PATIENCE_S))


def test_no_order_waits_for_a_window_that_opens_after_its_deadline(alice):
    window = alice.reserve("c", **SMALL, start=NOON, end=NOON + HOUR)
    with pytest.raises(entlink.Refused, match="window_closed"):
        alice.create_keep("c", "bob", **TERMS | {"deadline_ms": 3_600_000}, window=window)


def test_a_link_that_cannot_answer_keeps_no_other_from_cancelling(cluster):
    with entlink.Client(cluster.credential("b", "alice"), timeout_s=PATIENCE_S) as alice:
        for peer in "ac":
            alice.reserve(peer, **SMALL, start=NOON, end=NOON + HOUR, id="noon")
        cluster.supervisor.kill("a")
        alice.timeout_s = 8
        with pytest.raises(entlink.NodeBusy, match="node a has yet to confirm"):
            alice.cancel_window("noon")
        eventually(lambda: alice.windows(peer="c")[0].ended == "cancelled")


@pytest.mark.parametrize("call", ["windows", "cancel_window"])
def test_a_window_is_named_by_text(alice, call):
    with pytest.raises(entlink.InvalidRequest, match="`window` must be a Window"):
        getattr(alice, call)(5)


@pytest.mark.parametrize("is_removed", [False, True])
def test_all_windows_of_an_id_are_found(cluster, alice, run, is_removed):
    alice.reserve("a", **SMALL, start=NOON, end=NOON + HOUR, id="noon")
    if is_removed:
        run("link", "remove", "a:b")
        cluster.supervisor.reload()
        eventually(lambda: alice.windows(peer="a")[0].ended)
    assert alice.windows("noon") == alice.windows(peer="a")


@pytest.mark.parametrize("workers", [1, 2])
def test_windows_outlive_the_loss_of_both_disks(cluster, run, workers):
    assert run("workers", workers, "b")[0] == run("restart", "b")[0] == 0
    with entlink.Client(cluster.credential("b", "alice"), timeout_s=PATIENCE_S) as alice:
        kept, gone = (alice.reserve("a", **SMALL, start=NOON, end=NOON + HOUR) for _ in range(2))
        windows = {kept, *alice.cancel_window(gone)}
        eventually(lambda: "cancelled" in run("windows")[1])
        for step in cluster.supervisor.wipe, cluster.supervisor.start:
            for node in "ab":
                step(node)
    cluster.supervisor.wait_ready()
    with entlink.Client(cluster.credential("b", "alice"), timeout_s=PATIENCE_S) as alice:
        eventually(lambda: {*alice.windows(peer="a")} == windows)


def test_the_commands_reserve_list_record_and_cancel(run):
    reserve = "reserve", "--as", "b/alice", "a", "--pairs-per-s", 5, "--for", "90min"
    noon = *reserve, "--qubits", 8, "--start", NOON.isoformat()
    status, said = run(*noon, "--id", "noon", "--json")
    assert status == 0 and json.loads(said)["end"] == f"{NOON + 1.5 * HOUR:%FT%TZ}"
    status, said = run(*noon)
    assert status == 1 and "it would fit from" in said
    status, said = run("order", "--as", "b/alice", "a/bob", "--window", "noon", "--quote")
    assert status == 1 and "window_closed" in said
    assert "b/alice/noon" in run("reserve", "--as", "b/alice", "--list")[1]
    assert run("reserve", "--as", "b/bob", "--cancel", "--id", "b/alice/noon")[0] == 1
    status, said = run("reserve", "--as", "a/operator", "--cancel", "--id", "b/alice/noon")
    assert status == 0 and "cancelled" in said
    eventually(lambda: "cancelled" in run("windows", "--app", "alice")[1])
    (row,) = csv.DictReader(run("windows", "--link", "a:b", "--csv")[1].splitlines())
    assert (row["name"], row["peer"], row["start"]) == ("b/alice/noon", "a", f"{NOON:%FT%TZ}")
    assert run("windows", "--app", "bob") == (0, "No window matches.\n")
    for wrong in ("--start", "2030-01-01T12:00"), ("--for", "1"), ("--for", "999999999d"):
        assert run(*reserve, *wrong)[0] == 2


def test_two_arrays_of_the_example_take_their_readings_in_turn(cluster):
    def array(app):
        credentials = (cluster.credential(node, app) for node in "bac")
        script = sys.executable, EXAMPLES / "sensor_array.py"
        with started(*script, *credentials, "--in-s", 1, "--for-s", 3) as process:
            return numbers("# of # readings", output_of(process))

    with ThreadPoolExecutor() as pool:
        assert all(taken >= 1 for taken, _ in pool.map(array, ("alice", "bob")))


def test_a_window_of_a_link_that_left_with_both_its_nodes_is_listed_as_ended():
    live, over = (model.Window("a/x/w", 1, 0, 0, ms, removals=1) for ms in (6000, 4000))
    assert _after_removals(live, 2, 5).ended == "no_such_link"
    assert (_after_removals(live, 1, 5), _after_removals(over, 2, 5)) == (live, over)


def test_a_list_of_windows_says_if_it_may_be_short(cluster, run):
    eventually(lambda: run("windows") == (0, "No window matches.\n"))
    for node in "ab":
        cluster.supervisor.kill(node)
    status, said = run("windows", "--link", "a:b", "--timeout", PATIENCE_S)
    assert status == 1 and "may lack windows of a:b" in said


@pytest.mark.parametrize("starts_now", [False, True])
def test_the_command_that_reserves_can_be_repeated(cluster, starts_now):
    words = ["reserve", "-d", str(cluster.layout.directory), "--as", "a/alice", "b", "--id", "w"]
    words += [] if starts_now else ["--start", datetime.now(UTC).isoformat()]
    asked = [[*words, "--pairs-per-s", rate, "--for", "1h"] for rate in ("5", "5", "6")]
    assert [main(each) for each in asked] == [0, 0, 1]
