"""A client recalls the failures that two old disks could undo."""

from msgspec.structs import replace

from entlink.client import failures as heard
from entlink.client.failures import MAX_FAILURES, HeardFailures
from entlink.model.orders import Reason
from entlink.model.refusals import refusal
from entlink.model.time import SECOND
from entlink.wire import client_messages as wire
from tests.support.scripted_node import INCOMING, MEASURE, OWN, Script


def recalled(script):
    script.disconnect()
    return [(r.order, r.reason) for r in script.connect() if isinstance(r, wire.Verdict)]


def test_a_failure_is_recalled_on_each_connection_until_its_deadline_has_passed():
    script = Script()
    script.incoming(MEASURE)
    script.say(wire.Ended(INCOMING, "failed", Reason.CANCELLED))
    script.now += MEASURE.deadline_ns
    assert recalled(script) == recalled(script) == [(INCOMING, "cancelled")]
    script.now += SECOND // 100
    assert recalled(script) == []


def test_so_is_one_that_the_receiver_only_looked_up():
    script = Script()
    for name in (INCOMING, OWN):
        ref = script.session.ask(wire.LookUp, script.now, order=name)
        script.say(wire.Status(name, "failed", ref, Reason.CANCELLED, peer="b", terms=MEASURE))
    assert recalled(script) == [(INCOMING, "cancelled")]


def test_a_flood_of_failures_pushes_out_those_that_could_be_undone_for_least_long():
    failures = HeardFailures()
    failures.add("key", "b", replace(MEASURE, deadline_ms=3_600_000), None, 0)
    for number in range(MAX_FAILURES + 10):
        failures.add(str(number), "b", MEASURE, None, number)
    names = [verdict.order for verdict in failures.verdicts(SECOND // 2)]
    assert (len(names), names[:2]) == (MAX_FAILURES, ["key", "11"])


def test_one_that_was_pushed_out_is_recalled_when_the_order_is_offered_again(monkeypatch):
    monkeypatch.setattr(heard, "MAX_FAILURES", 0)
    script = Script()
    script.incoming(MEASURE)
    script.say(wire.Ended(INCOMING, "failed", Reason.CANCELLED))
    assert recalled(script) == []
    script.say(wire.Incoming(INCOMING, "b", MEASURE, (), doubted=True))
    said = [line for line in script.sent() if isinstance(line, wire.Verdict)]
    assert [(line.order, line.reason) for line in said] == [(INCOMING, "cancelled")]


def test_a_holder_repeats_its_verdict_on_a_refused_order_that_an_old_disk_brings_back():
    script = Script()
    script.place(MEASURE)
    script.say(wire.Refused(OWN, refusal(Reason.LINK_DOWN)))
    (first,) = [line for line in script.sent() if isinstance(line, wire.Verdict)]
    script.say(wire.Recorded(OWN), wire.Status(OWN, "running", holding=True, peer="b"))
    assert script.sent() == [first]
