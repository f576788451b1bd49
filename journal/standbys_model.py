"""Every interleaving of new standbys, moves and one restored host: standbys_model.py [EDITS].

It checks a design that start-without-etcd.md has replaced, in which other hosts kept a restored one
from starting. It has one link, four hosts, and each version reaches each host in its own time, or
never. A host that runs both ends of the link is not restored, as that would lose both disks. The
operator's word is left out.
"""

import sys
from collections import deque
from collections.abc import Iterator
from enum import Enum
from typing import NamedTuple

HOSTS = "ABST"


class Rule(Enum):
    """Each value says what happens without the rule."""

    WAIT = "an end goes to a new standby, whoever has heard of that"
    TWO_HAVE_HEARD = "one of the link's earlier hosts is enough"
    ASK_NEIGHBOURS_HOST = "a host that starts asks only standbys"


class End(NamedTuple):
    host: str
    standby: str
    incarnation: int = 0


Version = tuple[End, ...]


class State(NamedTuple):
    versions: tuple[Version, ...]
    known: tuple[int, ...] = (0,) * len(HOSTS)
    served: int = 0  # the latest version whose ends have served
    untold: frozenset[tuple[frozenset[str], int]] = frozenset()  # earlier hosts, and a version

    def version_on(self, host: str) -> int:
        return self.known[HOSTS.index(host)]

    def with_version(self, host: str, number: int) -> "State":
        known = tuple(number if each == host else self.version_on(each) for each in HOSTS)
        return self._replace(known=known)

    def pair(self, number: int) -> list[int]:
        return [end.incarnation for end in self.versions[number]]

    def can_meet(self, number: int) -> bool:
        hosts = (end.host for end in self.versions[number])
        return all(self.pair(self.version_on(host)) == self.pair(number) for host in hosts)


def edits(state: State, off: Rule | None) -> Iterator[tuple[str, State]]:
    def adding(side: int, end: End) -> State:
        version = (*latest[:side], end, *latest[side + 1 :])
        return state._replace(versions=(*state.versions, version))

    latest, number = state.versions[-1], len(state.versions)
    enough = {Rule.WAIT: 0, Rule.TWO_HAVE_HEARD: 1}.get(off, 2)
    present = frozenset(host for end in latest for host in (end.host, end.standby))
    for side, end in enumerate(latest):
        if all(
            sum(state.version_on(host) >= version for host in hosts) >= enough
            for hosts, version in state.untold
        ):
            moved = End(end.standby, end.host, end.incarnation + 1)
            yield f"{'ab'[side]} moves to {end.standby}", adding(side, moved)
        untold = state.untold | {(present, number)}
        for host in sorted({*HOSTS} - {end.host, end.standby}):
            changed = adding(side, end._replace(standby=host))._replace(untold=untold)
            yield f"{host} stands by for {'ab'[side]}", changed


def other_steps(state: State) -> Iterator[tuple[str, State]]:
    latest = len(state.versions) - 1
    for host in HOSTS:
        yield f"{host} hears", state.with_version(host, latest)
    for number in range(state.served + 1, latest + 1):
        has_heir = any(map(int.__eq__, state.pair(number), state.pair(state.served)))
        if has_heir and state.can_meet(number):
            a, b = state.versions[number]
            yield f"{a.host}+{b.host} serve", state._replace(served=number)


def holes(state: State, off: Rule | None) -> Iterator[str]:
    a, b = state.versions[state.served]
    for number, version in enumerate(state.versions[: state.served]):
        if state.pair(number) == state.pair(state.served):
            continue
        for host in sorted({end.host for end in version} - ({a.host} & {b.host})):
            asked = {end.standby for end in version}
            if off is not Rule.ASK_NEIGHBOURS_HOST:
                asked |= {end.host for end in version}
            restored = state.with_version(host, number)
            if max(map(restored.version_on, asked)) <= number and restored.can_meet(number):
                yield f"{host} is restored to version {number}, whose ends serve again"


def check(most_edits: int, off: Rule | None) -> bool:
    """Prints a shortest way to a hole, and returns whether there is one."""
    starts = [State(((End("A", a), End("B", b)),)) for a, b in ("SS", "ST", "BS", "BA")]
    seen = {*starts}
    queue = deque((s, f"standbys {[end.standby for end in s.versions[0]]}") for s in starts)
    while queue:
        state, way = queue.popleft()
        for hole in holes(state, off):
            print(f"Without {off.name}, {off.value}:" if off else "With all rules:")
            print(f"  {way}; {hole}")
            return True
        may_edit = len(state.versions) <= most_edits
        for step, after in (*other_steps(state), *(edits(state, off) if may_edit else ())):
            if after not in seen:
                seen.add(after)
                queue.append((after, f"{way}; {step}"))
    print(f"{f'Without {off.name}' if off else 'All rules'}: {len(seen):,} states, no hole")
    return False


def main(most_edits: int) -> int:
    """Fails unless the rules are safe together, and each is needed."""
    is_unsafe = check(most_edits, None)
    needed = [check(most_edits, rule) for rule in Rule]
    return int(is_unsafe or not all(needed))


if __name__ == "__main__":
    sys.exit(main(int(sys.argv[1]) if sys.argv[1:] else 3))
