"""What keeps the wardens of many hosts from making work for each other."""

import itertools
import random
import threading
from types import SimpleNamespace

from entlink.runtime.config.etcd import Put
from entlink.runtime.takeover import lease as module
from entlink.runtime.takeover.lease import Lease
from tests.support.cluster import eventually
from tests.support.commands import await_link
from tests.support.sites import B, C
from tests.takeover.test_etcd_faults import etcd_of


def test_values_that_are_read_as_changes_equal_those_that_are_read_whole(site):
    follower, writer, rng, truth = etcd_of(site), etcd_of(site), random.Random(1), {}
    for step in range(60):
        changes = {f"k{rng.randrange(6)}": rng.choice((None, b"%d" % step)) for _ in range(3)}
        writer.change([Put(f"/some/{key}", value) for key, value in changes.items()], {})
        truth = {key: value for key, value in (truth | changes).items() if value}
        assert follower.get_all("/some/") == {key: (value, 0) for key, value in truth.items()}


def test_a_lease_is_renewed_while_the_loop_is_busy_but_not_once_it_is_stuck(monkeypatch):
    now_s, renewed_at_s, is_over = [100.0], [], threading.Event()

    def sleep(seconds):
        now_s[0] += seconds
        if now_s[0] > 120:
            is_over.set()
            threading.Event().wait()

    def renew(_lease):
        renewed_at_s.append(now_s[0] - 100)
        return True

    monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: now_s[0], sleep=sleep))
    monkeypatch.setattr(module, "Thread", lambda **_: SimpleNamespace(start=lambda: None))
    lease = Lease(SimpleNamespace(settings=SimpleNamespace(lease_s=2), renew=renew), lambda: False)
    lease.id = 7
    lease.keep()
    threading.Thread(target=lease._renew, daemon=True).start()
    assert is_over.wait(60)
    assert 5 < renewed_at_s[-1] < 6.1
    assert max(b - a for a, b in itertools.pairwise(renewed_at_s)) < 0.7


def test_a_node_that_was_down_is_asked_again(site):
    await_link(site.first, "b", "c")
    site.running[B].kill("b")
    site.kill(C)
    site.lapse(C)
    eventually(lambda: C in site.board.notices().reports[B].silent)
    assert C not in site.board.notices().reports[B].missing
    site.running[B].start("b")
    eventually(lambda: C in site.board.notices().reports[B].missing)
    assert "b:c" not in site.board.notices().reports[B].whole["b"]
