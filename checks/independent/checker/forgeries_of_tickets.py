"""Ways to forge what became of tickets."""

from collections.abc import Iterator

from .forger import Forger, forgery
from .history import Order
from .tickets import IN_DOUBT, TICKET, unused

DOUBT = {"state": "unconfirmed", "reason": IN_DOUBT}


def _tickets(f: Forger) -> Iterator[Order]:
    for order in f.history.orders:
        is_fulfilled = order.outcome and order.outcome["state"] == "fulfilled"
        if TICKET.fullmatch(order.id) and is_fulfilled and order.client.finished:
            yield order


def _last_look_up(f: Forger) -> dict:
    return next(e for order in _tickets(f) for e in order.requester["lookup"] if e.get("final"))


def _unused(f: Forger) -> dict:
    return next(e for lookups in unused(f.history).values() for e in lookups if e.get("final"))


def _only_faults(f: Forger, *ends: dict) -> None:
    """The ends of an unused ticket's link stop together, and it is then in doubt."""
    entry = _unused(f)
    form = TICKET.fullmatch(entry["order"])
    f.forget_faults()
    conductor = next(part for part in f.records.parts if part[0]["role"] == "conductor")
    for node, more in zip((form["node"], form["peer"]), ends, strict=False):
        fault = {"kind": "fault", "t": entry["t"] - 1, "name": f"forged {node}", "links": []}
        conductor.append(fault | {"action": "kill", "target": node} | more)
    f.edit(entry, **DOUBT)


@forgery("3.32")
def a_second_set_for_one_ticket(f: Forger):
    block = next(block for order in _tickets(f) for block in order.receiver["pairs"])
    f.add(block, pairs=[pair | {"id": f"{pair['id'][:-12]}{'f' * 12}"} for pair in block["pairs"]])


@forgery("3.33")
def a_ticket_in_doubt_after_one_crash(f: Forger):
    _only_faults(f, {})


@forgery("3.33")
def a_ticket_in_doubt_after_a_crash_and_a_planned_stop(f: Forger):
    _only_faults(f, {}, {"planned": True})


def _notice(f: Forger, order: Order, times: int = 1, name: str = "") -> None:
    entry = order.receiver["incoming"][0]
    span = min(order.requester.got), max(order.requester.got)
    notice = {"kind": "notice", "peer": order.client.node, "orders": {name or order.id: span}}
    for _ in range(times):
        f.add(entry, **notice)


@forgery("3.33")
def a_notice_with_no_crash(f: Forger):
    _notice(f, next(_tickets(f)))
    f.forget_faults()


@forgery("3.36")
def a_notice_that_is_shown_twice(f: Forger):
    _notice(f, next(_tickets(f)), times=2)


@forgery("3.36")
def a_notice_of_another_applications_book(f: Forger):
    order = next(_tickets(f))
    _notice(f, order, name=order.id.replace(f"/{order.client.app}/", "/other/"))


@forgery("1.5")
def a_pair_that_only_another_tickets_notice_reports(f: Forger):
    order = next(order for order in _tickets(f) if not order.receiver.was_killed)
    _notice(f, order, name=f"{order.id}999")
    f.remove(order.receiver["pairs"])
    f.forget_faults()


@forgery("3.8")
def a_ticket_that_loses_its_history_with_no_crash(f: Forger):
    f.edit(next(_tickets(f)).outcome, state="failed", reason="history_lost")
    f.forget_faults()


@forgery("3.34")
def a_verdict_that_is_not_restored(f: Forger):
    f.edit(_last_look_up(f), **DOUBT)


@forgery("3.35")
def an_unused_ticket_that_has_failed(f: Forger):
    f.edit(_unused(f), state="failed", reason="deadline")


@forgery("3.35")
def an_unused_ticket_that_is_never_cleared(f: Forger):
    _only_faults(f, {}, {})


@forgery("11.6")
def a_restored_row_with_no_crash(f: Forger):
    name = next(order.id for order in _tickets(f) if order.placing.get("chance"))
    f.forget_faults()
    for row in (row for reading in f.history.readings for row in reading["orders"]):
        if row["order"] == name:
            row.update(doubted=True, chance=0.0)


@forgery("11.13")
def a_ticket_in_doubt_that_is_billed(f: Forger):
    f.edit(_last_look_up(f), **DOUBT)
    for reading in f.history.readings:
        for link in reading["usage"]["links"]:
            link["gaps"].append({"from": "2000-01-01T00:00:00Z", "to": "2200-01-01T00:00:00Z"})


@forgery("11.13")
def a_ticket_in_doubt_outside_any_gap(f: Forger):
    f.edit(entry := _last_look_up(f), **DOUBT)
    for reading in f.history.readings:
        reading["orders"][:] = [row for row in reading["orders"] if row["order"] != entry["order"]]
        for link in reading["usage"]["links"]:
            link["gaps"].clear()
