"""One node's simulated processor. Its applications take turns, in slices of a program."""

import math
from collections import deque
from collections.abc import Hashable, Iterator, Sequence
from dataclasses import dataclass

from entlink.hardware.processor import (
    Control,
    Execute,
    Executed,
    FromProcessor,
    New,
    Read,
    Ready,
    Reset,
    Result,
    Show,
    Step,
    Take,
    ToProcessor,
    Turn,
    limit_passed,
)
from entlink.model.processor import Limit, Matrix, ProcessorSettings
from entlink.model.time import MS, NEVER, US
from entlink.simulator.parcels import Place
from entlink.simulator.processor import gates
from entlink.simulator.processor.register import Register, Reservation
from entlink.simulator.processor.states import MAX_ENTANGLED

_SLICE = 2048
"""A turn ends once its steps have touched this many amplitudes, which takes about 0.3 ms."""
_STEP_COST = 32
"""A step takes at least as long as this many amplitudes do."""
_LOOK_AGAIN_NS = 200 * US
"""A program that waits for another's state is tried this often."""


@dataclass(slots=True, eq=False)
class _Job:
    program: Execute
    results: list[Result]
    places: set[Place]
    sized_slot: int | None
    """It is from the first step that depends on a state's size, and ties a check to its program."""
    has_begun: bool = False


