"""C10, L23: beside a standing order of an hour, a refusal says to retry in 52 ms, every time.

Steps: x has a standing order for an hour, which takes over half of the link. y orders 4,000 measured
pairs within a minute, and retries exactly when it is told to. Nothing can change for an hour, yet
each refusal has a retry time of about 50 ms. A standing order is rightly told the hour.
Control: a key order of an hour takes the standing order's place.

Cause: `explanations.refusal` gives one turn of the standing order as the time until the link is
clear, and looks only at `bookings.soonest_end_ns`, which has no standing orders.
"""

import asyncio
import time

from common import CONTROL, Terms, measure, run


async def main(net):
    x, y = await net.app("x"), await net.app("y")
    await x.admitted(
        measure(450_000, 3_600_000) if CONTROL else Terms.standing(8, 0.8, 100, 36_000)
    )
    await asyncio.sleep(0.5)
    refusals, until = 0, time.monotonic() + 10
    while (result := await y.place(measure(4000, 60_000))).quote:
        refusals += 1
        wait_ms = result.quote.retry_after_ms
        if wait_ms is None or time.monotonic() + wait_ms / 1000 > until:
            break
        await asyncio.sleep(wait_ms / 1000)
    print(f"got: {refusals} refusals in 10 s, the last: {result}")
    print("expected: a time at which the same terms are worth trying again")
    return refusals > 10


run(main)
