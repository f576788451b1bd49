"""X8, X6, C25: strangers who only begin TLS handshakes make a node fail and refuse its applications' orders.

Steps: on a network with `--tls`, a process with no credential replays one ClientHello on 64 connections at a time. alice, at the
other node, orders 8 pairs of fidelity 0.9 within 200 ms. Control: the same connections send nothing.

Cause: a turn is shared out by reads, and each of the strangers' 8 reads can be a signature and a key exchange
(runtime/io/listener.py:33, :221). The node then finds itself late, and limits the applications for it (link/load.py:45).
"""

import contextlib
from collections import Counter

import entlink

from common import *

FLOOD = """
import socket, ssl, sys, time
port, silent = int(sys.argv[1]), sys.argv[2] == "True"
out = ssl.MemoryBIO()
try:
    ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), out, server_hostname="localhost").do_handshake()
except ssl.SSLWantReadError:
    hello = out.read()
while True:
    streams = [socket.create_connection(("127.0.0.1", port)) for _ in range(64)]
    for stream in () if silent else streams:
        stream.send(hello)
    for stream in () if silent else streams:
        stream.recv(1)
    time.sleep(0.03 * silent)
    for stream in streams:
        stream.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, bytes([1, 0, 0, 0, 0, 0, 0, 0]))
        stream.close()
"""


def body():
    net = Net({"a:b": dict(decay_ms=400)}, options=("--tls",), start=False)
    net.supervised()
    bob = entlink.Client(net.dir / "credentials/b/bob.json").connect()
    bob.accept("*")

    def receive():
        with contextlib.suppress(entlink.EntlinkError):
            while True:
                for block in bob.receive():
                    block.lost or bob.release(block)

    threading.Thread(target=receive, daemon=True).start()
    alice = entlink.Client(net.dir / "credentials/a/alice.json").connect()
    net.processes["flood"] = subprocess.Popen(
        [sys.executable, "-c", FLOOD, str(net.credential("b", "bob")["port"]), str(CONTROL)],
        stderr=subprocess.DEVNULL,
    )
    time.sleep(1)
    results = Counter()
    for _ in range(60):
        try:
            order = alice.create_keep(
                "b", "bob", pairs=8, min_fidelity=0.9, deadline_ms=200, hold_ms=5
            )
            for block in order:
                block.lost or alice.release(block)
            results[f"{order.outcome().state} {order.outcome().reason or ''}".strip()] += 1
        except entlink.Refused as refusal:
            results[f"refused {refusal.quote.cause or refusal.quote.reason}"] += 1
        time.sleep(0.1)
    need(net.alive("flood"), "the flood has ended")
    return verdict(results["fulfilled"] < 48, f"alice: {dict(results)}", "nearly all 60 fulfilled")


main(body)
