"""Draws the faults around one order's end: a party is cut off, and then both nodes forget it.

Faults that are drawn one by one hardly ever line up like this. The one mix that no protocol can
survive is left out: see "When both ends lose their disks" in docs/limits.md.
"""

from collections.abc import Iterator
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from entlink.lab.audit import records
from entlink.lab.virtual.injector import ON_TIME, Moment
from entlink.lab.virtual.search.case import CaseOrder, Meddler, Meddling, Strike
from entlink.lab.virtual.search.strikes import PATIENCE_NS, log_uniform, some_of
from entlink.model.limits import VERDICT_GRACE_NS
from entlink.model.time import MS, SECOND, US
from entlink.runtime.faults import Fault

APP = "z"
"""The order's application. No other fault is aimed at it."""
_DISKS = {"rollback": 12, "wipe": 2, "corrupt": 1, "power_cut": 3}
_ABSENTEES = ("holder", "holder", "holder's node", "lost holder", "receiver", "nobody")
_OTHERS: tuple[Meddler, ...] = ("receiver", "operator", "far_operator")


class Amnesia(NamedTuple):
    meddling: tuple[Meddling, ...]
    strikes: tuple[Strike, ...]
    forgets_outcomes: bool
    """Whether the requesting application may be killed before it has saved one."""


def draw_amnesia(rng: Random, request: CaseOrder) -> Amnesia:
    absentee, cancelled = rng.choice(_ABSENTEES), rng.random() < 0.7
    holder, receiver = f"{request.node}/{APP}", f"{request.peer}/{APP}"
    is_lost = absentee == "lost holder"
    leaves_s = request.at_s + log_uniform(rng, 0.0005, 0.5)
    ends_s = leaves_s + log_uniform(rng, 0.0001, 0.3)
    forgets_s = ends_s + log_uniform(rng, 0.002, 0.3) + is_lost * VERDICT_GRACE_NS / SECOND
    away_s = forgets_s - leaves_s + log_uniform(rng, 0.001, 1)

    strikes = list(_forgetting(rng, request, ends_s, forgets_s))
    if absentee == "holder's node":  # just after its disk has the ending
        cut = Fault(ends_s, "cut", f"*>{request.node}", away_s)
        strikes.append(Strike(cut, _soon_after(rng, records.Cancelled)))
    elif absentee != "nobody":
        who = receiver if absentee == "receiver" else holder
        strikes += _absence(rng, who, leaves_s, away_s, is_seen=is_lost)
    for who in (holder, receiver):
        if rng.random() < 0.3 and not (is_lost and who == receiver):
            strikes.append(_at(forgets_s, "kill_app", who, log_uniform(rng, 0.001, 1)))

    meddling = [Meddling(ends_s - request.at_s, "cancel", rng.choice(_OTHERS))] * cancelled
    for _ in range(4):
        after_s = rng.uniform(ends_s, forgets_s) - request.at_s
        meddling.append(
            Meddling(after_s, "look_up", "receiver" if is_lost else rng.choice(_OTHERS))
        )
    rounded = tuple(replace(each, after_s=round(each.after_s, 5)) for each in meddling)
    return Amnesia(rounded, tuple(strikes), forgets_outcomes=not cancelled and rng.random() < 0.5)


def _forgetting(rng: Random, request: CaseOrder, ends_s: float, at_s: float) -> Iterator[Strike]:
    """Old disks are mostly from while the order ran."""
    moment = rng.choice((ON_TIME, _soon_after(rng, records.Outcome)))
    copied_s = rng.uniform(request.at_s, ends_s)
    for node in (request.node, request.peer):
        (action,) = rng.choices(list(_DISKS), list(_DISKS.values()))
        copied_s = rng.choice((copied_s, ends_s, rng.uniform(request.at_s - 0.01, at_s)))
        age_s = at_s - copied_s if action == "rollback" else 0
        strike = _at(at_s, action, node, log_uniform(rng, 0.001, 0.6), age_s)
        yield Strike(strike.fault, moment)
    if rng.random() < 0.25:  # once more, to a copy from before
        at_s += log_uniform(rng, 0.3, 3)
        for node in some_of(rng, (request.node, request.peer)):
            age_s = at_s - rng.uniform(request.at_s, ends_s)
            yield _at(at_s, "rollback", node, log_uniform(rng, 0.001, 0.6), age_s)


def _absence(rng: Random, who: str, at_s: float, for_s: float, *, is_seen: bool) -> list[Strike]:
    if rng.random() < 0.3:
        return [_at(at_s, "kill_app", who, for_s)]
    unseen_s = 0 if is_seen else rng.choice((0, for_s))
    return [_at(at_s, "pause_app", who, for_s), _at(at_s, "disconnect", who, unseen_s)]


def _soon_after(rng: Random, cue: type[records.HistoryRecord]) -> Moment:
    return Moment(cue, round(log_uniform(rng, 10 * US, 5 * MS)), None, PATIENCE_NS)


def _at(at_s: float, action: str, target: str, for_s: float, value: float = 0) -> Strike:
    return Strike(Fault(round(at_s, 5), action, target, round(for_s, 4), round(value, 5)), ON_TIME)
