"""A client's socket carries any bytes whole and in order, with or without TLS."""

import asyncio
import socket
import ssl
import threading
from contextlib import asynccontextmanager, closing
from random import Random

import pytest

from entlink.client import dialling
from entlink.client.line import Line
from entlink.runtime.config.certificates import self_signed
from entlink.runtime.config.keyring import Identity
from entlink.runtime.io.tls import server_context

HOST = "127.0.0.1"
CERTIFICATE, KEY = self_signed("a", HOST)


@asynccontextmanager
async def line_to_an_echo(size, *, is_secure):
    """The other end returns `size` bytes once it has them all, and hangs up."""

    async def echo(reader, writer):
        with closing(writer):
            writer.write(await reader.readexactly(size))

    tls = server_context(Identity(certificate=CERTIFICATE, key=KEY)) if is_secure else None
    async with await asyncio.start_server(echo, HOST, 0, ssl=tls) as server:
        address = dialling.Address(socket.AF_INET, server.sockets[0].getsockname())
        sock = await dialling.connect(address)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 65536)
        with closing(Line(sock, threading.RLock())) as line:
            yield line


@pytest.mark.parametrize("is_secure", [False, True])
@pytest.mark.parametrize("seed", range(3))
def test_writes_of_any_size_come_back_before_the_line_ends(seed, is_secure):
    random = Random(seed)
    pieces = [random.randbytes(int(2 ** random.uniform(0, 18))) for _ in range(60)]
    sent, heard = b"".join(pieces), []

    async def main():
        async with line_to_an_echo(len(sent), is_secure=is_secure) as line:
            if is_secure:
                await line.secure(dialling.tls_context(CERTIFICATE), HOST)
            for piece in pieces:
                line.write(piece)
                if random.random() < 0.1:
                    await asyncio.sleep(0)

            def read_all():
                heard.append(line.read())
                while line.backlog:
                    heard.append(line.read())

            await line.serve(read_all)

    asyncio.run(main())
    assert b"".join(heard) == sent


@pytest.mark.parametrize(
    ("trusted", "host"),
    [(self_signed("a", HOST)[0], HOST), (CERTIFICATE, "elsewhere")],
    ids=["certificate", "host"],
)
def test_a_wrong_certificate_or_host_name_fails_the_handshake(trusted, host):
    async def main():
        async with line_to_an_echo(1, is_secure=True) as line:
            await line.secure(dialling.tls_context(trusted), host)

    with pytest.raises(ssl.SSLCertVerificationError):
        asyncio.run(main())
