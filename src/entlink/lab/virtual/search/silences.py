"""Silences both record stores around two lost disks, so only the station is a witness."""

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.recorder import RecorderProcess
from entlink.lab.virtual.search.case import Case
from entlink.lab.virtual.search.strikes import LOSES_DISK, both_disks_lost
from entlink.model.time import SECOND

_SPARE_THE_STATION = {
    *("rollback", "wipe", "corrupt", "kill", "power_cut", "disk_slow"),
    *("kill_app", "pause_app", "disconnect"),
}
_SILENT_FOR_S = 7


def silence_of_stores(case: Case) -> tuple[float, float] | None:
    """It lasts from the first loss of a disk until the nodes have given up waiting for a store."""
    faults = [strike.fault for strike in case.strikes]
    is_lost = any(both_disks_lost(case.strikes, link.name) for link in case.links)
    if case.seed % 2 or not is_lost or not {fault.action for fault in faults} <= _SPARE_THE_STATION:
        return None
    losses = [fault for fault in faults if fault.action in LOSES_DISK]
    return min(f.at_s for f in losses), max(f.until_s for f in losses) + _SILENT_FOR_S


def silence(cluster: Cluster, recorder: RecorderProcess, from_s: float, until_s: float) -> None:
    def begin() -> None:
        recorder.pause()
        recorder.record(records.StoreStep(cluster.loop.now, recorder.name, "stopped"))

    cluster.faults.healed_at = max(
        cluster.faults.healed_at, cluster.start_ns + round(until_s * SECOND)
    )
    cluster.at(from_s, begin)
    cluster.at(until_s, recorder.resume)
