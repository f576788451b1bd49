"""An `accept` made while the connection is broken never brings back an order that its client detached.

Promises: L1 (clients reconnect and resend by themselves), L19 (a receiver's `accept` brings back its open
orders), C23 (a measured order does not stand still).
Steps: a receiver detaches a key order. Its connection breaks for 0.3 s, in which it calls `accept` again.
The call returns once it is back, but the order never comes, nor after a further `accept`. Its requester
fails at the deadline.
Control: the same break, with `accept` called after it.
Cause: `Leavings.welcome_back` (client/leavings.py) forgets the order as it yields `let_go` with `offer_again`,
and `Outbox.send` drops that line while offline. Nothing repeats it, so the node keeps the client in
`declined_by`. A line that is lost with its connection does the same.
"""

import contextlib
import json
import socket
import time

import entlink
from common import CONTROL, in_thread, main, told, verdict


class Proxy:
    def __init__(self, net):
        credential = json.loads((net.dir / "credentials/b/bob.json").read_text())
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port, credential["port"] = credential["port"], self.listener.getsockname()[1]
        self.credential = net.root / "proxied.json"
        self.credential.write_text(json.dumps(credential))
        self.sockets, self.back_at = [], 0
        in_thread(self.serve)

    def serve(self):
        while True:
            near, _ = self.listener.accept()
            if time.monotonic() < self.back_at:
                near.close()
                continue
            far = socket.create_connection(("127.0.0.1", self.port))
            self.sockets = [near, far]
            in_thread(self.pump, near, far)
            in_thread(self.pump, far, near)

    def pump(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    def cut(self, seconds):
        self.back_at = time.monotonic() + seconds
        for each in self.sockets:
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)


def scenario(net):
    net.init("a:b")
    net.up()
    proxy = Proxy(net)
    alice, bob = net.client("a", "alice"), entlink.Client(proxy.credential).connect()
    bob.accept("*/alice")
    order = alice.create_measure("b", "bob", pairs=3000, min_fidelity=0.8, deadline_ms=10_000)
    in_thread(list, order)
    next(incoming := bob.receive(timeout_s=5))
    incoming.detach()
    time.sleep(0.3)

    proxy.cut(0.3)
    time.sleep(1 if CONTROL else 0.05)
    for _ in range(2):
        bob.accept("*/alice")
        with contextlib.suppress(entlink.NoOrder):
            list(bob.receive(timeout_s=2))
            break
        print("no order came after `accept`")
    outcome = order.outcome()
    return verdict(not outcome.fulfilled, told(outcome), "fulfilled")


main(scenario)
