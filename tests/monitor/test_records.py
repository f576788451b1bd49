"""What people read from the record store, against real processes."""

import csv
import io
import json
import subprocess
import sys
import time
from contextlib import contextmanager

import pytest

from entlink import Refused
from entlink.cli import main
from tests.support.monitor import eventually

PATIENT = {"min_fidelity": 0.5, "deadline_ms": 600_000}
RECORDERS = "recorder.0", "recorder.1"


@pytest.fixture
def run(cluster, capfd):
    def run(*arguments):
        capfd.readouterr()
        status = main([*arguments, "-d", str(cluster.layout.directory)])
        return status, *capfd.readouterr()

    return run


@pytest.fixture
def history(alice):
    """The names of alice's orders, by what became of them."""
    with pytest.raises(Refused) as refused:
        alice.create_keep("b", "bob", pairs=21, together=True, **PATIENT)
    cancelled = alice.create_measure("b", "bob", pairs=100_000, **PATIENT)
    cancelled.cancel()
    names = {"refused": refused.value.order, "failed": cancelled.name}
    return names | {"fulfilled": fulfil(alice, id="own")}


def fulfil(alice, **options):
    order = alice.create_keep("b", "bob", pairs=2, **PATIENT, **options)
    assert sum(map(len, order)) == 2 and order.outcome().fulfilled
    return order.name


def rows_of(text):
    return [json.loads(line) for line in text.splitlines()]


def outcomes(run, *options):
    return {row["order"]: row["outcome"] for row in rows_of(run("orders", "--json", *options)[1])}


def settled(run, history):
    expected = {history[each]: each for each in ("failed", "fulfilled")}
    eventually(lambda: outcomes(run) == expected)


def test_orders_are_listed_in_each_form_and_filtered(history, run):
    settled(run, history)
    status, table, _ = run("orders")
    assert status == 0 and "failed: cancelled" in table and " ms  2 stored pairs" in table
    rows = list(csv.DictReader(io.StringIO(run("orders", "--csv")[1])))
    assert [(row["order"], row["terms_pairs"], row["reason"]) for row in rows] == [
        (history["failed"], "100000", "cancelled"),
        (history["fulfilled"], "2", ""),
    ]
    assert [*outcomes(run, "--outcome", "failed", "--app", "a/alice")] == [history["failed"]]
    assert [*outcomes(run, "--limit", "1", "--link", "b:a")] == [history["fulfilled"]]
    assert "More orders match" in run("orders", "--limit", "1")[2]
    for other in ("--app=bob", "--receiver=alice", "--link=b:c", "--node=c", "--until=2020-01"):
        assert run("orders", other)[:2] == (0, "No recorded order matches.\n")


@pytest.mark.parametrize(
    ("command", "complaint"),
    [
        ("orders --link a:z", "never had a link 'a:z'"),
        ("orders --json --follow --node z", "has no node 'z'"),
        ("orders --follow", "need --csv or --json"),
        ("orders --json --after 12x", "'12x' is no cursor"),
        ("orders --json --after \udcff", "is no cursor"),
        ("orders --link a:\udcff", "never had a link"),
        ("orders --limit 99999", "at most 20,000 rows"),
        ("levels --last day --since 2027-01", "either --last or --since"),
        ("levels --app a'b", "cannot be the name"),
        ("refusals --since 2027-01-01T10:30", "whole hours"),
        ("windows --receiver bob", "a window has no receiver"),
        ("usage --since 2027-01-01+01:00", "is no time such as"),
        ("orders --until 2027-01-01-05:00", "is no time such as"),
        ("levels --since 2027-01-01T09-12", "is no time such as"),
        ("usage --since 2027-01-01x09", "is no time such as"),
    ],
)
def test_a_mistake_is_named(run, command, complaint):
    status, out, err = run(*command.split())
    assert (status, out) == (2, "") and complaint in err


@pytest.mark.parametrize("command", ["usage", "orders", "orders --follow", "levels", "windows"])
def test_a_mistyped_application_is_an_error_and_no_empty_bill(run, command):
    for option, name in ("--app", "Alice"), ("--app", "b/nobody"), ("--receiver", "bbo"):
        status, out, err = run(*command.split(), "--json", "--app", "a/alice", option, name)
        assert (status, out) == (2, "")
        assert f"no application {name!r}" in err or "a window has no receiver" in err


def test_a_removed_application_still_has_its_bill(history, run):
    settled(run, history)
    assert run("app", "remove", "alice")[0] == 0
    assert len(json.loads(run("usage", "--json", "--app", "a/alice")[1])["rows"]) >= 1


@contextmanager
def following(cluster, cursor):
    words = "orders", "--json", "--follow", "--after", cursor, "-d", cluster.layout.directory
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    with subprocess.Popen([sys.executable, "-m", "entlink", *words], **pipes) as feed:
        try:
            yield feed
        finally:
            feed.terminate()


def test_a_feed_misses_nothing_from_any_line_s_cursor_or_through_an_outage(
    cluster, alice, history, run
):
    def until_fulfilled(name):
        rows = map(json.loads, feed.stdout)
        return next(row for row in rows if (row["order"], row["outcome"]) == (name, "fulfilled"))

    settled(run, history)
    rows = rows_of(run("orders", "--json", "--after", "start")[1])
    assert len(rows) == 2
    for read, row in enumerate(rows, start=1):
        later = outcomes(run, "--after", row["cursor"])
        assert later.keys() >= {each["order"] for each in rows[read:]}
    with following(cluster, rows[-1]["cursor"]) as feed:
        until_fulfilled(fulfil(alice))
        for recorder in RECORDERS:
            cluster.supervisor.kill(recorder)
        meanwhile = fulfil(alice)
        assert feed.stderr.readline().startswith("Waiting, as no record store can be asked")
        cluster.supervisor.start(RECORDERS[1])
        until_fulfilled(meanwhile)


