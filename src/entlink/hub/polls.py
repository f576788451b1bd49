"""Questions that every worker is asked, and the one answer that the client gets."""

from collections import Counter
from dataclasses import dataclass, field

from msgspec.structs import replace

from entlink.model.config import NodeConfig
from entlink.wire import client_messages as client

Answer = client.Ok | client.Error | client.Status | client.Links | client.Report


@dataclass(slots=True)
class Poll:
    workers: int
    first_suffices: bool
    """All will say the same, and whatever follows from the answer reaches them after the question.

    So `accept` is answered before any worker's first `incoming`. A worker that has just hung up
    ignores the question, so it must be one whose effect ends with the connection.
    """
    answers: dict[int, Answer] = field(default_factory=dict)

    @property
    def complete(self) -> bool:
        return len(self.answers) == self.workers

    def add(self, worker: int, answer: Answer, config: NodeConfig) -> Answer | None:
        """Returns the node's answer, once."""
        self.answers[worker] = answer
        if self.first_suffices:
            return answer if len(self.answers) == 1 else None
        return _merge(list(self.answers.values()), config) if self.complete else None


def _merge(answers: list[Answer], config: NodeConfig) -> Answer:
    places = {end.peer: place for place, end in enumerate(config.links)}

    def place(link: client.Neighbour | client.LinkReport) -> int:
        return places.get(link.peer, -1)

    if lists := [answer for answer in answers if isinstance(answer, client.Links)]:
        return replace(lists[0], links=sorted((k for a in lists for k in a.links), key=place))
    if reports := [answer for answer in answers if isinstance(answer, client.Report)]:
        counters = Counter[str]()
        for report in reports:
            counters.update(report.counters)
        return replace(
            reports[0],
            disk_trouble=next((r.disk_trouble for r in reports if r.disk_trouble), None),
            counters=dict(counters),
            links=sorted((link for report in reports for link in report.links), key=place),
        )
    return max(answers, key=_weight)


def _weight(answer: Answer) -> int:
    """About an order that no worker had: news of it, then doubt, outweigh never having heard."""
    match answer:
        case client.Status(state="unknown", refusal=None) | client.Error(code="invalid"):
            return 0
        case client.Ok():
            return 1
        case client.Status(state="catching_up") | client.Error():
            return 2
    return 3
