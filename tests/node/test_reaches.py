"""How a node times the way to its applications."""

from entlink.node.service.reaches import Reaches

from entlink.model.time import MS, NEVER, SECOND, US, Reach
from entlink.node.connection import Connection


class Client:
    def __init__(self):
        self.reaches, self.now, self.pings = Reaches(), 0, 0
        self.connection = Connection(1, {}, None, 0)
        self.connection.app = "app"
        self.reaches.begin(self.connection, 0)

    def answer(self, after_ns, for_ns):
        """Answers each ping after so long. Returns what the leads are then told."""
        connection, reaches, until = self.connection, self.reaches, self.now + for_ns
        while self.now < until:
            if connection.take_lines():
                self.now, self.pings, connection.pinged = self.now + after_ns, self.pings + 1, False
                reaches.answered(connection, self.now)
            else:
                self.now = max(min(reaches.wake_at, until), self.now)
            if self.now >= reaches.wake_at:
                reaches.advance(self.now)
        return reaches.by_app


def test_a_near_application_is_pinged_three_times_and_never_again():
    client = Client()
    assert client.answer(200 * US, 100 * SECOND) == {}
    assert (client.pings, client.reaches.wake_at) == (3, NEVER)


def test_a_far_one_counts_from_its_first_answer_and_is_timed_ever_less_often():
    client = Client()
    assert client.answer(3 * MS, 3 * MS) == {"app": Reach(3 * MS, 3 * MS)}
    assert client.answer(3 * MS, 100 * SECOND) == {"app": Reach(3 * MS, 3 * MS)}
    assert client.pings < 130


def test_one_long_wait_is_believed_only_in_part():
    assert Client().answer(50 * MS, 50 * MS) == {"app": Reach(20 * MS, 20 * MS)}


def test_a_slow_spell_is_forgotten():
    client = Client()
    assert client.answer(10 * MS, 200 * MS)
    assert client.answer(200 * US, 400 * MS) == {}


def test_so_is_a_client_that_has_left():
    client = Client()
    assert client.answer(3 * MS, SECOND)
    client.reaches.forget(client.connection)
    client.reaches.advance(client.reaches.wake_at)
    assert client.reaches.by_app == {}


def test_pongs_that_were_not_asked_for_are_not_timed():
    client = Client()
    before = client.answer(3 * MS, 50 * MS)
    for _ in range(20):
        client.reaches.answered(client.connection, client.now)
    assert client.answer(3 * MS, MS) == before


def test_a_crowd_of_slow_connections_is_not_gone_through_at_each_ones_timer():
    reaches, turns = Reaches(), 0
    for number in range(2000):
        connection = Connection(number, {}, None, 0)
        reaches.begin(connection, now := number * 50 * US)
        for _ in range(7):
            reaches.answered(connection, now := now + 3 * MS)
    while reaches.wake_at < NEVER:
        reaches.advance(reaches.wake_at)
        turns += 1
    assert turns < 20


def test_a_connection_that_is_seldom_read_is_not_taken_to_be_far():
    assert Client().answer(SECOND, 20 * SECOND) == {}


def test_nor_is_one_that_has_stopped_answering():
    client = Client()
    assert client.answer(20 * MS, 60 * MS)
    while client.reaches.wake_at < NEVER:
        client.reaches.advance(client.reaches.wake_at)
    assert client.reaches.by_app == {}
