"""Without etcd, an export reaches each host that needs one, and destroys no later secrets."""

import os
import shutil
import time
from contextlib import nullcontext, suppress

import pytest
from msgspec.structs import replace

from entlink.runtime.config import changes, rotation
from entlink.runtime.config.export import export_all, export_host
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network, save_network
from entlink.runtime.errors import NetworkError
from entlink.runtime.setup import create_network
from tests.support.cluster import FAST, eventually

OTHER = "127.0.0.2"


@pytest.fixture
def layout(tmp_path):
    layout = create_network(tmp_path / "first", {("a", "b"): FAST})
    changes.add_links(layout, {("b", "c"): FAST}, OTHER)
    for recorder, entry in load_network(layout).recorders.items():
        if entry.host == OTHER:
            changes.remove_recorder(layout, recorder, {})
    return layout


def test_a_host_whose_last_node_is_removed_gets_that_news(layout, tmp_path):
    changes.add_links(layout, {("a", "d"): FAST}, lone := "127.0.0.3")
    export_all(layout, out := tmp_path / "out")
    changes.remove_node(layout, "d")
    assert not load_network(layout).parts_on(lone)
    export_all(layout, out)
    assert "d" not in load_network(Layout(out / lone)).nodes


def test_a_revoked_token_is_not_exported_over_its_successor(layout, tmp_path):
    changes.add_application(layout, "key")
    backup = layout.secrets("c").read_bytes()
    changes.renew_application(layout, "key")
    current = (host := export_host(layout, OTHER, tmp_path / "out")).secrets("c").read_bytes()
    layout.secrets("c").write_bytes(backup)
    with pytest.raises(NetworkError, match="has later secrets of c"):
        export_host(layout, OTHER, host.directory)
    assert host.secrets("c").read_bytes() == current
    changes.renew_application(layout, "key")
    export_host(layout, OTHER, host.directory)


@pytest.mark.parametrize("copy", [shutil.copy, shutil.copy2, os.link])
@pytest.mark.parametrize("has_exported", [True, False])
def test_a_folder_from_a_backup_exports_only_once_it_has_the_hosts_secrets(
    layout, tmp_path, copy, has_exported
):
    changes.add_application(layout, "key")
    if has_exported:
        export_all(layout, tmp_path / "out")
    backup = Layout(shutil.copytree(layout.directory, tmp_path / "backup", copy_function=copy))
    changes.renew_application(layout, "key")
    host = export_host(layout, OTHER, tmp_path / "host")
    with pytest.raises(NetworkError, match="is a copy"):
        export_host(backup, OTHER, tmp_path / "new")
    assert not (tmp_path / "new").exists()
    shutil.copy(host.secrets("c"), backup.secrets("c"))
    backup.anchor.unlink()
    for name in "new", "newer":
        again = export_host(backup, OTHER, tmp_path / name)
        assert again.secrets("c").read_bytes() == host.secrets("c").read_bytes()


def test_a_renamed_folder_is_no_copy(layout, tmp_path):
    export_all(layout, tmp_path / "out")
    export_all(Layout(layout.directory.rename(tmp_path / "renamed")), tmp_path / "again")
    assert (tmp_path / "again" / OTHER).exists()


@pytest.mark.parametrize("chore", ["chmod", "chown", "touch", "link"])
def test_looking_after_a_folder_makes_it_no_copy(layout, tmp_path, chore):
    export_all(layout, tmp_path / "out")
    eventually(lambda: (tmp_path / "now").touch() or is_later(tmp_path / "now", layout.anchor))
    for number, path in enumerate([layout.directory, *layout.directory.rglob("*")]):
        if chore == "chmod":
            path.chmod(path.stat().st_mode & 0o700)
        elif chore == "chown":
            os.chown(path, os.getuid(), os.getgid())
        elif chore == "touch":
            os.utime(path)
        elif path.is_file():
            os.link(path, tmp_path / str(number))
    export_all(layout, tmp_path / "again")
    assert (tmp_path / "again" / OTHER).exists()


def test_a_backup_that_is_written_over_the_folder_is_a_copy(layout, tmp_path):
    backup = shutil.copytree(layout.directory, tmp_path / "backup")
    export_all(layout, tmp_path / "out")
    shutil.copytree(backup, layout.directory, dirs_exist_ok=True)
    with pytest.raises(NetworkError, match="is a copy"):
        export_all(layout, tmp_path / "again")


def is_later(file, other):
    """Files are dated in steps of some milliseconds."""
    return file.stat().st_ctime_ns > other.stat().st_ctime_ns


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_a_backup_of_an_edited_folder_is_a_copy(layout, tmp_path, is_upgraded):
    if is_upgraded:
        layout.anchor.unlink()  # as 0.6.0 leaves it
    changes.add_application(layout, "key")
    backup = Layout(shutil.copytree(layout.directory, tmp_path / "backup"))
    changes.renew_application(layout, "key")
    export_all(layout, tmp_path / "out")
    with suppress(NetworkError):
        export_all(backup, tmp_path / "again")
    assert not (tmp_path / "again").exists()


@pytest.mark.parametrize("is_edited_first", [False, True])
def test_a_backup_from_before_the_anchor_is_a_copy(layout, tmp_path, is_edited_first):
    layout.anchor.unlink()
    backup = Layout(shutil.copytree(layout.directory, tmp_path / "backup"))
    os.utime(backup.credentials, (0, time.time() - 60))  # It is put back a minute later.
    export_all(layout, tmp_path / "out")
    if is_edited_first:
        changes.add_application(backup, "key")
    with pytest.raises(NetworkError, match="is a copy"):
        export_all(backup, tmp_path / "again")
    backup.anchor.unlink()
    export_all(backup, tmp_path / "again")


@pytest.mark.parametrize("later", [None, "application", "rotation", "move", "drain"])
def test_a_backup_replaces_nothing_later_in_a_hosts_own_folder(layout, tmp_path, later):
    backup = Layout(shutil.copytree(layout.directory, tmp_path / "backup"))
    if later == "application":
        changes.add_application(layout, "key")
    elif later == "rotation":
        rotation.rotate(layout, "prepare")
    elif later == "drain":
        save_network(layout, replace(load_network(layout), drains={"a:b": 1}))
    elif later == "move":
        export_all(layout, tmp_path / "out")
        changes.move_parts(layout, {"a": "127.0.0.9"})
    host = export_host(layout, OTHER, tmp_path / "host")
    host.run.mkdir()
    before = host.secrets("c").read_bytes(), host.network_file.read_bytes()
    with pytest.raises(NetworkError, match="is a copy") if later else nullcontext():
        export_host(backup, OTHER, host.directory)
    assert (host.secrets("c").read_bytes(), host.network_file.read_bytes()) == before
