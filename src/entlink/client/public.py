"""The names that `import entlink` offers."""

from entlink.client.aio import AsyncClient, AsyncOrder
from entlink.client.blocking import BlockingOrder, Client
from entlink.client.blocks import Block, MeasuredBlock, MeasuredPair, StoredBlock, StoredPair
from entlink.client.calls.past import OrderPage, Usage
from entlink.client.calls.programs import AsyncProgram, Program, Qubit
from entlink.client.calls.questions import NotFound
from entlink.client.calls.windows import Window
from entlink.client.credential import Credential
from entlink.client.errors import (
    ClientClosed,
    CredentialError,
    Denied,
    EntlinkError,
    GroupFailed,
    HeldElsewhere,
    InvalidRequest,
    NodeBusy,
    NodeUnreachable,
    NoOrder,
    OverLimit,
    ProtocolError,
    QubitGone,
    Refused,
    StoreUnavailable,
    Unanswered,
)
from entlink.client.events import Outcome
from entlink.client.groups.handing import Group, RoundInDoubt
from entlink.client.stream import Cursor
from entlink.client.unrecorded import Unrecorded
from entlink.model.orders import Cause, CounterOffer, Lost, Quote, Reason, Terms
from entlink.model.physics import Basis, Bell, Calibration, X, Y, Z
from entlink.system.clock import now_ns
from entlink.wire.client_messages import Measurement, Neighbour, Rotation, Status
from entlink.wire.queries import OrderRow, UsageRow

__all__ = [
    "AsyncClient",
    "AsyncOrder",
    "AsyncProgram",
    "Basis",
    "Bell",
    "Block",
    "BlockingOrder",
    "Calibration",
    "Cause",
    "Client",
    "ClientClosed",
    "CounterOffer",
    "Credential",
    "CredentialError",
    "Cursor",
    "Denied",
    "EntlinkError",
    "Group",
    "GroupFailed",
    "HeldElsewhere",
    "InvalidRequest",
    "Lost",
    "MeasuredBlock",
    "MeasuredPair",
    "Measurement",
    "Neighbour",
    "NoOrder",
    "NodeBusy",
    "NodeUnreachable",
    "NotFound",
    "OrderPage",
    "OrderRow",
    "Outcome",
    "OverLimit",
    "Program",
    "ProtocolError",
    "Qubit",
    "QubitGone",
    "Quote",
    "Reason",
    "Refused",
    "Rotation",
    "RoundInDoubt",
    "Status",
    "StoreUnavailable",
    "StoredBlock",
    "StoredPair",
    "Terms",
    "Unanswered",
    "Unrecorded",
    "Usage",
    "UsageRow",
    "Window",
    "X",
    "Y",
    "Z",
    "now_ns",
]  # fmt: skip
