"""What each fault excuses. One that is not named here, such as `skew`, excuses nothing."""

from entlink.lab.audit.evidence.links import MS, SECOND, LinkPhysics
from entlink.lab.audit.records import Fault

TOLERATED_LOSS = 0.01
_SMOTHERING_LOSS = 0.99
"""Hardly any handshake gets through such a loss."""
_DRAINS_FOR_MOVE = 1, 3
"""These values of a `drain` hold measured orders back too."""
_MOVES_NODE = frozenset({"move", "move_back"})
LOSES_DISK = _MOVES_NODE | {"wipe", "rollback", "corrupt"}
STOPS_NODE = LOSES_DISK | {"kill", "power_cut"}
RESTARTS_NODE = STOPS_NODE - _MOVES_NODE
_LOSES_DEVICES = frozenset({"wipe_station", "power_cut_station", "move_station"})
STOPS_STATION = _LOSES_DEVICES | {"kill_station"}
_STOPS_AN_APPLICATION = frozenset({"kill_app", "pause_app", "disconnect"})
_STOPS_A_PART = STOPS_NODE | STOPS_STATION | _STOPS_AN_APPLICATION | {
    "pause", "snapshot", "disk_full", "disk_error", "pause_station", "recalibrate",
    "read_error", "unlink", "vouch", "wait",
}  # fmt: skip
_COUNT_PATIENCE_NS = SECOND // 2
"""A restarted end gives its station a second at least. A handshake can take half of that."""
_SLOWS = frozenset({"delay", "reorder", "disk_slow"})
_LONG_DELAY_MS = 100
ORDINARY_SYNC_MS = 10
"""Syncs that take up to this much longer are an ordinary condition."""
UPSETS_CLOCKS = _LOSES_DEVICES | {"slew"}
OFF_CALIBRATION = frozenset({"dark", "dim", "noisy"})
_REFUSES_ORDERS = frozenset({"drain", "drain_link", "stop_accepting"})

# The yardstick for noticing a change. A smaller change takes longer by its square, and a slower
# link in proportion.
YARDSTICK_PAIRS_PER_S = 200
_RATE_CHANGE, _RATE_NOTICE_NS = 0.5, 2 * SECOND
_FIDELITY_CHANGE, _FIDELITY_NOTICE_NS = 0.17, 150 * SECOND
_SLOWNESS_NOTICE_NS, _SLOW_STEPS, _SLOWEST_NOTICE_NS = 50 * MS, 4, 2 * SECOND
"""Only a slow message or sync shows a slow spell, and one alone may have been a pause."""
_LEAST_FIDELITY_NOTICE_NS = 3 * SECOND // 2
_RECOVERY_NOTICE = 0.2
"""Of the time for noticing noise: how long the service may take to see that it is over."""
_RETESTING_PAIRS = 600
"""A link that does not know how old its tests are has new ones by the time it could make these."""


def is_outage(fault: Fault) -> bool:
    """Whether an end, the station or an application does not run, or the loss is over 1%."""
    if fault.action == "loss":
        return fault.value > TOLERATED_LOSS
    return fault.action in _STOPS_A_PART or fault.action in ("cut", "device_loss")


def holds_up_news(fault: Fault) -> bool:
    if fault.action in _SLOWS:
        return fault.value >= _LONG_DELAY_MS
    return is_outage(fault)


def hides_hardware(fault: Fault) -> bool:
    """Whether the link stands still, so that nothing can be learnt about its pairs."""
    if fault.action in ("loss", "device_loss"):
        return fault.value >= 1
    stops_a_part = fault.action in _STOPS_A_PART - _STOPS_AN_APPLICATION
    return stops_a_part or fault.action in ("cut", "dark", "drain_link")


def forgets_count(fault: Fault) -> bool:
    """Whether the station forgets how many pairs it has bound."""
    return fault.action in STOPS_STATION or removes_link(fault)


