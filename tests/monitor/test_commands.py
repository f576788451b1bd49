"""`entlink status`, `refusals` and `explain`, against real processes."""

import json
import socket

import pytest

from entlink import Refused
from entlink.cli import main
from entlink.runtime.config.network_file import load_network
from entlink.runtime.faults import Fault
from entlink.runtime.linux import now_ns
from tests.support.monitor import eventually

PATIENT = {"min_fidelity": 0.5, "deadline_ms": 600_000}


@pytest.fixture
def run(cluster, capfd):
    def run(*arguments):
        status = main([*arguments, "-d", str(cluster.layout.directory)])
        out, err = capfd.readouterr()
        return status, json.loads(out) if "--json" in arguments else " ".join((out + err).split())

    return run


def states(overview):
    return {view["name"]: view["state"] for view in overview["nodes"] + overview["links"]}


def test_status_follows_a_link_from_idle_to_busy_to_dark(cluster, alice, run):
    eventually(lambda: run("status")[0] == 0)
    assert "health ok nodes 3: 3 idle links 2: 2 idle" in run("status")[1]
    alice.create_measure("b", "bob", pairs=50_000, **PATIENT)
    eventually(lambda: states(run("status", "--json")[1])["a:b"] == "busy")
    cluster.supervisor.set_faults([Fault(0, "dark", "a:b", 600)], now_ns())
    eventually(lambda: states(run("status", "b", "--json")[1])["a:b"] == "dark")
    assert run("status")[0] == 1
    eventually(lambda: run("status", "c")[0] == 0)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_silent_node_is_reported_not_waited_for(cluster, run, fault):
    getattr(cluster.supervisor, fault)("c")
    status, overview = run("status", "--json")
    assert status == 1
    assert {"c": "down", "b:c": "down", "a": "idle"}.items() <= states(overview).items()
    assert "b:c down 0 ? ? ? ? - - c does not answer" in run("status", "c", "--timeout", "1")[1]
    assert run("refusals", "--timeout", "1")[1].endswith("do not answer: c")
    assert run("status", "c", "--timeout", "0.1")[0] == 3
    eventually(lambda: run("status", "a")[0] == 0)
    cluster.supervisor.resume("c")


def test_only_nodes_whose_credentials_are_here_are_asked(cluster, run):
    cluster.credential("c", "operator").unlink()
    eventually(lambda: run("status")[0] == 0)
    assert run("status", "--json")[1]["unwatched"] == ["c"]
    status, complaint = run("status", "c")
    assert status == 2 and "operator.json" in complaint


def test_bad_names_are_explained(cluster, run):
    assert run("status", "z") == (2, "entlink status: the network has no node 'z'")
    assert run("explain", "z/app/1") == (2, "entlink explain: the network has no node 'z'")
    status, complaint = run("explain", "7")
    assert status == 2 and "NODE/APPLICATION/ID" in complaint
    status, text = run("explain", "a/alice/never")
    assert status == 1 and "No node that answered knows it" in text


def test_explain_tells_of_refusals(alice, run):
    with pytest.raises(Refused) as too_big:
        alice.create_keep("b", "bob", pairs=21, together=True, **PATIENT)
    status, text = run("explain", too_big.value.order)
    assert status == 0 and "refused because the link has too few qubits" in text
    assert text.count("(chance ") == len(too_big.value.quote.counter_offers)

    with pytest.raises(Refused) as unwelcome:
        alice.create_keep("b", "alice", pairs=1, **PATIENT)
    story = run("explain", unwelcome.value.order, "--json")[1]
    assert (story["outcome"], story["reason"]) == ("refused", "not_accepting")


def test_every_command_names_a_refusals_cause(alice, run):
    """The order would take nine tenths of the link for two hours."""
    terms = "--measure", "-n", "13000000", "--deadline-ms", "7200000"
    status, said = run("order", "b/bob", "--as", "a/alice", *terms)
    why = "it would have taken the part of the link that is kept for newcomers"
    assert status == 1 and said.startswith("refused: over_share/reserve,") and why in said
    assert "fidelity 0.8 within 2 h" in said and "e+0" not in said

    name = said.split()[-1]
    story = run("explain", name)[1]
    assert "refused (over_share/reserve)" in story and f"refused because {why}." in story
    assert run("explain", name, "--json")[1]["cause"] == "reserve"
    for word in "reserve", "over_share", "over_share/reserve":
        assert run("refusals", word)[1].endswith(f"over_share/reserve: {why}.")
    assert "No node has refused" in run("refusals", "cpu")[1]
    assert "a/alice a:b refused: over_share/reserve 1" in run("status")[1]


