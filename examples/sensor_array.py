"""A sensing array reserves its hour on every link, and takes its readings within it.

    entlink up examples/star.csv --app alice
    python examples/sensor_array.py network/credentials/{hub,a,b,c}/alice.json

A reading is a group: two pairs between the hub and each sensor, all good at one instant. Within the
windows, the links take the readings however busy other applications keep them.
"""

import argparse
import asyncio
import secrets
from contextlib import AsyncExitStack, suppress
from datetime import UTC, datetime, timedelta

import entlink

PART = {"pairs_per_s": 80, "qubits": 8}  # of each link
READING = {"pairs": 2, "min_fidelity": 0.8, "deadline_ms": 1000}
PAUSE_S = 0.5


async def reserve(
    hub: entlink.AsyncClient, peers: list[str], start: datetime, length: timedelta
) -> entlink.Window:
    """The same time and ID on every link. If one is taken then, all move to a later time."""
    while True:
        id = f"array-{secrets.token_hex(4)}"
        try:
            for peer in peers:
                window = await hub.reserve(peer, **PART, start=start, end=start + length, id=id)
            return window
        except entlink.Refused as refusal:
            await hub.cancel_window(id)
            if refusal.free_start is None:
                raise
            start = refusal.free_start if refusal.free_start > start else start + length


async def sense(sensor: entlink.AsyncClient) -> None:
    while True:
        group = await sensor.receive_group(provisional=True)
        await sensor.measure(group.blocks[0], entlink.X)


async def main(credentials: list[str], start: datetime, length: timedelta) -> None:
    async with AsyncExitStack() as stack:
        hub, *sensors = [
            await stack.enter_async_context(entlink.AsyncClient(c)) for c in credentials
        ]
        receivers = [(each.credential.node, each.credential.app) for each in sensors]
        window = await reserve(hub, [peer for peer, _ in receivers], start, length)
        stack.push_async_callback(hub.cancel_window, window.id)  # or it would outlive Ctrl-C
        print(f"reserved {len(sensors)} links from {window.start:%F %T} to {window.end:%F %T} UTC")
        for sensor in sensors:
            await sensor.accept(f"{hub.credential.node}/{hub.credential.app}")
            stack.callback(asyncio.create_task(sense(sensor)).cancel)
        await asyncio.sleep((window.start - datetime.now(UTC)).total_seconds())

        tried = taken = 0
        while datetime.now(UTC) < window.end - timedelta(milliseconds=READING["deadline_ms"]):
            tried += 1
            with suppress(entlink.Refused, entlink.GroupFailed, entlink.Unanswered):
                group = await hub.create_group(receivers, **READING, window=window, wait=True)
                await asyncio.gather(*(hub.measure(block, entlink.X) for block in group.blocks))
                taken += 1
            await asyncio.sleep(PAUSE_S)
        print(f"{taken} of {tried} readings taken")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Reserve an array's links, and use them.")
    parser.add_argument("credentials", nargs="+", metavar="CREDENTIAL", help="the hub's is first")
    parser.add_argument("--in-s", type=float, default=5, help="when to start")
    parser.add_argument("--for-s", type=float, default=3600, help="how long to go on")
    args = parser.parse_args()
    start = datetime.now(UTC) + timedelta(seconds=args.in_s)
    try:
        asyncio.run(main(args.credentials, start, timedelta(seconds=args.for_s)))
    except entlink.EntlinkError as error:
        raise SystemExit(str(error)) from None
