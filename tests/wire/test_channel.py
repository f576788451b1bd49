"""What a channel sends, and when. Times are virtual, so they are exact."""

import msgspec
import pytest

from entlink._native import WINDOW_DATAGRAMS
from entlink.model.time import MS, NEVER, SECOND
from entlink.wire import header
from entlink.wire.channel import MAX_BACKLOG_BYTES, Pace, channel_id
from tests.support.channels import Network, Note

either_end = pytest.mark.parametrize("role", ["dialer", "listener"])


@pytest.fixture
def network():
    return Network(keepalive_ns=NEVER).connect()


def counts(network):
    return tuple(len(end.sent) for end in network.ends)


def serves(network):
    """Whether a message now gets through each way."""
    for end in network.ends:
        end.channel.send(Note(99))
    network.run(MS)
    return all(end.numbers[-1:] == [99] for end in network.ends)


def test_the_clock_is_known_as_soon_as_there_is_a_session():
    network = Network()
    for end in network.ends:
        assert network.run(SECOND, until=lambda end=end: end.channel.session) < MS
        assert end.channel.clock.at_most(end.now) - end.channel.clock.at_least(end.now) < MS
        assert channel_id(end.sent[0]) == network.other(end).channel.id


def test_a_listener_names_its_clock():
    network = Network()
    network.listener.channel.name_own_clock(7)
    assert network.connect().dialer.channel.clock.name == 7


@either_end
@pytest.mark.parametrize("had_session", [False, True])
def test_ends_of_two_wire_versions_refuse_each_other_and_say_why_once(
    role, had_session, monkeypatch, caplog
):
    network = Network().connect() if had_session else Network()
    with monkeypatch.context() as patch:
        patch.setattr(header, "VERSION", header.VERSION + 1)
        (upgraded := getattr(network, role)).restart()
    network.run(5 * SECOND)
    assert upgraded.channel.session == 0
    assert network.other(upgraded).channel.session == had_session
    (logged,) = caplog.records
    versions = f"wire version {header.VERSION + 1} and this one {header.VERSION}"
    assert logged.levelname == "ERROR" and versions in logged.getMessage()


def test_urgent_messages_share_a_doubled_datagram_and_get_one_acknowledgement(network):
    for number in range(3):
        network.dialer.channel.send(Note(number))
    network.run(60 * SECOND)
    assert network.listener.numbers == [0, 1, 2]
    assert counts(network) == (2, 1) and len(set(network.dialer.sent)) == 1
    assert network.listener.channel.rejected == 0
    assert all(end.channel.wake_at == NEVER for end in network.ends)


@pytest.mark.parametrize("pace, copies", [(Pace.TWICE, 2), (Pace.LATER, 0)])
def test_a_lazy_message_is_acknowledged_only_with_the_next_keepalive(network, pace, copies):
    network.dialer.channel.send(Note(0), pace)
    network.run(4 * SECOND)
    assert counts(network) == (copies, 0) and len(network.listener.received) == bool(copies)
    network.run(6 * SECOND + MS)
    assert network.listener.numbers == [0] and network.dialer.channel.backlog == 0
    network.run(60 * SECOND)
    assert counts(network) == (copies + 1, 1) and network.listener.numbers == [0]


def test_the_short_tail_of_a_long_urgent_message_is_still_urgent(network):
    for size in range(0, 1400, 100):
        network.dialer.channel.send(Note(size, bytes(WINDOW_DATAGRAMS * 1300 + size)))
        network.run(2 * MS)
        assert network.listener.numbers[-1] == size and network.dialer.channel.backlog == 0


def test_a_later_message_rides_on_an_acknowledgement(network):
    network.listener.channel.send(Note(0), Pace.LATER)
    network.dialer.channel.probe()
    network.run(MS)
    assert network.dialer.numbers == [0] and counts(network) == (1, 1)


def test_the_next_datagram_repairs_a_loss(network):
    for number in range(2):
        network.dialer.cut = number == 0
        network.dialer.channel.send(Note(number), Pace.TWICE)
        network.run(MS)
    assert network.listener.numbers == [0, 1] and counts(network) == (4, 0)


@pytest.mark.parametrize("pace, within_ns", [(Pace.URGENT, 5 * MS), (Pace.TWICE, 10 * SECOND)])
def test_a_lost_message_is_retransmitted(network, pace, within_ns):
    network.dialer.cut = True
    network.dialer.channel.send(Note(0), pace)
    network.run(0)
    network.dialer.cut = False
    assert network.run(11 * SECOND, until=lambda: network.listener.received) < within_ns


def test_only_the_dialer_sends_keepalives():
    network = Network().connect()
    network.run(100 * SECOND)
    assert 9 <= len(network.dialer.sent) == len(network.listener.sent) <= 21
    assert all(end.channel.silent_since >= end.now for end in network.ends)


@either_end
def test_a_cut_shows_and_heals_without_a_new_session(role):
    network = Network().connect()
    getattr(network, role).cut = True
    network.run(60 * SECOND)
    assert network.dialer.now - network.dialer.channel.silent_since > 49 * SECOND
    if role == "dialer":
        assert network.listener.now - network.listener.channel.silent_since > 48 * SECOND
    assert len(network.dialer.sent) < 60 * 5

    getattr(network, role).cut = False
    network.run(260 * MS)
    assert all(end.channel.silent_since >= end.now for end in network.ends)
    assert all(end.channel.session == 1 for end in network.ends)


