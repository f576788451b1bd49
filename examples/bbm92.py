"""BBM92 on a measured stream: sifting, error correction, verification and privacy amplification.

    python examples/bbm92.py network/credentials/a/alice.json network/credentials/b/bob.json

Alice runs in this process, and starts one for Bob. Kill and restart either node while they run:
nothing here handles that, and the order goes on. A pipe stands in for their authenticated
classical channel. Outcomes from a seeded simulator are not secret.
"""

import argparse
import asyncio
import contextlib
import hashlib
import json
import math
import random
import secrets
import socket
import sys

import entlink

BASES = entlink.Z, entlink.X
SAMPLE_SHARE = 0.2
"""The share of the sifted bits that is disclosed to estimate the error rate."""
FAILURE_PROBABILITY = 1e-6
CASCADE_PASSES = 16
"""A late pass discloses two bits, and halves the chance that some errors stay hidden."""
CHECK_BITS = 64

RawKey = dict[str, tuple[int, int]]
"""Basis and bit, by pair ID."""


class Line:
    """One end of the classical channel. It carries JSON, and an eavesdropper may read all of it."""

    @classmethod
    async def over(cls, end: socket.socket) -> "Line":
        line = cls()
        line._reader, line._writer = await asyncio.open_connection(sock=end, limit=1 << 30)
        return line

    def send(self, *values: object) -> None:
        self._writer.write(json.dumps(values).encode() + b"\n")

    async def receive(self) -> list:
        if not (text := await self._reader.readline()):
            raise EOFError("the other party has gone")
        return json.loads(text)

    def close(self) -> None:
        self._writer.close()


