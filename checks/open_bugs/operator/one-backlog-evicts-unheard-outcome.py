"""A receiver that missed one outcome is told `unconfirmed: forgotten`, as another left one key order.

Promises: B4, C19, and docs/guarantees.md#3-one-outcome-by-the-deadline ("It learns the outcome
late, even after the retention time. Its node keeps 1,024 unheard outcomes for each application").
Steps: a receiving client is cut off just before the verdict of a fulfilled order. Another client of
its application then closes, with a full window of one key order unsaved. The first is back after the
retention time. The application has had two orders in all.
Control: the other client is another application's.
Cause: `_size` (link/history/untold.py) counts 64 unacknowledged pairs as one order, so 65,536 take more
than all of MAX_UNTOLD. `_make_room` then drops the outcomes of every other client that is away.
"""

import contextlib
import json
import socket
import time

import entlink
from common import CONTROL, in_thread, main, need, read_all, row, told, verdict, wait_until

APP = "alice" if CONTROL else "bob"


class Line:
    """The network between a client and its node."""

    def __init__(self, net):
        credential = json.loads((net.dir / "credentials/b/bob.json").read_text())
        self.listener, self.sockets, self.is_cut = socket.create_server(("127.0.0.1", 0)), [], False
        self.credential = net.root / "proxied.json"
        self.credential.write_text(
            json.dumps(credential | {"port": self.listener.getsockname()[1]})
        )
        in_thread(self.serve, (credential["host"], credential["port"]))

    def serve(self, node):
        while True:
            near, _ = self.listener.accept()
            if self.is_cut:
                near.close()
                continue
            self.sockets = near, far = near, socket.create_connection(node)
            in_thread(self.pump, near, far)
            in_thread(self.pump, far, near)

    def pump(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)

    def cut(self):
        self.is_cut = True
        for each in self.sockets:
            each.shutdown(socket.SHUT_RDWR)


def scenario(net):
    net.init(row("a:b", p=0.01), options=("--retention", 5))
    net.up()
    line, outcomes = Line(net), {}
    bob, alice = entlink.Client(line.credential).connect(), net.client("a", "alice")
    bob.accept("*/alice/first")
    in_thread(read_all, bob, outcomes)
    terms = dict(min_fidelity=0.8, deadline_ms=10_000, confidence=0.5)
    first = alice.create_measure("b", "bob", id="first", pairs=1, **terms)
    next(first)
    need(wait_until(lambda: bob.look_up(first.name).acknowledged[1], 5), "it was not acknowledged")
    line.cut()
    need(first.outcome().fulfilled, "the first order was not fulfilled")

    other = net.client("b", APP)
    other.accept("*/alice/large")
    large = alice.create_measure("b", APP, id="large", pairs=70_000, **terms)
    need(sum(map(len, large)) >= 65_536, "too few pairs were made")
    other.close()
    need(wait_until(lambda: large.void, 60), "it did not expire")
    time.sleep(20)
    line.is_cut = False
    need(wait_until(lambda: outcomes, 10), "the receiver has no outcome")
    outcome = outcomes[first.name][1]
    return verdict(not outcome.fulfilled, told(outcome), "fulfilled")


main(scenario)
