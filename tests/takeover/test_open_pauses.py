"""A move keeps a node paused behind another. It is a known issue."""

from unittest.mock import Mock

from entlink.cli import steering
from tests.support.open_bugs import fails_if


@fails_if("saves_late", "the slow nodes are picked once, and let go only together")
def test_a_node_is_not_paused_for_the_whole_of_anothers_wait(monkeypatch, saves_late):
    away, other = (Mock(**{"inspect.return_value.links": []}) for _ in range(2))
    ends = {away: None, other: None}
    monkeypatch.setattr(steering, "_slow_to_save", lambda _: ends if saves_late else {away: None})
    steps = steering._steps(ends, is_move=True)
    next(awaited for awaited, pause in steps if pause and away in awaited)
    assert not other.drain.call_args.kwargs["pause"]
