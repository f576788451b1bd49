"""C21, C23, C25, C30, B6: orders with `confidence` 0 take the whole link from an admitted key order, which fails.

Steps: alice's key order (1,500 pairs within 20 s; 38% of the link) is admitted at 0.999. eve then
orders 150 measured pairs within 900 ms with confidence 0, one order after another. Control: with confidence 0.01.

Cause: a measured order that would owe the bookings a toll is kept out only by setting its risk to 1
(policy/admission.py:276), and `chance < confidence` is false for 0 < 0 (:211). The toll is then booked as
paid (policy/schedule.py:94), and nobody pays it.
"""

from common import *


def body():
    net = Net()
    Client(net, "b", "bob").accept(), Client(net, "b", "eve").accept()
    alice, eve = Client(net, "a", "alice"), Client(net, "a", "eve")
    name = alice.admitted("b", "bob", measure(1500, 20_000))

    def order():
        while not eve.closed:
            if eve.run("b", "eve", measure(150, 900, confidence=0.01 if CONTROL else 0)).startswith(
                "refused"
            ):
                time.sleep(0.02)

    threading.Thread(target=order, daemon=True).start()
    outcome = alice.wait(lambda: alice.outcomes.get(name), 21)
    pairs = sum(len(event["seqs"]) for event in alice.events if event["type"] == "measured_pairs")
    return verdict(
        outcome != "fulfilled",
        f"stated chance {alice.answers[name]['chance']}; {outcome} with {pairs} of 1,500 pairs",
        "fulfilled",
    )


main(body)
