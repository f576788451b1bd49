"""L19, L5, C19: a key order that finishes while its requester is away cannot be resumed.

Steps: the requester saves and acknowledges all 2,000 pairs, and waits for the outcome, as the
receiver is slower. It is killed. The receiver finishes. A new client resumes from the saved cursor,
ten minutes before the deadline. Control: the receiver finishes just after that resumption.

Cause: once both have acknowledged every pair the lead seals the order (link/lead/lead.py:168-173),
and a sealed order cannot be taken over (node/service/progress.py:90, 116). It stays `running` with
no holder until its deadline, and the client raises `HeldElsewhere` (client/order.py:350, 490).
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
    judge,
    kill,
    need,
    note,
    notes,
    read_all,
    run,
    until,
)

PAIRS = 2000


def requester(credential):
    with entlink.Client(credential) as alice:
        order = admitted(alice.create_measure, "b", "bob", pairs=PAIRS, **KEY)
        for _ in order:
            note("cursor", msgspec.to_builtins(order.cursor))


def main(control):
    net = Net()
    bob = entlink.Client(net.bob).connect()
    bob.accept("a/alice")
    first = child(requester, net.alice)
    incoming = bob.receive(timeout_s=20)
    need(until(lambda: net.look_up(incoming.name).acknowledged[0] == PAIRS, 20, 0.3), "too slow")
    kill(first)
    receiver = None if control else Job(read_all, incoming)
    time.sleep(5)  # a node gives a holder up after 3 s
    alice = entlink.Client(net.alice).connect()
    expected = "the order resumes, and both ends get one outcome"
    try:
        order = alice.resume(msgspec.convert(notes("cursor")[-1], entlink.Cursor))
    except entlink.EntlinkError as error:
        state = "has its outcome" if receiver and receiver.ends(10) else "still waits 10 s later"
        return judge(False, f"{type(error).__name__}: {error}; the receiver {state}", expected)
    jobs = Job(read_all, order), receiver or Job(read_all, incoming)
    states = [job.result[1].state if job.ends(15) else "none" for job in jobs]
    return judge(states[0] == states[1] != "none", f"outcomes {states}", expected)


run(main)
