"""How the store's answers about usage are written."""

import csv
import io
import json
from contextlib import closing

import pytest
from msgspec.structs import replace

from entlink.monitor.usage_report import UsageReport
from entlink.wire.queries import Coverage, GetUsage, Selection, UsageAnswer
from tests.support.recording import HOUR, HOUR_MS, Host, order, span

JANUARY_30 = HOUR + 15 * 24
HOURS = range(JANUARY_30, JANUARY_30 + 4 * 24)
FIRST_MS, END_MS = HOURS.start * HOUR_MS, HOURS.stop * HOUR_MS


@pytest.fixture
def store():
    with closing(Host(now_s=END_MS // 1000)) as host:
        yield host


def fill(store, flow="a/app", link="a:b", gap=None):
    """One order in each hour of four days."""
    orders = (order(hour, at_ms=hour * HOUR_MS, flow=flow) for hour in HOURS)
    times = [(FIRST_MS, gap[0]), (gap[1], END_MS)] if gap else [(FIRST_MS, END_MS)]
    store.send(*orders, link=link, spans=[span(*each, link=link, lost=True) for each in times])


def written(store, per, form="json", limit=1000, expected=(), **of):
    def pages(after=""):
        while after is not None:
            yield (page := store.ask(replace(question, after=after)))
            after = page.next

    report = UsageReport(question := GetUsage(Selection(**of), per, limit=limit), "recorder.0", {})
    links = report.links_in(pages(), [*expected], lambda _: True)
    getattr(report, f"write_{form}")(links, out := io.StringIO())
    out.seek(0)
    return json.load(out) if form == "json" else list(csv.DictReader(out))


def test_months_end_where_the_calendar_says(store):
    fill(store)
    rows = written(store, "month")["rows"]
    assert [(row["period"], row["fulfilled"]) for row in rows] == [("2027-01", 48), ("2027-02", 48)]


@pytest.mark.parametrize("form", ["json", "csv"])
@pytest.mark.parametrize("limit", [1, 7, len(HOURS)])
def test_the_size_of_pages_changes_nothing(store, form, limit):
    for link in "a:b", "a:d":
        fill(store, link=link)
    expected = "a:b", "a:c", "a:d", "a:e"
    whole = written(store, "hour", form, expected=expected)
    assert written(store, "hour", form, limit, expected) == whole
    if form == "json":
        assert [link["state"] for link in whole["links"]] == ["complete", "unavailable"] * 2
        assert len(whole["rows"]) == 2 * len(HOURS) and not whole["complete"]


def test_a_gap_marks_just_the_periods_that_it_touches(store):
    fill(store, gap=(FIRST_MS + 24 * HOUR_MS + 3_000_000, FIRST_MS + 26 * HOUR_MS))
    rows = written(store, "hour", "csv")
    assert [(row["period"], row["fulfilled"]) for row in rows if row["state"] != "complete"] == [
        ("2027-01-31T00:00:00Z", "1"),
        ("2027-01-31T01:00:00Z", "1"),
        ("2027-01-31T00:50:00Z/2027-01-31T02:00:00Z", ""),
    ]
    assert written(store, "total")["rows"][0]["state"] == "incomplete"
    assert written(store, "total", since=HOURS[48])["complete"]


def test_orders_that_a_wrong_clock_has_put_outside_the_period_are_named(store):
    fill(store)
    store.send(order(1, at_ms=1), order(2, at_ms=100_000 * 24 * HOUR_MS))
    (link,) = written(store, "day", since=HOURS[24], until=HOURS[48])["links"]
    assert link["misdated"] == ["1970-01-01", "2243-10-17"]


@pytest.mark.parametrize("name", ["-A1", "007", "1e5", "1-2", "TRUE", "Mar-1", "SEPT2"])
def test_a_name_stays_text_in_a_spreadsheet(store, name):
    fill(store, f"a/{name}")
    (row,) = written(store, "total", "csv")
    assert (row["node"], row["app"]) == ("a", f"'{name}")


def test_the_end_of_a_presumed_hour_is_not_given_as_the_time_of_a_restart():
    hour = Coverage("a:b", "presumed", 0, presumed=[(HOURS[0] * 3600, HOURS[1] * 3600)])
    report = UsageReport(GetUsage(Selection(since=HOURS[0]), "hour"), "recorder.0", {})
    list(report.links_in([UsageAnswer(links=[hour], rows=[])], [], lambda _: True))
    (note,) = report.notes({})
    assert "on a:b, so usage between 2027-01-30T00:00:00Z and 2027-01-30T01:00:00Z is" in note
