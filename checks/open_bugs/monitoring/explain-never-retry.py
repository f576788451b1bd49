"""M7, C10: `explain` says "not worth trying again" of an order whose client was told to retry in 1 s.

Steps: order at the lead a from a receiver that is not yet accepting, and explain the refusal. The same terms are
then fulfilled. The control orders at the follower, where the answer is right.
Cause: the lead has admitted such an order before the follower objects. node/api/look_up.py:59 then makes up
`Quote(0.0, reason)`, with no retry time, in place of the refusal that was sent (node/service/readers.py:180).
A client's own look-up gets the same.
"""

from common import *


def check(net):
    net.up()
    here, there = ("b", "a") if CONTROL else ("a", "b")
    alice = net.client(here)
    try:
        alice.create_keep(there, "bob", **ONE_PAIR)
        raise SetupFailed("it was admitted")
    except entlink.Refused as refusal:
        name, quote = refusal.order, refusal.quote
    need(quote.reason == "not_accepting" and quote.retry_after_ms, quote)
    text = " ".join(net.must("explain", name).stdout.split())
    recalled = net.json("explain", name)["status"]["refusal"].get("retry_after_ms")
    net.receiver(there)
    fulfil(alice, there)
    if recalled != quote.retry_after_ms or "not worth" in text:
        yield (
            f"retry_after_ms {recalled}: {text}",
            f"{quote.retry_after_ms}, as the client was told",
        )


main(check)
