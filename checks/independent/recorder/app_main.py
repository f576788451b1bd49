"""The process of one application: NETWORK NODE APP RECORDS SEED UNTIL_NS DURABLE [ROLE].

SIGUSR1 ends its load early.
"""

import asyncio
import signal
import sys
from pathlib import Path

from .heir_app import HeirApplication, OperatorApplication
from .hosts.standing_app import STANDING, StandingApplication
from .library_app import LibraryApplication
from .network import Layout
from .raw_app import RawApplication
from .record import now

KINDS = {"raw": RawApplication, "heir": HeirApplication, "operator": OperatorApplication}
KINDS[STANDING] = StandingApplication

if __name__ == "__main__":
    network, node, app, records, seed, until, durable, *role = sys.argv[1:]
    kind = KINDS.get(app, LibraryApplication)
    schedule = int(seed), int(until), durable == "True"
    application = kind(Layout(Path(network)), node, app, Path(records), *schedule, *role)
    signal.signal(signal.SIGUSR1, lambda *_: setattr(application, "until", now()))
    asyncio.run(application.live())
