"""Once an end has voided its stored pairs, it hands none of them over."""

from entlink.lab.virtual.search.sweep import run_seed


def test_a_client_that_returns_before_its_device_answers_gets_no_void_pair():
    """The peer's acknowledgement commits the pairs, and the client then connects again."""
    assert run_seed(51001380, "programs").failures == []
