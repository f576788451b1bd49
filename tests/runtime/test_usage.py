"""`entlink usage` on real processes gives what the clients got, whatever the operator has done."""

import csv
import io
import json
import re
import shutil
import time

import pytest

from entlink import Client
from entlink.runtime.config import files
from entlink.runtime.config.export import export_host
from entlink.runtime.config.network_file import load_network
from entlink.runtime.recorder.asking import asking_store
from entlink.runtime.setup import create_network
from entlink.runtime.supervisor import Supervisor
from entlink.wire.queries import ListOrders, OrdersAnswer
from tests.runtime.test_revocation import move
from tests.support.cluster import APPS, CHAIN, FAST, PATIENCE_S, eventually
from tests.support.commands import await_link, command
from tests.support.traffic import assert_serves


def usage(layout, capsys, *words):
    capsys.readouterr()
    status = command(layout, "usage", "--json", "--per", "total", *words)
    report = json.loads(capsys.readouterr().out)
    assert status == (not report["complete"])
    return report


def stored_rows(layout):
    """Without asking the nodes for any."""
    with asking_store(layout, load_network(layout), PATIENCE_S, fresh=False) as store:
        return store.ask(ListOrders(), OrdersAnswer).rows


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
    assert_billed(layout, capsys, "a:b", len(steps), nodes="b")  # So b has saved the removal.
    cluster.kill_and_restart("b")
    assert_billed(layout, capsys, "a:b", len(steps), nodes="b")
    assert [link["state"] for link in usage(layout, capsys)["links"]] == ["complete"] * 2
    assert [link["link"] for link in usage(layout, capsys, "--no-removed")["links"]] == ["b:c"]


@pytest.mark.parametrize("misses_it", [False, True])
def test_a_removed_link_s_bill_is_settled_though_its_last_end_is_killed(make_cluster, misses_it):
    cluster = make_cluster(CHAIN)
    layout, supervisor = cluster.layout, cluster.supervisor

    def is_settled():
        return command(layout, "usage", "--link", "a:b") in (0, 3)  # complete or presumed

    assert_serves(layout)
    assert command(layout, "remove", "a") == 0
    if misses_it:
        supervisor.kill("b")
    time.sleep(1)  # Spans are dated to the second.
    supervisor.reload()
    if not misses_it:
        eventually(is_settled)
    cluster.kill_and_restart("b")
    eventually(is_settled)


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
        time.sleep(1)  # Spans are dated to the second.


def test_the_time_before_both_disks_were_lost_is_incomplete(make_cluster, capsys):
    cluster = make_cluster(CHAIN)
    layout, since = cluster.layout, ("--since", "2020-01")
    assert_serves(layout)
    eventually(lambda: stored_rows(layout))
    for node in "ab":
        cluster.supervisor.rollback(node, {})
    for node in "ab":
        cluster.supervisor.start(node)
    await_link(layout, "a", "b")
    await_link(layout, "b", "c")
    for words in since, ():
        report = usage(layout, capsys, *words)
        assert [link["state"] for link in report["links"]] == ["incomplete", "complete"]
        assert [row["pairs"] for row in report["rows"]] == [20, 10]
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


def test_a_link_whose_figures_cannot_be_had_is_named_in_every_form(tmp_path, capsys):
    layout = create_network(tmp_path, CHAIN, dict.fromkeys("abc", APPS))
    files.write(layout.hold("a", "stopped"), b"", files.PRIVATE)
    with Supervisor(layout) as supervisor:
        supervisor.wait_ready()
        await_link(layout, "b", "c")
        assert_billed(layout, capsys, "b:c", 1)
        links = usage(layout, capsys)["links"]
        assert [(each["state"], each["asked"]) for each in links] == [
            ("unavailable", None),
            ("complete", "recorder.0"),
        ]
        assert command(layout, "usage", "--csv") == 1
        rows = csv.DictReader(io.StringIO(capsys.readouterr().out))
        assert [(row["link"], row["state"], row["pairs"]) for row in rows] == [
            ("a:b", "unavailable", ""),
            ("b:c", "complete", "10"),
        ]
        assert command(layout, "usage") == 1
        assert "a:b is unavailable" in capsys.readouterr().err


@pytest.mark.parametrize("node", "ab")
def test_one_end_that_has_kept_running_vouches_for_the_bills(make_cluster, capsys, node):
    cluster = make_cluster({("a", "b"): FAST})
    assert_serves(layout := cluster.layout)
    assert_billed(layout, capsys, "a:b", 1)
    cluster.supervisor.kill(node)
    time.sleep(1)  # Spans are dated to the second.
    assert usage(layout, capsys)["complete"]


