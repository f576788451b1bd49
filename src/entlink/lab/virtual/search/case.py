"""What one seed stands for."""

from collections.abc import Iterator
from typing import Literal

from msgspec import Struct

from entlink.lab.scenario import Link
from entlink.lab.virtual.injector import Moment
from entlink.lab.virtual.player import Habits
from entlink.lab.virtual.search.plots.steps import Step
from entlink.lab.virtual.timing import Timing
from entlink.link.history.deferral import CopyBounds
from entlink.model.orders import Terms
from entlink.model.processor import DEFAULT_PROCESSOR, ProcessorSettings
from entlink.runtime.faults import Fault

Verb = Literal["cancel", "look_up", "repeat"]
Meddler = Literal["requester", "receiver", "operator", "far_operator", "second_client"]
"""The far operator is the one at the receiver's node. The second client is the requester's."""


class Meddling(Struct, frozen=True):
    """Something that one of an order's applications, or an operator, does about it."""

    after_s: float
    verb: Verb
    by: Meddler


class CaseOrder(Struct, frozen=True):
    at_s: float
    id: str
    app: str
    node: str
    peer: str
    terms: Terms
    patient: bool = False
    """It has ample time, and the case's faults must not fail it."""
    meddling: tuple[Meddling, ...] = ()


class CaseGroup(Struct, frozen=True):
    at_s: float
    app: str
    node: str
    peers: tuple[str, ...]
    terms: Terms
    cancel_after_s: float | None = None
    """An operator then cancels the first leg that is still open."""
    wait: bool = False


class CaseWait(Struct, frozen=True):
    """An order that asks to wait."""

    at_s: float
    app: str
    node: str
    peer: str
    terms: Terms
    id: str | None = None
    given_up_after_s: float | None = None


class CaseWindow(Struct, frozen=True):
    at_s: float
    id: str
    node: str
    peer: str
    pairs_per_s: float
    qubits: int
    from_s: float
    until_s: float
    steps: tuple[tuple[float, str], ...]
    """When its application reserves it again, orders in it, looks it up or cancels it."""


class Strike(Struct, frozen=True):
    fault: Fault
    moment: Moment


class Case(Struct, frozen=True):
    seed: int
    links: tuple[Link, ...]
    habits: dict[str, Habits]
    """By `node/application`."""
    requests: tuple[CaseOrder, ...]
    strikes: tuple[Strike, ...]
    timing: Timing
    retention_s: float
    checkpoint_bytes: int
    drains_first: bool
    """Look for leaks before placing fresh orders, which could hide them."""
    listed_runs: tuple[int, int] | None = None
    """In place of the real bounds: how many lost runs start a settlement, and can be listed."""
    processor: ProcessorSettings = DEFAULT_PROCESSOR
    copying: CopyBounds | None = None
    """In place of the real bounds: which archives an empty end copies late, and how slowly."""
    groups: tuple[CaseGroup, ...] = ()
    windows: tuple[CaseWindow, ...] = ()
    short_orders: tuple[CaseOrder, ...] = ()
    """The library makes up their IDs."""
    waits: tuple[CaseWait, ...] = ()
    plot: tuple[Step, ...] = ()
    """A case that has one has no other orders or faults."""

    def describe(self) -> Iterator[str]:
        yield f"seed {self.seed}: retention {self.retention_s:g} s, sync {self.timing.sync}"
        if not self.timing.steady_clients:
            yield "the applications read their machines' system clocks"
        if self.listed_runs:
            yield "lost runs are settled at {}, and at most {} listed".format(*self.listed_runs)
        if self.copying:
            yield str(self.copying)
        if self.processor != DEFAULT_PROCESSOR:
            yield str(self.processor)
        yield from map(str, self.links)
        yield from (f"{who}: {habits}" for who, habits in self.habits.items() if habits != Habits())
        for r in (*self.requests, *self.short_orders):
            extras = "".join(f" {meddling}" for meddling in r.meddling)
            yield f"{r.at_s:.4f} s: {r.node}/{r.app}/{r.id} from {r.peer}: {r.terms!r}{extras}"
        yield from map(repr, (*self.groups, *self.waits, *self.windows, *self.plot))
        for strike in self.strikes:
            cue, step = strike.moment.cue, strike.moment.step
            after = f", after a record of {cue.__name__}" if cue else ""
            yield f"{strike.fault}{after}{f', {step.value}' if step else ''}"
