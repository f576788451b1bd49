"""C9, C30, G2: one application's unacknowledged measured orders, each with its own bases, stall the station's other links.

Steps: links a:b and c:d share a station process. On a:b eve places 250 orders for one measured pair, and then up to ten
more a second. Each has 16 new bases, and she acknowledges none. alice orders 8 stored pairs within
300 ms on c:d. Control: all of eve's orders have the same bases.

Cause: an order that has all its pairs stays in the table of streams until they are acknowledged, and every change sends the
whole table (link/lead/streams.py:38, :67). The simulator works out 4,096 cases for each row, behind a cache of 256
(simulator/measuring.py:52, simulator/werner.py:104).
"""

from common import *


def body():
    net = Net({"a:b": dict(success_prob=0.002), "c:d": {}})

    def bases(number):
        return [dict(theta=i / 7, phi=0 if CONTROL else number / 1000) for i in range(16)]

    Client(net, "b", "eve").accept(max_open=1024, bases=bases(0)), Client(net, "d", "bob").accept()
    alice, eve = Client(net, "c", "alice"), Client(net, "a", "eve", tidy=False)

    # Behind these, an order with a long deadline is no booking, and so gives its place back.
    eve.admitted("b", "eve", keep(300, 199_000)), eve.admitted("b", "eve", keep(100_000, 199_500))
    for number in range(250):
        eve.admitted("b", "eve", measure(1, 200_000), bases=bases(number), tries=100)

    def order():
        for number in itertools.count(250):
            eve.order("b", "eve", measure(1, 200_000), bases=bases(number))
            time.sleep(0.1)

    threading.Thread(target=order, daemon=True).start()
    time.sleep(2)
    results = sample(alice, "d", "bob", keep(8, 300), 60, 0.25)
    return verdict(
        results["fulfilled"] < 48, f"alice on c:d: {dict(results)}", "nearly all 60 fulfilled"
    )


main(body)
