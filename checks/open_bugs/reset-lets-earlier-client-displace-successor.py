"""After a short break in the network, a client that was replaced takes the order back from its successor.

Promises: C23 and C27, L19, and docs/client.md#receiving ("If that leaves, the order waits 0.5 s for
it"). With `--requester`: C8, C14 and L18 (acknowledging saves pairs).
Steps: a receiving client stays connected, but reads nothing of a key order. A second one resumes the
order, and reads in the usual loop. Both connections are reset, and the second client is back 0.2 s
after the first. No node restarts. The second gets no more pairs, and the order fails at its deadline.
With `--requester`, the order has been cancelled, and a second client of the requester has read the
rest. After the reset it acknowledges, with no error. The node ignores that, and after the retention
time the receiver is told that those pairs are void.
Control: the second client is back first.
Cause: `_only_watches` (node/service/progress.py) spares no successor once `order.left_at` is set,
not even for RECONNECT_GRACE_NS, and though its lifeline shows that it lives and the request says
`watching`. The successor's own `resume` then finds the order read by another.
"""

import contextlib
import json
import socket
import sys
import time

import entlink
from common import CONTROL, in_thread, main, need, told, verdict, wait_until

REQUESTER = "--requester" in sys.argv


class Line:
    """A client, and the network between it and its node."""

    def __init__(self, net, who):
        credential = json.loads((net.dir / f"credentials/{who}.json").read_text())
        self.listener, self.sockets, self.back_at = socket.create_server(("127.0.0.1", 0)), [], 0
        port = self.listener.getsockname()[1]
        (path := net.root / f"{port}.json").write_text(json.dumps(credential | {"port": port}))
        in_thread(self.serve, (credential["host"], credential["port"]))
        self.client = entlink.Client(path).connect()

    def serve(self, node):
        while True:
            near, _ = self.listener.accept()
            time.sleep(max(self.back_at - time.monotonic(), 0))
            self.sockets = near, far = near, socket.create_connection(node)
            in_thread(self.pump, near, far)
            in_thread(self.pump, far, near)

    def pump(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)

    def reset(self, for_s):
        self.back_at = time.monotonic() + for_s
        for each in self.sockets:
            each.shutdown(socket.SHUT_RDWR)


def reset(first, second):
    first.reset(0.3 if CONTROL else 0.1)
    second.reset(0.1 if CONTROL else 0.3)


def at_receiver(net):
    first, second, alice = Line(net, "b/bob"), Line(net, "b/bob"), net.client("a", "alice")
    first.client.accept("*/alice")
    order = alice.create_measure("b", "bob", pairs=8000, min_fidelity=0.8, deadline_ms=15_000)
    in_thread(list, order)
    first.client.receive(timeout_s=5)
    in_thread(list, resumed := second.client.resume(order.name))
    time.sleep(1)
    reset(first, second)
    outcome = order.outcome()
    got = f"{told(outcome)}; the second client has {resumed.cursor.through} pairs"
    return verdict(not outcome.fulfilled, got, "fulfilled, with 8000")


def at_requester(net):
    first, second, bob = Line(net, "a/alice"), Line(net, "a/alice"), net.client("b", "bob")
    bob.accept("*/alice")
    order = first.client.create_measure("b", "bob", pairs=400, min_fidelity=0.8, deadline_ms=8000)
    in_thread(list, incoming := bob.receive(timeout_s=5))
    time.sleep(2)
    order.cancel()
    order.outcome()
    resumed = second.client.resume(order.name, auto_ack=False)
    need(good := sum(len(block) for block in resumed if not block.lost), "no pairs were left")
    reset(first, second)
    time.sleep(1)
    resumed.acknowledge()
    wait_until(lambda: incoming.void, 50)
    void = sum(run.count for run in incoming.void)
    got = f"the successor has {good} good pairs; the receiver was told that {void} are void"
    return verdict(void, got, "no void")


def scenario(net):
    net.init("a:b", options=("--retention", 5))
    net.up()
    return at_requester(net) if REQUESTER else at_receiver(net)


main(scenario)
