"""L3, L1: `close()` in a signal handler can hang for ever.

Steps: a program's SIGTERM handler calls `client.close()`, while its main thread asks questions in
a loop. Up to 20 tries. Control: the handler sets a flag, and the loop closes the client.

Cause: a handler runs inside whatever call the main thread is making, which holds the client's lock
(client/blocking.py:192, 206). `close` then joins the client's thread, with no time limit
(blocking.py:142), and that thread needs the lock (client/connection.py:91).
"""

import random
import signal
import time
from contextlib import suppress

import entlink
from common import Net, child, ends, judge, need, note, notes, run, until


def program(credential, control):
    client, stopping = entlink.Client(credential).connect(), []
    signal.signal(signal.SIGTERM, lambda *_: stopping.append(1) if control else client.close())
    note("ready", True)
    with suppress(entlink.ClientClosed):
        while not stopping:
            client.links()
    client.close()


def main(control):
    net = Net()
    for tries in range(1, 21):
        process = child(program, net.alice, control)
        need(until(lambda: len(notes("ready")) == tries, 20), "the program did not start")
        time.sleep(random.uniform(0.02, 0.1))
        process.terminate()
        if not ends(process, 10):
            return judge(
                False, f"try {tries} still runs 10 s after SIGTERM", "close takes at most 1 s"
            )
    return judge(True, "all 20 tries ended", "close takes at most 1 s")


run(main)
