"""How usage is added up and written."""

import csv
import io
import json
from random import Random

import pytest
from msgspec.structs import replace

from entlink.link.usage import sheets
from entlink.monitor.usage import ALL_HOURS, LinkUsage
from entlink.monitor.usage_report import UsageReport
from entlink.wire.usage import DAY_S, EVER, ORDERS, Figures, UsagePage

JANUARY_30 = 19_752  # of 2024
DAYS = range(JANUARY_30, JANUARY_30 + 4)


def usage_of(flow="a/app", gaps=(), hours=ALL_HOURS):
    """One order in each hour of four days."""
    rng, gaps = Random(0), ((EVER, DAYS[0] * DAY_S), *gaps)
    page = UsagePage(True, DAYS.stop * DAY_S, gaps, [*DAYS], ())
    for day in DAYS:
        rows = {
            (24 * day + hour, flow, "bob", ORDERS): (1, Figures(1, pairs=rng.randrange(9)))
            for hour in range(24)
        }
        page.sheets.append(sheets.pack(day, rows))
    return LinkUsage("a:b", hours, "a", [page])


def written(usage, per, form="json"):
    getattr(UsageReport([usage], per, lambda *_: True), f"write_{form}")(out := io.StringIO())
    out.seek(0)
    return json.load(out) if form == "json" else list(csv.DictReader(out))


def test_months_end_where_the_calendar_says():
    rows = written(usage_of(), "month")["rows"]
    assert [(row["period"], row["fulfilled"]) for row in rows] == [("2024-01", 48), ("2024-02", 48)]


@pytest.mark.parametrize("per", ["day", "month", "total"])
def test_the_sheets_totals_give_the_same_as_their_hours(per):
    (page,) = (usage := usage_of()).pages
    page.sheets = [replace(sheet, rows=b"") for sheet in page.sheets]
    assert written(usage, per) == written(usage_of(), per)


def test_a_gap_marks_just_the_periods_that_it_touches():
    gaps = [(DAYS[1] * DAY_S + 3000, DAYS[1] * DAY_S + 7200)]
    rows = written(usage_of(gaps=gaps), "hour", "csv")
    assert [(row["period"], row["fulfilled"]) for row in rows if row["state"] != "complete"] == [
        ("2024-01-31T00:00:00Z", "1"),
        ("2024-01-31T01:00:00Z", "1"),
        ("2024-01-31T00:50:00Z/2024-01-31T02:00:00Z", ""),
    ]
    assert written(usage_of(gaps=gaps), "total")["rows"][0]["state"] == "incomplete"
    assert written(usage_of(gaps=gaps, hours=range(24 * DAYS[2], 1 << 20)), "total")["complete"]


def test_orders_that_a_wrong_clock_has_put_outside_the_period_are_named():
    usage = usage_of(hours=range(24 * DAYS[1], 24 * DAYS[2]))
    usage.pages[0].days += [0, 100_000]
    assert written(usage, "day")["links"][0]["misdated"] == ["1970-01-01", "2243-10-17"]


@pytest.mark.parametrize("name", ["-A1", "007", "1e5", "1-2", "TRUE", "Mar-1", "SEPT2"])
def test_a_name_stays_text_in_a_spreadsheet(name):
    (row,) = written(usage_of(f"market/{name}"), "total", "csv")
    assert (row["node"], row["app"]) == ("market", f"'{name}")
