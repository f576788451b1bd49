"""What a client keeps of a finished order for the retention time, since old disks can revive it."""

from msgspec import Struct

from entlink.client.order import Outcome
from entlink.model.orders import Terms
from entlink.model.runs import Runs
from entlink.wire.client_messages import Landmark

MAX_PAST = 16_384


class Past(Struct, frozen=True, gc=False):
    peer: str
    opened: int
    submitted_ns: int | None
    """Old disks can bring back another admission of the same request, with another `opened`."""
    terms: Terms
    outcome: Outcome
    acknowledged: int
    lost: Runs
    settled: int
    last_seen: Landmark | None