@either_end
def test_a_restarted_end_gets_a_session_at_once(network, role):
    getattr(network, role).restart()
    network.run(MS)
    assert network.other(getattr(network, role)).channel.session == 2
    assert serves(network)


@either_end
def test_an_end_that_starts_during_a_cut_serves_soon_after_it(network, role):
    network.dialer.cut = network.listener.cut = True
    getattr(network, role).restart()
    network.run(60 * SECOND)
    network.dialer.cut = network.listener.cut = False
    network.run(260 * MS)
    assert serves(network)


@either_end
def test_an_old_incarnation_is_fenced(network, role):
    end = getattr(network, role)
    zombie, late = end.channel, []
    for number in range(9):
        zombie.send(Note(number))
        zombie.transmit(end.now, late)
    end.restart()
    network.run(MS)
    for _, datagram in late:
        network.other(end).receive(datagram)
    assert network.other(end).received == []
    assert network.other(end).channel.rejected > 0


def test_a_lost_confirmation_does_not_delay_a_lazy_message():
    network = Network()
    network.run(2 * network.delay_ns - 1)
    network.dialer.cut = True
    network.run(SECOND, until=lambda: network.dialer.channel.session)
    network.dialer.channel.send(Note(0), Pace.TWICE)
    network.run(0)
    assert network.listener.channel.session == 0
    network.dialer.cut = False
    assert network.run(SECOND, until=lambda: network.listener.received) < 50 * MS


def test_ends_with_no_secret_in_common_never_connect_and_say_why_once(caplog):
    caplog.set_level("INFO")
    network = Network(secrets=((b"one",), (b"other",)))
    network.run(5 * SECOND)
    for end in network.ends:
        assert end.channel.session == 0 and end.channel.rejected > 1
    assert caplog.text.count("matches none of the secrets") == len(network.ends)


def test_secrets_rotate_one_end_at_a_time():
    network = Network(secrets=((b"old",), (b"old",))).connect()
    for secrets in ((b"old", b"new"), (b"new", b"old"), (b"new",)):
        for end in network.ends:
            end.channel.secrets = secrets
            assert serves(network)
            end.channel.reset()
            network.run(MS)
            assert serves(network)


ROTATION = (b"old", b"new"), (b"new", b"old"), (b"new",)


@either_end
@pytest.mark.parametrize("loss", [0, 0.3])
def test_a_session_and_its_messages_outlast_a_rotation(role, loss):
    network = Network(secrets=((b"old",), (b"old",)), keepalive_ns=NEVER).connect()
    first, network.loss, sent = getattr(network, role), loss, []
    for secrets in ROTATION:
        for reloading in (first, network.other(first)):
            sent.append(len(sent))
            for end in network.ends:
                end.channel.send(Note(sent[-1]))
            reloading.channel.readdress(reloading.channel.route.address, secrets)
            network.run(5 * SECOND)
    for end in network.ends:
        assert end.numbers == sent and end.channel.agreed == 1


@either_end
@pytest.mark.parametrize("kept", [(b"old",), (b"old", b"new")])
def test_an_end_that_lags_is_served_until_its_secret_is_withdrawn(role, kept):
    network = Network(secrets=((b"old",), (b"old",))).connect()
    end = getattr(network, role)
    network.other(end).channel.secrets = kept
    for secrets in ROTATION[:2]:
        end.channel.secrets = secrets
        network.run(SECOND)
    assert serves(network)
    end.channel.secrets = ROTATION[2]
    network.run(SECOND)
    if b"new" not in kept:
        assert end.channel.session == 0


@either_end
def test_what_was_sealed_under_a_withdrawn_secret_is_rejected(role):
    network = Network(secrets=((b"old",), (b"old",))).connect()
    end, held = getattr(network, role), []
    other = network.other(end)
    other.channel.send(Note(0))
    other.channel.transmit(other.now, held)
    for secrets in ROTATION:
        end.channel.secrets = other.channel.secrets = secrets
        network.run(MS)
    rejected = end.channel.rejected
    assert end.channel.receive(held[0][1], end.now) == []
    assert (end.channel.rejected, end.channel.session) == (rejected + 1, 1)


def test_nothing_travels_in_the_clear(network):
    network.dialer.channel.send(Note(0, b"measurement outcome"))
    network.run(MS)
    assert network.listener.received and b"outcome" not in b"".join(network.dialer.sent)


@pytest.mark.parametrize("loss", [0, 0.1])
def test_a_large_message_is_windowed_and_quick(network, loss):
    note = Note(0, network.rng.randbytes(20_000_000))
    network.loss = loss
    network.dialer.channel.send(note)
    network.run(0)
    assert counts(network) == (WINDOW_DATAGRAMS, 0)
    network.run(SECOND, until=lambda: network.listener.received)
    assert network.listener.received == [note]
    assert sum(map(len, network.dialer.sent)) < 1.1 * len(note.padding) / (1 - loss)


def test_an_unbounded_backlog_ends_the_session(network):
    channel = network.dialer.channel
    channel.send(Note(0, bytes(MAX_BACKLOG_BYTES)))
    channel.send(Note(1))
    assert (channel.session, channel.backlog) == (0, 0)
    network.run(MS)
    assert serves(network)


def test_a_message_that_cannot_be_decoded_ends_the_session_rather_than_leave_a_gap(network, caplog):
    class Stranger(msgspec.Struct):
        text: str

    network.dialer.channel.send(Stranger("?"))
    network.run(2 * MS)
    assert "unreadable" in caplog.text
    assert network.dialer.channel.session == 2 and serves(network)
