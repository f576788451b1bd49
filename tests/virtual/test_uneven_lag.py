"""Chances are true for applications that are late by a different time with each pair."""

from random import Random

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import QuirkyPlayer
from entlink.model.orders import Terms
from entlink.model.time import MS
from tests.support.virtual import link, run_to_end

DELAYS_MS = {
    "uniform": lambda rng: rng.uniform(0, 10),
    "two humps": lambda rng: 15 * (rng.random() < 0.25),
    "long tail": lambda rng: min(rng.paretovariate(1.3), 18),
}
ONE = Terms("keep", 1, 0.9, 120, hold_ms=2)
SEVERAL = Terms("keep", 5, 0.9, 200, hold_ms=2)
SET = Terms("keep", 4, 0.9, 120, together=True, hold_ms=2)


def be_late(monkeypatch, step, nodes, delay_ms):
    """The applications at `nodes` put off this step, each time by `delay_ms`."""
    promptly, rng = getattr(QuirkyPlayer, step), Random(1)

    def late(player, *args):
        if player._node in nodes:
            until = player._clock() + int(delay_ms(rng) * MS)
            player._put_off(lambda: promptly(player, *args), until)
        else:
            promptly(player, *args)

    monkeypatch.setattr(QuirkyPlayer, step, late)


def burst(cluster, terms):
    orders = [cluster.app("a").order("b", terms) for _ in range(25)]
    cluster.run(0.4)
    return [order for order in orders if order.chance]


@pytest.mark.parametrize("delay", DELAYS_MS)
@pytest.mark.parametrize(
    ("step", "nodes", "qubits", "terms"),
    [
        pytest.param("_sooner_or_later", "ab", 1, ONE, id="both take late"),
        pytest.param("_sooner_or_later", "a", 4, SET, id="the lead's takes sets late"),
        pytest.param("_sooner_or_later", "b", 2, SEVERAL, id="the follower's takes late"),
        pytest.param("_release", "b", 1, ONE, id="the follower's releases late"),
    ],
)
def test_bursts_fail_no_more_than_they_were_told(monkeypatch, delay, step, nodes, qubits, terms):
    be_late(monkeypatch, step, nodes, DELAYS_MS[delay])
    cluster = Cluster([link(qubits=qubits, success_prob=1e-2)])
    burst(cluster, terms)  # nothing can foresee the first
    admitted = [order for _ in range(10) for order in burst(cluster, terms)]
    assert len(admitted) >= 30
    failed = sum(not order.outcome.fulfilled for order in admitted)
    assert failed <= 2 * sum(1 - order.chance for order in admitted) + 2


@pytest.mark.parametrize("paused_at", "ab")
@pytest.mark.parametrize("qubits", [1, 4])
def test_one_pause_of_a_prompt_application_costs_it_no_orders(paused_at, qubits):
    def admitted_after(pause_s):
        cluster = Cluster([link(qubits=qubits, success_prob=1e-2)])
        orders = [cluster.app("a").order("b", SEVERAL) for _ in range(3)]
        cluster.run(0.008)
        cluster.inject("pause_app", paused_at, for_s=pause_s)
        run_to_end(cluster, *orders)
        cluster.run(1)
        return len(burst(cluster, SEVERAL))

    assert admitted_after(0.018) >= admitted_after(0.0001)


def test_a_lone_tight_order_is_still_served_to_an_application_that_releases_late(monkeypatch):
    be_late(monkeypatch, "_release", "ab", DELAYS_MS["two humps"])
    cluster = Cluster([link(qubits=4, success_prob=1e-2)])
    burst(cluster, SEVERAL)
    order = cluster.app("a").order("b", Terms("keep", 1, 0.9, 20, hold_ms=2))
    assert run_to_end(cluster, order) == ["fulfilled"]
