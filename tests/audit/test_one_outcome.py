"""Promise 3."""

import pytest
from msgspec import structs

from entlink.lab.audit import records as r
from entlink.lab.audit.evidence.links import MS, SECOND
from tests.support.histories import END, KEY, SENSING
from tests.support.open_bugs import fails_if

DEADLINE = SECOND + 200 * MS


@pytest.mark.parametrize(("t", "found"), [(DEADLINE, set()), (DEADLINE + 1, {"late_outcome"})])
def test_the_deadline_is_exact(run, t, found):
    run.failed_order()
    run.change(r.Outcome, "a", t=t)
    assert run.found() == found


def test_the_deadline_runs_on_the_requester_s_clock(run):
    run.failed_order()
    run.change(r.Submitted, deadline_at=DEADLINE - 40_000)
    run.change(r.Outcome, "a", t=DEADLINE - 1)
    assert run.found() == {"late_outcome"}


@pytest.mark.parametrize(
    ("who", "from_ms", "until_ms", "found"),
    [
        (("a", "x"), -10, 99, set()),
        (("*", "*"), -10, 99, set()),
        (("a", "x"), -10, 50, {"late_outcome"}),
        (("a", "x"), 50, 100, {"late_outcome"}),
        (("b", "x"), -10, 99, {"late_outcome"}),
    ],
)
def test_only_the_requester_s_own_freeze_excuses_lateness(run, who, from_ms, until_ms, found):
    run.failed_order()
    run.change(r.Outcome, "a", t=DEADLINE + 100 * MS)
    run.history.append(r.Frozen(DEADLINE + from_ms * MS, *who, DEADLINE + until_ms * MS))
    assert run.found() == found
    assert run.audit().late_while_frozen == (not found)


def test_a_brief_stall_excuses_no_more_than_its_own_length(run):
    run.failed_order()
    run.change(r.Outcome, "a", t=DEADLINE + 3 * MS)
    run.history.append(r.Frozen(DEADLINE - 2 * MS, "*", "*", DEADLINE - MS))
    assert run.found() == {"late_outcome"}


@pytest.mark.parametrize(
    ("frozen_ms", "behind", "found"),
    [
        (50, 300, "timings_undecided?"),
        (50, 290, "late_outcome"),
        (19, 400, "late_outcome"),
        (0, 9999, "late_outcome"),
    ],
)
def test_a_queue_of_outcomes_counts_only_for_as_long_as_the_freeze(run, frozen_ms, behind, found):
    """The process runs for 20 ms after the freeze."""
    run.failed_order()
    run.change(r.Outcome, "a", t=DEADLINE + (frozen_ms + 20) * MS, behind=behind)
    run.history.append(r.Frozen(DEADLINE, "*", "*", DEADLINE + frozen_ms * MS))
    assert run.found() == {found}
    assert run.audit().late_while_frozen == 0


@pytest.mark.parametrize(
    ("chore_us", "behind", "found"),
    [(100, 150, "timings_undecided?"), (90, 150, "late_outcome"), (9999, 70, "late_outcome")],
)
def test_a_cpu_that_is_measured_to_be_slow_gets_longer_for_its_queue(run, chore_us, behind, found):
    run.failed_order()
    run.change(r.Outcome, "a", t=DEADLINE + 70 * MS, behind=behind)
    run.history.append(r.Frozen(DEADLINE, "*", "*", DEADLINE + 50 * MS))
    run.history.append(r.Timed(0, 0, chore_ns=1000 * chore_us))
    assert run.found() == {found}