async def collect(order: entlink.AsyncOrder[entlink.MeasuredBlock], *, verbose: bool) -> RawKey:
    raw: RawKey = {}
    step = max(order.terms.pairs // 10, 1)
    async for block in order:  # Asking for the next block acknowledges this one.
        if not block.lost:
            results = zip(block.bases, block.phi_plus_outcomes(), strict=True)
            raw.update(zip(block.ids, results, strict=True))
        if verbose and block.end // step > block.position // step:
            print(f"{block.end} pairs so far", flush=True)
    return raw


def entropy(p: float) -> float:
    return -sum(x * math.log2(x) for x in (p, 1 - p) if x > 0)


def parity(bits: list[int], places: list[int]) -> int:
    return sum(bits[place] for place in places) & 1


def toeplitz(bits: list[int], seed: str, length: int) -> int:
    """A two-universal hash. The seed is random, and has `len(bits) + length` bits."""
    key, diagonals = int("0" + "".join(map(str, bits)), 2), int(seed, 16)
    return sum(((diagonals >> row & key).bit_count() & 1) << row for row in range(length))


def new_seed(bits: list[int], length: int) -> str:
    return f"{secrets.randbits(len(bits) + length):x}"


async def cascade(bits: list[int], error_rate: float, line: Line) -> None:
    """Bob corrects his bits by Cascade: he bisects each block whose parity differs from Alice's."""
    known: list[tuple[list[int], int]] = []  # each block so far, with Alice's parity

    async def ask(blocks: list[list[int]]) -> list[int]:
        line.send(blocks)
        return (await line.receive())[0]

    size = math.ceil(0.73 / max(error_rate, 0.005))
    for number in range(CASCADE_PASSES):
        places = random.sample(range(len(bits)), len(bits))
        step = max(1, min(size << number, len(bits) // 2))
        blocks = [places[start : start + step] for start in range(0, len(bits), step)]
        known += zip(blocks, await ask(blocks), strict=True)
        # A corrected bit can uncover an error in a block of an earlier pass.
        while odd := [block for block, hers in known if parity(bits, block) != hers]:
            while halves := [block[: len(block) // 2] for block in odd if len(block) > 1]:
                answers = iter(zip(halves, await ask(halves), strict=True))
                for index, block in enumerate(odd):
                    if len(block) > 1:
                        half, hers = next(answers)
                        odd[index] = half if parity(bits, half) != hers else block[len(half) :]
            for place in {block[0] for block in odd}:
                bits[place] ^= 1
    line.send(None)


def show(party: str, key: int, length: int) -> None:
    digest = hashlib.sha256(key.to_bytes((length + 7) // 8)).hexdigest()
    print(f"{party}: key length = {length} bits, SHA-256 {digest[:16]}", flush=True)


async def alice(credential: str, line: Line, pairs: int) -> int | None:
    """Returns the key, if the run gives one."""
    peer, receiver, order_id = await line.receive()
    async with entlink.AsyncClient(credential) as client:
        hours = {"deadline_ms": 3 * 3600 * 1000}
        order = await client.create_measure(
            peer, receiver, pairs=pairs, min_fidelity=0.9, bases=BASES, id=order_id, **hours
        )
        try:
            raw = await collect(order, verbose=True)
        finally:
            order.cancel()  # After Ctrl-C, the order would otherwise wait to be resumed.
        print(order.name, await order.outcome())
    line.send()

    (his_bases,) = await line.receive()
    shared = sorted(raw.keys() & his_bases.keys())  # This leaves out lost and void pairs.
    sifted = [id for id in shared if raw[id][0] == his_bases[id]]
    random.SystemRandom().shuffle(sifted)
    cut = math.ceil(SAMPLE_SHARE * len(sifted))
    print(f"{len(shared)} pairs at both ends, {len(sifted)} sifted, {cut} disclosed")
    line.send({id: raw[id][1] for id in sifted[:cut]}, sifted[cut:])
    bits, (error_rate,) = [raw[id][1] for id in sifted[cut:]], await line.receive()
    hoeffding_margin = math.sqrt(math.log(1 / FAILURE_PROBABILITY) / (2 * max(cut, 1)))
    worst_rate = min(error_rate + hoeffding_margin, 0.5)
    print(f"error rate = {error_rate:.4f} (at most {worst_rate:.4f})")

    leaked = CHECK_BITS
    while (blocks := (await line.receive())[0]) is not None:
        line.send([parity(bits, block) for block in blocks])
        leaked += len(blocks)
    line.send(seed := new_seed(bits, CHECK_BITS))
    agree = (await line.receive())[0] == toeplitz(bits, seed, CHECK_BITS)
    print(f"{leaked} bits disclosed to correct errors; the check {'passed' if agree else 'failed'}")

    secret = len(bits) * (1 - entropy(worst_rate)) - leaked + 2 * math.log2(FAILURE_PROBABILITY)
    length = max(0, int(secret)) if agree else 0
    show("alice", key := toeplitz(bits, seed := new_seed(bits, length), length), length)
    line.send(seed, length)
    return key if length else None


async def bob(credential: str, line: Line) -> int | None:
    async with entlink.AsyncClient(credential) as client:
        order_id = f"bbm92-{secrets.token_hex(8)}"  # It accepts no order of an earlier run.
        await client.accept(f"*/*/{order_id}", bases=BASES)
        line.send(client.credential.node, client.credential.app, order_id)

        async def read() -> RawKey:
            return await collect(await client.receive_measure(), verbose=False)

        raw, _ = await asyncio.gather(read(), line.receive())

    line.send({id: basis for id, (basis, _) in raw.items()})
    sample, rest = await line.receive()
    error_rate = sum(raw[id][1] != bit for id, bit in sample.items()) / max(len(sample), 1)
    line.send(error_rate)
    await cascade(bits := [raw[id][1] for id in rest], error_rate, line)
    line.send(toeplitz(bits, (await line.receive())[0], CHECK_BITS))
    seed, length = await line.receive()
    show("bob", key := toeplitz(bits, seed, length), length)
    return key if length else None


async def main(args: argparse.Namespace) -> None:
    if args.as_bob is not None:
        with contextlib.suppress(EOFError, ConnectionError):  # Alice has said why she left.
            await bob(args.credentials[1], await Line.over(socket.socket(fileno=args.as_bob)))
        return
    hers, his = socket.socketpair()
    command = sys.executable, __file__, *args.credentials, f"--as-bob={his.fileno()}"
    process = await asyncio.create_subprocess_exec(
        *command, pass_fds=[his.fileno()], start_new_session=True
    )
    his.close()
    line = await Line.over(hers)
    try:
        await alice(args.credentials[0], line, args.pairs)
    except entlink.EntlinkError as error:
        raise SystemExit(f"alice: {error}") from None
    finally:
        line.close()
        await process.wait()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Distribute a key with BBM92.")
    parser.add_argument("credentials", nargs=2, metavar="CREDENTIAL")
    parser.add_argument("--pairs", type=int, default=50_000)
    parser.add_argument("--as-bob", type=int, help=argparse.SUPPRESS)
    asyncio.run(main(parser.parse_args()))
