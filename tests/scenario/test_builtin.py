import hashlib
import math

import pytest

from entlink.lab.scenario import read_scenario, write_scenario
from entlink.lab.scenario.blocks import SENSING, make_link
from entlink.lab.scenario.builtin import SCENARIOS, build
from entlink.lab.scenario.capacity import physical_limit
from entlink.model.orders import Terms
from entlink.model.physics import Calibration

REFERENCE_DIGESTS = {
    "tidewater": "277d623004f60a87",
    "tidewater-serial": "59a79f146003caa5",
    "overload": "97f5e2b59543f228",
    "rough": "14ce20e57cdadac3",
    "uneven": "4025866e8e813749",
    "fleeting": "3331a14ab79e1b71",
    "pulse": "e3d2a759ae5bbf68",
    "exchange": "8ac6d2aa8ce289b8",
    "bright": "b7b1c2d5bd82eae6",
    "crowded": "afb5b5adbecfbef2",
    "storm": "3e2c30b4b0b28525",
    "town": "18eeebc3409763cd",
    "field": "45c9ba1957499709",
    "rolling": "583a3b3abc3e415d",
    "quick": "4cd8746c9c4c071b",
    "swarm": "c3f2fee9f49562ce",
}


@pytest.mark.parametrize("name", REFERENCE_DIGESTS)
def test_the_reference_scenarios_never_change(tmp_path, name):
    write_scenario(build(name, seed=7, seconds=20.0, load=2.0, scale=0.25), tmp_path)
    content = b"".join(path.read_bytes() for path in sorted(tmp_path.iterdir()))
    assert hashlib.sha256(content).hexdigest()[:16] == REFERENCE_DIGESTS[name]


@pytest.mark.parametrize("scale", [0.001, 0.05])
@pytest.mark.parametrize("name", SCENARIOS)
def test_every_scenario_reads_back_as_it_was_written(tmp_path, name, scale):
    scenario = build(name, seconds=10, scale=scale)
    write_scenario(scenario, tmp_path)
    assert read_scenario(tmp_path) == scenario


def test_the_overloaded_links_capacity_is_the_published_one():
    limit = physical_limit(make_link(0, 1, 20, 20, 80, 10).calibration, SENSING)
    assert limit.sets_per_s == pytest.approx(19.2, abs=0.05)


def test_the_tunable_scenario_is_the_published_one_and_has_the_models_capacity():
    good, *_, weak = build("tunable", seconds=1).links
    assert (good.qubits, weak.qubits, weak.best_fidelity) == (20, 12, 1)
    assert physical_limit(good.calibration, SENSING).sets_per_s == pytest.approx(73.6, abs=1)
    assert physical_limit(weak.calibration, SENSING).chance > 0.99


def test_capacity_with_one_qubit_matches_the_closed_form():
    link = Calibration(1, 1, 1, 100_000, 1e-4, 0.98, 500)
    limit = physical_limit(link, Terms("keep", 1, 0.9, 200, together=True, hold_ms=50))
    assert limit.sets_per_s == pytest.approx(1 / (0.05 + 0.1), rel=0.03)
    assert limit.chance == pytest.approx(1 - math.exp(-10 * 0.15), abs=0.02)


def test_long_holds_limit_the_capacity():
    link = make_link(0, 1, 20, 20, 80, 10).calibration
    assert physical_limit(link, Terms("keep", 2, 0.9, 200, True, 5000)).sets_per_s == 10 / 5


def test_a_set_that_cannot_be_held_has_no_capacity():
    assert physical_limit(make_link(0, 1, 4, 4, 80, 10).calibration, SENSING).sets_per_s == 0
