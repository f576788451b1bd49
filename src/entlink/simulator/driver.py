"""The default driver. It plays a link's station and both its devices, in one process."""

import os

from entlink.hardware.driver import DriverError, Site
from entlink.model.config import StationConfig
from entlink.simulator.clock import MachineClocks
from entlink.simulator.midpoint import Midpoint
from entlink.simulator.store import NatureStore, StoreError
from entlink.simulator.truth import WriteTruth


def open_link(
    site: Site, config: StationConfig, seed: int, now: int, write_truth: WriteTruth | None
) -> Midpoint:
    if site.options:
        raise DriverError(f"it has no option {min(site.options)!r}")
    try:
        store = NatureStore.open(site.folder, config)
    except StoreError as error:
        raise DriverError(str(error)) from error
    return Midpoint(
        config,
        store,
        seed=seed,
        host=MachineClocks.this_machine(),
        random_bytes=os.urandom,
        now=now,
        write_truth=write_truth,
    )
