"""A take-over keeps what the last command has said of a drain or a stop."""

from tests.runtime.test_draining import HELD
from tests.runtime.test_moves import client
from tests.support.cluster import PATIENCE_S
from tests.support.commands import await_link, command
from tests.support.sites import C


def test_etcd_has_a_hold_and_its_end_by_the_time_that_the_command_returns(site, monkeypatch):
    monkeypatch.setattr("entlink.cli.holds.RECORD_WITHIN_S", PATIENCE_S)
    monkeypatch.setattr("entlink.cli.holds._ANSWER_WITHIN_S", PATIENCE_S)
    await_link(site.first, "b", "c")
    for layout, words, holds in [
        (site.layout(C), "drain c --keep", ("drained",)),
        (site.first, "drain c --undo", ()),
        (site.layout(C), "stop c", ("stopped",)),
        (site.layout(C), "start c", ()),
    ]:
        assert command(layout, *words.split()) == 0
        assert site.board.notices().reports[C].holds.get("c", ()) == holds, words


def test_a_node_stops_and_starts_while_etcd_is_down_and_the_command_says_so(site, capsys):
    await_link(site.first, "b", "c")
    site.etcd.kill()
    for word in ("stop", "start"):
        assert command(site.layout(C), word, "c") == 0
        assert "A take-over would undo it" in capsys.readouterr().err
    await_link(site.first, "b", "c")


def test_a_stop_that_is_given_up_waits_for_etcd_too(site, capsys):
    """The hold is written before the drain, so a standby may know of it."""
    await_link(site.first, "b", "c")
    with client(site.first, "c", "alice") as alice, client(site.first, "b", "bob") as bob:
        bob.accept("*/alice")
        next(alice.create_keep("b", "bob", **HELD | {"hold_ms": 50e3})), next(bob.receive())
        site.etcd.kill()
        assert command(site.layout(C), "stop", "c", "--timeout", "0.5") == 2
    said = capsys.readouterr().err
    assert "c runs on" in said and "A take-over would undo it" in said
