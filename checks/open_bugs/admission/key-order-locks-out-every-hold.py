"""C25, C26, S1: beside one key order, nobody may hold even one qubit for a second, until it ends.

Steps: on a link of 4 qubits and 200 pairs a second, x books 50,000 measured pairs in 340 s, which is
under three quarters of the link. z, which has had nothing, then asks every 2 s for one stored pair
that it would hold for 1 s. Each is refused as `over_share`, cause `reserve`, with no counter-offer and
a retry time of minutes. Such a hold would cost x a quarter of a second, of the 90 s that it can spare.
With `--wide`, the link has 20 qubits, and a second key order has taken its part of the reserve.
Control: z holds its pair for 0.9 s.

Cause: `Admission._takes_the_reserve` (policy/admission.py) has `is_in_the_way` compare the link's speed
during the hold with all that is booked, as if the hold lasted for ever. Bookings leave no qubits for it.
"""

import asyncio
import sys

from common import CONTROL, keep, link, measure, run, tally

WIDE = "--wide" in sys.argv


async def main(net):
    x, y, z = [await net.app(name) for name in "xyz"]
    await x.admitted(measure(50_000, 340_000))
    if WIDE:
        await y.admitted(measure(50_000, 1_400_000))
    await asyncio.sleep(2)
    results = await z.steadily(keep(1, 1000, hold_ms=900 if CONTROL else 1000), 0.5, 10)
    print(f"got: {tally(results)}, such as {results[-1]}\nexpected: most are fulfilled")
    return sum(bool(r.quote) and r.quote.cause == "reserve" for r in results) > len(results) / 2


run(main, [link() if WIDE else link(qubits=4, rate=50)])
