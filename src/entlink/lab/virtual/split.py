"""Divides a network's links into parts that can be replayed apart.

Links meet only in their nodes. So what is lost is that a node's links in different parts no longer
share its syncs, or wait for each other's. The split depends on the scenario and on nothing else.
"""

from collections import Counter, deque

from entlink.lab.scenario import Link, Scenario

LINKS_PER_PART = 64
"""A part of this size stays in the processor's caches, and costs a fifth less than in a metro."""


def split(scenario: Scenario, parts: int | None = None) -> list[list[Link]]:
    """Parts of about equal work. Unless their number is given, a link stays with its busier end."""
    links = scenario.links
    wanted = parts or len(links) // LINKS_PER_PART
    if wanted <= 1:
        return [list(links)]
    # As much for keeping links alive as for serving their orders.
    work = Counter({link.name: max(len(scenario.orders) // len(links), 1) for link in links})
    work.update(order.link for order in scenario.orders)
    groups = _stars(scenario, work)
    if parts:
        groups = [[link] for star in groups for link in star]
    shares: list[list[Link]] = [[] for _ in range(wanted)]
    done, total = 0, work.total()
    for group in groups:
        size = sum(work[link.name] for link in group)
        shares[(2 * done + size) * wanted // (2 * total)] += group
        done += size
    return [share for share in shares if share]


def _stars(scenario: Scenario, work: Counter[str]) -> list[list[Link]]:
    """For each node, the links of which it is the busier end. Neighbours come close together."""
    links_at: dict[str, list[Link]] = {node: [] for node in scenario.nodes}
    for link in scenario.links:
        links_at[link.a].append(link)
        links_at[link.b].append(link)
    load = {node: sum(work[link.name] for link in links) for node, links in links_at.items()}
    stars, taken = [], set()
    coming = deque(sorted(load, key=load.__getitem__, reverse=True))
    while coming:
        node = coming.popleft()
        if node not in taken:
            taken.add(node)
            star = [k for k in links_at[node] if max(k.a, k.b, key=load.__getitem__) == node]
            stars.append(star)
            coming.extendleft(link.a if link.b == node else link.b for link in star)
    return [star for star in stars if star]
