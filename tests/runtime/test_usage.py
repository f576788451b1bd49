"""`entlink usage` on real processes gives what the clients got, whatever the operator has done."""

import asyncio
import csv
import io
import json
import time

import pytest
from msgspec import msgpack

from entlink.monitor import usage_survey
from entlink.runtime.config.export import export_host
from entlink.runtime.setup import create_network
from entlink.runtime.supervisor import Supervisor
from entlink.wire.usage import decode_page
from tests.runtime.test_revocation import move
from tests.support.cluster import APPS, CHAIN, FAST, eventually
from tests.support.commands import await_link, command
from tests.support.open_bugs import fails_if
from tests.support.traffic import assert_serves


def usage(layout, capsys, *words):
    capsys.readouterr()
    status = command(layout, "usage", "--json", "--per", "total", *words)
    report = json.loads(capsys.readouterr().out)
    assert status == (not report["complete"])
    return report


@pytest.fixture
def no_nodes(monkeypatch):
    monkeypatch.setattr("entlink.cli.usage.sweep", lambda *_: {})


def assert_billed(layout, capsys, link, orders, nodes=None):
    """Each of `assert_serves`'s orders has ten pairs."""

    def is_billed(node):
        report = usage(layout, capsys, "--at", node, "--link", link)
        rows = [(r["app"], r["fulfilled"], r["running"], r["pairs"]) for r in report["rows"]]
        return report["complete"] and rows == [("alice", orders, 0, 10 * orders)]

    eventually(lambda: all(map(is_billed, nodes or link.split(":"))))


def test_usage_outlives_kills_lost_disks_restores_workers_and_removals(
    make_cluster, capsys, tmp_path
):
    cluster = make_cluster(CHAIN)
    layout, supervisor = cluster.layout, cluster.supervisor

    def wipe(node):
        supervisor.rollback(node, {})
        supervisor.start(node)

    def set_workers(count):
        return command(layout, "workers", count, "b") or command(layout, "restart", "b")

    steps = [
        lambda: command(layout, "backup", "b", tmp_path / "b.zip"),
        lambda: cluster.kill_and_restart("b"),
        lambda: set_workers(2),
        lambda: wipe("b"),
        lambda: set_workers(1),
        lambda: command(layout, "restore", "b", tmp_path / "b.zip"),
    ]
    for count, step in enumerate(steps, 1):
        assert not step()
        for node, peer in "ab", "bc":
            await_link(layout, node, peer)
            assert_billed(layout, capsys, f"{node}:{peer}", count)
    assert command(layout, "remove", "a") == command(layout, "reload") == 0
    cluster.kill_and_restart("b")
    assert_billed(layout, capsys, "a:b", len(steps), nodes="b")
    assert [link["asked"] for link in usage(layout, capsys)["links"]] == ["b", "b"]
    assert [link["link"] for link in usage(layout, capsys, "--no-removed")["links"]] == ["b:c"]


def test_a_link_that_the_network_file_has_lost_is_still_billed(make_cluster, capsys):
    layout = make_cluster(CHAIN | {("a", "c"): FAST}).layout
    assert_serves(layout, "a", "c")
    network = json.loads(layout.network_file.read_text())
    del network["links"]["a:c"]
    layout.network_file.write_text(json.dumps(network))
    for _ in "before", "after":
        assert_billed(layout, capsys, "a:c", 1)
        for words in (), ("--node", "c"):
            assert [row["link"] for row in usage(layout, capsys, *words)["rows"]] == ["a:c"]
        assert command(layout, "reload") == 0


@fails_if("is_first_question", "the nodes look like those of a new link")
def test_the_time_before_both_disks_were_lost_is_incomplete(
    make_cluster, capsys, is_first_question
):
    cluster = make_cluster(CHAIN)
    layout, since = cluster.layout, ("--since", "2020-01")
    assert_serves(layout)
    assert is_first_question or usage(layout, capsys, *since)["complete"]
    time.sleep(1)  # Records are dated to the second.
    for node in "ab":
        cluster.supervisor.rollback(node, {})
    for node in "ab":
        cluster.supervisor.start(node)
    eventually(lambda: usage(layout, capsys)["complete"])
    for _ in range(2):
        links = usage(layout, capsys, *since)["links"]
        assert [link["state"] for link in links] == ["incomplete", "complete"]
    assert usage(layout, capsys, *since, "--until", "2021-01")["complete"]


