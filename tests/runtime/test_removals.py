"""What a network's files, and the operator's commands, keep of a removed link."""

import asyncio
from types import SimpleNamespace

import pytest

from entlink.cli import restore, steering
from entlink.monitor import story
from entlink.monitor.setbacks import groups_in
from entlink.monitor.wording import tell
from entlink.runtime.config import changes
from entlink.runtime.config.keyring import as_written
from entlink.runtime.config.network_file import load_network
from entlink.runtime.config.rotation import Phase, rotate
from entlink.runtime.parts.desk import DeskAnswer
from entlink.runtime.parts.node_settings import read_node_settings
from entlink.runtime.setup import create_network
from entlink.runtime.supervisor import Supervisor
from entlink.wire.client_messages import Setbacks
from tests.monitor.test_story import known
from tests.support.cluster import CHAIN, eventually
from tests.support.monitor import link_report, report


@pytest.fixture
def layout(tmp_path):
    return create_network(tmp_path / "network", CHAIN, {})


def end_of(layout, node, peer):
    config = read_node_settings(layout, node).config(as_written)
    return next(end for end in (*config.links, *config.removed_links) if end.peer == peer)


def test_the_ends_of_a_removed_link_share_a_new_secret_until_one_leaves(layout):
    seen = {end_of(layout, "a", "b").peer_secrets}

    def changed(removals, *, is_removed):
        ends = end_of(layout, "a", "b"), end_of(layout, "b", "a")
        assert {(end.removals, end.is_removed) for end in ends} == {(removals, is_removed)}
        assert ends[0].peer_secrets == ends[1].peer_secrets not in {(), *seen}
        seen.add(ends[0].peer_secrets)

    changes.remove_link(layout, "a:b")
    changed(1, is_removed=True)
    for phase in Phase:
        rotate(layout, phase)
    changed(1, is_removed=True)
    changes.add_links(layout, {("a", "b"): CHAIN["a", "b"]})
    changed(1, is_removed=False)
    changes.remove_link(layout, "a:b")
    changed(2, is_removed=True)
    changes.remove_node(layout, "a")
    assert end_of(layout, "b", "a").is_peer_gone
    assert "a:b" not in layout.secrets("b").read_text()


@pytest.mark.parametrize(("removed", "left"), ["ab", "ba"])
def test_explain_asks_the_end_that_is_left(layout, monkeypatch, removed, left):
    async def ask(_, node, question, timeout_s):
        assert node == left
        return await question(SimpleNamespace(look_up=look_up))

    async def look_up(_):
        return known("fulfilled", removed)

    monkeypatch.setattr(story, "ask", ask)
    changes.remove_node(layout, removed)
    text = tell(asyncio.run(story.investigate(layout, "a/alice/1", 1)))
    assert text.startswith("a/alice/1: fulfilled")
    assert "could not be asked: it has been removed from the network" in text


def test_refusals_lists_those_of_a_removed_link():
    reading = report("a")
    reading.removed_links = [gone := link_report("b", "down")]
    gone.setbacks = [Setbacks("alice", "refused", None, 3, [])]
    assert [(group.link, group.count) for group in groups_in({"a": reading})] == [("a:b", 3)]


@pytest.mark.parametrize(
    ("remove", "what"), [(changes.remove_link, "a:b"), (changes.remove_node, "a")]
)
def test_a_network_starts_after_a_removal(layout, remove, what):
    remove(layout, what)
    with Supervisor(layout) as supervisor:
        supervisor.wait_ready()
        assert [str(death) for death in supervisor.deaths()] == []


def test_restore_waits_for_the_other_end_of_a_removed_link(layout, monkeypatch):
    changes.remove_link(layout, "a:b")
    with Supervisor(layout) as supervisor:
        supervisor.wait_ready()
        eventually(lambda: steering.report(layout, "a", 5).histories == {"b": "merged"})
    behind = {"a": DeskAnswer(histories={"b": "interrupted"})}
    monkeypatch.setattr(steering, "report", lambda _, node, timeout_s: behind.get(node))
    assert restore._catching_up(layout, load_network(layout), "b") == ["a"]
