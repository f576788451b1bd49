"""Commands and pages that give a wrong answer, on real processes. Most are known issues."""

import pytest

import entlink
from entlink.cli import main
from tests.support.cluster import PATIENCE_S
from tests.support.monitor import running_dashboard
from tests.support.open_bugs import fails_if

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


@fails_if("is_no_neighbour", "it lists only what the nodes have counted for their links")
def test_the_dashboard_lists_a_refusal(cluster, is_no_neighbour):
    be_refused(cluster, "c" if is_no_neighbour else "b", min_fidelity=0.9999)
    with running_dashboard(cluster.layout) as dashboard:
        assert "alice" in dashboard.get("api/refusals")[1]
