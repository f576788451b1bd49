"""CPU that a midpoint spends on a pair, with encryption, the nature file and the truth file.

Run from the repository's root: `python -m benchmarks.midpoint_cost`. No sockets are involved.
"""

import tempfile
import time
from pathlib import Path

from entlink.model.physics import X, Z
from entlink.model.time import MS, SECOND
from entlink.simulator.midpoint import Midpoint
from entlink.simulator.store import NatureStore
from entlink.simulator.truth import TruthFile
from entlink.wire.device_messages import Release
from entlink.wire.station_messages import Measured
from tests.support.midpoint import Rig, link_config, stream


class Timed:
    """Stands in for a midpoint, and adds up the CPU time spent in it."""

    def __init__(self, midpoint: Midpoint) -> None:
        self._midpoint = midpoint
        self.cpu_ns = 0

    def __getattr__(self, name):
        def call(*args):
            start = time.thread_time_ns()
            result = getattr(self._midpoint, name)(*args)
            self.cpu_ns += time.thread_time_ns() - start
            return result

        return call


def measured(rig: Rig, streams: int, batch_ms: int, seconds: int) -> int:
    terms = [stream(n, weight=n + 1, batch_ns=batch_ms * MS) for n in range(streams)]
    rig.measure(*terms, bases=((Z, X), (Z, X)))
    rig.run(seconds * SECOND)
    return sum(len(batch.seqs) for batch in rig.messages(Measured))


def stored(rig: Rig, sets: int) -> int:
    for count in range(8, 8 * sets + 1, 8):
        rig.received.clear()
        rig.arm(rig.plan(count), report_at=count, report_within_ns=SECOND)
        while not rig.heralds():
            rig.run(rig.wake_at - rig.now)
        rig.command(Release([herald.at for herald in rig.heralds()], True))
    return 8 * sets


CASES = {
    "1 stream, 200,000 pairs/s, 10 ms batches": (0.1, lambda rig: measured(rig, 1, 10, 2)),
    "8 streams, 200,000 pairs/s, 10 ms batches": (0.1, lambda rig: measured(rig, 8, 10, 2)),
    "1 stream, 200 pairs/s, 500 ms batches": (1e-4, lambda rig: measured(rig, 1, 500, 200)),
    "sets of 8 stored pairs: arm, herald, release": (1e-4, lambda rig: stored(rig, 2000)),
}


def main() -> None:
    for name, (success_prob, play) in CASES.items():
        hardware = {"qubits": 20, "emitters": 20, "success_prob": success_prob}
        with tempfile.TemporaryDirectory() as directory:
            store = NatureStore.open(Path(directory), link_config(**hardware))
            truth = TruthFile(Path(directory) / "truth.jsonl")
            rig = Rig(store=store, write_truth=truth.write, **hardware)
            rig.midpoint = timed = Timed(rig.midpoint)
            pairs = play(rig)
            print(f"{name:45} {timed.cpu_ns / pairs / 1000:6.1f} µs a pair", end="")
            print(f" {rig.wake_ups / pairs:7.4f} timer wake-ups a pair")
            timed.close()
            truth.close()


if __name__ == "__main__":
    main()
