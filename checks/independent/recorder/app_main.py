"""The process of one application: NETWORK NODE APP RECORDS SEED UNTIL_NS DURABLE."""

import asyncio
import sys
from pathlib import Path

from .library_app import LibraryApplication
from .network import Layout
from .raw_app import RawApplication

if __name__ == "__main__":
    network, node, app, records, seed, until, durable = sys.argv[1:]
    kind = RawApplication if app == "raw" else LibraryApplication
    schedule = int(seed), int(until), durable == "True"
    application = kind(Layout(Path(network)), node, app, Path(records), *schedule)
    asyncio.run(application.live())
