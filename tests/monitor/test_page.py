"""The dashboard's page, in a real browser."""

import random
import shutil

import pytest

from entlink.scenario.blocks import metro
from tests.support.monitor import PATIENCE_S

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
        page.on("pageerror", complaints.append)
        page.on("console", complaints.append)
        page.on("request", lambda request: urls.append(request.url))
        yield page
        browser.close()
    assert not complaints
    assert urls and all(url.startswith(dashboard.url) for url in urls)


def click_on(page, name):
    box = page.locator(f'#map [data-name="{name}"]').evaluate("e => e.getBoundingClientRect()")
    page.mouse.click(box["x"] + box["width"] / 2, box["y"] + box["height"] / 2)


def test_the_page_shows_traffic_a_links_queue_and_a_dead_node(cluster, alice, dashboard, page):
    page.goto(dashboard.url)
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


def test_a_metro_stays_readable_and_text_stays_text(dashboard, page):
    markup = "<b id=smuggled>disk full</b>"
    links = metro(random.Random(1), 400, multiplexed=True)
    names = sorted({end for link in links for end in (link.a, link.b)})
    answer = dashboard.json("api/network")
    answer["overview"]["nodes"] = [{"name": name, "state": "idle"} for name in names]
    answer["overview"]["nodes"][7] |= {"state": "disk_trouble", "why": markup}
    answer["overview"]["links"] = [{"name": link.name, "state": "idle"} for link in links]
    page.route("**/api/network", lambda route: route.fulfill(json=answer))
    page.goto(dashboard.url)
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
