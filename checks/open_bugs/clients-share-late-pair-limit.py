"""Late pairs still lock an application out, if it has several clients or acknowledges after its loop.

Promises: L18 and L26 (iterate, then ask for the outcome), and B6.
Steps: a program reads ten large key orders in the documented loop, each with a client of its own. It
is paused past their deadline, and its node is restarted meanwhile. Afterwards nothing runs, but every
measured order of the application is refused as `too_many_orders`, for the retention time.
With `--slow-save` there is one client, with `auto_ack=False`, which acknowledges 3 s after each loop.
Control: one client reads all ten, and gives up the oldest late pairs.
Cause: `LatePairs` (client/late.py) bounds each client, while MAX_UNSAVED_PAIRS bounds the application.
And `collect` drops the oldest reader from its list even if `Reader.give_up_late` has declined, because
earlier pairs are unsaved. Nothing tries again once they are acknowledged.
"""

import signal
import subprocess
import sys
import time

from common import CONTROL, in_thread, main, need, read_all, row, try_order, verdict, wait_until

PROGRAM = """
import sys, threading, time, entlink
connect, how = lambda: entlink.Client(sys.argv[1]).connect(), sys.argv[2]
clients = [connect() for _ in range(10)] if how == "ten" else [connect()] * 10
terms = dict(pairs=70_000, min_fidelity=0.9, deadline_ms=20_000, confidence=0.5)
orders = [each.create_measure("b", "bob", auto_ack=how != "slow", **terms) for each in clients]
def read(order):
    for block in order:
        pass
    if how == "slow":
        time.sleep(3)
        order.acknowledge()
    order.outcome()
threads = [threading.Thread(target=read, args=(order,)) for order in orders]
for thread in threads:
    thread.start()
print(flush=True)
for thread in threads:
    thread.join()
print({order.outcome().state for order in orders}, flush=True)
time.sleep(100)
"""


def scenario(net):
    net.init(row("a:b", qubits=100, emitters=100, p=0.006))
    net.up()
    bob = net.client("b", "bob")
    bob.accept("*/alice")
    in_thread(read_all, bob)
    how = "one" if CONTROL else "slow" if "--slow-save" in sys.argv else "ten"
    command = [sys.executable, "-c", PROGRAM, net.dir / "credentials/a/alice.json", how]
    net.processes.append(program := subprocess.Popen(command, stdout=subprocess.PIPE))
    need(program.stdout.readline(), "the orders were not placed")
    program.send_signal(signal.SIGSTOP)
    time.sleep(18)
    net.run("restart", "a")
    time.sleep(3)
    program.send_signal(signal.SIGCONT)
    need(b"failed" in program.stdout.readline(), "no order has failed")
    time.sleep(4)
    alice = net.client("a", "alice")
    wait_until(lambda: try_order(alice, "b") == "fulfilled", 10, 0.5)
    answer, left = try_order(alice, "b"), alice.open_orders()
    pairs = sum(status.committed - status.acknowledged[0] for status in left)
    got = f"an order of 20 pairs is {answer}; {len(left)} ended orders keep {pairs} pairs"
    return verdict(answer != "fulfilled", got, "it is fulfilled")


main(scenario)
