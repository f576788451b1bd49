"""Reads and writes network.json."""

import hashlib
import json
import os
from collections import Counter, deque
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from typing import TypeVar

import msgspec
from msgspec import Raw, Struct

from entlink.model.names import ends_of, links_at
from entlink.model.physics import Calibration
from entlink.runtime.config import files
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import (
    PROCESSOR_PREFIX,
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
    *("retired_keys", "secret_marks", "sealed_secrets", "limits", "survive", "etcd_tag"),
)
_lately_parsed: deque[tuple[bytes, Network]] = deque(maxlen=2)


class _Unparsed(NetworkSettings, kw_only=True):
    nodes: dict[str, Raw]
    links: dict[str, Raw]


class _StrictCalibration(Calibration, frozen=True, forbid_unknown_fields=True):
    """Clients ignore a field that they do not know, but in this file it is a mistake."""


class _StrictLink(Struct):
    calibration: _StrictCalibration


def load_network(layout: Layout) -> Network:
    if layout.memory and (data := layout.memory.read()):
        return parse_checked(data, "the supervisor's version")
    data = files.read_bytes(layout.network_file)
    return (parse_checked if is_settled(layout, data) else parse_network)(data, layout.network_file)


def peek_network(layout: Layout) -> Network:
    """The same for a caller that changes nothing, so that a command parses each text once."""
    data = files.read_bytes(layout.network_file)
    parse = parse_checked if is_settled(layout, data) else parse_network
    return parsed_once(data, layout.network_file, parse)


def parsed_once(data: bytes, source: object, parse: Callable[[bytes, object], Network]) -> Network:
    for known, network in [*_lately_parsed]:
        if known == data:
            return network
    _lately_parsed.append((data, network := parse(data, source)))
    return network


def is_settled(layout: Layout, data: bytes | None = None) -> bool:
    """Whether a finished edit has left the file so. The next need look only at what it changes."""
    with suppress(OSError):
        mark = layout.settled_mark.read_bytes()
        return mark == _hash(data or layout.network_file.read_bytes())
    return False


def mark_settled(layout: Layout) -> None:
    """A mark that is lost or torn only slows the next edit."""
    with suppress(OSError):
        layout.settled_mark.touch(files.PRIVATE)
        files.give_to_folders_owner(layout.settled_mark)
        layout.settled_mark.write_bytes(_hash(layout.network_file.read_bytes()))


def _hash(data: bytes) -> bytes:
    return hashlib.sha256(data).hexdigest().encode()


def parse_checked(data: bytes, source: object) -> Network:
    """For a text that is known to be as its writer has checked it, such as a version from etcd."""
    network = files.decode(data, source, Network)
    network.policy = _SUCCESSORS.get(network.policy, network.policy)
    return network


def stamp_of(layout: Layout) -> bytes:
    """Excerpts count only while this is as it was. The warden's versions need no such test."""
    with suppress(OSError):
        if layout.memory is None:
            at = os.stat(layout.network_file)
            return b"%d %d %d" % (at.st_ino, at.st_size, at.st_ctime_ns)
    return b""


def parse_network(data: bytes, source: object) -> Network:
    """Errors name the `source`."""
    whole = files.decode(data, source, _Unparsed)
    _refuse_repeated_keys(data, source)
    return _checked(source, whole, whole.nodes, _parse(source, whole.links, whole.links, LinkEntry))


def load_neighbourhood(layout: Layout, part: str) -> Network:
    """Only one part's links and their ends. The other entries are skipped, not parsed."""
    if layout.excerpts and (shared := layout.excerpts.read(part)):
        stamp, _, excerpt = shared.partition(b"\n")
        if stamp == stamp_of(layout):
            return msgspec.msgpack.decode(excerpt, type=Network)
    if layout.memory or part.startswith(PROCESSOR_PREFIX):
        return load_network(layout)
    source = layout.network_file
    whole = files.decode(files.read_bytes(source), source, _Unparsed)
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
    encode, encode_lines = (encoder := msgspec.json.Encoder()).encode, encoder.encode_lines
    fields = []
    for field, value in msgspec.structs.asdict(network).items():
        if value is msgspec.UNSET or (field in _LEFT_OUT_IF_EMPTY and not value):
            continue  # An earlier release can then read the file.
        if field in ("takeover", "hosts", "arrivals", "revision") and not network.takeover:
            continue
        if isinstance(value, dict):
            keys, values = (encode_lines(each).splitlines() for each in (value, value.values()))
            entries = b",".join(map(b"\n  %s: %s".__mod__, zip(keys, values, strict=True)))
            fields.append(b" %s: {%s\n }" % (encode(field), entries))
        else:
            fields.append(b" %s: %s" % (encode(field), encode(value)))
    return b"{\n%s\n}\n" % b",\n".join(fields)
