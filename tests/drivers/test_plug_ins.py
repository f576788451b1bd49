"""A driver from outside the package is chosen in the network file, and serves real clients."""

import re
import statistics
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

import entlink
from entlink.cli import main
from entlink.runtime.config import changes
from entlink.runtime.config.keyring import load_keyring
from entlink.runtime.config.network_file import load_network, save_network
from entlink.runtime.errors import NetworkError, PartFailed
from entlink.runtime.setup import create_network
from entlink.runtime.supervisor import Supervisor
from tests.support.cluster import CHAIN, FAST, eventually
from tests.test_docs import blocks, shell

EXAMPLES = Path(__file__).parents[2] / "examples"
SENSING = entlink.Terms("keep", 8, 0.9, 200, together=True, hold_ms=100)


@pytest.fixture
def layout(tmp_path):
    return create_network(tmp_path / "network", CHAIN)


def use(layout, driver, *options):
    return main(["driver", "use", driver, "b:a", "-d", str(layout.directory), *options])


def sense(cluster, rounds):
    """Fulfil the sensing order that often. Returns the share of pairs with the right parity."""
    right = []
    with (
        entlink.Client(cluster.credential("a", "alice")) as near,
        entlink.Client(cluster.credential("b", "bob")) as far,
        ThreadPoolExecutor(1) as receiver,
    ):
        far.accept("a/alice")

        def sensed():
            try:
                order = near.create("b", "bob", SENSING)
            except (entlink.Refused, entlink.Unanswered):
                return False
            theirs = receiver.submit(lambda: parities(far, far.receive_keep(), 0))
            here, there = parities(near, order, 1), theirs.result()
            right.extend(here[pair] == there[pair] for pair in here.keys() & there.keys())
            return order.outcome().fulfilled

        for _ in range(rounds):
            eventually(sensed)
    assert len(right) >= 4 * rounds  # On a busy machine, a hold can end first.
    return statistics.fmean(right)


def parities(client, order, flips):
    """Outcomes in Z, by pair. Those of an end that `flips` are to equal the other's."""
    return {
        pair.id: bit ^ (pair.bell >> 1 & flips)
        for block in order
        if not block.lost
        for pair, bit in zip(block, client.measure(block, entlink.Z), strict=True)
        if bit is not None
    }


def test_a_running_link_moves_to_the_driver_and_back_and_fulfils_the_sensing_order(cluster):
    supervisor = cluster.supervisor
    assert use(cluster.layout, "tabletop") == 0
    supervisor.reload()
    supervisor.wait_ready()
    assert supervisor.pids().keys() >= {"station.0", "station.1", "device.0", "device.1"}
    assert sense(cluster, 40) > 0.88  # At a fidelity of 0.9 it is 0.93.
    assert (cluster.layout.driver_files("tabletop") / "a:b.tables").exists()
    for part in ("device.1", "a:b", "a"):
        cluster.kill_and_restart(part)
        sense(cluster, 3)
    assert use(cluster.layout, "simulator") == 0
    supervisor.reload()
    supervisor.wait_ready()
    others = "processor.0", "recorder.0", "recorder.1"
    assert supervisor.pids().keys() == {"station.0", "station.2", "a", "b", "c", *others}
    sense(cluster, 3)


def test_each_part_has_its_own_address_and_the_station_has_no_secret_of_a_device(layout):
    use(layout, "tabletop", "--option", "poll_ms=2")
    network = load_network(layout)
    link = network.links["a:b"]
    parts = [link.station, *link.devices.values()]
    assert len({network.hardware[part].port for part in parts}) == 3
    assert [network.hardware[part].options for part in parts] == [{"poll_ms": 2}] * 3
    secrets = [secret for part in parts for secret in load_keyring(layout, part).shared.values()]
    assert len(set(secrets)) == len(secrets) == 4


def test_a_removed_link_takes_its_devices_and_a_new_one_is_simulated(layout):
    use(layout, "tabletop")
    changes.add_links(layout, {("a", "c"): FAST, ("a", "d"): FAST})
    assert load_network(layout).links["a:d"].station == "station.0"
    changes.remove_link(layout, "a:b")
    assert [*load_network(layout).hardware] == ["station.0", "processor.0"]
    assert not layout.secrets("device.0").exists()
    assert "device" not in layout.network_file.read_text()


@pytest.mark.parametrize(
    ("target", "options", "message"),
    [
        (None, [], "no driver 'lab' is installed; there are simulator, tabletop"),
        ("no_such_module", [], "from no_such_module: ModuleNotFoundError: No module named"),
        ("json", [], "'lab' has neither open_station nor open_device in json"),
        (
            "tabletop",
            ["--devices", "simulator"],
            "plays a whole link or a processor, not a device alone",
        ),
    ],
)
def test_a_missing_or_broken_driver_changes_nothing(
    layout, install, capsys, target, options, message
):
    before = layout.network_file.read_text()
    if target:
        install("lab", lab=target)
    assert use(layout, "lab", *options) == 2
    assert message in capsys.readouterr().err
    assert layout.network_file.read_text() == before


def test_the_list_shows_a_clash_of_names(install, capsys):
    install("other", tabletop="json")
    assert main(["driver", "list"]) == 0
    _, simulator, tabletop = capsys.readouterr().out.splitlines()
    assert simulator.split() == ["simulator", "link,", "processor"]
    assert "json and tabletop are both installed" in tabletop


@pytest.mark.parametrize(
    ("driver", "message"),
    [("gone", "no driver 'gone' is installed"), ("tabletop", "a device alone, not a whole link")],
)
def test_a_part_that_cannot_run_its_driver_says_why(layout, driver, message):
    network = load_network(layout)
    network.stations["station.0"].driver = driver
    save_network(layout, network)
    with Supervisor(layout) as supervisor, pytest.raises(PartFailed, match=message):
        supervisor.wait_ready()


@pytest.mark.parametrize(
    ("devices", "message"),
    [
        ({"a": "device.0"}, "needs a device at a and another at b"),
        ({"a": "device.0", "b": "device.0"}, "needs a device at a and another at b"),
        ({"a": "device.0", "b": "device.7"}, "has the unknown device 'device.7'"),
    ],
)
def test_a_links_devices_are_checked(layout, devices, message):
    use(layout, "tabletop")
    network = load_network(layout)
    network.links["a:b"].devices = devices
    save_network(layout, network)
    with pytest.raises(NetworkError, match=message):
        load_network(layout)


def test_the_default_driver_needs_no_search_and_a_node_loads_no_driver():
    def loads(code, module):
        probe = f"import sys; {code}; sys.exit({module!r} in sys.modules)"
        return subprocess.run([sys.executable, "-c", probe]).returncode

    open_default = "from entlink.runtime.drivers.loading import Driver; Driver('simulator')"
    assert not loads(open_default, "importlib.metadata")
    assert not loads(
        "import entlink.cli.node, entlink.runtime.parts.node_host", "entlink.runtime.drivers"
    )


def test_the_guide_works(tmp_path):
    (tmp_path / "examples").symlink_to(EXAMPLES)
    (script,) = [text for language, text in blocks("docs/hardware.md") if language == "sh"]
    installs, checks, *lines = script.splitlines()
    assert installs == "pip install ./examples/driver"
    with ExitStack() as jobs:
        output = "".join(shell(line, tmp_path, jobs) for line in [f"{checks} --only clock", *lines])
    assert "All passed." in output
    assert "device.1 runs tabletop" in output
    assert int(re.search(r"(\d+) of 50 periods served", output)[1]) > 25
