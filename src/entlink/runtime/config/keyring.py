"""One part's secrets, and the configuration that they make together with the network file."""

import hmac
from collections.abc import Callable, Container, Iterable, Iterator

from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import replace

from entlink.model.config import (
    Address,
    ApplicationConfig,
    DeviceConfig,
    LinkEnd,
    NodeConfig,
    StationConfig,
)
from entlink.model.incarnations import LinkParties, Parties
from entlink.model.names import ends_of, links_at
from entlink.runtime.config import files
from entlink.runtime.config.addresses import Endpoint
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.runtime.config.processors import parcel_key, processor_end, processor_keys
from entlink.runtime.config.recorders import recorder_keys
from entlink.runtime.errors import NetworkError

Locate = Callable[[Endpoint], Address]

MAX_RETENTION_S = 10**9
"""Over 30 years. Any longer time means the same, and would not fit a node's nanoseconds."""
MAX_REVOKED = 1024
"""A node remembers so many revoked tokens, which one `Revoke` can name."""


class Identity(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """A TLS certificate and its key, as PEM."""

    certificate: str
    key: str
    narrower: tuple["Identity", ...] = ()
    """Those from before the node got further hosts, oldest first. Older credentials trust them."""


class Keyring(files.Versioned):
    """Each tuple has one value, or two during a rotation: the first is used, both are accepted."""

    shared: dict[str, tuple[bytes, ...]] = {}  # noqa: RUF012 (msgspec copies defaults)
    """By `peer_key`, `removed_key`, `station_key`, `device_key`, processors.py or recorders.py."""
    token_digests: dict[str, tuple[bytes, ...]] = {}  # noqa: RUF012
    """By application."""
    identities: tuple[Identity, ...] = ()
    exported_with: int | UnsetType = UNSET
    """With take-over, it is the version of the network file that these secrets belong to."""
    application_ids: dict[str, int] = {}  # noqa: RUF012
    """See application_ids.py. An application from before 0.6.0 is not listed."""
    last_application_id: int = 0
    """The highest that the node has had."""
    revoked: tuple[tuple[str, bytes], ...] | UnsetType = UNSET
    """The latest of the node's revoked tokens: each one's application, and its digest."""

    @property
    def tokens(self) -> list[tuple[str, bytes]]:
        """Each one's application, and its digest."""
        return [(app, digest) for app, some in self.token_digests.items() for digest in some]

    def has_had(self, app: str) -> bool:
        return app in self.token_digests or any(app == each for each, _ in self.revoked or ())

    def with_revoked(self, tokens: Iterable[tuple[str, bytes]]) -> "Keyring":
        revoked = tuple(dict.fromkeys([*(self.revoked or ()), *tokens]))
        return replace(self, revoked=revoked[-MAX_REVOKED:] or UNSET)

    @property
    def exported_at(self) -> int:
        return 0 if self.exported_with is UNSET else self.exported_with


def peer_key(link: str) -> str:
    """Names the secret that a link's two nodes share."""
    return link


def removed_key(link: str) -> str:
    """Names the new secret with which a removed link's two nodes settle its orders."""
    return f"removed/{link}"


def station_key(link: str, node: str) -> str:
    """Names the secret that one end shares with the link's station."""
    return f"{link}/{node}"


def device_key(link: str, node: str) -> str:
    """Names the secret that one end shares with its own device, which the station never has."""
    return f"{link}/{node}/device"


def shared_keys(
    network: Network, parts: Container[str] | None = None
) -> list[tuple[str, str, str]]:
    """Each shared secret's key, with the two parts that have it. One must be among the `parts`."""
    keys, wanted = [], network.parts if parts is None else parts
    for link, entry in network.links.items():
        lead, _, follower = link.partition(":")
        station, devices = entry.station, entry.devices
        if devices or lead in wanted or follower in wanted or station in wanted:
            keys.append((peer_key(link), lead, follower))
            keys += [(station_key(link, end), end, station) for end in (lead, follower)]
            keys += [(device_key(link, end), end, device) for end, device in devices.items()]
    keys += [(removed_key(link), *ends_of(link)) for link in network.removed_links]
    keys += processor_keys(network, wanted) + recorder_keys(network, wanted)
    return [each for each in keys if each[1] in wanted or each[2] in wanted]


def load_keyring(layout: Layout, part: str) -> Keyring:
    return files.read(layout.secrets(part), Keyring, private=True)


def as_written(endpoint: Endpoint) -> Address:
    return endpoint.host, endpoint.port


def hosts_of_links(network: Network) -> set[str]:
    """Where the parts of its links are."""
    parts = network.parts
    others = [
        *network.processors,
        *(end for link in network.removed_links for end in ends_of(link)),
    ]
    return {parts[part].host for part in others} | {
        parts[part].host
        for name, link in network.links.items()
        for part in (*ends_of(name), link.station, *link.devices.values())
    }


def node_config(
    network: Network,
    name: str,
    keyring: Keyring,
    locate: Locate = as_written,
    only_process_since: int | None = None,
) -> NodeConfig:
    """No other process of this incarnation has run since the version `only_process_since`."""
    links = []
    for link in links_at(name, network.links):
        lead, follower = ends_of(link)
        peer, entry = follower if name == lead else lead, network.links[link]
        station = device = network.stations[entry.station]
        key = station_key(link, name)
        if entry.devices:
            device, key = network.devices[entry.devices[name]], device_key(link, name)
        is_new = only_process_since is not None and entry.since > only_process_since
        is_founder = entry.founders[name != lead] == network.incarnation(name).number
        is_new_here = is_new and is_founder and link not in network.removals
        end = LinkEnd(
            peer,
            entry.calibration,
            locate(network.nodes[peer]),
            locate(station),
            _required(name, keyring.shared, peer_key(link)),
            _required(name, keyring.shared, station_key(link, name)),
            locate(device),
            _required(name, keyring.shared, key),
            not entry.devices and station.host == network.nodes[name].host,
            network.removals.get(link, 0),
            replace(link_parties(network, link, name), is_new_here=is_new_here),
            network.drains.get(link, 0),
        )
        links.append(end)
    applications = {
        app: ApplicationConfig(
            _required(name, keyring.token_digests, app),
            entry.weight,
            entry.operator,
            limits=network.limits[app].limits if app in network.limits else None,
        )
        for app, entry in network.node(name).applications.items()
    }
    settings = network.policy, min(network.retention_s, MAX_RETENTION_S), network.reserve
    removed = tuple(_removed_links(network, name, keyring, locate))
    processor = processor_end(network, name, keyring.shared, locate)
    return NodeConfig(
        name,
        tuple(links),
        applications,
        *settings,
        removed_links=removed,
        processor=processor,
        incarnation=network.incarnation(name).number,
        tickets=network.tickets is not False,
    )


def _removed_links(
    network: Network, name: str, keyring: Keyring, locate: Locate
) -> Iterator[LinkEnd]:
    for link in links_at(name, network.removals):
        (peer,), removals = {*ends_of(link)} - {name}, network.removals[link]
        if link in network.links:
            continue
        if peer in network.nodes and (secrets := secrets_after_removal(network, keyring, link)):
            end = LinkEnd.removed(peer, removals, locate(network.nodes[peer]), secrets)
            yield replace(end, parties=link_parties(network, link, name))
        else:
            yield LinkEnd.removed(peer, removals)


def secrets_after_removal(network: Network, keyring: Keyring, link: str) -> tuple[bytes, ...]:
    """With take-over, the ends hear of a removal before they are given its secret."""
    if (secrets := keyring.shared.get(removed_key(link), ())) or not network.takeover:
        return secrets
    return derived_for_removal(keyring, link)


def derived_for_removal(keyring: Keyring, link: str) -> tuple[bytes, ...]:
    former = keyring.shared.get(peer_key(link), ())
    return tuple(hmac.digest(secret, b"removed", "sha256") for secret in former)


def link_parties(network: Network, link: str, node: str) -> LinkParties:
    (peer,) = {*ends_of(link)} - {node}
    ends = network.incarnation(node), network.incarnation(peer)
    lead, follower = network.incarnations_of_ends(link)
    counted = (lead, follower) if node < peer else (follower, lead)
    revived = None if counted == (ends[0].number, ends[1].number) else counted
    if (entry := network.links.get(link)) is None:
        return LinkParties(*ends, revived=revived, are_first_ends=not (lead or follower))
    station = network.incarnation(entry.station)
    device = network.incarnation(entry.devices.get(node, entry.station))
    are_founders, lost_hosts = entry.founders == (lead, follower), network.lost_hosts_of(link)
    parties = LinkParties(*ends, station, device, are_founders, revived, lost_hosts)
    return replace(parties, are_first_ends=entry.first_ends == (lead, follower))


def station_configs(
    network: Network, name: str, keyring: Keyring, locate: Locate = as_written
) -> list[StationConfig]:
    configs = []
    for link, entry in network.links.items():
        if entry.station == name:
            lead, follower = ends_of(link)
            addresses = locate(network.nodes[lead]), locate(network.nodes[follower])
            secrets = (
                _required(name, keyring.shared, station_key(link, lead)),
                _required(name, keyring.shared, station_key(link, follower)),
            )
            own = network.incarnation(name)
            parties = (
                Parties(own, network.incarnation(lead)),
                Parties(own, network.incarnation(follower)),
            )
            parcels = keyring.shared.get(parcel_key(link), ())
            ends, has_moved = (lead, follower), own.number > entry.station_since
            configs.append(
                StationConfig(
                    ends, entry.calibration, addresses, secrets, parties, has_moved, parcels
                )
            )
    return configs


def device_configs(
    network: Network, name: str, keyring: Keyring, locate: Locate = as_written
) -> list[DeviceConfig]:
    return [
        DeviceConfig(
            ends_of(link),
            entry.calibration,
            node,
            locate(network.nodes[node]),
            _required(name, keyring.shared, device_key(link, node)),
            Parties(network.incarnation(name), network.incarnation(node)),
        )
        for link, entry in network.links.items()
        for node, device in entry.devices.items()
        if device == name
    ]


def _required(part: str, secrets: dict[str, tuple[bytes, ...]], key: str) -> tuple[bytes, ...]:
    if not secrets.get(key):
        raise NetworkError(f"the secrets of {part} have none for {key!r}: are they out of date?")
    return secrets[key]
