"""One end of one measured order: NETWORK NODE APP RECORDS SEED CLIENT [PEER TERMS]."""

import asyncio
import json
import sys
from pathlib import Path

from ..application import Application
from ..library_app import LibraryApplication
from ..network import Layout
from ..raw_app import RawApplication

CLIENTS = {"python": LibraryApplication, "json": RawApplication}
LOOK_UP_GAP_S = 0.3


async def live(application: Application, peer: str = "", terms: str = "") -> None:
    application.whims = False
    await application.start()
    if peer and not application.life:
        await asyncio.sleep(1)  # until the receiver accepts
        application.spawn(application.place("long", peer, json.loads(terms)))
    while not application.known or application.open_orders():
        await asyncio.sleep(LOOK_UP_GAP_S)
        for name in application.known[:1]:
            application.spawn(application.note_status(name))
    await application.finish()


if __name__ == "__main__":
    network, node, app, records, seed, client, *order = sys.argv[1:]
    layout = Layout(Path(network))
    asyncio.run(
        live(CLIENTS[client](layout, node, app, Path(records), int(seed), 0, False), *order)
    )
