"""Outside faults, as inferred from the hosts' probes of each other."""

from entlink.audit.records import VERSION, ClockSample, Fault, Header
from entlink.bench.multihost.gaps import Probes
from entlink.bench.multihost.kit import Plan
from entlink.bench.settings import Settings
from entlink.model.time import MS
from entlink.scenario import Link, Scenario

LINKS = [Link(a, b, 8, 8, 5, 100_000, 5e-4, 0.98, 5000) for a, b in ("ab", "ac", "bc")]
PLAN = Plan(
    run="run",
    title="triangle",
    hosts=["x", "y"],
    beacon_port=7000,
    settings=Settings(1, 10, "entlink"),
    node_hosts={"a": "x", "b": "y", "c": "x"},
    station_hosts={"a:b": "x", "a:c": "x", "b:c": "y"},
)
CLOCK = "x/life/boot"


def cuts(answered_ms, end_ms):
    samples = [ClockSample(at * MS, at * MS + 1, "y/life/boot", at) for at in answered_ms]
    probes = Probes(PLAN, Scenario(LINKS), [Header(VERSION, CLOCK), *samples])
    records = probes.cuts(probes.silences({CLOCK: end_ms * MS}))
    return [(r.t // MS, r.until // MS, r.target) for r in records if isinstance(r, Fault)]


def test_two_lost_probes_in_a_row_excuse_nothing():
    assert cuts([0, 400, 1600, 2000], end_ms=2400) == []


def test_a_longer_silence_cuts_only_the_links_between_the_two_hosts():
    assert cuts([0, 400, 2000], end_ms=2400) == [(400, 2000, "a:b"), (400, 2000, "b:c")]


def test_a_silence_that_never_ends_lasts_to_the_end_of_the_run():
    assert cuts([0, 400], end_ms=9000) == [(400, 9000, "a:b"), (400, 9000, "b:c")]
