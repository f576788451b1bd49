"""The dashboard's page, in a real browser."""

import json
import os
import random
import re
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta
from functools import partial

import pytest
from msgspec import to_builtins
from msgspec.structs import replace

from entlink import Refused
from entlink.lab.scenario.blocks import metro
from entlink.lab.virtual.cluster import Cluster
from entlink.monitor.activity import Window, between, mean_rates, sample
from entlink.monitor.routes import Routes
from tests.support.commands import command
from tests.support.monitor import PATIENCE_S, eventually, running_dashboard
from tests.support.snapshots import snapshot_of
from tests.support.virtual import ONE_PAIR, link, run_to_end

playwright = pytest.importorskip("playwright.sync_api")
expect = playwright.expect
expect.set_options(timeout=PATIENCE_S * 1000)

CHROMIUM = next(
    filter(None, map(shutil.which, ("chromium", "chromium-browser", "google-chrome"))), None
)
QUIET = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-sync"]

pytestmark = pytest.mark.skipif(CHROMIUM is None, reason="no Chromium on PATH")


@pytest.fixture
def page(dashboard):
    """It must raise no error, break no security policy, and fetch nothing from elsewhere."""
    complaints, urls = [], []
    with playwright.sync_playwright() as driver:
        browser = driver.chromium.launch(executable_path=CHROMIUM, args=QUIET)
        page = browser.new_page(viewport={"width": 1600, "height": 1000})
        page.allowed = []  # statuses of requests that are meant to fail
        page.on("pageerror", complaints.append)
        page.on("console", complaints.append)
        page.on("request", lambda request: urls.append(request.url))
        yield page
        browser.close()
    assert [
        c for c in complaints if not any(f"status of {s}" in str(c) for s in page.allowed)
    ] == []
    assert urls and all(url.startswith(dashboard.url) for url in urls)


def sign_in(page, dashboard):
    page.goto(f"{dashboard.url}#token={dashboard.token}")


def click_on(page, name):
    box = page.locator(f'#map [data-name="{name}"]').evaluate("e => e.getBoundingClientRect()")
    page.mouse.click(box["x"] + box["width"] / 2, box["y"] + box["height"] / 2)


def test_the_page_shows_traffic_a_links_queue_and_a_dead_node(cluster, alice, dashboard, page):
    sign_in(page, dashboard)
    expect(page.locator("#health")).to_have_text("All links serving")
    expect(page.locator("#map circle")).to_have_count(3)

    terms = {"min_fidelity": 0.5, "deadline_ms": 600_000}
    kept = alice.create_keep("b", "bob", pairs=4, together=True, hold_ms=60_000, **terms)
    assert sum(map(len, kept)) == 4
    stream = alice.create_measure("b", "bob", pairs=100_000, **terms)
    click_on(page, "a:b")
    expect(page.locator("#focus .order code")).to_have_text(stream.name)
    expect(page.locator("#focus .qubits i")).to_have_count(40)
    expect(page.locator("#focus .qubits i.held")).to_have_count(8)
    expect(page.locator("#goodput path")).to_have_count(2)

    cluster.supervisor.kill("c")
    expect(page.locator("#map circle.down")).to_have_attribute("data-name", "c")
    expect(page.locator("#health")).to_have_text("Degraded")
    page.get_by_role("button", name="down").click()
    expect(page.locator("#ranking td a")).to_have_text(["b:c"])
    page.get_by_label("Find a node or link").fill("c:b")
    page.keyboard.press("Enter")
    expect(page.locator("#focus .why")).to_have_text("c does not answer")
    expect(page.locator("#ranking td")).to_have_text(["b:c", "down", *["unknown"] * 3])
    expect(page.locator("#focus dl:first-of-type dd")).to_have_text(["unknown"] * 4)
    expect(page.locator("#figures")).to_contain_text("≥")
    expect(page.locator("#setbacks h2 small")).to_contain_text("1 silent node may have more")

    cluster.supervisor.start("c")
    expect(page.locator("#health")).to_have_text("All links serving · 1 restart in the last 5 min")
    expect(page.locator("#events .pill.restarted")).to_have_count(1)


