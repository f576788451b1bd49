"""How long `entlink status` takes on an idle metro whose nodes use TLS.

python -m benchmarks.status_time [NODES]
"""

import random
import subprocess
import sys
import time
from pathlib import Path
from tempfile import TemporaryDirectory

from entlink.lab.scenario.blocks import metro
from entlink.runtime.setup import create_network
from entlink.runtime.supervisor import Supervisor

WARM_UP_S = 6
REPEATS = 5


def main(nodes: int) -> None:
    links = {(k.a, k.b): k.calibration for k in metro(random.Random(1), nodes, multiplexed=True)}
    with TemporaryDirectory() as folder:
        layout = create_network(Path(folder, "network"), links, tls=True)
        command = sys.executable, "-m", "entlink", "status", "-d", layout.directory
        with Supervisor(layout) as service:
            service.wait_ready()
            time.sleep(WARM_UP_S)
            for _ in range(REPEATS):
                began_s = time.monotonic()
                lines = subprocess.run(command, capture_output=True, text=True).stdout.splitlines()
                print(f"{time.monotonic() - began_s:.2f} s", *lines[:3], sep="; ")


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 1000)
