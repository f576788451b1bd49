"""A hub that acknowledges each set at once, as the library of 0.4.0 does. It is a known issue."""

from msgspec.structs import replace

from tests.support.open_bugs import fails_if
from tests.virtual.test_group_delivery import group_terms, star

PLAYER = "entlink.lab.virtual.player"


@fails_if("is_of_0_4_0", "its acknowledgement must count as a choice")
def test_a_sensor_gets_no_set_of_a_round_that_is_not_yet_whole(monkeypatch, is_of_0_4_0):
    monkeypatch.setattr(f"{PLAYER}._awaits_its_round", lambda _: False)
    monkeypatch.setattr(f"{PLAYER}._is_for_a_group", lambda o: not (o.is_requester and is_of_0_4_0))
    cluster, peers = star(2, seed=1)
    terms = group_terms(1, 500, fresh=True, start_ms=20, round=0)
    for peer, start_ms in zip(peers, (20, 300), strict=True):
        leg = replace(terms, min_fidelity=0.3, hold_ms=500, start_ms=start_ms)
        cluster.app("h").order(peer, leg, id=f"g.{peer}")
    cluster.run(0.2)
    assert not cluster.app(peers[0]).notebook.received
