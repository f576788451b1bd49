"""The work of each kind of request, beside a usual number of others' entries and ten times that."""

import sys

import pytest

from tests.support.crowding import CROWDS, work_beside

ROUTINE = 9000
"""Bytecodes by which two runs of one request can differ."""
WALKS = {
    "long orders": {"*": 2500, "cancel": 4000, "look-up": 0, "own orders": 0, "own windows": 0},
    "clients with books": {"quote": 25, "standing quote": 25},
    "windows ahead": {"window": 200, "own windows": 50},
    "open windows": {"window": 500, "cancel": 200, "own windows": 50},
}
"""Bytecodes for each entry. A link's plan has every long order, of which there are under 384."""


@pytest.mark.skipif(sys.version_info >= (3, 12), reason="the bounds are in bytecodes of 3.11")
@pytest.mark.parametrize("crowd", CROWDS)
def test_a_request_walks_only_what_it_must(crowd):
    usual, tenfold, walks = work_beside(crowd, 1), work_beside(crowd, 10), WALKS.get(crowd, {})
    more = 9 * CROWDS[crowd][1]
    grown = {
        request: (work, tenfold[request])
        for request, work in usual.items()
        if tenfold[request] > work + ROUTINE + more * walks.get(request, walks.get("*", 0))
    }
    assert not grown
