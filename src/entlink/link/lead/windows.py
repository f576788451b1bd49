"""The lead's decisions about windows, and their place on its calendar."""

from collections.abc import Callable, Iterable
from heapq import heappop, heappush

from msgspec.structs import replace

from entlink.link import troubles
from entlink.link.end import End
from entlink.link.lead.epochs import Epochs
from entlink.link.lead.guard import DEFECT, UNPLANNABLE, Guard
from entlink.model.limits import HOUSEKEEPING_NS
from entlink.model.names import flow_of
from entlink.model.orders import Cause, Quote, Reason
from entlink.model.physics import Calibration
from entlink.model.refusals import refusal
from entlink.model.time import MS, NEVER, SECOND
from entlink.model.windows import MAX_AHEAD_MS, MAX_WINDOWS, Window
from entlink.policy import explanations
from entlink.policy.calendar import most_held
from entlink.policy.job import Job
from entlink.policy.schedule import Schedule
from entlink.policy.windows import Slice
from entlink.wire.channel import Pace
from entlink.wire.peer_messages import WantWindow, WindowRefused
from entlink.wire.records import Ticket, WindowsChanged

_SLIGHT = 1e-6
_PAIRS_TO_RECOVER = 1000
"""A station may need several hundred pairs to see that its link is bright again."""