def test_a_refusal_is_shown_with_its_cause(alice, dashboard, page):
    with pytest.raises(Refused):
        alice.create_measure("b", "bob", pairs=13_000_000, min_fidelity=0.5, deadline_ms=7_200_000)
    page.goto(dashboard.url)
    page.get_by_label("Paste the token").fill(dashboard.token)
    page.keyboard.press("Enter")
    why = page.locator("#setbacks .why")
    expect(why).to_have_text("refused: over_share/reserve")
    assert why.get_attribute("title").endswith("kept for newcomers")


def test_an_operator_signs_in_and_finds_out_who_was_refused(alice, dashboard, page):
    with pytest.raises(Refused) as refused:
        alice.create_keep("b", "bob", pairs=21, together=True, min_fidelity=0.5, deadline_ms=9000)
    page.goto(dashboard.url)
    page.get_by_label("Paste the token").fill(dashboard.token)
    page.keyboard.press("Enter")
    expect(page.locator("#setbacks td code")).to_have_text(["a/alice", refused.value.order])
    expect(page.locator("#setbacks .why")).to_have_text("refused: too_few_qubits")
    page.get_by_label("Filter by application").fill("Too few")
    expect(page.locator("#setbacks h2")).to_contain_text("for Too few")
    expect(page.locator("#setbacks td small")).to_have_text("→ bob")
    page.get_by_label("Filter by application").fill("carol")
    expect(page.locator("#setbacks .scroll")).to_have_text("None")
    page.get_by_label("Find a node or link").fill("<i>z")
    page.keyboard.press("Enter")
    expect(page.get_by_role("alert")).to_have_text("No node or link is called “<i>z”")


def test_the_ranking_holds_still_under_the_pointer_and_shows_whole_names(dashboard, page):
    long = f"a:{'b' * 64}"
    answer = dashboard.json("api/network")
    answer["overview"]["links"][0]["name"] = long
    answer["overview"]["nodes"].append({"name": long[2:], "state": "idle"})
    page.route("**/api/network", lambda route: route.fulfill(json=answer))

    def publish(ours, theirs):
        answer["rates"] = {long: {"fulfilled": ours}, "b:c": {"fulfilled": theirs}}
        answer["time_s"] += 1

    publish(2, 1)
    sign_in(page, dashboard)
    names, rates = page.locator("#ranking td a"), page.locator("#ranking td:nth-child(3)")
    expect(names).to_have_text([long, "b:c"])
    assert names.first.evaluate("e => e.scrollWidth <= e.clientWidth")
    names.first.hover()
    publish(3, 9)
    expect(rates).to_have_text(["3", "9"])
    names.first.evaluate("e => getSelection().selectAllChildren(e)")
    page.mouse.move(0, 0)
    publish(3, 8)
    expect(rates).to_have_text(["3", "8"])
    assert page.evaluate("getSelection().toString().trim()") == long
    page.evaluate("getSelection().empty()")
    publish(3, 7)
    expect(names).to_have_text(["b:c", long])


def test_a_metro_stays_readable_and_text_stays_text(dashboard, page):
    markup = "<b id=smuggled>disk full</b>"
    links = metro(random.Random(1), 400, multiplexed=True)
    names = sorted({end for link in links for end in (link.a, link.b)})
    answer = dashboard.json("api/network")
    answer["overview"]["nodes"] = [{"name": name, "state": "idle"} for name in names]
    answer["overview"]["nodes"][7] |= {"state": "disk_trouble", "why": markup}
    answer["overview"]["links"] = [{"name": link.name, "state": "idle"} for link in links]
    page.route("**/api/network", lambda route: route.fulfill(json=answer))
    sign_in(page, dashboard)
    expect(page.locator("#map line")).to_have_count(1200)

    def boxes(selector):
        return page.locator(selector).evaluate_all("es => es.map(e => e.getBoundingClientRect())")

    def overlaps(found):
        return sum(
            a["left"] < b["right"]
            and b["left"] < a["right"]
            and a["top"] < b["bottom"]
            and b["top"] < a["bottom"]
            for i, a in enumerate(found)
            for b in found[:i]
        )

    assert overlaps(boxes("#map text")) == 0 and overlaps(boxes("#map circle")) < 10
    expect(page.locator("#map text.disk_trouble")).to_have_text(names[7])
    click_on(page, names[7])
    expect(page.locator("#focus .why")).to_have_text(markup)
    assert page.locator("#smuggled").count() == 0

    labels = page.locator("#map text").count()
    page.mouse.move(600, 400)
    page.mouse.wheel(0, -300)
    expect(page.get_by_role("button", name="Show all")).to_be_visible()
    assert page.locator("#map text").count() > labels


