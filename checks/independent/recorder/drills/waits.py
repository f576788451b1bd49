"""Drills on time: the waits before `unconfirmed`, and deadlines across a station's reboot."""

import time
from functools import partial

from ..probes import ONE_PAIR, STREAM
from ..record import now
from .stage import MS, SECOND, Holder, Stage

BROKEN, SILENT = 3 * SECOND, 60 * SECOND  # the waits before `unconfirmed`
MUTE = 50 * SECOND  # the least for a holder that answers pings
EARLY, LATE = 100 * MS, 3 * SECOND  # for clock bounds; for a lazy sync at each end
TRIP = 20 * MS
MARGIN, DRIFT = 50 * MS, 0.005  # by which `remaining_ms` may be early after a reboot
WAITS, DEADLINES = "3.14 the waits, timed", "3.15 a deadline is kept"


def lost_holder(stage: Stage, how: str, deadline_ms: int = 1000) -> None:
    """Both ends give no outcome for the stated time, then `unconfirmed`, and then the verdict."""
    holder = Holder(stage, ONE_PAIR | {"deadline_ms": deadline_ms})
    holder.take_its_pair()
    undecided = "running", "catching_up"
    if how == "hangs up":
        earliest = latest = max(now() + BROKEN, holder.deadline + SECOND)
        holder.line.close()
    elif how == "is silent":
        earliest, latest = holder.deadline + MUTE, holder.deadline + SILENT
        while now() < earliest - SECOND:  # It answers pings. A paused one is waited for.
            holder.line.ask("get_links")
            said = stage.states(holder.name)
            stage.record.observe(WAITS, said <= set(undecided), f"the holder {how}: {said}")
            time.sleep(0.2)
    else:
        time.sleep(2)  # so that a wait from the deadline would show
        stage.parts[stage.b].kill()
        earliest = now() + SILENT
        stage.start(stage.b)
        latest = now() + SILENT
    awake = holder if how == "is silent" else None
    changes = _next_states(stage, holder.name, latest + LATE, *undecided, awake=awake)
    for node, (state, at) in changes.items():
        holds = state == "unconfirmed" and at >= earliest - EARLY
        said = f"{node} said {state} {(at - earliest) / SECOND:+.2f} s from its time"
        stage.record.observe(WAITS, holds, f"the holder {how}: {said}")
    holder.reconnect()
    holder.resume(through=1, deadline=holder.deadline)
    holder.decide("fulfilled")
    for node, (state, _) in _next_states(stage, holder.name, now() + LATE, "unconfirmed").items():
        stage.record.observe(WAITS, state == "fulfilled", f"after the verdict, {node} said {state}")


def _next_states(
    stage: Stage, name: str, give_up: int, *states: str, awake: Holder | None = None
) -> dict[str, tuple[str, int]]:
    """What each end first says instead of those, and when. The operator is not the holder."""
    lines = {node: stage.connect(node, "operator") for node in (stage.a, stage.b)}
    changed = {}
    while len(changed) < len(lines):
        if awake:  # It goes on answering pings.
            awake.line.ask("get_links")
        for node in lines.keys() - changed.keys():
            said = lines[node].ask("look_up", order=name)["state"]
            if said not in states or now() > give_up:
                changed[node] = said, now()
        time.sleep(0.02)
    return changed


def wrong_clock(stage: Stage, skew_s: int, restarted: str, client: str) -> None:
    """The station reboots with a wrong clock. The order goes on, with the time that it had."""
    terms = STREAM | {"pairs": 5000, "deadline_ms": 60_000}
    holder = Holder(stage, terms)
    holder.line.wait("measured_pairs")
    time.sleep(2)  # so that starting its time afresh would show
    stage.reboot_station(skew_s, *restarted)
    time.sleep(1)  # in which it must not fail
    holder.reconnect(client)
    # If no node kept running, the holder alone knows the deadline.
    fields = {"deadline": holder.deadline} if len(restarted) == 2 else {}
    holder.line.ask("get_links")
    sent = now()
    status = holder.resume(through=0, take_over=client != "holder", **fields)
    what = f"{skew_s:+} s, restarting {restarted or 'no node'}, {client}"
    holds = status["state"] == "running" and status.get("holding")
    stage.record.observe(DEADLINES, holds, f"{what}: {status}")
    if not fields:
        early = holder.deadline - sent - status.get("remaining_ms", 0) * MS
        holds = -TRIP <= early <= MARGIN + DRIFT * terms["deadline_ms"] * MS + now() - sent + TRIP
        stage.record.observe(DEADLINES, holds, f"{what}: `resume` is {early / MS:.1f} ms early")

    time.sleep(1)
    for node in (stage.a, stage.b):
        line = stage.connect(node, "operator")
        line.ask("get_links")
        asked, later, answered = now(), line.ask("look_up", order=holder.name), now()
        left = later.get("remaining_ms", 0) * MS
        holds = holder.deadline - answered - SECOND <= left <= holder.deadline - asked + TRIP
        off = f"{(asked + left - holder.deadline) / MS:+.1f} ms"
        stage.record.observe(DEADLINES, holds, f"{what}: at {node} the deadline is {off}")

    receiver = stage.connect(stage.a, client="receiver")
    receiver.send("resume", order=holder.name, peer=stage.b, through=0)
    while (event := holder.line.wait("measured_pairs", "ended"))["type"] == "measured_pairs":
        if event["position"] + len(event["seqs"]) > status.get("committed", 0):
            break
    stage.record.observe(DEADLINES, event["type"] == "measured_pairs", f"{what}: {event['type']}")


DRILLS = {
    "hang-up": partial(lost_holder, how="hangs up"),
    "hang-up-early": partial(lost_holder, how="hangs up", deadline_ms=8000),
    "silence": partial(lost_holder, how="is silent"),
    "restart": partial(lost_holder, how="sleeps through a restart"),
    "ahead": partial(wrong_clock, skew_s=3600, restarted="", client="heir"),
    "ahead-lead": partial(wrong_clock, skew_s=3600, restarted="a", client="heir"),
    "behind-follower": partial(wrong_clock, skew_s=-3600, restarted="b", client="holder"),
    "ahead-both": partial(wrong_clock, skew_s=3600, restarted="ab", client="holder"),
    "behind-both": partial(wrong_clock, skew_s=-3600, restarted="ab", client="heir"),
}
