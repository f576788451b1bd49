"""Draws storms in which both ends of a link restart again and again, with disks from any time.

An old disk is mostly one that its node had when an earlier storm struck, so it can bring back what
the link has since gone on without. Orders are placed just before a blow, or while an end is down.
"""

from collections.abc import Iterator, Sequence
from random import Random
from typing import NamedTuple

from entlink.lab.scenario import Link
from entlink.lab.virtual.injector import ON_TIME
from entlink.lab.virtual.search.case import Strike
from entlink.lab.virtual.search.strikes import (
    MIN_REBOOT_S,
    draw_moment,
    log_uniform,
    some_of,
)
from entlink.runtime.faults import Fault

_CALM_S = 2.9
"""After this much, the audit takes an end that lost its disk to have caught up."""
_RECOVERY_S = 0.3
"""After this much, a link takes orders again."""
_LOSSES = {"rollback": 10, "wipe": 2, "corrupt": 1}
_RESTARTS = ("kill", "kill", "power_cut", "power_cut", "recalibrate")
_HINDRANCES = ("cut", "disk_full", "disk_slow", "pause", "rekey", "power_cut_station")
_ABSENCES = ("kill_app", "kill_app", "pause_app", "disconnect")


class Turmoil(NamedTuple):
    strikes: tuple[Strike, ...]
    order_times: list[float]


def draw_turmoil(rng: Random, link: Link, victims: Sequence[str], *, both_at_once: bool) -> Turmoil:
    """Unless `both_at_once`, one end always has the link's history. Victims are applications."""
    storms = _Storms(rng, link, victims)
    fragile, takes_turns = [rng.choice((link.a, link.b))], rng.random() < 0.3
    at_s = log_uniform(rng, 0.01, 0.5)
    for _ in range(rng.randint(2, 7)):
        if both_at_once:
            fragile = some_of(rng, (link.a, link.b))
        elif takes_turns and rng.random() < 0.5:
            fragile, at_s = [rng.choice((link.a, link.b))], storms.ends_s + _CALM_S
        storms.add(at_s, fragile)
        recovered_s = storms.ends_s + _RECOVERY_S
        at_s = rng.choice((at_s, storms.ends_s, storms.ends_s, recovered_s, recovered_s))
        at_s += log_uniform(rng, 0.001, 4 if rng.random() < 0.2 else 0.3)
    return Turmoil(tuple(storms.strikes), sorted(storms.order_times))


class _Storms:
    def __init__(self, rng: Random, link: Link, victims: Sequence[str]) -> None:
        self.strikes: list[Strike] = []
        self.order_times: list[float] = []
        self._rng = rng
        self._link = link
        self._victims = victims
        self._hindrances = some_of(rng, _HINDRANCES) * (rng.random() < 0.6)
        self._absences = some_of(rng, _ABSENCES) * (rng.random() < 0.6)
        self._copy_times = [0.0]

    @property
    def ends_s(self) -> float:
        """An application's long absence spans later storms."""
        faults = (strike.fault for strike in self.strikes)
        return max((f.until_s for f in faults if f.action not in _ABSENCES), default=0)

    def add(self, at_s: float, fragile: Sequence[str]) -> None:
        rng, blows = self._rng, []
        is_up = not self.strikes or at_s >= self.ends_s + _RECOVERY_S
        ends = rng.sample((self._link.a, self._link.b), 2)
        struck = ends if rng.random() < 0.7 else ends[:1]
        lead_s = log_uniform(rng, 0.0001, 0.1)
        for node in struck:
            blows.append(at_s)
            self.strikes.append(self._blow(at_s, node, loses=node in fragile))
            at_s += rng.choice((0, lead_s))
        self.strikes += self._side_blows(blows[0])
        for _ in range(rng.randint(1, 4) if is_up else rng.random() < 0.3):
            before_s = log_uniform(rng, *rng.choice(((0.0001, 0.003), (0.003, 0.2))))
            self.order_times.append(round(max(rng.choice(blows) - before_s, 0), 5))
        self._copy_times += [blow + 0.0005 for blow in blows]
        self._copy_times += [blows[-1] - log_uniform(rng, 0.00001, 0.001)]
        self._copy_times += [max(blows[0] - log_uniform(rng, 0.001, 0.5), 0)]

    def _blow(self, at_s: float, node: str, *, loses: bool) -> Strike:
        rng, age_s = self._rng, 0.0
        action = rng.choice(_RESTARTS)
        if loses and rng.random() < 0.8:
            (action,) = rng.choices(list(_LOSSES), list(_LOSSES.values()))
        if action == "rollback":
            copied_s = rng.choice((*self._copy_times, at_s - log_uniform(rng, 0.001, 1)))
            age_s = max(at_s - copied_s, 0.0001)
        fault = Fault(round(at_s, 5), action, node, self._length_s(), round(age_s, 5))
        aimed = action != "recalibrate" and rng.random() < 0.15
        return Strike(fault, draw_moment(rng, action) if aimed else ON_TIME)

    def _side_blows(self, near_s: float) -> Iterator[Strike]:
        rng, link = self._rng, self._link
        for actions in (self._hindrances, self._absences):
            for _ in range(rng.choice((0, 1, 1, 2)) if actions else 0):
                action, for_s, value = rng.choice(actions), self._length_s(), 0.0
                target = rng.choice(self._victims if action in _ABSENCES else (link.a, link.b))
                if action == "cut":
                    target = rng.choice((link.name, f"{link.a}>{link.b}", f"{link.b}>{link.a}"))
                elif action == "disk_slow":
                    value = round(log_uniform(rng, 1, 100), 1)
                elif action == "power_cut_station":
                    target, for_s = link.name, max(for_s, MIN_REBOOT_S)
                    value = round(rng.choice((-1, 1)) * log_uniform(rng, 10, 3_600_000))
                elif action in _ABSENCES and rng.random() < 0.2:
                    for_s = round(log_uniform(rng, 3, 70), 3)
                at_s = max(near_s + rng.choice((-1, 0, 1)) * log_uniform(rng, 0.0005, 0.5), 0)
                yield Strike(Fault(round(at_s, 5), action, target, for_s, value), ON_TIME)

    def _length_s(self) -> float:
        return round(log_uniform(self._rng, 0.001, 2 if self._rng.random() < 0.2 else 0.3), 4)
