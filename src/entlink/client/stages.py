"""The states of an order at one client, and the moves between them.

    NEW -> UNSENT -> PLACING -> RUNNING -> ENDED
    NEW -> RESUMING ----------> RUNNING

An incoming order goes straight from NEW to RUNNING. The node can decline a request or a
resumption, and the application can detach an order at any stage.
"""

from enum import Enum, StrEnum


class ClientStage(StrEnum):
    NEW = "The session has made the order's record, and nothing more."
    UNSENT = "The request waits for a connection, so no node knows of it."
    PLACING = "The request has been sent, and the node has not answered it."
    RESUMING = "The client has asked to carry on an earlier client's order, and has no answer."
    RUNNING = "The client reads the order's pairs, and waits for its outcome."
    ENDED = "The order has its outcome. Pairs and voids may still follow."
    WITHDRAWN = "The order has failed before its request was ever sent."
    DECLINED = "The node has refused the order, or has said that it is another client's."
    DETACHED = "The application has left the order to another client."


NEW, UNSENT, PLACING, RESUMING, RUNNING, ENDED, WITHDRAWN, DECLINED, DETACHED = ClientStage

NEXT_STAGES = {
    NEW: (UNSENT, PLACING, RESUMING, RUNNING, ENDED, DECLINED),
    UNSENT: (PLACING, RUNNING, WITHDRAWN, DECLINED, DETACHED),
    PLACING: (RUNNING, ENDED, DECLINED, DETACHED),
    RESUMING: (RUNNING, ENDED, DECLINED, DETACHED),
    RUNNING: (ENDED, DETACHED),
    ENDED: (DETACHED,),
    WITHDRAWN: (DETACHED,),
    DECLINED: (DETACHED,),
    DETACHED: (),
}


class ClientRole(Enum):
    HOLDER = "The client placed the order or took it over, and decides its outcome."
    HEIR = "The client came too late to take the order over, and waits until the deadline."
    READER = "The client repeats the outcome that the node tells it. Every receiver is one."


HOLDER, HEIR, READER = ClientRole


class Awaits(Enum):
    """What an order that is over still needs to hear from its node."""

    NOTHING = "The client has had its answers."
    RECORD = "The nodes have yet to record this client's verdict."
    STATUS = "A new connection has yet to say what has become of the order."


AWAITS_NOTHING, AWAITS_RECORD, AWAITS_STATUS = Awaits


class Unsaved(Enum):
    """What is to become of the measured pairs that the application has not saved."""

    KEPT = "The node keeps them, for this client or a later one."
    IN_THE_WAY = "The node has just asked for the room that they take."
    FORFEITED = "No client will ever save them, so they count as lost."


KEPT, IN_THE_WAY, FORFEITED = Unsaved


class CancelState(Enum):
    NONE = "The client knows of no cancel."
    HEARD = "The node has said that somebody cancelled the order."
    ASKED = "This client has cancelled the order, and tells each new connection."
