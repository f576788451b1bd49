"""When a part changes hosts by itself, and when a host may start without etcd.

These are pure functions. Only the rule for starting bears on safety: a take-over by mistake
costs time and unsaved outcomes, but just one pair of ends still serves a link.
"""

import copy
from collections import Counter
from collections.abc import Collection, Iterable, Mapping

from msgspec.structs import replace

from entlink.model.names import ends_of, link_name, links_at
from entlink.runtime import leaving
from entlink.runtime.config.board import HostReport, Notices
from entlink.runtime.config.layout import Hold
from entlink.runtime.config.network import Arrival, FormerDisk, Network, Revision
from entlink.wire.client_messages import LinkReport


def lapsed_hosts(network: Network, notices: Notices) -> set[str]:
    """The hosts that have parts to lose, do not count as running, and did not just stop cleanly."""
    if not (absent := network.hosts.keys() - _running(network, notices) - notices.resting):
        return absent
    return absent & {part.host for part in network.parts.values() if part.standby}


def _running(network: Network, notices: Notices) -> set[str]:
    """A lease does not count while most hosts find its holder silent, as it lapses too slowly."""
    leased = notices.leased & network.hosts.keys()
    reports = (report for host, report in notices.reports.items() if host in leased)
    votes = Counter(host for report in reports for host in report.silent)
    return {host for host in leased if 2 * votes[host] <= len(network.hosts)}


def current_reports(network: Network, notices: Notices) -> dict[str, HostReport]:
    """The reports of the hosts that run, and have this version."""
    revision, running = network.revision.without_ancestors(), _running(network, notices)
    return {
        host: report
        for host, report in notices.reports.items()
        if host in running and report.revision == revision
    }


def unfitness(
    network: Network, notices: Notices, report: HostReport | None, parts: Collection[str]
) -> str | None:
    """Why a host could not run these parts, by its current report. No part goes to such a host."""
    if report is None:
        return "is down or lacks this version"
    if report.wire_version < max(notices.wire_versions.values(), default=0):
        return "has missed an upgrade"
    if (behind := notices.left_behind) and any(_works_only_with(network, n, behind) for n in parts):
        return "runs a later release than the neighbours' hosts"
    if lacking := {*report.lacks}.intersection(parts):
        places = network.parts
        if any(_lacks_more(report, notices.reports.get(places[n].host), n) for n in lacking):
            return "lacks the secrets"
    return report.disk_trouble or None


def _works_only_with(network: Network, part: str, hosts: set[str]) -> bool:
    """Whether the other nodes of the part's links are all on these hosts."""
    own = (ends_of(n) for n, link in network.links.items() if part in (*ends_of(n), link.station))
    others = {network.nodes[end].host for ends in own for end in ends if end != part}
    return bool(others) and others <= hosts


def _lacks_more(report: HostReport, present: HostReport | None, part: str) -> bool:
    """A link or an application that the part's present host awaits too loses nothing by a move."""
    if present is None:
        return True
    return report.awaits.get(part, 0) < present.awaits.get(part, present.revision.number + 1)


def best_standby(network: Network, notices: Notices, name: str, load: Counter[str]) -> str:
    """The first that runs and can take the part, or else the first that runs, or else the first.

    One that only lacks the latest version is not passed over, as it will have that in a moment.
    """
    return _best_standby(network, notices, _running(network, notices), name, load)


def _best_standby(
    network: Network, notices: Notices, running: set[str], name: str, load: Counter[str]
) -> str:
    is_node = name in network.nodes
    part = network.nodes[name] if is_node else network.parts[name]
    hosts = [host for host in part.standbys if host in running] or [part.standby]
    able = (
        host
        for host in hosts
        if not unfitness(network, notices, notices.reports.get(host), [name])
        and (not is_node or _has_room(network, host, load[host]))
    )
    return next(able, hosts[0])


def successors(network: Network, notices: Notices, names: Iterable[str]) -> dict[str, str]:
    """The host to which each of these parts of lapsed hosts would go."""
    plan = _plan(network, notices)
    return {name: plan[name][0] for name in names}


