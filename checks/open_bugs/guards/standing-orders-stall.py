"""X8, C30, G2: small standing orders within the stated limits stall the lead, for longer with each one.

Steps: eve places up to 90 standing orders, each for one pair every few minutes, one after another, and
then cancels them all at once. alice times `get_links` meanwhile. Control: 5 of them.

Cause: each admission, quote, grant or removal works out all standing orders against each other again
(policy/standing.py:150-172, policy/standing_admission.py:60), in one turn.
"""

from common import *


def body():
    net = Net({"a:b": dict(qubits=128, emitters=128, decay_ms=10**5)})
    Client(net, "b", "bob").accept(max_periods=1000)
    eve, watch, names = Client(net, "a", "eve"), Stopwatch(net, "a"), []
    end = time.monotonic() + 60
    for number in range(5 if CONTROL else 90):
        terms = standing(1, 100_000 + 1000 * number, 100, hold_ms=1 + number, confidence=0.5)
        answer = eve.order("b", "bob", terms, timeout_s=30)
        if answer and answer["type"] == "acknowledged":
            names.append(answer["order"])
        if time.monotonic() > end:
            break
    placing_s = watch.worst_s
    eve.write(b"".join(eve.line("cancel", ref=ref, order=name) for ref, name in enumerate(names)))
    time.sleep(2)
    worst_s = watch.stop()
    return verdict(
        worst_s > 0.5,
        f"{len(names)} admitted; alice waited {placing_s:.2f} s during the admissions, and {worst_s} s in all",
        "milliseconds",
    )


main(body)
