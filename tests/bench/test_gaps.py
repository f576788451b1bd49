"""Outside faults, as inferred from the hosts' probes of each other."""

from entlink.lab.audit.records import VERSION, Arrived, ClockSample, Down, Fault, Header, Killed
from entlink.lab.bench.multihost.gaps import Probes
from entlink.lab.bench.multihost.kit import ReplayPlan
from entlink.lab.bench.multihost.moves import Move
from entlink.lab.bench.multihost.share import ShareFolder, record_restart
from entlink.lab.bench.recording import parts_in, read_part
from entlink.lab.bench.settings import Settings
from entlink.lab.scenario import Link, Order, Scenario
from entlink.model.time import MS
from entlink.runtime.setup import plan_network

LINKS = [Link(a, b, 8, 8, 5, 100_000, 5e-4, 0.98, 5000) for a, b in ("ab", "ac", "bc")]
PLAN = ReplayPlan(
    run="run",
    title="triangle",
    hosts=["x", "y"],
    beacon_port=7000,
    settings=Settings(1, 10, "entlink"),
    node_hosts={"a": "x", "b": "y", "c": "x"},
    station_hosts={"a:b": "x", "a:c": "x", "b:c": "y"},
    application_hosts={"a": "x", "b": "y", "c": "x"},
)
CLOCK = "x/life/boot"


def cuts(answered_ms, end_ms, *moves):
    samples = [ClockSample(at * MS, at * MS + 1, "y/life/boot", at) for at in answered_ms]
    probes = Probes(PLAN, Scenario(LINKS), [Header(VERSION, CLOCK), *samples], moves)
    records = *probes.cuts(probes.silences({CLOCK: end_ms * MS})), *probes.takeovers()
    return [(r.t // MS, r.until // MS, r.target) for r in records if isinstance(r, Fault)]


def test_only_a_host_that_was_heard_while_it_recorded_nothing_has_lost_records():
    def kills(own_ms, heard_ms):
        own = [ClockSample(at * MS, at * MS, "y/life/boot", at * MS) for at in own_ms]
        heard = [ClockSample(at * MS, at * MS, CLOCK, at * MS) for at in heard_ms]
        samples = [Header(VERSION, CLOCK), *own, Header(VERSION, "y/life/boot"), *heard]
        scenario = Scenario(LINKS, [Order(0, "app", "a", "b", "keep", 1, 0.9, 200, False, 0)])
        records = Probes(PLAN, scenario, samples).lost_writes({"life"})
        return [(r.t // MS, r.node) for r in records if isinstance(r, Killed)]

    assert kills([0, 400, 9000], [100, 500, 1300, 9100]) == []
    assert kills([0, 9000], [100, 2100, 2500, 3300, 9100]) == [(2500, "a"), (3300, "a")]


def test_two_lost_probes_in_a_row_excuse_nothing():
    assert cuts([0, 400, 1600, 2000], end_ms=2400) == []


def test_a_longer_silence_cuts_only_the_links_between_the_two_hosts():
    assert cuts([0, 400, 2000], end_ms=2400) == [(400, 2000, "a:b"), (400, 2000, "b:c")]


def test_a_silence_that_never_ends_lasts_to_the_end_of_the_run():
    assert cuts([0, 400], end_ms=9000) == [(400, 9000, "a:b"), (400, 9000, "b:c")]


def test_a_lost_host_excuses_its_links_only_until_they_are_taken_over():
    move = Move("b", "y", "z", CLOCK, 3000 * MS)
    assert cuts([0, 400], 9000, move) == [(400, 3000, "a:b"), (400, 3000, "b:c")]


def test_a_move_lasts_from_the_last_answer_until_its_destination_hears_of_it():
    move = Move("b", "y", "x", CLOCK, 3000 * MS)
    assert (400, 3000, "b") in cuts([0, 400, 8000], 9000, move)


def test_a_host_that_is_cut_off_does_not_speak_for_the_nodes_that_it_lost():
    move = Move("a", "x", "z", "z/life/boot", 3000 * MS)
    probes = cuts([0, 400], 9000, move)
    assert [each for each in probes if ":" in each[2]] == [(400, 9000, "b:c")]


def probes_after(*moves):
    samples = [ClockSample(at * MS, at * MS, "y/lost/boot", at * MS) for at in (0, 9000)]
    return Probes(PLAN, Scenario(LINKS), [Header(VERSION, CLOCK), *samples], moves)


def test_a_successor_starts_no_sooner_than_its_host_hears_of_the_move():
    probes = probes_after(Move("b", "y", "x", CLOCK, 3000 * MS, 2900 * MS))
    assert Arrived(2900 * MS, 3000 * MS, "b") in probes.takeovers()


def test_a_lost_host_takes_only_the_parts_that_it_had_in_the_end():
    moved = ("b", "y", "x"), ("b:c", "y", "x"), ("c", "x", "y"), ("a:c", "x", "y")
    probes = probes_after(*(Move(*each, CLOCK, 3000 * MS) for each in moved))
    assert [r.target for r in probes.lost_history({"life"}) if isinstance(r, Fault)] == ["c"]
    downs = (r for r in probes.lost_truth({"life"}) if isinstance(r, Down))
    assert {r.link: r.until > r.t for r in downs} == {"a:c": True, "b:c": False}


def test_a_host_s_restart_counts_only_for_the_nodes_that_it_now_has(tmp_path):
    network = plan_network({(k.a, k.b): k.calibration for k in LINKS}, hosts=["x", "y"])
    for node, host in zip("abc", "yxx", strict=True):
        network.nodes[node].host = host
    record_restart(share := ShareFolder(tmp_path), "x", network, CLOCK, 0)
    _, *faults = read_part(*parts_in(share.clocks))
    assert [fault.target for fault in faults] == ["b", "c"]
