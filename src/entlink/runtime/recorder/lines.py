"""A recorder's connections, and what is said on those to its own port.

Each message there is MessagePack, behind its length. An empty one says that an answer is under way.
"""

import asyncio
import functools
import os
import ssl
from collections.abc import Sequence
from typing import Annotated, NamedTuple

from msgspec import Meta, Struct, msgpack

from entlink.client import dialling
from entlink.records.coverage import Proof
from entlink.runtime.config.certificates import is_derived_from
from entlink.runtime.io.tls import server_name
from entlink.wire import queries, recording

MAX_REQUEST_BYTES = 4 << 20
MAX_RESPONSE_BYTES = 256 << 20
BEAT_S = 0.25


class Greeting(Struct, tag=True):
    """It comes first, and `Health` answers it."""

    caller: str
    token: str


class GetHealth(Struct, tag=True):
    pass


class Health(Struct, tag=True):
    trouble: str | None = None
    """Why the store takes no records."""
    is_damaged: bool = False
    set_aside: str | None = None
    """A damaged file that it has replaced. The operator may delete that."""
    is_filling: bool = False
    """It has not been in step with its twin since it opened its store, so it may lack much."""
    twin: str | None = None
    twin_trouble: str | None = None
    twin_lag_s: float | None = None
    """The time since it was last in step with its twin, or else since it began to try."""
    absent: dict[str, str] = {}
    """Why each of these nodes is not connected."""
    incarnations: dict[str, int] = {}
    """Those of the recorders, by its files. A twin that has been replaced learns it here."""
    nodes: list[str] | None = None
    """Those whose records it fetches, by its files. Only a `Greeting` is told."""


class CheckFile(Struct, tag=True):
    """Read the store's whole file for damage. `Health` answers it."""


class Refresh(Struct, tag=True):
    """Fetch all that the twin and these links' ends have. None means every link."""

    links: list[str] | None
    patience_s: Annotated[float, Meta(ge=0)]
    """It gives up on the rest once nothing has come for so long."""
    incarnations: dict[str, int] | None = None
    """The latest of each part, if the asker has the first folder of a network without etcd."""


class Refreshed(Struct, tag=True):
    unanswered: dict[str, str]
    """Why each of these nodes may have more."""
    is_in_step: bool
    """Whether the store now has all that its twin had. Without a twin it does."""
    wall_s: dict[str, int] = {}
    """What the wall clocks of the recorder and of the nodes that have answered show now."""
    proof: dict[str, int] = {}
    """The end of each link's span that was cut after the request."""
    in_step_with: str | None = None
    """The store that it has last been in step with, since it opened its own."""


class Require(Struct, tag=True):
    """Later questions on this connection need this proof. `Health` answers it."""

    proof: Proof


Request = Greeting | GetHealth | CheckFile | Refresh | Require | queries.Question
Response = Health | Refreshed | queries.Answer

decode_request = msgpack.Decoder(Request).decode
decode_response = msgpack.Decoder(Response).decode


class Line(NamedTuple):
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter

    def send(self, data: bytes) -> None:
        self.writer.write(framed(data))

    async def receive(self, limit: int, silence_s: float | None = None) -> bytes:
        """Raises `OSError`."""
        if (size := int.from_bytes(await self._read(4, silence_s))) > limit:
            raise ConnectionError("a message is too long")
        return await self._read(size, silence_s)

    async def _read(self, size: int, silence_s: float | None) -> bytes:
        data = bytearray()
        while len(data) < size:
            async with asyncio.timeout(silence_s):
                if not (more := await self.reader.read(size - len(data))):
                    raise ConnectionError("the connection has ended")
            data += more
        return bytes(data)

    def close(self) -> None:
        self.writer.transport.abort()


def framed(data: bytes) -> bytes:
    return len(data).to_bytes(4) + data


async def dial(
    names: dialling.BackgroundResolver, caller: str, secrets: Sequence[bytes], *, tls: bool = True
) -> tuple[Line, bytes]:
    """Also returns the secret that the server is known to have. Raises `OSError`."""
    if not secrets:
        raise ConnectionError("this folder has no secret for it: export to its host again")
    *others, last = await names.addresses()
    for address in (*others, last):
        try:
            sock, names.last_reached = await dialling.connect(address), address
            break
        except OSError:
            if address is last:
                raise
    context, name = (_client_context(), server_name(caller)) if tls else (None, None)
    limit = recording.MAX_LINE_BYTES
    streams = asyncio.open_connection(sock=sock, limit=limit, ssl=context, server_hostname=name)
    line = Line(*await streams)
    if not tls:
        return line, secrets[0]
    shown = line.writer.get_extra_info("ssl_object").getpeercert(binary_form=True)
    for secret in secrets:
        if is_derived_from(shown, secret):
            return line, secret
    line.close()
    raise ConnectionError("it has other secrets: export to its host again, and reload")


@functools.cache
def _client_context() -> ssl.SSLContext:
    """`dial` checks the certificate itself, as no authority has signed it."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    return context


def in_words(error: Exception) -> str:
    if isinstance(error, TimeoutError):
        return "it does not answer"
    is_systems = isinstance(error, OSError) and not isinstance(error, ssl.SSLError)
    number = getattr(error, "errno", None) if is_systems else None
    return os.strerror(number).lower() if number else str(error) or "the connection has ended"
