"""Compares what each application has had of a link with its limits."""

import math
from collections import Counter
from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

from entlink.lab.audit import records
from entlink.lab.virtual.search.checks import Failure
from entlink.lab.virtual.search.plots.desk import Admitted, Desk
from entlink.lab.virtual.search.plots.steps import NODES, Place
from entlink.model.orders import Limits, Terms
from entlink.model.time import SECOND

_LEEWAY, _BURST_S = 1.1, 1.5
"""Use may pass a share by this factor, and by one order, and run so far ahead of it."""
_LONG_HOLD_MS = 1000
_OVERHEAD_S = 0.03


class _Use(NamedTuple):
    from_s: float
    until_s: float
    time_s: float


def limits_passed(desk: Desk) -> Iterator[Failure]:
    """Call before the open orders are cancelled. A limit binds only what is admitted under it."""
    made = _made(desk)
    for app, history in desk.limits.items():
        for (since_s, limits), (until_s, _) in pairwise([*history, (math.inf, Limits())]):
            orders = [o for o in desk.admitted if o.step.app == app and since_s <= o.at_s < until_s]
            for order in orders:
                if any(_length_ms(leg.terms) > limits.max_duration_ms for leg in order.orders):
                    yield Failure("limit_passed: duration", f"{order.step} under {limits}")
            earlier = {id for id, each in desk.windows.items() if each.granted_s < since_s}
            orders = [order for order in orders if order.step.window not in earlier]
            if limits.max_share < 1:
                yield from _too_much_time(desk, orders, made, limits.max_share)
                yield from _too_many_qubits(desk, orders, limits.max_share)


def window_passes_limits(desk: Desk, id: str) -> Iterator[Failure]:
    """Call when the window has just been granted."""
    new = desk.windows[id]
    limits = desk.limits_of(new.step.app)
    own = [each for each in desk.windows.values() if each.step.app == new.step.app]
    if 1000 * (new.until_s - new.from_s) > limits.max_duration_ms + 100:
        yield Failure("limit_passed: duration", f"{new.step} under {limits}")
    for at_s in (max(each.from_s, new.from_s) for each in own if each.from_s < new.until_s - 0.01):
        rate = sum(w.step.pairs_per_s for w in own if w.from_s <= at_s < w.until_s - 0.01)
        if rate > limits.max_share * desk.rate * 1.001:
            yield Failure("limit_passed: windows", f"{new.step} under {limits}")


def is_far_within_limits(desk: Desk, step: Place) -> bool:
    """Whether the order, and all of its application's earlier use, would fit half of its share."""
    app, terms, now_s = step.app, step.terms, desk.cluster.now_s
    limits, made, history = desk.limits_of(app), _made(desk), desk.limits[app]
    share, owed_s, at_s = limits.max_share, 0.0, 0.0
    if _length_ms(terms) > limits.max_duration_ms:
        return False
    if share >= 1:
        return True
    windows = [each.step for each in desk.windows.values() if each.step.app == app]
    parts = (max(each.pairs_per_s / desk.rate, each.qubits / desk.link.qubits) for each in windows)
    if sum(parts) > share / 2:
        return False
    for order in (each for each in desk.admitted if each.step.app == app):
        if now_s < order.ends_s and not (_is_over(order) and order.step.terms.hold_ms < 100):
            return False
        if [each for since_s, each in history if since_s <= order.at_s][-1].max_share < 1:
            owed_s = max(owed_s - share / 2 * (order.at_s - at_s), 0)
            owed_s += 4 * _use(desk, order, made).time_s + _OVERHEAD_S * len(order.orders)
            at_s = order.at_s
    if owed_s > share / 2 * (now_s - at_s) or step.is_group:
        return False
    if terms.hold_ms > 100 and terms.pairs > share * desk.link.qubits / (1 + bool(windows)):
        return False
    pairs = terms.pairs * (terms.periods or 1)
    slower = 1 + math.log(terms.pairs) * terms.together  # Each qubit that waits stops emitting.
    return 4 * slower * _time_s(desk, terms, pairs) < share * terms.deadline_ms / 1000


def _too_much_time(
    desk: Desk, orders: list[Admitted], made: Counter[str], share: float
) -> Iterator[Failure]:
    """The orders that came after some time, and were due by another, had only the share of that."""
    uses = [_use(desk, order, made) for order in orders]
    for first in range(len(uses)):
        time_s = largest_s = 0.0
        for use in sorted(uses[first:], key=lambda use: use.until_s):
            time_s, span_s = time_s + use.time_s, use.until_s - uses[first].from_s
            largest_s = max(largest_s, min(use.time_s, 5))
            if time_s > _LEEWAY * share * (span_s + _BURST_S) + largest_s:
                detail = f"{time_s:.2f} s of {span_s:.2f} s from {orders[first].step}"
                yield Failure("limit_passed: time", f"{detail}, with a share of {share}")
                return


def _too_many_qubits(desk: Desk, orders: list[Admitted], share: float) -> Iterator[Failure]:
    holds = {
        leg.name: order.step.terms.hold_ns
        for order in orders
        for leg in order.orders
        if order.step.terms.hold_ms > _LONG_HOLD_MS
    }
    changes: list[tuple[int, int]] = []
    resets = [each.t for each in desk.cluster.history if isinstance(each, records.Fault)]
    for each in _deliveries(desk):
        if isinstance(each, records.Stored) and (hold_ns := holds.get(each.order)):
            until = min([each.t + hold_ns, *(at for at in resets if at > each.t)])
            changes += (each.t, len(each.seqs)), (until - SECOND // 100, -len(each.seqs))
    held = 0
    for at, change in sorted(changes):
        if (held := held + change) > math.ceil(share * desk.link.qubits):
            yield Failure("limit_passed: qubits", f"{held} at {at} ns, with a share of {share}")
            return


def _use(desk: Desk, order: Admitted, made: Counter[str]) -> _Use:
    """An open order counts with all that it was promised."""
    terms, pairs = order.step.terms, sum(made[leg.name] for leg in order.orders)
    if not _is_over(order):
        pairs = terms.pairs * (terms.periods or 1)
    return _Use(order.at_s, order.ends_s, _time_s(desk, terms, pairs))


def _time_s(desk: Desk, terms: Terms, pairs: int) -> float:
    """Pairs take their time to make. A brief hold takes its part of the qubits too."""
    held_ms = terms.hold_ms * (terms.hold_ms <= _LONG_HOLD_MS)
    return pairs * max(1 / desk.rate, held_ms / 1000 / desk.link.qubits)


def _is_over(order: Admitted) -> bool:
    return all(leg.is_over for leg in order.orders)


def _length_ms(terms: Terms) -> float:
    return max(terms.deadline_ms, terms.hold_ms)


def _made(desk: Desk) -> Counter[str]:
    made = Counter[str]()
    for each in _deliveries(desk):
        made[each.order] += len(each.seqs)
    return made


def _deliveries(desk: Desk) -> Iterator[records.Stored | records.Measured]:
    for each in desk.cluster.history:
        if isinstance(each, records.Stored | records.Measured) and each.node == NODES[each.app]:
            yield each
