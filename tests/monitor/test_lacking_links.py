"""The links of which a list warns."""

from unittest.mock import Mock

import pytest

from entlink.monitor.records import lacking_links
from entlink.wire.queries import Coverage, Selection


@pytest.mark.parametrize("is_filling", [False, True])
def test_a_store_that_is_filling_may_lack_a_removed_link(is_filling):
    store = Mock()
    store.ask.return_value.links = [Coverage("a:b", "complete")]
    store.client.network.removals = {"c:d": 1}
    store.client.recorder.health.is_filling = is_filling
    assert lacking_links(store, Selection(), ["a:b"]) == ["c:d"] * is_filling
