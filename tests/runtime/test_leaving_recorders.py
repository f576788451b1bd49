"""No store is given up until another has its bills."""

import asyncio
import os
import shutil
import signal
import sqlite3
import time
from contextlib import closing

import pytest

from entlink.runtime.config import changes
from entlink.runtime.config.export import export_host
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network
from entlink.runtime.config.recorders import load_url, twin_of
from entlink.runtime.config.vault import readable_keyrings
from entlink.runtime.errors import NetworkError
from entlink.runtime.recorder.asking import NoStore, RecorderLine
from entlink.runtime.recorder.leaving import records_at_stake
from entlink.runtime.recorder.lines import CheckFile, Health, Refresh, Refreshed
from entlink.runtime.setup import create_network
from entlink.wire.queries import GetUsage, UsageAnswer
from tests.runtime.test_recorder import (
    FIRST,
    PAIR,
    SECOND,
    ask_only,
    assert_stored,
    damage,
    forget_at_nodes,
)
from tests.support.cluster import FAST, PATIENCE_S, eventually
from tests.support.commands import command
from tests.support.traffic import assert_serves

THIRD = "recorder.2"
UNUSED = "data", "records", "run"
"""A first folder from which nothing has run lacks these."""


@pytest.fixture
def billed(make_cluster):
    assert_serves((cluster := make_cluster(PAIR)).layout)
    assert_stored(cluster.layout, 1)
    return cluster


def test_a_recorder_that_is_down_stays_until_its_twin_has_filled_itself(make_cluster, capsys):
    cluster = make_cluster(PAIR)
    layout, supervisor = cluster.layout, cluster.supervisor
    assert_serves(layout)
    assert_stored(layout, 1)
    supervisor.kill(SECOND)
    supervisor.kill(FIRST)
    shutil.rmtree(layout.store_file(FIRST).parent)
    supervisor.start(FIRST)
    assert_stored(layout, 1, [FIRST])
    assert command(layout, "recorder", "remove", SECOND) == 2
    assert command(layout, "move", SECOND, "--to", "127.0.0.2") == 2
    assert capsys.readouterr().err.count(f"known to have the bills of {SECOND}") == 2
    supervisor.start(SECOND)
    eventually(lambda: command(layout, "recorder", "remove", SECOND) == 0)


@pytest.mark.parametrize("are_disks_lost", [False, True])
def test_a_recorder_that_is_down_stays_if_it_may_have_what_its_twin_lacks(
    billed, capsys, are_disks_lost
):
    layout, supervisor = billed.layout, billed.supervisor
    os.kill(first := supervisor.pids()[FIRST], signal.SIGSTOP)
    try:
        assert_serves(layout)
        assert_stored(layout, 2, [SECOND])
        supervisor.kill(SECOND)
        for node in "ab" if are_disks_lost else "":
            supervisor.wipe(node)
    finally:
        os.kill(first, signal.SIGCONT)
    if are_disks_lost:
        forget_at_nodes(billed)
    assert_serves(layout)
    assert command(layout, "recorder", "remove", SECOND) == (2 if are_disks_lost else 0)
    assert (f"known to have the bills of {SECOND}" in capsys.readouterr().err) == are_disks_lost


def test_a_recorder_of_an_earlier_release_is_named_as_that(billed):
    async def ask_what_it_cannot_read():
        keyrings = readable_keyrings(billed.layout, [FIRST])
        line = await RecorderLine.open(load_network(billed.layout), FIRST, keyrings, PATIENCE_S)
        line.health.nodes = None  # Release 0.6.0 does not say them.
        await line.ask("a later release's request", Health)

    with pytest.raises(NoStore, match="earlier release"):
        asyncio.run(ask_what_it_cannot_read())


@pytest.mark.parametrize("database", [FIRST, SECOND, THIRD])
def test_the_stores_form_one_ring_whichever_recorder_has_the_database(tmp_path, database):
    changes.add_recorders(layout := create_network(tmp_path, PAIR))
    (network := load_network(layout)).recorders[database].database = "postgresql:///bills"
    assert {twin_of(network, name) for name in network.recorders} == {FIRST, SECOND, THIRD}


