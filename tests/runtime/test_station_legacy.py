"""A station's process that opens a link again keeps what the link's station had counted."""

import contextlib

from msgspec.structs import replace

from entlink.runtime.io.loop import Loop
from entlink.runtime.parts.control import PartOptions
from entlink.runtime.parts.station_host import StationHost
from entlink.runtime.setup import create_network
from tests.support.cluster import CHAIN


def test_a_recalibrated_station_still_has_its_counts(tmp_path):
    with contextlib.closing(Loop()) as loop:
        host = StationHost(loop, create_network(tmp_path, CHAIN, {}), "station.0", PartOptions())
        former, (mount, config) = host._links["a:b"].rig._station, host._setups["a:b"]
        former._finished.put(7, 3)
        new = replace(config.calibration, km=config.calibration.km + 1)
        host._setups["a:b"] = host._setups["a:b"]._replace(
            mount=mount._replace(site=mount.site._replace(calibration=new)),
            config=replace(config, calibration=new),
        )
        host._configure()
        station = host._links["a:b"].rig._station
        assert station is not former and station._finished.get(7) == 3
        host.stop()
        assert not host._legacies
