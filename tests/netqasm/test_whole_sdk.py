"""The SDK as a whole: each call, option and instruction, and random mixtures of them."""

import pytest
from msgspec.structs import replace

from tests.netqasm.running import run, write
from tests.netqasm.test_sdk import on
from tests.runtime.test_workers import set_workers
from tests.support.cluster import FAST
from tests.support.processors import PERFECT


def both(folder, module, arguments=""):
    body = f"from tests.netqasm.{module} import play; return play(app_config, {arguments})"
    return write(folder, alice=body, bob=body)


@pytest.fixture(autouse=True)
def roles_can_import_tests(monkeypatch, pytestconfig):
    monkeypatch.setenv("PYTHONPATH", str(pytestconfig.rootpath), prepend=":")
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "1")  # Its threads only slow small matrices.


def test_every_call_option_and_instruction_has_a_case_that_holds(tmp_path):
    counted, unused = run(both(tmp_path, "sdk_census"))[0]["alice"]
    assert not unused and counted > 300, " ".join(unused)


@pytest.mark.parametrize("workers", [1, 3])
def test_random_subroutines_fit_the_calculated_state(make_cluster, tmp_path, workers):
    links = dict.fromkeys([("a", "b"), ("a", "c")], replace(FAST, fidelity=1, decay_ms=1e12))
    cluster = make_cluster(links, processor=PERFECT)
    set_workers(cluster, workers)
    cluster.supervisor.wait_ready()
    results, _ = run(both(tmp_path, "random_roles", 16), *on(cluster, alice="a", bob="b"))
    assert min(results.values()) >= 8
