"""Each pair is reported once, in order, and a stored one is never handed over late."""

import random

import pytest
from msgspec.structs import replace

from entlink.client import events
from entlink.client.errors import InvalidRequest
from entlink.client.stream import Cursor
from entlink.lab.bench.load.player import Player
from entlink.model.orders import Reason, Terms
from entlink.model.physics import Bell, X, Z, werner_fidelity
from entlink.model.runs import uncovered, union
from entlink.model.time import MS
from entlink.wire import client_messages as wire
from tests.support.scripted_node import (
    INCOMING,
    KEEP,
    MEASURE,
    OWN,
    PREFIX,
    Script,
    lost,
    lost_run,
    measured,
    stored,
)


def test_a_handle_is_stamped_when_it_is_taken_not_when_it_arrives():
    script = Script()
    order = script.incoming(KEEP)
    script.say(stored(INCOMING, 0, 1, script.now))
    script.wait(9 * MS)
    (pair,) = script.take(order)
    assert (pair.id, pair.order, pair.bell) == (f"{PREFIX}00000000000a", INCOMING, Bell.PHI_MINUS)
    assert pair.delivered_ns == script.now
    true = werner_fidelity(0.97, 500, 10 * MS)
    assert true - 1e-4 < pair.fidelity < true


@pytest.mark.parametrize(("delay_ns", "is_lost"), [(20 * MS - 1, False), (20 * MS, True)])
def test_pairs_are_lost_from_the_very_nanosecond_of_deliver_by(delay_ns, is_lost):
    script = Script()
    order = script.incoming(KEEP)
    script.say(stored(INCOMING, 0, 2, script.now))
    script.now += delay_ns
    assert script.take(order).lost == is_lost


def test_untaken_pairs_are_lost_by_the_timer_and_their_runs_merge():
    script = Script()
    order = script.incoming(KEEP)
    script.say(stored(INCOMING, 0, 1, script.now), stored(INCOMING, 1, 1, script.now, 30 * MS))
    script.wait(50 * MS)
    assert [(a.through, a.lost) for a in script.sent()] == [
        (1, (lost_run(0, 1),)),
        (2, (lost_run(0, 2),)),
    ]
    assert [script.take(order).lost, script.take(order).lost] == [True, True]
    assert script.reports() == [(0, 1, True), (1, 1, True)]


def test_after_the_outcome_stored_pairs_are_lost_and_measured_ones_usable():
    for terms, is_lost in [(KEEP, True), (MEASURE, False)]:
        script = Script()
        order = script.acknowledged(terms)
        script.wait(2000 * MS)
        script.say(wire.Recorded(OWN))
        script.say(stored(OWN, 0, 2, script.now) if is_lost else measured(OWN, 0, 2))
        assert script.take(order).lost == is_lost


def test_lost_measured_pairs_are_acknowledged_only_after_those_before_them():
    script = Script()
    order = script.acknowledged(MEASURE)
    script.say(measured(OWN, 0, 2), lost(OWN, 2, 3), measured(OWN, 5, 4))
    assert script.reports() == []
    script.take(order)
    assert script.reports() == [(0, 2, False), (2, 3, True)]
    assert script.sent() == []
    script.session.acknowledge(order, 2, script.now)
    (ack,) = script.sent()
    assert (ack.through, ack.lost) == (5, (lost_run(2, 3),))
    with pytest.raises(InvalidRequest, match="5 have been handed over"):
        script.session.acknowledge(order, 6, script.now)
    assert script.outcomes() == []


def test_each_void_position_is_told_once():
    script = Script()
    script.acknowledged(MEASURE)
    for runs in [[(0, 2)], [(0, 2)], [(0, 3), (5, 1)]]:
        script.say(wire.Void(OWN, tuple(lost_run(*run) for run in runs)))
    told = [event.positions for event in script.told(events.PairsVoided)]
    assert told == [range(2), range(2, 3), range(5, 6)]
    assert script.outcomes() == []


def test_a_restarted_node_that_offers_a_finished_order_again_is_corrected():
    script = Script()
    order = script.incoming(KEEP)
    script.say(stored(INCOMING, 0, 1, script.now))
    script.take(order)
    script.say(wire.Ended(INCOMING, "failed", Reason.DEADLINE, 1))
    script.sent()
    script.say(wire.Incoming(INCOMING, "b", KEEP, (Z, X)), lost(INCOMING, 0, 1))
    assert [(a.through, a.lost) for a in script.sent()] == [(1, ())]
    assert script.reports() == [(0, 1, False)]
    assert len(script.told(events.OrderIncoming)) == 1


def test_a_new_order_that_reuses_a_finished_ones_name_is_not_taken_for_a_repeat():
    script = Script()
    order = script.incoming(MEASURE)
    script.say(measured(INCOMING, 0, 2), wire.Ended(INCOMING, "failed", Reason.CANCELLED, 2))
    script.take(order)
    fresh = measured(INCOMING, 0, 2)
    fresh.seqs = [50, 51]
    script.say(wire.Incoming(INCOMING, "b", MEASURE, (Z, X), opened=7), fresh)
    assert script.take(script.told(events.OrderIncoming)[1].order).seqs == [50, 51]


