"""X8, C30: `accept` patterns within the stated limits stall a node for seconds at each new sender.

Steps: at node a, 1,000 connections of eve's each `accept` 256 patterns with many `*`. An application with a
long name at b then places one order with her. alice times `get_links` meanwhile. Control: one pattern each.

Cause: an order is matched against every pattern of every connection of its receiver, in one turn
(node/clients.py:108, node/connection.py:78, :118).
"""

import resource

from common import *


def body():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    sender = "e" * 64
    net = Net(apps=("alice", "eve", sender))
    credential, streams = net.credential("a", "eve"), []
    patterns = ["*e" * 63 + "*x*"] * (1 if CONTROL else 256)
    for number in range(1000):
        streams.append(stream := socket.create_connection((credential["host"], credential["port"])))
        hello = dict(
            type="hello",
            now=now(),
            version=1,
            app="eve",
            token=credential["token"],
            client=f"c{number}",
        )
        accept = dict(type="accept", now=now(), ref=1, senders=patterns)
        stream.sendall(f"{json.dumps(hello)}\n{json.dumps(accept)}\n".encode())
        any(b'"ok"' in line or b'"error"' in line for line in stream.makefile("rb"))
    watch = Stopwatch(net, "a")
    time.sleep(1)
    Client(net, "b", sender).order("a", "eve", keep(1, 1000))
    time.sleep(2)
    worst_s = watch.stop()
    return verdict(worst_s > 0.5, f"alice waited {worst_s} s", "milliseconds")


main(body)
