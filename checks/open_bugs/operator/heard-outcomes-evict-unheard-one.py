"""A receiver that was cut off is told `unconfirmed: forgotten`, though no other outcome is unheard.

Promises: B4, C19, and docs/guarantees.md#3-one-outcome-by-the-deadline ("It learns the outcome
late, even after the retention time. Its node keeps 1,024 unheard outcomes for each application").
Steps: one of an application's receiving clients has acknowledged all its pairs, and is cut off just
before the verdict. Its other clients, which are connected and hear each outcome at once, then
receive 1,300 orders between them. The first is back after the retention time.
Control: the other clients are another application's.
Cause: `UntoldOrders.add` (link/history/untold.py) counts every filed order as unheard, and makes
room at the cost of the earliest client. `LastWords._review_untold` asks a client that has fewer than
64 only every 32 s, so 32 orders a second are enough. One client needs about 250 a second.
"""

import contextlib
import itertools
import json
import socket
import time

import entlink
from common import CONTROL, in_thread, main, need, read_all, told, verdict, wait_until

OTHERS, ORDERS, APP = 40, 1300, "alice" if CONTROL else "bob"
TERMS = dict(pairs=1, min_fidelity=0.8, deadline_ms=10_000)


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
    net.init("a:b", options=("--retention", 5))
    net.up()
    line, heard, outcomes = Line(net), {}, {}
    bob, alice = entlink.Client(line.credential).connect(), net.client("a", "alice")
    bob.accept("*/alice/first")
    in_thread(read_all, bob, outcomes)
    for number in range(OTHERS):
        other = net.client("b", APP)
        other.accept(f"*/alice/{number}-")
        in_thread(read_all, other, heard)

    first = alice.create_measure("b", "bob", id="first", **TERMS)
    next(first)
    need(wait_until(lambda: bob.look_up(first.name).acknowledged[1], 5), "it was not acknowledged")
    line.cut()
    need(first.outcome().fulfilled, "the first order was not fulfilled")

    numbers, start = itertools.count(), time.monotonic()

    def place():
        while len(heard) < ORDERS and time.monotonic() < start + 25:
            number = next(numbers)
            try:
                list(alice.create_measure("b", APP, id=f"{number % OTHERS}-{number}", **TERMS))
            except entlink.Refused:
                time.sleep(0.02)

    for thread in [in_thread(place) for _ in range(4)]:
        thread.join()
    need(len(heard) >= ORDERS, "too many orders were refused")
    rate = ORDERS / (time.monotonic() - start)
    need(wait_until(lambda: alice.look_up(first).state == "unknown", 95), "it did not expire")
    line.is_cut = False
    need(wait_until(lambda: outcomes, 10), "the receiver has no outcome")
    outcome = outcomes[first.name][1]
    got = f"{told(outcome)}, after {len(heard)} outcomes that were heard, {rate:.0f} a second"
    return verdict(not outcome.fulfilled, got, "fulfilled")


main(scenario)
