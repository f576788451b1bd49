"""What `status`, the dashboard and the alerts make of planned work and of a lost host."""

import re
from contextlib import ExitStack

import pytest

from tests.support.alerts import RULES, assert_fired
from tests.support.cluster import FAST, eventually
from tests.support.commands import await_link, command
from tests.support.monitor import running_dashboard
from tests.support.sites import SPARE, A, B, Site

SPARE_IS_READY = [f'host_{lack}{{host="{SPARE}"}} 0' for lack in ("unfit", "needs_secrets")]
STORES_ARE_WELL = [
    f'recorder_trouble{{recorder="recorder.{number}",trouble="{trouble}"}} 0'
    for number in (0, 1)
    for trouble in ("down", "behind")
]


@pytest.fixture
def site(tmp_path):
    with ExitStack() as stack:
        yield Site(tmp_path, stack, {("a", "b"): FAST, ("b", "c"): FAST})


@pytest.fixture
def dashboard(site):
    with running_dashboard(site.first, "--interval", "0.2") as running:
        yield running


def scrape_with(dashboard, *lines):
    def scraped():
        text = dashboard.get("metrics")[1]
        return all(f"\nentlink_{line}" in text for line in lines) and text

    return eventually(scraped)


def events(dashboard):
    return {(each["subject"], each["kind"]) for each in dashboard.json("api/network")["events"]}


def test_a_drain_a_move_and_a_stop_are_shown_as_such_and_fire_no_alert(
    site, dashboard, capsys, tmp_path
):
    site.said(capsys, "drain", "a:b", status=0)
    scrapes = [scrape_with(dashboard, 'link_state{link="a:b",state="drained"}', "healthy 1")]
    site.said(capsys, "move", "a", "--to", SPARE, status=0)
    eventually(lambda: (report := site.report("a")) and report.links[0].incarnation)
    assert site.report("a").links[0].drains == 1
    scrapes.append(scrape_with(dashboard, 'part_moves_total{part="a"} 1', "healthy 1"))
    assert command(site.layout(site.latest.nodes["c"].host), "stop", "c", "--now") == 0
    scrapes.append(scrape_with(dashboard, 'link_state{link="b:c",state="stopped"}', "healthy 1"))
    said = eventually(
        lambda: "health  maintenance" in (text := site.said(capsys, "status")) and text
    )
    assert f"drained a:b\nmoved   a to {SPARE}\n" in said
    assert events(dashboard) >= {("a:b", "drained"), ("a", "moved"), ("c", "stopped")}
    assert ("a", "restarted") not in events(dashboard)
    site.said(capsys, "drain", "a:b", "--undo", status=0)
    await_link(site.first, "a", "b")
    assert_fired(tmp_path, [text for text in scrapes for _ in range(60)], [])


def test_a_lost_host_is_shown_and_the_network_exports_every_metric_of_the_rules(
    site, dashboard, capsys, tmp_path
):
    await_link(site.first, "a", "b")
    site.lose(host := site.latest.nodes["a"].host)
    lost = f'host_state{{host="{host}",state="lost"}}'
    text = scrape_with(dashboard, lost, "healthy 1", *STORES_ARE_WELL)
    eventually(lambda: events(dashboard) >= {(host, "lost"), ("a", "taken_over")})
    assert f"a to {SPARE} (taken over from {host})" in site.said(capsys, "status")
    used = set(re.findall(r"\bentlink_\w+", RULES.read_text()))
    assert len(used) > 10 and used <= set(re.findall(r"# TYPE (\w+)", text))
    assert_fired(tmp_path, [text] * 60, ["HostLost"])


def test_each_threat_to_take_overs_fires_its_own_alert(site, dashboard, tmp_path):
    def fires(alert, *samples):
        assert_fired(tmp_path, [scrape_with(dashboard, "healthy 1", *samples)] * 60, [alert])

    unfit = f'host_unfit{{host="{SPARE}"}}'
    scrape_with(dashboard, f"{unfit} 0")
    (disk := site.layout(SPARE).node_disk("")).write_text("A file is in the way.")
    fires("StandbyUnfit", f"{unfit} 1")
    assert command(site.first, "app", "add", "carol", "b") == 0
    site.export(SPARE)
    disk.unlink()
    fires("HostNeedsSecrets", f'host_needs_secrets{{host="{B}"}} 1', *SPARE_IS_READY)
    site.export(B)
    scrape_with(dashboard, f'host_needs_secrets{{host="{B}"}} 0')
    site.etcd.kill()
    fires("NoTakeOver", "etcd_up 0")


def test_a_link_whose_ends_are_lost_together_fires_as_waiting(site, dashboard, tmp_path):
    await_link(site.first, "a", "b")
    await_link(site.first, "b", "c")
    site.kill(A, B)
    eventually(lambda: site.lapse(A, B) or site.latest.nodes["b"].host != B)
    assert command(site.first, "move", *site.latest.parts_on(A), "--to", SPARE, "--force") == 0
    samples = 'link_awaits_operator{link="a:b"} 1', 'link_up{link="b:c"} 1', 'node_up{node="a"} 1'
    lost = f'host_state{{host="{A}",state="lost"}}'
    text = scrape_with(dashboard, *samples, lost, *SPARE_IS_READY, *STORES_ARE_WELL)
    expected = ["HostLost", "LinkWaits", "RecorderWithoutTwin"]  # Both stores are on the spare.
    assert_fired(tmp_path, [text] * 60, expected)
