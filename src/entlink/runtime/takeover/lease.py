"""Renews a host's lease on a thread and a connection of its own.

The warden's loop has most to do just when hosts seem lost. If that let its lease lapse, each lapse
would cause more.
"""

import time
from collections.abc import Callable
from contextlib import suppress
from threading import Thread

from entlink.runtime.config.board import Board
from entlink.runtime.errors import NetworkError

RENEWALS_A_LEASE = 5
STUCK_AFTER_LEASES = 3
"""A warden whose loop stands still could take no part over, so its lease must end after all."""


class Lease:
    def __init__(self, board: Board, is_cut_off: Callable[[], bool]) -> None:
        self.board, self._is_cut_off = board, is_cut_off
        self.id = 0
        self._wanted_at_s = self._renewed_at_s = 0.0
        Thread(target=self._renew, name="lease", daemon=True).start()

    def keep(self) -> None:
        self._wanted_at_s = time.monotonic()

    def _renew(self) -> None:
        while True:
            board, lease, now_s = self.board, self.id, time.monotonic()
            term_s = board.settings.lease_s
            is_wanted = lease and now_s < self._wanted_at_s + STUCK_AFTER_LEASES * term_s
            if is_wanted and now_s >= self._renewed_at_s + term_s / RENEWALS_A_LEASE:
                with suppress(NetworkError):  # The loop finds that out too, and logs it.
                    if not self._is_cut_off() and board.renew(lease):
                        self._renewed_at_s = now_s
            time.sleep(1 / RENEWALS_A_LEASE)  # An edit can shorten the lease at any time.
