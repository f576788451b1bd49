"""What makes a hoarder of a flow, and what does not."""

from entlink.model.time import MS, SECOND
from entlink.node.lead.overstays import Overstays


def expected_ms(late_ms, commits):
    """Both ends free each commit's qubits so late."""
    overstays = Overstays()
    for stamp in range(commits):
        overstays.committed(stamp, "a/app", due_at=stamp * SECOND)
        for _ in "ab":
            overstays.freed(stamp, stamp * SECOND + late_ms * MS)
    return overstays.expected_ns("a/app", 5 * SECOND)[0] // MS


def test_one_late_commit_counts_for_nothing_though_both_ends_report_it():
    assert (expected_ms(150, commits=1), expected_ms(150, commits=2)) == (0, 150)


def test_qubits_that_a_paused_node_did_not_reclaim_are_not_held_against_their_flow():
    assert expected_ms(2000, commits=3) == 0
