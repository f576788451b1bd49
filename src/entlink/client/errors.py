"""What can go wrong, by whose doing: the caller's, the service's or the connection's."""

import sys
import traceback
from collections.abc import Sequence
from datetime import datetime

from entlink.model.orders import Quote, Reason
from entlink.model.processor import Limit
from entlink.wire.client_messages import Error, Status

ID_MAY_BE_IN_USE = "its ID may be in use by an earlier order, so repeat the same ID later"


class EntlinkError(Exception):
    """The base of every error that the client raises."""

    results: Sequence[int | None] = ()
    """From a call on qubits: those of the first actions, which were done before the error."""


class InvalidRequest(EntlinkError, ValueError):
    """The caller's mistake. Repeating the call will not help."""


class CredentialError(InvalidRequest):
    """The credential is missing or unreadable."""


class OverLimit(InvalidRequest):
    """A program would pass this `limit` of the processor, and was refused."""

    def __init__(self, message: str, limit: Limit) -> None:
        super().__init__(message, limit)
        self.limit = limit

    def __str__(self) -> str:
        return str(self.args[0])


class QubitGone(EntlinkError):
    """A program found these `qubits` gone. Its operations on the others were done."""

    def __init__(self, qubits: list[str]) -> None:
        super().__init__(qubits)
        self.qubits = qubits

    def __str__(self) -> str:
        return f"these qubits are gone: {', '.join(self.qubits)}"


class ClientClosed(EntlinkError):
    """The client was closed before or during the call."""


class Denied(EntlinkError):
    """The node does not accept the credential, or does not allow it this call."""


class NodeUnreachable(EntlinkError):
    """The node did not answer in time."""


class NodeBusy(EntlinkError):
    """The node turned the call away for now. Slow down and repeat it."""


class StoreUnavailable(EntlinkError):
    """No record store answered the node. Orders go on, and are recorded later."""


class NoOrder(EntlinkError, TimeoutError):
    """No order came in for as long as `receive` was to wait."""


class ProtocolError(EntlinkError):
    """The other end does not speak this version of the client protocol."""


class Refused(EntlinkError):
    """The order was not admitted. `quote` says why, when to retry, and what would be."""

    free_start: datetime | None = None
    """For a window, the nearest start at which the link has room for it."""

    def __init__(
        self, order: str, quote: Quote, peer: str | None = None, *, id_may_be_in_use: bool = False
    ) -> None:
        super().__init__(order, quote)
        self.id_may_be_in_use = id_may_be_in_use
        """The node cannot tell whether an earlier order has this ID. Repeat the same ID later."""
        self.peer = peer
        """For a group, the neighbour whose link gave the reason, if one did."""
        self.order = order
        self.quote = quote
        self.reason = quote.reason
        self.cause = quote.cause

    def __str__(self) -> str:
        cause = f"cause: {self.quote.cause}, " if self.quote.cause else ""
        cause = f"the operator's limit: {self.quote.limit}, " if self.quote.limit else cause
        reason = f"{self.reason} on the link to {self.peer}" if self.peer else self.reason
        free = f"; it would fit from {self.free_start.isoformat()}" if self.free_start else ""
        note = f"; {ID_MAY_BE_IN_USE}" if self.id_may_be_in_use else free
        return f"{self.order} was refused: {reason} ({cause}chance {self.quote.chance:.3g}){note}"


class GroupFailed(EntlinkError):
    """A group was admitted with this `chance`, but none of its rounds succeeded."""

    def __init__(self, group: str, reason: Reason, chance: float) -> None:
        super().__init__(group, reason, chance)
        self.group = group
        self.reason = reason
        self.chance = chance

    def __str__(self) -> str:
        return f"{self.group} failed: {self.reason} (its chance was {self.chance:.3g})"


class Unanswered(EntlinkError):
    """The node neither acknowledged nor refused the request in time. It hands over nothing.

    An earlier order of the same ID, if there is one, may have any outcome.
    """

    def __init__(self, order: str, reason: Reason | None) -> None:
        super().__init__(order, reason)
        self.order = order
        self.reason = reason

    def __str__(self) -> str:
        return f"{self.order} was never answered, and this request is void: {self.reason}"


class HeldElsewhere(EntlinkError):
    """Another client holds this order, or may. `status` is what a look-up would say."""

    def __init__(self, status: Status) -> None:
        super().__init__(status)
        self.status = status

    def __str__(self) -> str:
        status = self.status
        hint = "" if status.attended else ": if that client is gone, use `resume`"
        return f"{status.order} belongs to another client, and is {status.state}{hint}"


def error_for(error: Error) -> EntlinkError:
    """The exception that an `error` line stands for."""
    kinds = {"denied": Denied, "version": ProtocolError, "too_fast": NodeBusy, "busy": NodeBusy}
    kinds["no_store"] = StoreUnavailable
    return kinds.get(error.code, InvalidRequest)(error.message)


def other_release(answer: Error, node: str) -> ProtocolError | None:
    """The exception for a node that does not know a request's type, a field or an ID's form."""
    is_unknown = "unknown field" in answer.message or answer.message.endswith(("$.type`", "$.id`"))
    if answer.code != "malformed" or not is_unknown:
        return None
    return ProtocolError(
        f"node {node} runs an earlier release of entlink than this client: "
        "stop its process, and start it with this release"
    )


_MISTAKES = EntlinkError, TypeError, ValueError, AttributeError, ArithmeticError, LookupError
_OWN_PACKAGES = {"entlink", "msgspec", "numpy", *sys.stdlib_module_names}


def may_be_interrupt(error: BaseException) -> bool:
    """Whether it may have struck between any two instructions, as a signal's handler can.

    No other code of the application runs inside a call.
    """
    frames = (frame for frame, _ in traceback.walk_tb(error.__traceback__))
    packages = {frame.f_globals.get("__name__", "").partition(".")[0] for frame in frames}
    return not (isinstance(error, _MISTAKES) and packages <= _OWN_PACKAGES)
