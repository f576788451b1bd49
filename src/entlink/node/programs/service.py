"""Runs applications' programs on the node's processor. Each operation is done at most once.

A program waits for earlier ones that name its qubits. It is then checked against the limits, its
halves are moved on their links, and its steps go to the processor in one message. Only the
processor knows how large a state is, so it is asked before the moves if that can matter.
"""

from collections import defaultdict
from collections.abc import Container, Iterable
from functools import partial

from msgspec import msgpack

from entlink.hardware.processor import Executed, Free, Ready, Result, Step
from entlink.link.hardware.processor import PATIENCE_NS, Processor
from entlink.link.hardware.repeats import LONGEST_HELD_NS, RememberedRequest, Repeats
from entlink.model.config import ProcessorEnd
from entlink.model.names import link_of
from entlink.model.processor import MAX_OPERATIONS, MAX_SHOWN_QUBITS, Limit
from entlink.model.time import MS, SECOND, US
from entlink.node.clients import Clients
from entlink.node.connection import ClientConnection
from entlink.node.links import NodeLinks
from entlink.node.programs import checks
from entlink.node.programs.accounts import Account, ProcessorQubit, ProgramRun
from entlink.node.programs.halves import Halves
from entlink.node.programs.steps import steps_of
from entlink.wire import client_messages as client
from entlink.wire.program_messages import (
    MoveQubit,
    NewQubit,
    PassOn,
    ReadState,
    ReleaseQubit,
    frees,
)

MAX_WAITING = 128
MAX_STARTED = 16
"""Both count the programs of one application."""
MAX_WAITING_WITH_RELEASES = 4 * MAX_WAITING
"""A client follows each program that it gives up with a release, which must find room."""
MAX_NOTED_CLIENTS = 4096
MOVE_WITHIN_NS = SECOND
"""A half whose device has not answered by then is gone."""
PROGRAM_PRICE_NS, OPERATION_PRICE_NS = 100 * US, 40 * US
"""A long program costs the node far less than its price, and a short one about half of it."""
_CREDIT_NS = 4 * MS
_SILENT = "no processor answers"
_STALLED = "the worker that has one of its halves does not answer"

_Moves = dict[str, list[MoveQubit]]  # by link


