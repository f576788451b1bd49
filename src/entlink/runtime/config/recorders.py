"""Where the recorders are placed, and the secrets of their connections.

Each connection has one shared secret, from which both its token and its server's certificate
follow. So exports, rotations and moves treat it like any other shared secret.
"""

import hashlib
import hmac
import itertools
import zlib
from collections.abc import Callable, Container, Mapping, Sequence

from entlink.model.config import RecorderConfig
from entlink.records.urls import MALFORMED, read_url
from entlink.runtime.config import files
from entlink.runtime.config.addresses import machine
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import RECORDER_PREFIX, Network, RecorderEntry
from entlink.runtime.errors import NetworkError
from entlink.system.paths import exists

DATABASE = "database"
"""The name of the one store that all recorders with a database share."""
FIRST_TWINS = f"{RECORDER_PREFIX}0", f"{RECORDER_PREFIX}1"

Shared = Mapping[str, tuple[bytes, ...]]
NODES_A_RECORDER, MOST_FIRST = 750, 4
"""A database takes hardly more orders a second from more recorders."""

NewPort = Callable[[Network, str], int]


def recorder_key(part: str, other: str) -> str:
    """Names the secret of a recorder and a node or a recorder. That with itself is operators'."""
    return f"recorder/{part}/{other}" if part < other else f"recorder/{other}/{part}"


def recorder_keys(network: Network, wanted: Container[str]) -> list[tuple[str, str, str]]:
    """Returns each secret's key, with the two parts that have it, if one of them is `wanted`."""
    pairs = itertools.chain(
        itertools.product(network.nodes, network.recorders),
        itertools.combinations_with_replacement(network.recorders, 2),
    )
    own = (pair for pair in pairs if pair[0] in wanted or pair[1] in wanted)
    return [(recorder_key(part, other), part, other) for part, other in own]


def token(secret: bytes, incarnation: int = 0) -> str:
    """A node refuses the token of a recorder that has been replaced on another host."""
    return hmac.digest(secret, b"token %d" % incarnation, "sha256").hex()


def store_of(network: Network, recorder: str) -> str:
    return DATABASE if network.recorders[recorder].database else recorder


def nodes_of(network: Network, recorder: str) -> list[str]:
    """The recorders of one store share the nodes among them."""
    store = store_of(network, recorder)
    team = sorted(each for each in network.recorders if store_of(network, each) == store)
    return [n for n in network.nodes if team[zlib.crc32(n.encode()) % len(team)] == recorder]


def twin_of(network: Network, recorder: str) -> str | None:
    """The recorder whose store this one follows. More than two stores form a ring."""
    own = store_of(network, recorder)
    others = ((at, each) for each in network.recorders if (at := store_of(network, each)) != own)
    return min(((at < own, at, each) for at, each in others), default=(None,))[-1]


def share_a_host(network: Network) -> bool:
    """Whether one of several hosts has every store."""
    entries = network.recorders.values()
    hosts = {machine(part.host) for part in network.parts.values()}
    is_one = len({machine(at.host) for at in entries}) == 1
    return is_one and len(hosts) > 1 and not any(at.database for at in entries)


def recorder_configs(network: Network, node: str, shared: Shared) -> dict[str, RecorderConfig]:
    """In a network from before 0.6.0, a node keeps its records for the recorders to come."""
    configs = {}
    for name in network.recorders:
        number = network.incarnation(name).number
        tokens = (token(secret, number) for secret in shared.get(recorder_key(node, name), ()))
        digests = tuple(hashlib.sha256(each.encode()).digest() for each in tokens)
        configs[name] = RecorderConfig(store_of(network, name), digests)
    return configs or {name: RecorderConfig(name, is_to_come=True) for name in FIRST_TWINS}


def add_first(network: Network, url: str, new_port: NewPort, spares: Sequence[str] = ()) -> None:
    """A database's recorders share the nodes. Without one there are two twins, on two hosts."""
    for _ in range(min(-(-len(network.nodes) // NODES_A_RECORDER), MOST_FIRST) if url else 2):
        add(network, url, None, new_port, spares)


def emptiest_host(network: Network, spares: Sequence[str] = ()) -> str:
    """Of those with the fewest recorders, the first that has a node."""
    nodes, others = (
        [at.host for at in some.values()] for some in (network.nodes, network.hardware)
    )
    taken = [machine(entry.host) for entry in network.recorders.values()]
    return min([*nodes, *network.hosts, *spares, *others], key=lambda at: taken.count(machine(at)))


def add(
    network: Network, url: str, host: str | None, new_port: NewPort, spares: Sequence[str] = ()
) -> str:
    host = host or emptiest_host(network, spares)
    names = (f"{RECORDER_PREFIX}{number}" for number in itertools.count())
    name = next(each for each in names if each not in network.recorders)
    database = without_secrets(url) if url else ""
    network.recorders[name] = RecorderEntry(host, new_port(network, host), database=database)
    return name


def check_is_only_database(layout: Layout, network: Network, url: str) -> None:
    """All recorders read one URL, so another would strand the bills that they have."""
    present = {at.database for at in network.recorders.values() if at.database}
    if not (url and present):
        return
    is_same = present == {without_secrets(url)}
    if is_same and exists(layout.database_url):
        old, new = read_url(load_url(layout)), read_url(url)
        is_same = not (old and new) or old.choice == new.choice
    if not is_same:
        raise NetworkError(
            f"the network has its records in {min(present)}, and can have only one database. Give "
            f"the URL that {layout.database_url} has. To change the database, add a recorder "
            "with no --records, remove those of the database, and repeat this"
        )


def without_secrets(url: str) -> str:
    """Raises unless it is PostgreSQL's. The error has no password either."""
    if not (read := read_url(url)):
        raise NetworkError(MALFORMED)
    return read.address


def save_url(layout: Layout, url: str) -> None:
    if url:
        files.write(layout.database_url, url.encode() + b"\n", files.PRIVATE)


def load_url(layout: Layout) -> str:
    url = files.read_bytes(layout.database_url, private=True).decode(errors="replace").strip()
    if "://" not in url:  # It would pass for a file, whose name is no secret.
        raise NetworkError(f"{layout.database_url}: {MALFORMED}")
    return url
