"""Fits a network's folder from `tests/fixtures` to this machine, and to this day."""

import re
import shutil

import msgspec

from entlink import Cursor
from entlink.model.time import SECOND
from entlink.runtime.config import addresses
from entlink.simulator.clock import LinkClock
from entlink.simulator.store import NatureStore
from entlink.system.clock import clock_name, now_ns

YEAR_NS = 365 * 86_400 * SECOND
_PORT = re.compile(r'("port": ?)(\d+)')


def copy_with_free_ports(source, target, hosts=(addresses.LOOPBACK,)):
    """Only the ports change, as the old ones may be taken."""
    free, ports = addresses.free_ports(*hosts), {}

    def replacement(match):
        if match[2] not in ports:
            ports[match[2]] = next(free)
        return f"{match[1]}{ports[match[2]]}"

    for path in shutil.copytree(source, target).rglob("*"):
        path.chmod(0o700 if path.is_dir() else 0o600)  # Git keeps no permissions.
        if path.suffix == ".json":
            path.write_text(_PORT.sub(replacement, path.read_text()))
    return target


def a_second_later(nature):
    """The link's clock goes on from where it stopped, so no open order has met its deadline."""
    offset_ns = nature.saved_at + SECOND - now_ns()
    nature.clock = LinkClock(clock_name(), 0, offset_ns, nature.clock.name)


def rebooted_a_year_later(nature):
    nature.clock = LinkClock("another boot", 0, 0)
    nature.saved_at += YEAR_NS


def set_link_clocks(folder, when):
    """`when` is one of the two functions above."""
    for path in folder.rglob("*.nature"):
        with path.open("r+b") as file:
            store = NatureStore(file)
            when(nature := store.load())
            store.save(nature)


def cursor_of(end):
    """Its deadline is on the clock of another boot, as it is on any machine but its writer's."""
    assert end["cursor"].keys() >= {"clock"}
    return msgspec.convert(end["cursor"] | {"clock": "another boot"}, Cursor)
