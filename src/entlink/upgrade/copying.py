"""Copies links from one ledger to others."""

from collections.abc import Callable
from contextlib import suppress

from msgspec import DecodeError, Raw, msgpack

from entlink.link.history.entries import CancelledNames
from entlink.model.time import NEVER
from entlink.storage.interface import ArchivedOrder
from entlink.storage.ledger import DiskLedger
from entlink.wire.notes import old_usage_link
from entlink.wire.records import Marks

_BATCH, _BATCH_BYTES = 4096, 1 << 20
_decode = msgpack.Decoder(tuple[str, Raw]).decode


def copy_links(
    source: DiskLedger, target_of: Callable[[str], DiskLedger | None]
) -> list[tuple[str, bytes]]:
    """Give each link's archive to its target. Returns the logs' records, by link.

    The retention time of finished orders starts afresh. A link with no target is left out.
    """
    records = []
    _copy_notes(source, target_of)
    for link in sorted(source.links):
        if target := target_of(link):
            _copy_archive(link, source, target)
        if forgotten := source.forgotten_through(link):
            records.append(msgpack.encode((link, Marks(0, 0, forgotten))))
    linked = ((_decode(record)[0], record) for record in (*records, *source.recover()))
    return [(link, record) for link, record in linked if target_of(link) or is_for_all(record)]


def is_for_all(record: bytes) -> bool:
    """Whether each worker of a node needs this record of a log."""
    link, entry = _decode(record)
    with suppress(DecodeError):
        return not link and bool(msgpack.decode(entry, type=CancelledNames))
    return False


def _copy_notes(source: DiskLedger, target_of: Callable[[str], DiskLedger | None]) -> None:
    """Expired orders that are kept for the record stores become notes too.

    Old usage goes with its link, whose peer may ask for it.
    """
    spool = source.spool(())
    while not spool.is_at_end:
        for entry in spool.read(_BATCH_BYTES):
            may_have_expired = entry.opened <= source.forgotten_through(entry.link)
            old_link = None if entry.link else old_usage_link(entry.body)
            target = (old_link and target_of(old_link)) or target_of(entry.link)
            if may_have_expired and target:
                target.file(ArchivedOrder.note(entry.link, entry.body, is_pinned=bool(old_link)))
                if target.wants_checkpoint:
                    target.checkpoint([], now=0)
    for target in filter(None, map(target_of, source.links)):
        if spool.whole_for_ns < NEVER:
            target.note_missed(spool.whole_for_ns)
    if source.is_pinned and (target := target_of("")):
        target.pin()


def _copy_archive(link: str, source: DiskLedger, target: DiskLedger) -> None:
    position = -1
    while True:
        entries = source.filed_after(link, position, _BATCH)
        for entry in entries:
            target.file(entry)
        if target.wants_checkpoint:
            target.checkpoint([], now=0)
        if len(entries) < _BATCH:
            return
        position = entries[-1].position - 1  # The next batch may have more at that position.
