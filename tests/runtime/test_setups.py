"""What a station's process makes of the network's files."""

from collections import Counter

import pytest

from entlink.runtime.config.keyring import as_written, load_keyring
from entlink.runtime.config.network_file import load_network
from entlink.runtime.drivers.setups import setups_of
from entlink.runtime.setup import create_network
from entlink.station.rate_meter import TICK_NS, RateMeter
from tests.support.cluster import FAST


@pytest.mark.parametrize(("links", "wake_ups"), [(8, 1), (24, 3)])
def test_a_process_reads_the_rates_of_a_few_links_at_each_wake_up(tmp_path, links, wake_ups):
    chain = {(f"n{number:02}", f"n{number + 1:02}"): FAST for number in range(links)}
    layout, moments = create_network(tmp_path, chain, links_per_station=links), Counter()
    files = load_network(layout), "station.0", load_keyring(layout, "station.0")
    for _, config in setups_of(layout, *files, as_written).values():
        meter = RateMeter(config.calibration, config.phase_ns)
        moments[first := meter.next_reading(0)] += 1
        assert 0 < first <= meter.next_reading(first) - first == TICK_NS
    assert list(moments.values()) == [8] * wake_ups
