"""M8 (docs/monitoring.md, "A link, once clicked"): spare pairs are shown as free qubits.

Steps: place an order, so that the link keeps its memory warm. Ask `/api/links/a:b`, and place another. Its pairs
are older than the question, so they were spare then. The control asks a link that has had no order.
Cause: nothing fills `LinkReport.spare_ages_ms` (wire/client_messages.py:469, node/api/reports.py:38), which
monitor/detail.py:48 reads.
"""

from common import *

SET = {"pairs": 4, "together": True, "min_fidelity": 0.6, "deadline_ms": 2000}


def check(net):
    net.up(["a,b,20,20,10,100000,0.0001,0.97,20000"])
    net.dashboard()
    net.receiver("b")
    alice = net.client("a")
    if not CONTROL:
        fulfil(alice, "b", **SET)
    missed = []
    for _ in range(1 if CONTROL else 5):
        time.sleep(1)
        asked_ns = entlink.now_ns()
        shown = net.api("links/a:b")["spare_fidelities"]
        order = alice.create_keep("b", "bob", **SET)
        block = next(order)
        older_ms = max(pair.age_ms(asked_ns) for pair in block)
        alice.release(block)
        if older_ms > 20 and not shown:
            missed.append(round(older_ms))
    if len(missed) > 2:
        yield (
            f"no spare pair was shown, while pairs of these ages in ms were stored: {missed}",
            "spare pairs",
        )


main(check)