def test_a_node_that_has_moved_has_its_usage(tmp_path, capsys):
    first = create_network(tmp_path / "first", {("a", "b"): FAST}, dict.fromkeys("ab", APPS))
    with Supervisor(first, "127.0.0.1") as here:
        here.wait_ready()
        assert_serves(first)
        move(first, "a", host="127.0.0.2")
        second = export_host(first, "127.0.0.2", tmp_path / "second")
        here.reload()
        with Supervisor(second, "127.0.0.2"):
            await_link(first, "a", "b")
            assert_billed(first, capsys, "a:b", 2)


def test_a_link_whose_figures_cannot_be_had_is_named_in_every_form(make_cluster, capsys):
    cluster = make_cluster(CHAIN)
    layout = cluster.layout
    assert_serves(layout, "b", "c")
    assert_billed(layout, capsys, "b:c", 1)
    for node in "ab":
        cluster.supervisor.kill(node)
    links = usage(layout, capsys)["links"]
    assert [(each["state"], each["asked"]) for each in links] == [
        ("unavailable", None),
        ("complete", "c"),
    ]
    assert command(layout, "usage", "--csv") == 1
    rows = csv.DictReader(io.StringIO(capsys.readouterr().out))
    assert [(row["link"], row["state"], row["pairs"]) for row in rows] == [
        ("a:b", "unavailable", ""),
        ("b:c", "complete", "10"),
    ]
    assert command(layout, "usage") == 1
    assert "a:b is unavailable" in capsys.readouterr().err


def test_figures_are_only_presumed_once_both_ends_have_restarted(make_cluster, capsys):
    cluster = make_cluster(CHAIN)
    layout, supervisor = cluster.layout, cluster.supervisor
    for step in supervisor.kill, supervisor.start:
        for node in "ab":
            step(node)
    for node, peer in "ab", "bc":
        await_link(layout, node, peer)
    capsys.readouterr()
    assert command(layout, "usage", "--csv", "--per", "total") == 3
    out, notes = capsys.readouterr()
    states = {(row["link"], row["state"]) for row in csv.DictReader(io.StringIO(out))}
    assert states == {("a:b", "presumed"), ("b:c", "complete")} and "old disks" in notes


@pytest.mark.usefixtures("no_nodes")
@pytest.mark.parametrize(("turn_s", "expected"), [(60, 4), (0, 12)])
def test_few_nodes_are_asked_at_once_unless_they_are_slow(tmp_path, monkeypatch, turn_s, expected):
    links = {(f"n{number}", "z"): FAST for number in range(12)}
    asked, counts = set(), []

    async def ask(_, node, usages):
        asked.add(node)
        counts.append(len(asked))
        for _ in range(200):
            await asyncio.sleep(0)
        asked.remove(node)

    monkeypatch.setattr(usage_survey.UsageSurvey, "_ask", ask)
    monkeypatch.setattr(usage_survey, "_TURN_S", turn_s)
    command(create_network(tmp_path / "network", links), "usage")
    assert max(counts) == expected


def test_filters_choose_rows(make_cluster, capsys):
    layout = make_cluster(CHAIN).layout
    for node, peer in "ab", "ba", "cb":
        assert_serves(layout, node, peer)
    for words, nodes in {
        "": "abc",
        "--app alice --receiver bob --since 2020-01": "abc",
        "--app b/alice --app c/alice": "bc",
        "--app bob": "",
        "--receiver alice": "",
        "--link b:a": "ab",
        "--node c": "c",
        "--until 2020-01-01T05": "",
    }.items():
        assert (
            "".join(row["node"] for row in usage(layout, capsys, *words.split())["rows"]) == nodes
        )


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        ("--since yesterday", "is no time"),
        ("--since 2027-01-08T17:30", "whole hours"),
        ("--since 2027-02 --until 2027-01", "later than --since"),
        ("--link a:c", "never had a link 'a:c'"),
        ("--at z", "z"),
        ("--at c --link a:b", "leave out the link a:b"),
        ("--app a/b/c", "cannot be the name"),
    ],
)
@pytest.mark.usefixtures("no_nodes")
def test_bad_options_name_their_cause(tmp_path, capsys, words, cause):
    assert command(create_network(tmp_path / "network", CHAIN), "usage", *words.split()) == 2
    assert cause in capsys.readouterr().err


def test_figures_that_cannot_be_read_are_unavailable(make_cluster, capsys, monkeypatch):
    layout = make_cluster(CHAIN).layout
    await_link(layout, "a", "b")
    page_of_0_4_0 = msgpack.encode([True, 0, [], [], None])
    monkeypatch.setattr(usage_survey, "decode_page", lambda _: decode_page(page_of_0_4_0))
    (link,) = usage(layout, capsys, "--link", "a:b", "--timeout", 30)["links"]
    assert link["state"] == "unavailable" and "another release" in link["why"]