def test_a_country_that_is_down_draws_few_links_but_all_of_the_chosen_node(dashboard, page):
    links = metro(random.Random(1), 3000, multiplexed=True)
    names = sorted({end for link in links for end in (link.a, link.b)})
    answer = dashboard.json("api/network")
    answer["overview"]["nodes"] = [{"name": name, "state": "down"} for name in names]
    answer["overview"]["links"] = [{"name": link.name, "state": "down"} for link in links]
    page.route("**/api/network", lambda route: route.fulfill(json=answer))
    sign_in(page, dashboard)
    page.evaluate(f"location.hash = '{(node := names[0])}'")
    own = [link for link in links if node in (link.a, link.b)]
    expect(page.locator(f'#map line[data-name*="{node}"]')).to_have_count(len(own))
    expect(page.locator("#map line")).to_have_count(1500)
    expect(page.locator("#map circle")).to_have_count(3000)


def test_hundreds_of_running_nodes_are_drawn_with_their_faults(dashboard, page):
    """The nodes run on virtual time, and the dashboard's own code answers from their reports."""
    cluster = Cluster(links := metro(random.Random(1), 200, multiplexed=True))
    cluster.inject("cut", cut := links[0].name, for_s=600)
    cluster.app(links[0].a).order(links[0].b, ONE_PAIR)
    cluster.run(2)
    routes = Routes(partial(snapshot_of, cluster), lambda _: None)
    answer = json.loads(routes.get("/api/network", trusted=True).body)
    page.route("**/api/network", lambda route: route.fulfill(json=answer))
    sign_in(page, dashboard)
    expect(page.locator("#map circle")).to_have_count(200)
    expect(page.locator("#map line")).to_have_count(600)
    expect(page.locator("#health")).to_have_text("Degraded")
    page.get_by_role("button", name="down").click()
    expect(page.locator("#ranking td a")).to_have_text([cut])


def test_a_standing_order_is_shown_by_its_periods_and_no_failure_as_100_percent(
    alice, dashboard, page
):
    alice.create_standing("b", "bob", pairs=4, min_fidelity=0.5, period_ms=500, periods=900)
    sign_in(page, dashboard)
    expect(page.locator("#map circle")).to_have_count(3)
    click_on(page, "a:b")
    expect(page.locator("#focus .order")).to_contain_text("of 900 periods served")
    expect(page.locator("#focus .keys")).to_have_text("heldnot held")
    shown = page.evaluate(
        """async () => {
          const trends = new (await import("./trends.js")).Trends();
          const sample = { time_s: 1, known: true, pairs: 0, refused: {}, failed: { deadline: 2 } };
          sample.broken = 0;
          return Array.from({ length: 50 }, (_, n) => {
            trends.show([{ ...sample, fulfilled: (n + 1) / 1.0037 }]);
            return document.getElementById("figures").textContent;
          });
        }"""
    )
    assert all("Promises kept100" in text for text in shown)


def made_up(dashboard, page, links):
    """Serves the page an idle network of these links, and returns the answer for changing."""
    answer = dashboard.json("api/network")
    nodes = sorted({end for name in links for end in name.split(":")})
    answer["overview"]["nodes"] = [{"name": n, "state": "idle", "host": f"<i>{n}"} for n in nodes]
    answer["overview"]["links"] = [{"name": name, "state": "idle", "silent": []} for name in links]
    page.route("**/api/network", lambda route: route.fulfill(json=answer))
    page.route("**/api/links/*", lambda route: route.fulfill(json={}))
    return answer


