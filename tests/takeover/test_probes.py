"""How hosts count each other's silence. The test plays the rounds, so no time passes."""

from contextlib import ExitStack
from types import SimpleNamespace

import pytest

from entlink.runtime.config.addresses import Endpoint
from entlink.runtime.takeover import probes
from tests.takeover.test_rules import HOSTS, LOST, SPARE, drawn

UNSEALED = SimpleNamespace(seal=lambda _, data: data, unseal=lambda _, data: data)
ROUNDS_OF_A_BLIP = round(0.7 / probes.ROUND_S)


class Pair:
    """An asker, whose probes reach `LOST` unless it is cut off."""

    def __init__(self, asker):
        self.is_cut, self.sent, self.news = False, 0, []
        self.asker, self.answerer = (self._probes(host) for host in (asker, LOST))
        network = drawn(0, count=1)
        network.hosts = {LOST: network.hosts[LOST]}
        self.asker.aim(network)

    def _probes(self, host):
        made = probes.Probes(Endpoint(host, 0), UNSEALED, bool, lambda: self.news.append(host))
        made._send = self._carry
        return made

    def _carry(self, probe, _address):
        self.sent += probe.answer is None
        if not self.is_cut:
            (self.answerer if probe.answer is None else self.asker)._hear(probe, ("", 0))

    def play(self, rounds):
        """Returns the longest silence."""
        silences_s = []
        for _ in range(rounds):
            self.asker._play_round(lambda _: ("", 0))
            silences_s.append(self.asker.silence_s(LOST))
        return max(silences_s)


@pytest.fixture(autouse=True)
def no_network(monkeypatch):
    with ExitStack() as stack:
        monkeypatch.setattr(probes, "bind", lambda sock, _: stack.enter_context(sock))
        monkeypatch.setattr(probes.Probes, "_serve", lambda _: None)
        yield


@pytest.mark.parametrize("asker", [SPARE, HOSTS[1]])
@pytest.mark.parametrize("start", range(1, 8))
def test_a_cut_of_700_ms_never_makes_a_host_lost(asker, start):
    (pair := Pair(asker)).play(start)
    pair.is_cut = True
    assert pair.play(ROUNDS_OF_A_BLIP + 2) < probes.LOST_AFTER_S  # and two more probes are lost
    pair.is_cut = False
    assert pair.play(1) <= 0


def test_a_standby_hears_at_once_that_its_ward_is_suspect_and_then_lost():
    (pair := Pair(SPARE)).play(3)
    pair.is_cut = True
    assert pair.play(7) == probes.SUSPECT_AFTER_S and pair.news.count(SPARE) == 1
    assert pair.play(10) == probes.LOST_AFTER_S and pair.news.count(SPARE) == 2


@pytest.mark.parametrize("is_cut", [False, True])
def test_any_other_host_is_asked_four_times_a_second(is_cut):
    (pair := Pair(HOSTS[1])).is_cut = is_cut
    pair.play(100)
    pair.sent = 0
    pair.play(100)
    assert pair.sent == 20


def test_a_later_version_is_news_once():
    (pair := Pair(SPARE)).play(9)
    assert pair.news == [LOST]
