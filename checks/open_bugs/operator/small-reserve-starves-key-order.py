"""C21, C22: with `reserve` at 0.1, one later order makes a key order fail that was promised 0.999.

Steps: set `reserve` to 0.1 (`--zero`: 0). On an idle link, place the largest key order with a deadline
of 6 s that is promised 0.999. Another application then orders 0.9 s of the link's pairs, once, and
is admitted. `--control` does the same at the default reserve; `--alone` leaves the second order out.

Cause: a new booking is taken to be 1 s ahead of its pace, though it has had nothing
(policy/bookings.py:73), so the later order goes first with no toll (policy/admission.py:268-269). The
booking's chance was worked out without that second (`_judge_booking`), and it can only be made up out
of the reserve. A quarter of the shortest booking covers it, but a smaller part does not.
"""

import sys
import time

from common import CONTROL, in_thread, main, need, read_all, told, verdict

import entlink

RESERVE = 0.25 if CONTROL else 0 if "--zero" in sys.argv else 0.1
ROUNDS = 4


def largest(client):
    for pairs in range(12_000, 4000, -100):
        terms = entlink.Terms("measure", pairs, 0.8, 6000)
        quote = client.quote("b", terms)
        if quote.reason is None and quote.chance >= 0.999:
            return terms


def scenario(net):
    net.init("a:b", options=("--app", "carol"))
    with net.editing() as network:
        network["reserve"] = RESERVE
    net.up()
    alice, bob, carol = net.client("a", "alice"), net.client("b", "bob"), net.client("a", "carol")
    bob.accept("*/*")
    in_thread(read_all, bob)
    failed = 0
    for _ in range(ROUNDS):
        time.sleep(3)
        terms = need(largest(alice), "no key order is promised 0.999")
        try:
            key, later = alice.create("b", "bob", terms), "no later order"
        except entlink.Refused:
            continue
        if "--alone" not in sys.argv:
            try:
                order = carol.create_measure(
                    "b", "bob", pairs=1800, min_fidelity=0.8, deadline_ms=2e3
                )
                in_thread(list, order)
                later = "the later order was admitted"
            except entlink.Refused:
                later = "the later order was refused"
        pairs, outcome = sum(map(len, key)), key.outcome()
        print(f"{terms.pairs} pairs at {key.chance:.3f}; {later}; {told(outcome)} with {pairs}")
        failed += not outcome.fulfilled
    return verdict(failed > 1, f"{failed} of {ROUNDS} key orders failed", "none fails")


main(scenario)
