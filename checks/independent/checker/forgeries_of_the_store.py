"""Ways to forge what the record store answered."""

import itertools
from collections.abc import Iterator
from datetime import UTC, datetime

from .forger import Forger, forgery
from .history import MS, SECOND, Order
from .service import FLOOD_APP
from .store import RAW


def _reading(f: Forger) -> dict:
    return next(reading for reading in f.history.readings if "feed" in reading)


def _rows(f: Forger, state: str = "fulfilled") -> Iterator[tuple[dict, Order]]:
    """Those of calm stored orders, on links that name no gap."""
    rows = {row["order"]: row for row in _reading(f)["orders"]}
    whole = {link["link"] for link in _reading(f)["usage"]["links"] if not link["gaps"]}
    for order in f.orders(state=state):
        is_calm = f.history.is_calm(order, order.submit["t"], order.deadline)
        if is_calm and order.link in whole and order.answer == "acknowledged":
            yield rows[order.id], order


def _row(f: Forger, state: str = "fulfilled") -> dict:
    return next(_rows(f, state))[0]


def _sum(f: Forger, sums: list[dict]) -> dict:
    row = _row(f)
    return next(s for s in sums if all(s[key] == row[key] for key in ("link", "node", "app")))


def _refusals(f: Forger) -> dict:
    """Those of the flood, if they far outnumber its requests that have no answer on record."""
    asked = sum(order.client.app == FLOOD_APP for order in f.history.orders + f.history.forgotten)
    levels = (level for level in _reading(f)["levels"] if level["app"] == FLOOD_APP)
    return next(level["refused_by"] for level in levels if level["refused"] > 0.6 * asked)


@forgery("11.1")
def an_order_billed_twice(f: Forger):
    _reading(f)["orders"].append(_row(f) | {"opened": 1})


@forgery("11.1")
def two_orders_that_swap_their_outcomes(f: Forger):
    """No sum shows this."""
    failed, _ = next(_rows(f, "failed"))
    twin = next(r for r, _ in _rows(f) if all(r[k] == failed[k] for k in ("link", "node", "app")))
    failed["order"], twin["order"] = twin["order"], failed["order"]


@forgery("11.1")
def a_failure_billed_for_another_reason(f: Forger):
    _row(f, "failed")["reason"] = "link_noisy"


@forgery("11.1")
def a_refused_order_billed(f: Forger):
    f.forget_faults()
    refused = next(order for order in f.history.orders if order.answer == "refused")
    _reading(f)["orders"].append(_row(f) | {"order": refused.id, "outcome": "failed_or_refused"})


@forgery("11.2")
def pairs_billed_twice(f: Forger):
    _row(f)["pairs"] *= 2


@forgery("11.2")
def pairs_of_a_failed_order_that_nobody_got(f: Forger):
    _row(f, "failed").update(pairs=1000, qubit_s_booked=0)


@forgery("11.2")
def qubit_time_that_was_not_booked(f: Forger):
    _row(f)["qubit_s_booked"] += 0.01


@forgery("11.3")
def usage_presumed_without_a_restart(f: Forger):
    f.forget_faults()
    _reading(f)["usage"]["links"][0]["state"] = "presumed"
    _reading(f)["usage"]["complete"], _reading(f)["status"] = False, 3


@forgery("11.3")
def an_exit_status_that_belies_the_states(f: Forger):
    _reading(f)["status"] = 3 - _reading(f)["status"]


@forgery("11.4")
def an_order_left_out_of_a_complete_bill(f: Forger):
    _reading(f)["orders"].remove(_row(f))


@forgery("11.4")
def an_order_left_out_beside_a_gap(f: Forger):
    (row, order), reading = next(_rows(f)), _reading(f)
    reading["orders"].remove(row)
    times_s = ((reading["wall_ms"] + order.placing["t"] / MS) / 1000 + s for s in (2, 60))
    start, end = (datetime.fromtimestamp(time_s, UTC).isoformat() for time_s in times_s)
    gap = {"from": start, "to": end}
    next(link for link in reading["usage"]["links"] if link["link"] == order.link)["gaps"] = [gap]