def obstacles(network: Network, notices: Notices) -> dict[str, str | None]:
    """What keeps each part of a lapsed host from being taken over, or None if nothing does."""
    return {name: why for name, (_, why) in _plan(network, notices).items()}


def _plan(network: Network, notices: Notices) -> dict[str, tuple[str, str | None]]:
    """Each part of a lapsed host, with its standby and what keeps it from going there."""
    lapsed, reports = lapsed_hosts(network, notices), current_reports(network, notices)
    parts = {name: part for name, part in network.parts.items() if part.host in lapsed}
    if 2 * len(running := _running(network, notices)) < len(network.hosts):
        return {name: (part.standby, "most hosts have no lease") for name, part in parts.items()}
    witnessed = _witnessed_parts(network, reports)
    load = Counter(node.host for node in network.nodes.values())
    found: dict[str, tuple[str, str | None]] = {}
    for name, part in parts.items():
        standby = _best_standby(network, notices, running, name, load)
        is_node, why = name in network.nodes, None
        if not standby:
            why = "real hardware cannot move"
        elif not notices.has_seen(part.host):  # Its parts may serve without a warden.
            why = "it has yet to start with etcd"
        elif lack := unfitness(network, notices, reports.get(standby), [name]):
            why = f"the standby {standby} {lack}"
        elif part.host not in reports[standby].silent:
            why = f"it still answers the probes of {standby}"
        elif _is_cooling(notices, name, part.host):
            why = "the last take-over was too recent"
        elif name not in witnessed:
            why = "no neighbour runs with a link's whole history"
        elif is_node and not _has_room(network, standby, load[standby]):
            why = f"the standby {standby} is full"
        else:
            load[standby] += is_node
        found[name] = standby, why
    return found


def _is_cooling(notices: Notices, part: str, host: str) -> bool:
    """A part need not rest on a host that was lost before it had heard of the part."""
    report = notices.reports.get(host)
    return part in notices.cooling and not (
        report and report.revision.number < notices.cooling[part]
    )


def _has_room(network: Network, host: str, nodes: int) -> bool:
    return (capacity := network.hosts[host].capacity) is None or nodes < capacity


def testimony(
    network: Network, notices: Notices, missing: set[str], whole: dict[str, list[str]]
) -> dict[str, list[str]]:
    """A standby that has missed an upgrade would take a part over if its link had a witness."""
    if not (behind := notices.left_behind):
        return whole
    barred = {n for n, at in network.parts.items() if at.host in missing and at.standby in behind}
    withheld = {n for n, link in network.links.items() if barred & {*ends_of(n), link.station}}
    return {node: sorted({*links} - withheld) for node, links in whole.items()}


def _witnessed_parts(network: Network, reports: Mapping[str, HostReport]) -> set[str]:
    """The parts of every link whose whole history a running node has.

    After a power cut there are none, so a host that boots slowly keeps its parts. The processors
    and recorders have no link, and go with any other part of their host.
    """
    parts, witnessed = network.parts, set[str]()
    for host, report in reports.items():
        for node, links in report.whole.items():
            if node in network.nodes and parts[node].host == host:
                for link in network.links.keys() & links:
                    witnessed |= {*ends_of(link), network.links[link].station}
    hosts = {parts[name].host for name in witnessed}
    linkless = {*network.processors, *network.recorders}
    busy = {part.host for name, part in parts.items() if name not in linkless}
    return witnessed | {name for name in linkless if parts[name].host not in busy - hosts}


def after_take_over(network: Network, notices: Notices, parts: list[str]) -> Network:
    after = _with_hosts_swapped(network, parts, successors(network, notices, parts))
    for node in filter(network.nodes.__contains__, parts):
        disks, host = _unserved_after(network, notices, node, parts), after.nodes[node].host
        after.arrivals[node] = Arrival(
            taken_from=network.nodes[node].host,
            holds=notices.holds_of(network, node),
            revived={link: disk.incarnation for link, disk in disks.items() if disk.host == host},
            revived_before=network.arrivals.get(node, Arrival()).revived,
            unserved={link: disk for link, disk in disks.items() if disk.host != host},
        )
    for name in network.recorders.keys() & parts:
        if not (at := after.recorders[name]).database:
            at.stores_left_on += (network.recorders[name].host,)
    if notices.left_behind:
        _drop_later_notes(after)
    return after


