"""The protocol's constants, and the bound on everything that a node keeps."""

from entlink.model.time import MS, SECOND

ANSWER_PATIENCE_NS = SECOND
"""An order that the other end has not stored by then, or by 3/4 of its time, is refused."""

SHORT_HOLD_NS = 20 * MS
"""A client's reports that nobody is waiting for go with the release of qubits held no longer."""

COUNT_PATIENCE_NS = SECOND
"""The least that a restarted end waits for the station to say how far its grants got."""

VERDICT_GRACE_NS = 3 * SECOND
"""Past its deadline, an order whose holder hung up this long ago is `unconfirmed`."""

DEADLINE_SLACK_NS = SECOND
"""`unconfirmed` comes this long after a recorded deadline, which can be a round trip early."""

SILENT_HOLDER_NS = 60 * SECOND
"""So is one whose holder, which may only be paused, has said nothing for this long since."""

RECONNECT_GRACE_NS = SECOND // 2
"""After this, an order whose receiving client has gone passes to another of that application."""

LINGER_NS = 30 * SECOND
"""How long an ended order stays open for its applications' last acknowledgements."""

HOUSEKEEPING_NS = 2 * SECOND
"""How often a node looks over its open orders, and sees whether a checkpoint is due."""

LAZY_SYNC_NS = 2 * SECOND
"""How long a record that nobody is waiting for may wait for another's sync to carry it."""

CHECKPOINT_NS = 60 * SECOND
"""How long acknowledged outcomes can stay in the log before they are erased."""

DISK_RETRY_NS = 200 * MS

WINDOW = 65_536
"""How many of a measured order's pairs can be committed ahead of its slower reader."""

MAX_OPEN_PER_LINK = 4096
MAX_OPEN_PER_APPLICATION = 1024
"""On one link."""
MAX_UNSAVED_PAIRS = 4 * WINDOW
"""An application with so many unacknowledged on a link gets no new measured order there."""
MAX_UNSAVED_ORDERS = 256
"""A receiver with so many finished ones to acknowledge gets no more from their senders."""
MAX_LATE_ORDERS, MAX_LATE_PAIRS = MAX_OPEN_PER_APPLICATION // 4, MAX_UNSAVED_PAIRS // 2
"""Of its ended orders. Past either, its clients are asked to give up the oldest that are unread."""
MAX_BOOKS_PER_LINK, MAX_BOOKS_PER_APPLICATION = 2048, 512
"""Of tickets, on one link. A lane that gets no book waits for the disks."""
MAX_DOUBTS_PER_LINK = 4 * MAX_BOOKS_PER_LINK
"""Of books in doubt, with the open ones that a crash would add. Cleared ones make room."""
MAX_REPLACED_HOLDERS = 8
MAX_RECORDED_LOST_RUNS = 512
"""More than fit in one request of a client that lists all its losses, as it must."""

HELLO_WITHIN_NS = 5 * SECOND
REQUESTS_PER_S = 10_000
"""For one connection, on average over a second."""
ACCEPTS_PER_S = 100
"""An `accept` looks at every open order, so it uses up more of that allowance."""
MAX_WILDCARDS = 8192
"""In the `accept` of all of an application's connections. A new sender is matched against each."""
MAX_BACKLOG_SENT = 2 * WINDOW
"""Pairs that a returning client is sent at once. They take about 12 bytes each."""
MAX_PARKED = 4096
"""Requests of one connection that wait for one link."""
MAX_PARKED_BYTES = 16 << 20
"""Those of one application."""
