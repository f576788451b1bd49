"""C21, C23, C25, S8, B6: a cancelled order's toll counts as paid, and an admitted key order then starves.

Steps: alice's key order (1,500 pairs within 20 s; 38% of the link) is admitted at 0.999. eve places 15 orders
for 250 stored pairs within 2 minutes, and cancels them at once. She then orders 20 stored pairs within 1 s, two orders at a time, which fills
the link. All have the default confidence. Control: the same, without the cancelled orders.

Cause: the toll is credited to the bookings at admission (policy/schedule.py:94), and is not taken back when the
order ends before the devices have served it (:106). `_paid_until` only ever grows (policy/bookings.py:92, :119).
"""

from common import *


def body():
    net = Net()
    Client(net, "b", "bob").accept(), Client(net, "b", "eve").accept()
    alice, eve = Client(net, "a", "alice"), Client(net, "a", "eve")
    name = alice.admitted("b", "bob", measure(1500, 20_000))
    for answer in [eve.order("b", "eve", keep(250, 120_000)) for _ in range(0 if CONTROL else 15)][
        ::-1
    ]:
        eve.ask("cancel", order=answer["order"])

    def order():
        while not eve.closed:
            if eve.run("b", "eve", keep(20, 1000)).startswith("refused"):
                time.sleep(0.02)

    for _ in range(2):
        threading.Thread(target=order, daemon=True).start()
    outcome = alice.wait(lambda: alice.outcomes.get(name), 21)
    pairs = sum(len(event["seqs"]) for event in alice.events if event["type"] == "measured_pairs")
    return verdict(
        outcome != "fulfilled",
        f"stated chance {alice.answers[name]['chance']}; {outcome} with {pairs} of 1,500 pairs",
        "fulfilled",
    )


main(body)
