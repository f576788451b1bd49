import pytest

from tests.support.histories import Run


@pytest.fixture
def run():
    return Run()
