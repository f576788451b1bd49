"""The lead's decisions about windows, and their place on its calendar."""

from collections.abc import Callable, Iterable

from msgspec.structs import replace

from entlink.link import troubles
from entlink.link.end import End
from entlink.link.lead.epochs import Epochs
from entlink.model.names import flow_of
from entlink.model.orders import Cause, Quote, Reason
from entlink.model.physics import Calibration
from entlink.model.refusals import refusal
from entlink.model.time import MS, NEVER
from entlink.model.windows import MAX_AHEAD_MS, MAX_WINDOWS, Window
from entlink.policy import explanations
from entlink.policy.job import Job
from entlink.policy.schedule import Schedule
from entlink.policy.windows import Slice
from entlink.wire.channel import Pace
from entlink.wire.peer_messages import WantWindow, WindowRefused
from entlink.wire.records import Ticket, WindowsChanged


class LeadWindows:
    def __init__(
        self, end: End, epochs: Epochs, policy: Schedule, is_whole: Callable[[int], bool]
    ) -> None:
        """`is_whole` says whether the policy has every admitted order."""
        self._end, self._epochs, self._policy, self._is_whole = end, epochs, policy, is_whole
        self._slices: dict[str, Slice] = {}
        policy.slices.wall_ns = lambda: end.host.wall_ns()

    def follow(self, changed: Iterable[Window] | None, now: int) -> None:
        """Bring these windows, or all, up to date in the policy. Each keeps what it has learnt."""
        windows, link, slices = self._end.book.windows, self._policy.calibrated, self._slices
        names = [*slices, *windows] if changed is None else [each.name for each in changed]
        for name in dict.fromkeys(names):
            if (window := windows.get(name)) is None or window.ended:
                slices.pop(name, None)
                continue
            new = _slice(window, link)
            if (old := slices.get(name)) and (old.starts, old.ends) == (new.starts, new.ends):
                old.part, old.qubits = new.part, new.qubits
            else:
                slices[name] = new
        if names:
            self._policy.set_windows([*slices.values()], self._end.clock.at_least(now))

    def beyond_the_hardware(self, now: int) -> dict[Window, Reason]:
        """The windows that a new calibration cannot honour. Of those that clash, the newest go."""
        link, wall = self._policy.calibrated, self._end.host.wall_ns()
        ending, open = dict[Window, Reason](), dict[Window, Slice]()
        for name, new in sorted(self._slices.items(), key=lambda each: each[1].starts):
            window = self._end.book.windows[name]
            if reason := _dead_end(new, link):
                ending[window] = reason
                continue
            open = {w: each for w, each in open.items() if each.ends > new.starts} | {window: new}
            while reason := _dead_end(_sum([*open.values()]), link):
                ending[newest := max(open, key=lambda w: w.opened)] = reason
                del open[newest]
        return {window: why for window, why in ending.items() if window.end_ms * MS > wall}

    def use(self, ticket: Ticket, job: Job, now: int) -> Quote | None:
        """Give the job the window that its order names. Returns the refusal if that is closed."""
        window = self._end.book.windows.get(f"{flow_of(ticket.name)}/{ticket.window}")
        found, wall = window and self._slices.get(window.name), self._end.host.wall_ns()
        if not (window and found and window.app_id == ticket.app_id and wall < found.ends):
            return refusal(Reason.WINDOW_CLOSED)
        if wall < found.starts:
            return Quote(0.0, Reason.WINDOW_CLOSED, (found.starts - wall) // MS + 1.0)
        if not explanations.impossible(self._policy.link, job.terms):
            self._policy.use_window(job, found, self._end.clock.at_least(now))
        return None

    def reserve(self, wish: WantWindow, now: int) -> WindowRefused | None:
        """With None, the book has a window of that name."""
        end, window = self._end, wish.window
        if (known := end.book.windows.get(window.name)) and known.app_id >= window.app_id:
            return None
        if not (self._epochs.is_equipped() and self._is_whole(now)):
            trouble = troubles.of_link(end, now, NEVER) or Reason.CATCHING_UP
            return WindowRefused(wish.number, refusal(trouble))
        if not self._policy.keeps_windows:
            return WindowRefused(wish.number, refusal(Reason.HOPELESS))
        wall_ms, link_now = end.host.wall_ns() // MS, end.clock.at_least(now)
        if not wall_ms < window.end_ms <= wall_ms + MAX_AHEAD_MS:
            return WindowRefused(wish.number, refusal(Reason.WINDOW_CLOSED))
        if reason := _dead_end(new := _slice(window, link := self._policy.calibrated), link):
            return WindowRefused(wish.number, refusal(reason))
        quote, free_at = self._policy.calendar.judge_window(new, wish.limits, link_now)
        if quote:
            return WindowRefused(wish.number, quote, free_at and -(-free_at // MS))
        if (dropped := self._make_room(new.flow, min(wall_ms, link_now // MS))) is None:
            full = replace(refusal(Reason.TOO_MANY_ORDERS), cause=Cause.PLACES)
            return WindowRefused(wish.number, full)
        removals = max(window.removals, end.config.removals)
        window = replace(window, opened=self._epochs.stamp(), removals=removals)
        end.replica.publish(WindowsChanged((window,), dropped), Pace.TWICE)
        self.follow(None if dropped else [window], now)
        return None

    def _make_room(self, flow: str, now_ms: int) -> tuple[str, ...] | None:
        """The windows to drop, or None if the flow has no place.

        An ended one stays until its time is over, or an old disk could bring it back. None is
        dropped while there is room, nor by the wall clock alone, which may be wrong.
        """

        def has_place(since_ms: int) -> bool:
            flows = [flow_of(w.name) for w in windows.values() if w.end_ms > since_ms]
            return flows.count(flow) + len(flows) < MAX_WINDOWS

        windows = self._end.book.windows
        if 2 * len(windows) < MAX_WINDOWS or has_place(-NEVER):
            return ()
        over = tuple(name for name, window in windows.items() if window.end_ms <= now_ms)
        return over if has_place(now_ms) else None


def _slice(window: Window, link: Calibration) -> Slice:
    """A rate needs emitters, and held qubits emit nothing. So each can raise the other's claim."""
    part = window.pairs_per_s / (link.emitters * link.emitter_rate)
    qubits = max(window.qubits, min(part, 1) * link.emitters)
    part = max(part, 1 - max(link.qubits - window.qubits, 0) / link.emitters)
    return Slice(flow_of(window.name), window.start_ms * MS, window.end_ms * MS, part, qubits)


def _sum(slices: list[Slice]) -> Slice:
    return Slice("", 0, 0, sum([s.part for s in slices]), sum([s.qubits for s in slices]))


def _dead_end(need: Slice, link: Calibration) -> Reason | None:
    if need.part > 1 + 1e-9:
        return Reason.HOPELESS
    return Reason.TOO_FEW_QUBITS if need.qubits > link.qubits + 1e-9 else None
