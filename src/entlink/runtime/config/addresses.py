"""Host names and ports."""

import errno
import ipaddress
import itertools
import random
import re
import socket
from collections.abc import Iterable, Iterator
from functools import lru_cache
from typing import Annotated

from msgspec import Meta, Struct

from entlink.model.config import Address
from entlink.runtime.errors import NetworkError

LOOPBACK = "127.0.0.1"
DEFAULT_BASE_PORT = 7000
"""For separate machines, where we cannot see which ports are free."""
FREE_PORTS = range(16384, 32768)
"""Below Linux's ephemeral range, so that no outgoing connection takes a stopped node's port."""


class Endpoint(Struct, forbid_unknown_fields=True):
    """A station's UDP port, or the number of both a node's UDP port and its client TCP port."""

    host: str
    port: Annotated[int, Meta(ge=1, le=65535)]


def is_host(host: str) -> bool:
    if _is_numeric(host):
        address = ipaddress.ip_address(host)
        return not (address.is_unspecified or address.is_multicast)
    return re.fullmatch(r"[\w-]{1,63}(\.[\w-]{1,63})*", host, re.ASCII) is not None


def needs_interface(host: str) -> bool:
    """Such an address means something only with an interface, which each machine names itself."""
    return _is_numeric(host) and ":" in host and ipaddress.ip_address(host).is_link_local


@lru_cache(maxsize=4096)
def is_loopback(host: str) -> bool:
    return ipaddress.ip_address(host).is_loopback if _is_numeric(host) else host == "localhost"


def may_be_local(host: str) -> bool:
    """Only an address can be told to be another machine's."""
    try:
        with socket.socket(family_of(host)) as probe:
            probe.bind(listening_address(Endpoint(host, 0)))
    except OSError:
        return False
    return True


def machine(host: str) -> str:
    """The same for two hosts that are known to share their ports."""
    if ":" in host and _is_numeric(host):
        return ipaddress.ip_address(host).compressed
    return LOOPBACK if host == "localhost" else host.lower()


@lru_cache(maxsize=4096)
def _is_numeric(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True


def family_of(host: str) -> socket.AddressFamily:
    return socket.AF_INET6 if ":" in host else socket.AF_INET


def listening_address(endpoint: Endpoint) -> Address:
    """A part placed by host name listens everywhere: its own machine may resolve that oddly."""
    if _is_numeric(endpoint.host):
        return endpoint.host, endpoint.port
    return LOOPBACK if is_loopback(endpoint.host) else "0.0.0.0", endpoint.port


def fixed_address(host: str) -> str | None:
    """Its numeric address, unless a name server must be asked."""
    if _is_numeric(host):
        return host.partition("%")[0]
    return LOOPBACK if is_loopback(host) else None


class Resolver:
    """Turns endpoints into numeric addresses, asking once for each name."""

    def __init__(self, own_host: str) -> None:
        self._family = family_of(own_host)
        self._known: dict[str, str] = {}

    def __call__(self, endpoint: Endpoint) -> Address:
        host = endpoint.host
        if host not in self._known:
            try:
                found = socket.getaddrinfo(host, None, self._family, socket.SOCK_DGRAM)
            except (OSError, UnicodeError) as error:
                raise NetworkError(f"cannot resolve the host {host!r}: {error}") from error
            self._known[host] = str(found[0][4][0])
        return self._known[host], endpoint.port


def free_ports(*hosts: str, among: Iterable[int] | None = None) -> Iterator[int]:
    """Ports that are free now on these loopback hosts. No other search finds them for a minute.

    That holds for searches on other loopback hosts too, as a part that moves keeps its port.
    """
    hosts = tuple(dict.fromkeys((LOOPBACK, *map(machine, hosts))))
    start = random.SystemRandom().randrange(len(FREE_PORTS))
    for port in among or itertools.chain(FREE_PORTS[start:], FREE_PORTS[:start]):
        try:
            for host in hosts:
                _reserve((host, port))
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise NetworkError(f"cannot listen on {host}: {error.strerror}") from error
        else:
            yield port
    raise NetworkError(f"{hosts[-1]} has too few free ports: give a base port")


def _reserve(address: Address) -> None:
    """Leave the port in TIME_WAIT. That fails the first bind here, but not a node's."""
    family = family_of(address[0])
    with (
        socket.socket(family) as server,
        socket.socket(family) as client,
        socket.socket(family, socket.SOCK_DGRAM) as udp,
    ):
        server.bind(address)
        udp.bind(address)
        server.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        server.listen()
        client.connect(address)
        server.accept()[0].close()
