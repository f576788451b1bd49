"""`complete` needs proof, and all other time is named."""

from random import Random

import pytest
from msgspec.structs import replace

from entlink.model.time import NEVER
from entlink.records.coverage import Known
from entlink.wire import queries
from entlink.wire.recording import OldUsage
from tests.support.recording import HOUR, HOUR_MS, START_MS, order, span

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
    host.vouch()
    host.now_s += 100
    assert host.coverage().state == "complete"
    assert host.ask(queries.GetUsage(), {}).links[0].state == "unverified"
    host.now_s += 100
    assert host.coverage().unverified == [(START_S + 3000, host.now_s + 1)]
    host.send(spans=[span(START_MS, START_MS + 3_001_000, is_removed=True)])
    host.now_s += 10**6
    assert host.coverage().state == "complete"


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
        known.add_span(span(start * 1000, (start + 1) * 1000, lost=rng.random() < 0.5), 10**6)
        covered.add(start)
    coverage = known.coverage("a:b", queries.Selection(), 10**6, None)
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
