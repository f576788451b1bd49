"""The lead's account of held qubits, whichever of an end's messages comes first."""

import pytest

from entlink.model.delays import Delays
from entlink.model.orders import Terms
from entlink.model.time import MS, SECOND
from entlink.policy import policies
from entlink.policy.job import Job
from tests.support.virtual import link

HOLDER = Terms("keep", 2, 0.8, 1000, False, 30_000)
WHOLE = Terms("keep", 20, 0.5, 2000, True, 5)


@pytest.mark.parametrize("overtakes", [False, True])
@pytest.mark.parametrize("left", [0, 1])
def test_a_release_counts_though_it_overtakes_its_herald(overtakes, left):
    policy = policies.create("entlink", link(decay_ms=2000).calibration, 0.25)
    holder = Job("a/holder", 1, HOLDER, SECOND, 2, Delays())
    assert not policy.admit(holder, 0).reason
    steps = [lambda: policy.bound(holder, [5, 6], 0, 7), lambda: policy.held.freed(5, 1, left, MS)]
    for step in steps[:: -1 if overtakes else 1]:
        step()
    policy.remove(holder, MS)
    policy.held.freed(5, 0, 0, 2 * MS)
    quote = policy.quote(Job("a/other", 1, WHOLE, 3 * SECOND, 20, Delays()), SECOND)
    assert quote.cause == ("qubits" if left else None)


def test_a_hold_gets_no_grant_until_the_measured_order_in_front_has_its_stream():
    policy = policies.create("entlink", link(decay_ms=2000).calibration, 0.25)
    measured = Job("a/app", 1, Terms("measure", 100, 0.8, 900), 900 * MS, 100, Delays())
    holder = Job("a/app", 1, Terms("keep", 10, 0.8, 8000, True, 2000), 8 * SECOND, 10, Delays())
    assert not (policy.admit(measured, 0).reason or policy.admit(holder, 0).reason)
    assert policy.grant(holder, 0)[0] == 0
    policy.queue.granted(measured, 100)
    assert policy.grant(holder, MS)[0] == 10