def test_a_station_s_death_and_its_restart_are_in_the_heading_and_on_the_map(
    cluster, dashboard, page
):
    sign_in(page, dashboard)
    expect(page.locator("#health")).to_have_text("All links serving")
    cluster.supervisor.kill("a:b")
    expect(page.locator("#health")).to_have_text("Degraded")
    expect(page.locator('#map line.down[data-name="a:b"]')).to_have_count(1)
    cluster.supervisor.start("a:b")
    expect(page.locator("#health")).to_contain_text("All links serving · a station's restart on")
    expect(page.locator('#map line.restarted[data-name="a:b"]')).to_have_count(1)


def test_the_link_with_the_most_pairs_leads_and_near_equals_keep_their_places(dashboard, page):
    answer = made_up(dashboard, page, ["a:b", "b:c", "c:d"])
    for step, (one, other) in enumerate([(2.1, 2), (2, 2.2)], start=1):
        small = {"a:b": {"fulfilled": 1, "pairs": one}, "b:c": {"fulfilled": 1, "pairs": other}}
        answer |= {"rates": small | {"c:d": {"pairs": 200}}, "time_s": step}
        if step == 1:
            sign_in(page, dashboard)
        expect(page.locator("#ranking td:last-child")).to_have_text(["200", str(one), str(other)])
        expect(page.locator("#ranking td a")).to_have_text(["c:d", "a:b", "b:c"])
    widths = page.locator("#map line").evaluate_all(
        "es => es.map(e => e.getAttribute('stroke-width'))"
    )
    assert max(widths, key=float) == page.locator('[data-name="c:d"]').get_attribute("stroke-width")
    assert len(set(widths)) == 3


@pytest.mark.parametrize("typed", ["n0006:", "N0006:n00"])
def test_the_start_of_a_name_finds_the_links_that_begin_so(dashboard, page, typed):
    made_up(dashboard, page, ["n0001:n0006", "n0006:n0007", "n0006:n0012"])
    sign_in(page, dashboard)
    expect(page.locator("#map line")).to_have_count(3)
    page.get_by_label("Find a node or link").fill(typed)
    page.keyboard.press("Enter")
    expect(page.locator("#missing a")).to_have_text(["n0006:n0007", "n0006:n0012"])
    page.locator("#missing a").last.click()
    expect(page.locator("#focus h2")).to_have_text("n0006:n0012")


def test_a_small_screen_shows_a_link_s_orders_and_held_qubits(alice, dashboard, page):
    page.set_viewport_size({"width": 1280, "height": 800})
    terms = {"min_fidelity": 0.5, "deadline_ms": 600_000}
    kept = alice.create_keep("b", "bob", pairs=4, together=True, hold_ms=60_000, **terms)
    assert sum(map(len, kept)) == 4
    alice.create_measure("b", "bob", pairs=100_000, **terms)
    sign_in(page, dashboard)
    expect(page.locator("#map circle")).to_have_count(3)
    click_on(page, "a:b")
    expect(page.locator("#focus .order")).to_be_in_viewport(ratio=0.99)
    expect(page.locator("#focus .count")).to_have_text(["4 held"] * 2)
    expect(page.locator("#focus .count").last).to_be_in_viewport(ratio=0.99)


def test_a_link_s_name_breaks_only_at_its_colon(dashboard, page):
    made_up(dashboard, page, ["n000000006:n000000007"])
    sign_in(page, dashboard)
    lines_of_each_part = """e => [...e.childNodes].filter(n => n.length).map(part => {
      const range = new Range();
      range.selectNode(part);
      return range.getClientRects().length;
    })"""
    assert page.locator("#ranking td a").evaluate(lines_of_each_part) == [1, 1]


def test_hosts_and_links_that_are_exposed_or_wait_are_shown(dashboard, page):
    assert {node["host"] for node in dashboard.json("api/network")["overview"]["nodes"]} == {
        "127.0.0.1"
    }
    overview = made_up(dashboard, page, ["a:b", "b:c", "c:d"])["overview"]
    overview["exposed"] = ["b:c"]
    overview["links"][2] |= {"state": "down", "awaits_operator": True}
    sign_in(page, dashboard)
    page.get_by_role("button", name="waiting").click()
    expect(page.locator("#ranking td a")).to_have_text(["c:d"])
    page.get_by_role("button", name="exposed").click()
    expect(page.locator("#ranking td a")).to_have_text(["b:c"])
    page.locator("#ranking td a").click()
    expect(page.locator("#focus .warning")).to_contain_text("Both ends are on one host")
    click_on(page, "b")
    expect(page.locator("#focus")).to_contain_text("On <i>b")


