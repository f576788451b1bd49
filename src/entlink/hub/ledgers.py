"""Moving links' histories between ledgers, when a node's number of workers changes."""

from collections.abc import Collection, Sequence

from msgspec import Raw, msgpack

from entlink.hub.shares import worker_of
from entlink.storage.interface import Ledger
from entlink.wire.records import Marks

_BATCH = 4096
_decode = msgpack.Decoder(tuple[str, Raw]).decode


def redistribute(
    sources: Sequence[Ledger], targets: Sequence[Ledger], links: Collection[str]
) -> None:
    """Copy all that `sources` know of `links` into empty `targets`, durably.

    The retention time of finished orders starts afresh.
    """
    target_of = {link: targets[worker_of(link, len(targets))] for link in links}
    logs: dict[Ledger, list[bytes]] = {target: [] for target in targets}
    for source in sources:
        for link, target in target_of.items():
            _copy_archive(source, target, link)
            if forgotten := source.forgotten_through(link):
                logs[target].append(msgpack.encode((link, Marks(0, 0, forgotten))))
        for record in source.recover():
            if (link := _decode(record)[0]) in target_of:
                logs[target_of[link]].append(record)
    for target, records in logs.items():
        target.checkpoint(records, now=0)


def _copy_archive(source: Ledger, target: Ledger, link: str) -> None:
    position = -1
    while entries := source.filed_after(link, position, _BATCH):
        for entry in entries:
            target.file(entry)
        if len(entries) < _BATCH:
            return
        target.checkpoint([], now=0)
        position = entries[-1].position - 1  # the next batch may have more at that position
