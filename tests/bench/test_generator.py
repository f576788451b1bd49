"""The load generator's timekeeping, on a clock that the test moves."""

import asyncio
import itertools
from types import SimpleNamespace

from entlink.bench.load import generator
from entlink.model.time import MS, NEVER, SECOND, US
from entlink.runtime import linux

WAKING_UP_NS = 60 * US


def test_releases_make_up_for_the_time_of_waking_and_are_never_early(monkeypatch, tmp_path):
    clock = SimpleNamespace(now=SECOND)

    def read_clock():
        clock.now += US
        return clock.now

    async def lateness():
        late = []
        assignment = generator.Assignment(None, [], [], tmp_path, "", [])
        pacer = generator._Generator(assignment, None, SimpleNamespace(expect=lambda *_: None))
        player = SimpleNamespace(release_until=lambda _: setattr(player, "wake_at", NEVER))
        connection = SimpleNamespace(flush=lambda: late.append(clock.now - due))
        application = SimpleNamespace(player=player, connection=connection)
        for due in itertools.islice(itertools.count(SECOND + 5 * MS, 5 * MS), 100):
            player.wake_at = due
            pacer.schedule_release(application)
            clock.now = pacer._timer_at + WAKING_UP_NS
            pacer._wake()
        return late

    monkeypatch.setattr(linux, "now_ns", read_clock)
    late = asyncio.run(lateness())
    assert len(late) == 100 and min(late) >= 0
    assert late[0] > WAKING_UP_NS and max(late[50:]) < WAKING_UP_NS // 4
