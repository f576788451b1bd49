"""One link's windows at one end: its clients' requests, and the copy that both disks keep.

A window is reserved once and ended at most once, so two copies merge without a history. Each end
sends all of its own at the start of a session, and clients hear only what both disks have. A disk
that has missed an epoch adds nothing, as the link has gone on without it.

An answer also needs the peer's word from after the request: see `link/peer_word.py`. That shows
that this end has not been replaced, and that the lead has decided all that was sent to it before.
"""

import itertools
from collections.abc import Mapping
from operator import is_not

from msgspec.structs import replace

from entlink.link.end import End
from entlink.link.history.replica import SERVING
from entlink.link.lead.windows import LeadWindows
from entlink.link.role import Handler
from entlink.model.names import app_of, flow_of, origin_of
from entlink.model.orders import Reason
from entlink.model.refusals import refusal
from entlink.model.time import MS, SECOND
from entlink.model.windows import MAX_WINDOWS, Window, news_among
from entlink.node.clients import Clients
from entlink.node.connection import ClientConnection
from entlink.node.service.window_turns import WindowTurns
from entlink.wire.channel import Pace
from entlink.wire.client_messages import CancelWindow, Error, GetWindows, Reserve, Windows
from entlink.wire.peer_messages import KnownWindows, WantWindow, WindowRefused
from entlink.wire.recording import WindowNote
from entlink.wire.records import WindowsChanged

_PATIENCE_NS = 2 * SECOND
_APART_NS = 10 * MS
"""The lead serves orders between two new windows, each of which can take it a few milliseconds."""
_MAX_ASKED = 64
"""An application can have so many requests waiting on one link."""
WindowRequest = Reserve | GetWindows | CancelWindow


