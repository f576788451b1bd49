"""Two old disks offer an earlier admission as a new order. It is a known issue."""

import pytest
from msgspec.structs import replace

from entlink.client.book import OrderBook
from entlink.lab.virtual.search.sweep import case_of
from entlink.lab.virtual.search.trial import run_case


@pytest.mark.xfail(reason="old disks lack the later one", raises=AssertionError, strict=True)
def test_a_client_that_does_not_know_the_later_admission_gets_no_lower_ids(monkeypatch):
    """The patch stands for a client that never had the order. About one life in four fails."""
    monkeypatch.setattr(OrderBook, "declines_as_earlier", lambda *_: False)
    case = case_of(88000030, "turmoil", False)
    for life in case.seed, *range(60):
        assert run_case(replace(case, seed=life)).failures == [], life
