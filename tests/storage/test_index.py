"""A link's index, put together from the listings of the archive's files."""

from random import Random

import pytest

from entlink.storage import index
from entlink.storage.index import LinkIndex


def index_of(entries):
    made = LinkIndex()
    for position, place in sorted(entries):
        made.add(position, place)
    return made


@pytest.mark.parametrize("seed", range(20))
def test_files_in_any_order_give_the_same_index(seed):
    rng, whole = Random(seed), LinkIndex()
    entries = [(rng.randint(1, 150), place) for place in range(200)]
    for start in rng.sample(range(0, 200, 20), 10):
        whole.extend(index_of(entries[start : start + 20]))
    assert whole == index_of(entries)


def test_a_copied_archive_takes_a_few_steps_a_file(monkeypatch):
    searches, search, whole = [], index._offset_past, LinkIndex()
    files = [
        index_of((base + 100 * file + n, 0) for base in (1, 10**6) for n in range(100))
        for file in range(50)
    ]
    monkeypatch.setattr(index, "_offset_past", lambda *a: searches.append(1) or search(*a))
    for file in files:
        whole.extend(file)
    assert whole.size == 10_000 and len(searches) <= 3 * len(files)
