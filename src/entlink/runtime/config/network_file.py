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
_LEFT_OUT_IF_EMPTY = (
    *("devices", "processors", "recorders", "id", "removals", "drains", "incarnations"),
    *("retired_keys", "secret_marks"),
)


class _Unparsed(NetworkSettings, kw_only=True):
    nodes: dict[str, Raw]
    links: dict[str, Raw]


class _StrictCalibration(Calibration, frozen=True, forbid_unknown_fields=True):
    """Clients ignore a field that they do not know, but in this file it is a mistake."""


class _StrictLink(Struct):
    calibration: _StrictCalibration


def load_network(layout: Layout) -> Network:
    return parse_network(_read(layout), layout.network_file)


def parse_network(data: bytes, source: object) -> Network:
    """Errors name the `source`."""
    whole = files.decode(data, source, _Unparsed)
    _refuse_repeated_keys(data, source)
    return _checked(source, whole, whole.nodes, _parse(source, whole.links, whole.links, LinkEntry))


def load_neighbourhood(layout: Layout, part: str) -> Network:
    """Only one part's links and their ends. The other entries are skipped, not parsed."""
    source = layout.network_file
    whole = files.decode(_read(layout), source, _Unparsed)
    if not any(part in entries for entries in (whole.nodes, whole.stations, whole.devices)):
        raise NetworkError(f"{source} has no node, station or device {part!r}")
    if is_hardware(part):
        links = _parse(source, whole.links, whole.links, LinkEntry)
        links = {
            n: link for n, link in links.items() if part in (link.station, *link.devices.values())
        }
    else:
        links = _parse(source, whole.links, links_at(part, whole.links), LinkEntry)
    ends = [end for name in (*links, *links_at(part, whole.removals)) for end in ends_of(name)]
    near = dict.fromkeys([part, *ends])
    whole.secret_marks = {part: whole.secret_marks[part]} if part in whole.secret_marks else {}
    return _checked(source, whole, (name for name in near if name in whole.nodes), links)


def _read(layout: Layout) -> bytes:
    if layout.memory is None or layout.memory.is_empty:
        return files.read_bytes(layout.network_file)
    return layout.memory.read()


def _refuse_repeated_keys(data: bytes, source: object) -> None:
    """Only the last would count, so an entry that was copied by hand could hide another."""

    def check(pairs: list[tuple[str, object]]) -> None:
        if len(dict(pairs)) < len(pairs):
            ((key, _),) = Counter(key for key, _ in pairs).most_common(1)
            raise NetworkError(f"{source}: {key!r} appears twice in one object")

    with suppress(ValueError):  # The entry's own parser will name the mistake.
        json.loads(data, object_pairs_hook=check)


def _parse(
    source: object, entries: Mapping[str, Raw], names: Iterable[str], kind: type[T]
) -> dict[str, T]:
    parsed = {}
    for name in names:
        try:
            parsed[name] = msgspec.json.decode(entries[name], type=kind)
        except msgspec.DecodeError as error:
            raise NetworkError(f"{source}: entry {name!r}: {error}") from error
    return parsed


def _checked(
    source: object, whole: _Unparsed, nodes: Iterable[str], links: dict[str, LinkEntry]
) -> Network:
    _parse(source, whole.links, links, _StrictLink)
    settings = {field: getattr(whole, field) for field in NetworkSettings.__struct_fields__}
    settings["policy"] = _SUCCESSORS.get(whole.policy, whole.policy)
    network = Network(**settings, nodes=_parse(source, whole.nodes, nodes, NodeEntry), links=links)
    try:
        check_network(network)
    except NetworkError as error:
        raise NetworkError(f"{source}: {error}") from None
    return network


def save_network(layout: Layout, network: Network) -> None:
    files.write(layout.network_file, encode_network(network), files.PUBLIC)


def encode_network(network: Network) -> bytes:
    """One entry a line, so that the file is easy to search, edit and compare."""
    encode = msgspec.json.encode
    fields = []
    for field, value in msgspec.structs.asdict(network).items():
        if value is msgspec.UNSET or (field in _LEFT_OUT_IF_EMPTY and not value):
            continue  # An earlier release can then read the file.
        if field in ("takeover", "hosts", "arrivals", "revision") and not network.takeover:
            continue
        if isinstance(value, dict):
            entries = b",".join(b"\n  %s: %s" % (encode(k), encode(v)) for k, v in value.items())
            fields.append(b" %s: {%s\n }" % (encode(field), entries))
        else:
            fields.append(b" %s: %s" % (encode(field), encode(value)))
    return b"{\n%s\n}\n" % b",\n".join(fields)
