"""Pairs that expire are void at one end and good at the other, and look-ups then drop the void.

Promises: B1 and C14 (a pair is lost at one end and void at the other), G5 (a look-up lists voids),
and docs/guarantees.md ("The retention time after an order's end, they are lost, and void").
Steps: a key order is cancelled. Its receiver has saved a block with its cursor, but leaves before it
acknowledges that. After the retention time the requester is told that the block is void. The
receiver resumes from its cursor. Nothing tells it that the block is lost, `await_voids` confirms it,
and from then on look-ups at both nodes say that both ends have it, with no void.
With `--connected` there is no fault: the receiver stays, and acknowledges after the retention time.
Control: the receiver is back within the retention time.
Cause: `statements.progress` (node/service) believes an acknowledgement of positions before
`notes.forsaken`, and `status.void` derives the void from the far cursor, so it shrinks.
`Status.lost` leaves forsaken pairs out, and `Void.expired` loses only pairs that were not yet taken.
"""

import sys
import time

from common import CONTROL, in_thread, main, need, verdict, wait_until

IS_CONNECTED = "--connected" in sys.argv


def positions(runs):
    return {position for run in runs for position in range(run.position, run.end)}


def scenario(net):
    net.init("a:b", options=("--retention", 10))
    net.up()
    bob, alice = net.client("b", "bob"), net.client("a", "alice")
    bob.accept("*/alice")
    order = alice.create_measure("b", "bob", pairs=50_000, min_fidelity=0.8, deadline_ms=100_000)
    reading = in_thread(list, order)
    theirs = bob.receive(auto_ack=False)
    saved, cursor = next(theirs), theirs.cursor
    order.cancel()
    reading.join(5)
    need(order.outcome().state == "failed" and not saved.lost, "the order was not cancelled")
    if not IS_CONNECTED:
        bob.close(detach=True)

    if not CONTROL:
        need(wait_until(lambda: 0 in positions(order.void), 40), "the pairs did not expire")
    listed = 0 in positions(alice.look_up(order).void)
    if not IS_CONNECTED:
        bob = net.client("b", "bob")
        theirs = bob.resume(cursor)
    list(theirs)
    theirs.acknowledge()
    unconfirmed = bob.await_voids(theirs)
    time.sleep(3)

    is_void = 0 in positions(order.void)
    is_lost = 0 in positions((*theirs.cursor.lost, *bob.look_up(theirs).lost, *theirs.void))
    is_lost |= 0 in unconfirmed
    still_listed = 0 in positions(alice.look_up(order).void)
    got = (
        f"of the {len(saved)} saved pairs: void at the requester: {is_void}; lost at the receiver: "
        f"{is_lost}; void in a look-up: {listed}, and later {still_listed}"
    )
    return verdict(not is_void == is_lost == still_listed, got, "all alike")


main(scenario)
