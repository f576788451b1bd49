"""What a client keeps of a finished order for the retention time, since old disks can revive it."""

from hashlib import blake2b
from typing import Literal

from msgspec import Struct

from entlink.client.order import Outcome
from entlink.model.orders import Reason, Terms
from entlink.model.runs import Runs
from entlink.model.time import NEVER
from entlink.wire.client_messages import Landmark

MAX_PAST = 16_384
MAX_VERDICTS = 1 << 21
"""A holder keeps at least so many, which is an hour's orders at 580 a second."""
_KEY_BYTES = 15
_Verdict = tuple[Literal["fulfilled", "failed"], Reason | None]
_VERDICTS: list[_Verdict] = [("failed", reason) for reason in (None, *Reason)]
_VERDICTS.append(("fulfilled", None))
_CODES: dict[object, int] = {verdict: code for code, verdict in enumerate(_VERDICTS)}


class Past(Struct, frozen=True, gc=False):
    peer: str
    opened: int
    submitted_ns: int | None
    """Old disks can bring back another admission of the same request, with another `opened`."""
    terms: Terms
    outcome: Outcome
    acknowledged: int
    lost: Runs
    settled: int
    last_seen: Landmark | None


class PackedVerdicts:
    """A holder's verdicts in 16 bytes each, which outlast the `Past` of a busy client.

    They fill two tables in turn, and the older is dropped whole.
    """

    def __init__(self) -> None:
        self._older, self._newer = bytearray(), bytearray()
        self._older_until = self._latest = -NEVER  # when their last verdicts were given

    def add(self, name: str, opened: int, outcome: Outcome, keep_ns: int) -> None:
        if (code := _CODES.get((outcome.state, outcome.reason))) is None:
            return  # This outcome is no verdict.
        is_full = len(self._newer) >= MAX_VERDICTS * (_KEY_BYTES + 1)
        self._latest = max(self._latest, outcome.at_ns)
        if is_full or self._latest > self._older_until + keep_ns:
            self._older_until, self._older, self._newer = self._latest, self._newer, bytearray()
        self._newer += _key(name, opened) + bytes([code])

    def get(self, name: str, opened: int) -> _Verdict | None:
        key = _key(name, opened)
        for table in self._newer, self._older:
            if (at := table.rfind(key)) >= 0:
                return _VERDICTS[table[at + _KEY_BYTES]]
        return None


def _key(name: str, opened: int) -> bytes:
    return blake2b(f"{opened} {name}".encode(), digest_size=_KEY_BYTES).digest()
