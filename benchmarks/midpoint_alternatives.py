"""The midpoint's cost with a wake-up for each success, and with other ways to save nature."""

import os
import sqlite3
import tempfile
from pathlib import Path

from benchmarks import midpoint_cost
from entlink.simulator import store
from entlink.station.epoch import Epoch


def wake_for_each_success(self, wishes, lazy=Epoch.wake_at):
    return min(lazy(self, wishes), self._optics.forecast_measured(1, self.plan.expires - 1))


def main() -> None:
    lazy, mapped = Epoch.wake_at, store.NatureStore.save
    print("lazy, mapped file")
    midpoint_cost.main()
    print("a wake-up for each success")
    Epoch.wake_at = wake_for_each_success
    midpoint_cost.main()
    Epoch.wake_at = lazy
    midpoint_cost.CASES = dict([midpoint_cost.CASES.popitem()])
    with tempfile.TemporaryDirectory() as directory:
        folder = Path(directory)
        database = sqlite3.connect(folder / "nature.db", isolation_level=None)
        database.executescript(
            "pragma journal_mode=wal; pragma synchronous=off; create table s(k primary key, v)"
        )

        def in_sqlite(_, snapshot):
            database.execute("replace into s values(1, ?)", (store._ENCODER.encode(snapshot),))

        def by_rename(_, snapshot):
            (folder / "new").write_bytes(store._ENCODER.encode(snapshot))
            os.replace(folder / "new", folder / "nature")

        for save in (in_sqlite, by_rename, mapped):
            print(save.__name__)
            store.NatureStore.save = save
            midpoint_cost.main()


if __name__ == "__main__":
    main()