def silences_station(fault: Fault) -> bool:
    """Whether it may not be heard for long. It ignores a moved node until it has the new files."""
    silences = fault.action in ("pause", "pause_station", "cut", "loss", "delay", "reorder")
    silences |= fault.action in _MOVES_NODE
    return silences and holds_up_news(fault) and fault.until - fault.t >= _COUNT_PATIENCE_NS


def upsets_devices(fault: Fault) -> bool:
    """Whether the simulated memories may lose what they hold at any time during it."""
    return fault.action in _LOSES_DEVICES


def hides_restart(fault: Fault) -> bool:
    """Whether it hides a node's new run from the others. `Arrived` speaks for a move."""
    if fault.action == "loss":
        return fault.value >= _SMOTHERING_LOSS
    return hides_hardware(fault) and fault.action not in _MOVES_NODE | {"dark", "drain_link"}


def drains_link(fault: Fault) -> bool:
    return fault.action == "drain_link"


def holds_up_measured_orders(fault: Fault) -> bool:
    """Whether it is a drain in which a long one gets no pairs."""
    return drains_link(fault) or (fault.action == "drain" and fault.value in _DRAINS_FOR_MOVE)


def removes_link(fault: Fault) -> bool:
    return fault.action == "unlink"


def removes_peer(fault: Fault) -> bool:
    """With it go its disk and its clients, as far as the other end can tell."""
    return removes_link(fault) and bool(fault.value)


def hinders_orders(fault: Fault) -> bool:
    """Whether the link may rightly refuse what it would otherwise serve."""
    return is_outage(fault) or fault.action in _SLOWS | OFF_CALIBRATION | _REFUSES_ORDERS


def hinders_beyond_disks(fault: Fault) -> bool:
    return fault.action != "disk_slow" and hinders_orders(fault)


def notice_ns(fault: Fault, link: LinkPhysics) -> int:
    """How long the service may take to notice that the link is not what it was."""
    if fault.action in _SLOWS:
        return min(_SLOWNESS_NOTICE_NS + round(_SLOW_STEPS * fault.value * MS), _SLOWEST_NOTICE_NS)
    if fault.action == "noisy":
        change, usual_ns = fault.value / _FIDELITY_CHANGE, _FIDELITY_NOTICE_NS
    else:
        change, usual_ns = (1 - rate_factor(fault)) / _RATE_CHANGE, _RATE_NOTICE_NS
    if change <= 0:
        return 0
    ns = round(usual_ns / min(change, 1) ** 2 * YARDSTICK_PAIRS_PER_S / link.pairs_per_s)
    return max(ns, _LEAST_FIDELITY_NOTICE_NS) if fault.action == "noisy" else ns


def vouching_ns(fault: Fault, link: LinkPhysics) -> int | None:
    """After so long no poor pair is excused, even if the link stood still and so learnt nothing."""
    if fault.action != "noisy" or fault.value < _FIDELITY_CHANGE:
        return None
    return max(notice_ns(fault, link), _FIDELITY_NOTICE_NS)


def makes_new(fault: Fault) -> bool:
    """Whether the link may count as just calibrated."""
    return fault.action in ("recalibrate", "unlink", "wipe_station")


def retesting_ns(fault: Fault, pairs_per_s: float) -> int:
    """How long a slow link may wait for test pairs after this, if both ends have restarted too."""
    has_new_clock = fault.action in ("power_cut_station", "move_station")
    if not has_new_clock or pairs_per_s >= YARDSTICK_PAIRS_PER_S:
        return 0
    return round(_RETESTING_PAIRS / pairs_per_s * SECOND)


def lingers_ns(fault: Fault, link: LinkPhysics) -> int:
    """How long after its end the service may still take the link to be as the fault made it."""
    if drains_link(fault):  # The link has had no test pairs.
        return min(round(_RETESTING_PAIRS / link.pairs_per_s * SECOND), fault.until - fault.t)
    if fault.action != "noisy":
        return 0
    return max(round(notice_ns(fault, link) * _RECOVERY_NOTICE), _LEAST_FIDELITY_NOTICE_NS)


def rate_factor(fault: Fault) -> float:
    return {"dark": 0.0, "dim": fault.value}.get(fault.action, 1.0)
