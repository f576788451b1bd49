"""A small network of real processes."""

import time
from dataclasses import dataclass
from pathlib import Path

from entlink import Client, Terms
from entlink.model.physics import Calibration
from entlink.runtime.config.layout import Layout
from entlink.runtime.supervisor import Supervisor

FAST = Calibration(
    qubits=20,
    emitters=20,
    km=2,
    attempt_hz=100_000,
    success_prob=1e-3,
    fidelity=0.98,
    decay_ms=100_000,
)
"""2,000 pairs a second that stay above 0.9 for over ten seconds, so a busy machine keeps up."""
CHAIN = {("a", "b"): FAST, ("b", "c"): FAST}
APPS = ("alice", "bob")
PATIENCE_S = 30


def eventually(condition):
    """Wait until `condition()` is true, and return that value."""
    deadline = time.monotonic() + PATIENCE_S
    while not (value := condition()):
        assert time.monotonic() < deadline, f"still false after {PATIENCE_S} s"
        time.sleep(0.01)
    return value


@dataclass
class Cluster:
    layout: Layout
    supervisor: Supervisor

    def credential(self, node: str, app: str) -> Path:
        return self.layout.credential(node, app)

    def wait_until_quick(self) -> None:
        """A new link has timed only its greetings, which a busy machine makes slow.

        It then refuses stored orders for their delays, until it has timed some more messages.
        """
        terms = Terms("keep", 100, 0.8, 20_000, hold_ms=0)
        for node, peer in CHAIN:
            with Client(self.credential(node, APPS[0])) as client:
                eventually(lambda peer=peer: client.quote(peer, terms).chance > 0.99)

    def kill_and_restart(self, part: str) -> None:
        """SIGKILL a node or a link's station, start it again, and wait until it serves."""
        self.supervisor.kill(part)
        self.supervisor.start(part)
        self.supervisor.wait_ready()