def test_a_drained_link_and_a_restart_are_shown_as_planned_work(cluster, dashboard, page):
    sign_in(page, dashboard)
    with ThreadPoolExecutor(1) as thread:  # This thread's event loop is the browser's.
        assert not any(thread.map(partial(command, cluster.layout, "drain"), ("a:b", "c")))
    expect(page.locator("#map line.drained")).to_have_attribute("data-name", "a:b")
    expect(page.locator("#map circle.draining")).to_have_attribute("data-name", "c")
    os.kill(cluster.supervisor.pids()["c"], signal.SIGTERM)
    expect(page.locator("#events .pill.planned_restart")).to_have_count(1)
    expect(page.locator("#health")).to_have_text("Planned work; all else serving")
    page.get_by_role("button", name="drained").click()
    expect(page.locator("#ranking td a")).to_have_text(["a:b"])


def test_hosts_moves_and_workers_are_listed_and_a_host_singles_out_its_links(dashboard, page):
    overview = made_up(dashboard, page, ["a:b", "b:c", "c:d"])["overview"]
    counts = {"nodes": 1, "silent": 0, "stations": 1, "exposed": 0}
    overview["hosts"] = [{"name": f"<i>{name}", **counts} for name in "abcd"]
    overview["moves"] = [{"part": "b", "host": "<i>b", "moves": 1, "taken_from": "h9"}]
    overview["nodes"][1]["workers"] = 4
    sign_in(page, dashboard)
    expect(page.locator("#hosts p")).to_have_text(
        ["Workers4 at b", "Movedb to <i>b", re.compile("^Recordersrecorder.0 on 127.0.0.1 up")]
    )
    page.get_by_role("button", name="<i>d").click()
    expect(page.locator("#ranking td a")).to_have_text(["c:d"])
    page.locator("#hosts a").first.click()
    expect(page.locator("#focus")).to_contain_text("taken over from h9")
    expect(page.locator("#focus")).to_contain_text("Workers4")


def test_a_tooltip_and_a_selected_row_follow_the_state(dashboard, page):
    answer = made_up(dashboard, page, ["a:b"])
    sign_in(page, dashboard)
    page.locator("#ranking tbody tr").evaluate("e => getSelection().selectAllChildren(e)")
    page.locator('#map [data-name="a"]').hover()
    expect(page.locator("#tip .pill")).to_have_text("idle")
    for views in "nodes", "links":
        answer["overview"][views][0]["state"] = "overloaded"
    answer["time_s"] += 1
    expect(page.locator("#tip .pill")).to_have_text("overloaded")
    expect(page.locator("#ranking .pill.overloaded")).to_have_text("overloaded")


def test_a_burst_of_failures_stays_in_the_heading_and_marks_its_link(dashboard, page):
    answer = made_up(dashboard, page, ["a:b", "b:c"])
    refused = {"draining": 1, "not_accepting": 1, "over_receiver_limit": 1}
    sample = {"known": True, "fulfilled": 9, "pairs": 9, "refused": refused, "failed": {}}
    sample["broken"] = 0
    answer |= {"history": [sample | {"time_s": n} for n in range(30)], "interval_s": 1}
    answer["history"][20] |= {"failed": {"deadline": 30}, "broken": 30}
    answer["rates"] = {"a:b": {"fulfilled": 9, "pairs": 9}, "b:c": {"broken": 1}}
    sign_in(page, dashboard)
    expect(page.locator("#figures")).to_contain_text("Promises kept90% in 30 s")
    expect(page.locator("#health.overloaded")).to_contain_text("orders failing on 1 link")
    expect(page.locator("#ranking .pill")).to_have_text(["failing", "idle"])
    colours = page.locator("#refusals .key").evaluate_all("es => es.map(e => e.style.cssText)")
    assert len(set(colours)) == 3


