"""Picks out the files that one machine needs."""

from collections.abc import Callable, Mapping, Set
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from entlink.runtime.config import files, incarnations, originals, publishing, upkeep
from entlink.runtime.config.excerpts import excerpts
from entlink.runtime.config.keyring import Keyring, load_keyring, node_config
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.runtime.config.network_file import is_settled, load_network, peek_network
from entlink.runtime.config.vault import among, check_up_to_date, load_outdated, readable_keyrings
from entlink.runtime.errors import NetworkError, first_of
from entlink.runtime.progress import counted
from entlink.system.paths import exists

_MAX_NAMED = 20


def export_host(layout: Layout, host: str, directory: Path) -> Layout:
    """Copy the network file, and the secrets and credentials of the parts on `host`.

    A host whose parts have all moved or been removed gets only the network file, which stops them.
    With take-over, a host also gets the secrets of the parts for which it stands by.
    """
    export_hosts(layout, {host: directory})
    return Layout(directory)


def export_all(layout: Layout, parent: Path) -> tuple[Network, list[Path]]:
    """Give each host a folder, also one that an edit by hand has just left without parts."""
    return _export(layout, None, parent.joinpath)


def export_hosts(layout: Layout, directories: Mapping[str, Path]) -> Network:
    """Returns what they got."""
    return _export(layout, directories.keys(), directories.__getitem__)[0]


def _export(
    layout: Layout, hosts: Set[str] | None, folder_of: Callable[[str], Path]
) -> tuple[Network, list[Path]]:
    with files.locked(layout.directory):
        may_be_outdated = _may_be_outdated(layout)
        network, data, own = load_network(layout), None, None
        if is_settled(layout):
            own = {n for n, at in network.parts.items() if hosts is None or hosts & {*at.hosts}}
        if publishing.is_draft(layout, network):
            network, data = publishing.publish(layout, edit=None if own is None else (network, own))
        elif own is None:
            upkeep.follow_addresses(layout, network)
        held, former = network.parts_by_holder(), incarnations.former_hosts(layout, network)
        directories = {at: folder_of(at) for at in ((*held, *former) if hosts is None else hosts)}
        check_up_to_date(layout, {part for host in directories for part in held.get(host, ())})
        _check_secrets(layout, network, own)
        for host, directory in directories.items():
            _check_target(network, host, Layout(directory))
            if host not in held and host not in former:
                network.placed_on(host)  # raises
        parts = {host: held.get(host, []) for host in directories}
        for host, directory in directories.items():
            _check_is_not_behind(layout, network, parts[host], Layout(directory))
            if may_be_outdated and parts[host]:
                _check_replaces_nothing(layout, network, parts[host], Layout(directory))
        if not (may_be_outdated or layout.is_exported):
            originals.write_all([layout.anchor])
        exported = [part for some in parts.values() for part in some]
        incarnations.note_export(layout, network, exported)
        files.remove(map(layout.first_start, network.nodes.keys() & exported))
        first = None
        for host, directory in counted("Exporting to hosts", directories.items(), many=10):
            _export_secrets(layout, network, host, parts[host], target := Layout(directory))
            if first:
                files.link_or_copy(first, target.network_file, files.PUBLIC)
            else:
                first = target.network_file
                files.write(first, data or layout.network_file.read_bytes(), files.PUBLIC)
    return network, [*directories.values()]


def _may_be_outdated(layout: Layout) -> bool:
    """Whether it is a copy of the first folder, and etcd cannot say which secrets it lacks."""
    originals.notice_backup(layout)
    if not originals.is_copy(layout.anchor):
        return False
    with suppress(NetworkError):
        if peek_network(layout).takeover and publishing.fetch(layout):
            return False
    return True


def _check_secrets(layout: Layout, network: Network, parts: Set[str] | None) -> None:
    """A file that was edited by hand, or put back, can name what has no secrets."""
    nodes = network.nodes.keys() & layout.parts_with_secrets() - load_outdated(layout).keys()
    own = [node for node in among(nodes, parts) if layout.is_for(network.nodes[node].host)]
    for node, excerpt in sorted(excerpts(network, own).items()):
        keyring = load_keyring(layout, node)
        try:
            node_config(excerpt, node, keyring)
        except NetworkError as error:
            raise NetworkError(
                f"nothing was exported, as {error} Remove that, and add it again if you need it"
            ) from None


