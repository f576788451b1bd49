"""The process of one application: NETWORK NODE APP RECORDS SEED UNTIL_NS DURABLE [ROLE]."""

import asyncio
import sys
from pathlib import Path

from .heir_app import HeirApplication, OperatorApplication
from .library_app import LibraryApplication
from .network import Layout
from .raw_app import RawApplication

KINDS = {"raw": RawApplication, "heir": HeirApplication, "operator": OperatorApplication}

if __name__ == "__main__":
    network, node, app, records, seed, until, durable, *role = sys.argv[1:]
    kind = KINDS.get(app, LibraryApplication)
    schedule = int(seed), int(until), durable == "True"
    application = kind(Layout(Path(network)), node, app, Path(records), *schedule, *role)
    asyncio.run(application.live())
