"""The alert rules on a real network's metrics, with each scrape taken for a minute's."""

from contextlib import suppress

import pytest

from entlink import Client, Refused, Unanswered, now_ns
from entlink.runtime.faults import Fault
from tests.support.alerts import assert_fired
from tests.support.commands import await_link, command
from tests.support.monitor import eventually


def scrape_with(dashboard, *samples):
    def scrape():
        text = dashboard.get("metrics")[1]
        return all(f"\nentlink_{sample}" in text for sample in samples) and text

    return eventually(scrape)


@pytest.fixture
def well(dashboard):
    return [scrape_with(dashboard, "healthy 1")] * 10


@pytest.mark.parametrize(
    ("part", "sample", "alert"),
    [("c", 'node_up{node="c"} 0', "NodeDown"), ("a:b", 'link_broken{link="a:b"} 1', "LinkDown")],
)
def test_a_dead_part_fires_only_its_own_alert(
    cluster, dashboard, well, tmp_path, part, sample, alert
):
    cluster.supervisor.kill(part)
    assert_fired(tmp_path, well + [scrape_with(dashboard, sample)] * 30, [alert])


@pytest.mark.parametrize(
    ("fault", "sample", "alert"),
    [
        (("delay", "a:b", 600, 700), 'link_broken{link="a:b"} 1', "LinkDown"),
        (("dark", "a:b", 600, 0), 'link_state{link="a:b",state="dark"} 1', "LinkDark"),
        (("disk_slow", "c", 600, 1500), 'node_disk_trouble{node="c"} 1', "DiskTrouble"),
    ],
)
def test_a_lasting_fault_fires_only_its_own_alert(
    cluster, alice, dashboard, well, tmp_path, fault, sample, alert
):
    cluster.supervisor.set_faults([Fault(0, *fault)], start_ns=now_ns())

    def use_and_scrape():
        with suppress(Refused, Unanswered):
            client.create_measure("b", "bob", pairs=20, min_fidelity=0.5, deadline_ms=60_000)
        return f"entlink_{sample}" in (text := dashboard.get("metrics")[1]) and text

    with Client(cluster.credential(fault[1][0], "alice")) as client:
        assert_fired(tmp_path, well + [eventually(use_and_scrape)] * 30, [alert])
        cluster.supervisor.set_faults([], start_ns=now_ns())


def test_crashes_fire_but_planned_work_does_not(cluster, dashboard, well, tmp_path):
    scrapes = [*well]
    for words, sample in (
        (("drain", "a:b"), 'link_maintenance{link="a:b"} 1'),
        (("stop", "a"), 'node_up{node="a"} 0'),
    ):
        assert command(cluster.layout, *words) == 0
        scrapes += [scrape_with(dashboard, sample, 'link_up{link="b:c"} 1')] * 40
    assert_fired(tmp_path, scrapes, [])
    for crashes in range(1, 5):
        cluster.kill_and_restart("c")
        await_link(cluster.layout, "b", "c")
        counted = f'node_unplanned_restarts_total{{node="c"}} {crashes}'
        scrapes.append(scrape_with(dashboard, counted, "healthy 1"))
    assert_fired(tmp_path, scrapes, ["NodeKeepsRestarting"])


def test_scrapes_that_fail_or_lack_the_token_fire(dashboard, well, tmp_path):
    assert_fired(tmp_path, well + [""] * 30, ["Unwatched"])
    assert_fired(tmp_path, well * 3, ["Unwatched"], is_stuck=True)
    assert_fired(
        tmp_path, well + [dashboard.get("metrics", signed_in=False)[1]] * 30, ["TokenMissing"]
    )
