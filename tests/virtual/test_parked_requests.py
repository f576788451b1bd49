"""A turn skips most parked requests, but never one that could have been handled."""

from entlink.lab.virtual.search.draw import DRAWS
from entlink.lab.virtual.search.trial import run_case
from entlink.link import knowledge
from entlink.node.api import agenda, parking


def count_sleepers(queue, end, now):
    names = {*queue.by_order, *queue.last_words}
    agenda = queue.agenda
    assert {*agenda.awake, *agenda.awaiting_word, *agenda.backlog} <= names
    for name in (asleep := {n for n in names if not (n in agenda.awake or agenda.is_put_off(n))}):
        if not knowledge.must_wait(end, name):
            assert parking._all_await_word(name, queue.by_order.get(name, []), end, now)
            assert name not in queue.last_words or end.book.may_lack(name)
    return len(asleep)


def test_no_request_sleeps_once_its_wait_is_over(monkeypatch):
    sleepers, resume = [], parking.Parking.resume

    def checked_resume(self, end, now):
        resume(self, end, now)
        if end in self.orders and end.replica.caught_up:
            sleepers.append(count_sleepers(self.orders[end], end, now))

    monkeypatch.setattr(parking.Parking, "resume", checked_resume)
    for draw in DRAWS.values():
        for seed in range(2):
            assert not run_case(draw(seed)).failures
    assert any(sleepers)


def test_no_promise_needs_a_request_to_be_spared_the_backlog(monkeypatch):
    monkeypatch.setattr(agenda, "MOST_AWAKE", 0)
    monkeypatch.setattr(agenda, "SLICE", 1)
    for draw in DRAWS.values():
        assert not run_case(draw(0)).failures
