"""With its node gone, `await_voids` can take twice `timeout_s`, and `close` all of it.

Promises: L2, L3; `await_voids` waits "for `timeout_s`", and closing "takes up to a second".
Steps: with a `timeout_s` of 3 s, alice awaits the voids of a cancelled order that bob has not read.
Her node is killed after 2.7 s. Then another client is closed while it is connecting.
Control: the node is not killed.
Cause: each look-up of `await_voids` has a whole `timeout_s` of its own (client/calls/voids.py).
`Client._serve` looks at `_closing` only once `ready` has returned (client/blocking.py), so a
SIGTERM handler that closes a connecting client waits too.
"""

from common import *


def main(control):
    net = Net()
    alice = entlink.Client(net.alice, timeout_s=3).connect()
    entlink.Client(net.bob).connect().accept("a/alice")
    order = admitted(alice.create_measure, "b", "bob", pairs=10_000, **KEY)
    next(order)
    order.cancel()
    read_all(order)
    if not control:
        threading.Timer(2.7, net.kill, ["a"]).start()
    began = time.monotonic()
    alice.await_voids(order)
    waited_s = time.monotonic() - began

    Job((other := entlink.Client(net.alice)).connect)
    time.sleep(0.3)
    began = time.monotonic()
    other.close()
    closing_s = time.monotonic() - began
    got = f"`await_voids` took {waited_s:.1f} s, and `close` {closing_s:.1f} s"
    return judge(waited_s < 3.5 and closing_s < 1.5, got, "3 s and 1 s at most")


if __name__ == "__main__":
    run(main)
