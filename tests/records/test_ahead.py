"""Reading ahead gives each link its own rows, in few queries."""

from random import Random

import pytest

from entlink.records.ahead import ReadAhead


@pytest.mark.parametrize("seed", range(5))
def test_each_link_gets_its_own_rows_and_few_others_are_read(seed):
    rng, asked = Random(seed), []
    rows = {f"a:{n:04}": rng.sample(range(100), rng.randrange(3)) for n in range(2000)}
    stale = {link: [7] for link in rows if rng.random() < 0.5}

    def fetch(links):
        asked.append(links)
        return [(link, row) for link in reversed(links) for row in rows[link]]

    source, wanted = ReadAhead(None, rows, stale), [*stale][: rng.randrange(1, len(stale))]
    assert [source.rows("rows", link, fetch, 7) for link in wanted] == [*map(rows.get, wanted)]
    read = [link for links in asked for link in links]
    assert len(asked) <= 12 and {*read} <= stale.keys() and len(read) <= 2 * len(wanted)
    assert source.rows("rows", other := min(rows.keys() - stale.keys()), fetch, 7) == rows[other]
