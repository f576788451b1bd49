"""Reads a link's `Known`, also as format 1 wrote it. Those times keep their state, uncounted."""

from msgspec import Struct, ValidationError, msgpack

from entlink.model.time import NEVER
from entlink.records.coverage import Known, Latest
from entlink.records.stretches import Times, fused, widened, within, without


class _Known1(Struct, array_like=True):
    covered: Times
    losses: Times
    incomplete: Times
    presumed: Times
    pruned_short: Times
    pruned_whole: Times
    first_ms: int
    dropped_ms: int
    latest: tuple[int, bool, tuple[int, ...], int]


_decode, _decode_1 = msgpack.Decoder(Known).decode, msgpack.Decoder(_Known1).decode


def decode_known(data: bytes) -> Known:
    try:
        return _decode(data)
    except ValidationError:
        old = _decode_1(data)
    until_ms, is_removed, still_open, _ = old.latest
    known = Known(old.covered, (), old.losses, old.incomplete, old.presumed, old.first_ms)
    known.dropped_ms, known.is_from_start = old.dropped_ms, True
    known.ends = {"": Latest(until_ms, is_removed, still_open, until_ms)}
    known.presumable = fused(((-NEVER, known.through_ms),))
    short = without(old.pruned_short, fused(old.pruned_whole + known.holes()[1]))
    known.incomplete = widened(old.incomplete, within(short, known.began_ms, known.through_ms))
    return known
