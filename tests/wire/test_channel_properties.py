"""Seeded runs of a channel under every fault at once."""

import pytest

from entlink.model.time import MS, SECOND
from entlink.wire.channel import Pace
from entlink.wire.header import MAX_DATAGRAM_BYTES
from tests.support.channels import Network, Note


def rough_network(seed):
    network = Network(seed)
    network.loss = network.rng.choice([0, 0.01, 0.1, 0.3])
    network.duplication = network.rng.choice([0, 0.2])
    network.jitter_ns = network.rng.choice([0, MS, 50 * MS, 400 * MS])
    return network


def random_note(rng, number):
    return Note(number, rng.randbytes(rng.choice([0, 0, 0, 40, 400, 1400, 9000, 70_000])))


def replay_something(network):
    """Hand either end any datagram ever sent, its own included."""
    history = network.rng.choice(network.ends).sent
    if history:
        network.rng.choice(network.ends).receive(network.rng.choice(history))


def assert_bounds_hold(network, end):
    clock, remote = end.channel.clock, network.other(end)
    assert clock.known
    for shift in (0, -3600 * SECOND, -MS, 200 * MS, 3600 * SECOND):
        local, truth = end.clock(network.time + shift), remote.clock(network.time + shift)
        assert clock.at_least(local) <= truth <= clock.at_most(local)
        assert clock.local_before(truth) <= local <= clock.local_after(truth)


@pytest.mark.parametrize("seed", range(40))
def test_one_session_delivers_everything_once_and_in_order(seed):
    network = rough_network(seed)
    rng = network.rng
    network.run(20 * SECOND)
    sessions = [end.channel.session for end in network.ends]
    sent = {end: [] for end in network.ends}
    for _ in range(200):
        end = rng.choice(network.ends)
        sent[end].append(random_note(rng, len(sent[end])))
        end.channel.send(sent[end][-1], rng.choice(list(Pace)))
        end.cut = rng.random() < 0.05
        replay_something(network)
        network.run(rng.choice([0, MS // 10, 3 * MS, 300 * MS]))
        assert_bounds_hold(network, end)

    network.dialer.cut = network.listener.cut = False
    network.run(120 * SECOND)
    assert [end.channel.session for end in network.ends] == sessions
    for end in network.ends:
        assert network.other(end).received == sent[end]
        assert end.channel.backlog == 0
        assert max(map(len, end.sent)) <= MAX_DATAGRAM_BYTES


@pytest.mark.parametrize("seed", range(40))
def test_restarts_and_resets_never_mix_sessions_and_always_settle(seed):
    network = rough_network(seed)
    rng = network.rng
    counts = {}
    for _ in range(300):
        end = rng.choice(network.ends)
        if rng.random() < 0.1:
            rng.choice([end.restart, end.channel.reset])()
        if end.channel.session:
            origin = f"{end.offset}/{end.channel.session}".encode()
            counts[origin] = counts.get(origin, -1) + 1
            end.channel.send(Note(counts[origin], origin), rng.choice(list(Pace)))
        replay_something(network)
        network.run(rng.choice([0, MS // 10, 3 * MS, 100 * MS]))
        assert end.numbers == list(range(len(end.received)))
        assert len({note.padding for note in end.received}) <= 1

    network.run(30 * SECOND)
    for end in network.ends:
        end.channel.send(Note(-1))
    network.run(10 * SECOND)
    for end in network.ends:
        assert end.numbers[-1] == -1
        assert_bounds_hold(network, end)


@pytest.mark.parametrize("seed", range(5))
def test_garbled_datagrams_are_counted_and_change_nothing(seed):
    network = Network(seed)
    rng, target = network.rng, network.ends[seed % 2]
    source = network.other(target)
    network.run(SECOND)
    source.cut = True
    source.channel.send(Note(0))
    network.run(20 * MS)
    genuine = [source.sent[0], source.sent[-1]]  # a greeting, and a sealed datagram not yet seen
    session, bound = target.channel.session, target.channel.clock.at_least(0)

    for _ in range(2000):
        datagram = bytearray(rng.choice(genuine))
        at = rng.randrange(len(datagram))
        match rng.randrange(4):
            case 0:
                datagram[at] ^= 1 << rng.randrange(8)
            case 1:
                del datagram[at:]
            case 2:
                datagram += rng.randbytes(rng.randrange(1, 2000))
            case 3:
                datagram[at:] = rng.randbytes(len(datagram))
        assert target.channel.receive(bytes(datagram), target.now) == []

    assert target.channel.rejected > 1900
    assert (target.channel.session, target.channel.clock.at_least(0)) == (session, bound)
    source.cut = False
    network.run(SECOND)
    assert target.numbers == [0]