class Programs:
    def __init__(self, processor: Processor, links: NodeLinks, clients: Clients) -> None:
        self.halves = Halves(links)
        self._processor = processor
        self._clients = clients
        self._accounts: defaultdict[str, Account] = defaultdict(Account)
        processor.on_change = self._review

    def refuse_stalled(
        self, connection: ClientConnection, request: client.RunProgram, now: int
    ) -> None:
        """It has waited too long at its home. A repeat still gets the answer to the first."""
        if not connection.closed:
            self.handle(connection, request, now, is_stalled=True)

    def handle(
        self,
        connection: ClientConnection,
        request: client.RunProgram,
        now: int,
        *,
        is_stalled: bool = False,
    ) -> None:
        if len(request.operations) > MAX_OPERATIONS:
            connection.send(checks.over_limit("operations", MAX_OPERATIONS, request.ref))
            return
        app, asker, ref = connection.app, connection.client, request.ref
        account, operations = self._accounts[app], request.operations
        self._clear_for(app, now)
        asked = RememberedRequest(hash(msgpack.encode(operations)), now, connection.send)
        if account.repeats.answer_if_repeat(asker, ref, asked):
            return
        program = ProgramRun(app, asker, ref, operations, asked)
        program.is_in_doubt = account.may_have_done(program)
        account.asked_at = now
        account.repeats.add(asker, ref, asked)
        if len(noted := account.forgotten_refs) > MAX_NOTED_CLIENTS:
            del noted[next(iter(noted))]
        account.waiting.append(program)
        most_waiting = MAX_WAITING_WITH_RELEASES if program.only_releases else MAX_WAITING
        if self._processor.config is None:
            why = "this node has no processor: its operator can run `entlink processor add`"
            self._refuse(program, client.Error("invalid", why, ref), now)
        elif account.has_namesake:
            why = "a removed application of this name still has programs"
            self._refuse(program, client.Error("busy", why, ref), now)
        elif is_stalled:
            self._refuse(program, client.Error("busy", _STALLED, ref), now)
        elif len(account.waiting) > most_waiting:
            why = "this application has too many programs"
            self._refuse(program, client.Error("busy", why, ref), now)
        else:
            self._processor.use(now)
            self._start_waiting(account, now)

    def keep_house(self, retention_ns: int, now: int) -> None:
        since = now - max(retention_ns, LONGEST_HELD_NS)
        for app, account in list(self._accounts.items()):
            account.repeats.forget_before(since)
            if account.asked_at < since and not account.is_in_use:
                del self._accounts[app]

    def _clear_for(self, app: str, now: int) -> None:
        """Forget the answers of a removed namesake, and free its qubits."""
        account = self._accounts[app]
        app_id = self._clients.config.applications[app].first_id
        if account.app_id != app_id:
            account.app_id, account.has_namesake = app_id, True
            account.repeats, account.forgotten_refs = Repeats(), {}
        if account.has_namesake:
            self._reclaim(app, account.idle_qubits(), now)
            account.has_namesake = account.is_in_use

    def _review(self, now: int) -> None:
        """A run has begun or ended, or some time has passed."""
        for app, account in list(self._accounts.items()):
            config = self._processor.config
            if config and self._processor.ready:
                self._keep_time(app, account, now - int(config.settings.hold_s * SECOND), now)
            else:
                account.qubits.clear()
                for program in list(account.started):
                    if program.is_being_checked:
                        self._withdraw(program, client.Error("busy", _SILENT, program.ref), now)
                    else:
                        self._finish(program, [None] * len(program.operations), now)
            self._start_waiting(account, now)
            self._refuse_overdue(account, PATIENCE_NS if config else 0, now)
            if account.is_in_use:
                self._processor.use(now)

    def _keep_time(self, app: str, account: Account, unused_since: int, now: int) -> None:
        idle = account.idle_qubits()
        self._reclaim(app, [name for name in idle if idle[name].used_at <= unused_since], now)
        for program in list(account.started):
            if program.moving_on and now - program.moved_at >= MOVE_WITHIN_NS:
                self._execute(program, now)

    # Waiting

    def _start_waiting(self, account: Account, now: int) -> None:
        config, ready = self._processor.config, self._processor.ready
        if not (account.waiting and config and ready):
            return
        named = {name for program in account.started for name in program.names}
        has_room = True
        for program in list(account.waiting):
            if len(account.started) >= MAX_STARTED:
                return
            is_next = (has_room or not program.brings_in) and named.isdisjoint(program.names)
            if is_next and self.halves.has_found(program, partial(self._start_waiting, account)):
                if account.paid_until > now:
                    self._processor.tick_by(account.paid_until)
                    return
                has_room &= self._try_to_start(program, config, ready, now)
                if program not in account.waiting:
                    self._charge(account, program, now)
            if program.asked.answer is None:
                named.update(program.names)

    def _charge(self, account: Account, program: ProgramRun, now: int) -> None:
        """The applications that have programs share the node's time equally."""
        others = sum(
            each.paid_until > now for each in self._accounts.values() if each is not account
        )
        price_ns = PROGRAM_PRICE_NS + OPERATION_PRICE_NS * len(program.operations)
        account.paid_until = max(account.paid_until, now - _CREDIT_NS) + price_ns * (1 + others)

    def _refuse_overdue(self, account: Account, patience_ns: int, now: int) -> None:
        why = "earlier programs have yet to end" if self._processor.ready else _SILENT
        for program in [each for each in account.waiting if now - each.asked.at >= patience_ns]:
            if program.only_releases and self._processor.ready:
                continue
            is_stalled = None in program.held_elsewhere.values()
            self._refuse(
                program, client.Error("busy", _STALLED if is_stalled else why, program.ref), now
            )

    def _try_to_start(
        self, program: ProgramRun, config: ProcessorEnd, ready: Ready, now: int
    ) -> bool:
        """Returns False if it must wait, for room that other programs may soon make."""
        if program.is_in_doubt:
            self._lose_qubits(program, now)
            return True
        account = self._accounts[program.app]
        held = {name: account.qubits[name] for name in program.names if name in account.qubits}
        moves = self._moves_of(program, held)
        moved = {move.qubit for halves in moves.values() for move in halves}
        program.qubits = {
            name: held.get(name) or ProcessorQubit(self._processor.new_slot())
            for name in program.names
        }
        program.room = checks.room_for(program.operations, held, moved)
        if error := self._objection(program, moves, config, ready):
            self._refuse(program, error, now)
            return True
        if not all(self.halves.has_room(link, program.app) for link in moves):
            return False
        if limit := self._lack_of_room(program, config):
            rivals = self._accounts.values() if limit == "qubits" else [account]
            allowed = getattr(config.settings, limit)
            if program.room <= allowed and any(rival.started for rival in rivals):
                return False
            self._refuse(program, checks.over_limit(limit, allowed, program.ref), now)
        else:
            self._start(program, moves, ready, now)
        return True

    def _moves_of(self, program: ProgramRun, held: Container[str]) -> _Moves:
        """Returns its moves of halves that the application still has in a link."""
        moves: _Moves = {}
        for each in program.operations:
            if (
                isinstance(each, MoveQubit)
                and each.qubit not in held
                and self.halves.may_move(program, each.qubit)
            ):
                moves.setdefault(link_of(each.qubit), []).append(each)
        return moves

    def _objection(
        self, program: ProgramRun, moves: _Moves, config: ProcessorEnd, ready: Ready
    ) -> client.Error | None:
        ref, held = program.ref, self._accounts[program.app].qubits
        if error := checks.objection(program):
            return error
        if others := {
            name
            for name in program.names.keys() & held.keys()
            if held[name].client != program.client and not held[name].is_passed_on
        }:
            for number, names in enumerate(program.operands):
                if type(program.operations[number]) is not ReleaseQubit and not others.isdisjoint(
                    names
                ):
                    why = f"operation {number} names a qubit that another client has yet to pass on"
                    return client.Error("denied", why, ref)
        for operation in program.operations:
            if type(operation) is NewQubit and operation.qubit in held:
                return client.Error("invalid", f"there already is a qubit {operation.qubit!r}", ref)
            if type(operation) is MoveQubit and operation.half_turn:
                there = held.get(operation.qubit)
                if there and there.half_turn != operation.half_turn:
                    why = f"{operation.qubit} has already been moved, without that turn"
                    return client.Error("invalid", why, ref)
            if type(operation) is ReadState:
                if not config.settings.show_states:
                    why = "states are hidden: see `entlink processor set --show-states`"
                    return client.Error("denied", why, ref)
                if not ready.shows_states:
                    return client.Error("denied", "this processor cannot show a state", ref)
        for link in moves:
            if link not in config.links and not self.halves.is_removed(link):
                why = f"the hardware of link {link} cannot move halves to this node's processor"
                return client.Error("invalid", why, ref)
        return None

    def _lack_of_room(self, program: ProgramRun, config: ProcessorEnd) -> Limit | None:
        if not program.room:
            return None
        excess, limit = self._excess(program.app, config)
        lacking = excess + program.room
        return limit if lacking > 0 and len(self._left_behind(program.app)) < lacking else None

    def _to_displace(self, program: ProgramRun) -> list[str]:
        """The qubits of departed clients that must make way for a program which has started."""
        if not (program.room and (config := self._processor.config)):
            return []
        excess, _ = self._excess(program.app, config)
        return self._left_behind(program.app)[:excess] if excess > 0 else []

    def _excess(self, app: str, config: ProcessorEnd) -> tuple[int, Limit]:
        """Returns by how many qubits the tighter limit is passed, and which that is."""
        over_quota = self._accounts[app].used - config.settings.qubits_per_application
        over_size = sum(each.used for each in self._accounts.values()) - config.settings.qubits
        if over_quota > over_size:
            return over_quota, "qubits_per_application"
        return over_size, "qubits"

    def _left_behind(self, app: str) -> list[str]:
        idle = self._accounts[app].idle_qubits()
        return [name for name in idle if self._clients.find(app, idle[name].client) is None]

    def _refuse(self, program: ProgramRun, error: client.Error, now: int) -> None:
        """A refusal says that nothing was done, and so stays the answer to that `ref`."""
        if program.is_in_doubt:
            self._lose_qubits(program, now)
        else:
            account = self._accounts[program.app]
            account.waiting.remove(program)
            program.asked.notes = account.notes_on(program)
            program.asked.finish(error)

    def _lose_qubits(self, program: ProgramRun, now: int) -> None:
        """Answer a waiting program that may have been done before."""
        account = self._accounts[program.app]
        held = [name for name in program.names if name in account.qubits]
        for link, halves in self._moves_of(program, held).items():
            self.halves.release(link, program.app, halves, now)
        self._release_unmoved(program, held, now)
        self._reclaim(program.app, held, now)
        account.waiting.remove(program)
        program.asked.finish(client.ProgramResults(program.ref, [None] * len(program.operations)))

    def _release_unmoved(self, program: ProgramRun, moved: Container[str], now: int) -> None:
        """A release also frees a half that is still in its link, which no later `move` finds."""
        held, unmoved = self._accounts[program.app].qubits, defaultdict[str, list[MoveQubit]](list)
        for each in program.operations:
            if type(each) is ReleaseQubit and each.qubit not in held and each.qubit not in moved:
                unmoved[link_of(each.qubit)].append(MoveQubit(each.qubit))
        for link, halves in unmoved.items():
            if not self.halves.is_removed(link):
                self.halves.release(link, program.app, halves, now)

    # Moving and executing

    def _start(self, program: ProgramRun, moves: _Moves, ready: Ready, now: int) -> None:
        account = self._accounts[program.app]
        account.waiting.remove(program)
        account.started.append(program)
        program.asked.notes = [qubit.forgotten_refs for qubit in program.qubits.values()]
        program.asked.notes += [account.forgotten_refs] * program.allocates
        has_effects = bool(moves or self._to_displace(program))
        if has_effects and ready.max_entangled and checks.depends_on_sizes(program.operations):
            program.is_being_checked = True
            coming = {move.qubit: b"" for halves in moves.values() for move in halves}
            checked = partial(self._checked, program, program.names.keys() - coming)
            steps = steps_of(program, coming)
            self._processor.execute(program.app, steps, checked, now, only_checks=True)
        else:
            self._move(program, moves, ready.run, now)

    def _checked(
        self, program: ProgramRun, unmoved: set[str], executed: Executed | None, now: int
    ) -> None:
        if executed is None or not (ready := self._processor.ready):
            return  # `_review` has dealt with the end of the run.
        program.is_being_checked = False
        if executed.passed:
            self._executed(program, executed, now)
        else:  # A hold may have ended meanwhile, or a link.
            self._move(program, self._moves_of(program, unmoved), ready.run, now)

    def _move(self, program: ProgramRun, moves: _Moves, run: int, now: int) -> None:
        program.moved_at, program.has_moved = now, bool(moves)
        self._reclaim(program.app, self._to_displace(program), now)
        coming = {half.qubit for halves in moves.values() for half in halves}
        self._release_unmoved(program, coming, now)
        for link, halves in moves.items():
            for half in halves:
                program.qubits[half.qubit].half_turn = half.half_turn
            if self.halves.is_removed(link):
                self.halves.release(link, program.app, halves, now)
                continue
            program.moving_on.add(link)
            moved = partial(self._moved, program, link)
            self.halves.move(link, program.app, halves, run, program.slots, moved, now)
        if not program.moving_on:
            self._execute(program, now)

    def _moved(self, program: ProgramRun, link: str, parcels: dict[str, bytes], now: int) -> None:
        if link in program.moving_on:
            program.moving_on.remove(link)
            if now - program.moved_at < MOVE_WITHIN_NS:  # A parcel does not decay, as a half does.
                program.parcels |= parcels
            if not program.moving_on:
                self._execute(program, now)

    def _execute(self, program: ProgramRun, now: int) -> None:
        program.moving_on.clear()
        steps = steps_of(program, program.parcels)
        self._processor.execute(program.app, steps, partial(self._executed, program), now)

    def _executed(self, program: ProgramRun, executed: Executed | None, now: int) -> None:
        if executed is None or not (ready := self._processor.ready):
            return  # `_review` has dealt with the end of the run.
        account, results = self._accounts[program.app], iter(executed.results)
        for pair in program.parcels:
            if next(results) is not None:
                account.qubits[pair] = program.qubits[pair]
        if executed.passed and program.has_moved:  # The node has outstayed its check.
            self._reclaim(program.app, [n for n in program.names if n in account.qubits], now)
            self._finish(program, [None] * len(program.operations), now)
        elif executed.passed:
            self._withdraw(program, _over_state_limit(executed.passed, ready, program.ref), now)
        else:
            answers: list[Result] = []
            for operation, names in zip(program.operations, program.operands, strict=True):
                if type(operation) is MoveQubit or type(operation) is PassOn:
                    answers.append(0 if operation.qubit in account.qubits else None)
                    continue
                answers.append(result := next(results))
                if result is None or frees(operation):
                    for name in names:
                        account.qubits.pop(name, None)
                elif type(operation) is NewQubit:
                    account.qubits[operation.qubit] = program.qubits[operation.qubit]
            self._finish(program, answers, now)
        for each in self._accounts.values():
            self._start_waiting(each, now)

    def _finish(self, program: ProgramRun, results: list[Result], now: int) -> None:
        self._end(program, now)
        passed = {each.qubit for each in program.operations if type(each) is PassOn}
        for name, qubit in program.qubits.items():
            qubit.client, qubit.is_passed_on = program.client, name in passed
        program.asked.finish(client.ProgramResults(program.ref, results))

    def _withdraw(self, program: ProgramRun, error: client.Error, now: int) -> None:
        """Refuse a program that has started."""
        self._end(program, now)
        program.asked.finish(error)

    def _end(self, program: ProgramRun, now: int) -> None:
        account = self._accounts[program.app]
        account.started.remove(program)
        program.moving_on.clear()
        for name in program.names:
            if qubit := account.qubits.pop(name, None):
                qubit.used_at = now
                account.qubits[name] = qubit

    def _reclaim(self, app: str, names: Iterable[str], now: int) -> None:
        qubits = self._accounts[app].qubits
        if steps := list[Step](Free((qubits.pop(name).slot,)) for name in names):
            self._processor.execute(app, steps, lambda _executed, _now: None, now)


def _over_state_limit(limit: Limit, ready: Ready, ref: int) -> client.Error:
    allowed = MAX_SHOWN_QUBITS if limit == "state" else ready.max_entangled
    return checks.over_limit(limit, allowed, ref)
