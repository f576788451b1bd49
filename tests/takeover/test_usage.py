"""A link's usage outlives the loss of both its ends' hosts, one after the other."""

import signal
import time
from contextlib import closing

from entlink.cli.wishes import see_through
from entlink.wire.queries import FindOrder, OrdersAnswer
from tests.runtime.test_recorder import PAIR, ask_only, assert_stored
from tests.runtime.test_usage import assert_billed
from tests.support.cluster import FAST, eventually
from tests.support.commands import await_link, command
from tests.support.recording import Host, order
from tests.support.sites import SPARE, A, B


def test_usage_follows_both_ends_to_their_standby(site, capsys):
    await_link(site.first, "a", "b")
    for orders, host in enumerate((A, B), 2):
        site.lose(host)
        await_link(site.first, "a", "b")
        assert_billed(site.first, capsys, "a:b", orders)


def test_the_network_gets_back_to_two_stores_and_a_returning_host_does_no_harm(site):
    first = site.first
    await_link(first, "a", "b")
    assert_stored(first, 1)
    assert [at.host for at in site.latest.recorders.values()] == [A, B]
    (cut_off := site.running[A]).signal_host(signal.SIGSTOP)
    site.await_take_over(A)
    await_link(first, "a", "b")
    assert_stored(first, 2)
    assert {at.host for at in site.latest.recorders.values()} == {SPARE, B}
    assert site.layout(SPARE).store_file("recorder.0").exists()
    cut_off.signal_host(signal.SIGCONT)
    eventually(lambda: not cut_off.pids())
    assert command(first, "move", "recorder.0") == 0
    await_link(first, "a", "b")
    assert_stored(first, 3)
    assert site.latest.recorders["recorder.0"].host == A


def hosts_of_stores(site):
    return [at.host for at in site.latest.recorders.values()]


def test_stores_on_one_host_part_by_themselves(make_site):
    """First a take-over puts them together, and then an operator."""
    site = make_site(PAIR, hosts=(A, B), spares=(), rest_s=2)
    await_link(site.first, "a", "b")
    assert_stored(site.first, 1)
    site.lose(A)
    assert hosts_of_stores(site) == [B, B]
    site.start(A)
    eventually(lambda: hosts_of_stores(site) == [A, B])
    eventually(lambda: command(site.first, "move", "recorder.1") == 0)
    eventually(lambda: site.latest.incarnation("recorder.1").number == 2)
    assert hosts_of_stores(site) == [A, B]
    assert command(site.first, "reload") == 0
    assert_stored(site.first, 1)


def test_the_bills_of_two_lost_hosts_come_back_with_either(make_site):
    links = {("a", "c"): FAST, ("b", "c"): FAST}
    site = make_site(links, spares=(SPARE,), standbys=2, rest_s=2)
    await_link(site.first, "a", "c")
    site.kill(*(lost := hosts_of_stores(site)))
    with closing(Host(site.layout(lost[1]).store_file("recorder.1"), now_s=int(time.time()))) as at:
        at.send(only_there := order(1, at_ms=1000 * at.now_s, flow="y/alice"), link="y:z")
    eventually(lambda: site.lapse(*lost) or {*lost}.isdisjoint(hosts_of_stores(site)))
    site.start(lost[1])
    eventually(lambda: hosts_of_stores(site)[1] == lost[1])
    question = FindOrder(only_there.ticket.name)
    assert command(site.first, "reload") in (0, 2)  # It fetches the latest version.
    eventually(
        lambda: getattr(ask_only(site.first, "recorder.0", question, OrdersAnswer), "rows", 0)
    )


def test_a_host_moves_no_recorder_whose_twin_has_moved_since_the_check(site, monkeypatch, capsys):
    def overtaken(board, asked):
        assert command(site.first, "move", "recorder.1") == 0
        return see_through(board, asked)

    await_link(site.first, "a", "b")
    assert_stored(site.first, 1)
    monkeypatch.setattr("entlink.cli.wishes.see_through", overtaken)
    assert "recorder.1 has just moved" in site.said(capsys, "move", "a", "recorder.0", status=2)
    assert hosts_of_stores(site) == [A, SPARE]
