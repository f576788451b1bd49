"""Runs a driver in the processes of a throw-away network, and puts it through the checks."""

import tempfile
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from functools import cache, partial
from pathlib import Path

from entlink.lab.conformance import programs
from entlink.lab.conformance.checks import CHECKS
from entlink.lab.conformance.probe import DriverProbe, Nonconforming
from entlink.lab.conformance.service import APP, serve_orders
from entlink.model.names import ends_of
from entlink.model.physics import Calibration
from entlink.runtime.config import changes
from entlink.runtime.config.network import DEFAULT_DRIVER
from entlink.runtime.drivers.loading import Driver
from entlink.runtime.errors import NetworkError
from entlink.runtime.setup import create_network
from entlink.runtime.supervisor import Supervisor

STARTS = "the station and both devices start, and answer"
SERVES = "real nodes fulfil a stored order and a measured one"
_READY_S = 30


def conform(
    link: str, calibration: Calibration, drivers: changes.Drivers, only: str = ""
) -> Iterator[tuple[str, str | None]]:
    """Each claim with the words `only`, and what went wrong with it.

    It ends early if a part dies or never answers.
    """
    processor = drivers.devices or drivers.station
    of_programs = programs.CHECKS if "processor" in Driver(processor).kinds else {}
    if not any(only in claim for claim in (STARTS, *CHECKS, SERVES, *of_programs)):
        raise NetworkError(f"no check has the words {only!r}")
    nodes = ends_of(link)
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="entlink-")))
        layout = create_network(folder, {nodes: calibration}, dict.fromkeys(nodes, (APP,)))
        changes.use_drivers(layout, link, drivers)
        for node in nodes if of_programs and processor != DEFAULT_DRIVER else ():
            changes.use_processor(layout, node, processor, drivers.options)
        holds = [layout.hold(node, "stopped") for node in nodes]
        for hold in holds:
            hold.parent.mkdir(exist_ok=True)
            hold.touch()
        supervisor = stack.enter_context(Supervisor(layout, record_truth=False, pin=False))

        def watch() -> None:
            if deaths := supervisor.deaths():
                raise Nonconforming(str(deaths[0]))

        def start() -> None:
            supervisor.wait_ready(_READY_S)
            probe.connect()

        @cache
        def start_nodes() -> None:
            ports.close()
            supervisor.restart(link)  # The checks have made it doubt the link's fidelity.
            for hold, node in zip(holds, nodes, strict=True):
                hold.unlink()
                supervisor.start(node)
            supervisor.wait_ready(_READY_S)

        def through_nodes(check: Callable[..., None], *arguments: object) -> None:
            start_nodes()
            check(*arguments)

        ports = stack.enter_context(ExitStack())
        probe = DriverProbe(layout, link, ports, watch, supervisor.restart)
        checks: dict[str, Callable[[], None]] = {
            claim: partial(check, probe) for claim, check in CHECKS.items()
        }
        checks[SERVES] = partial(through_nodes, serve_orders, layout, link, calibration)
        for claim, each in of_programs.items():
            checks[claim] = partial(through_nodes, programs.run_check, each, layout, link)
        for claim, check in {STARTS: start, **checks}.items():
            if only not in claim and claim != STARTS:
                continue
            problem = _problem_with(check)
            death = _problem_with(watch)
            yield claim, problem or death
            if death or (problem and claim == STARTS):
                return


def _problem_with(check: Callable[[], None]) -> str | None:
    try:
        check()
    except (Nonconforming, NetworkError) as error:
        return str(error)
    return None
