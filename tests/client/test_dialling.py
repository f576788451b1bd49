"""Many clients in one process."""

import asyncio

import msgspec

from entlink import AsyncClient, Credential
from entlink.wire import client_messages as wire


class SlowLoop(asyncio.SelectorEventLoop):
    """Each dial takes 20 ms of this loop's time, as a handshake might on a slow machine."""

    dials = 0

    def time(self):
        return super().time() + 0.02 * self.dials

    async def sock_connect(self, *args, **kwargs):
        self.dials += 1
        return await super().sock_connect(*args, **kwargs)


class Welcoming(asyncio.Protocol):
    def connection_made(self, transport):
        transport.write(msgspec.json.encode(wire.Welcome("a", wire.VERSION)) + b"\n")


def test_clients_that_dial_at_once_do_not_time_each_other_out():
    async def main():
        loop = asyncio.get_running_loop()
        async with await loop.create_server(Welcoming, "127.0.0.1", 0, backlog=400) as node:
            credential = Credential("alice", "a", *node.sockets[0].getsockname(), "secret")
            clients = [AsyncClient(credential) for _ in range(400)]
            await asyncio.gather(*(client.connect() for client in clients))
            assert loop.dials == len(clients)
            await asyncio.gather(*(client.close() for client in clients))

    with asyncio.Runner(loop_factory=SlowLoop) as runner:
        runner.run(main())
