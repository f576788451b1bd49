"""A key seals only so many datagrams, and its renewal shows nowhere else."""

from collections import Counter
from contextlib import suppress

import pytest
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305

from entlink.model.time import MS, SECOND
from entlink.wire import channel
from entlink.wire.handshake import Handshake
from entlink.wire.header import HEADER
from tests.support.channels import SECRET, Network, Note
from tests.wire.test_channel_properties import random_note, replay_something, rough_network

FEW = 5
NEXT_SECRET = b"n" * 32


@pytest.fixture
def sealed(monkeypatch):
    """It gives the key and nonce of each distinct sealed datagram. A key lasts for `FEW`.

    Another library finds the key, by opening the datagram.
    """
    keys, sent, derive, transmit = [], set(), Handshake.send_key, channel.Channel.transmit

    def send_key(*arguments):
        keys.append(derive(*arguments))
        return keys[-1]

    def watched(own, now, out):
        transmit(own, now, out)
        sent.update(data for _, data in out if HEADER.unpack_from(data)[1])

    def use(datagram):
        header = datagram[: HEADER.size]
        for key in keys:
            with suppress(InvalidTag):
                ChaCha20Poly1305(key).decrypt(header[-12:], datagram[HEADER.size :], header)
                return key, header[-12:]
        pytest.fail("no key opens a datagram")

    monkeypatch.setattr(Handshake, "send_key", send_key)
    monkeypatch.setattr(channel.Channel, "transmit", watched)
    monkeypatch.setattr(channel, "DATAGRAMS_A_KEY", FEW)
    return lambda: [*map(use, sent)]


def converse(seed):
    """Talk through loss, replays and a change of secret. Returns all that shows but ciphertext."""
    network = rough_network(seed)
    rng, sent = network.rng, {end: [] for end in network.ends}
    network.run(20 * SECOND)
    for secrets in [(SECRET,), (SECRET, NEXT_SECRET), (NEXT_SECRET, SECRET), (NEXT_SECRET,)]:
        for end in network.ends:
            end.channel.secrets = secrets
        for _ in range(20):
            end = rng.choice(network.ends)
            sent[end].append(random_note(rng, len(sent[end])))
            end.channel.send(sent[end][-1])
            replay_something(network)
            network.run(rng.choice([0, MS // 10, 3 * MS, 300 * MS]))
        network.run(60 * SECOND)
    assert all(network.other(end).received == sent[end] for end in network.ends)
    headers = [[(data[: HEADER.size], len(data)) for data in end.sent] for end in network.ends]
    return headers, [end.channel.heard_at for end in network.ends]


@pytest.mark.parametrize("seed", range(10))
def test_no_key_seals_more_than_its_share_and_a_renewal_costs_nothing(seed, request):
    never_renewed = converse(seed)
    uses = request.getfixturevalue("sealed")
    assert converse(seed) == never_renewed
    sealed = uses()
    assert len(set(sealed)) == len(sealed) > 20 * FEW
    assert max(Counter(key for key, _ in sealed).values()) == FEW


def test_a_session_outlasts_a_cut_of_many_renewals(sealed):
    network = Network().connect()
    network.dialer.cut = True
    network.dialer.channel.send(Note(0))
    network.run(60 * SECOND)
    network.dialer.cut = False
    network.run(SECOND)
    assert len({key for key, _ in sealed()}) > 20
    assert network.listener.numbers == [0] and network.listener.channel.session == 1


def test_a_datagram_of_an_earlier_key_is_still_opened(sealed):
    network = Network().connect()
    dialer, listener = network.ends
    dialer.cut = True
    dialer.channel.send(Note(0))
    network.run(4 * SECOND)
    assert len(set(dialer.sent)) > 2 * FEW
    for datagram in reversed(dialer.sent):
        listener.receive(datagram)
    assert listener.numbers == [0] and listener.channel.rejected == 0


def test_a_forged_number_moves_no_key(sealed):
    network = Network().connect()
    dialer, listener = network.ends
    dialer.channel.send(Note(0))
    network.run(MS)
    prefix, _ = HEADER.unpack_from(genuine := dialer.sent[0])
    for number in (10 * FEW, 2**64 - 1):
        listener.receive(HEADER.pack(prefix, number) + genuine[HEADER.size :])
    dialer.channel.send(Note(1))
    network.run(MS)
    assert listener.numbers == [0, 1] and listener.channel.rejected == 2
