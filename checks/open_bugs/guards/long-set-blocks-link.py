"""C25, C26, S1: one `together` order that is slow to gather, with a long deadline, shuts others out of the link.

Steps: eve finds by quotes the highest fidelity at which the link admits a set of 16 within 40 s, and orders that whenever she has
none open. alice, who has ordered before, orders 2 pairs within 1 s twice a second (2% of the link), for up to 100 s.
Control: eve's set is easy. A deadline of 10 minutes blocks the link for minutes.

Cause: the time for such a set has no memory, so its risk grows as it waits. Once that passes its allowance, nobody may go
before it (policy/queue.py:225). The reserve is checked only at admission, and only against the mean (policy/admission.py:286).
"""

from common import *


def body():
    net = Net({"a:b": dict(decay_ms=600)})
    Client(net, "b", "bob").accept(), Client(net, "b", "eve").accept()
    alice, eve = Client(net, "a", "alice"), Client(net, "a", "eve")
    need(sample(alice, "b", "bob", keep(2, 1000), 10)["fulfilled"], "alice is not served at first")

    def highest_fidelity():
        low, high = 0.7, 0.97
        for _ in range(0 if CONTROL else 12):
            middle = (low + high) / 2
            quote = eve.ask("get_quote", peer="b", terms=keep(16, 40_000, middle, together=True))[
                "quote"
            ]
            low, high = (low, middle) if quote["reason"] else (middle, high)
            time.sleep(0.02)
        return low

    def order():
        while not eve.closed:
            eve.run("b", "eve", keep(16, 40_000, highest_fidelity(), together=True))
            time.sleep(CONTROL)

    threading.Thread(target=order, daemon=True).start()
    in_a_row = 0
    for count in range(1, 61 if CONTROL else 201):
        result = sample(alice, "b", "bob", keep(2, 1000), 1, 0.5)
        in_a_row = 0 if result["fulfilled"] else in_a_row + 1
        if in_a_row == 10:
            break
    return verdict(
        in_a_row == 10,
        f"after {count} of alice's orders, the last {in_a_row} in a row were not fulfilled: {dict(result)}",
        "never shut out for 5 s",
    )


main(body)
