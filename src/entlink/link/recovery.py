"""Brings one end into service: through a catch-up, and then in each epoch or alone.

These are the only places where the end goes through every open order.
"""

import logging

from entlink.link.end import End
from entlink.link.history import deadlines
from entlink.link.history.replica import SERVING
from entlink.model.incarnations import why_it_waits
from entlink.model.names import measuring_nonce
from entlink.wire.peer_messages import ArchiveBacklog, CancelOrder, Merged, Summary
from entlink.wire.records import Epoch

_log = logging.getLogger("entlink.link")


def catch_up(end: End, message: Summary | ArchiveBacklog | Merged, now: int) -> None:
    replica, before = end.replica, list(end.book.open.values())
    merge = replica.catch_up
    assert merge is not None
    if isinstance(message, Summary) and message.restarted:
        end.qubits.orphan_all(now)
        end.role.peer_restarted()
    merge.receive(message)
    if merge.awaits_operator:
        why = why_it_waits(end.link, end.config.parties.lost_hosts)
        _log.error("%s waits, as %s", end.link, why)
    if isinstance(message, ArchiveBacklog) and merge.awaits_sync and replica.has_merged:
        end.readout.forgo_unshared(merge.their_revisions)
    if isinstance(message, Summary):
        replica.lent_through = merge.lent_through
        end.host.copying.note_loan(end.link, bool(merge.lent_through))
        replica.saw_founding |= message.saw_founding
        if merge.has_lost_history:
            end.third_copy.lost.catch_up_shows(now)
        if merge.cold or merge.has_lost_archive:
            replica.cold_at = now
        elif not replica.has_merged:
            replica.cold_at = now - message.since_cold_ns
    merge.send_more()
    for order in before:
        if order.name not in end.book.open:
            end.changed(order, now)
    end.role.new_condition(now)


def begin_epoch(end: End, epoch: Epoch, now: int) -> None:
    replica, orders = end.replica, list(end.book.open.values())
    is_new_session = replica.state is not SERVING
    if not replica.has_merged:
        end.fences.inherit(orders, now)
    replica.state, replica.caught_up, replica.has_merged = SERVING, True, True
    calibration = end.config.calibration
    end.fidelity_loss = epoch.fidelity_loss if epoch.calibrated == calibration.fidelity else 0
    if end.calibration != (lowered := calibration.lowered(end.fidelity_loss)):
        end.calibration = lowered
        end.qubits.stop_handing_over(now)  # Its bounds are not those of earlier pairs.
    for order in orders:
        deadlines.note(order, end.clock, now)
    end.drain.begin(epoch)
    if end.hardware.generation and not epoch.rests:
        end.grants.begin(epoch, end.qubits.held())
        end.readout.begin(measuring_nonce(epoch.nonce))
    if is_new_session:
        end.milestones.begin_session(now)
        end.coverage.begin_session(now)
        end.third_copy.begin_session(now)
    end.role.new_epoch(now)
    if is_new_session:
        end.archive_copy.begin_session(now)
        end.applications.caught_up(now)
    end.applications.ask_again(now)
    for order in orders:
        if order.cancelled and not order.record.ended:
            end.role.tell(CancelOrder(order.name, order.cancelled), now)
        if not order.record.ended:
            end.tell_attendance(order, now)
        if order.record.grant and order.record.grant.stamp not in end.grants.queue:
            end.fence(order, now)
        end.changed(order, now)
    end.role.new_condition(now)


def begin_alone(end: End, now: int) -> None:
    end.replica.state, end.replica.caught_up = SERVING, True
    end.fences.inherited.clear()  # Nobody is left to close them.
    end.applications.caught_up(now)
    end.applications.ask_again(now)
    for order in list(end.book.open.values()):
        end.changed(order, now)
