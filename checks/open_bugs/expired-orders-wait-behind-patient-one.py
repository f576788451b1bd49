"""A busy hub leaves expired orders in line behind a patient one, and they end as `link_down`.

Promise: a refusal names its true cause. Here no fault happens, and every link is up.
Steps: 8 applications at each of 12 neighbours send the hub 1,500 orders a second in all, for one
pair within 300 ms. A quarter have 2 s instead. About a third of the refusals then
say `link_down`.
Cause: `Turns._refuse_expired` in link/turns.py looks only at the head of each flow's line, which
is in the order of arrival. While that may still wait, followers give up on the orders behind it.
Control: all have 300 ms. Then 5 to 22% were misnamed, so a busy machine can cross the bar.
"""

import asyncio
import random
from collections import Counter

from common import CONTROL, main, need, verdict

import entlink

SPOKES = [f"spoke{number}" for number in range(12)]
APPS = [f"app{number}" for number in range(8)]
PER_S, SECONDS = 1500, 6
DEADLINES_MS = 300, 300, 300, 300 if CONTROL else 2000


async def read(order):
    async for _ in order:
        pass


async def serve(bob, tasks):
    while True:
        tasks.append(asyncio.create_task(read(await bob.receive())))


async def place(client, deadline_ms, answers):
    try:
        order = await client.create_keep(
            "hub", "bob", pairs=1, min_fidelity=0.8, deadline_ms=deadline_ms, hold_ms=5
        )
    except entlink.Refused as refusal:
        answers[refusal.reason.value, refusal.quote.cause] += 1
    except entlink.Unanswered:
        answers["unanswered"] += 1
    else:
        answers["admitted"] += 1
        await read(order)


async def load(net):
    def connect(node, app):
        return entlink.AsyncClient(net.dir / "credentials" / node / f"{app}.json").connect()

    bob, answers, readers, orders = await connect("hub", "bob"), Counter(), [], []
    await bob.accept("*/*", max_open=4096)
    readers.append(asyncio.create_task(serve(bob, readers)))
    clients = [await connect(spoke, app) for spoke in SPOKES for app in APPS]
    now = asyncio.get_running_loop().time
    began = now()
    for tick in range(100 * SECONDS):
        await asyncio.sleep(began + tick / 100 - now())
        for client in random.sample(clients, PER_S // 100):
            orders.append(asyncio.create_task(place(client, random.choice(DEADLINES_MS), answers)))
    await asyncio.gather(*orders)
    return answers


def scenario(net):
    net.init(*[f"hub:{spoke}" for spoke in SPOKES], options=[f"--app={app}" for app in APPS])
    net.up()
    answers = asyncio.run(load(net))
    need(answers["admitted"], f"no order was admitted: {answers}")
    misnamed = answers["link_down", None]
    refused = answers.total() - answers["admitted"] - answers["unanswered"]
    got = f"{misnamed} of {refused} refusals say `link_down`; {answers['admitted']} admitted"
    return verdict(misnamed > refused / 4, got, "at most about a sixth")


main(scenario)
