"""A new station cannot start until the old one has given up its link."""

import pytest

from entlink.cli import reload
from entlink.runtime.parts.desk import Answer


@pytest.mark.parametrize(("starts_at_s", "fails"), [(0.1, False), (20, True)])
def test_a_reload_fails_only_for_a_new_part_that_goes_on_failing(starts_at_s, fails, monkeypatch):
    class Clock:
        now_s = 0.0

        def monotonic(self):
            return self.now_s

        def sleep(self, seconds):
            self.now_s += seconds

    def ask_all(layout, questions, timeout_s):
        if clock.now_s < starts_at_s:
            return {"up": Answer(failing={"station.1": "its link is in use"})}
        return {"up": Answer(), "station.1": Answer()}

    monkeypatch.setattr(reload, "time", clock := Clock())
    monkeypatch.setattr(reload, "_ask_all", ask_all)
    answers = reload._await_starts(None, ["station.1"], ["up"], 30)
    assert bool(answers["station.1"].error) == fails
