"""Takes one step at a time on a cluster of one link, and notes each order that gets in."""

from dataclasses import dataclass

from msgspec.structs import replace

from entlink.client.errors import Refused
from entlink.client.order import ClientOrder
from entlink.lab.virtual.application import ApplicationProcess
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.search.plots.steps import NODES, Place, Reserve
from entlink.lab.virtual.windows import Secretary
from entlink.model.orders import Limits, Quote, Reason, Terms
from entlink.wire import client_messages as wire

_NO_ANSWER = Quote(0.0, Reason.LINK_DOWN, 1.0)


@dataclass(eq=False)
class Admitted:
    step: Place
    at_s: float
    orders: list[ClientOrder]
    """There are several if they are the legs of a group."""

    @property
    def ends_s(self) -> float:
        return self.at_s + (self.step.terms.deadline_ms + self.step.terms.hold_ms) / 1000


@dataclass(eq=False)
class Booked:
    step: Reserve
    from_s: float
    until_s: float
    granted_s: float


class Desk:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        (self.link,) = cluster.links.values()
        self.rate = self.link.emitters * self.link.calibration.emitter_rate
        self.admitted: list[Admitted] = []
        self.windows: dict[str, Booked] = {}
        self.limits: dict[str, list[tuple[float, Limits]]] = {app: [(0, Limits())] for app in NODES}
        """Each application's limits, with the times at which they were set."""

    def limits_of(self, app: str) -> Limits:
        return self.limits[app][-1][1]

    def limit(self, app: str, limits: Limits | None) -> None:
        if (limits or Limits()) != self.limits_of(app):
            node = self.cluster.nodes[NODES[app]]
            apps = node.config.applications
            apps = apps | {app: replace(apps[app], limits=limits)}
            node.reload(replace(node.config, applications=apps))
            self.cluster.run(0.05)
            self.limits[app].append((self.cluster.now_s, limits or Limits()))

    def quote(self, app: str, terms: Terms, window: str = "") -> Quote:
        answer = self._process(app).ask(wire.GetQuote, peer=_peer(app), terms=terms, window=window)
        return getattr(answer, "quote", _NO_ANSWER)

    def place(self, step: Place) -> Quote:
        """A group's answer is its outcome, as only that tells whether it was refused."""
        cluster, process, at_s = self.cluster, self._process(step.app), self.cluster.now_s
        if step.is_group:
            group = process.group([_peer(step.app)], step.terms, window=step.window)
            cluster.run_until(lambda: group.result is not None, within_s=100)
            if legs := [leg for leg in group.legs if leg.chance]:
                self.admitted.append(Admitted(step, at_s, [*legs]))
            return group.result.quote if isinstance(group.result, Refused) else Quote(1.0)
        receiver = "nobody" if step.is_unwelcome else step.app
        order = process.order(_peer(step.app), step.terms, window=step.window, receiver=receiver)
        cluster.run_until(lambda: order.chance or order.is_over)
        if not order.chance:
            return order.declined if isinstance(order.declined, Quote) else _NO_ANSWER
        self.admitted.append(Admitted(step, at_s, [order]))
        return Quote(order.chance)

    def reserve(self, step: Reserve, from_s: float) -> tuple[Quote | None, float | None]:
        """The refusal, and the free start that it names."""
        secretary, until_s = self._secretary(step.app), from_s + step.for_s
        answers = secretary.reserve(step.id, step.pairs_per_s, step.qubits, from_s, until_s)
        self.cluster.run_until(lambda: answers)
        if not isinstance(answer := answers[0], wire.Windows):
            return _NO_ANSWER, None
        if not answer.refusal:
            now_s = self.cluster.now_s
            self.windows[step.id] = Booked(step, max(from_s, now_s), until_s, now_s)
        free_ms = answer.free_start_ms
        return answer.refusal, free_ms and (free_ms - secretary.wall_ms(0) + 0.5) / 1000

    def release(self, app: str, window: str = "") -> None:
        process = self._process(app)
        if booked := self.windows.get(window):
            self._secretary(app).cancel(f"{process.name}/{window}")
            booked.until_s = min(booked.until_s, self.cluster.now_s)
        elif not window:
            process.post(process.player.cancel_open)
        self.cluster.run(0.05)

    def _process(self, app: str) -> ApplicationProcess:
        return self.cluster.app(NODES[app], app)

    def _secretary(self, app: str) -> Secretary:
        return Secretary(self.cluster, self._process(app), _peer(app))


def _peer(app: str) -> str:
    return "b" if NODES[app] == "a" else "a"
