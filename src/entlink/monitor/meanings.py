"""Why an order was refused or failed, as a short label and as words that can follow "because"."""

from entlink.model.orders import Cause, LimitName, Reason

_REASONS = {
    Reason.FIDELITY_UNREACHABLE: "even a fresh pair on this link is below the fidelity asked for",
    Reason.TOO_FEW_QUBITS: "the link has too few qubits to hold that many pairs at once",
    Reason.HOPELESS: "the link would too seldom finish it in time, even when idle",
    Reason.OVERLOADED: "the link could not serve it in time just then",
    Reason.OVER_SHARE: "it would have taken more than this application's share of the link",
    Reason.LINK_DARK: "the station was heralding no photons",
    Reason.LINK_NOISY: "test pairs had shown too low a fidelity, or there had been too few of late",
    Reason.LINK_DOWN: "the other end or the station could not be reached",
    Reason.CATCHING_UP: "a node had yet to learn what it missed, or to rebuild its schedule",
    Reason.DISK_TROUBLE: "a node's disk was full, failing or too slow",
    Reason.DRAINING: "an operator had drained the link or one of its nodes",
    Reason.TOO_MANY_ORDERS: "the link or the application had too many orders open",
    Reason.NO_SUCH_LINK: "the node has no link to that peer",
    Reason.NOT_ACCEPTING: "no client of the receiving application was accepting this sender",
    Reason.OVER_RECEIVER_LIMIT: "it exceeded a limit that the receiving application had set",
    Reason.ID_IN_USE: "its ID belongs to another order",
    Reason.WINDOW_CLOSED: "its window was unknown, had ended, or was not open at that time",
    Reason.DEADLINE: "its deadline came before both applications had all the pairs",
    Reason.HANDOVER_MISSED: "pairs were committed, but did not reach an application in time",
    Reason.CANCELLED: "an application or an operator cancelled it, or its client closed",
    Reason.UNMATCHED: "it had its set, but its group lacked a timely set on another link",
    Reason.NODE_UNREACHABLE: "the requesting client could not reach its node",
    Reason.HISTORY_LOST: "both ends lost their record of its pairs",
    Reason.FORGOTTEN: "its client was away for longer than the nodes keep a finished order",
    Reason.IN_DOUBT: "both ends crashed, and no disk can tell whether its ticket was used",
}
_CAUSES = {
    Cause.QUEUE: "the link had already promised too much of its time to other orders",
    Cause.QUBITS: "the link had too few qubits to spare beside those that applications hold",
    Cause.PLACES: "the link's queue had no place left for this application",
    Cause.COLD: "it needed pairs made in advance, and the link's memory had yet to fill",
    Cause.DIM: "the link was making fewer pairs than its calibration says",
    Cause.NOISY: "the link's pairs were worse than its calibration says, and did not last as long",
    Cause.DELAY: "messages were slow, or one of its applications was taking its pairs late",
    Cause.DISK: "a node's disk was too slow",
    Cause.CPU: "a node's machine was short of CPU",
    Cause.SHARE: "the link was contended, and other applications had had less of it",
    Cause.RESERVE: "it would have taken the part of the link that is kept for newcomers",
}
_LIMITS = {
    "max_share": "the operator's `max_share` lets the link promise this application no more",
    "max_duration": "it would have lasted longer than the operator's `max_duration` allows",
}


def label(reason: Reason | None, cause: Cause | LimitName | None) -> str:
    return f"{reason}/{cause}" if cause else str(reason)


def meaning(reason: Reason, cause: Cause | None, limit: LimitName | None = None) -> str:
    return _LIMITS[limit] if limit else _CAUSES[cause] if cause else _REASONS[reason]
