"""Shorthand for tests of ledgers and their files."""

from entlink.storage.interface import DiskError


def sync(ledger):
    finish(ledger, ledger.begin_sync())


def finish(ledger, work):
    try:
        work()
    except DiskError:
        ledger.end_sync(False)
        raise
    ledger.end_sync(True)


def begin_checkpoint(cluster, node):
    """Have a virtual node begin one now. Returns its log."""
    process = cluster.nodes[node]
    links = process.node.links
    while links.log.is_writing or links.log._jobs:
        cluster.run(0.0001)
    links.log.checkpoint(links.snapshot, process.now())
    process.post(lambda: None)
    return links.log


def checkpoint(cluster, node):
    """Have a virtual node make one now."""
    log = begin_checkpoint(cluster, node)
    while log._jobs:
        cluster.run(0.0001)


def flip_bits(paths, rng, bits):
    """In place, as a running node may have them open. Each file is as likely as its used part."""
    paths = sorted(paths)
    for _ in range(2):  # A checkpoint between the reads of two logs makes both seem empty.
        if any(used := [len(path.read_bytes().rstrip(b"\0")) for path in paths]):
            break
    for index in rng.choices(range(len(paths)), used, k=bits):
        flip_bit(paths[index], rng.randrange(8 * used[index]))


def flip_bit(path, bit):
    with path.open("r+b") as file:
        file.seek(bit // 8)
        (byte,) = file.read(1)
        file.seek(bit // 8)
        file.write(bytes([byte ^ 1 << bit % 8]))


def spooled(spool):
    """All that it has yet to give."""
    entries = spool.read(4000)
    while not spool.is_at_end:
        entries += spool.read(4000)
    return entries
