import itertools

import pytest

from tests.support.postgres import LocalPostgres, need_postgres
from tests.support.recording import Host


@pytest.fixture(scope="package")
def postgres():
    need_postgres()
    with LocalPostgres("fsync=off", "shared_buffers=16MB") as server:
        yield server


@pytest.fixture(params=["sqlite", "postgres"])
def new_place(request, tmp_path):
    if request.param == "postgres":
        return request.getfixturevalue("postgres").new_database
    numbers = itertools.count()
    return lambda: tmp_path / f"records{next(numbers)}.db"


@pytest.fixture
def open_host():
    hosts = []

    def open_host(*args, **settings):
        hosts.append(Host(*args, **settings))
        return hosts[-1]

    yield open_host
    for host in hosts:
        host.close()


@pytest.fixture
def host(open_host, new_place):
    return open_host(new_place())