def for_hosts_left_behind(network: Network, notices: Notices) -> Network | None:
    """The next version, if a host that an upgrade left out has woken and cannot read this one.

    Until it can, that host neither stops its replaced parts nor hears of the next upgrade.
    """
    if not notices.left_behind:
        return None
    after = _with_hosts_swapped(network, [])
    return after if _drop_later_notes(after) else None


def _drop_later_notes(network: Network) -> bool:
    """Drop the ways back that 0.6.0 cannot read. Returns whether there were any."""
    recorders = [at for at in network.recorders.values() if at.stores_left_on]
    arrivals = {n: replace(at, unserved={}) for n, at in network.arrivals.items() if at.unserved}
    for recorder in recorders:
        recorder.stores_left_on = ()
    network.arrivals |= arrivals
    return bool(recorders or arrivals)


def _unserved_after(
    network: Network, notices: Notices, node: str, taken: Collection[str]
) -> dict[str, FormerDisk]:
    """The links on which the node's successor meets no history, and the disks that have theirs.

    A link that has waited in the node's first process, or whose ends came at once, is never served
    by this incarnation without a vouch. So an earlier disk stays the last one that has served.
    """
    host, waited = network.nodes[node].host, {*network.arrivals.get(node, Arrival()).unserved}
    report, found = notices.reports.get(host), {}
    if report and report.incarnations.get(node) == network.incarnation(node).number:
        waited.update(report.unserved.get(node, ()))
    for link in links_at(node, network.links):
        if link in waited and (disk := network.former_disk(node, link)):
            found[link] = disk
        elif all(end in taken for end in ends_of(link)):
            counted = network.incarnations_of_ends(link)[ends_of(link).index(node)]
            found[link] = FormerDisk(host, counted)
    return found


def after_move(
    network: Network,
    parts: list[str],
    holds: Mapping[str, tuple[Hold, ...]],
    hosts: Mapping[str, str] | None = None,
) -> Network:
    after = _with_hosts_swapped(network, parts, hosts)
    for part in parts:
        after.arrivals.pop(part, None)
    after.arrivals |= {node: Arrival(holds=holds[node]) for node in parts if holds.get(node)}
    return after


def surroundings(network: Network, parts: Collection[str]) -> dict[str, object]:
    """What a check of these parts' move rests on: their links, and where they and those end."""
    names = *network.links, *network.removed_links
    links = {
        name: name in network.links for name in names if not {*ends_of(name)}.isdisjoint(parts)
    }
    near, places = {*parts, *(end for link in links for end in ends_of(link))}, network.parts
    return links | {n: (network.incarnation(n), places[n].hosts) for n in near & places.keys()}


def homes(network: Network, notices: Notices, host: str) -> dict[str, set[str]]:
    """The nodes on `host` that have a way back, each with those of its former hosts that run."""
    reports, found = current_reports(network, notices), {}
    for node, arrival in network.arrivals.items():
        former = {arrival.taken_from, *(disk.host for disk in arrival.unserved.values())}
        if (at := network.nodes[node]).host == host and (back := former.intersection(at.standbys)):
            found[node] = {
                each for each in back if not unfitness(network, notices, reports.get(each), [node])
            }
    return found


def may_return(network: Network, notices: Notices, host: str) -> list[str]:
    """The nodes that `host` has taken over, and one of whose former hosts is back."""
    return [node for node, hosts in homes(network, notices, host).items() if hosts]


def homeward(network: Network, node: str, waiting: list[str], hosts: Collection[str]) -> list[str]:
    """The `waiting` links, led by one whose disk is on these hosts, or none if the node stays.

    It also stays while a link waits for the peer at a disk that it has come back to. Otherwise it
    could go to and fro between two disks.
    """
    links = sorted(waiting, key=lambda link: network.way_back(node, link) not in hosts)
    is_awaiting_peer = not network.arrivals[node].revived.keys().isdisjoint(waiting)
    return links if network.way_back(node, links[0]) in hosts and not is_awaiting_peer else []


