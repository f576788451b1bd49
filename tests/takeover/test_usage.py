"""A link's usage outlives the loss of both its ends' hosts, one after the other."""

import signal

from tests.runtime.test_recorder import assert_stored
from tests.runtime.test_usage import assert_billed
from tests.support.cluster import eventually
from tests.support.commands import await_link, command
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
