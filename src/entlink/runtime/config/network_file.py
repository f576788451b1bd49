"""Reads and writes network.json."""

import json
from collections import Counter
from collections.abc import Iterable, Mapping
from contextlib import suppress
from typing import TypeVar

import msgspec
from msgspec import Raw, Struct

from entlink.model.names import ends_of, links_at
from entlink.model.physics import Calibration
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

_SUCCESSORS = {"share": "entlink"}
"""Of the policies that an earlier release may have written, and that are gone."""


class _Unparsed(NetworkSettings, kw_only=True):
    nodes: dict[str, Raw]
    links: dict[str, Raw]


class _StrictCalibration(Calibration, frozen=True, forbid_unknown_fields=True):
    """Clients ignore a field that they do not know, but in this file it is a mistake."""


class _StrictLink(Struct):
    calibration: _StrictCalibration


def load_network(layout: Layout) -> Network:
    whole = files.read(layout.network_file, _Unparsed)
    _refuse_repeated_keys(layout)
    return _checked(layout, whole, whole.nodes, _parse(layout, whole.links, whole.links, LinkEntry))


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
    near = [
        part,
        *(end for name in (*links, *links_at(part, whole.removals)) for end in ends_of(name)),
    ]
    return _checked(layout, whole, (name for name in near if name in whole.nodes), links)


def _refuse_repeated_keys(layout: Layout) -> None:
    """Only the last would count, so an entry that was copied by hand could hide another."""

    def check(pairs: list[tuple[str, object]]) -> None:
        if len(dict(pairs)) < len(pairs):
            ((key, _),) = Counter(key for key, _ in pairs).most_common(1)
            raise NetworkError(f"{layout.network_file}: {key!r} appears twice in one object")

    with suppress(ValueError):  # It has just been replaced.
        json.loads(files.read_bytes(layout.network_file), object_pairs_hook=check)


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


def _checked(
    layout: Layout, whole: _Unparsed, nodes: Iterable[str], links: dict[str, LinkEntry]
) -> Network:
    _parse(layout, whole.links, links, _StrictLink)
    settings = {field: getattr(whole, field) for field in NetworkSettings.__struct_fields__}
    settings["policy"] = _SUCCESSORS.get(whole.policy, whole.policy)
    network = Network(**settings, nodes=_parse(layout, whole.nodes, nodes, NodeEntry), links=links)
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
        if field in ("devices", "processors", "id", "removals", "incarnations") and not value:
            continue  # An earlier release can then read the file.
        if isinstance(value, dict):
            entries = b",".join(b"\n  %s: %s" % (encode(k), encode(v)) for k, v in value.items())
            fields.append(b" %s: {%s\n }" % (encode(field), entries))
        else:
            fields.append(b" %s: %s" % (encode(field), encode(value)))
    files.write(layout.network_file, b"{\n%s\n}\n" % b",\n".join(fields), files.PUBLIC)
