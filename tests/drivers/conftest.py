"""Installs the example driver, and some faulty ones, for this process and those that it starts."""

import tomllib
from pathlib import Path

import pytest
from msgspec.structs import astuple

from tests.support.cluster import FAST

ROOT = Path(__file__).parents[2]
EXAMPLE = ROOT / "examples" / "driver"


@pytest.fixture(autouse=True)
def install(tmp_path, monkeypatch):
    """Takes a package's name and its drivers, and leaves what pip would."""
    site = tmp_path / "site"

    def install(package, **drivers):
        folder = site / f"{package}-1.0.dist-info"
        folder.mkdir(parents=True)
        (folder / "METADATA").write_text(f"Name: {package}\nVersion: 1.0\n")
        lines = ["[entlink.drivers]", *map(" = ".join, drivers.items())]
        (folder / "entry_points.txt").write_text("\n".join(lines))
        monkeypatch.syspath_prepend(site)

    project = tomllib.loads((EXAMPLE / "pyproject.toml").read_text())["project"]
    install(project["name"], **project["entry-points"]["entlink.drivers"])
    monkeypatch.syspath_prepend(EXAMPLE)
    monkeypatch.setenv("PYTHONPATH", f"{site}:{EXAMPLE}:{ROOT}", prepend=":")
    return install


@pytest.fixture
def links_csv(tmp_path):
    path = tmp_path / "links.csv"
    row = ",".join(map(str, astuple(FAST)[:-1]))
    path.write_text(f"a,b,{','.join(FAST.__struct_fields__[:-1])}\na,b,{row}\n")
    return str(path)
