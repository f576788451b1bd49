"""Refusals that do not yet name their true cause."""

import pytest

from entlink.model.orders import Reason, Terms
from entlink.virtual.cluster import Cluster
from entlink.wire import client_messages as wire
from tests.support.virtual import link

pytestmark = pytest.mark.xfail(strict=False, raises=AssertionError)


def test_a_link_whose_measured_loss_changes_is_not_said_to_be_down():
    cluster = Cluster([link(success_prob=1e-3, decay_ms=2000)], ["first", "later"], seed=1)
    cluster.app("a", "first").order("b", Terms("keep", 30_000, 0.9, 45_000, False, 0))
    cluster.inject("noisy", "a:b", for_s=20, value=0.17)
    question = {"peer": "b", "terms": Terms("measure", 10, 0.5, 25_000)}
    for _ in range(600):
        cluster.run(0.025)
        quote = cluster.app("a", "later").ask(wire.GetQuote, **question).quote
        assert quote.reason is not Reason.LINK_DOWN
