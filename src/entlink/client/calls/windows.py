"""The calls that reserve, find and cancel windows."""

import secrets
from datetime import UTC, datetime, timedelta
from functools import partial
from typing import Self

from msgspec import Struct

from entlink.client.calls.base import BaseClient
from entlink.client.calls.waiting import ask, patiently, peers
from entlink.client.errors import InvalidRequest, NodeBusy, NodeUnreachable, Refused
from entlink.client.reader import Steps
from entlink.model import windows as model
from entlink.model.orders import Reason
from entlink.wire import client_messages as wire

_EPOCH, _MS = datetime(1970, 1, 1, tzinfo=UTC), timedelta(milliseconds=1)


class Window(Struct, frozen=True):
    """A part of the link to `peer` that is set aside for one application."""

    name: str
    """`node/application/id`"""
    peer: str
    pairs_per_s: float
    qubits: int
    start: datetime
    end: datetime
    ended: Reason | None
    """Why it no longer holds. A window whose time is merely over has none."""

    @classmethod
    def of(cls, told: model.Window, peer: str) -> Self:
        times = _EPOCH + told.start_ms * _MS, _EPOCH + told.end_ms * _MS
        return cls(told.name, peer, told.pairs_per_s, told.qubits, *times, told.ended)

    @property
    def id(self) -> str:
        return self.name.rpartition("/")[2]


def reserve(
    client: BaseClient,
    /,
    peer: str,
    *,
    pairs_per_s: float,
    qubits: int = 0,
    start: datetime,
    end: datetime,
    id: str | None = None,
) -> Steps[Window]:
    """Set a rate of pairs, and qubits to store them in, aside on the link to `peer`.

    Returns once both disks have the window, or raises `Refused` with the nearest `free_start`.
    Repeating the call with the same `id` is safe, and returns the window as it is by then.
    """
    if not all(isinstance(at, datetime) and at.utcoffset() is not None for at in (start, end)):
        raise InvalidRequest("`start` and `end` must be datetimes with a time zone")
    id = secrets.token_hex(6) if id is None else id
    terms = pairs_per_s, qubits, (start - _EPOCH) // _MS, (end - _EPOCH) // _MS
    fields = dict(zip(("pairs_per_s", "qubits", "start_ms", "end_ms"), terms, strict=True))
    try:
        question = partial(ask, client, wire.Reserve, wire.Windows, id=id, peer=peer, **fields)
        answer = yield from patiently(client, question)
    except (NodeBusy, NodeUnreachable) as error:
        raise type(error)(f"the window {id!r} may or may not be reserved: {error}") from None
    if answer.refusal is None:
        return Window.of(answer.windows[0], peer)
    if answer.refusal.reason is Reason.WINDOW_CLOSED:
        raise InvalidRequest(
            "`end` must be in the future, and within the next 90 days, by the nodes' clocks"
        )
    refusal = Refused(client.session.name_of(id), answer.refusal, peer)
    refusal.free_start = _EPOCH + answer.free_start_ms * _MS if answer.free_start_ms else None
    raise refusal


def windows(
    client: BaseClient, /, window: Window | str | None = None, *, peer: str | None = None
) -> Steps[list[Window]]:
    """This application's windows, or only those of this ID or name, on one link or on all."""
    return _about(client, wire.GetWindows, window, peer)


def cancel_window(
    client: BaseClient, /, window: Window | str, *, peer: str | None = None
) -> Steps[list[Window]]:
    """End this window, or those of this ID or name. Their admitted orders go on."""
    return _about(client, wire.CancelWindow, window, peer)


def id_of(window: Window | str | None) -> str:
    return window.id if isinstance(window, Window) else window or ""


def _about(
    client: BaseClient,
    kind: type[wire.GetWindows | wire.CancelWindow],
    window: Window | str | None,
    peer: str | None,
) -> Steps[list[Window]]:
    if isinstance(window, Window):
        peer, window = window.peer, window.name
    elif not isinstance(window, str | None):
        raise InvalidRequest(f"`window` must be a Window, or an ID or name as text, not {window!r}")
    name, found, busy = client.session.name_of(window) if window else "", [], None
    for each in (yield from peers(client, peer)):
        question = partial(ask, client, kind, wire.Windows, peer=each, window=name)
        try:
            answer = yield from patiently(client, question)
        except NodeBusy as error:
            busy = busy or error  # The other links' windows are still cancelled.
            continue
        if answer.refusal:
            raise InvalidRequest(f"node {client.credential.node} has no link to {each}")
        found += [Window.of(told, each) for told in answer.windows]
    if busy:
        raise busy
    return found