def test_a_gap_is_asked_for_and_never_skipped():
    script = Script()
    order = script.acknowledged(MEASURE)
    script.say(measured(OWN, 0, 2), measured(OWN, 4, 2), wire.Complete(OWN, 6))
    assert [(type(r), r.send_from) for r in script.sent()] == [(wire.Resume, 2)]
    assert script.take(order) and not script.take(order)
    assert script.outcomes() == []


@pytest.mark.parametrize("seed", range(20))
def test_runs_behave_as_sets_of_positions(seed):
    rng = random.Random(seed)
    runs, positions = (), set()
    for _ in range(12):
        run = lost_run(rng.randrange(60), rng.randint(1, 6))
        wanted = set(range(run.position, run.position + run.count))
        assert [p for r in uncovered(run, runs) for p in r] == sorted(wanted - positions)
        runs, positions = union(runs, [run]), positions | wanted
        assert [r.position + i for r in runs for i in range(r.count)] == sorted(positions)
        assert all(r == lost_run(r.position, r.count) for r in runs)
        assert all(r.position + r.count not in positions for r in runs)


@pytest.mark.parametrize("mode", ["keep", "measure"])
@pytest.mark.parametrize("seed", range(150))
def test_any_interleaving_reports_each_pair_once_and_ends_once(seed, mode):
    """The node repeats and overlaps its pairs, and the client pauses and loses its connection."""
    rng, script, total = random.Random(seed), Script(), 12
    order = script.acknowledged(Terms(mode, total, 0.9, 300))
    sent_through, limits, requests = 0, {}, []
    for _ in range(80):
        action = rng.choices(["pairs", "take", "wait", "pause", "redial"], [8, 12, 4, 1, 1])[0]
        if action == "pairs":
            start = rng.randint(max(sent_through - 2, 0), min(sent_through, total - 1))
            count = rng.randint(1, min(4, total - start))
            if rng.random() < 0.03:
                script.say(lost(OWN, start, count))
            elif mode == "keep":
                script.say(stored(OWN, start, count, script.now))
            else:
                script.say(measured(OWN, start, count))
            for position in range(start, start + count):
                limits.setdefault(position, script.now + 20 * MS)
            sent_through = max(sent_through, start + count)
            if sent_through == total:
                script.say(wire.Complete(OWN, total))
        elif action == "take" and (block := script.take(order)):
            script.session.acknowledge(order, block.end, script.now)
        elif action == "wait":
            script.wait(rng.randrange(8 * MS))
        elif action == "pause":
            script.now += rng.randrange(200 * MS if rng.random() < 0.3 else MS)
        elif action == "redial":
            script.disconnect()
            requests += script.connect()
        requests += script.sent()
    script.wait(400 * MS)
    while block := script.take(order):
        script.session.acknowledge(order, block.end, script.now)
    requests += script.sent()

    blocks = [event.block for event in script.told(events.PairsReported)]
    pairs = [pair for block in blocks for pair in block]
    assert [pair.position for pair in pairs] == list(range(sent_through))
    assert [pair.id for pair in pairs] == sorted({pair.id for pair in pairs})
    last = [r for r in requests if isinstance(r, wire.Ack | wire.Resume)][-1]
    missed = [pair.position for pair in pairs if pair.lost]
    assert last.through == sent_through
    assert [run.position + i for run in last.lost for i in range(run.count)] == missed
    assert len(script.outcomes()) == 1
    assert {r.outcome for r in requests if isinstance(r, wire.Verdict)} == {order.outcome.state}
    if mode == "keep":
        assert all(p.delivered_ns < limits[p.position] for p in pairs if not p.lost)
    if order.outcome.fulfilled:
        assert order.outcome.at_ns <= order.submitted_ns + 300 * MS
        assert len(pairs) == total and not (mode == "keep" and missed)


@pytest.mark.parametrize("terms", [KEEP, MEASURE])
@pytest.mark.parametrize("in_doubt", [False, True])
def test_a_lost_block_its_pairs_and_its_record_say_whether_they_are_in_doubt(terms, in_doubt):
    script, history = Script(), []
    player = Player(script.session, "a", "alice", history.append, lambda: script.now)
    order = script.incoming(terms)
    script.say(replace(lost(INCOMING, 0, 2), in_doubt=in_doubt))
    block = script.take(order)
    assert [(each.lost, each.in_doubt) for each in (block, *block)] == [(True, in_doubt)] * 3
    player.handle(*script.told(events.PairsReported))
    assert [record.in_doubt for record in history] == [in_doubt]


def test_a_resumed_client_goes_back_no_further_than_the_last_pair_that_was_lost():
    script = Script()
    cursor = Cursor(INCOMING, "b", 2, (lost_run(0, 2),))
    order = script.session.resume(cursor, script.now)
    script.say(wire.Status(INCOMING, "running", holding=True, terms=MEASURE, claim=order.claim))
    script.say(wire.LostPairs(INCOMING, 2, PREFIX, [10], [0]))  # Old disks give it another past.
    assert script.reports() == []
    script.say(lost(INCOMING, 2, 1))
    assert script.reports() == [(2, 1, True)]
