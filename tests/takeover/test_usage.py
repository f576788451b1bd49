"""A link's usage outlives the loss of both its ends' hosts, one after the other."""

from tests.runtime.test_usage import assert_billed
from tests.support.commands import await_link
from tests.support.sites import A, B


def test_usage_follows_both_ends_to_their_standby(site, capsys):
    await_link(site.first, "a", "b")
    for orders, host in enumerate((A, B), 2):
        site.lose(host)
        await_link(site.first, "a", "b")
        assert_billed(site.first, capsys, "a:b", orders)