def test_explain_refusals_and_levels_outlive_the_nodes(cluster, alice, history, run):
    with pytest.raises(Refused) as nowhere:
        alice.create_keep("z", "bob", pairs=1, **PATIENT)
    settled(run, history)
    eventually(lambda: "no_such_link" in run("refusals")[1])
    for node in "abc":
        cluster.supervisor.kill(node)

    stories = {fate: " ".join(run("explain", name)[1].split()) for fate, name in history.items()}
    assert "refused because the link has too few qubits" in stories["refused"]
    assert "The link offered instead" in stories["refused"]
    assert "failed (cancelled) alice at a asked bob at b for 100000" in stories["failed"]
    assert "2 pairs delivered, 0 lost" in stories["fulfilled"]
    assert all(f"The record store says {fate}" in text for fate, text in stories.items())
    assert "(no_such_link)" in run("explain", nowhere.value.order)[1]
    assert run("explain", "a/alice/never")[0] == 1

    status, text, complaint = run("refusals", "alice")
    assert status == 1 and complaint.endswith("do not answer: a b c\n")
    assert history["refused"] in text and history["failed"] in text
    assert "No" in run("refusals", "--until", "2020-01")[1]

    status, text, complaint = run("levels", "--json", "--last", "hour")
    assert status == 1 and "may lack orders of a:b, b:c" in complaint
    (level,) = json.loads(text)["levels"]
    assert (level["app"], level["asked"], level["fulfilled"]) == ("alice", 4, 1)
    assert level["refused_by"] == {"too_few_qubits": 1, "no_such_link": 1}
    assert (level["failed_by"], level["waits"]["count"]) == ({"cancelled": 1}, 1)
    assert run("orders")[0] == 1


def test_a_refusal_is_explained_straight_after_a_restart(alice, run):
    """A node saves refusals only from its first housekeeping turn."""
    eventually(lambda: json.loads(run("status", "--json")[1])["nodes"][0]["uptime_s"] > 3)
    with pytest.raises(Refused) as refused:
        alice.create_keep("b", "bob", pairs=21, together=True, **PATIENT)
    assert run("restart", "a")[0] == 0
    assert "refused (too_few_qubits)" in run("explain", refused.value.order)[1]


def test_levels_show_the_periods_that_a_standing_order_missed(alice, run):
    order = alice.create_standing("b", "bob", pairs=1, min_fidelity=0.5, period_ms=200, periods=15)
    assert run("drain", "a:b")[0] == 0
    served = sum(not block.lost for block in order)
    assert order.outcome().fulfilled and served < 15
    eventually(lambda: outcomes(run) == {order.name: "fulfilled"})
    status, text, _ = run("levels", "--by", "link", "--by", "app", "--per", "hour", "--csv")
    (row,) = csv.DictReader(io.StringIO(text))
    assert (status, row["link"], row["app"], row["periods_due"]) == (0, "a:b", "alice", "15")
    assert int(row["periods_served"]) <= served
    assert f"{row['periods_served']} of 15" in run("levels")[1]


def test_without_a_store_the_commands_say_so_and_orders_go_on(cluster, history, run):
    assert "recorder.0  up" in run("status")[1]
    for recorder in RECORDERS:
        cluster.supervisor.kill(recorder)
    for command in "orders", "levels":
        status, out, complaint = run(command)
        assert (status, out) == (2, "") and all(name in complaint for name in RECORDERS)
    _, text, complaint = run("refusals")
    assert history["refused"] in text and "only each node's since its start" in complaint
    assert run("explain", history["refused"])[0] == 0
    assert "Older orders are not known" in run("explain", "a/alice/never")[1]
    status, text, _ = run("status", "--json")
    assert status == 0 and [each["state"] for each in json.loads(text)["recorders"]] == ["down"] * 2


def test_the_dashboard_has_service_levels_and_the_recorders(cluster, history, dashboard):
    def metrics(**options):
        return dashboard.get("metrics", **options)[1]

    labels = 'application="alice",cause="",node="a",outcome="refused",reason="too_few_qubits"'
    eventually(lambda: f"entlink_application_day_orders{{{labels}}} 1.0" in metrics())
    eventually(lambda: 'entlink_link_day_wait_seconds{link="a:b",share="0.5"}' in metrics())
    assert "_day_" not in metrics(signed_in=False) and "bytes" not in metrics(signed_in=False)
    for name in "alice", "a/alice", "b:a":
        answer = dashboard.json(f"api/levels/week/{name}")
        assert answer["total"]["asked"] == 3 and (time.time() - answer["since_s"]) / 3600 >= 168
    assert dashboard.json("api/levels/day/b/alice")["total"] is None
    assert dashboard.get("api/levels/day/alice", signed_in=False)[0] == 401
    assert dashboard.get("api/levels/year/alice")[0] == 404
    for recorder in RECORDERS:
        cluster.supervisor.kill(recorder)
    eventually(lambda: 'trouble{recorder="recorder.1",trouble="down"} 1.0' in metrics())
    status, complaint = dashboard.get("api/levels/day/alice")
    assert status == 502 and "no record store" in complaint
