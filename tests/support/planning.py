"""Links, orders and views for the planner's tests."""

from random import Random

from benchmarks.planner.calibration import hardware, poisson
from benchmarks.planner.link_model import Delays, LinkModel
from entlink.model.orders import Terms
from entlink.model.time import MS, SECOND
from entlink.planner import policies
from entlink.planner.interface import Job, View

NOW = 1000 * SECOND
GOOD = hardware(20, 20, 80)
SERIAL = hardware(12, 1, 50)
CAPACITY = 19.2
"""Sensing orders a second on the good link, with no delay."""
SENSING = Terms("keep", 8, 0.9, 200, together=True, hold_ms=5)
ONE_PAIR = Terms("keep", 1, 0.9, 1000, hold_ms=5)
KEY = Terms("measure", 50_000, 0.9, 3 * 3600 * 1000)


def planner(link=GOOD, name="entlink"):
    return policies.create(name, link, Random(0))


def view(now=NOW, ages_ms=(), held=(), handover_ms=1.3, slow_ms=3, crowded_ms=0):
    halves = sorted(now - int(age * MS) for age in ages_ms)
    holds = [(now + int(ms * MS), count) for ms, count in held]
    usual_ns, slow_ns, crowded_ns = (int(ms * MS) for ms in (handover_ms, slow_ms, crowded_ms))
    return View(now, halves, now, holds, usual_ns, slow_ns, crowded_handover_ns=crowded_ns)


def job(terms, now=NOW, flow="a/app", ready=True):
    deadline = now + terms.deadline_ns - terms.verdict_margin_ns
    return Job("a/app/1", flow, 1.0, terms, deadline, terms.pairs, terms.pairs, ready)


def admitted(policy, terms, at=None, flow="a/app"):
    at = at or view()
    new = job(terms, at.now, flow)
    assert policy.admit(new, at).reason is None
    return new


def traffic(seconds, seed=1, **flows):
    """Poisson requests for each `flow=(terms, rate)`."""
    rng = Random(seed)
    return [
        r for flow, (terms, rate) in flows.items() for r in poisson(rng, flow, terms, rate, seconds)
    ]


def play(requests, seconds, link=GOOD, name="entlink", seed=1):
    model = LinkModel(link, planner(link, name), seed, Delays())
    model.run(requests, int(seconds * SECOND))
    return model


def fulfilled(requests, flow=None):
    return sum(r.fulfilled for r in requests if flow in (None, r.flow))


def share_fulfilled(requests, flow):
    return fulfilled(requests, flow) / sum(r.flow == flow for r in requests)


def kept(requests):
    return fulfilled(requests) / sum(r.admitted and r.ended for r in requests)
