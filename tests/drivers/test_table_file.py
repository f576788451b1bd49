"""The example driver's stand-in for the hardware survives a kill at any moment."""

import os

import pytest

from entlink.hardware.device import Begin, Sample, Streams
from entlink.hardware.driver import Site
from entlink.model.time import NEVER
from tests.support.cluster import FAST


class Killed(BaseException):
    pass


def test_a_write_that_is_cut_short_leaves_the_earlier_table(tmp_path, monkeypatch):
    from tabletop.device import Device

    site, write = Site("a:b", FAST, 0, {}, tmp_path), os.pwrite

    def torn(file, data, at):
        write(file, data[: len(data) // 2], at)
        raise Killed

    for nonce in range(1, 5):
        device = Device(site)
        device.obey(Begin(nonce, nonce, [], 0), device.now())
        with monkeypatch.context() as patch, pytest.raises(Killed):
            patch.setattr(os, "pwrite", torn)
            device.obey(Streams((), [()] * 99), device.now())
        with device._table(device.now()) as table:
            assert (table.ends[0].nonce, table.ends[0].table.bases) == (nonce, [])
        device.close()


def test_a_sample_that_comes_again_keeps_its_results(tmp_path):
    from tabletop.device import Device

    device = Device(Site("a:b", FAST, 0, {}, tmp_path))
    sample = Sample(1, 24, 0.0, NEVER)
    device.obey(sample, device.now())
    with device._table(device.now()) as table:
        table.ends[0].test_bits[7] = 1
    device.obey(sample, device.now())
    with device._table(device.now()) as table:
        assert table.ends[0].test_bits == {7: 1}
    device.close()