def test_refusals_and_failures_are_listed_and_a_flood_hides_none(alice, run):
    def groups(*words):
        listed = run("refusals", *words, "--json")[1]["groups"]
        return {(group["app"], group["reason"]): group for group in listed}

    assert "No node has refused" in run("refusals")[1]
    status, said = run("order", "a/alice", "--as", "b/bob", "-n", "2", "--together")
    name = said.split()[-1]
    assert status == 1 and "(not_accepting)" in run("explain", name)[1]
    order = alice.create_measure("b", "bob", pairs=100_000, **PATIENT)
    order.cancel()
    eventually(lambda: groups("failed"))
    judged = 0
    while judged < 300:  # On a busy machine, the library repeats refusals for `cpu` by itself.
        with pytest.raises(Refused) as refused:
            alice.create_keep("b", "bob", pairs=21, together=True, **PATIENT)
        judged += refused.value.quote.cause != "cpu"

    flood = groups("a/alice", "refused", "b:a").values()
    assert sum(group["count"] for group in flood if group["cause"] != "cpu") == 300
    assert 4 <= max(len(group["recent"]) for group in flood) <= 8
    (failed,) = groups()["alice", "cancelled"]["recent"]
    assert (failed["order"], failed["chance"]) == (order.name, order.chance)
    assert ("alice", "cancelled") in groups("bob")  # Bob is its receiver.
    text = run("refusals", "b/bob")[1]
    assert f"{name} refused: not_accepting 0% 2 stored pairs together" in text
    assert "alice" not in text
    assert "b/bob a:b refused: not_accepting 1" in run("status")[1]


def test_explain_follows_an_order_to_its_failure(alice, run):
    order = alice.create_measure("b", "bob", pairs=100_000, **PATIENT)
    assert "of its 100000 pairs, with" in run("explain", order.name)[1]
    order.cancel()
    eventually(lambda: "b (receiver) says failed" in run("explain", order.name)[1])
    assert "failed (cancelled) alice at a asked bob at b for" in run("explain", order.name)[1]


def test_the_receivers_node_tells_the_story_when_the_requesters_is_paused(cluster, alice, run):
    order = alice.create_measure("b", "bob", pairs=10, **PATIENT)
    assert sum(map(len, order)) == 10
    eventually(lambda: "b (receiver) says fulfilled" in run("explain", order.name)[1])
    cluster.supervisor.pause("a")
    status, text = run("explain", order.name)
    cluster.supervisor.resume("a")
    assert status == 0 and text.startswith(f"{order.name}: fulfilled")
    assert "a (requester) could not be asked" in text


def test_a_node_that_cannot_start_is_shown_with_the_cause_and_no_restart(cluster, dashboard, run):
    def why(overview):
        return overview["nodes"][2]["why"] or ""

    node = load_network(cluster.layout).nodes["c"]
    assert run("stop", "c")[0] == 0
    with socket.create_server((node.host, node.port)):
        assert run("start", "c", "--timeout", "0.1")[0] == 2
        cause = f"it cannot start: cannot listen on {node.host} port {node.port}"
        eventually(lambda: cause in why(run("status", "--json", "--timeout", "0.2")[1]))
        eventually(lambda: cause in why(dashboard.json("api/network")["overview"]))
        eventually(lambda: dashboard.json("api/links/b:c")["link"]["state"] == "down")
    eventually(lambda: dashboard.json("api/network")["overview"]["health"] == "ok")
    assert not dashboard.json("api/network")["unrest"]["restarted"]
    assert {death.part for death in cluster.supervisor.deaths()} == {"c"}
    cluster.supervisor.deaths = list  # The fixture would take the failed starts for crashes.
