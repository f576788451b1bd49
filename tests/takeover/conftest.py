from contextlib import ExitStack

import pytest

from tests.support.cluster import CHAIN
from tests.support.sites import Site


@pytest.fixture
def make_site(tmp_path):
    with ExitStack() as stack:
        yield lambda links=CHAIN, **options: Site(tmp_path, stack, links, **options)


@pytest.fixture
def site(make_site):
    """The nodes a, b and c in a chain, each on a host of its own, and a spare host."""
    return make_site()
