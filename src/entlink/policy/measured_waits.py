"""How long a measured order waits for disks and messages.

The ends agree on the order, on its last batch and on its seal, in one round trip each. Its table
takes half a trip to the follower, and a hop to the device. The station's report takes a hop too.
Each waits for the disks, but a brief order skips the first altogether.
journal/measured-waits.md compares these times with real ones.
"""

from typing import NamedTuple

from entlink.model.delays import ONE_WAY, Delays
from entlink.model.time import MS

_REPORT_NS = MS
"""The station takes about this long to close a batch and report it."""
_REPEAT_NS = 2 * MS
"""Lost messages add up to this standard deviation. They are repeated soon, however long a trip."""


class MeasuredWaits(NamedTuple):
    opening_ns: int
    closing_ns: int
    """Both leave out one round trip, which counts as the link's time because the devices pause."""
    variance: float
    others_syncs_ns: int
    """Behind other orders, the order waits this much longer for their syncs."""


def measured_waits(delays: Delays, *, is_brief: bool) -> MeasuredWaits:
    saving, sync, taking, trip_ns = delays.saving, delays.sync, delays.taking, delays.peer_ns
    # Each step begins just after a sync, when the next one is most likely to be under way.
    disks_ns = saving.usual_ns + saving.spread_ns // 3
    report_ns = int(delays.herald.usual_ns / 2 / ONE_WAY)
    device_ns = min(delays.grace_ns // 2, max(report_ns, trip_ns // 2))
    opening_ns = disks_ns * (not is_brief) + delays.queueing_ns + trip_ns // 2 + report_ns
    closing_ns = 2 * disks_ns + (1 if is_brief else 3) * trip_ns // 2 + device_ns + _REPORT_NS
    closing_ns += trip_ns // 2 * (not delays.is_sealed_at_holder)
    closing_ns += 2 * taking.usual_ns + taking.slow_ns
    closing_ns += (trip_ns + delays.jitter_ns) // 4  # The mean trip rests on a few samples.
    spreads = (
        max((1.1 if is_brief else 1.35) * saving.spread_ns, sync.spread_ns),
        sync.usual_ns / 4,  # The order may meet a sync that only times the disk.
        2.5 * delays.jitter_ns,
        min(0.6 * trip_ns, _REPEAT_NS),
    )
    others_syncs_ns = max(7 * sync.usual_ns // 2 + 2 * sync.slow_ns - 3 * saving.usual_ns, 0)
    return MeasuredWaits(opening_ns, closing_ns, sum([ns**2 for ns in spreads]), others_syncs_ns)
