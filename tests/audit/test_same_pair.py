"""Promises 1 and 4."""

import pytest
from msgspec import structs

from entlink.lab.audit import records as r
from entlink.lab.audit.evidence.links import MS, SECOND
from entlink.lab.audit.evidence.truth import pair_id
from tests.support.histories import END, KEY, LINK, NEXT_PREFIX, PREFIX, SENSING


def test_a_faultless_run_is_clean(run):
    run.sensing_order()
    run.key_order(2 * SECOND)
    run.failed_order(10 * SECOND)
    assert run.found() == set()


@pytest.mark.parametrize("kind", [r.Born, r.MeasuredBatch])
def test_an_id_heralded_twice(run, kind):
    run.sensing_order()
    run.key_order()
    run.truth.append(structs.replace(run.find(kind), t=50 * SECOND))
    assert run.found() == {"pair_id_reused"}


def test_a_label_that_both_ends_have_wrong(run):
    run.sensing_order()
    run.change(r.Born, bell=0)
    assert run.found() == {"wrong_label"}


@pytest.mark.parametrize(
    ("column", "kind"),
    [("bells", "wrong_label"), ("bases", "wrong_measurement"), ("bits", "wrong_measurement")],
)
@pytest.mark.parametrize("node", "ab")
def test_one_wrong_entry_in_a_measured_batch(run, column, kind, node):
    run.key_order()
    values = bytearray(getattr(run.find(r.Measured, node), column))
    values[7] ^= 1
    run.change(r.Measured, node, **{column: bytes(values)})
    assert run.found() == {kind}


def test_the_ends_file_pairs_under_different_orders(run):
    first, second = run.submit(SECOND, KEY), run.submit(SECOND, KEY)
    run.measure(2 * SECOND, first, 40)
    run.change(r.Measured, "b", order=second)
    run.measure(2 * SECOND, second, 40)
    run.change(r.Measured, "b", order=first)
    run.end(3 * SECOND, first)
    run.end(3 * SECOND, second)
    assert run.found() == {"pair_in_two_orders", "unreported_pair", "false_fulfilment"}


def test_pairs_that_were_never_heralded(run):
    run.key_order()
    run.drop(r.MeasuredBatch)
    assert run.found() == {"pair_never_made"}


def test_pairs_whose_truth_was_lost_are_unverified(run):
    run.key_order()
    run.swap(run.find(r.MeasuredBatch), r.Down(2 * SECOND, 4 * SECOND, "a:b", truth_lost=True))
    assert run.audit().unverified == {"pairs_without_truth": 20}
    run.change(r.Measured, "b", bells=bytes(20))
    assert run.found() == {"pairs_without_truth?", "wrong_label"}


def test_truth_that_just_stops_leaves_later_pairs_unverified(run):
    run.key_order()
    run.drop(r.MeasuredBatch)
    run.closed = False
    assert run.found() == {"pairs_without_truth?"}


def test_pairs_of_another_link(run):
    run.links["a:c"] = LINK
    name = run.submit(SECOND, SENSING)
    run.store(SECOND + 50 * MS, name, 2, prefix="a:c/00000001-00000000000000aa/")
    assert "wrong_link" in run.found()


def test_stored_pairs_for_a_measured_order(run):
    name = run.submit(SECOND, KEY)
    run.store(2 * SECOND, name, 40)
    run.end(3 * SECOND, name)
    assert run.found() == {"wrong_mode"}


def test_an_order_that_reaches_a_stranger(run):
    name = run.sensing_order()
    run.history.append(r.Incoming(SECOND, "b", "eve", name, SENSING))
    assert run.found() == {"wrong_application"}


def test_a_receiver_that_is_told_other_terms(run):
    run.sensing_order()
    run.change(r.Incoming, terms=structs.replace(SENSING, min_fidelity=0.5))
    assert run.found() == {"wrong_terms"}


