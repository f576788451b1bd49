"""What the commands list of refused calls, on real processes."""

import pytest

import entlink
from entlink.cli import main
from tests.support.cluster import PATIENCE_S

TERMS = {"pairs": 1, "min_fidelity": 0.7, "deadline_ms": 2000}


def run(cluster, *words):
    return main([*words, "-d", str(cluster.layout.directory)])


def be_refused(cluster, peer, **options):
    """A stall can leave the last try of a call that waits unanswered."""
    ends = (entlink.Refused, entlink.Unanswered) if options.get("wait") else entlink.Refused
    with (
        entlink.Client(cluster.credential("a", "alice"), timeout_s=PATIENCE_S) as alice,
        pytest.raises(ends),
    ):
        alice.create_keep(peer, "bob", **TERMS | options)


@pytest.mark.parametrize("has_an_id", [False, True])
def test_a_call_that_waited_in_vain_is_listed_as_refused(cluster, capfd, has_an_id):
    be_refused(cluster, "b", wait=True, id="job" if has_an_id else None)
    run(cluster, "refusals", "alice")
    assert "not_accepting" in capfd.readouterr().out
