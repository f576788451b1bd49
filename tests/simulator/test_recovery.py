"""Nature outlives the simulator's process."""

import math
import multiprocessing
import os
import resource
import shutil
import signal
import time
from pathlib import Path
from random import Random
from statistics import fmean

import msgspec
import pytest

from entlink.hardware.device import Keep, Measure, Release, Rotate
from entlink.lab.audit.records import Born, Closed, Down, HalvesEnded, Header, TruthRecord
from entlink.model.physics import Z
from entlink.model.time import MS, SECOND
from entlink.simulator.clock import LinkClock, MachineClocks
from entlink.simulator.memory import Half, Pair
from entlink.simulator.store import (
    MAX_OPERATIONS,
    MAX_RESULTS,
    NatureSnapshot,
    NatureStore,
    StoreError,
)
from entlink.simulator.truth import TruthFile
from entlink.simulator.werner import UNROTATED
from tests.support.midpoint import FOLLOWER, HOST, LEAD, WALL_NS, Rig, link_config, recipe

FAST = {"qubits": 3000, "emitters": 3000, "attempt_hz": 1e6, "success_prob": 1, "fidelity": 1}


def test_halves_outlive_a_kill_with_their_rotations_and_go_on_decaying():
    rig = Rig(**FAST, decay_ms=100)
    herald = rig.fill(3000)
    first = rig.operate(LEAD, [Measure(half, Z) for half in herald.halves])
    rig.operate(FOLLOWER, [Rotate(half, "x", math.pi) for half in herald.halves])
    rig.now += 100 * MS
    rig.start()
    assert rig.occupied() == (0, 3000)
    second = rig.operate(FOLLOWER, [Measure(half, Z) for half in herald.halves])
    flipped = [(bell >> 1) ^ a ^ b for bell, a, b in zip(herald.bells, first, second, strict=True)]
    assert 2 * fmean(flipped) - 1 == pytest.approx(math.exp(-0.5), abs=0.06)


@pytest.mark.parametrize(
    "change", [{"fidelity": 0.6}, {"fidelity": 1}, {"decay_ms": 10}, {"decay_ms": 1e9}], ids=str
)
def test_a_new_calibration_leaves_stored_pairs_as_they_were_made(change):
    rig = Rig(**FAST | {"fidelity": 0.85}, decay_ms=100)
    herald = rig.fill(3000)
    first = rig.operate(LEAD, [Measure(half, Z) for half in herald.halves])
    for hardware in (change, change | {"km": 11}):
        rig.config = link_config(**FAST | {"fidelity": 0.85, "decay_ms": 100} | hardware)
        rig.now += 50 * MS
        rig.start()
    second = rig.operate(FOLLOWER, [Measure(half, Z) for half in herald.halves])
    differ = [(bell >> 1) ^ a ^ b for bell, a, b in zip(herald.bells, first, second, strict=True)]
    assert 1 - 2 * fmean(differ) == pytest.approx(0.8 * math.exp(-0.5), abs=0.06)


def test_a_repeated_operation_is_answered_and_not_done_again_even_after_a_kill():
    rig = Rig(qubits=40, fidelity=1, decay_ms=1e12)
    herald = rig.fill(40)
    flip = [Rotate(half, "y", math.pi) for half in herald.halves]
    measure = [Measure(half, Z) for half in herald.halves]
    corrections = dict(zip(herald.halves, herald.bells, strict=True))
    rig.operate(LEAD, flip, 100, corrections)
    bits = rig.operate(FOLLOWER, measure, 100)
    rig.start()
    assert rig.operate(LEAD, flip, 100, corrections) == [0] * 40
    assert rig.operate(FOLLOWER, measure, 100) == bits
    assert rig.operate(LEAD, measure) == [bit ^ 1 for bit in bits]


def test_a_restarted_node_may_number_its_operations_afresh():
    rig = Rig()
    old, new = rig.fill(2).halves
    rig.operate(LEAD, [Rotate(old, "x", 1), Measure(old, Z)], operation=1)
    assert len(rig.operate(LEAD, [Measure(new, Z)], operation=1)) == 1
    assert rig.occupied() == (0, 2)


