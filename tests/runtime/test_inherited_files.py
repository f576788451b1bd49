"""A forked part lets go of its supervisor's files, at a cost that their number bounds."""

import os
import socket
from contextlib import closing

from entlink.runtime.io.loop import Loop
from entlink.runtime.parts.control import Baton, PartOptions
from entlink.runtime.setup import create_network
from entlink.runtime.supervision import fleet
from tests.support.cluster import CHAIN


def test_it_closes_only_those_that_are_open_even_without_close_range(tmp_path, monkeypatch):
    closed = []
    with closing(Loop()) as loop, socket.socket() as reports, socket.socket() as other:
        parts = fleet.Fleet(loop, create_network(tmp_path, CHAIN), None, PartOptions(), pin=False)
        open_files = len(os.listdir("/proc/self/fd"))
        with monkeypatch.context() as patch:
            patch.setattr(os, "close", closed.append)
            patch.setattr(os, "closerange", lambda *ends: closed.extend(range(*ends)[:10_000]))
            patch.setattr(os, "nice", lambda _: None)
            patch.setattr(fleet, "run_part", lambda *_: None)
            parts._mains({"a": Baton()})["a"](reports)
        assert other.fileno() in closed
        assert not {0, 1, 2, reports.fileno()} & set(closed)
        assert len(closed) <= open_files
