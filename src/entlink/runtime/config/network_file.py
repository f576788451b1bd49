"""Reads and writes network.json."""

from collections.abc import Iterable, Mapping
from typing import TypeVar

import msgspec
from msgspec import Raw

from entlink.model.names import ends_of, links_at
from entlink.runtime.config import files
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import (
    LinkEntry,
    Network,
    NetworkSettings,
    NodeEntry,
    check_network,
    is_hardware,
)
from entlink.runtime.errors import NetworkError

T = TypeVar("T")


class _Unparsed(NetworkSettings, kw_only=True):
    nodes: dict[str, Raw]
    links: dict[str, Raw]


def load_network(layout: Layout) -> Network:
    return _checked(layout, files.read(layout.network_file, Network))


def load_neighbourhood(layout: Layout, part: str) -> Network:
    """Only one part's links and their ends. The other entries are skipped, not parsed."""
    whole = files.read(layout.network_file, _Unparsed)
    if not any(part in entries for entries in (whole.nodes, whole.stations, whole.devices)):
        raise NetworkError(f"{layout.network_file} has no node, station or device {part!r}")
    if is_hardware(part):
        links = _parse(layout, whole.links, whole.links, LinkEntry)
        links = {
            n: link for n, link in links.items() if part in (link.station, *link.devices.values())
        }
    else:
        links = _parse(layout, whole.links, links_at(part, whole.links), LinkEntry)
    near = [part, *(end for name in links for end in ends_of(name))]
    network = Network(
        policy=whole.policy,
        retention_s=whole.retention_s,
        reserve=whole.reserve,
        stations=whole.stations,
        devices=whole.devices,
        nodes=_parse(layout, whole.nodes, (n for n in near if n in whole.nodes), NodeEntry),
        links=links,
    )
    return _checked(layout, network)


def _parse(
    layout: Layout, entries: Mapping[str, Raw], names: Iterable[str], kind: type[T]
) -> dict[str, T]:
    parsed = {}
    for name in names:
        try:
            parsed[name] = msgspec.json.decode(entries[name], type=kind)
        except msgspec.DecodeError as error:
            raise NetworkError(f"{layout.network_file}: entry {name!r}: {error}") from error
    return parsed


def _checked(layout: Layout, network: Network) -> Network:
    try:
        check_network(network)
    except NetworkError as error:
        raise NetworkError(f"{layout.network_file}: {error}") from None
    return network


def save_network(layout: Layout, network: Network) -> None:
    """One entry a line, so that the file is easy to search, edit and compare."""
    encode = msgspec.json.encode
    fields = []
    for field, value in msgspec.structs.asdict(network).items():
        if field == "devices" and not value:
            continue  # An earlier release can then read the file.
        if isinstance(value, dict):
            entries = b",".join(b"\n  %s: %s" % (encode(k), encode(v)) for k, v in value.items())
            fields.append(b" %s: {%s\n }" % (encode(field), entries))
        else:
            fields.append(b" %s: %s" % (encode(field), encode(value)))
    files.write(layout.network_file, b"{\n%s\n}\n" % b",\n".join(fields), files.PUBLIC)
