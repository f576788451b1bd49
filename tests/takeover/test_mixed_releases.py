"""What commands do with the hosts and the leftovers of an earlier release."""

import pytest
from msgspec.structs import replace

from entlink.monitor.hosts import survey_hosts
from entlink.runtime.config import application_ids, changes, files
from entlink.runtime.config.board import Board, HostReport, Version
from entlink.runtime.config.export import export_host
from entlink.runtime.config.hosts_keys import RetiredSeal, read_keys
from entlink.runtime.config.keyring import load_keyring
from entlink.runtime.config.network import FormerDisk, Takeover
from entlink.runtime.config.network_file import load_network
from entlink.runtime.config.rotation import Phase, rotate
from entlink.runtime.config.secret_marks import usable_keyring
from entlink.runtime.config.vault import load_rotation
from entlink.runtime.errors import NetworkError
from entlink.runtime.setup import TakeoverPlan, create_network
from entlink.runtime.takeover import rules
from entlink.wire import header
from tests.support.cluster import CHAIN, FAST, PATIENCE_S, eventually
from tests.support.commands import await_link, command
from tests.support.sites import AN_HOUR, A, B, start_etcd


def board_of(layout):
    return Board(layout, load_network(layout), PATIENCE_S)


def start_host(layout, host, wire_version):
    board = board_of(layout)
    board.take_lease(host, HostReport(board.latest().revision, wire_version=wire_version))


@pytest.fixture
def first(tmp_path):
    """The version in etcd names no secrets, as those of 0.4.0 do not."""
    with start_etcd(tmp_path / "etcd") as etcd:
        plan = TakeoverPlan(Takeover((etcd.url,), AN_HOUR))
        layout = create_network(tmp_path / "first", CHAIN, hosts=(A, B), takeover=plan)
        head = (network := load_network(layout)).revision
        network.revision, network.secret_marks = head.next(), {}
        assert board_of(layout).append(Version.of(network), head)
        yield layout


def test_the_next_version_names_the_secrets(first):
    changes.add_application(first, "carol")
    assert board_of(first).latest().network.secret_marks.keys() == load_network(first).parts.keys()


def test_a_rotation_that_began_without_a_new_hosts_key_replaces_it(first):
    (old,) = read_keys(first)
    rotate(first, Phase.PREPARE)
    rotate(first, Phase.SWITCH)
    files.write_private({first.rotation_file: replace(load_rotation(first), hosts_key="")})
    first.hosts_key.write_bytes(old)
    with pytest.raises(NetworkError, match="Run switch again"):
        rotate(first, Phase.RETIRE)
    rotate(first, Phase.SWITCH)
    rotate(first, Phase.RETIRE)
    (accepted,) = board_of(first).keys.accepted
    assert accepted != old


@pytest.mark.parametrize("exports_removal", [False, True])
def test_a_host_ends_a_removed_applications_orders_before_its_namesakes_export(
    first, tmp_path, exports_removal
):
    def export():
        return export_host(first, load_network(first).nodes["a"].host, tmp_path / "host")

    def ids_at(host):
        held, network = load_keyring(host, "a"), board_of(first).latest().network
        ids, usable = application_ids.load(host, "a", held), usable_keyring(network, "a", held)
        return application_ids.in_version(ids, network, "a", held, usable).by_name["carol"]

    changes.add_application(first, "carol")
    former = ids_at(host := export())
    changes.renew_application(first, "carol")
    assert ids_at(host) == former
    changes.remove_application(first, "carol")
    if exports_removal:
        export()
    changes.add_application(first, "carol")
    awaited = ids_at(host)
    assert former.last < awaited.first <= ids_at(export()).last


@pytest.fixture
def left_out(first):
    """B was paused during the upgrade, and has woken."""
    start_host(first, A, header.VERSION)
    start_host(first, B, header.VERSION - 1)


def test_a_snapshot_from_before_many_rotations_counts_as_lost(first, left_out):
    sealed = board_of(first).keys.seal("index", b"{}")
    for phase in [*Phase] * 5:
        rotate(first, phase)
    with pytest.raises(RetiredSeal):
        board_of(first).keys.unseal("index", sealed)


def test_running_hosts_are_upgraded_only_from_0_5_0(first, capsys):
    start_host(first, A, 5)
    start_host(first, B, 4)
    assert command(first, "upgrade", "--force") == 2
    assert f"{B}. Install 0.5.0" in capsys.readouterr().err
    assert board_of(first).notices().upgrade is None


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


def test_the_wardens_drop_what_a_host_that_was_left_out_cannot_read(make_site):
    site = make_site(CHAIN | {("a", "c"): FAST})
    for node in "ab":
        await_link(site.first, node, "c")
    site.lose(A, B)
    head = (taken := site.latest).revision
    taken.revision = head.next()  # The hosts may have been taken over one after the other.
    taken.arrivals["a"] = replace(taken.arrivals["a"], unserved={"a:b": FormerDisk(A, 0)})
    assert site.board.append(Version.of(taken), head)
    site.board.take_lease(A, HostReport(taken.revision, wire_version=header.VERSION - 1))
    eventually(lambda: not any(at.unserved for at in site.latest.arrivals.values()))
    assert site.latest.incarnations == taken.incarnations
