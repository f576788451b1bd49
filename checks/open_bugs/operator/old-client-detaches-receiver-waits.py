"""After a program with the library of 0.2.0 detaches an order, its receiver may never get an outcome.

Promises: B4 and G8 (a lost holder's order is `unconfirmed`, at the latest after 60 s of silence).
Steps: the program reads and acknowledges all the pairs of a key order with a deadline of 3 s, and
detaches it before the receiver has acknowledged. It stays connected, for other work. The receiver
waits, and look-ups say `running`, for as long as it does. The old library comes from git.
Control: the same program with the present library, whose receiver hears `unconfirmed` in 4 s.
Cause: 0.2.0 sends no `let_go`, and drops news of an order that it has detached. It stays the reader,
so `Verdicts._holder_lost_at` (node/service/verdicts.py) gives `NEVER`, where it gave 60 s.
"""

import os
import subprocess
import sys
from pathlib import Path

from common import CONTROL, in_thread, main, need, told, verdict

RELEASE = "1aaec6d"
PROGRAM = """
import sys, time, entlink
client = entlink.Client(sys.argv[1]).connect()
order = client.create_measure("b", "bob", pairs=100, min_fidelity=0.8, deadline_ms=3000)
while order.cursor.through < 100:
    next(order)
order.acknowledge()
order.detach()
print("detached", flush=True)
time.sleep(200)
"""


def old_library(net):
    root = Path(__file__).parents[3]
    archive = subprocess.run(["git", "archive", RELEASE, "src"], capture_output=True, cwd=root)
    need(archive.stdout, f"git does not have {RELEASE}")
    subprocess.run(["tar", "x"], input=archive.stdout, cwd=net.root, check=True)
    return {"PYTHONPATH": str(net.root / "src")}


def scenario(net):
    net.init("a:b")
    net.up()
    bob = net.client("b", "bob")
    bob.accept("*/alice")
    command = [sys.executable, "-c", PROGRAM, net.dir / "credentials/a/alice.json"]
    environment = os.environ | ({} if CONTROL else old_library(net))
    net.processes.append(
        alice := subprocess.Popen(command, stdout=subprocess.PIPE, env=environment)
    )
    order = bob.receive(timeout_s=20)
    need(alice.stdout.readline(), "the program did not detach")
    reading = in_thread(list, order)
    reading.join(75)
    got = f"the receiver still waits: {reading.is_alive()}; a look-up: {told(bob.look_up(order))}"
    return verdict(reading.is_alive(), got, "an outcome within 60 s of the deadline")


main(scenario)