def test_a_link_s_panel_has_the_state_of_its_own_latest_poll(cluster, dashboard, page):
    made_up(dashboard, page, ["b:c"])
    page.unroute("**/api/links/*")
    sign_in(page, dashboard)
    page.locator("#ranking td a").click()
    cluster.supervisor.kill("c")
    expect(page.locator("#focus .pill")).to_have_text("down")


def test_a_dashboard_that_falls_silent_does_not_stay_green(dashboard, page):
    page.clock.install()
    sign_in(page, dashboard)
    expect(page.locator("#health")).to_have_text("All links serving")
    unanswered = []
    page.route("**/api/network", lambda route: unanswered.append(route))
    while not unanswered:
        page.wait_for_timeout(50)
    page.clock.fast_forward(2100)
    assert page.locator("#health").text_content() == "The dashboard does not answer"
    unanswered[0].continue_()


def test_the_heading_has_unrest_and_etcd_and_the_legend_has_other_releases(dashboard, page):
    answer = made_up(dashboard, page, ["a:b"])
    answer["overview"]["takeover"] = {"version": 1, "hosts": [], "trouble": "etcd is down"}
    answer["overview"]["links"][0]["state"] = "other_release"
    sign_in(page, dashboard)
    expect(page.locator("#health.overloaded")).to_contain_text("no host can be taken over")
    expect(page.locator("#legend .other_release")).to_be_visible()
    answer |= {"unrest": {"restarted": {"a": 2, "b": 1}, "stalled": {"a": 2, "b": 1}}, "time_s": 1}
    expect(page.locator("#health")).to_contain_text("stalls of 1 node · 3 restarts")


def test_orders_that_were_never_admitted_break_no_promise(dashboard, page):
    cluster, window = Cluster([link()]), Window()
    run_to_end(cluster, cluster.app("a").order("b", ONE_PAIR))
    cluster.inject("pause", "a", 2)
    for _ in range(9):
        cluster.app("a").order("b", replace(ONE_PAIR, deadline_ms=300))
    cluster.run(5)
    report = cluster.inspect("a")
    window.add(between(replace(report, run=0), report))
    answer = made_up(dashboard, page, ["a:b"])
    answer |= {"history": [to_builtins(sample(1, [window.latest]))], "interval_s": 30}
    answer["rates"] = mean_rates([window])
    assert answer["rates"]["a:b"]["failed:deadline"]
    sign_in(page, dashboard)
    expect(page.locator("#figures")).to_contain_text("Promises kept")
    assert "Promises kept100%" in page.locator("#figures").text_content()
    assert page.locator("#health").text_content() == "All links serving"


def test_planned_work_that_leaves_no_link_serving_is_a_warning(dashboard, page):
    overview = made_up(dashboard, page, ["a:b", "b:c"])["overview"]
    overview["health"], overview["links"][0]["state"] = "maintenance", "stopped"
    sign_in(page, dashboard)
    expect(page.locator("#health.drained")).to_have_text("Planned work; all else serving")
    overview["links"][1]["state"] = "drained"
    expect(page.locator("#health.overloaded")).to_have_text("Planned work; no link serving")


def test_nodes_that_have_yet_to_time_out_are_not_said_to_serve(cluster, dashboard, page):
    sign_in(page, dashboard)
    expect(page.locator("#health")).to_have_text("All links serving")
    with running_dashboard(cluster.layout, "--interval", "0.2", "--timeout", "600") as patient:
        for node in "abc":
            cluster.supervisor.kill(node)
        eventually(lambda: len(patient.json("api/network")["overdue"]) == 3)
        answer = patient.json("api/network")
    page.route("**/api/network", lambda route: route.fulfill(json=answer))
    expect(page.locator("#health.overloaded")).to_contain_text("Waiting for 3 nodes to answer")


def test_back_leaves_a_link_that_was_opened_by_its_reversed_name(dashboard, page):
    sign_in(page, dashboard)
    expect(page.locator("#map circle")).to_have_count(3)
    for name, title in ("c", "c"), ("b:a", "a:b"):
        page.evaluate("name => location.hash = name", name)
        expect(page.locator("#focus h2")).to_have_text(title)
    page.go_back()
    expect(page.locator("#focus h2")).to_have_text("c")


