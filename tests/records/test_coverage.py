"""`complete` needs proof, and all other time is named."""

from random import Random

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from entlink.model.orders import Reason
from entlink.model.time import NEVER
from entlink.records.coverage import Asked, Known, has_all_of
from entlink.records.database import StoreError
from entlink.records.former import decode_known
from entlink.wire import queries
from entlink.wire.recording import OldUsage, RefusalTotal, Totals
from entlink.wire.records import Counts
from tests.support.recording import HOUR, HOUR_MS, MEASURED, START_MS, numbered, order, span

START_S = START_MS // 1000


@pytest.mark.parametrize(("lost", "state"), [(False, "presumed"), (True, "incomplete")])
def test_a_hole_between_spans_marks_its_hour_until_it_is_filled(host, lost, state):
    host.now_s = START_S + 3 * 3600
    spans = [span(START_MS, START_MS + 4_000_000, lost=True)]
    spans.append(span(START_MS + 5_000_000, host.now_s * 1000, lost=lost))
    host.send(order(1), order(3700), order(7300), spans=spans)
    assert [row.state for row in host.usage("hour")] == ["complete", state, "complete"]
    coverage = host.coverage()
    assert coverage.gaps + coverage.presumed == [(START_S + 4000, START_S + 5000)]
    assert (coverage.state, coverage.since_s) == (state, START_S)
    assert host.coverage(since=HOUR + 2).state == "complete"
    assert host.ask(queries.GetLevels()).levels[0].state == state
    host.vouch()
    assert host.coverage().state == "complete"


def test_orders_before_the_first_span_are_not_complete(host):
    host.send(order(1))
    assert host.coverage().state == host.usage()[0].state == "unavailable"
    host.vouch(since_ms=START_MS + 60_000)
    assert host.coverage().presumed == [(START_S + 1, START_S + 60)]


def test_a_silent_link_is_unverified_unless_it_was_removed(host):
    host.send(spans=[span(START_MS, host.now_s * 1000)])
    host.now_s += 100
    assert host.coverage().state == "complete"
    (silent,) = host.ask(queries.GetUsage(), {}).links
    assert (silent.state, silent.unverified) == ("unverified", [(START_S + 3000, host.now_s + 1)])
    host.send(spans=[span(START_MS, START_MS + 3_001_000, is_removed=True)])
    host.now_s += 10**6
    assert host.ask(queries.GetUsage(), {}).links[0].state == "complete"


def test_an_hour_that_has_ended_is_complete_only_once_a_span_reaches_its_end(host):
    host.now_s = START_S + 3599
    host.vouch()
    host.now_s += 2
    assert host.coverage(until=HOUR + 1).state == "unverified"
    host.vouch()
    host.now_s += 10**6
    assert host.coverage(until=HOUR + 1).state == "complete"


def test_a_clock_that_is_ahead_vouches_for_no_future(host):
    host.send(spans=[span(START_MS, START_MS + 1000 * HOUR_MS)])
    host.now_s += 3600
    host.send(spans=[span(host.now_s * 1000 - 1, host.now_s * 1000, lost=True)])
    assert host.coverage().state == "incomplete"


def test_an_order_that_old_disks_may_have_cut_short_makes_its_hour_presumed(host):
    host.now_s += 3600
    doubted = {"both_ends_restarted": True}
    running = order(3602, "running", **doubted)
    host.send(order(1, "failed", **doubted), order(3601, **doubted), open=[running])
    host.vouch(open=[running])
    assert [row.state for row in host.usage("hour")] == ["presumed", "complete"]


def test_the_doubts_of_old_sheets_stay(host):
    lost, presumed = (START_S + 10, START_S + 10), (START_S + 20, START_S + 30)
    host.send(notes=[OldUsage("a:b", [], (START_S, START_S + 99), (lost,), (presumed,))])
    host.vouch()
    coverage = host.coverage()
    assert (coverage.gaps, coverage.presumed) == ([(START_S + 10, START_S + 11)], [presumed])