@pytest.mark.parametrize(
    "setting", ["host=/run/new", "port=2", "dbname=new", "options=-cx", "user=you"]
)
def test_a_second_database_is_refused_if_only_a_setting_names_it(tmp_path, setting):
    url = "postgresql://me:pw@/old?host=/run/old&port=1"
    layout = create_network(tmp_path, PAIR, records=url)
    with pytest.raises(NetworkError, match="only one database"):
        changes.add_recorders(layout, f"{url}&{setting}")
    assert load_url(layout) == url
    changes.add_recorders(layout, url.replace("pw", "other") + "&sslmode=require")


def test_a_second_database_is_refused_and_the_first_keeps_its_password(tmp_path):
    layout = create_network(tmp_path, PAIR, records=(url := "postgresql://me:pw@127.0.0.1:1/old"))
    with pytest.raises(NetworkError, match="only one database"):
        changes.add_recorders(layout, url.replace("old", "new"))
    assert load_url(layout) == url and [*load_network(layout).recorders] == [FIRST]
    changes.add_recorders(layout, url)


def test_of_three_stores_only_its_own_follower_vouches_for_one_that_is_down(billed, capsys):
    layout, supervisor = billed.layout, billed.supervisor
    assert command(layout, "recorder", "add") == 0
    supervisor.reload()
    assert_stored(layout, 1, [SECOND, THIRD])
    supervisor.kill(FIRST)
    supervisor.kill(THIRD)
    shutil.rmtree(layout.store_file(THIRD).parent)
    supervisor.start(THIRD)
    assert_stored(layout, 1, [SECOND, THIRD])
    assert command(layout, "recorder", "remove", FIRST) == 2
    assert f"known to have the bills of {FIRST}" in capsys.readouterr().err


@pytest.mark.parametrize("first", ["move", "remove"])
@pytest.mark.parametrize("second", ["move", "remove"])
def test_two_commands_at_once_do_not_both_rely_on_the_others_store(
    billed, monkeypatch, capsys, first, second
):
    def words(action, name):
        elsewhere = "move", name, "--to", "127.0.0.2"
        return elsewhere if action == "move" else ("recorder", "remove", name)

    def check_and_be_overtaken(*arguments, **options):
        at_stake = records_at_stake(*arguments, **options)
        monkeypatch.undo()
        assert command(billed.layout, *words(second, SECOND)) == 0
        return at_stake

    module = "move" if first == "move" else "recorder"
    monkeypatch.setattr(f"entlink.cli.{module}.records_at_stake", check_and_be_overtaken)
    assert command(billed.layout, *words(first, FIRST)) == 2
    assert f"{SECOND} has just" in capsys.readouterr().err
    assert load_network(billed.layout).recorders[FIRST].host == "127.0.0.1"


def flip_a_row(cluster, recorder):
    """Only a reading of that row, or of the whole file, can notice it."""
    with closing(sqlite3.connect(cluster.layout.store_file(recorder), PATIENCE_S)) as db, db:
        assert db.execute("UPDATE orders SET receiver = 'rot'").rowcount


def test_no_store_leaves_for_one_whose_file_has_rotted_unseen(billed, capsys):
    flip_a_row(billed, FIRST)
    assert command(billed.layout, "recorder", "remove", SECOND) == 2
    assert "is damaged" in capsys.readouterr().err
    eventually(lambda: command(billed.layout, "recorder", "remove", SECOND) == 0)
    assert_stored(billed.layout, 1, [FIRST])


@pytest.mark.parametrize("harm", [flip_a_row, damage])
@pytest.mark.parametrize("is_twin_empty", [False, True])
def test_a_damaged_file_gives_way_only_to_a_twin_with_its_bills(billed, harm, is_twin_empty):
    """The twin has restarted, so it cannot have been in step since."""
    layout, supervisor = billed.layout, billed.supervisor
    aside = layout.store_file(FIRST).with_name("damaged.db")
    if is_twin_empty:
        forget_at_nodes(billed)
    supervisor.kill(SECOND)
    harm(billed, FIRST)
    if is_twin_empty:
        shutil.rmtree(layout.store_file(SECOND).parent)
    assert eventually(lambda: ask_only(layout, FIRST, CheckFile(), Health, fresh=False)).is_damaged
    supervisor.start(SECOND)
    eventually(lambda: ask_only(layout, SECOND, GetUsage(), UsageAnswer))
    if is_twin_empty:
        time.sleep(3)  # It asks its twin every second.
    else:
        assert_stored(layout, 1)
    assert aside.exists() != is_twin_empty