class TestOneSidedPairs:
    @pytest.fixture(autouse=True)
    def missed_at_b(self, run):
        self.name = run.submit(SECOND, SENSING)
        run.store(SECOND + 50 * MS, self.name, 2)
        run.end(SECOND + 190 * MS, self.name, "failed", "handover_missed")
        missed = run.find(r.Stored, "b")
        run.swap(missed, r.Lost(2 * SECOND, "b", "x", self.name, PREFIX, missed.seqs, missed.bells))
        void = r.Void(2 * SECOND, "a", "x", self.name, pair_id(PREFIX, 1), pair_id(PREFIX, 2))
        run.history.append(void)

    def test_lost_and_void_keep_the_promise(self, run):
        assert run.found() == set()
        assert (run.audit().pairs_one_sided, run.audit().pairs_delivered) == (2, 0)

    def test_a_lost_pair_has_a_label_too(self, run):
        run.change(r.Lost, bells=bytes(2))
        assert run.found() == {"wrong_label"}

    def test_a_void_that_misses_a_pair(self, run):
        run.change(r.Void, last_pair=pair_id(PREFIX, 1))
        assert run.found() == {"void_not_told"}

    def test_a_void_held_up_by_an_open_fault(self, run):
        run.drop(r.Void)
        run.fault("cut", "b>a", 1, 200)
        assert run.found() == {"voids_outstanding?"}

    @pytest.mark.parametrize(
        ("fault", "found"),
        [
            (("kill", "b", 1, 50), "unreported_pair"),
            (("kill", "b", 1, 200), "pair_reports_outstanding?"),
            (("cut", "b:a", 1, 99), "pair_reports_outstanding?"),
            (("kill", "c", 1, 200), "unreported_pair"),
            (("dark", "a:b", 1, 200), "unreported_pair"),
            (("loss", "*", 0, 200, 0.01), "unreported_pair"),
            (("wipe", "b", 1, 2), "unreported_pair"),
        ],
    )
    def test_only_an_open_fault_excuses_silence(self, run, fault, found):
        run.drop(r.Lost)
        run.fault(*fault)
        assert run.found() == {found}

    @pytest.mark.parametrize(
        ("second_wipe_s", "found"), [(2.1, "pair_reports_outstanding?"), (9, "unreported_pair")]
    )
    def test_losing_both_disks_excuses_it_too(self, run, second_wipe_s, found):
        run.drop(r.Lost)
        run.fault("wipe", "b", 1, 2)
        run.fault("rollback", "a", second_wipe_s, 10, 5)
        assert run.found() == {found}

    @pytest.mark.parametrize(
        ("node", "at", "found"),
        [
            ("b", SECOND + 49 * MS, "pair_reports_outstanding?"),
            ("b", SECOND - MS, "unreported_pair"),
            ("a", 2 * SECOND, "unreported_pair"),
        ],
    )
    def test_only_the_silent_application_s_own_death_excuses_it(self, run, node, at, found):
        run.drop(r.Lost)
        run.history.append(r.Killed(at, node, "x"))
        assert run.found() == {found}


def test_a_void_for_a_pair_that_the_other_end_has(run):
    name = run.sensing_order()
    run.history.append(r.Void(2 * SECOND, "a", "x", name, pair_id(PREFIX, 2), pair_id(PREFIX, 2)))
    assert run.found() == {"false_void"}


@pytest.mark.parametrize(
    ("was_lost", "old_disks", "at_s", "is_false"),
    [(True, "ab", 4, False), (False, "ab", 4, True), (True, "b", 4, True), (True, "ab", 1.5, True)],
)
def test_a_true_void_may_be_undone_only_by_two_later_old_disks(
    run, was_lost, old_disks, at_s, is_false
):
    name, pair = run.submit(SECOND, KEY), pair_id(PREFIX, 1)
    run.measure(2 * SECOND, name, 1)
    batch, about = run.find(r.Measured, "b"), ("b", "x", name)
    first = r.Lost(batch.t, *about, PREFIX, batch.seqs, batch.bells) if was_lost else batch
    again = r.Resumed(5 * SECOND, *about, 0), structs.replace(batch, t=5 * SECOND)
    run.swap(batch, first, r.Killed(3 * SECOND, "b", "x"), *again)
    run.history.append(r.Void(2 * SECOND + MS, "a", "x", name, pair, pair))
    for node in old_disks:
        run.fault("rollback", node, at_s, at_s + 0.1)
    assert ("false_void" in run.found()) == is_false


@pytest.mark.parametrize("in_doubt", [False, True])
@pytest.mark.parametrize("is_killed", [False, True])
def test_only_a_void_in_doubt_may_be_untrue_and_only_after_a_fault(run, in_doubt, is_killed):
    name, pair = run.sensing_order(), pair_id(PREFIX, 2)
    run.history.append(r.Void(3 * SECOND, "a", "x", name, pair, pair, in_doubt))
    if is_killed:
        run.history.append(r.Killed(2 * SECOND, "b", "x"))
    assert run.found() == (set() if in_doubt and is_killed else {"false_void"})


@pytest.mark.parametrize("faults", [[("disconnect", "b")], [("kill", "a"), ("kill", "b")]])
@pytest.mark.parametrize(("away_s", "found"), [(0.1, {"false_void"}), (3, set())])
def test_a_running_application_must_be_away_for_its_pairs_to_be_in_doubt(
    run, faults, away_s, found
):
    name, pair = run.sensing_order(), pair_id(PREFIX, 2)
    for action, target in faults:
        run.fault(action, target, 2, 2.1)
    run.history.append(r.Frozen(2 * SECOND, "b", "x", int((2 + away_s) * SECOND)))
    run.history.append(r.Void(6 * SECOND, "a", "x", name, pair, pair, True))
    assert run.found() == found