@fails_if("caches_are_cold", "many short freezes: the audit prices each outcome as if it were warm")
def test_outcomes_that_queue_between_many_short_freezes_are_not_late(run, caches_are_cold):
    """After each of four freezes, the process runs to tell its queue of 16 outcomes."""
    frozen_ns, ran_ns = 22 * MS, 4 * (MS // 2 if caches_are_cold else MS // 10)
    run.failed_order()
    told = DEADLINE + 4 * (frozen_ns + ran_ns)
    for at in range(DEADLINE, told, frozen_ns + ran_ns):
        run.history.append(r.Frozen(at, "a", "x", at + frozen_ns))
    run.change(r.Outcome, "a", t=told, behind=16)
    assert "late_outcome" not in run.found()


def test_a_stall_that_may_be_the_process_s_own_leaves_the_timing_undecided(run):
    run.failed_order()
    run.change(r.Outcome, "a", t=DEADLINE + 9 * MS)
    run.history.append(r.Frozen(DEADLINE - 2 * MS, "*", "*", DEADLINE + 8 * MS, doubtful=True))
    assert run.found() == {"timings_undecided?"}
    assert run.audit().late_while_frozen == 0


def test_another_process_s_freeze_excuses_nothing(run):
    run.failed_order()
    run.change(r.Outcome, "a", t=DEADLINE + 100 * MS)
    run.history += [r.Header(r.VERSION, "host"), r.Frozen(0, "*", "*", END)]
    assert run.found() == {"late_outcome"}


def test_a_dead_node_does_not_excuse_a_missing_outcome(run):
    run.failed_order()
    run.drop(r.Outcome, "a")
    run.fault("kill", "a", 1, 200)
    assert run.found() == {"no_outcome"}


@pytest.mark.parametrize(
    ("killed_at", "found"),
    [
        (SECOND - 1, {"no_outcome"}),
        (DEADLINE - 1, set()),
        (DEADLINE + 10 * MS, {"outcomes_outstanding?"}),
        (DEADLINE + 10 * SECOND, {"no_outcome"}),
    ],
)
def test_a_killed_client_learns_no_outcome(run, killed_at, found):
    run.failed_order()
    run.drop(r.Outcome, "a")
    run.history.append(r.Killed(killed_at, "a", "x"))
    assert run.found() == found


def test_a_client_that_takes_an_order_over_is_owed_its_outcome(run):
    name = run.submit(SECOND, structs.replace(KEY, deadline_ms=5000))
    run.history += [r.Killed(2 * SECOND, "a", "x"), r.Resumed(3 * SECOND, "a", "x", name, 0)]
    run.history.append(r.Outcome(6 * SECOND, "b", "x", name, "failed", "deadline"))
    assert run.found() == {"no_outcome"}


def test_an_order_that_outlasts_the_run_is_open(run):
    run.submit(END - SECOND, KEY)
    assert run.found() == {"outcomes_outstanding?", "receiver_outcomes_outstanding?"}
    assert run.audit().orders[0].outcome == "open"


def test_an_unanswered_order_must_fail_by_its_deadline(run):
    name = run.submit(SECOND, SENSING, chance=None)
    assert run.found() == {"no_outcome"}
    run.history.append(r.Outcome(DEADLINE, "a", "x", name, "failed", "node_unreachable"))
    assert run.found() == set()
    assert run.audit().orders[0].outcome == "unanswered"


def test_the_same_outcome_twice(run):
    run.sensing_order()
    run.history.append(run.find(r.Outcome, "a"))
    assert run.found() == {"two_outcomes"}


def test_a_failure_needs_a_reason(run):
    run.failed_order(reason=None)
    assert run.found() == {"no_reason"}


def test_the_receiver_is_told_the_opposite(run):
    run.sensing_order()
    run.change(r.Outcome, "b", state="failed", reason="deadline")
    assert run.found() == {"contradiction"}


@pytest.mark.parametrize(
    ("state", "found"),
    [
        ("fulfilled", set()),
        ("running", {"left_running"}),
        ("catching_up", set()),
        ("unknown", set()),
        ("failed", {"contradiction"}),
        ("unconfirmed", {"needless_unconfirmed"}),
    ],
)
def test_a_later_look_up(run, state, found):
    name = run.sensing_order()
    run.history.append(r.LookedUp(9 * SECOND, "b", "x", name, 9 * SECOND, state, "deadline"))
    assert run.found() == found


def test_unconfirmed_follows_the_loss_of_the_requesting_client(run):
    run.sensing_order()
    run.swap(run.find(r.Outcome, "a"), r.Killed(SECOND + 51 * MS, "a", "x"))
    run.change(r.Outcome, "b", t=2 * SECOND, state="unconfirmed")
    assert run.found() == set()


@pytest.mark.parametrize(
    ("at_s", "faults", "found"),
    [
        (8, (), set()),
        (9, (("kill", "b"),), {"left_running"}),
        (9, (("kill_station", "a:b"),), {"left_running"}),
        (9, (("kill", "b"), ("kill_station", "a:b")), set()),
    ],
)
def test_a_node_that_knows_the_deadline_soon_stops_saying_running(run, at_s, faults, found):
    name = run.sensing_order()
    for action, target in faults:
        run.fault(action, target, 2, 3)
    run.history.append(r.LookedUp(at_s * SECOND, "b", "x", name, at_s * SECOND, "running"))
    assert run.found() == found


@pytest.mark.parametrize(
    ("target", "with_peer", "back_s", "is_lost"),
    [("b>a", 1, 17, True), ("b>a", 1, 15, False), ("b>a", 0, 17, False), ("a>b", 1, 17, False)],
)
def test_a_holder_is_lost_with_a_node_that_leaves_the_network(
    run, target, with_peer, back_s, is_lost
):
    name = run.sensing_order()
    run.fault("unlink", target, 2, back_s, with_peer)
    run.history.append(r.LookedUp(20 * SECOND, "b", "x", name, 20 * SECOND, "unconfirmed"))
    assert run.found() == (set() if is_lost else {"needless_unconfirmed"})


def test_history_lost_needs_two_lost_disks(run):
    run.sensing_order()
    run.swap(run.find(r.Outcome, "a"), r.Killed(SECOND + 51 * MS, "a", "x"))
    run.change(r.Outcome, "b", t=3 * SECOND, state="unconfirmed", reason="history_lost")
    for action, found in (("kill", {"order_forgotten"}), ("wipe", set())):
        for node in "ab":
            run.fault(action, node, 1.1, 1.2)
        assert run.found() == found


def test_but_not_before_the_deadline(run):
    run.sensing_order()
    run.swap(run.find(r.Outcome, "a"), r.Killed(SECOND + 51 * MS, "a", "x"))
    run.change(r.Outcome, "b", t=SECOND + 150 * MS, state="unconfirmed")
    assert run.found() == {"needless_unconfirmed"}


@pytest.mark.parametrize(
    ("node", "early_ms", "found"),
    [
        ("a", 40, set()),
        ("a", 60, {"needless_unconfirmed"}),
        ("b", 40, {"needless_unconfirmed", "no_outcome"}),
    ],
)
def test_only_an_heir_may_say_it_a_margin_early(run, node, early_ms, found):
    name, at = run.sensing_order(), DEADLINE - early_ms * MS
    run.swap(run.find(r.Outcome, "a"), r.Killed(SECOND + 51 * MS, "a", "x"))
    run.change(r.Outcome, "b", t=3 * SECOND, state="unconfirmed")
    run.history.append(r.Resumed(SECOND + 100 * MS, "a", "x", name, 8))
    run.history.append(r.LookedUp(at, node, "x", name, at, "unconfirmed"))
    assert run.found() == found


@pytest.mark.parametrize(
    ("pairs", "cancelled_s", "restarted", "is_hasty"),
    [
        (40, None, "ab", False),
        (39, 2, "ab", False),
        (39, None, "ab", True),
        (39, 9, "ab", True),
        (40, None, "a", True),
    ],
)
def test_restarts_hasten_it_only_for_an_order_that_was_full_or_stopped(
    run, pairs, cancelled_s, restarted, is_hasty
):
    run.measure(2 * SECOND, name := run.submit(SECOND, KEY), pairs)
    for node in restarted:
        run.fault("kill", node, 3, 4)
    about = 5 * SECOND, "a", "x", name
    run.history += r.Killed(3 * SECOND, "a", "x"), r.Resumed(*about, pairs)
    run.history.append(r.LookedUp(*about, 5 * SECOND, "unconfirmed"))
    run.history += [r.Cancelled(cancelled_s * SECOND, "b", "x", name)] if cancelled_s else []
    assert ("needless_unconfirmed" in run.found()) == is_hasty


@pytest.mark.parametrize(("removed_s", "is_hasty"), [(0.5, True), (3.5, False), (9, True)])
def test_a_removal_stops_only_an_order_that_is_open(run, removed_s, is_hasty):
    run.measure(2 * SECOND, name := run.submit(SECOND, KEY), 39)
    run.fault("kill", "*", 3, 4)
    run.fault("unlink", "a:b", removed_s, removed_s + 0.1)
    about = 5 * SECOND, "a", "x", name
    run.history += r.Killed(3 * SECOND, "a", "x"), r.Resumed(*about, 39)
    run.history.append(r.LookedUp(*about, 5 * SECOND, "unconfirmed"))
    assert ("needless_unconfirmed" in run.found()) == is_hasty


def test_fulfilled_with_too_few_pairs(run):
    name = run.submit(SECOND, KEY)
    run.measure(2 * SECOND, name, 39)
    run.end(3 * SECOND, name)
    assert run.found() == {"false_fulfilment"}


def test_fulfilled_with_too_many_pairs(run):
    name = run.submit(SECOND, KEY)
    run.measure(2 * SECOND, name, 41)
    run.end(3 * SECOND, name)
    assert run.found() == {"too_many_pairs"}


def test_fulfilled_before_the_receiver_had_its_pairs(run):
    run.sensing_order()
    run.change(r.Stored, "b", t=SECOND + 52 * MS)
    assert run.found() == {"false_fulfilment"}


def test_pairs_that_a_killed_client_saved_without_recording_are_unverified(run):
    name = run.key_order()
    t = 3 * SECOND
    run.swap(run.find(r.Measured, "b"), r.Killed(t, "b", "x"), r.Resumed(t, "b", "x", name, 40))
    assert run.found() == {"orders_with_lost_records?", "pair_reports_outstanding?"}


def test_a_set_that_comes_in_two_parts(run):
    name = run.submit(SECOND, SENSING)
    run.store(SECOND + 50 * MS, name, 1)
    run.store(SECOND + 60 * MS, name, 1)
    run.end(SECOND + 61 * MS, name)
    assert run.found() == {"not_together"}


def test_pairs_without_an_acknowledgement(run):
    run.sensing_order()
    run.drop(r.Acknowledged)
    assert run.found() == {"unacknowledged_handover"}


def test_pairs_before_the_acknowledgement(run):
    run.sensing_order()
    run.change(r.Acknowledged, t=SECOND + 51 * MS)
    assert run.found() == {"unacknowledged_handover"}


def test_a_refusal_is_final(run):
    name = run.submit(SECOND, SENSING, chance=None)
    run.history.append(r.Refused(SECOND + MS, "a", "x", name, "hopeless", 0.01))
    assert run.found() == set()
    run.store(SECOND + 50 * MS, name, 2)
    assert run.found() == {"unacknowledged_handover"}


def test_a_receiver_learns_the_outcome_unless_it_is_cut_off(run):
    run.sensing_order()
    run.drop(r.Outcome, "b")
    assert run.found() == {"receiver_not_told"}
    run.fault("pause", "b", 1, 200)
    assert run.found() == {"receiver_outcomes_outstanding?"}


@pytest.mark.parametrize(
    ("requester_killed", "node", "calm_s", "found"),
    [
        (True, "a", 60.999, "receiver_outcomes_outstanding?"),
        (True, "a", 61.001, "receiver_not_told"),
        (True, "b", 3.999, "receiver_outcomes_outstanding?"),
        (True, "b", 4.001, "receiver_not_told"),
        (False, "a", 2.999, "receiver_outcomes_outstanding?"),
        (False, "a", 3.001, "receiver_not_told"),
    ],
)
def test_a_restarted_node_may_wait_for_a_killed_requester(
    run, requester_killed, node, calm_s, found
):
    run.sensing_order()
    run.drop(r.Outcome, "b")
    if requester_killed:
        run.history.append(r.Killed(DEADLINE, "a", "x"))
    run.fault("kill", node, DEADLINE / SECOND, END / SECOND - calm_s)
    assert run.found() == {found}


def test_one_restarted_node_does_not_wait_for_the_holder_of_an_order_that_lacks_pairs(run):
    run.submit(SECOND, SENSING)
    run.history.append(r.Killed(DEADLINE, "a", "x"))
    run.fault("kill", "a", DEADLINE / SECOND, END / SECOND - 4.001)
    assert run.found() == {"receiver_not_told"}
    run.fault("kill", "b", DEADLINE / SECOND, END / SECOND - 4.001)
    assert run.found() == {"receiver_outcomes_outstanding?"}


def test_only_the_loss_of_both_disks_erases_an_order(run):
    run.failed_order(reason="history_lost")
    run.fault("wipe", "a", 1.05, 1.1)
    run.fault("kill", "b", 1.05, 1.1)
    assert run.found() == {"order_forgotten"}
    run.fault("wipe", "b", 1.11, 1.12)
    assert run.found() == set()


@pytest.mark.parametrize(
    ("kills", "rollbacks", "found"),
    [
        ([1.01], [1.02, 1.04], set()),
        ([], [1.02, 1.04], {"order_forgotten"}),
        ([1.01], [1.02], {"order_forgotten"}),
        ([1.01], [0.9, 1.04], {"order_forgotten"}),
        ([1.01], [1.02, 1.08], {"order_forgotten"}),
    ],
)
def test_an_order_that_a_second_old_disk_brings_back_before_its_acknowledgement(
    run, kills, rollbacks, found
):
    run.failed_order(reason="history_lost")
    run.change(r.Acknowledged, t=SECOND + 60 * MS)
    for at_s in kills:
        run.fault("kill", "a", at_s, at_s + 0.01)
    for at_s in rollbacks:
        run.fault("rollback", "b", at_s, at_s + 0.01)
    assert run.found() == found


@pytest.mark.parametrize(
    ("losses", "found"),
    [(("wipe", "rollback"), set()), (("rollback", "wipe"), {"order_forgotten"})],
)
def test_an_empty_disk_brings_no_order_back(run, losses, found):
    run.failed_order(reason="history_lost")
    run.change(r.Acknowledged, t=SECOND + 60 * MS)
    run.fault("kill", "a", 1.01, 1.02)
    for action, at_s in zip(losses, (1.02, 1.04), strict=True):
        run.fault(action, "b", at_s, at_s + 0.01)
    assert run.found() == found


@pytest.mark.parametrize("lacks", [None, "outcome", "kill", "reason"])
def test_nodes_may_forget_only_an_outcome_that_a_dead_receiver_had(run, lacks):
    name, reason = run.key_order(), None if lacks == "reason" else "forgotten"
    if lacks == "outcome":
        run.drop(r.Outcome, "b")
    run.history += [] if lacks == "kill" else [r.Killed(5 * SECOND, "b", "x")]
    run.history.append(r.Outcome(70 * SECOND, "b", "x", name, "unconfirmed", reason))
    assert run.found() == ({"needless_unconfirmed"} if lacks else set())


def test_a_running_order_that_a_look_up_does_not_know(run):
    name = run.key_order()
    run.history.append(r.LookedUp(2 * SECOND, "a", "x", name, 2 * SECOND, "unknown"))
    assert run.found() == {"order_forgotten"}


def test_an_order_that_nobody_submitted(run):
    run.sensing_order()
    run.drop(r.Submitted)
    assert run.found() == {"unknown_order"}


def test_a_receiver_cannot_know_the_outcome_once_both_disks_are_lost(run):
    run.sensing_order()
    run.change(r.Outcome, "b", t=3 * SECOND, state="unconfirmed")
    run.fault("wipe", "a", 1.1, 1.2)
    assert run.found() == {"needless_unconfirmed"}
    run.fault("wipe", "b", 1.1, 1.2)
    assert run.found() == set()


def test_stored_pairs_that_a_new_client_is_told_are_lost_leave_a_doubt(run):
    name = run.sensing_order()
    got = run.find(r.Stored, "b")
    run.history += [
        r.Killed(5 * SECOND, "b", "x"),
        r.Resumed(6 * SECOND, "b", "x", name, 0),
        r.Lost(6 * SECOND, "b", "x", name, got.prefix, got.seqs, got.bells),
    ]
    for node in "ab":
        assert "false_fulfilment" in run.found()
        run.fault("kill", node, 1.1, 1.2)
    assert "false_fulfilment" in run.found()
    run.history.append(r.Killed(4 * SECOND, "a", "x"))
    assert run.found() == {"orders_with_lost_records?", "voids_outstanding?"}


def test_measured_pairs_that_a_new_client_is_told_are_lost_need_both_disks_lost(run):
    name = run.key_order()
    got = run.find(r.Measured, "b")
    run.history += [
        r.Killed(5 * SECOND, "b", "x"),
        r.Resumed(6 * SECOND, "b", "x", name, 20),
        r.Lost(6 * SECOND, "b", "x", name, got.prefix, got.seqs, got.bells),
    ]
    run.fault("rollback", "a", 2, 3)
    assert "false_fulfilment" in run.found()
    run.fault("wipe", "b", 2, 3)
    assert "false_fulfilment" not in run.found()


@pytest.mark.parametrize(
    ("freezes_s", "between_ms", "disconnected", "seems_lost"),
    [
        ([2], 0, True, False),
        ([4], 0, True, True),
        ([4], 0, False, False),
        ([2, 2], 100, True, False),
        ([2, 2], 30, True, True),
        ([2, 2], 30, False, False),
        ([1, 1, 1, 1], 60, True, False),
    ],
)
def test_a_requester_that_is_frozen_and_cut_off_seems_lost(
    run, freezes_s, between_ms, disconnected, seems_lost
):
    name = run.sensing_order()
    at = SECOND + 52 * MS
    for frozen_s in freezes_s:
        run.history.append(r.Frozen(at, "a", "x", at + frozen_s * SECOND))
        at += frozen_s * SECOND + between_ms * MS
    if disconnected:
        run.fault("disconnect", "a/x", 1.1, 1.1)
    run.history.append(r.LookedUp(6 * SECOND, "b", "x", name, 6 * SECOND, "unconfirmed"))
    assert run.found() == (set() if seems_lost else {"needless_unconfirmed"})


@pytest.mark.parametrize(("frozen_s", "found"), [(58, {"needless_unconfirmed"}), (60, set())])
def test_a_requester_that_is_frozen_across_a_restart_is_only_silent(run, frozen_s, found):
    name = run.sensing_order()
    run.history.append(r.Frozen(SECOND + 52 * MS, "a", "x", (1 + frozen_s) * SECOND))
    run.fault("kill", "a", 1.1, 1.2)
    run.history.append(r.LookedUp(62 * SECOND, "b", "x", name, 62 * SECOND, "unconfirmed"))
    assert run.found() == found


@pytest.mark.parametrize(
    ("retention_s", "is_cancelled", "is_found"),
    [(6, True, False), (8, True, True), (None, True, True), (1, False, True)],
)
def test_a_cancelled_order_may_be_forgotten_after_the_retention_time(
    run, retention_s, is_cancelled, is_found
):
    name = run.submit(SECOND, KEY)
    run.history += [r.Cancelled(2 * SECOND, "a", "x", name)] * is_cancelled
    run.history += r.Configured(0, retention_s), r.Killed(2 * SECOND, "a", "x")
    run.history.append(r.LookedUp(9 * SECOND, "b", "x", name, 9 * SECOND, "unknown"))
    assert ("order_forgotten" in run.found()) == is_found


def test_an_order_may_be_forgotten_once_anyone_has_heard_that_it_ended(run):
    name = run.submit(SECOND, KEY)
    run.history += [
        r.Killed(2 * SECOND, "a", "x"),
        r.LookedUp(9 * SECOND, "b", "x", name, 9 * SECOND, "unknown"),
    ]
    assert "order_forgotten" in run.found()
    run.history.append(r.Outcome(3 * SECOND, "b", "x", name, "failed", "cancelled"))
    assert "order_forgotten" not in run.found()
