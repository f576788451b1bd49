"""One application's idle connections and unread orders stop its node every 2 s, and others lose orders.

Promises: C9, C25, C30, G2; "A turn of one application" in docs/guarantees.md.
Steps: `pool` has 1,200 idle workers connected to b, each accepting its own 32 kinds of ID. One more
takes 250 small measured orders, and exits without acknowledging them. All of that is within the
stated limits, and `pool` then sends nothing. Alice places the brief's sensing order for 12 s.
With `--plain` the workers have not called `accept`, and b stops for less long.
Control: that last worker acknowledges its pairs.
Cause: each housekeeping calls `Receiving.adopt_orphans` (node/service/receiving.py), whose `_heir`
asks every connection of the application about every order that has no reader (`Clients.accepting`,
node/clients.py). That is one step, and nobody is charged for it. It goes on for the retention time.
Another application's `accept` runs the same scan, and that application is charged for it.
"""

import asyncio
import collections
import resource

from common import *

WORKERS, ORDERS = 1200, 250
SENSING = {"pairs": 8, "min_fidelity": 0.9, "deadline_ms": 200, "together": True, "hold_ms": 10}


def workers(credential, is_plain):
    async def stay():
        clients = []
        for number in range(WORKERS):
            clients.append(client := await entlink.AsyncClient(credential).connect())
            if not is_plain:
                await client.accept(*(f"a/pool/job-{number}-{kind}-" for kind in range(32)))
        note("workers", "ready")
        await asyncio.Event().wait()

    asyncio.run(stay())


def leave_orders(net, control):
    sender = entlink.Client(net.credential("a", "pool"))
    with sender, entlink.Client(net.credential("b", "pool")) as worker:
        worker.accept("a/pool/job-last-")
        for number in range(ORDERS):

            def create():
                name = f"job-last-{number}-{random.getrandbits(32)}"
                return sender.create_measure("b", "pool", pairs=1, id=name, **KEY)

            order, incoming = admitted(create), worker.receive(auto_ack=control)
            next(order), next(incoming)
            order.cancel()
            read_all(order), read_all(incoming)


def main(control):
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    need(most >= 4096, "too few file descriptors")
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    net = Net("--app", "pool")
    net.receive()
    child(workers, net.credential("b", "pool"), "--plain" in sys.argv)
    need(until(lambda: notes("workers"), 60), "the workers did not connect")
    leave_orders(net, control)
    time.sleep(5)
    results, longest = collections.Counter(), 0.0
    with entlink.Client(net.alice) as alice, entlink.Client(net.bob) as bob:
        end = time.monotonic() + 12

        def watch():
            nonlocal longest
            while (began := time.monotonic()) < end:
                bob.links()
                longest = max(longest, time.monotonic() - began)
                time.sleep(0.01)

        Job(watch)
        while time.monotonic() < end:
            try:
                order = alice.create_keep("b", "bob", **SENSING)
                for block in order:
                    alice.release(block)
                results[str(order.outcome())] += 1
            except (entlink.Refused, entlink.Unanswered) as error:
                results[f"refused: {error.reason}"] += 1
            time.sleep(0.05)
    return judge(
        longest < 0.1 or results["fulfilled"] == results.total(),
        f"alice's orders: {dict(results)}; b was silent for up to {longest * 1000:.0f} ms",
        "an application that sends nothing costs alice no order",
    )


if __name__ == "__main__":
    run(main)