def test_a_day_that_only_a_wrong_clock_can_have_given_is_named(host):
    host.send(order(1), order(2, at_ms=START_MS + 24_000 * HOUR_MS))
    host.vouch()
    for _ in range(2):
        assert host.coverage(until=HOUR + 24).misdated_days == [HOUR // 24 + 1000]
        host.keep_house()


@pytest.mark.parametrize("seed", range(3))
def test_too_many_spans_never_make_a_hole_complete(seed):
    rng, known, covered = Random(seed), Known(), set()
    for start in rng.sample(range(1, 5000), 1200):
        known.add_span(span(start * 1000, (start + 1) * 1000, lost=rng.random() < 0.5), "a", 10**6)
        covered.add(start)
    coverage = known.coverage(Asked("a:b", 0, NEVER, 10**9, {}), ())
    named = {s for times in coverage.gaps + coverage.presumed for s in range(*times)}
    assert named >= set(range(min(covered), max(covered))) - covered
    assert max(len(known.covered), len(known.losses)) == 256


def test_a_store_that_lost_everything_names_the_time_since_the_link_began(host):
    began_ms = START_MS - 24 * HOUR_MS
    host.send(spans=[replace(span(START_MS, host.now_s * 1000, lost=True), began_ms=began_ms)])
    assert host.coverage().gaps == [(began_ms // 1000, START_S)]


def state_after(host, ref):
    return host.ask(queries.GetUsage(), host.recorder.proof(ref)).links[0].state


def answer_to(host, ref, **fields):
    host.send(spans=[replace(span(START_MS, host.now_s * 1000), hurry=ref, **fields)])


def test_a_recorder_that_is_behind_does_not_call_the_running_hour_complete(host):
    (earlier, _), (ref, _) = host.recorder.hurry(), host.recorder.hurry()
    host.now_s += 1
    answer_to(host, earlier)
    assert (state_after(host, earlier), state_after(host, ref)) == ("complete", "unverified")
    answer_to(host, ref)
    assert state_after(host, ref) == "complete"


def test_a_lone_end_s_answer_counts_only_once_it_is_believed(host):
    host.vouch()
    answer_to(host, 1, is_alone=True)
    assert state_after(host, 1) == "unverified"
    host.recorder.believe(host.recorder.take_lone_spans())
    host.recorder.commit(host.now_s)
    assert state_after(host, 1) == "complete"


def test_a_proof_does_not_hold_for_a_store_that_lacks_its_span(host):
    host.vouch()
    proof = {"a:b": host.now_s * 1000 + 1}
    assert host.ask(queries.GetUsage(), proof).links[0].state == "unverified"


def test_a_removed_link_needs_proof_only_if_it_has_been_added_again(host):
    host.send(spans=[span(START_MS, START_MS + 1000, is_removed=True)])
    assert host.ask(queries.GetUsage(), {}).links[0].state == "complete"
    assert host.ask(queries.GetUsage(), {"a:b": NEVER}).links[0].state == "unverified"


@pytest.mark.parametrize("has_sums", [False, True])
def test_an_hour_is_complete_only_with_as_many_orders_as_its_link_has_counted(host, has_sums):
    host.now_s += 2 * 3600
    first, missing, *later = orders = numbered(map(order, (1, 2, 3, 3601)))
    host.send(first, *later, order(4))  # No count has the last, which must not stand in.
    host.vouch(of=orders)
    for state in "incomplete", "complete":
        if has_sums:
            host.keep_house()
        assert [row.state for row in host.usage("hour")] == [state, "complete"]
        assert host.ask(queries.GetUsage(has_rows=False)).links[0].state == state
        host.send(missing)


def test_an_hour_of_which_the_store_has_no_order_at_all_is_named(host):
    host.vouch(of=numbered([order(1)]))
    assert (host.usage(), host.coverage().gaps) == ([], [(START_S, host.now_s + 1)])


def test_an_order_whose_end_the_store_has_missed_leaves_its_hour_incomplete(host):
    (running,), (done,) = (
        numbered([order(1, s, terms=MEASURED)]) for s in ("running", "fulfilled")
    )
    host.send(open=[running])
    host.vouch(open=[running], of=[running])
    assert host.coverage().state == "complete"
    host.vouch(of=[done])
    assert host.coverage().state == "incomplete"
    host.send(done)
    assert host.coverage().state == "complete"


@pytest.mark.parametrize("max_bytes", [None, 1])
def test_a_changed_outcome_must_have_come_too(open_host, new_place, max_bytes):
    host = open_host(new_place(), max_bytes, START_S + 5400)
    (before,), (after,) = (numbered([order(1, state)]) for state in ("unconfirmed", "fulfilled"))
    host.send(before)
    mark = span(START_MS, host.now_s * 1000, of=[after])
    mark.counts.revised[after.opened] = HOUR, 1, after.committed
    host.send(spans=[mark])
    for state in "incomplete", "complete":
        host.keep_house()
        assert host.coverage().state == state
        host.send(after)


def test_levels_need_the_refusals_of_each_end(host):
    def states():
        found = host.ask(queries.GetLevels(by_app=True), host.recorder.proof(1)).levels
        return [each.state for each in found]

    host.send(order(1), order(2, flow="b/bob"))
    answer_to(host, 1)
    assert state_after(host, 1) == "complete" and states() == ["complete", "unverified"]
    mark = replace(
        span(START_MS, host.now_s * 1000), hurry=1, counts=Counts(refused={(HOUR, 7): 2})
    )
    host.send(node="b", spans=[mark])
    assert state_after(host, 1) == "complete" and states()[1] == "incomplete"
    refusals = RefusalTotal("a:b", HOUR, "b/bob", 0, Reason.OVERLOADED, None, 2, [])
    host.send(node="b", notes=[Totals(7, [], [refusals])])
    assert states() == ["complete", "complete"]


def test_a_span_that_builds_on_one_which_the_store_lacks_makes_the_node_start_over(host):
    host.send(spans=[span(START_MS, START_MS + 1000)])
    host.send(spans=[replace(span(START_MS, START_MS + 2000), after_ms=START_MS + 1000)])
    with pytest.raises(StoreError, match="it has lost what a had sent"):
        host.send(spans=[replace(span(START_MS, START_MS + 4000), after_ms=START_MS + 3000)])
    assert host.coverage().through_s == START_S + 2


def test_a_hole_that_no_restart_explains_is_incomplete(host):
    host.send(spans=[span(START_MS, START_MS + 1000)])
    host.send(
        spans=[replace(span(START_MS + 9000, host.now_s * 1000), presumed_ms=START_MS + 5000)]
    )
    assert host.coverage().gaps == [(START_S + 1, START_S + 5)]
    assert host.coverage().presumed == [(START_S + 5, START_S + 9)]


def test_a_link_s_beginning_is_unverified_until_the_twin_has_been_heard(host):
    host.recorder.await_twin()
    host.vouch(since_ms=START_MS + 1000)
    assert host.coverage(since=HOUR).unverified == [(START_S, START_S + 1)]
    host.recorder.note_in_step(host.now_s)
    host.recorder.await_twin()
    assert host.coverage().state == "complete"


def test_a_store_has_all_of_another_only_once_it_matches_its_counts(open_host):
    leaver, heir, orders = open_host(), open_host(), numbered(map(order, (1, 2)))
    leaver.send(*orders)
    heir.send(orders[0])
    for host in leaver, heir:
        host.vouch(of=orders)
    assert not has_all_of(heir.coverage(), leaver.coverage())
    assert has_all_of(leaver.coverage(), heir.coverage())
    heir.fill_from(leaver)
    assert has_all_of(heir.coverage(), leaver.coverage())


def test_the_times_of_format_1_keep_their_state():
    covered, losses, short = (
        [(1000, 2000), (3000, 4000), (5000, 9000)],
        [(4999, 5000)],
        (6000, 7000),
    )
    old = covered, losses, [], [], [short], [], 1000, -NEVER, (9000, False, [], 9)
    known = decode_known(msgpack.encode(old))
    found = known.coverage(Asked("a:b", 0, 9000, 10_000, {"a:b": 0}), ())
    assert (found.presumed, found.gaps, found.unverified) == ([(2, 3)], [(4, 5), (6, 7)], [])
    assert decode_known(msgpack.encode(known)) == known


def test_a_store_whose_clock_is_behind_calls_no_later_hour_complete_unheard(host):
    host.vouch()
    host.send(order(7300))
    for of in queries.Selection(), queries.Selection(HOUR + 2, HOUR + 3):
        found = host.ask(queries.GetUsage(of), {})
        assert [each.state for each in (*found.links, *found.rows)] == ["unverified"] * 2


def test_a_link_of_the_network_that_the_store_has_never_heard_leaves_the_levels_in_doubt(host):
    host.send(order(1))
    host.vouch()
    proof = {"a:b": 0, "a:b/a": 0, "a:b/b": 0}
    for more, state in ({}, "complete"), ({"a:c": NEVER}, "unavailable"):
        assert host.ask(queries.GetLevels(), proof | more).levels[0].state == state


@pytest.mark.parametrize("max_bytes", [None, 1])
@pytest.mark.parametrize("has_both", [False, True])
def test_an_order_that_gave_way_to_its_request_s_other_record_needs_no_row(
    open_host, new_place, max_bytes, has_both
):
    host = open_host(new_place(), max_bytes, START_S + 5400)
    first, spare, third, last = orders = numbered(map(order, range(1, 5)))
    mark = span(START_MS, host.now_s * 1000, of=orders)
    mark.counts.replaced[spare.opened] = HOUR, spare.series, spare.ordinal
    host.send(first, last, *[spare] * has_both, spans=[mark])
    for state in "incomplete", "complete":
        host.keep_house()
        assert host.coverage().state == state
        host.send(third)


@pytest.mark.parametrize("is_twins", [False, True])
def test_a_later_span_takes_back_no_proof_of_refusals(host, open_host, is_twins):
    host.send(order(1))
    answer_to(host, 1)
    later, hearer = span(START_MS, host.now_s * 1000 + 5), open_host() if is_twins else host
    hearer.send(spans=[replace(later, refusals_ms=host.now_s * 1000 - 1)])
    if is_twins:
        host.fill_from(hearer)
    (level,) = host.ask(queries.GetLevels(by_app=True), host.recorder.proof(1)).levels
    assert level.state == "complete"
