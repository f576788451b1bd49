"""Calls of `accept` that wait their turn go on waiting for seconds after their client has closed.

Promises: L3 and docs/client.md#connecting (closing takes up to a second).
Steps: 400 threads call `accept` on one client, which is then closed. The last returns 7 s later.
Control: 10 threads.
Cause: `pause` (client/calls/waiting.py) does not look whether the session is closed.
"""

import contextlib
import time

import entlink
from common import CONTROL, in_thread, main, verdict


def scenario(net):
    net.init("a:b")
    net.up()
    bob = net.client("b", "bob")

    def accept():
        with contextlib.suppress(entlink.ClientClosed):
            bob.accept("*/alice")

    threads = [in_thread(accept) for _ in range(10 if CONTROL else 400)]
    bob.close()
    closed_at = time.monotonic()
    for thread in threads:
        thread.join()
    late_s = time.monotonic() - closed_at
    return verdict(late_s > 2, f"the last call ended {late_s:.1f} s after `close`", "at once")


main(scenario)
