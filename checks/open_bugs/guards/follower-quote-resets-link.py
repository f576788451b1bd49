"""C30, G2, J4: one quote at the follower resets the link's channel again and again, and fails others' orders.

Steps: alice orders 8 stored pairs every 100 ms. At the follower b, eve asks, up to 20 times a second, for a quote
for 8 pairs every 20 ms for a week. Control: for a day.

Cause: the lead's counter-offer has a deadline over 7 days (policy/standing_admission.py:154), which
the follower's decoder rejects, as `Terms` carries its limits (model/orders.py:31). An unreadable
message resets the channel (wire/channel.py:135), and after each reset the follower asks again
(node/service/placing.py:96).
"""

from common import *


def body():
    net = Net()
    Client(net, "b", "bob").accept()
    alice, eve = Client(net, "a", "alice"), Client(net, "b", "eve")
    week = standing(8, 20, 29_940_000) | dict(deadline_ms=7 * 24 * 3600 * 1000)
    reasons = []

    def ask():
        while not eve.closed:
            answer = eve.ask(
                "get_quote", peer="a", terms=standing(8, 20, 3_000_000) if CONTROL else week
            )
            reasons.append(answer and answer["quote"]["reason"])
            time.sleep(0.05)

    threading.Thread(target=ask, daemon=True).start()
    results = sample(alice, "b", "bob", keep(8, 500), 50, 0.1)
    ended = net.log("b").count("unreadable message")
    return verdict(
        ended or results["fulfilled"] < 40,
        f"{ended} resets; alice: {dict(results)}; eve's quotes: {set(reasons)}",
        "no reset, and alice is served",
    )


main(body)
