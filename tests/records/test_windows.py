"""A store keeps each window once, as far as it has got, and passes it on to its twin."""

from msgspec.structs import replace

from entlink.model.orders import Reason
from entlink.model.windows import Window
from entlink.wire.queries import ListWindows, Selection
from entlink.wire.recording import WindowNote
from entlink.wire.usage import HOUR_MS
from tests.support.recording import START_MS

HOUR = START_MS // HOUR_MS
FIRST = Window("a/app/w", 80.0, 8, (HOUR + 24) * HOUR_MS, (HOUR + 26) * HOUR_MS, opened=1)
ENDED = replace(FIRST, ended=Reason.CANCELLED, ended_ms=START_MS)
OTHER = Window("c/key/w", 1.0, 0, HOUR * HOUR_MS, (HOUR + 1) * HOUR_MS, opened=2)


def test_an_ending_wins_in_any_order_and_reaches_the_twin(host, open_host, new_place):
    for window in FIRST, ENDED, FIRST:
        host.send(notes=[WindowNote("a:b", (window,))])
    host.send(link="a:c", notes=[WindowNote("a:c", (OTHER,))])
    host.send(notes=[WindowNote("b:c", (OTHER,))])  # which is not its sender's link
    (twin := open_host(new_place())).fill_from(host)
    for store in host, twin:
        assert store.every(ListWindows(limit=1)) == [("a:b", ENDED), ("a:c", OTHER)]

    def named(**of):
        return [window.name for _, window in host.every(ListWindows(Selection(**of)))]

    assert named(since=HOUR + 1) == named(since=HOUR + 25) == named(apps=("app",)) == [FIRST.name]
    assert named(until=HOUR + 24) == named(links=("a:c",)) == [OTHER.name]
    assert named(since=HOUR + 26) == []