class LeadWindows:
    def __init__(
        self,
        end: End,
        epochs: Epochs,
        policy: Schedule,
        guard: Guard,
        is_whole: Callable[[int], bool],
        granted: Callable[[], None],
    ) -> None:
        """`is_whole` says whether the policy has every admitted order.

        `granted` is called before a new window is published.
        """
        self._end, self._epochs, self._policy, self._is_whole = end, epochs, policy, is_whole
        self._guard, self._granted = guard, granted
        self._slices: dict[str, Slice] = {}
        self._sized: dict[str, Window | None] = {}  # as they were when their slices were made
        self._sized_for = policy.calibrated
        self.unmet_ns: dict[Window, int] = {}
        """For how long the link has been unable to honour each of these open windows."""

    def follow(self, changed: Iterable[Window] | None, now: int) -> None:
        """Bring these windows, or all, up to date in the policy. Each keeps what it has learnt."""
        windows, link, slices = self._end.book.windows, self._policy.calibrated, self._slices
        if link != self._sized_for:
            self._sized, self._sized_for, changed = dict.fromkeys(self._sized), link, None
        if changed is None:
            names = sorted({name for name, _ in windows.items() ^ self._sized.items()})
            self._sized = {**windows}
        else:
            names = [each.name for each in changed]
            self._sized |= {name: windows.get(name) for name in names}
        for name in names:
            if (window := windows.get(name)) is None or window.ended:
                slices.pop(name, None)
                continue
            new = _slice(window, link)
            if (old := slices.get(name)) and (old.starts, old.ends) == (new.starts, new.ends):
                old.part, old.qubits = new.part, new.qubits
            else:
                slices[name] = new
        if names or slices or self._policy.slices.all:
            self._guard.read_clock(now)
            calendar = [*slices.values()], self._end.clock.at_least(now)
            self._guard.run("a change of windows", now, self._policy.set_windows, *calendar)

    def beyond_the_hardware(self, now: int) -> dict[Window, Reason]:
        """The windows that a new calibration cannot honour beside the reserve."""
        self._guard.read_clock(now)
        if self._policy.calendar.windows_leave_the_reserve(self._end.clock.at_least(now)):
            return {}
        return _beyond(self._begun_by(NEVER), self._policy.calibrated, self._policy.reserve)

    def keep_house(self, now: int) -> dict[Window, Reason]:
        """The open windows for which the link has long been seen to be dark, or too dim."""
        findings, epoch, hardware = self._epochs.findings, self._epochs.current, self._end.hardware
        if self.unmet_ns:
            hardware.station.probe()  # It speaks only of changes, so it may be long dead.
        if not (epoch and self._epochs.is_equipped()) or epoch.rests or hardware.trouble(now):
            return {}
        link, rate = self._policy.calibrated, 0 if findings.stays_dark else findings.health.rate
        open = self._begun_by(self._guard.read_clock(now)) if rate < 1 else []
        unmet = _beyond(open, replace(link, attempt_hz=link.attempt_hz * rate), 0) if open else {}
        self.unmet_ns = {w: self.unmet_ns.get(w, 0) + HOUSEKEEPING_NS for w in unmet}
        why = Reason.LINK_DARK if findings.stays_dark else Reason.HOPELESS
        return {w: why for w, ns in self.unmet_ns.items() if ns > _patience_ns(w, link)}

    def _begun_by(self, by: int) -> list[Window]:
        """Those that have not ended, and are not over."""
        windows, wall = self._end.book.windows, self._policy.slices.wall_ns
        return [windows[n] for n, s in self._slices.items() if s.starts <= by and wall < s.ends]

    def use(self, ticket: Ticket, job: Job, now: int) -> Quote | None:
        """Give the job the window that its order names. Returns the refusal if that is closed."""
        window = self._end.book.windows.get(f"{flow_of(ticket.name)}/{ticket.window}")
        found, wall = window and self._slices.get(window.name), self._guard.read_clock(now)
        if not window and now < self._end.third_copy.windows_awaited_until:
            return refusal(Reason.CATCHING_UP)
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
        if (known := end.book.windows.get(window.name)) and known.answers(window):
            return None
        if not (self._epochs.is_equipped() and self._is_whole(now)):
            trouble = troubles.of_link(end, now, NEVER) or Reason.CATCHING_UP
            return WindowRefused(wish.number, refusal(trouble))
        if not self._policy.keeps_windows:
            return WindowRefused(wish.number, refusal(Reason.HOPELESS))
        wall_ms, link_now = self._guard.read_clock(now) // MS, end.clock.at_least(now)
        if not wall_ms < window.end_ms <= wall_ms + MAX_AHEAD_MS:
            return WindowRefused(wish.number, refusal(Reason.WINDOW_CLOSED))
        # Windows that are over are not judged, but a wrong clock can return to their time.
        ends = (each.end_ms for each in end.book.windows.values() if not each.ended)
        taken_ms = max((ms for ms in ends if window.start_ms < ms <= wall_ms), default=0)
        percent = int(100 * self._policy.reserve)
        window = replace(window, granted_ms=taken_ms, reserve_percent=percent)
        new = _slice(window, link := self._policy.calibrated)
        if reason := _dead_end(link, new.part, new.qubits, 0):
            return WindowRefused(wish.number, refusal(reason))
        judge, whole_ns = self._policy.calendar.judge_window, (window.end_ms - window.start_ms) * MS
        ruling = self._guard.run(window.name, now, judge, new, whole_ns, wish.limits, link_now)
        quote, free_at = (UNPLANNABLE, None) if ruling is DEFECT else ruling
        if quote:
            return WindowRefused(wish.number, quote, free_at and free_at // MS)
        if (dropped := self._make_room(window, min(wall_ms, link_now // MS))) is None:
            full = replace(refusal(Reason.TOO_MANY_ORDERS), cause=Cause.PLACES)
            return WindowRefused(wish.number, full)
        removals = max(window.removals, end.config.removals)
        # A stamp would not do, as epochs begin anew when both disks are lost.
        opened = max([wall_ms, *(each.opened + 1 for each in end.book.windows.values())])
        window = replace(window, opened=opened, removals=removals)
        self._granted()
        end.replica.publish(WindowsChanged((window,), dropped), Pace.TWICE)
        self.follow(None if dropped else [window], now)
        return None

    def _make_room(self, new: Window, now_ms: int) -> tuple[str, ...] | None:
        """The windows to drop, or None if its application has no place.

        An ended one stays until its time is over, or an old disk could bring it back. None is
        dropped while there is room, nor by the wall clock alone, which may be wrong.
        """

        def has_place(since_ms: int) -> bool:
            owners = [w.owner for w in windows.values() if w.end_ms > since_ms]
            return owners.count(new.owner) + len(owners) < MAX_WINDOWS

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
    return Slice(flow_of(window.name), window.holds_from_ms * MS, window.end_ms * MS, part, qubits)


def _beyond(windows: list[Window], link: Calibration, reserve: float) -> dict[Window, Reason]:
    """Those that such a link cannot honour. Of those that clash, the newest go.

    None need leave more of the `reserve` than it did when it was reserved.
    """
    ending, open, part, qubits = dict[Window, Reason](), dict[int, Slice](), 0.0, 0.0
    by_end: list[tuple[int, int]] = []
    by_age: list[tuple[int, int]] = []
    windows = sorted(windows, key=lambda window: window.holds_from_ms)
    reserves = [min(each.reserve_percent / 100, reserve) for each in windows]
    for number, window in enumerate(windows):
        new = _slice(window, link)
        if reason := _dead_end(link, new.part, new.qubits, reserves[number]):
            ending[window] = reason
            continue
        while by_end and by_end[0][0] <= window.holds_from_ms:
            if over := open.pop(heappop(by_end)[1], None):
                part, qubits = part - over.part, qubits - over.qubits
        open[number], part, qubits = new, part + new.part, qubits + new.qubits
        heappush(by_end, (window.end_ms, number))
        heappush(by_age, (-window.opened, number))
        while by_age:
            if (newest := by_age[0][1]) in open:
                if not (reason := _dead_end(link, part, qubits, reserves[newest])):
                    break
                ending[windows[newest]], gone = reason, open.pop(newest)
                part, qubits = part - gone.part, qubits - gone.qubits
            heappop(by_age)
    return ending


def _patience_ns(window: Window, link: Calibration) -> float:
    """An ending is for good, so a window outlasts a spell of up to a tenth of its length."""
    spell_ns = min(max((window.end_ms - window.start_ms) * MS // 10, 10 * SECOND), 3600 * SECOND)
    return max(spell_ns, _PAIRS_TO_RECOVER / (link.emitters * link.emitter_rate) * SECOND)


def _dead_end(link: Calibration, part: float, qubits: float, reserve: float) -> Reason | None:
    if qubits > most_held(link.qubits, reserve) + _SLIGHT and part <= 1 + _SLIGHT:
        return Reason.TOO_FEW_QUBITS
    return Reason.HOPELESS if part > 1 - reserve + _SLIGHT else None
