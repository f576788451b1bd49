"""A private PostgreSQL server, which listens only on a socket in a folder of its own."""

import itertools
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import psycopg
import pytest


def _programs():
    found = sorted(Path("/usr/lib/postgresql").glob("*/bin/initdb")) or [shutil.which("initdb")]
    return found[-1] and Path(found[-1]).parent


def need_postgres():
    """With ENTLINK_TEST_POSTGRES set, a test fails without it, and is not skipped."""
    if not (_programs() or os.environ.get("ENTLINK_TEST_POSTGRES")):
        pytest.skip("PostgreSQL is not installed")


class LocalPostgres:
    def __init__(self, *settings, within=None):
        self.folder = Path(tempfile.mkdtemp(prefix="entlink-postgres-", dir=within))
        self._settings = "listen_addresses=", f"unix_socket_directories={self.folder}", *settings
        self._numbers = itertools.count()
        self._how = {"cwd": self.folder, "stdout": subprocess.DEVNULL}
        if os.geteuid() == 0:  # It refuses to run as root.
            self._how |= {"user": "postgres", "group": "postgres"}
            shutil.chown(self.folder, "postgres")
        initdb = _programs() / "initdb", "-N", "-U", "entlink", "-A", "trust", "-E", "UTF8", "data"
        subprocess.run(initdb, check=True, env={"LC_ALL": "C"}, **self._how)
        self.start()

    def start(self):
        command = _programs() / "postgres", "-D", "data", *(f"--{each}" for each in self._settings)
        with open(self.folder / "log", "a") as log:
            self.process = subprocess.Popen(command, stderr=log, **self._how)
        while True:
            assert self.process.poll() is None, (self.folder / "log").read_text()
            try:
                return psycopg.connect(self.url("postgres")).close()
            except psycopg.OperationalError:
                time.sleep(0.05)

    def crash(self):
        self.process.send_signal(signal.SIGQUIT)
        self.process.wait()

    def url(self, database):
        return f"postgresql:///{database}?host={self.folder}&user=entlink"

    def new_database(self):
        name = f"records{next(self._numbers)}"
        with psycopg.connect(self.url("postgres"), autocommit=True) as connection:
            connection.execute(f"CREATE DATABASE {name}")
        return self.url(name)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.crash()
        shutil.rmtree(self.folder)
