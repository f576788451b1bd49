"""The fault `disk_slow` on real disks and real processes."""

import signal
import threading
import time
from contextlib import closing

from entlink import Client
from entlink.cli import main
from entlink.model.orders import Terms
from entlink.runtime.faults import Fault, Timeline
from entlink.runtime.io.loop import Loop
from entlink.runtime.io.syncer import Syncer
from entlink.runtime.linux import now_ns
from entlink.runtime.parts.slow_disk import SlowDisk
from entlink.storage.interface import ArchivedOrder
from entlink.storage.ledger import DiskLedger

PATIENT = Terms("measure", 1, 0.9, 60_000)


def test_every_sync_of_a_checkpoint_waits_for_the_nodes_own_faults(tmp_path, monkeypatch):
    waits = []
    monkeypatch.setattr(time, "sleep", waits.append)
    disk = SlowDisk(tmp_path, "a")
    with closing(DiskLedger(disk, retention_s=60)) as ledger:
        slower_ms = {"a": 3, "*": 4, "b": 50}
        faults = [Fault(0, "disk_slow", node, 600, ms) for node, ms in slower_ms.items()]
        disk.timeline = Timeline([*faults, Fault(600, "disk_slow", "a", 1, 50)], now_ns())
        ledger.file(ArchivedOrder("order", "a:b", 1, 1, b""))
        ledger.checkpoint([b"record"], now=0)
    assert waits == [0.007] * 3


def test_an_acknowledgement_waits_for_the_slow_disk(cluster):
    cluster.supervisor.set_faults([Fault(0, "disk_slow", "b", 600, 150)], now_ns())
    assert main(["restart", "b", "--dir", str(cluster.layout.directory)]) == 0
    cluster.supervisor.wait_ready()
    with (
        Client(cluster.credential("a", "alice")) as alice,
        Client(cluster.credential("b", "bob")) as bob,
    ):
        bob.accept("a/alice")
        began = time.monotonic()
        alice.create("b", "bob", PATIENT)
        assert time.monotonic() - began >= 0.15


def test_a_signal_does_not_end_the_wait_for_a_slow_sync():
    waiter, errors = threading.get_ident(), []

    def sync():
        for _ in range(20):
            time.sleep(0.002)
            signal.pthread_kill(waiter, signal.SIGUSR2)

    syncer = Syncer(Loop(), lambda error, *_: errors.append(error), print)
    handler = signal.signal(signal.SIGUSR2, lambda *_: None)
    assert syncer.start(sync)
    syncer.finish()
    signal.signal(signal.SIGUSR2, handler)
    assert errors == [None]