@pytest.mark.parametrize("actions", [1, 256])
def test_the_memory_of_operations_is_bounded(actions):
    rig = Rig()
    (half,) = rig.fill(1).halves
    remembered = min(MAX_OPERATIONS, MAX_RESULTS // actions)
    for _ in range(remembered + 10):
        rig.operate(LEAD, [Rotate(half, "z", 1)] * actions)
    assert [number for number, _ in rig.store.load().operations[LEAD]] == [
        *range(11, remembered + 11)
    ]


def test_a_restarted_station_is_dark_until_both_devices_begin_again():
    rig = Rig()
    rig.fill(3)
    rig.now += SECOND
    rig.start()
    rig.order(1, for_ns=SECOND)
    rig.run(SECOND)
    assert len(rig.halves()) == 3
    rig.new_epoch()
    assert len(rig.fill(8).halves) == 8
    assert [sorted(record.born) for record in rig.records(HalvesEnded)] == [
        [born.t for born in rig.records(Born)[:3]]
    ] * 2


def test_timers_run_on_through_a_kill_and_a_keep_just_before_it_counts():
    rig = Rig()
    short, long = rig.next_herald(rig.order(2, recipe(80 * MS))).halves
    rig.command(Keep([long], rig.link_now + SECOND))
    rig.now += 500 * MS
    rig.start()
    rig.run(MS)
    assert rig.occupied() == (1, 1)
    assert {record.t - rig.now + rig.link_now for record in rig.records(HalvesEnded)} == {
        short + 80 * MS
    }


def test_a_release_that_a_kill_took_with_it_is_made_good_by_the_timer():
    rig = Rig()
    halves = rig.fill(2).halves
    rig.command(Keep(halves, rig.link_now + SECOND))
    rig.command(Release(halves, True))
    rig.start()
    rig.run(SECOND)
    assert rig.occupied() == (0, 0)
    assert [len(record.born) for record in rig.records(HalvesEnded)] == [2, 2]


def test_timers_do_not_jump_with_the_clock_at_a_reboot():
    rig = Rig()
    rig.command(Keep(rig.fill(2).halves, rig.link_now + SECOND))
    rig.start(MachineClocks("second boot", WALL_NS + 3600 * SECOND))
    rig.run(990 * MS)
    assert rig.occupied() == (2, 2)
    rig.run(20 * MS)
    assert rig.occupied() == (0, 0)


def test_a_link_can_come_back_with_fewer_qubits_than_it_holds():
    rig = Rig()
    halves = rig.fill(8).halves
    rig.config = link_config(qubits=2, emitters=2)
    rig.start()
    rig.new_epoch(halves)
    arm = rig.order(2)
    for half in halves:
        assert rig.halves(arm) == []
        rig.command(Release([half], True))
        rig.run(SECOND)
    assert len(rig.halves(arm)) == 2


def test_a_nature_file_from_before_halves_had_timers_opens_whole(tmp_path):
    """It was killed with 8 perfect pairs, of which the lead had flipped and measured six."""
    fixture = Path(__file__).parents[1] / "fixtures" / "nature-1"
    expected = msgspec.json.decode((fixture / "expected.json").read_bytes())
    shutil.copy(fixture / "link.nature", tmp_path / "a:b.nature")
    halves, bits, hardware = expected["halves"], expected["bits"], {"fidelity": 1, "decay_ms": 1e12}
    rig = Rig(store=NatureStore.open(tmp_path, link_config()), begins=False, **hardware)
    assert rig.occupied() == (2, 8)
    assert rig.operate(LEAD, [Measure(half, Z) for half in halves[:6]], operation=2) == bits
    assert rig.operate(FOLLOWER, [Measure(half, Z) for half in halves[:6]]) == [
        bit ^ 1 ^ bell >> 1 for bit, bell in zip(bits, expected["bells"][:6], strict=True)
    ]
    rig.begin()
    assert len(rig.fill(8).halves) == 8


def link_time(rig):
    return rig.channels["station", LEAD].clock.at_least(rig.now)


def test_the_clock_runs_on_through_a_kill_whatever_the_wall_clock_does():
    rig = Rig()
    rig.now += 5 * SECOND
    rig.start(MachineClocks(HOST.boot_id, WALL_NS + 3600 * SECOND))
    assert link_time(rig) == pytest.approx(rig.link_now, abs=MS)
    assert rig.records(Down) == [Down(SECOND, 6 * SECOND, "a:b")]


@pytest.mark.parametrize("wall_error_s", [-3600, 3600])
def test_after_a_reboot_the_clock_follows_the_wall_but_never_goes_back(wall_error_s):
    rig = Rig()
    for _ in range(25):
        rig.run(100 * MS)
        rig.channels["station", LEAD].probe()
        rig.exchange()
    before = rig.link_now
    rig.now = 10 * MS
    rig.start(MachineClocks("second boot", before + wall_error_s * SECOND))
    assert 0 < link_time(rig) - before + MS < max(wall_error_s, 0) * SECOND + 2 * SECOND
    assert link_time(rig) + MS > before + wall_error_s * SECOND
    assert rig.records(Down)[0].truth_lost


def test_a_clean_stop_loses_no_truth_even_across_a_reboot():
    rig = Rig()
    rig.midpoint.close(rig.now)
    rig.start(MachineClocks("second boot", WALL_NS))
    assert rig.records(Closed) == [Closed(SECOND, "a:b")]
    assert not rig.records(Down)[0].truth_lost


@pytest.mark.parametrize("drift_ppm", [-200, 0, 37.5, 200])
def test_a_drifting_clock_converts_back_exactly(drift_ppm):
    clock = LinkClock.start(MachineClocks("boot", WALL_NS, drift_ppm), 0, None, 0)
    assert clock.read(SECOND) - WALL_NS == SECOND + drift_ppm * 1000
    random = Random(1)
    for reading in (WALL_NS + random.randrange(10**15) for _ in range(20_000)):
        assert clock.read(clock.host_time(reading) - 1) < reading
        assert clock.read(clock.host_time(reading)) >= reading


def snapshot(number, qubits=8):
    """As large as any can be, with `number` throughout."""
    big = 2**62
    half = Half(big, UNROTATED, (0.1, 0.2, 0.3))
    pairs = {big + n: Pair(big + number, 3, (half, half), 0.5, 0.5) for n in range(2 * qubits)}
    results = [None] * (MAX_RESULTS // MAX_OPERATIONS)
    operations = {(big + n, big): results for n in range(MAX_OPERATIONS)}
    clock, timers = LinkClock("b" * 64, big, big, big), dict.fromkeys(pairs, big)
    return NatureSnapshot(clock, big, number, True, pairs, (operations,) * 2, (timers,) * 2)


@pytest.mark.parametrize("saves", [1, 2])
def test_a_store_keeps_its_newest_snapshot_when_the_memory_is_enlarged(tmp_path, saves):
    store = NatureStore.open(tmp_path, link_config())
    assert store.load() is None
    for number in range(saves):
        store.save(snapshot(number))
    store.close()
    store = NatureStore.open(tmp_path, link_config(qubits=500))
    assert store.load() == snapshot(saves - 1)
    store.save(snapshot(7, qubits=500))
    assert store.load() == snapshot(7, qubits=500)


def test_a_torn_snapshot_gives_way_to_the_one_before(tmp_path):
    store, path = NatureStore.open(tmp_path, link_config()), tmp_path / "a:b.nature"
    for number in (1, 2):
        store.save(snapshot(number))
    before = path.read_bytes()
    store.save(snapshot(3))
    after = path.read_bytes()
    store.close()
    for cut in range(0, len(after), 211):
        torn = after[:cut] + before[cut:]
        path.write_bytes(torn)
        store = NatureStore.open(tmp_path, link_config())
        assert store.load() == snapshot(3 if torn == after else 2)
        store.close()


def save_for_ever(directory, saved):
    store = NatureStore.open(directory, link_config())
    store.load()
    while True:
        store.save(snapshot(saved.value + 1))
        saved.value += 1


def test_sigkill_leaves_the_last_snapshot_or_the_one_in_progress(tmp_path):
    context = multiprocessing.get_context("fork")
    saved = context.Value("q", 0, lock=False)
    for _ in range(10):
        target = saved.value + 5
        writer = context.Process(target=save_for_ever, args=(tmp_path, saved), daemon=True)
        writer.start()
        while saved.value < target and writer.is_alive():
            time.sleep(0.001)
        os.kill(writer.pid, signal.SIGKILL)
        writer.join()
        store = NatureStore.open(tmp_path, link_config())
        assert store.load() in (snapshot(saved.value), snapshot(saved.value + 1))
        store.close()


def save_with_no_room(directory):
    store = NatureStore.open(directory, link_config())
    os.truncate(directory / "a:b.nature", 0)  # As on a copy-on-write disk, no block is reserved.
    resource.setrlimit(resource.RLIMIT_FSIZE, (100, 100))
    try:
        store.save(snapshot(1))
    except OSError as error:
        os._exit(error.filename != str(directory / "a:b.nature"))
    os._exit(2)


def test_a_disk_that_has_no_room_for_a_snapshot_is_named(tmp_path):
    writer = multiprocessing.get_context("fork").Process(target=save_with_no_room, args=[tmp_path])
    writer.start()
    writer.join()
    assert writer.exitcode == 0


def test_a_file_in_use_or_of_another_version_is_refused(tmp_path):
    store = NatureStore.open(tmp_path, link_config())
    assert (tmp_path / "a:b.nature").stat().st_mode & 0o777 == 0o600
    with pytest.raises(StoreError, match="in use"):
        NatureStore.open(tmp_path, link_config())
    store.close()
    (tmp_path / "a:b.nature").write_bytes(b"entlink nature 2")
    with pytest.raises(StoreError, match="version"):
        NatureStore.open(tmp_path, link_config())


def test_a_truth_file_starts_a_new_part_after_a_torn_line(tmp_path):
    path = tmp_path / "truth.jsonl"
    path.write_bytes(b'{"type":"bo')
    file = TruthFile(path)
    file.write([Born(1, "a:b/", 1, 0), Closed(2, "a:b")])
    _, header, *rest = path.read_bytes().splitlines()
    file.close()
    decode = msgspec.json.Decoder(TruthRecord).decode
    assert isinstance(decode(header), Header)
    assert [*map(decode, rest)] == [Born(1, "a:b/", 1, 0), Closed(2, "a:b")]


def test_new_secrets_and_addresses_apply_but_new_hardware_does_not():
    rig = Rig()
    rig.config = msgspec.structs.replace(
        rig.config, secrets=((b"c" * 32,), (b"d" * 32,)), addresses=(("127.0.0.1", 9),) * 2
    )
    rig.midpoint.reconfigure(rig.config)
    rig.redial("station", LEAD)
    rig.order(1)
    datagrams = rig.midpoint.advance(rig.now + SECOND)
    assert {route.address for route, _ in datagrams} == {("127.0.0.1", 9)}
    with pytest.raises(ValueError, match="cannot change"):
        rig.midpoint.reconfigure(link_config(qubits=9))
