"""The load generator's timekeeping, on a clock that the test moves."""

import asyncio
import itertools
from types import SimpleNamespace

from entlink.lab.bench.load import generator, pool
from entlink.lab.bench.load.event_loop import LeanLoop
from entlink.lab.scenario import Order
from entlink.model.time import MS, NEVER, SECOND, US
from entlink.runtime import linux

WAKING_UP_NS = 60 * US


def run(main):
    with asyncio.Runner(loop_factory=LeanLoop) as runner:
        return runner.run(main)


def pacer_for(assignment):
    freezes = SimpleNamespace(thawed_at=0, expect=lambda *_: None)
    return generator._Generator(
        assignment, SimpleNamespace(held=[]), freezes, asyncio.get_running_loop()
    )


def test_releases_make_up_for_the_time_of_waking_and_are_never_early(monkeypatch, tmp_path):
    clock = SimpleNamespace(now=SECOND)

    def read_clock():
        clock.now += US
        return clock.now

    async def lateness():
        late = []
        assignment = generator.Assignment(None, [], [], tmp_path, "", [])
        pacer = pacer_for(assignment)
        player = SimpleNamespace(release_until=lambda _: setattr(player, "wake_at", NEVER))
        connection = SimpleNamespace(flush=lambda: late.append(clock.now - due))
        application = SimpleNamespace(player=player, connection=connection)
        for due in itertools.islice(itertools.count(SECOND + 5 * MS, 5 * MS), 100):
            player.wake_at = due
            pacer.schedule_release(application)
            clock.now = asyncio.get_running_loop().wake_at + WAKING_UP_NS
            pacer._wake(read_clock())
        return late

    monkeypatch.setattr(generator, "now_ns", read_clock)
    late = run(lateness())
    assert len(late) == 100 and min(late) >= 0
    assert late[0] > WAKING_UP_NS and max(late[50:]) < WAKING_UP_NS // 4


def test_an_idle_generator_wakes_often_only_just_after_a_freeze(tmp_path):
    async def gaps():
        orders = [(0, Order(0, "x", "a", "b", "keep", 1, 0.9, 200, False, 5))]
        pacer = pacer_for(generator.Assignment(None, [], orders, tmp_path, "", []))
        for now in generator.WARY_NS - 1, generator.WARY_NS:
            pacer._wake(now)
            found.append(asyncio.get_running_loop().wake_at - now)

    found = []
    run(gaps())
    assert found == [2 * MS, 10 * MS]


def test_generators_get_a_cpu_each_only_if_many_are_left():
    many = list(range(4, 36))
    (one,), (other,) = pool.cpus_for(2, many)
    assert one != other and {one, other} < set(many)
    assert pool.cpus_for(10, many) == [many] * 10


def test_a_burst_of_submissions_lets_the_loop_run_between_them(tmp_path):
    orders = [(row, Order(0, "x", "a", "b", "keep", 1, 0.9, 200, False, 5)) for row in range(3)]
    happened = []

    def submit(row, _):
        happened.append(row)
        asyncio.get_running_loop().call_soon(happened.append, "other work")

    async def burst():
        assignment = generator.Assignment(None, [], orders, tmp_path, "", [])
        pacer = pacer_for(assignment)
        pacer._applications["a", "x"] = SimpleNamespace(
            player=SimpleNamespace(submit=submit), connection=SimpleNamespace(flush=lambda: None)
        )
        pacer.begin(generator.BeginLoad(now := linux.now_ns(), now))
        while len(happened) < 6:
            await asyncio.sleep(0.001)

    run(burst())
    assert happened == [0, "other work", 1, "other work", 2, "other work"]