@forgery("11.4")
def a_twin_that_lacks_an_order(f: Forger):
    twin = next(reading for reading in f.history.readings if "feed" not in reading)
    name = _row(f)["order"]
    twin["orders"][:] = [row for row in twin["orders"] if row["order"] != name]


@forgery("11.5")
def a_row_of_an_order_that_nobody_placed(f: Forger):
    _reading(f)["orders"].append(_row(f) | {"order": f"{_row(f)['order']}x", "opened": 1})


@forgery("11.6")
def a_row_with_other_terms(f: Forger):
    _row(f)["terms"]["min_fidelity"] += 0.001


@forgery("11.6")
def an_order_billed_to_another_receiver(f: Forger):
    _row(f)["receiver"] = "stranger"


@forgery("11.6")
def an_order_billed_in_another_hour(f: Forger):
    row = _row(f)
    row.update(hour=row["hour"] + 1, admitted_ms=row["admitted_ms"] + 3_600_000)


@forgery("11.6")
def a_wait_longer_than_the_client_saw(f: Forger):
    row, order = next((row, order) for row, order in _rows(f) if row["app"] != RAW)
    row["wait_ms"] = (order.outcome["t"] - order.submit["t"]) / MS + 1


@forgery("11.7")
def usage_with_one_order_too_many(f: Forger):
    _sum(f, _reading(f)["usage"]["rows"])["fulfilled"] += 1


@forgery("11.7")
def usage_billed_to_another_receiver(f: Forger):
    _sum(f, _reading(f)["usage"]["rows"])["receiver"] = "stranger"


@forgery("11.8")
def a_service_level_that_hides_failures(f: Forger):
    _row(f, "failed")
    for level in _reading(f)["levels"]:
        level["failed"] = 0


@forgery("11.8")
def a_service_level_with_failures_that_never_were(f: Forger):
    _sum(f, _reading(f)["levels"])["failed"] += 10_000


@forgery("11.9")
def refusals_counted_twice(f: Forger):
    counts = _refusals(f)
    counts.update({kind: 2 * count for kind, count in counts.items()})


@forgery("11.9")
def refusals_counted_under_another_cause(f: Forger):
    counts = _refusals(f)
    counts.update(dict.fromkeys(counts, 0) | {"overloaded:other": sum(counts.values())})


@forgery("11.10")
def a_feed_that_misses_a_change(f: Forger):
    name = _row(f)["order"]
    next(row for row in _reading(f)["feed"] if row["order"] == name)["outcome"] = "running"


@forgery("11.11")
def a_namesake_that_reads_another_links_row(f: Forger):
    row = _row(f)
    _reading(f)["own"][f"{row['node']}/{row['app']}"]["rows"].append(row | {"link": "y:z"})


@forgery("11.11")
def an_application_that_reads_its_neighbours_usage(f: Forger):
    row = _sum(f, _reading(f)["usage"]["rows"])
    next(r for who, r in _reading(f)["own"].items() if row["app"] not in who)["usage"].append(row)


@forgery("11.11")
def an_application_that_lacks_its_row(f: Forger):
    row = _row(f)
    _reading(f)["own"][f"{row['node']}/{row['app']}"]["rows"].remove(row)


@forgery("11.12")
def orders_that_wait_while_the_store_is_down(f: Forger):
    f.forget_faults()
    conductor = next(part for part in f.records.parts if part[0]["role"] == "conductor")
    outage = {"kind": "fault", "name": "outage", "action": "kill", "target": "database"}
    conductor.append(outage | {"t": 0, "links": [], "stops_all_stores": True})
    next(itertools.islice(f.orders(), 10, None))  # enough to tell
    for entry in (entry for part in f.records.parts for entry in part if entry["kind"] == "answer"):
        entry["t"] += SECOND // 2
