"""Working ahead of time, on a clock that the test turns."""

from random import Random
from statistics import mean

import pytest

from entlink.model.time import MS, US
from entlink.runtime.parts.head_start import MAX_NS, HeadStart


class Clock:
    now = 0

    def __call__(self):
        self.now += US
        return self.now


def play(durations):
    """For each piece of work: how long it waited, how late it then was, and the head start."""
    clock = Clock()
    head_start = HeadStart(clock)
    for duration_ns in durations:
        due = clock.now + 10 * MS
        done = clock.now = due - head_start.ns + duration_ns
        sent = head_start.wait_for(due)
        assert due <= sent == clock.now
        yield sent - done, sent - due, head_start.ns


def test_it_hides_most_of_the_work():
    random = Random(1)
    rounds = list(play(random.randint(200 * US, 350 * US) for _ in range(2000)))
    assert mean(late_ns for _, late_ns, _ in rounds[200:]) < 40 * US


@pytest.mark.parametrize("slow_share", [0, 0.1, 0.5, 0.9, 1])
def test_it_spins_little_however_erratic_the_machine_is(slow_share):
    random = Random(2)
    rounds = list(play(5 * MS if random.random() < slow_share else 0 for _ in range(2000)))
    assert mean(waited_ns for waited_ns, _, _ in rounds) <= 162 * US
    assert all(0 <= ns <= MAX_NS for _, _, ns in rounds)
