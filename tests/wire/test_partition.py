"""The native sort of an archive's names agrees with a plain one."""

from random import Random

import pytest

from entlink._native import partition


@pytest.mark.parametrize("seed", range(20))
def test_each_item_is_in_its_bucket_in_its_order(seed):
    rng = Random(seed)
    size, count = rng.randint(4, 20), 1 << rng.randint(0, 12)
    items = [rng.randbytes(size) for _ in range(rng.choice((0, 1, 3000)))]
    expected = [bytearray() for _ in range(count)]
    for item in items:
        expected[int.from_bytes(item[:4], "little") % count] += item
    assert partition(b"".join(items), size, count) == expected


@pytest.mark.parametrize(("length", "size", "count"), [(6, 3, 1), (9, 4, 1), (8, 4, 0), (8, 4, 3)])
def test_bad_sizes_are_refused(length, size, count):
    with pytest.raises(ValueError, match="whole items"):
        partition(bytes(length), size, count)
