"""`close` does not redial for acknowledgements that it has yet to send, so saved pairs turn void.

Promises: C8 ("What both ends got before a failure stays usable"), L1 (clients resend by themselves), L18,
and docs/client.md#saving-and-resuming ("read before you close": only unacknowledged pairs are void).
Steps: a key order fails at its deadline, as its requester is late. The client's connection breaks, and
cannot be made again for 0.2 s. Meanwhile the requester saves and acknowledges all 400 pairs, and closes.
`close` may wait 1 s, but returns at once, with no error. After the retention time the receiver is told
that the 400 are void, while the requester keeps them as good. A restart of the node does the same.
Control: the same break, but the client closes 1 s later.
Cause: `Outbox.send` drops an `ack` while offline, for the next connection's `resume` to repeat. But
`Session.settled` (client/session.py) counts only verdicts, open orders and releases, so `close` makes no
next connection.
"""

import contextlib
import json
import socket
import time

import entlink
from common import CONTROL, in_thread, main, need, verdict, wait_until


class Proxy:
    def __init__(self, net):
        credential = json.loads((net.dir / "credentials/a/alice.json").read_text())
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
    net.init("a:b", options=("--retention", 5))
    net.up()
    proxy = Proxy(net)
    alice, bob = entlink.Client(proxy.credential).connect(), net.client("b", "bob")
    bob.accept("*/alice")
    order = alice.create_measure("b", "bob", pairs=400, min_fidelity=0.8, deadline_ms=2000)
    in_thread(list, incoming := bob.receive(timeout_s=5))
    time.sleep(2.5)
    proxy.cut(0.2)
    time.sleep(0.05)
    good = sum(len(block) for block in order if not block.lost)
    need(good and not order.outcome().fulfilled, "it did not fail with pairs")
    time.sleep(1 if CONTROL else 0)
    began = time.monotonic()
    alice.close()
    took = time.monotonic() - began

    wait_until(lambda: incoming.void, 40)
    void = sum(run.count for run in incoming.void)
    got = f"{good} pairs were acknowledged, `close` took {took:.2f} s, and {void} are void"
    return verdict(void, got, "no void")


main(scenario)
