"""Old and empty disks on the virtual cluster."""

import pytest

from entlink.lab.audit import records
from tests.support.virtual import recorded

ENDS = pytest.mark.parametrize(("requester", "receiver"), ["ab", "ba"])


def acknowledged(cluster, requester, receiver, terms):
    order = cluster.app(requester).order(receiver, terms)
    cluster.run_until(lambda: order.chance)
    return order


def copy_disks(cluster):
    return {name: node.disk.snapshot() for name, node in cluster.nodes.items()}


def restart(cluster, disks):
    """Each of these nodes comes back with that disk, or for None an empty one."""
    for name in disks:
        cluster.inject("kill", name, for_s=0.1)
    cluster.run(0.001)
    for name, copy in disks.items():
        disk = cluster.nodes[name].disk
        disk.restore(copy) if copy else disk.wipe()


def look_up(cluster, name):
    for node in "ab":
        operator = cluster.operator(node)
        operator.post(lambda operator=operator: operator.player.look_up(name))
    cluster.run(0.05)


def states(cluster, order):
    """All that anyone has been told of it, once both ends have been asked again."""
    look_up(cluster, order.name)
    told = recorded(cluster, records.Outcome | records.LookedUp, order=order)
    return {each.state for each in told}
