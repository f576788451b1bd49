"""A scenario and its rows. Their fields are the files' columns, in order."""

from collections.abc import Sequence

from msgspec import Struct

from entlink.model.names import link_name
from entlink.model.orders import Mode, Terms
from entlink.model.physics import Calibration
from entlink.runtime.faults import Fault


class Link(Struct, frozen=True):
    a: str
    b: str
    qubits: int
    emitters: int
    km: float
    attempt_hz: float
    success_prob: float
    fidelity: float
    decay_ms: float
    best_fidelity: float | None = None

    @property
    def name(self) -> str:
        return link_name(self.a, self.b)

    @property
    def calibration(self) -> Calibration:
        return Calibration(
            self.qubits,
            self.emitters,
            self.km,
            self.attempt_hz,
            self.success_prob,
            self.fidelity,
            self.decay_ms,
            self.best_fidelity,
        )


class Order(Struct, frozen=True, gc=False):
    """At `at_s`, `app` at `node` orders from the application of the same name at `peer`."""

    at_s: float
    app: str
    node: str
    peer: str
    mode: Mode
    pairs: int
    min_fidelity: float
    deadline_ms: float
    together: bool
    hold_ms: float
    use_within_ms: float | None = None
    period_ms: float | None = None
    periods: int | None = None
    own_id: bool | None = None
    """The application names the order itself, which then gets no ticket."""

    @property
    def link(self) -> str:
        return link_name(self.node, self.peer)

    @property
    def kind(self) -> str:
        """What reports group applications by: the name up to its first hyphen."""
        return self.app.partition("-")[0]

    @property
    def terms(self) -> Terms:
        if self.mode == "measure":
            return Terms("measure", self.pairs, self.min_fidelity, self.deadline_ms)
        asked = self.pairs, self.min_fidelity, self.deadline_ms, self.together, self.hold_ms
        use_ms, period_ms = self.use_within_ms, self.period_ms
        return Terms(
            "keep", *asked, use_within_ms=use_ms, period_ms=period_ms, periods=self.periods
        )


class Scenario(Struct, frozen=True):
    """Rows keep the order of their files, which need not be the order of their times."""

    links: Sequence[Link]
    orders: Sequence[Order] = ()
    faults: Sequence[Fault] = ()

    @property
    def nodes(self) -> list[str]:
        return sorted({end for link in self.links for end in (link.a, link.b)})

    @property
    def applications(self) -> dict[str, list[str]]:
        """For each node, the applications that order or receive there."""
        names: dict[str, set[str]] = {node: set() for node in self.nodes}
        for order in self.orders:
            names[order.node].add(order.app)
            names[order.peer].add(order.app)
        return {node: sorted(apps) for node, apps in names.items()}

    @property
    def last_order_s(self) -> float:
        return max((order.at_s for order in self.orders), default=0.0)
