"""The hosts of each release's network with take-over start again, with all that they had."""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from entlink import OverLimit
from entlink.runtime.config import versions
from entlink.runtime.config.board import Board
from entlink.runtime.config.etcd import Etcd, Put
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network
from entlink.runtime.supervisor import Supervisor
from entlink.runtime.takeover import recall
from tests.fixtures import write_site as fixture
from tests.fixtures.write_network import client
from tests.support import kept_folders as kept
from tests.support.cluster import PATIENCE_S, eventually
from tests.support.commands import await_link, command
from tests.support.sites import B, start_etcd
from tests.upgrade.test_released_network import FIXTURES, assert_orders_are_kept


def fill_etcd(url, values, released, folder):
    """It gets the release's values, which must be readable, and then the file with new ports."""
    (old_url,) = load_network(Layout(released / "first")).takeover.etcd
    for path in folder.rglob("*.json"):
        path.write_text(path.read_text().replace(old_url, url))
    first = Layout(folder / "first")
    puts = [Put(key, bytes.fromhex(value)) for key, value in values.items()]
    assert Etcd(first, [url], PATIENCE_S).change(puts, {})
    board = Board(first, load_network(first), PATIENCE_S)
    assert board.latest() == versions.newest(Layout(released / "first"))
    assert (notices := board.notices()).leased == notices.reports.keys() == {*fixture.HOSTS}
    assert board.append(versions.newest(first), notices.head)


def assert_the_open_order_is_fulfilled(layout, ends):
    with client(layout, "a", "alice") as alice, client(layout, "b", "bob") as bob:
        orders = alice.resume(kept.cursor_of(ends["a"])), bob.resume(kept.cursor_of(ends["b"]))
        with ThreadPoolExecutor() as pool:
            here, there = pool.map(lambda o: [(p.id, p.bell) for b in o for p in b], orders)
        assert here == there and all(order.outcome().fulfilled for order in orders)


def assert_the_processor_has_its_settings(layout):
    with client(layout, "a", "alice") as alice:
        for _ in range(fixture.PROCESSOR_QUBITS):
            with alice.program() as program:
                program.new()
        with pytest.raises(OverLimit), alice.program() as program:
            program.new()


@pytest.mark.parametrize("from_backup", [False, True])
@pytest.mark.parametrize("name", sorted(path.name for path in FIXTURES.glob("site-*")))
def test_its_orders_usage_moves_and_drains_are_all_there(name, from_backup, tmp_path):
    released = FIXTURES / name
    expected = json.loads((released / "expected.json").read_text())
    folder = kept.copy_with_free_ports(released, tmp_path / "site", fixture.HOSTS)
    kept.set_link_clocks(folder, kept.a_second_later)
    first = Layout(folder / "first")
    with ExitStack() as stack:
        etcd = stack.enter_context(start_etcd(tmp_path / "etcd"))
        fill_etcd(etcd.url, expected["etcd"], released, folder)
        stack.callback(recall.forget, load_network(first))
        if from_backup:
            shutil.rmtree(folder / B / "data")
            assert command(Layout(folder / B), "restore", "b", released / "b.zip") == 0
        hosts = [stack.enter_context(Supervisor(Layout(folder / h), h)) for h in fixture.HOSTS]
        for host in hosts:
            host.wait_ready()
        eventually(lambda: fixture.standing_of(first) == expected["standing"])
        if not load_network(first).recorders:
            assert command(first, "recorder", "add") == 0
        eventually(lambda: command(first, "usage") in (0, 3))
        for node, rows in expected["usage"].items():
            found = zip(rows, fixture.usage_at(first, node), strict=True)
            assert rows and all(row.items() <= today.items() for row, today in found)
        assert_orders_are_kept(first, expected)
        assert_the_open_order_is_fulfilled(first, expected["open"])
        assert_the_processor_has_its_settings(first)
        for drained in ("b:c", "c"):
            assert command(first, "drain", drained, "--undo") == 0
        await_link(first, "c", "b")
        assert not any(host.deaths() for host in hosts)
