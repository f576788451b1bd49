"""What is unknown or stale is shown as unknown, and each change is told from fresh readings."""

import asyncio
import json
from types import SimpleNamespace

import pytest

from entlink.cli import main
from entlink.model.orders import Lost, Quote, Reason, Terms
from entlink.monitor import probe, story, watch
from entlink.monitor.activity import between, sample
from entlink.monitor.overview import assess
from entlink.monitor.probe import NoAnswer
from entlink.monitor.routes import Routes
from entlink.runtime.setup import create_network
from entlink.wire.client_messages import Status
from tests.monitor.test_activity import at
from tests.monitor.test_overview import PAIR, both
from tests.monitor.test_story import ORDER, TERMS, known, told
from tests.support.clocks import SkippingLoop
from tests.support.cluster import CHAIN
from tests.support.monitor import link_report, report

TIMEOUT_S = 6
PEERS = {"a": "b", "b": "ac", "c": "b"}


@pytest.fixture
def layout(tmp_path):
    return create_network(tmp_path / "network", CHAIN, {})


def run(main):
    with asyncio.Runner(loop_factory=SkippingLoop) as runner:
        return runner.run(main)


def watched(layout, monkeypatch, seconds, *, paused=(0, 0), peers=PEERS, meanwhile=None):
    """The last snapshot of a chain whose nodes fulfil 10 orders a second, but for a pause of b.

    Node a also gets 600 pairs every 3 s on its link.
    """

    def now_s():
        return asyncio.get_running_loop().time()

    class Probe:
        def __init__(self, layout, node, timeout_s):
            self.node = node

        async def inspect(self):
            if self.node == "b" and paused[0] <= now_s() < paused[1]:
                await asyncio.sleep(min(TIMEOUT_S, paused[1] - now_s()))
                if now_s() < paused[1]:
                    return NoAnswer("silent")
            state = "down" if paused[0] + 3 < now_s() < paused[1] + 0.1 else "idle"
            batches = int(now_s() / 3) if self.node == "a" else 0
            counters = {"fulfilled": int(10 * now_s()), "pairs": 600 * batches}
            links = (link_report(peer, state, counters=counters) for peer in peers[self.node])
            return report(self.node, *links, uptime_s=100 + now_s())

        async def aclose(self):
            pass

    async def watch_a_while():
        watcher = watch.Watcher(layout, 1, TIMEOUT_S)
        running = asyncio.create_task(watcher.run())
        await asyncio.sleep(seconds / 2)
        meanwhile and meanwhile()
        await asyncio.sleep(seconds / 2)
        running.cancel()
        await asyncio.wait([running])
        return watcher.snapshot

    monkeypatch.setattr(watch, "NodeProbe", Probe)
    monkeypatch.setattr(watch, "time", SimpleNamespace(time=now_s, monotonic=now_s))
    return run(watch_a_while())


def test_a_node_that_is_slow_to_answer_gives_no_rate(layout, monkeypatch):
    history = watched(layout, monkeypatch, 10.5, paused=(5, 99)).history
    assert {(round(s.fulfilled), s.left_out) for s in history if s.time_s < 5} == {(40, 0)}
    assert {(round(s.fulfilled), s.left_out) for s in history if s.time_s > 6} == {(20, 1)}


@pytest.mark.parametrize("tenths", range(10))
def test_a_silent_node_s_links_stop_with_it_and_nothing_goes_down_after_it(
    layout, monkeypatch, tenths
):
    events = watched(layout, monkeypatch, 30, paused=(5, 17.05 + tenths / 10)).events
    told = [(e.subject, e.kind) for e in reversed(events)]
    assert told[:4] == [("b", "down"), ("a:b", "down"), ("b:c", "down"), ("b", "serving")]
    assert sorted(told[4:]) == [("a:b", "serving"), ("b:c", "serving")]
    assert len({e.time_s for e in events if e.kind == "down"}) == 1


@pytest.mark.parametrize("seconds", [40.5, 41.5, 42.5])
def test_a_link_s_rate_is_steady_though_its_pairs_come_in_batches(layout, monkeypatch, seconds):
    assert watched(layout, monkeypatch, seconds).rates["a:b"]["pairs"] == pytest.approx(200, 0.11)


def test_a_link_that_a_node_has_not_loaded_is_an_event(layout, monkeypatch):
    (event,) = watched(layout, monkeypatch, 5, peers=PEERS | {"c": ""}).events
    assert (event.subject, event.kind) == ("b:c", "down") and "reload" in event.detail


def test_a_credential_that_is_added_later_is_used(layout, monkeypatch):
    path = layout.credential("c", "operator")
    aside = path.rename(path.with_name("aside"))
    snapshot = watched(layout, monkeypatch, 10, meanwhile=lambda: aside.rename(path))
    assert snapshot.overview.unwatched == []


def test_a_damaged_credential_is_no_sign_of_a_dead_node(layout, capsys):
    layout.credential("a", "operator").write_text('{"app": "oper')
    assert main(["status", "a", "-d", str(layout.directory)]) == 2
    assert "operator.json is not a credential file" in capsys.readouterr().err


def test_no_list_of_refusals_speaks_for_a_silent_node(layout, monkeypatch, capsys):
    snapshot = watched(layout, monkeypatch, 20, paused=(5, 99))
    answer = Routes(lambda: snapshot, None).get("/api/refusals/", trusted=True)
    assert json.loads(answer.body)["silent"] == ["b"]

    async def silence(*_):
        return NoAnswer("silent")

    monkeypatch.setattr(probe.NodeProbe, "inspect", silence)
    assert main(["refusals", "-d", str(layout.directory)]) == 1
    assert capsys.readouterr().out.startswith("None of the nodes that answered")


def test_a_link_with_a_draining_end_does_not_serve():
    overview = assess(PAIR, both("idle", "idle", draining=True))
    assert (overview.links[0].state, overview.around(["b"]).health) == ("draining", "maintenance")


def test_a_wait_beyond_the_last_bucket_is_shown_as_it_was():
    new = at(2, {"+Inf": 2}, sum_ms=20_000, fulfilled=2)
    assert sample(0, [between(at(1), new)]).wait_ms == (10_000,) * 3


def test_explaining_costs_one_time_out_however_many_are_silent(layout, monkeypatch):
    async def silence(*_):
        await asyncio.sleep(TIMEOUT_S)
        return NoAnswer("silent")

    async def timed():
        told = await story.investigate(layout, "b/alice/1", TIMEOUT_S)
        return asyncio.get_running_loop().time(), {end.node for end in told.ends}

    monkeypatch.setattr(probe.NodeProbe, "look_up", silence)
    assert run(timed()) == (TIMEOUT_S, {*"abc"})


def test_the_refusal_that_the_client_was_told_outranks_running_at_the_other_end():
    refused = Status(ORDER, "unknown", peer="b", terms=TERMS, refusal=Quote(0, Reason.LINK_DOWN))
    assert ": refused (link_down)" in told({"a": refused, "b": known("running", "a")})


@pytest.mark.parametrize(
    ("state", "words"), [("running", "So far both"), ("fulfilled", "It ran to its end. Both")]
)
def test_a_standing_order_is_told_by_its_periods(state, words):
    counts = {"committed": 132, "acknowledged": (132, 128), "void": (Lost(8, 4, "p", "q"),)}
    status = Status(ORDER, state, peer="b", terms=Terms.standing(4, 0.9, 50, 100), **counts)
    text = told({"a": status, "b": NoAnswer("gone")})
    assert f"{words} applications got a set in 31 of its 100 periods" in text
