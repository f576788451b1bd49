"""S6, C10, X10: a counter-offer to a standing order has a deadline over 7 days, and is `malformed` if taken.

Steps: alice, at the lead, asks for 8 pairs every 20 ms for a week, which the link cannot do, and
orders the counter-offer. Control: for a day.

Cause: `_slower` lengthens the period and its grace, and nothing holds the result to the limits of
`Terms` (policy/standing_admission.py:139, :154).
"""

from common import *

WEEK_MS = 7 * 24 * 3600 * 1000


def body():
    net = Net()
    Client(net, "b", "bob").accept(max_periods=10**9)
    alice = Client(net, "a", "alice")
    periods = 3_000_000 if CONTROL else 29_940_000
    terms = standing(8, 20, periods) | ({} if CONTROL else dict(deadline_ms=WEEK_MS))
    offers = alice.ask("get_quote", peer="b", terms=terms)["quote"]["counter_offers"]
    if not offers:
        return verdict(False, "no offer", "none, or one that can be ordered")
    longest = max((offer["terms"] for offer in offers), key=lambda terms: terms["deadline_ms"])
    answer = alice.order("b", "bob", longest)
    return verdict(
        not answer,
        f"deadline_ms {longest['deadline_ms']}: {answer or alice.error}",
        f"at most {WEEK_MS}, and an answer",
    )


main(body)
