"""Lateness must not make work."""

import pytest

from entlink._native import RepeatBudget
from entlink.model.time import MS, SECOND
from tests.support.channels import Network, Note


def budget_after(*late_ms):
    budget = RepeatBudget()
    for count, each in enumerate(late_ms, 1):
        budget.timer_ran(each * MS, count * 20 * SECOND)
    return budget


def test_repeats_end_although_every_answer_comes_after_the_next_repeat():
    network = Network(keepalive_ns=1000 * SECOND).connect()
    network.delay_ns = 400 * MS
    network.dialer.channel.send(Note(1))
    network.run(2 * SECOND)
    assert network.listener.numbers == [1]
    network.dialer.sent.clear()
    network.run(5 * SECOND)
    assert network.dialer.sent == []


def test_only_lateness_that_lasts_slows_the_repeats():
    assert budget_after(1, 10_000, 1, 5, 9).pause_ns == 0
    assert budget_after(60, 60).pause_ns < SECOND // 4 < SECOND < budget_after(*[60] * 6).pause_ns
    assert budget_after(*[10_000] * 9, *[0] * 6).pause_ns == 0


def test_a_crowded_start_leaves_no_pause():
    budget = RepeatBudget()
    for now in range(100 * SECOND, 103 * SECOND, 100 * MS):
        budget.timer_ran(5 * MS, now)
    assert budget.idle_pause_ns == 0


def test_greetings_to_an_absent_end_give_way_to_a_little_lateness():
    counts = []
    for late_ms in (0, 2):
        network = Network()
        network.dialer.channel.budget, network.listener.cut = budget_after(*[late_ms] * 3), True
        network.run(10 * SECOND)
        counts.append(len(network.dialer.sent))
    assert counts[0] >= 40 and counts[1] <= 8
    network.listener.cut = False
    network.listener.restart()
    assert network.run(SECOND, until=lambda: network.dialer.channel.agreed) < 10 * MS


def test_a_newcomers_greetings_do_not():
    network = Network()
    for end in network.dialer, network.listener:
        end.channel.budget, end.cut = budget_after(2, 2, 2), True
    network.listener.channel.greet_as_newcomer()
    network.run(9 * SECOND)
    network.dialer.cut = network.listener.cut = False
    network.run(600 * MS)
    assert network.dialer.channel.agreed


@pytest.mark.parametrize("has_session", [True, False])
def test_a_late_process_seldom_repeats_and_still_gets_through(has_session):
    network = Network().connect() if has_session else Network()
    dialer = network.dialer
    dialer.channel.budget, network.listener.cut = budget_after(*[60] * 6), True
    for _ in range(80):
        dialer.channel.probe()
        network.run(100 * MS)
    assert len(dialer.sent) <= 6
    network.listener.cut = False
    network.run(2 * SECOND)
    assert not dialer.channel.is_stalled(dialer.now)


def test_knocks_that_pile_up_at_a_late_listener_get_one_answer():
    network, knocks, answers = Network(), [], []
    dialer, listener = network.dialer, network.listener
    for step in range(5):
        dialer.channel.transmit(dialer.now + step * SECOND, knocks)
    for _, knock in knocks:
        listener.receive(knock)
    listener.channel.transmit(listener.now, answers)
    assert (len(knocks), len(answers)) == (5, 1)
    dialer.receive(answers[0][1])
    assert dialer.channel.session
