"""What hosts gain by passing versions on in the answers to probes."""

import os
import time

import pytest

from entlink import Client, Credential, Denied
from entlink.cli import reload
from entlink.runtime.config.addresses import LOOPBACK
from entlink.runtime.config.network_file import load_network, save_network
from entlink.runtime.faults import UNREACHABLE, Fault
from entlink.runtime.linux import now_ns
from tests.support.commands import command
from tests.support.sites import SPARE, A, B, C


@pytest.mark.parametrize("case", ["small", "large_file", "whole_cut"])
def test_a_cut_off_host_hears_of_a_removal(site, monkeypatch, case):
    credential = Credential.load(site.first.credential("a", "alice"))
    monkeypatch.setattr(reload, "TIMEOUT_S", 1)
    hidden = (LOOPBACK, B, C, SPARE) if case == "whole_cut" else (LOOPBACK,)
    site.running[A].set_faults([Fault(0, UNREACHABLE, at, 3600) for at in hidden], now_ns())
    time.sleep(1)
    if case == "large_file":
        draft = load_network(site.first)
        draft.removals |= {f"m{os.urandom(12).hex()}:n{n}": 1 for n in range(5000)}
        save_network(site.first, draft)
    command(site.first, "app", "remove", "alice")
    print("bytes:", len(site.board.latest().packed()))
    time.sleep(3)
    with pytest.raises(Denied), Client(credential):
        pass
