"""No application's look-ups keep a store from its other work."""

import pytest

from entlink.records import questions
from entlink.wire.queries import FindOrder
from entlink.wire.recording import AskName, Copies
from tests.support.recording import order

NAME = order(1).ticket.name


@pytest.mark.parametrize("name", ["a/alice/x\0", "\0", "a/alice/\u2603"])
def test_any_text_can_be_looked_up(host, name):
    host.send(order(1))
    host.receive("a", AskName(7, name, 10**9))
    assert host.recorder.commit(host.now_s) == [("a", Copies(7, []))]
    assert host.ask(FindOrder(name)).rows == []


def test_a_flood_waits_behind_others_and_is_told_that_the_store_is_busy(host, monkeypatch):
    monkeypatch.setattr(questions, "SEARCHES_A_COMMIT", 50)
    host.send(order(1))
    for ref in range(500):
        host.receive("a", AskName(ref, f"a/eve/{ref}", 10**9, "eve"))
    host.receive("a", AskName(500, NAME, 10**9, "alice"))
    answers = [answer for _, answer in host.recorder.commit(host.now_s)]
    assert len(answers) < 10 and [each.ref for each in answers if each.found] == [500]
    for _ in range(questions.MAX_WAITED_COMMITS - 1):
        assert host.recorder.is_urgent
        answers += (answer for _, answer in host.recorder.commit(host.now_s))
    assert not host.recorder.is_urgent
    assert sorted(each.ref for each in answers) == [*range(501)]
    assert sum(each.is_busy for each in answers) > 400


@pytest.mark.parametrize("is_filled_in_time", [False, True])
def test_a_store_that_is_filling_denies_no_order(host, open_host, is_filled_in_time):
    (twin := open_host()).send(order(1))
    host.receive("a", AskName(7, NAME, 10**9))
    for _ in range(questions.MAX_WAITED_COMMITS - 1):
        assert host.recorder.commit(host.now_s, is_filling=True) == []
    if is_filled_in_time:
        host.fill_from(twin)
    ((_, answer),) = host.recorder.commit(host.now_s, is_filling=not is_filled_in_time)
    assert (len(answer.found), answer.is_busy) == (is_filled_in_time, not is_filled_in_time)
