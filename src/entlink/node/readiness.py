"""Whether one end of a link can take orders, and following its channels' sessions to keep it so."""

import logging

from entlink.model.orders import Reason
from entlink.node.end import End
from entlink.node.hardware.hardware import is_silent
from entlink.node.history import deadlines
from entlink.node.history.log import Log
from entlink.node.lead.lead import Lead
from entlink.node.service.reaches import Reaches
from entlink.wire.peer_messages import Backlog, Condition, Merged, Summary

_logger = logging.getLogger("entlink.node")


class Readiness:
    def __init__(self, end: End, lead: Lead | None, reaches: Reaches, log: Log) -> None:
        self.draining = False
        self.sessions = (0, 0, 0)
        """With the peer, the station and the device, as last acted on."""
        self.reported: Condition | None = None
        """The follower's condition, as the lead last heard it."""
        self._end = end
        self._lead = lead
        self._reaches = reaches
        self._log = log
        end.alarms[self.follow_sessions] = end.hardware.quiet_until

    def trouble(self, now: int) -> Reason | None:
        """Why this end would refuse any order now."""
        end = self._end
        if not end.replica.caught_up:
            return Reason.CATCHING_UP if end.peer.session else Reason.LINK_DOWN
        if not end.replica.in_step or is_silent(end.peer, now):
            return Reason.LINK_DOWN
        return self._own_trouble(now) or (self._lead.trouble() if self._lead else None)

    def follow_sessions(self, now: int) -> None:
        end, hardware = self._end, self._end.hardware
        old_peer, _, old_device = self.sessions
        self.sessions = (end.peer.session, hardware.station.session, hardware.device.session)
        if old_peer != end.peer.session:
            if old_peer:
                _logger.info("the peer has a new session", extra={"link": end.link})
            self.reported = None
            end.replica.restart(now)
            if self._lead:
                self._lead.restart()
        if old_device != hardware.device.session:
            if old_device:
                _logger.info("the hardware has a new session", extra={"link": end.link})
            end.memory.repeat_commands()
            end.readout.begin(None)
        hardware.update_generation(now)
        self._changed(now)

    def catch_up(self, message: Summary | Backlog | Merged, now: int) -> None:
        end, catch_up = self._end, self._end.replica.catch_up
        assert catch_up is not None
        if isinstance(message, Backlog) and message.open is not None:
            end.readout.forgo_unshared(message.open)
        catch_up.receive(message)
        if isinstance(message, Summary) and not end.replica.caught_up:
            end.replica.cold_at = now if catch_up.cold else now - message.since_cold_ns
        catch_up.send_more()
        if isinstance(message, Merged) and not end.replica.caught_up and end.clock.known:
            self._respect_handovers(now)
        self._changed(now)

    def report(self, now: int) -> None:
        """At the follower: tell the lead of any change."""
        end, reported = self._end, self.reported
        generation, trouble = end.hardware.generation, self._own_trouble(now)
        state = generation, trouble, (bursty := end.turns.bursty)
        if reported is None or (reported.hardware, reported.trouble, reported.bursty) != state:
            moved = deadlines.corrections(end.book.open.values(), end.clock)
            sync_ns, reaches = end.strain.disk.reported_ns, self._reaches.by_app
            self.reported = Condition(
                generation, trouble, moved, sync_ns, end.clock.name, bursty, reaches
            )
            end.peer.send(self.reported)

    def _respect_handovers(self, now: int) -> None:
        """Leave the memory alone while the peer may be handing over an earlier process's commit."""
        end = self._end
        limits = [commit.limit for o in end.book.open.values() for commit in o.record.commits]
        if max(limits, default=0) > end.clock.at_least(now):
            end.hardware.keep_quiet(now)
            end.alarms[self.follow_sessions] = end.hardware.quiet_until

    def _changed(self, now: int) -> None:
        if self._lead:
            self._lead.reconsider_epoch()
        else:
            self.report(now)

    def _own_trouble(self, now: int) -> Reason | None:
        if self._log.trouble:
            return Reason.DISK_TROUBLE
        if self.draining:
            return Reason.DRAINING
        hardware = self._end.hardware
        silent = is_silent(hardware.station, now) or is_silent(hardware.device, now)
        return Reason.LINK_DOWN if silent or not hardware.generation else None
