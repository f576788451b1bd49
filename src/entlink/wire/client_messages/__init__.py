"""The client protocol: one JSON object a line, on a stream socket.

Times are nanoseconds on the client's own monotonic clock, from any origin. Each request carries a
reading of that clock, from which the node converts its limits, always erring on the early side.
"""

# ruff: noqa: F403, F405
from entlink.wire.client_messages.events import *
from entlink.wire.client_messages.past import *
from entlink.wire.client_messages.reports import *
from entlink.wire.client_messages.requests import *

Event = (
    Welcome | Ping | Ok | Error | Acknowledged | Refused | Quoted | Incoming | StoredPairs
    | MeasuredPairs | LostPairs | Void | Complete | Ended | Recorded | Status | Orders | Results
    | Links | Report | Period | ProgramResults | Receiver | PastOrders | OwnUsage | Doubt | Windows
    | CalledOff
)  # fmt: skip
