"""The interface that `Lead` and `Follower` offer to their end of a link."""

from collections.abc import Callable, Iterable
from typing import Any, Protocol

from entlink.link.hardware.qubits import Hold
from entlink.link.order import LinkOrder
from entlink.model.orders import Reason
from entlink.model.physics import Calibration
from entlink.wire import peer_messages as peer

Handler = Callable[[Any, int], object]


class Role(Protocol):
    """What an end asks of the link's lead: itself, or the peer by way of `Follower`."""

    def handlers(self) -> dict[type, Handler]: ...

    def tell(self, notice: peer.Notice, now: int) -> None: ...

    def advance(self, order: LinkOrder, now: int) -> None:
        """Something has happened to the order."""

    def heralded(self, order: LinkOrder, hold: Hold, now: int) -> None: ...

    def new_session(self) -> None:
        """The channel to the peer has begun a new session."""

    def peer_restarted(self) -> None: ...

    def new_epoch(self, now: int) -> None:
        """A new epoch is safe."""

    def new_calibration(self, old: Calibration) -> None:
        """The operator has changed the calibration. The next epoch is the first to use it."""

    def new_condition(self, now: int) -> None:
        """This end's hardware, disk, delays or willingness may have changed."""

    def new_lags(self, apps: Iterable[str], now: int) -> None: ...

    def trouble(self) -> Reason | None:
        """What stops the link from taking orders, that only this role knows."""
