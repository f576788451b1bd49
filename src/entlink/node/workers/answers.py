"""Makes one answer of all the workers' answers to a request, as one process would have given it."""

from collections import Counter
from collections.abc import Sequence
from operator import attrgetter
from typing import TypeVar

from msgspec.structs import replace

from entlink.node.api.absences import is_unasked
from entlink.wire import client_messages as client
from entlink.wire.client_messages import Error, Links, Ok, Report, Status

Question = (
    client.Accept | client.Sync | client.Drain | client.GetLinks | client.Inspect | client.LookUp
    | client.Cancel | client.Revoke
)  # fmt: skip
Answer = Ok | Error | Links | Report | Status

T = TypeVar("T")
_by_peer = attrgetter("peer")


def joined(question: Question, answers: Sequence[Answer]) -> Answer:
    if isinstance(question, client.LookUp):
        return max(answers, key=_weight_of_status)
    if isinstance(question, client.Cancel):
        return _cancelled(answers)
    if errors := _only(Error, answers):
        return errors[0]
    if isinstance(question, client.GetLinks):
        lists = _only(Links, answers)
        links = sorted((link for each in lists for link in each.links), key=_by_peer)
        return Links(question.ref, links, sorted(peer for each in lists for peer in each.removed))
    if isinstance(question, client.Inspect):
        return _report(_only(Report, answers))
    behind = {peer for ok in _only(Ok, answers) for peer in ok.behind}
    return Ok(question.ref, tuple(sorted(behind)))


def is_decisive(question: Question, answer: Answer) -> bool:
    """Whether no other worker's answer can matter: a look-up has found the very order."""
    if not (isinstance(question, client.LookUp) and isinstance(answer, Status)):
        return False
    is_meant = answer.peer == question.peer if question.peer else answer.state == "running"
    return is_meant and _has_order(answer)


def _only(kind: type[T], answers: Sequence[Answer]) -> list[T]:
    return [answer for answer in answers if isinstance(answer, kind)]


def _has_order(status: Status) -> bool:
    return status.terms is not None and status.state != "unknown"


def _weight_of_status(answer: Answer) -> tuple[bool, ...]:
    """An order outweighs a refusal, which outweighs a doubt. An open order is the latest."""
    if not isinstance(answer, Status):  # The order is there, but is damaged.
        return True, True
    is_open = answer.state in ("running", "catching_up")
    return _has_order(answer), answer.refusal is not None, is_open


def _cancelled(answers: Sequence[Answer]) -> Answer:
    """A worker that has the order speaks for the node. Otherwise all must be sure to lack it."""
    oks = _only(Ok, answers)
    busy = [error for error in _only(Error, answers) if error.code == "busy"]
    decisive: list[Answer] = [error for error in busy if not is_unasked(error)]
    decisive += [ok for ok in oks if not ok.unknown]
    if decisive or busy or not oks:
        return (decisive or busy or answers)[0]
    return replace(oks[0], asked=tuple(sorted(peer for ok in oks for peer in ok.asked)))


def _report(reports: list[Report]) -> Report:
    counters, buckets = Counter[str](), Counter[str]()
    for report in reports:
        counters.update(report.counters)
        buckets.update(report.wait_ms_buckets)
    removed = (link for report in reports for link in report.removed_links)
    return replace(
        reports[0],
        draining=any(report.draining for report in reports),
        disk_trouble=next(filter(None, (report.disk_trouble for report in reports)), None),
        counters=dict(counters),
        links=sorted((link for report in reports for link in report.links), key=_by_peer),
        wait_ms_buckets=dict(buckets),
        wait_ms_sum=sum(report.wait_ms_sum for report in reports),
        removed_links=sorted(removed, key=_by_peer),
        workers=len(reports),
        store_troubles=dict(sorted(each for r in reports for each in r.store_troubles.items())),
    )
