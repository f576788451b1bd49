"""Commands whose effect through etcd is not what they reported. Each is a known issue."""

import os
import signal

from tests.support.cluster import eventually
from tests.support.commands import await_link
from tests.support.open_bugs import fails_if
from tests.support.sites import C
from tests.takeover.test_revoked_tokens import cut_off_from_etcd
from tests.takeover.test_wishes import moving


@fails_if("is_restored", "a host knows only the wishes that it has seen end")
def test_a_move_stays_called_off_though_its_host_never_saw_it(site, is_restored):
    await_link(site.first, "b", "c")
    warden = cut_off_from_etcd(site, C)
    with moving(site, "c") as move:
        (wish,) = eventually(lambda: site.board.notices().moves).values()
        move.send_signal(signal.SIGINT)
        move.wait()
    if is_restored:  # as from a snapshot that was taken during the command
        site.board.change_move(wish)
    os.kill(warden, signal.SIGCONT)
    eventually(lambda: not site.board.notices().moves or site.latest.incarnations)
    assert site.latest.incarnations == {}