class WindowService:
    def __init__(self, end: End, lead: LeadWindows | None, clients: Clients) -> None:
        self._end, self._lead, self._clients = end, lead, clients
        self._numbers = itertools.count()
        self._asked: dict[int, tuple[ClientConnection, WindowRequest]] = {}
        self._with_lead: set[int] = set()
        """A request goes there only once, so no window can follow its refusal."""
        self._word_since: dict[int, int] = {}
        """For each request, how new the peer's word must be."""
        self._told = KnownWindows((), False, 0, 0, ())  # in this session
        self._next_at = 0
        self._recorded: dict[str, Window] = {}
        end.ration.in_window = WindowTurns(end).weighted

    def handlers(self) -> dict[type, Handler]:
        return {
            KnownWindows: self._on_known,
            WindowsChanged: self._on_changed,
            WantWindow: self._on_wanted,
            WindowRefused: self._on_refused,
        }

    def ask(self, connection: ClientConnection, request: WindowRequest, now: int) -> None:
        if type(request) is Reserve and request.end_ms <= request.start_ms:
            connection.send(Error("invalid", "`end_ms` must be after `start_ms`", request.ref))
            return
        if sum(each.app == connection.app for each, _ in self._asked.values()) >= _MAX_ASKED:
            connection.send(Error("busy", "too many requests await this link", request.ref))
            return
        self._asked[number := next(self._numbers)] = connection, request
        self._word_since[number] = now
        self._end.alarms[self._give_up, number] = now + _PATIENCE_NS
        self._advance(number, now)

    def tell(self) -> None:
        """Call at the start of each session."""
        end, marks = self._end, self._end.book.marks
        history = not end.replica.has_merged, marks.epoch, marks.lineage, marks.ancestry
        self._told = KnownWindows(tuple(end.book.windows.values()), *history)
        end.peer.send(self._told)

    def review(self, now: int) -> None:
        """Call in each new epoch, and when the configuration has changed."""
        end = self._end
        if end.replica.state is SERVING and end.book.windows:
            ending, now_ms = {}, end.time_ms(now)
            for window in (w for w in end.book.windows.values() if w.end_ms > now_ms):
                if window.removals < end.config.removals:
                    ending[window] = Reason.NO_SUCH_LINK
                elif self._is_orphan(window):
                    ending[window] = Reason.CANCELLED
            if self._lead and not end.is_removed:
                ending = self._lead.beyond_the_hardware(now) | ending
            self._finish(ending, now)
        self.settled(now)

    def _is_orphan(self, window: Window) -> bool:
        """Whether this node has removed its application, perhaps while it was on its way."""
        end, app = self._end, app_of(flow_of(window.name))
        is_own = origin_of(window.name) == end.host.node
        return is_own and end.book.owners.has_lost(app, window.app_id)

    def keep_house(self, now: int) -> bool:
        """Returns whether the link may have something to send."""
        if lead := self._lead if self._end.book.windows else None:
            self._finish(lead.keep_house(now), now)
        return bool(lead and lead.unmet_ns)

    def recall(self, recorded: tuple[Window, ...], now: int) -> None:
        """Take in what a record store knows. A full table has dropped those that are over."""
        end, known = self._end, self._end.book.windows
        news = news_among(recorded, known)
        if 2 * (len(known) + len(news)) > MAX_WINDOWS:
            news = tuple(w for w in news if w.name in known or w.end_ms > end.time_ms(now))
        self._publish(news, now)
        self.review(now)

    def settled(self, now: int) -> None:
        """Both disks may now have all changes."""
        windows = self._end.book.windows
        is_new = map(is_not, map(self._recorded.get, windows), windows.values())
        news = tuple(itertools.compress(windows.values(), is_new))
        if news and self._is_settled:
            self._end.host.log.spool(WindowNote(self._end.link, news))
            self._end.host.audience.wake_at, self._recorded = now, dict(windows)
        self.advance_all(now)

    def advance_all(self, now: int) -> None:
        for number in list(self._asked):
            self._advance(number, now)

    def _advance_later_ones(self, _: None, now: int) -> None:
        self.advance_all(now)

    @property
    def _is_settled(self) -> bool:
        replica = self._end.replica
        return replica.state is SERVING and not replica.has_unsafe(WindowsChanged)

    def _advance(self, number: int, now: int) -> None:
        connection, request = self._asked[number]
        if self._end.replica.state is not SERVING or connection.closed:
            return
        if now < (until := self._end.third_copy.windows_awaited_until):
            self._end.alarms[self._advance, number] = until
            return
        if not isinstance(request, Reserve):
            found = self._visible(connection, request.window)
            if type(request) is CancelWindow:
                self._finish(dict.fromkeys(found, Reason.CANCELLED), now)
            is_next = not self._follows_a_reserve(connection, request.window, number)
            if self._is_confirmed(number, now) and is_next:
                self._answer(number, Windows(request.ref, sorted(found, key=lambda w: w.start_ms)))
            return
        app, end = self._clients.config.applications[connection.app], self._end
        terms = request.pairs_per_s, request.qubits, request.start_ms, request.end_ms
        new = Window(f"{connection.flow}/{request.id}", *terms, app_id=app.id)
        if found := self._visible(connection, new.name):
            if found[0].terms != terms:
                self._answer(number, Windows(request.ref, [], refusal(Reason.ID_IN_USE)))
            elif self._is_confirmed(number, now):
                self._answer(number, Windows(request.ref, found))
        elif number not in self._with_lead:
            if now < self._next_at:
                end.alarms[self._advance, number] = self._next_at
                return
            self._with_lead.add(number)
            self._next_at = now + _APART_NS
            wish = WantWindow(number, replace(new, removals=end.config.removals), app.limits)
            if end.is_removed:
                self._on_refused(WindowRefused(number, refusal(Reason.NO_SUCH_LINK)), now)
            elif not self._lead:
                self._word_since |= {later: now + 1 for later in self._asked if later > number}
                end.peer.send(wish, Pace.TWICE)
            elif refused := self._lead.reserve(wish, now):
                self._on_refused(refused, now)

    def _is_confirmed(self, number: int, now: int) -> bool:
        """Whether the book is the truth for this request. A removed link has no peer to ask."""
        word, since = self._end.peer_word, self._word_since[number]
        if self._end.replica.is_alone or word.is_since(since):
            return self._is_settled
        word.want(since, now)
        return False

    def _follows_a_reserve(self, connection: ClientConnection, name: str, number: int) -> bool:
        """Whether a request before that `number` may yet add a window to those that it means."""
        names = [
            f"{its.flow}/{request.id}"
            for earlier, (its, request) in self._asked.items()
            if earlier < number and isinstance(request, Reserve) and not its.closed
        ]
        sees_all = self._clients.is_operator(connection)
        return any(name in ("", n) and (sees_all or flow_of(n) == connection.flow) for n in names)

    def _visible(self, connection: ClientConnection, name: str) -> list[Window]:
        """The window of this name, or without one all, as far as the client may see them."""
        windows, app = self._end.book.windows, self._clients.config.applications[connection.app]
        found = filter(None, [windows.get(name)]) if name else windows.values()
        if app.operator:
            return list(found)
        return [w for w in found if flow_of(w.name) == connection.flow and app.owns(w.app_id)]

    def _finish(self, reasons: Mapping[Window, Reason], now: int) -> None:
        ms = self._end.time_ms(now)
        ended = (replace(w, ended=why, ended_ms=ms) for w, why in reasons.items() if not w.ended)
        self._publish(tuple(ended), now)

    def _publish(self, changed: tuple[Window, ...], now: int) -> None:
        if changed:
            self._end.replica.publish(WindowsChanged(changed), Pace.TWICE)
            if self._lead:
                self._lead.follow(changed, now)

    def _answer(self, number: int, answer: Windows | Error) -> None:
        self._end.alarms.pop((self._give_up, number), None)
        self._end.alarms.pop((self._advance, number), None)
        self._with_lead.discard(number)
        del self._word_since[number]
        self._asked.pop(number)[0].send(answer)

    def _give_up(self, number: int, now: int) -> None:
        is_stores = now < self._end.third_copy.windows_awaited_until
        who = "a record store" if is_stores else f"node {self._end.config.peer}"
        why = f"{who} has yet to confirm this: ask again"
        self._answer(number, Error("busy", why, self._asked[number][1].ref))
        self._end.alarms[self._advance_later_ones, None] = now

    # From the other end

    def _on_known(self, known: KnownWindows, _: int) -> None:
        own, dropped = self._end.book.windows, tuple[str, ...]()
        if known.is_behind(self._told):
            return
        if self._told.is_behind(known):
            theirs = set(known.windows)
            dropped = tuple(name for name, window in own.items() if window not in theirs)
        kept = {name: own[name] for name in own.keys() - dropped}
        if (news := news_among(known.windows, kept)) or dropped:
            self._end.replica.save(WindowsChanged(news, dropped))

    def _on_changed(self, changed: WindowsChanged, now: int) -> None:
        self._end.replica.receive(changed)
        if self._lead:
            self._lead.follow(changed.windows, now)
        if any(not each.ended and self._is_orphan(each) for each in changed.windows):
            self.review(now)

    def _on_wanted(self, wish: WantWindow, now: int) -> None:
        if self._lead and (refused := self._lead.reserve(wish, now)):
            self._end.peer.send(refused, Pace.TWICE)

    def _on_refused(self, refused: WindowRefused, now: int) -> None:
        self._end.alarms[self._advance_later_ones, None] = now
        if asked := self._asked.get(refused.number):
            answer = Windows(asked[1].ref, [], refused.quote, refused.free_start_ms)
            self._answer(refused.number, answer)
