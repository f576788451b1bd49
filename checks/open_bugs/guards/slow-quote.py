"""X8, C30, C25: one quote for a standing order takes the lead 0.1 s or more, so a few a second ruin the link for others.

Steps: eve asks for three quotes at a time, each for a set of 20 every 26 s with a hold of about 11 s and confidence 1. alice orders 8 pairs
within 200 ms, four times a second. Control: eve's quotes are for a plain order.

Cause: a refusal searches dozens of counter-offers in one turn, each with ten Markov chains (policy/standing_admission.py:131,
policy/periods.py:101). The guard on CPU counts requests and not their cost, and spares 30 a second a core (link/load.py:54).
"""

from common import *


def body():
    net = Net({"a:b": dict(decay_ms=600)})
    Client(net, "b", "bob").accept()
    alice, eve, took = Client(net, "a", "alice"), Client(net, "a", "eve"), []

    def ask(first):
        for number in itertools.count(first, 3):
            terms = standing(20, 26_000, 20, 0.5, hold_ms=11_000 + number, confidence=1)
            start = time.monotonic()
            eve.ask(
                "get_quote",
                peer="b",
                terms=keep(8, 200, 0.9, hold_ms=number / 1000) if CONTROL else terms,
            )
            took.append(time.monotonic() - start)
            time.sleep(0.02)

    for first in range(3):
        threading.Thread(target=ask, args=(first,), daemon=True).start()
    results = sample(alice, "b", "bob", keep(8, 200, 0.9), 40, 0.25)
    return verdict(
        results["fulfilled"] < 32,
        f"{len(took)} quotes, up to {max(took):.2f} s each; alice: {dict(results)}",
        "nearly all 40 fulfilled",
    )


main(body)
