"""A worker's streams to another that reads nothing for a while, on real sockets."""

import contextlib
import socket

import pytest

from entlink.runtime.config.addresses import LOOPBACK
from entlink.runtime.io import listener
from entlink.runtime.workers import streams
from tests.runtime.test_listener import Rig

pytestmark = pytest.mark.usefixtures("closed_sockets")
LINE = b"x" * 999 + b"\n"


class Home(Rig):
    """It passes all that a client says down that client's lane."""

    def __init__(self, stack):
        super().__init__(stack)
        self.lanes, self.taken, self.application_of = {}, 0, self.apps.__getitem__
        self.hung_up = set()
        self.client_hung_up = self.hung_up.add
        self.far_door, door = map(stack.enter_context, map(streams.open_door, ("far", "own")))
        port = stack.enter_context(socket.create_server((LOOPBACK, 0)))
        self.address = port.getsockname()
        self.listener = streams.WorkerStreams(self.loop, port, self, None, door, ["far"])

    def client_data(self, connection, data, now):
        self.listener.write(self.lanes[connection], data)
        self.taken += len(data)

    def with_lane(self, app="app"):
        client, number = self.greet(app)
        self.lanes[number] = self.listener.dial(0, number)
        return client, self.lanes[number], self.far_end()

    def far_end(self):
        far = self.stack.enter_context(self.far_door.accept()[0])
        far.setblocking(False)
        return far

    def flood(self, client):
        """Returns how many bytes the client has sent once it is held up."""
        sent, held_up = 0, len(self.listener._full_lanes)
        while len(self.listener._full_lanes) == held_up:
            assert sent < 4 * listener.MAX_UNSENT_BYTES
            with contextlib.suppress(BlockingIOError):
                sent += client.send(8 * LINE)
            self.turn()
        return sent

    def read(self, far, count):
        while count:
            chunk = self.retry(lambda: far.recv(1 << 20))
            assert chunk
            count -= len(chunk)


@pytest.fixture
def home(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)  # A socket's path must be short.
    with contextlib.ExitStack() as stack:
        yield Home(stack)


def test_a_stream_of_messages_is_not_held_to_a_clients_limits(home, monkeypatch):
    monkeypatch.setattr(listener, "MAX_UNSENT_BYTES", 1000)
    monkeypatch.setattr(listener, "MAX_UNSENT_BYTES_IN_ALL", 1000)
    home.listener.write(home.listener.dial(0), bytes(2 << 20))
    home.read(home.far_end(), 2 << 20)
    assert home.closed == []


def test_a_full_lane_holds_up_only_its_client_and_loses_nothing(home):
    (flooder, _, far), (modest, _, other) = home.with_lane(), home.with_lane()
    sent = home.flood(flooder) + flooder.send(LINE)
    taken = home.taken
    for _ in range(20):
        home.read(other, modest.send(LINE))
    assert home.taken == taken + 20 * len(LINE)
    home.read(far, sent)
    assert home.closed == []


def test_an_applications_lanes_are_bounded_together(home, monkeypatch):
    monkeypatch.setattr(streams, "MAX_APPLICATION_BYTES", streams.MAX_LANE_BYTES)
    first, second, others = (home.flood(home.with_lane(app)[0]) for app in ("app", "app", "other"))
    assert second < min(first, others) - streams.MAX_LANE_BYTES / 2


def test_a_closed_lane_still_delivers_its_clients_last_words(home, monkeypatch):
    monkeypatch.setattr(listener, "LINGER_NS", 0)
    _, lane, far = home.with_lane()
    home.listener.write(lane, 1000 * LINE)
    home.listener.close(lane)
    home.turn()
    assert home.read_to_end(far) == 1000 * LINE


def test_a_lane_waits_for_room_at_a_paused_workers_door(home):
    home.far_door.listen(1)
    lanes = [home.listener.dial(0, home.greet()[1]) for _ in range(5)]
    for lane in lanes:
        home.listener.write(lane, LINE)
    home.listener.close(lanes.pop())
    home.turn()
    for _ in lanes:
        home.read(home.retry(home.far_end), len(LINE))
    assert home.closed == []
    assert not home.listener._knocking


@pytest.mark.parametrize("is_past_the_limit", [False, True])
def test_a_home_notices_a_hang_up_however_much_waits(home, is_past_the_limit):
    client, lane, _ = home.with_lane()
    waiting = 4 * streams.MAX_LANE_BYTES + streams.MAX_APPLICATION_BYTES * is_past_the_limit
    home.listener.write(lane, bytes(waiting))
    client.close()
    for _ in range(20):
        home.turn()
    assert home.hung_up == home.lanes.keys()
    assert home.closed or is_past_the_limit
