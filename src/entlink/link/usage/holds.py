"""Times how long applications hold their qubits at one end of a link.

A hold can outlast its order's record, and only this end sees it end. So each end has rows of its
own, which it brings up to date in its housekeeping. They go with the next sync, and the next
datagram. A hold that is lost in a kill is never guessed: its qubits stay counted as untimed.
"""

from msgspec import msgpack

from entlink.link.hardware.qubits import Hold
from entlink.link.history.book import Book
from entlink.link.history.log import SharedLog
from entlink.model.time import NEVER, SECOND, US
from entlink.wire.channel import Channel, Pace
from entlink.wire.usage import FOLLOWER_HOLDS, LEAD_HOLDS, NOTHING, Figures, UsageRows

_SAVE_GAP_NS = 3 * SECOND
"""With the waits for housekeeping and for a sync, a hold is on the disk within 6 s."""
_NO_ORDERS = NOTHING[: Figures._fields.index("held_us")]


class HoldTimes:
    def __init__(self, book: Book, log: SharedLog, channel: Channel, *, leads: bool) -> None:
        self._book = book
        self._log = log
        self._channel = channel
        self._part = LEAD_HOLDS if leads else FOLLOWER_HOLDS
        self._save_at = 0
        self.unsaved: dict[tuple[int, str, str], tuple[int, int]] = {}
        """By hour, requester and receiver: how many qubits were freed, and their time in all."""

    def freed(self, hold: Hold, now: int) -> None:
        """Some of the hold's qubits are free. None counts for longer than its order's hold."""
        record = hold.order.record
        if record.hour is None:
            return
        count = hold.end - hold.position - len(hold.halves) - hold.timed
        hold.timed += count
        if hold.sent_to and not hold.waived_here:
            held_ns = count * min(now - hold.since, record.ticket.terms.hold_ns)
        elif hold.is_spare and not hold.position < hold.ceiling < NEVER:
            return  # The order may lack them, and have other pairs at their positions.
        else:
            held_ns = 0
        key = record.hour, hold.order.flow, record.ticket.receiver
        qubits, total_ns = self.unsaved.get(key, (0, 0))
        self.unsaved[key] = qubits + count, total_ns + held_ns

    def keep_house(self, now: int) -> None:
        if now >= self._save_at:
            self._save_at = now + _SAVE_GAP_NS
            self.save()

    def save(self, pace: Pace = Pace.LATER) -> None:
        book, rows = self._book, []
        for (hour, flow, receiver), (qubits, held_ns) in self.unsaved.items():
            amount = *_NO_ORDERS, held_ns // US, -qubits
            key = hour, flow, receiver, self._part
            if row := book.meter.increase(key, amount, book.counted_through):
                rows.append(row)
        self.unsaved.clear()
        if rows:
            self._log.append(book.link, message := UsageRows(rows), urgent=False)
            if self._channel.session:
                self._channel.send(message, pace)

    def peer_says(self, message: UsageRows, now: int) -> None:
        for key, value in message.rows:
            self._book.meter.put(key, value)
        self._log.ledger.append(msgpack.encode((self._book.link, message)))
