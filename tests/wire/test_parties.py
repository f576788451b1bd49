"""A session needs both ends to name the same two incarnations, and the same wire version."""

import itertools
import logging

import pytest

from entlink.model.incarnations import Incarnation, Parties, Replaced
from entlink.model.time import MS, SECOND
from entlink.wire import header
from entlink.wire.header import FromReplaced, OtherFilesOld, OtherVersion, OwnFilesOld
from tests.support.channels import ROUTE, Network, Note

either_end = pytest.mark.parametrize("role", ["dialer", "listener"])


def tell(end, own, other, other_name=None):
    """Give an end a network file with these incarnations."""
    names = "ab" if end.dials else "ba"
    parties = Parties(Incarnation(own, names[0]), Incarnation(other, other_name or names[1]))
    end.channel.readdress(ROUTE.address, end.secrets, parties)


def connected():
    network = Network()
    for end in network.ends:
        tell(end, 0, 0)
    return network.connect()


def mismatch(end):
    return end.channel.mismatch(end.now)


def greeting_of(end):
    out = []
    end.channel.reset()
    end.channel.transmit(end.now, out)
    return out[-1][1]


@pytest.mark.parametrize("numbers", list(itertools.product((1, 2), repeat=4)), ids=str)
def test_a_session_begins_only_if_both_files_agree(numbers):
    network = Network()
    tell(network.dialer, *numbers[:2])
    tell(network.listener, *numbers[:1:-1])
    if numbers[0] < numbers[2] or numbers[3] < numbers[1]:
        with pytest.raises(Replaced):
            network.run(SECOND)
    else:
        network.run(SECOND)
    agree = numbers[:2] == numbers[2:]
    assert [bool(end.channel.session) for end in network.ends] == [agree, agree]


@either_end
def test_an_end_that_learns_of_a_move_leaves_its_session_and_tells_the_former_end(role):
    network = connected()
    tell(stays := getattr(network, role), 0, 1)
    assert stays.channel.session == 0
    with pytest.raises(Replaced) as replaced:
        network.run(MS)
    assert replaced.value.successor == 1


@either_end
def test_a_replaced_end_that_greets_is_given_a_notice_that_stops_it(role):
    network = Network()
    stays = getattr(network, role)
    tell(stays, 0, 3)
    tell(replaced := network.other(stays), 2, 0)
    stays.receive(greeting_of(replaced))
    stays.channel.tells_replaced = True
    with pytest.raises(FromReplaced) as refusal:
        stays.receive(greeting_of(replaced))
    with pytest.raises(Replaced):
        replaced.receive(refusal.value.notice)


def test_a_station_is_not_stopped_by_the_number_of_the_one_that_took_its_link():
    network = Network()
    tell(network.dialer, 0, 3, other_name="another station")
    tell(network.listener, 0, 0)
    network.run(SECOND)
    assert [end.channel.session for end in network.ends] == [0, 0]


@either_end
def test_an_end_says_whose_files_lack_a_move_until_they_have_it(role):
    network = Network()
    tell(moved := getattr(network, role), 1, 0)
    tell(stale := network.other(moved), 0, 0)
    network.run(SECOND)
    assert (mismatch(moved), mismatch(stale)) == (OtherFilesOld, OwnFilesOld)
    tell(stale, 0, 1)
    network.connect()
    assert [mismatch(end) for end in network.ends] == [None, None]


@either_end
def test_two_ends_in_different_sessions_meet_again_once_one_has_long_heard_nothing(role):
    network = connected()
    left, former = getattr(network, role), getattr(network, role).channel
    clock = left.offset, left.rate
    left.restart()
    tell(left, 0, 0)
    network.connect()
    left.channel, (left.offset, left.rate) = former, clock
    left.channel.send(Note(1))
    network.run(SECOND)
    assert not left.channel.greet_if_unheard(left.now)
    network.run(2 * SECOND)
    assert left.channel.greet_if_unheard(left.now)
    network.run(SECOND)
    left.channel.send(Note(2))
    network.run(MS)
    assert network.other(left).numbers == [2]


@either_end
def test_such_a_greeting_leaves_a_sound_session_alone(role):
    network = connected()
    end = getattr(network, role)
    network.other(end).cut = True
    end.channel.send(Note(1))
    network.run(3 * SECOND)
    network.other(end).cut = False
    assert end.channel.greet_if_unheard(end.now)
    network.run(SECOND)
    assert [each.channel.session for each in network.ends] == [1, 1]
    assert not end.channel.greet_if_unheard(end.now)


@either_end
def test_an_end_of_another_version_that_sends_no_greeting_is_not_taken_for_other_secrets(
    role, monkeypatch, caplog
):
    caplog.set_level(logging.INFO)
    with monkeypatch.context() as patch:
        patch.setattr(header, "VERSION", header.VERSION - 1)
        patch.setattr("entlink.wire.handshake.VERSION", header.VERSION)
        network = Network().connect()
    (upgraded := getattr(network, role)).restart()
    upgraded.cut = True
    network.other(upgraded).channel.send(Note(1))
    network.run(SECOND)
    assert issubclass(mismatch(upgraded), OtherVersion)
    network.run(60 * SECOND)
    assert issubclass(mismatch(upgraded), OtherVersion)
    assert f"speaks wire version {header.VERSION - 1}" in caplog.text
    assert "secrets" not in caplog.text


@either_end
def test_a_late_greeting_of_a_former_part_says_nothing_of_the_present_one(role):
    tell(former := getattr(Network(), role), 1, 0)
    network = connected()
    end = network.other(present := getattr(network, role))
    end.receive(greeting_of(former))
    assert (end.channel.rejected, mismatch(end)) == (1, None)
    network.run(SECOND)
    present.cut = True
    end.channel.send(Note(1))
    network.run(2 * SECOND)
    assert end.channel.is_silent(end.now) and mismatch(end) is None


@either_end
def test_a_garbled_version_is_a_hint_that_lapses(role):
    network = Network()
    end = network.other(dead := getattr(network, role))
    greeting, dead.cut = greeting_of(dead), True
    end.receive(bytes([greeting[0] ^ 1]) + greeting[1:])
    assert issubclass(mismatch(end), OtherVersion)
    network.run(25 * SECOND)
    assert mismatch(end) is None
