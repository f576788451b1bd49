"""C25, C26, S1: four flows' long bookings leave a newcomer no place in the queue.

Steps: x and y, at both ends of a link, each place key orders of 5,000 pairs within a day until they are
refused. They get 96, 24, 6 and 1 places, and have booked 4% of the link's time. z's first order, for
one pair, is then refused as `too_many_orders`, and told to come back in most of an hour.
Control: y places nothing at the second end. z is served.

Cause: policy/shares.py `allowed` gives each flow three quarters of what is left of the reserve, and
policy/admission.py `_has_no_place` rounds that down. With 127 places taken it is 0.75, though one is
free. A brief order is held to the same rule as a booking, so it cannot use the reserve either.
"""

import asyncio

from common import CONTROL, keep, measure, run


async def main(net):
    ends = [("x", "a", "b"), ("x", "b", "a"), ("y", "a", "b"), ("y", "b", "a")]
    for name, node, peer in ends[: 3 if CONTROL else 4]:
        app, places = await net.app(name, node, peer), 0
        for _ in range(1000):
            result = await app.place(measure(5000, 86_400_000))
            if result.quote and result.quote.cause == "places":
                break
            places += bool(result.order)
            await asyncio.sleep(0.03)
        print(f"{node}/{name} has {places} places")
    result = await (await net.app("z")).order(keep(1, 900))
    print(f"got: {result}\nexpected: fulfilled")
    return bool(result.quote) and result.quote.cause == "places"


run(main)