def test_without_etcd_only_the_first_folder_knows_that_a_lone_end_is_not_replaced(tmp_path, capsys):
    hosts = "127.0.0.1", "127.0.0.2"
    apps = dict.fromkeys("ab", APPS)
    first = create_network(tmp_path / "first", {("a", "b"): FAST}, apps, hosts=hosts)
    here, there = (export_host(first, host, tmp_path / host) for host in hosts)
    with Supervisor(here, hosts[0]):
        with Supervisor(there, hosts[1]):
            await_link(first, "a", "b")
            assert_billed(first, capsys, "a:b", 1)
        eventually(lambda: usage(here, capsys)["links"][0]["state"] == "unverified")
        assert usage(first, capsys)["complete"]
        move(first, "a", host=hosts[1])
        export_host(first, hosts[1], tmp_path / hosts[1])  # Its old host does not hear of this.
        eventually(lambda: usage(first, capsys)["links"][0]["state"] == "unverified")


def test_a_clock_that_is_far_from_the_command_s_is_named(make_cluster, capsys, monkeypatch):
    layout, real = make_cluster({("a", "b"): FAST}).layout, time.time
    await_link(layout, "a", "b")
    for ahead_s, named in (200, []), (400, ["a", "b", "recorder.0"]):
        monkeypatch.setattr(time, "time", lambda ahead_s=ahead_s: real() + ahead_s)
        capsys.readouterr()
        assert command(layout, "usage") == 0
        assert re.findall(r"(\S+)'s clock is -\d+ s from", capsys.readouterr().err) == named


def test_the_bills_of_a_link_whose_ends_are_down_are_there_but_unverified(make_cluster, capsys):
    cluster = make_cluster({("a", "b"): FAST})
    assert_serves(layout := cluster.layout)
    assert_billed(layout, capsys, "a:b", 1)
    for node in "ab":
        cluster.supervisor.kill(node)
    report = eventually(lambda: not (found := usage(layout, capsys))["complete"] and found)
    assert [(row["state"], row["pairs"]) for row in report["rows"]] == [("unverified", 10)]
    assert "a: connection refused" in report["links"][0]["why"]


def test_an_order_is_billed_as_soon_as_it_has_ended(make_cluster, capsys):
    layout = make_cluster(CHAIN, tls=True).layout
    for count in range(1, 6):
        assert_serves(layout)
        report = usage(layout, capsys, "--timeout", PATIENCE_S)
        assert report["complete"] and [row["fulfilled"] for row in report["rows"]] == [count]


@pytest.mark.parametrize("has_served", [False, True])
def test_figures_are_only_presumed_once_both_ends_have_restarted(make_cluster, capsys, has_served):
    cluster = make_cluster(CHAIN)
    layout, supervisor = cluster.layout, cluster.supervisor
    if has_served:
        assert_serves(layout)
        assert_billed(layout, capsys, "a:b", 1)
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


@pytest.mark.parametrize("is_copy", [False, True])
def test_a_planned_stop_of_both_ends_leaves_the_bill_complete(make_cluster, capsys, is_copy):
    cluster = make_cluster(CHAIN)
    layout, supervisor = cluster.layout, cluster.supervisor
    assert_serves(layout)
    assert_billed(layout, capsys, "a:b", 1)
    for node in "ab":
        supervisor.stop(node)
    for mark in [*layout.run.glob("*.clean")] if is_copy else ():
        shutil.copy2(mark, copy := mark.with_name("copy"))
        copy.replace(mark)
    for node in "ab":
        supervisor.start(node)
    for node, peer in "ab", "bc":
        await_link(layout, node, peer)
    assert command(layout, "usage", "--timeout", PATIENCE_S) == (3 if is_copy else 0)


def test_a_node_counts_no_recorder_among_its_clients(make_cluster, capsys):
    layout = make_cluster(CHAIN).layout
    assert_serves(layout)
    assert_billed(layout, capsys, "a:b", 1)
    with Client(layout.credential("c", "operator"), timeout_s=PATIENCE_S) as operator:
        eventually(lambda: operator.inspect().clients == 1)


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
def test_bad_options_name_their_cause(tmp_path, capsys, words, cause):
    assert command(create_network(tmp_path / "network", CHAIN), "usage", *words.split()) == 2
    assert cause in capsys.readouterr().err
