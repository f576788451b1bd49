"""The failures that a link's lead and its station keep for each other, in memory."""

from entlink.model.orders import Reason

MAX_FAILED_ORDERS = 4096


class FailedOrders:
    def __init__(self) -> None:
        self.reasons: dict[int, Reason] = {}
        """By the stamp at which each order was opened, oldest first."""

    def add(self, reasons: dict[int, Reason]) -> None:
        self.reasons |= reasons
        while len(self.reasons) > MAX_FAILED_ORDERS:
            del self.reasons[next(iter(self.reasons))]
