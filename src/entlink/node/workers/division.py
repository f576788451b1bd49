"""Which of a node's workers has each link.

Every link's name has a *tag*, which starts the IDs of its channels. A worker has one range of tags.
So the kernel can take a datagram to its worker by a few comparisons, and even a link that is new,
removed or misspelt has exactly one worker.
"""

from bisect import bisect_right
from collections import Counter
from collections.abc import Collection
from typing import NamedTuple, Self

from entlink.wire.header import TAG_BYTES, TAGS, channel_id, tag_of


class Division(NamedTuple):
    starts: tuple[int, ...] = (0,)
    """The first tag of each worker's range, from 0 upwards."""

    @classmethod
    def even(cls, links: Collection[str], workers: int) -> Self:
        """The workers get equally many of these links, give or take one."""
        tags = sorted(map(tag_of, links))
        count = min(workers, len(tags))
        starts = {0, *(tags[len(tags) * worker // count] for worker in range(1, count))}
        spare = (TAGS * worker // workers for worker in range(workers))
        while len(starts) < workers:
            starts.add(next(spare))
        return cls(tuple(sorted(starts)))

    @property
    def workers(self) -> range:
        return range(len(self.starts))

    def worker_of(self, subject: str) -> int:
        """The subject is a link's name, or the node's own name for its processor."""
        return bisect_right(self.starts, tag_of(subject)) - 1

    def worker_for(self, datagram: bytes) -> int:
        """On a real machine, the kernel works this out."""
        return bisect_right(self.starts, int.from_bytes(channel_id(datagram)[:TAG_BYTES])) - 1

    def most_links(self, links: Collection[str]) -> int:
        """How many of these links the busiest worker has."""
        return max(Counter(map(self.worker_of, links)).values(), default=0)