def test_a_measured_order_makes_up_what_a_disk_lost(run):
    name = run.submit(SECOND, KEY)
    run.measure(2 * SECOND, name, 30)
    lost = run.measure(3 * SECOND, name, 10, lost_at="b")
    ends = pair_id(PREFIX, lost[0]), pair_id(PREFIX, lost[-1])
    run.history.append(r.Void(3 * SECOND, "a", "x", name, *ends))
    run.measure(4 * SECOND, name, 10, prefix=NEXT_PREFIX)
    run.truth.append(r.Closed(5 * SECOND, "a:b"))
    run.end(5 * SECOND, name)
    assert run.found() == set()
    assert (run.audit().pairs_delivered, run.audit().pairs_one_sided) == (40, 10)


def test_a_batch_in_flight_at_the_end_is_unverified_but_a_skipped_one_is_not(run):
    name = run.submit(END - 2 * SECOND, KEY)
    run.measure(END - SECOND, name, 10)
    run.drop(r.Measured, "b")
    assert "pair_reports_outstanding?" in run.found()
    run.measure(END - MS, name, 10)
    assert "unreported_pair" in run.found()


def test_two_pairs_swapped(run):
    run.sensing_order()
    batch = run.find(r.Stored, "b")
    run.change(r.Stored, "b", seqs=batch.seqs[::-1], bells=batch.bells[::-1])
    assert run.found() == {"out_of_order"}


def test_an_older_epoch_after_a_newer_one(run):
    name = run.submit(SECOND, KEY)
    run.measure(2 * SECOND, name, 20, prefix=NEXT_PREFIX)
    run.measure(3 * SECOND, name, 20, prefix=PREFIX)
    run.end(4 * SECOND, name)
    assert run.found() == {"out_of_order"}


@pytest.mark.parametrize(("cursor", "found"), [(None, {"out_of_order"}), (20, set())])
def test_a_batch_comes_again_only_to_a_client_that_resumed_before_it(run, cursor, found):
    name = run.key_order()
    batch = run.find(r.Measured, "b")
    resumed = [] if cursor is None else [r.Resumed(batch.t, "b", "x", name, cursor)]
    run.swap(batch, batch, r.Killed(batch.t, "b", "x"), *resumed, batch)
    assert run.found() == found


@pytest.mark.parametrize(
    ("faults", "excused"),
    [
        ([], False),
        ([("kill", "a", 1.1, 1.15)], False),
        ([("kill_station", "a:b", 1.1, 1.15)], False),
        ([("kill", "a", 1.1, 1.15), ("cut", "a:b", 1.1, 1.15)], False),
        ([("kill", "a", 1.1, 1.15), ("kill", "b", 9, 10)], False),
        ([("kill", "a", 1.1, 1.15), ("kill", "b", 1.1, 1.15)], True),
        ([("kill", "a", 1.1, 1.15), ("kill_station", "a:b", 1.1, 1.15)], True),
        ([("wipe", "b", 1.1, 1.15), ("pause_station", "a:b", 1.1, 3)], True),
    ],
)
def test_a_pair_that_was_never_made_is_in_doubt_only_if_nobody_could_know(run, faults, excused):
    name = run.failed_order(reason="handover_missed")
    for node in "ab":
        run.history.append(r.Lost(3 * SECOND, node, "x", name, PREFIX, [1], b"\0", in_doubt=True))
    for fault in faults:
        run.fault(*fault)
    assert run.found() == (set() if excused else {"pair_never_made"})


@pytest.mark.parametrize(
    ("back_s", "served_s", "excused"), [(3.99, 1, True), (1.9, 1, False), (2.5, 3, False)]
)
def test_an_order_can_go_to_a_station_whose_restart_is_unknown(run, back_s, served_s, excused):
    run.sensing_order(served_s * SECOND)
    name = run.submit(4 * SECOND, SENSING)
    run.end(4 * SECOND + 150 * MS, name, "failed", "handover_missed")
    for node in "ab":
        run.history.append(r.Lost(5 * SECOND, node, "x", name, PREFIX, [9], b"\0", in_doubt=True))
    run.fault("kill_station", "a:b", 1.1, back_s)
    run.fault("kill", "a", 4.1, 4.12)
    assert run.found() == (set() if excused else {"pair_never_made"})


def test_a_silent_station_puts_no_pair_in_doubt_while_its_order_has_time(run):
    name = run.submit(SECOND, structs.replace(SENSING, deadline_ms=20_000))
    run.end(3 * SECOND, name, "failed", "handover_missed")
    for node in "ab":
        run.history.append(r.Lost(3 * SECOND, node, "x", name, PREFIX, [1], b"\0", in_doubt=True))
    run.fault("kill", "a", 1.1, 1.15)
    run.fault("pause_station", "a:b", 1.1, 4)
    assert run.found() == {"pair_never_made"}
