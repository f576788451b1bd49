"""L3, L26: `entlink order` with no `--id` leaves its order running, for nobody.

Steps: `entlink order --measure` writes to a pipe that nobody reads any more (`| true`).
With `--sigterm` it gets SIGTERM instead, as from `timeout` or `kill`. Control: Ctrl-C.

Cause: only `printer.follow` is inside the `try` that cancels the order (cli/order.py:85-95). An
error in printing the acknowledgement ends the `with` block, which detaches. Nothing handles SIGTERM
or SIGHUP. The order keeps its booking until its deadline, and its receiver waits as long.
"""

import os
import signal
import sys
import time

import entlink
from common import ENTLINK, Net, ends, judge, need, noted, run, spawn, until


def main(control):
    net = Net()
    net.receive()
    by_signal = signal.SIGINT if control else signal.SIGTERM if "--sigterm" in sys.argv else None
    closed, out = os.pipe()
    os.close(closed)
    command = spawn(
        *(ENTLINK, "order", "--credential", net.alice, "b/bob", "--measure"),
        *("--pairs", 500_000, "--deadline-ms", 600_000),
        stdout=open(os.devnull, "w") if by_signal else out,
    )
    need(until(lambda: noted("received.jsonl", "terms"), 20), "no order came")
    if by_signal:
        time.sleep(0.5)
        command.send_signal(by_signal)
    need(ends(command, 10), "the command did not end")
    time.sleep(5)
    with entlink.Client(net.alice) as alice:
        running = [each.order for each in alice.open_orders() if each.state == "running"]
    return judge(
        not running, f"exit {command.returncode}; running 5 s later: {running}", "none running"
    )


run(main)