class SimulatedProcessor:
    def __init__(self, register: Register, node: str) -> None:
        self._register = register
        self._node = node
        self._states = register.states
        self._run = 0
        self._settings = ProcessorSettings()
        self._decayed_until: dict[Place, int] = {}
        """It has an entry for each of this processor's qubits."""
        self._checks: list[_Job] = []
        self._reservations: dict[int | None, Reservation] = {}
        """They are listed by their programs' `sized_slot`."""
        self._queues: dict[tuple[str, bool], deque[_Job]] = {}
        """An application's programs with reservations have their own, as others wait for them."""
        self._replies: list[FromProcessor] = []

    def obey(self, command: ToProcessor, now: int) -> None:
        self._register.drop_unclaimed(now)
        if isinstance(command, Reset):
            self.close()
            self._run, self._settings = command.run, command.settings
            self._register.begin(command.run, self._node)
            self._replies.append(Ready(command.run, MAX_ENTANGLED, shows_states=True))
            return
        places = {(self._run, slot) for step in command.steps for slot in step.slots}
        sized = (step.slots[0] for step in command.steps if _depends_on_size(step))
        job = _Job(command, [], places, next(sized, None))
        if command.only_checks:
            self._checks.append(job)
            return
        takes = (step for step in command.steps if isinstance(step, Take))
        job.results += [self._take(step, command.app, now) for step in takes]
        line = command.app, job.sized_slot in self._reservations
        self._queues.setdefault(line, deque()).append(job)

    def poll(self, now: int) -> int:
        # Checks go first, as their halves wait in their links meanwhile.
        self._checks = [job for job in self._checks if not self._try_to_check(job, now)]
        pause_ns = _LOOK_AGAIN_NS
        for line, queue in list(self._queues.items()):
            spent = 0
            for cost in self._work(queue, now):
                pause_ns = 1
                if (spent := spent + cost) >= _SLICE:
                    break
            if not queue:
                del self._queues[line]
        return now + pause_ns if self._queues or self._checks else NEVER

    def replies(self) -> list[FromProcessor]:
        replies, self._replies = self._replies, []
        return replies

    def close(self) -> None:
        self._register.end(self._run)
        for queue in self._queues.values():
            self._register.in_use -= queue[0].places
            self._register.leave_line(queue[0])
        for check in self._checks:
            self._register.leave_line(check)
        self._queues.clear()
        self._checks.clear()
        while self._reservations:
            self._register.cancel(self._reservations.popitem()[1])
        self._discard([*self._decayed_until])

    def _try_to_check(self, job: _Job, now: int) -> bool:
        if self._must_wait(job, now):
            return False
        passed = self._limit_passed(job.program)
        if not passed and job.sized_slot is not None:
            names: set[Hashable] = {*job.places, *_coming_halves(job.program).values()}
            self._reservations[job.sized_slot] = self._register.reserve(names, now)
        self._replies.append(Executed(self._run, job.program.number, [], passed))
        return True

    def _must_wait(self, job: _Job, now: int) -> bool:
        """No other program may enlarge a state between a program's check and its last step."""
        register, pairs = self._register, _coming_halves(job.program).values()
        states = *map(self._states.beside, job.places), *map(register.beside_half_of, pairs)
        qubits = [qubit for state in states for qubit in state]
        own = self._reservations.get(job.sized_slot)
        if job.sized_slot is not None and register.is_reserved([*qubits, *pairs], own, now):
            register.leave_line(job)  # The program that it waits for must be able to pass.
            return True
        return not register.take_turn(job, qubits)

    def _take(self, step: Take, app: str, now: int) -> Result:
        place = self._run, step.slots[0]
        if not self._register.take(place, step.parcel, step.pair, app, now):
            return None
        self._decayed_until[place] = now
        return 0

    def _work(self, queue: deque[_Job], now: int) -> Iterator[int]:
        """Yields the cost of each step. The caller may stop after any."""
        beside, in_use = self._states.beside, self._register.in_use
        while queue:
            job, passed = queue[0], None
            steps = job.program.steps
            if not job.has_begun:
                if self._must_wait(job, now):
                    return
                if reservation := self._reservations.pop(job.sized_slot, None):
                    self._register.cancel(reservation)
                passed = self._limit_passed(job.program)
                in_use |= job.places
                job.has_begun = True
            while not passed and len(job.results) < len(steps):
                step = steps[len(job.results)]
                places = [(self._run, slot) for slot in step.slots]
                job.results.append(self._do(step, places, now))
                yield _STEP_COST + (1 << max(len(beside(place)) for place in places))
            in_use -= queue.popleft().places
            self._replies.append(Executed(self._run, job.program.number, job.results, passed))

    def _limit_passed(self, program: Execute) -> Limit | None:
        """A half that has yet to be moved counts with its partner, wherever that is."""
        coming = _coming_halves(program)

        def state_of(slot: int) -> tuple[Hashable, int]:
            place = self._run, slot
            if slot in coming:
                qubits = self._register.beside_half_of(coming[slot]) or [place, coming[slot]]
            else:
                qubits = self._states.beside(place) or [place]
            return qubits[0], len(qubits)

        return limit_passed(program.steps, state_of, MAX_ENTANGLED)

    def _do(self, step: Step, places: list[Place], now: int) -> Result:
        states, settings, place = self._states, self._settings, places[0]
        if isinstance(step, New):
            states.add(place)
            self._decayed_until[place] = now
            return 0
        if not all(each in states for each in places):
            self._discard(places)
            return None
        for each in places:
            self._decay(each, now)
        match step:
            case Turn():
                states.apply(place, gates.turn(step.axis, step.angle))
                states.depolarise(places, settings.one_qubit_error)
            case Control():
                states.control(place, places[1], flips=step.flips)
                states.depolarise(places, settings.two_qubit_error)
            case Read():
                return self._read(step, place)
            case Show():
                return self._show(places, whole=step.whole)
            case _:
                self._discard(places)
        return 0

    def _decay(self, place: Place, now: int) -> None:
        """Depolarising commutes with all that happens to other qubits, so it can wait until now."""
        if decay_ms := self._settings.decay_ms:
            chance = -math.expm1((self._decayed_until[place] - now) / (2 * decay_ms * MS))
            self._states.depolarise([place], chance)
        self._decayed_until[place] = now

    def _read(self, step: Read, place: Place) -> int:
        from_z = gates.from_z(step.basis)
        self._states.apply(place, gates.inverse(from_z))
        bit = self._states.measure(place)
        if step.keep:
            self._states.add(place, bit)
            self._states.apply(place, from_z)
        else:
            del self._decayed_until[place]
        return bit

    def _show(self, places: Sequence[Place], *, whole: bool) -> Matrix:
        others = [each for place in places for each in self._states.beside(place) if whole]
        shown = dict.fromkeys([*places, *sorted(others, key=self._register.rank)])
        rows = self._states.density([*shown])
        return [[(float(entry.real), float(entry.imag)) for entry in row] for row in rows]

    def _discard(self, places: Sequence[Place]) -> None:
        for place in places:
            if self._decayed_until.pop(place, None) is not None:
                self._states.measure(place)


def _depends_on_size(step: Step) -> bool:
    return isinstance(step, Control) or (isinstance(step, Show) and step.whole)


def _coming_halves(program: Execute) -> dict[int, str]:
    """Returns the pairs' IDs of a check's halves, by slot."""
    takes = (step for step in program.steps if program.only_checks and isinstance(step, Take))
    return {step.slots[0]: step.pair for step in takes}
