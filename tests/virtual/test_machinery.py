"""The virtual cluster does to its processes what it says."""

import re
from pathlib import Path
from random import Random

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.loop import Clock, VirtualLoop
from entlink.lab.virtual.process import Process, Spinning, Step
from entlink.lab.virtual.timing import Timing
from entlink.lab.virtual.trace import Tracer
from entlink.model.time import MS, NEVER, SECOND
from tests.support.virtual import ONE_PAIR, audited, link, run_to_end


class Echo(Process):
    """Takes a millisecond to sync its inputs, then sends them."""

    def __init__(self):
        super().__init__("echo", VirtualLoop(), Timing(), Random(0))
        self.sent, self.wants = [], NEVER
        self.start()

    def _boot(self):
        self.heard = []

    def _die(self):
        pass

    def _act(self):
        if self.heard:
            yield Step.WRITTEN
            yield MS
            self.sent += [(self.loop.now, word) for word in self.heard]
            self.heard.clear()
        self._sleep_until(self.wants)

    def say(self, word):
        self.post(lambda: self.heard.append(word))


def test_a_clock_and_its_inverse_agree():
    rng = Random(0)
    for _ in range(2000):
        clock = Clock(rng.randrange(1 << 55), rng.randint(-200_000, 200_000))
        reading = clock.origin + rng.randrange(10_000 * SECOND)
        time = clock.time_of(reading)
        assert clock.reading(time - 1) < reading <= clock.reading(time)


def test_inputs_wait_while_a_process_syncs():
    echo = Echo()
    echo.say("one")
    echo.say("two")
    echo.loop.run_until(SECOND)
    assert echo.sent == [(MS, "one"), (2 * MS, "two")]


def test_a_pause_holds_a_process_at_its_step_until_the_last_resume():
    echo = Echo()
    echo.trap(Step.WRITTEN, echo.pause, NEVER)
    echo.say("one")
    echo.pause()
    echo.loop.call_at(10 * MS, echo.resume)
    echo.loop.call_at(20 * MS, echo.resume)
    echo.loop.run_until(SECOND)
    assert echo.sent == [(21 * MS, "one")]


def test_a_kill_loses_the_turn_and_the_inputs():
    echo = Echo()
    echo.say("syncing")
    echo.say("queued")
    echo.kill()
    echo.say("while dead")
    echo.revive()
    echo.say("afresh")
    echo.loop.run_until(SECOND)
    assert echo.sent == [(MS, "afresh")]


def test_a_process_that_spins_is_reported():
    echo = Echo()
    echo.wants = 0
    echo.nudge()
    with pytest.raises(Spinning):
        echo.loop.run_until(SECOND)


@pytest.mark.parametrize("step", Step)
@pytest.mark.parametrize("action", ["power_cut", "pause"])
@pytest.mark.parametrize("victim", "ab")
def test_a_fault_strikes_at_each_step(victim, action, step):
    lines = []
    cluster = Cluster([link()], trace=Tracer(lines.append))
    cluster.inject(action, victim, for_s=0.1, step=step)
    run_to_end(cluster, cluster.app("a").order("b", ONE_PAIR))
    cluster.run(1)
    assert any(f"is caught {step.value}" in line for line in lines)
    assert run_to_end(cluster, cluster.app("a").order("b", ONE_PAIR)) == ["fulfilled"]
    audited(cluster)


@pytest.mark.parametrize(
    ("action", "target", "message"),
    [("explode", "a", "no fault called"), ("kill", "z", "aimed at"), ("dark", "a", "aimed at")],
)
def test_a_wrong_fault_is_named(action, target, message):
    with pytest.raises(ValueError, match=message):
        Cluster([link()]).inject(action, target, for_s=1)


def test_the_manual_s_example_runs():
    page = (Path(__file__).parents[2] / "docs" / "testing.md").read_text()
    (example,) = re.findall(r"```python\n(.*?)```", page, re.DOTALL)
    names = {}
    exec(example, names)
    assert names["order"].outcome.fulfilled
