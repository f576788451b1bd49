"""When a part changes hosts by itself, and when a host may start without etcd.

These are pure functions. Only the rule for starting bears on safety: a take-over by mistake
costs time and unsaved outcomes, but just one pair of ends still serves a link.
"""

import copy
from collections import Counter
from collections.abc import Collection, Iterable, Mapping

from entlink.model.names import ends_of, link_name
from entlink.runtime import leaving
from entlink.runtime.config.board import HostReport, Notices
from entlink.runtime.config.layout import Hold
from entlink.runtime.config.network import Arrival, Network, Revision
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


def successors(network: Network, notices: Notices, names: Iterable[str]) -> dict[str, str]:
    """The host to which each part would go: the first of its standbys that runs, if any does."""
    running, parts = _running(network, notices), network.parts
    return {
        name: next(filter(running.__contains__, parts[name].standbys), parts[name].standby)
        for name in names
    }


def obstacles(network: Network, notices: Notices) -> dict[str, str | None]:
    """What keeps each part of a lapsed host from being taken over, or None if nothing does."""
    lapsed, reports = lapsed_hosts(network, notices), current_reports(network, notices)
    parts = {name: part for name, part in network.parts.items() if part.host in lapsed}
    if 2 * len(_running(network, notices)) < len(network.hosts):
        return dict.fromkeys(parts, "most hosts have no lease")
    witnessed = _witnessed_parts(network, reports)
    load = Counter(node.host for node in network.nodes.values())
    found: dict[str, str | None] = {}
    for name, standby in successors(network, notices, parts).items():
        part, is_node = parts[name], name in network.nodes
        if not standby:
            found[name] = "real hardware cannot move"
        elif not notices.has_seen(part.host):  # Its parts may serve without a warden.
            found[name] = "it has yet to start with etcd"
        elif why := unfitness(network, notices, reports.get(standby), [name]):
            found[name] = f"the standby {standby} {why}"
        elif part.host not in reports[standby].silent:
            found[name] = f"it still answers the probes of {standby}"
        elif _is_cooling(notices, name, part.host):
            found[name] = "the last take-over was too recent"
        elif name not in witnessed:
            found[name] = "no neighbour runs with a link's whole history"
        elif is_node and not _has_room(network, standby, load[standby]):
            found[name] = f"the standby {standby} is full"
        else:
            found[name] = None
            load[standby] += is_node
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
        after.arrivals[node] = Arrival(
            taken_from=network.nodes[node].host,
            holds=notices.holds_of(network, node),
            revived_before=network.arrivals.get(node, Arrival()).revived,
        )
    return after


def after_move(
    network: Network, parts: list[str], holds: Mapping[str, tuple[Hold, ...]]
) -> Network:
    after = _with_hosts_swapped(network, parts)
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


def may_return(network: Network, notices: Notices, host: str) -> list[str]:
    """The nodes that `host` has taken over, and whose former hosts are back."""
    reports = current_reports(network, notices)
    return [
        node
        for node in network.arrivals
        if network.nodes[node].host == host
        and not unfitness(network, notices, reports.get(network.way_back(node)), [node])
    ]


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
    """Each node goes back to the disk that it left, which counts again on its `unserved` links."""
    after = _with_hosts_swapped(network, list(unserved))
    for node, links in unserved.items():
        left, before = network.incarnation(node).number - 1, network.arrivals[node].revived_before
        revived = {link: before.get(link, left) for link in links}
        after.arrivals[node] = Arrival(holds=holds.get(node, ()), revived=revived)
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