def test_no_figure_stays_above_the_sign_in_form(dashboard, page):
    sign_in(page, dashboard)
    expect(page.locator("#figures")).to_contain_text("Fulfilled")
    page.evaluate("location.hash = 'token='")
    expect(page.locator("#sign-in")).to_be_visible()
    assert page.locator("header").inner_text().split() == ["entlink", "Not", "signed", "in"]


def test_find_brings_its_panel_into_sight_on_a_phone(dashboard, page):
    page.set_viewport_size({"width": 390, "height": 700})
    sign_in(page, dashboard)
    expect(page.locator("#map circle")).to_have_count(3)
    page.get_by_label("Find a node or link").fill("a:b")
    page.keyboard.press("Enter")
    expect(page.locator("#focus h2")).to_be_in_viewport(ratio=0.99)


def test_typing_an_application_s_name_shows_its_service(cluster, alice, dashboard, page):
    terms = {"min_fidelity": 0.5, "deadline_ms": 600_000}
    assert sum(map(len, alice.create_keep("b", "bob", pairs=2, **terms))) == 2
    for _ in range(3):
        with pytest.raises(Refused):
            alice.create_keep("b", "bob", pairs=21, together=True, **terms)
    recorded = partial(dashboard.json, "api/levels/day/alice")
    eventually(
        lambda: (total := recorded()["total"]) and total["fulfilled"] and total["refused"] == 3
    )
    sign_in(page, dashboard)
    subject, periods = page.get_by_label("Service levels of"), set()
    subject.fill("alice")
    for span in "hour", "day", "week":
        page.get_by_label("Period").select_option(span)
        expect(page.locator("#levels dd")).to_contain_text(["4", "375%", "125%", "00%"])
        periods.add(page.locator("#levels h2 small").text_content())
    assert len(periods) == 3
    expect(page.locator("#levels .pill")).to_have_text("3 refused: too few qubits")
    expect(page.locator("#levels td")).to_contain_text(["a/alice", "a:b", "4", "3", "1", "0"])
    expect(page.locator("#levels td").first).to_be_in_viewport()
    subject.fill("<i>x")
    expect(page.locator("#levels .scroll")).to_contain_text("no application or link “<i>x”")
    subject.fill("bob")
    expect(page.locator("#levels h2 small")).to_contain_text("of orders to bob")
    cluster.supervisor.kill("recorder.0")
    expect(page.locator("#health.overloaded")).to_have_text("All links serving · recorder.0: down")
    expect(page.locator("#hosts .warning")).to_contain_text("recorder.0 at")
    subject.fill("b:a")
    expect(page.locator("#levels dd").first).to_have_text("4")
    expect(page.locator("#events")).to_contain_text("recorder.0")
    cluster.supervisor.kill("recorder.1")
    notice = "Could not ask the record store"
    page.allowed.append("502")
    expect(page.locator("#levels .scroll")).to_contain_text(notice)


def test_a_link_shows_its_coming_days(cluster, alice, dashboard, page):
    noon = (datetime.now() + timedelta(days=2)).replace(hour=12, minute=0, second=0).astimezone()
    for id, hours in ("one", 6), ("two", 24), ("gone", 1):
        end = noon + timedelta(hours=hours)
        alice.reserve("b", pairs_per_s=1, qubits=2, start=noon, end=end, id=id)
    alice.cancel_window("gone")
    sign_in(page, dashboard)
    click_on(page, "a:b")
    expect(page.locator("#focus")).to_contain_text("Coming days: 2 windows")
    days = page.locator("#focus .day")
    assert [day.locator("i").count() for day in days.all()] == [0, 0, 2, 1, 0, 0, 0]
    one, two = (
        days.nth(2).locator(f'i[title^="a/alice/{id}"]').bounding_box() for id in ("one", "two")
    )
    whole = days.nth(2).bounding_box()
    assert (one["x"] - whole["x"]) / whole["width"] == pytest.approx(0.5, abs=0.05)
    assert two["width"] == pytest.approx(2 * one["width"], rel=0.05) and two["y"] != one["y"]
    click_on(page, "b:c")
    expect(page.locator("#focus")).to_contain_text("Nothing is reserved.")
