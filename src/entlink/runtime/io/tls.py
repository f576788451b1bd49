"""The node's side of TLS, as a filter on bytes, so that a handshake never waits for anything."""

import contextlib
import functools
import hashlib
import ssl
from collections.abc import Mapping

from entlink.runtime.config.certificates import derived
from entlink.runtime.config.keyring import Identity
from entlink.runtime.errors import NetworkError
from entlink.runtime.linux import memfd_create

MAX_RECORD_BYTES = 16 * 1024


def server_context(identity: Identity) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.num_tickets = 0
    # OpenSSL loads keys only from a path.
    with open(memfd_create("identity"), "w") as file:
        file.write(identity.certificate + identity.key)
        file.flush()
        try:
            context.load_cert_chain(f"/proc/self/fd/{file.fileno()}")
        except ssl.SSLError as error:
            raise NetworkError(f"the node's TLS certificate is unusable: {error}") from error
    return context


def server_name(caller: str) -> str:
    """A recorder names itself so in its greeting, and is then shown a certificate of its own."""
    return f"{hashlib.sha256(caller.encode()).hexdigest()[:32]}.entlink.invalid"


def answer_recorders(context: ssl.SSLContext, secrets: Mapping[str, tuple[bytes, ...]]) -> None:
    """`secrets` are those that the server shares with each caller."""
    by_name = {server_name(caller): each[0] for caller, each in secrets.items() if each}

    def choose(tls: ssl.SSLObject | ssl.SSLSocket, name: str | None, _: object) -> None:
        if name in by_name:
            tls.context = derived_context(by_name[name])

    context.sni_callback = choose


@functools.lru_cache(maxsize=16)
def derived_context(secret: bytes) -> ssl.SSLContext:
    return server_context(Identity(*derived(secret)))


class TlsFilter:
    def __init__(self, context: ssl.SSLContext) -> None:
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_side=True)
        self._established = False
        self.ended = False
        """The client has closed the session."""

    def decrypt(self, received: bytes) -> tuple[bytes, bytes]:
        """What the client said, and what TLS itself answers. Raises `ssl.SSLError`."""
        self._incoming.write(received)
        plain = b""
        with contextlib.suppress(ssl.SSLWantReadError):
            if not self._established:
                self._tls.do_handshake()
                self._established = True
            while self._incoming.pending and not self.ended:
                record = self._tls.read(MAX_RECORD_BYTES)
                plain += record
                self.ended = not record
        return plain, self._outgoing.read()

    def encrypt(self, plain: bytes) -> bytes:
        """Before the handshake there is no way to say anything, so that is dropped."""
        if self._established:
            self._tls.write(plain)
        return self._outgoing.read()
