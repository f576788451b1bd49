"""C4, L7, L19: a client adopts a running order far beyond its `accept` limits, and its pairs go.

Steps: b/bob runs two programs. One saves keys, with its cursor. The other serves small orders only
(`max_pairs=8`), and reads whatever `receive` gives it. The key program is killed during an order of
20,000 pairs, and resumes from its cursor 4 s later. Control: the small program is not running.

Cause: `Receiving._adopt` (node/service/receiving.py:73-79) checks the sender and the periods, but
not `max_pairs`, `max_hold_ms` or `max_open`, as `Clients.receiver` does. The small client then
acknowledges, and so erases, the key. `Order._adopt` (client/order.py:375) skips the gap silently.
"""

import time

import entlink
import msgspec
from common import (
    KEY,
    Job,
    Net,
    admitted,
    child,
    ends,
    judge,
    kill,
    need,
    note,
    notes,
    read_all,
    run,
    until,
)

PAIRS = 20_000


def key_program(credential):
    with entlink.Client(credential) as bob:
        if saved := notes("key"):
            order = bob.resume(msgspec.convert(saved[-1]["cursor"], entlink.Cursor))
        else:
            bob.accept("a/alice")
            note("ready", "key")
            order = bob.receive_measure()
        for block in order:
            note("key", {"pairs": len(block.outcomes), "cursor": msgspec.to_builtins(order.cursor)})


def small_program(credential):
    with entlink.Client(credential) as bob:
        bob.accept("a/alice", max_pairs=8)
        note("ready", "small")
        while order := bob.receive():
            note("small", order.terms.pairs)
            read_all(order)


def main(control):
    net = Net()
    key = child(key_program, net.bob)
    if not control:
        child(small_program, net.bob)
    need(until(lambda: len(notes("ready")) == 2 - control, 20), "the receivers did not start")
    alice = entlink.Client(net.alice).connect()
    requester = Job(read_all, admitted(alice.create_measure, "b", "bob", pairs=PAIRS, **KEY))
    saved = lambda: sum(row["pairs"] for row in notes("key"))
    need(until(lambda: saved() > 2000, 20), "no pairs came")
    kill(key)
    time.sleep(4)
    key = child(key_program, net.bob)
    need(requester.ends(60) and ends(key, 20), "the order did not end")
    return judge(
        saved() == PAIRS and not notes("small"),
        f"{requester.result[1]}, with {saved()} pairs saved by the key program; "
        f"the client with max_pairs=8 was given orders of {notes('small')} pairs",
        f"{PAIRS} pairs saved, and no order over 8 pairs for the other client",
    )


run(main)
