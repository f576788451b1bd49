"""The default driver. It plays a whole link in one process, and all processors in another."""

import os

from entlink.hardware.driver import DriverError, Site
from entlink.hardware.processor import ProcessorSite
from entlink.model.config import StationConfig
from entlink.simulator.clock import MachineClocks
from entlink.simulator.midpoint import Midpoint
from entlink.simulator.processor.driver import SimulatedProcessor
from entlink.simulator.processor.register import Register
from entlink.simulator.store import NatureStore, StoreError
from entlink.simulator.truth import WriteTruth


def open_link(
    site: Site, config: StationConfig, seed: int, now: int, write_truth: WriteTruth | None
) -> Midpoint:
    _refuse_options(site)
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


def open_processor(site: ProcessorSite, register: Register) -> SimulatedProcessor:
    _refuse_options(site)
    return SimulatedProcessor(register, site.node)


def _refuse_options(site: Site | ProcessorSite) -> None:
    if site.options:
        raise DriverError(f"it has no option {min(site.options)!r}")
