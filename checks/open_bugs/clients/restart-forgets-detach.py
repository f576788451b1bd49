"""After its node restarts, an order that was detached on another machine cannot be repeated: `HeldElsewhere`.

docs/client.md#repeating-an-order: "A client is surely gone if it detached the order while connected." One node restart.
A container that is replaced has a new network namespace, and so counts as another machine.

Steps: a holder whose lifeline cannot be tested from here places a key order, lets go, sees `released` and hangs up. It
speaks JSON, and sends what the library does on `close(detach=True)`. Node a restarts. The library repeats the ID.
Control: no restart.

Cause: `Order.released_by` is only in the node's memory. Only a client that still runs says `let_go` again.
"""

from common import *

TERMS = {"pairs": 100_000, **KEY}


def place_and_detach(credential):
    who = json.loads(Path(credential).read_text())
    with socket.create_connection((who["host"], who["port"]), 10) as sock:
        lines = map(json.loads, sock.makefile())

        def send(type, **fields):
            line = {"type": type, "now": time.monotonic_ns(), **fields}
            sock.sendall(json.dumps(line).encode() + b"\n")

        def expect(*types):
            return next(line for line in lines if line["type"] in types)

        send("hello", version=1, app="alice", token=who["token"], client="remote")
        about = {"id": "key", "peer": "b", "receiver": "bob", "lifeline": "aa.bb.1." + "c" * 16}
        send("order", **about, terms={"mode": "measure", **TERMS}, submitted=time.monotonic_ns())
        need(expect("acknowledged", "refused")["type"] == "acknowledged", "it was refused")
        send("let_go", order="a/alice/key", peer="b")
        send("look_up", ref=1, order="a/alice/key")
        need(expect("status").get("released"), "it was not released")


def main(control):
    net = Net()
    net.receive()
    place_and_detach(net.alice)
    time.sleep(3)
    if not control:
        net.restart("a")
        net.ready()
    alice = entlink.Client(net.alice).connect()
    try:
        order = admitted(alice.create_measure, "b", "bob", id="key", **TERMS)
    except entlink.HeldElsewhere as error:
        return judge(False, f"HeldElsewhere: {error}", "the order")
    return judge(order.resumed, "the order", "the order")


run(main)