def test_nor_does_it_to_a_twin_that_has_yet_to_hear_of_any_link(billed):
    layout, supervisor = billed.layout, billed.supervisor
    for part in "a", "b", SECOND:
        supervisor.kill(part)
    damage(billed, FIRST)
    shutil.rmtree(layout.store_file(SECOND).parent)
    assert eventually(lambda: ask_only(layout, FIRST, CheckFile(), Health, fresh=False)).is_damaged
    supervisor.start(SECOND)
    eventually(lambda: ask_only(layout, SECOND, GetUsage(), UsageAnswer, fresh=False))
    time.sleep(3)
    assert not layout.store_file(FIRST).with_name("damaged.db").exists()


def test_a_gap_that_the_link_itself_has_named_keeps_no_damaged_file_in_place(billed):
    def has_gap(recorder):
        answer = ask_only(layout, recorder, GetUsage(), UsageAnswer)
        return answer and answer.links[0].gaps

    layout, supervisor = billed.layout, billed.supervisor
    for node in "ab":
        supervisor.kill(node)
    for node in "ab":
        shutil.rmtree(layout.node_disk(node))
        supervisor.start(node)
    eventually(lambda: has_gap(FIRST) and has_gap(SECOND))
    supervisor.kill(SECOND)
    damage(billed, FIRST)
    assert eventually(lambda: ask_only(layout, FIRST, CheckFile(), Health, fresh=False)).is_damaged
    supervisor.start(SECOND)
    assert_stored(layout, 1, states=("incomplete",))


def test_a_recorder_that_has_never_heard_of_a_node_does_not_vouch_for_it(billed):
    changes.add_links(layout := billed.layout, {("c", "d"): FAST})
    network = load_network(layout)
    assert records_at_stake(layout, network, ["c"]) and not records_at_stake(layout, network, ["a"])
    assert "export" in ask_only(layout, FIRST, Refresh(None, 1), Refreshed).unanswered["c"]


@pytest.mark.parametrize("edit", ["link", "apply", "move"])
@pytest.mark.parametrize("has_run", [False, True])
def test_the_edit_that_brings_a_second_host_puts_a_store_there(tmp_path, edit, has_run):
    layout, more = create_network(tmp_path / "first", PAIR, hosts=["h1"]), {("a", "c"): FAST}
    if has_run:
        export_host(layout, "h1", tmp_path / "h1")
    if edit == "link":
        changes.add_links(layout, more, "h2")
    elif edit == "apply":
        changes.match_links(layout, PAIR | more, "h2", lambda *_: True)
    else:
        changes.move_parts(layout, {"b": "h2"})
    hosts = [at.host for at in load_network(layout).recorders.values()]
    assert hosts == ["h1"] * (1 + has_run) + ["h2"]
    export_host(layout, "h2", tmp_path / "h2")


def test_two_stores_that_move_together_pass_their_bills_on_to_a_third(billed):
    layout = billed.layout
    assert command(layout, "recorder", "add") == 0
    billed.supervisor.reload()
    eventually(lambda: not records_at_stake(layout, load_network(layout), [FIRST, SECOND]))
    billed.supervisor.kill(THIRD)
    assert records_at_stake(layout, load_network(layout), [FIRST, SECOND])


@pytest.mark.parametrize("part", [FIRST, "a"])
def test_nothing_is_restored_in_the_first_folder_for_an_exported_part(
    billed, tmp_path, capsys, part
):
    assert command(billed.layout, "backup", part, backup := tmp_path / "backup") == 0
    first = Layout(tmp_path / "first")
    shutil.copytree(billed.layout.directory, first.directory, ignore=lambda *_: UNUSED)
    first.anchor.unlink()
    export_host(first, "127.0.0.1", tmp_path / "exported")
    billed.supervisor.kill(part)
    assert command(first, "restore", part, backup) == 2
    assert "do this on" in capsys.readouterr().err
