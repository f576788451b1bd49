"""Has a virtual application ask about windows, and records each request and its answer."""

from collections.abc import Callable
from typing import Any, Literal

from entlink.client import events
from entlink.lab.audit.records import Booked, WindowAsked
from entlink.lab.virtual.application import ApplicationProcess
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.station import WALL_CLOCK_NS
from entlink.model.time import MS, SECOND
from entlink.wire import client_messages as wire

_Verb = Literal["reserve", "look_up", "cancel"]
_REQUESTS: dict[_Verb, type[wire.Reserve | wire.GetWindows | wire.CancelWindow]] = {
    "reserve": wire.Reserve,
    "look_up": wire.GetWindows,
    "cancel": wire.CancelWindow,
}


class Secretary:
    """Each call returns a list, which gets the answer if one comes."""

    def __init__(self, cluster: Cluster, process: ApplicationProcess, peer: str) -> None:
        self._cluster, self._process, self._peer = cluster, process, peer
        lead = cluster.nodes[min(process.credential.node, peer)]
        self._wall_ns = WALL_CLOCK_NS + sum(lead.skews_ns)
        """The lead's wall clock at the true time 0, as this secretary first found it."""

    def wall_ms(self, at_s: float) -> int:
        return (self._wall_ns + self._cluster.start_ns + round(at_s * SECOND)) // MS

    def reserve(
        self, id: str, pairs_per_s: float, qubits: int, from_s: float, until_s: float
    ) -> list[events.Answer]:
        times = {"start_ms": self.wall_ms(from_s), "end_ms": self.wall_ms(until_s)}
        name = f"{self._process.name}/{id}"
        return self._ask("reserve", name, id=id, pairs_per_s=pairs_per_s, qubits=qubits, **times)

    def look_up(self, name: str) -> list[events.Answer]:
        return self._ask("look_up", name, window=name)

    def cancel(self, name: str) -> list[events.Answer]:
        return self._ask("cancel", name, window=name)

    def _ask(self, verb: _Verb, name: str, **fields: Any) -> list[events.Answer]:
        cluster, process, asked = self._cluster, self._process, self._cluster.loop.now
        who, answers = (process.credential.node, process.credential.app), list[events.Answer]()

        def record(*what: Any) -> None:
            about = cluster.loop.now, *who, asked, self._peer, name, verb
            cluster.history.append(WindowAsked(*about, *what))

        def hear(answer: events.Answer) -> None:
            answers.append(answer)
            if isinstance(answer, wire.Windows):
                self._record_answer(answer, record)

        def send() -> None:
            if not process.session.closed:
                process.player.ask(_REQUESTS[verb], hear, peer=self._peer, **fields)

        record("asked")
        process.post(send)
        return answers

    def _record_answer(self, answer: wire.Windows, record: Callable[..., None]) -> None:
        if answer.refusal:
            record("refused", None, answer.refusal.reason)
        elif not answer.windows:
            record("unknown")
        for each in answer.windows:
            times = (ms * MS - self._wall_ns for ms in (each.start_ms, each.end_ms))
            terms = Booked(each.pairs_per_s, each.qubits, *times)
            record("ended" if each.ended else "reserved", terms, each.ended)
