"""A new station cannot start until the old one has given up its link."""

import pytest

from entlink.cli import reload
from entlink.model.time import SECOND
from entlink.runtime.parts.control import PartOptions
from entlink.runtime.parts.desk import DeskAnswer
from entlink.runtime.setup import create_network
from entlink.runtime.supervision import fleet
from tests.support.cluster import CHAIN


class Clock:
    now_s = 0.0

    def monotonic(self):
        return self.now_s

    def sleep(self, seconds):
        self.now_s += seconds


@pytest.mark.parametrize(("starts_at_s", "fails"), [(0.1, False), (20, True)])
def test_a_reload_fails_only_for_a_new_part_that_goes_on_failing(starts_at_s, fails, monkeypatch):
    def ask_all(layout, questions, timeout_s):
        if clock.now_s < starts_at_s:
            return {"up": DeskAnswer(failing={"station.1": "its link is in use"})}
        return {"up": DeskAnswer(), "station.1": DeskAnswer()}

    monkeypatch.setattr(reload, "time", clock := Clock())
    monkeypatch.setattr(reload, "_ask_all", ask_all)
    answers = reload._await_starts(None, ["station.1"], ["up"], 30)
    assert bool(answers["station.1"].error) == fails


@pytest.mark.parametrize("free_at_s", [3, 3.1])
def test_a_new_station_is_soon_tried_again_however_late_the_old_one_answers(
    free_at_s, tmp_path, monkeypatch
):
    clock, tried_at_s = Clock(), []

    def fork(part, main):
        tried_at_s.append(clock.now_s)
        raise OSError("its link is in use")

    def ask_all(layout, questions, timeout_s):
        if questions["up"].what == "reload":
            parts.rearrange()
        parts.tend()
        if tried_at_s[-1] >= free_at_s:
            return {"up": DeskAnswer(), station: DeskAnswer()}
        return {"up": DeskAnswer(failing=parts.errors)}

    parts = fleet.Fleet(None, create_network(tmp_path, CHAIN), None, PartOptions(), pin=False)
    monkeypatch.setattr(fleet, "_fork", fork)
    monkeypatch.setattr(fleet.linux, "now_ns", lambda: int(clock.now_s * SECOND))
    monkeypatch.setattr(reload, "time", clock)
    monkeypatch.setattr(reload, "_ask_all", ask_all)
    parts.start(station := parts.part_for("a:b"))
    while clock.now_s < 3:
        parts.tend()
        clock.sleep(0.01)
    assert reload._await_starts(None, [station], ["up"], 30)[station].error is None
