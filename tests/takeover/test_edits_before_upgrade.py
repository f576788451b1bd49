"""A new release's commands publish only what the running hosts can read."""

import zlib

import pytest

from entlink.monitor.hosts import survey_hosts
from entlink.runtime.config import changes, generations, publishing
from entlink.runtime.config.board import Board, HostReport, Version
from entlink.runtime.config.export import export_host
from entlink.runtime.config.hosts_keys import RetiredSeal, read_keys
from entlink.runtime.config.network import Takeover
from entlink.runtime.config.network_file import load_network
from entlink.runtime.config.rotation import Phase, rotate
from entlink.runtime.config.secret_marks import load_usable_keyring
from entlink.runtime.errors import NetworkError
from entlink.runtime.setup import TakeoverPlan, create_network
from entlink.runtime.takeover import rules
from tests.support.cluster import CHAIN, PATIENCE_S
from tests.support.commands import command
from tests.support.sites import AN_HOUR, A, B, start_etcd


def board_of(layout):
    return Board(layout, load_network(layout), PATIENCE_S)


def start_hosts(layout, **facts):
    board = board_of(layout)
    for host in (A, B):
        board.take_lease(host, HostReport(board.latest().revision, **facts))


@pytest.fixture
def first(tmp_path):
    """etcd has a version and reports as 0.4.0 writes them."""
    with start_etcd(tmp_path / "etcd") as etcd:
        plan = TakeoverPlan(Takeover((etcd.url,), AN_HOUR))
        layout = create_network(tmp_path / "first", CHAIN, hosts=(A, B), takeover=plan)
        head = (network := load_network(layout)).revision
        network.revision, network.secret_marks = head.next(), {}
        assert board_of(layout).append(Version.of(network), head)
        start_hosts(layout)
        yield layout


def test_versions_get_their_new_fields_only_after_the_upgrade(first):
    changes.add_application(first, "carol")
    for phase in Phase:
        rotate(first, phase)
    data = board_of(first).latest().data
    assert b"carol" in data and len(read_keys(first)) == 1
    assert not any(field in data for field in (b"generation", b"secret_marks", b"retired_keys"))
    start_hosts(first, wire_version=5)
    publishing.name_secrets(first)
    assert board_of(first).latest().network.secret_marks.keys() == load_network(first).parts.keys()


def test_a_rotation_that_began_before_the_upgrade_replaces_the_hosts_key(first):
    rotate(first, Phase.PREPARE)
    rotate(first, Phase.SWITCH)
    (old,) = read_keys(first)
    start_hosts(first, wire_version=5)
    with pytest.raises(NetworkError, match="Run switch again"):
        rotate(first, Phase.RETIRE)
    rotate(first, Phase.SWITCH)
    rotate(first, Phase.RETIRE)
    (accepted,) = board_of(first).keys.accepted
    assert accepted != old


def test_a_namesake_that_is_added_before_the_upgrade_is_a_new_application(first):
    def span():
        return generations.load(first).nodes["a"]["carol"]

    changes.add_application(first, "carol")
    former = span()
    assert former.first == 0, "the orders that 0.4.0 takes for her have no generation"
    changes.remove_application(first, "carol")
    changes.add_application(first, "carol")
    start_hosts(first, wire_version=5)
    publishing.name_secrets(first)
    assert span().first > former.generation


@pytest.mark.parametrize("exports_removal", [False, True])
def test_a_host_ends_a_removed_applications_orders_before_its_namesakes_export(
    first, tmp_path, exports_removal
):
    def export():
        return export_host(first, load_network(first).nodes["a"].host, tmp_path / "host")

    def span_at(host):
        read, network = generations.load_for(host, "a"), board_of(first).latest().network
        usable = load_usable_keyring(host, network, "a")
        return generations.take_on(host, network, "a", usable, read, None).spans["carol"]

    changes.add_application(first, "carol")
    former = span_at(host := export())
    changes.remove_application(first, "carol")
    if exports_removal:
        export()
    changes.add_application(first, "carol")
    assert span_at(host).first > former.generation


@pytest.fixture
def left_out(first, monkeypatch):
    """B was paused during the upgrade, and has woken."""
    board = board_of(first)
    board.take_lease(A, HostReport(board.latest().revision, wire_version=5))
    notices = board.notices()
    notices.leased.discard(B)
    with monkeypatch.context() as patch:
        patch.setattr(Board, "notices", lambda _: notices)
        publishing.name_secrets(first)
    assert board.latest().network.secret_marks


def test_a_host_that_was_left_out_of_the_upgrade_can_read_the_next_version(first, left_out):
    board = board_of(first)
    packed = board.keys.unseal("file", board._etcd.get(f"{board._prefix}file"))
    assert b"secret_marks" not in zlib.decompress(packed), "which is how 0.4.0 reads it"
    assert board.latest().data == first.network_file.read_bytes()


def test_a_snapshot_from_before_many_rotations_counts_as_lost(first, left_out):
    sealed = board_of(first).keys.seal("file", b"{}")
    for phase in [*Phase] * 5:
        rotate(first, phase)
    with pytest.raises(RetiredSeal):
        board_of(first).keys.unseal("file", sealed)


def test_an_upgrade_names_a_left_out_host_that_a_rotation_has_made_deaf(first, left_out, capsys):
    rotate(first, Phase.PREPARE)
    assert command(first, "upgrade", "--timeout", "0.1") == 2
    assert f"cannot answer this one: {B}" in capsys.readouterr().err


def test_a_host_that_was_left_out_is_named_and_gets_no_part(first, left_out):
    view = survey_hosts(first, PATIENCE_S)
    assert view.is_impaired
    assert [host.name for host in view.hosts if "earlier release" in (host.why or "")] == [B]
    notices = board_of(first).notices()
    assert rules.unfitness(load_network(first), notices, notices.reports[B], ["a"])


def test_a_host_that_was_left_out_gets_no_witness_for_a_take_over(first, left_out):
    network, notices = load_network(first), board_of(first).notices()
    whole = {"a": ["a:b"]}
    assert rules.testimony(network, notices, {A}, whole) == {"a": []}
    assert rules.testimony(network, notices, {B}, whole) == whole


def test_hosts_that_have_gone_back_do_not_count_as_upgraded(first, left_out):
    start_hosts(first)
    marks = load_network(first).secret_marks
    changes.add_application(first, "carol", ask=dict.fromkeys)
    assert generations.load(first).nodes["a"]["carol"].first == 0
    assert load_network(first).secret_marks["a"] != marks["a"]
    changes.remove_application(first, "carol")
    with pytest.raises(NetworkError, match="earlier release"):
        changes.add_application(first, "carol", ask=dict.fromkeys)
    rotate(first, Phase.PREPARE)
    assert len(read_keys(first)) == 1