def returning(network: Network, ends: Mapping[str, Iterable[LinkReport]]) -> dict[str, list[str]]:
    """Those of these nodes that can return in one version, each with the links that wait for it."""
    chosen: dict[str, list[str]] = {}
    for node, own in ends.items():
        if links := waiting_links(network, node, own, chosen):
            chosen[node] = links
    return chosen


def waiting_links(
    network: Network, node: str, ends: Iterable[LinkReport], others: Collection[str] = ()
) -> list[str]:
    """The node's links that wait, if its others lose nothing when it and the `others` move."""
    waiting = []
    for end in ends:
        link = link_name(node, end.peer)
        if end.incarnation != network.incarnation(node).number:
            return []
        if link not in network.links:  # A removed link never waits.
            if any(leaving.unshared_records(network, node, [end], others)):
                return []
            continue
        is_vouched_for = network.links[link].founders == network.incarnations_of_ends(link)
        if end.is_copying_archive:  # It may have served, so the former disk is old.
            return []
        if end.awaits_operator and not is_vouched_for:
            waiting.append(link)
        elif not end.has_whole_history or leaving.why_unshared(network, end, others):
            return []
    return waiting


def after_return(
    network: Network, unserved: Mapping[str, list[str]], holds: Mapping[str, tuple[Hold, ...]]
) -> Network:
    """Each node goes back to the disk of the first of its `unserved` links.

    That disk counts again on those that it has last served. The others keep their own ways back.
    """
    hosts = {node: network.way_back(node, links[0]) for node, links in unserved.items()}
    after = _with_hosts_swapped(network, list(unserved), hosts)
    for node, links in unserved.items():
        disks = {link: disk for link in links if (disk := network.former_disk(node, link))}
        after.arrivals[node] = Arrival(
            holds=holds.get(node, ()),
            revived={link: at.incarnation for link, at in disks.items() if at.host == hosts[node]},
            unserved={link: at for link, at in disks.items() if at.host != hosts[node]},
        )
    return after


def _with_hosts_swapped(
    network: Network, names: list[str], hosts: Mapping[str, str] | None = None
) -> Network:
    """Without `hosts`, each part goes to its first standby."""
    after = copy.copy(network)
    for table in ("nodes", "stations", "processors", "recorders", "incarnations", "arrivals"):
        setattr(after, table, {key: copy.copy(at) for key, at in getattr(network, table).items()})
    after.revision, parts = network.revision.next(), after.parts
    for name in names:
        part = parts[name]
        assert part.standby
        part.put_first(hosts[name] if hosts else part.standby)
        part.host, part.standby = part.standby, part.host
        after.incarnations[name] = network.incarnation(name).number + 1
        if recorder := after.recorders.get(name):
            recorder.note_arrival()
    return after


def obstacle_to_start(
    network: Network, host: str, remembered: Revision | None, heard: Mapping[str, Revision]
) -> str | None:
    """What keeps a host from starting with this version while etcd is down.

    A version that is as new as the `remembered` one is safe, as if the host had only been cut off.
    No other host can show that, since all that are asked may have been replaced. Their answers, in
    `heard`, only spare the host a start with replaced parts or withdrawn secrets.
    """
    if remembered is None:
        return "its machine has no note of its version, so its folder may be a restored one"
    if not network.revision.descends_from(remembered):
        return f"it has had version {remembered.number}, so its folder is a restored one"
    if ahead := [each for each in heard if not network.revision.descends_from(heard[each])]:
        return f"{min(ahead)} has a later version"
    own, parts = set(network.parts_on(host)), network.parts
    near = {end for ends in map(ends_of, network.links) if own.intersection(ends) for end in ends}
    silent = {parts[name].standby for name in own | near} - {host, "", *heard}
    return f"it has no answer from {', '.join(sorted(silent))}" if silent else None