def _check_target(network: Network, host: str, target: Layout) -> None:
    directory = target.directory
    if _is_anothers_first_folder(target, network):
        raise NetworkError(f"{directory} holds another network, whose files this would replace")
    if not target.is_for(host):
        raise NetworkError(
            f"{directory} holds another host's secrets: give {host} a folder of its own"
        )


def _check_is_not_behind(
    layout: Layout, network: Network, parts: list[str], target: Layout
) -> None:
    """A first folder from a backup must not overwrite what may be the only current secrets."""
    later = []
    for part, theirs in readable_keyrings(target, parts).items():
        if theirs.exported_at > network.revision.number or (
            theirs.revoked and _holds_revoked(load_keyring(layout, part), theirs)
        ):
            later.append(part)
    if later and _may_be_of(target, network):
        raise NetworkError(
            f"nothing was exported, as {target.directory} has later secrets of "
            f"{first_of(later, _MAX_NAMED)} than this folder, which may be from a backup. "
            "Copy secrets/PART.json and credentials/PART/ here from there"
            + (", and start etcd if it is down" if network.takeover else "")
        )


def _check_replaces_nothing(
    layout: Layout, network: Network, parts: list[str], target: Layout
) -> None:
    """Only the folder from which a host runs shows what an export would replace."""
    theirs = readable_keyrings(target, parts)
    is_lacking = any(_lacks(load_keyring(layout, part), held) for part, held in theirs.items())
    if is_lacking or not exists(target.run) or _has_other_settings(target, network):
        raise NetworkError(
            f"nothing was exported, as {layout.directory} is a copy. If it is from a backup, the "
            "hosts may have later secrets or settings, which this export would replace. "
            + ("Start etcd, which knows that. Or copy" if network.takeover else "Copy")
            + " network.json, secrets/PART.json and credentials/PART/ here from each host if any "
            f"have changed since the backup, and then delete {layout.anchor}"
        )


def _lacks(own: Keyring, theirs: Keyring) -> bool:
    shared = ((key, secret) for key, some in theirs.shared.items() for secret in some)
    return (
        any(secret not in own.shared.get(key, ()) for key, secret in shared)
        or not {*theirs.tokens} <= {*own.tokens, *(own.revoked or ())}
        or not {*theirs.identities} <= {*own.identities}
    )


def _has_other_settings(target: Layout, network: Network) -> bool:
    """Without etcd, nothing shows which of two network files is the later."""
    with suppress(NetworkError):
        return peek_network(target) != network
    return False


def _holds_revoked(own: Keyring, theirs: Keyring) -> bool:
    return not {*own.tokens}.difference(own.revoked or ()).isdisjoint(theirs.revoked or ())


def _may_be_of(target: Layout, network: Network) -> bool:
    with suppress(NetworkError):
        return peek_network(target).id in ("", network.id)
    return True


def _export_secrets(
    layout: Layout, network: Network, host: str, parts: list[str], target: Layout
) -> None:
    common = layout.generations, layout.hosts_key, layout.etcd_user, *layout.etcd_tls_files
    common += (layout.etcd_tag,)
    private, directory = [*filter(exists, common)], target.directory
    if any(network.recorders[name].database for name in network.recorders.keys() & parts):
        private.append(layout.database_url)
    nodes = [part for part in parts if part in network.nodes]
    private += [mark for node in nodes for mark in layout.removal_marks(node)]
    copies = {directory / path.relative_to(layout.directory): path.read_bytes() for path in private}
    for node in nodes:
        for app in network.nodes[node].applications:
            with suppress(FileNotFoundError):
                copies[target.credential(node, app)] = layout.credential(node, app).read_bytes()
    copies |= {target.secrets(part): _secrets_of(layout, network, part) for part in parts}
    directory.mkdir(0o700, parents=True, exist_ok=True)
    files.flush([directory.absolute().parent])
    if not directory.samefile(layout.directory):
        copies[target.host_mark(host)] = b""
    files.write_all(copies, files.PRIVATE)


def _secrets_of(layout: Layout, network: Network, part: str) -> bytes:
    if not publishing.is_draft(layout, network):
        return layout.secrets(part).read_bytes()
    return files.encode(replace(load_keyring(layout, part), exported_with=network.revision.number))


def _is_anothers_first_folder(target: Layout, network: Network) -> bool:
    """An exported one can be made again."""
    with suppress(NetworkError):
        return not target.is_exported and load_network(target).id not in ("", network.id)
    return False
