"""Turns groups away from a receiver that has not called again after a void set.

Such an application takes its group to be over. The hub would otherwise try again for ever.
"""

from collections.abc import Iterator
from contextlib import contextmanager

from msgspec.structs import asdict

from entlink.client.conversation import logger
from entlink.client.leg import Leg
from entlink.client.session import Session
from entlink.model.time import SECOND
from entlink.wire import client_messages as wire


class Absence:
    def __init__(self) -> None:
        self.last_leg: Leg | None = None
        """`receive_group` has returned its set, and has not been called since."""
        self._refusing: wire.Accept | None = None
        self._waiting_calls = 0

    def note_end(self, session: Session, leg: Leg, patience_s: float, now: int) -> None:
        """Stop accepting timed orders if this leg has missed an application that stays away."""
        is_missed = leg.is_chosen and not (leg.block or leg.is_requester or self._waiting_calls)
        last = self.last_leg.outcome if self.last_leg else None
        is_away = last and not last.fulfilled and now - last.at_ns > patience_s * SECOND
        if is_missed and is_away and (accept := session.accepting) and accept.timed:
            logger.warning(
                "groups are refused until `receive_group` is called again, as its last set was void"
            )
            self._refusing = _accept_again(session, accept, now, timed=False)

    @contextmanager
    def during_call(self, session: Session, now: int) -> Iterator[None]:
        """An application is not away while it waits in `receive_group`."""
        if self._refusing and self._refusing is session.accepting:
            _accept_again(session, self._refusing, now, timed=True)
        self.last_leg = self._refusing = None
        self._waiting_calls += 1
        try:
            yield
        finally:
            self._waiting_calls -= 1


def _accept_again(
    session: Session, accept: wire.Accept, now: int, *, timed: bool
) -> wire.Accept | None:
    fields = asdict(accept) | {"timed": timed, "again": True}
    del fields["ref"], fields["now"]
    if not (session.closed or session.rejection):
        session.ask_aside(wire.Accept, now, **fields)
    return session.accepting
