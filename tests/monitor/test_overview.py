"""How two ends' reports become one state, and how states are shown."""

import itertools
from typing import get_args

import pytest

from entlink.model.physics import Measurements
from entlink.monitor.metrics import exposition
from entlink.monitor.overview import assess
from entlink.monitor.probe import NoAnswer
from entlink.monitor.table import MAX_ROWS, as_text
from entlink.monitor.watch import NetworkSnapshot
from entlink.runtime.setup import plan_network
from entlink.wire.client_messages import LinkState
from tests.support.cluster import FAST
from tests.support.monitor import link_report, report

PAIR = plan_network({("a", "b"): FAST}, {})


def both(lead, follower, **fields):
    lead_report = report("a", link_report("b", lead), **fields)
    return {"a": lead_report, "b": report("b", link_report("a", follower))}


@pytest.mark.parametrize(
    ("lead", "follower", "state", "health"),
    [
        ("dark", "busy", "dark", "degraded"),
        ("overloaded", "busy", "overloaded", "ok"),
        ("busy", "overloaded", "busy", "ok"),
        ("idle", "down", "down", "degraded"),
        ("down", "catching_up", "catching_up", "degraded"),
    ],
)
def test_the_lead_decides_unless_an_end_cannot_serve(lead, follower, state, health):
    overview = assess(PAIR, both(lead, follower))
    assert (overview.links[0].state, overview.health) == (state, health)


def test_a_link_that_does_not_serve_always_says_why():
    for states in itertools.product(get_args(LinkState), repeat=2):
        overview = assess(PAIR, both(*states))
        assert (overview.links[0].why is None) == (overview.health == "ok")


@pytest.mark.parametrize(
    ("field", "value", "why"),
    [
        ("disagreements", {"peer": "wire_version"}, "b and a speak different wire versions"),
        ("disagreements", {"station": "own_files_old"}, "the station has moved, and b has older"),
        ("disagreements", {"peer": "its_files_old"}, "b has moved, and a has older files"),
        ("awaits_operator", True, "run `entlink vouch a:b`"),
    ],
)
def test_a_link_that_needs_an_operator_is_down_and_says_what_to_do(field, value, why):
    readings = both("idle", "catching_up")
    setattr(readings["b"].links[0], field, value)
    (link,) = assess(PAIR, readings).links
    assert link.awaits_operator == (field == "awaits_operator")
    assert link.state == "down" and why in link.why


def test_a_silent_node_takes_its_links_down_whatever_its_neighbour_believes():
    overview = assess(PAIR, both("busy", "busy") | {"b": NoAnswer("gone")})
    assert (overview.links[0].state, overview.links[0].why) == ("down", "b does not answer")
    assert [overview.around([node]).health for node in "ab"] == ["degraded", "down"]


def test_an_unwatched_lead_leaves_the_follower_to_speak():
    overview = assess(PAIR, {"b": report("b", link_report("a", "busy"))})
    assert (overview.health, overview.links[0].state, overview.unwatched) == ("ok", "busy", ["a"])


def test_a_link_that_serves_beside_a_stuck_read_is_not_down():
    (link,) = assess(PAIR, both("idle", "idle", disk_trouble="a read has not ended")).links
    assert link.state == "idle"


def test_a_link_that_a_node_has_not_loaded_is_down():
    (link,) = assess(PAIR, both("idle", "idle") | {"b": report("b")}).links
    assert link.state == "down" and "reload" in link.why


@pytest.mark.parametrize(
    ("fields", "state", "health"),
    [
        ({"draining": True}, "draining", "maintenance"),
        ({"disk_trouble": "full"}, "disk_trouble", "degraded"),
    ],
)
def test_a_node_that_refuses_everything_is_not_healthy(fields, state, health):
    overview = assess(PAIR, both("idle", "idle", **fields))
    assert (overview.nodes[0].state, overview.health) == (state, health)


def test_a_link_caught_between_two_orders_is_busy():
    assert assess(PAIR, both("idle", "idle"), {"a:b"}).links[0].state == "busy"
    assert assess(PAIR, both("dark", "idle"), {"a:b"}).links[0].state == "dark"


def test_a_large_network_fits_a_screen_with_the_worst_first():
    names = [f"n{i:03}" for i in range(400)]
    network = plan_network(dict.fromkeys(itertools.pairwise(names), FAST), {})
    readings = {
        name: report(name, *(link_report(p, "overloaded") for p in names[max(i - 1, 0) : i + 2]))
        for i, name in enumerate(names)
    }
    overview = assess(network, readings | {"n399": NoAnswer("gone")})
    lines = as_text(overview).splitlines()
    links = [line.split()[:2] for line in lines if ":n" in line]
    assert links[0] == ["n398:n399", "down"] and len(links) == MAX_ROWS
    assert "links   399: 398 overloaded, 1 down" in lines and len(lines) < 2 * MAX_ROWS
    assert as_text(overview, everything=True).count(":n") == 399


def test_a_noisy_link_is_trouble_and_its_measurements_are_shown():
    at_lead = link_report("b", "noisy")
    at_lead.measured = Measurements(198.7, 0.8014, 1200, 0.22)
    readings = {"a": report("a", at_lead), "b": report("b", link_report("a", "noisy"))}
    overview = assess(PAIR, readings)
    assert overview.health == "degraded"
    assert "a:b noisy 0 0 0 0 0 198.7 0.801 test pairs" in " ".join(as_text(overview).split())
    snapshot = NetworkSnapshot(0, 1, overview, {}, (), readings, ())
    for name, value, needs_token in (
        ("measured_fidelity", 0.8014, True),
        ("measured_pairs_per_second", 198.7, True),
        ("fidelity_loss", 0.22, False),
        ("up", 0.0, False),
    ):
        metrics = exposition(snapshot, traffic=needs_token).decode()
        assert f'entlink_link_{name}{{link="a:b"}} {value}' in metrics


def test_a_link_that_fails_all_that_it_admits_is_trouble():
    readings = both("idle", "idle")
    readings["a"].links[0].fails_all = True
    overview = assess(PAIR, readings)
    assert (overview.health, overview.links[0].state) == ("degraded", "failing")
    assert "no pairs" in overview.links[0].why
