"""The audit's memory follows the pairs that were made, however far apart their numbers lie."""

import tracemalloc

from entlink.lab.audit.evidence.truth import STORED, EpochPairs, LinkTruth
from tests.support.histories import LINK


def test_far_numbers_take_little_memory_and_keep_what_was_noted():
    epoch = EpochPairs("a:b/1/", LinkTruth("a:b", LINK), 0)
    made = [1, 2, 3, 257, 1 << 18, (1 << 40) + 1]
    tracemalloc.start()
    for seq in made:
        epoch.make_room(seq)
        epoch.modes[seq], epoch.born[seq] = STORED, seq
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak < 100_000
    assert [epoch.born[seq] for seq in made] == made
    assert [epoch.modes[seq] for seq in (0, 3, 4, 256, 1 << 40)] == [0, STORED, 0, 0, 0]
