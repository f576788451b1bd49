"""Plays a case's windows. The audit judges the answers, and this what is left at the end."""

from collections.abc import Iterator

from entlink.lab.audit import records
from entlink.lab.virtual.application import ApplicationProcess
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.search.case import Case, CaseWindow
from entlink.lab.virtual.search.checks import PROBE_TERMS, Failure
from entlink.lab.virtual.search.records import clocks_jump
from entlink.lab.virtual.search.windows import ARRAY
from entlink.lab.virtual.windows import Secretary
from entlink.model.names import link_name
from entlink.model.windows import news_among
from entlink.wire import client_messages as wire
from entlink.wire import queries


class WindowChecks:
    def __init__(self, case: Case, cluster: Cluster) -> None:
        self._case, self._cluster = case, cluster
        self._secretaries: dict[CaseWindow, Secretary] = {}
        for each in case.windows:
            process = cluster.app(each.node, ARRAY)
            self._secretaries[each] = Secretary(cluster, process, each.peer)
            for at_s, verb in (each.at_s, "reserve"), *each.steps:
                cluster.at(at_s, self._step, each, process, verb)
            if clocks_jump(case):
                cluster.history.append(records.Fault(0, 0, "skew", each.node))

    def _step(self, window: CaseWindow, process: ApplicationProcess, verb: str) -> None:
        secretary, name = self._secretaries[window], f"{process.name}/{window.id}"
        if verb == "reserve":
            terms = window.pairs_per_s, window.qubits, window.from_s, window.until_s
            secretary.reserve(window.id, *terms)
        elif verb == "order":
            process.post(_order, process, window)
        else:
            (secretary.cancel if verb == "cancel" else secretary.look_up)(name)

    def failures(self) -> Iterator[Failure]:
        """Call once the faults are over. Both ends and the first store must have the same."""
        cluster = self._cluster
        for each in self._case.windows:
            self._step(each, cluster.app(each.node, ARRAY), "look_up")
        for link in sorted({link_name(each.node, each.peer) for each in self._case.windows}):
            a, b = link.split(":")
            lists = [cluster.operator(n).ask(wire.GetWindows, peer=p) for n, p in ((a, b), (b, a))]
            cluster.run(3)
            kept = cluster.recorders[0].ask(queries.ListWindows(queries.Selection(links=(link,))))
            assert isinstance(kept, queries.WindowsAnswer)
            here, there = ({*k.windows} if isinstance(k, wire.Windows) else None for k in lists)
            if here is None or here != there:
                yield Failure("windows_differ", f"{link}: {lists}")
            elif here != {*news_among((w for _, w in kept.rows), {})}:
                yield Failure("wrong_window_row", f"{link}: {kept.rows} and not {here}")


def _order(process: ApplicationProcess, window: CaseWindow) -> None:
    if not process.session.closed:
        process.player.place(window.peer, PROBE_TERMS, window=window.id)
