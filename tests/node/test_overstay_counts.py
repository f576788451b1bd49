"""What makes a hoarder or a laggard of a flow, and what does not."""

from entlink.model.time import MS, SECOND
from entlink.node.lead.overstays import Lateness, Overstays


def expected_ms(late_ms, commits):
    """Both ends free each commit's qubits so late."""
    overstays = Overstays()
    for stamp in range(commits):
        overstays.committed(stamp, "a/app", stamp * SECOND, due_at=stamp * SECOND)
        for _ in "ab":
            overstays.freed(stamp, stamp * SECOND + late_ms * MS)
    return overstays.expected("a/app", 5 * SECOND).overstay_ns // MS


def test_one_late_commit_counts_for_nothing_though_both_ends_report_it():
    assert (expected_ms(150, commits=1), expected_ms(150, commits=2)) == (0, 150)


def test_qubits_that_a_paused_node_did_not_reclaim_are_not_held_against_their_flow():
    assert expected_ms(2000, commits=3) == 0


def after(lates_ms, gap_ms=100, then_s=0, jitter_ms=0):
    """This end frees each commit's qubits on time, and the other so late."""
    overstays = Overstays()
    for stamp, late_ms in enumerate(lates_ms):
        now = stamp * gap_ms * MS
        overstays.committed(stamp, "a/app", now, due_at=now + 5 * MS)
        overstays.freed(stamp, now + 5 * MS)
        overstays.held(stamp, (5 + late_ms) * MS)
    return overstays.expected("a/app", now + then_s * SECOND, jitter_ms * MS)


def test_a_lag_counts_though_most_commits_have_none():
    assert after([12, 0, 0, 0] * 16) == (0, 4 * MS, 5.5 * MS)


def test_an_even_lag_has_no_spread():
    assert after([4] * 8) == (0, 4 * MS, 0)


def test_one_pause_makes_no_lag_however_many_commits_it_holds_up():
    assert after([0, 0, 18, 16, 14, 12, 10], gap_ms=2) == Lateness()


def test_a_lag_is_forgotten():
    assert after([9] * 8 + [0] * 64) == after([9] * 8, then_s=31) == Lateness()


def test_a_link_whose_own_hand_overs_vary_as_much_does_not_count_that_twice():
    assert after([8, 0, 0, 0] * 16, jitter_ms=8) == Lateness()
