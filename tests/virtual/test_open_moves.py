"""What a replaced host logged alone, and brings back with its disk. It is a known issue."""

from entlink.wire import client_messages as wire
from tests.support.answers import answered, started
from tests.support.open_bugs import fails_if
from tests.support.virtual import key
from tests.virtual.test_cancels_on_the_way import take_over


@fails_if("logs_a_cancel", "a cancel has no stamp, so a copy that was never safe counts too")
def test_an_order_runs_on_when_its_node_moves_back(logs_a_cancel):
    cluster = started()
    holder, order = cluster.app("a"), answered(cluster, key(20_000, 3_600_000))
    cluster.run(1)
    cluster.inject("cut", "a:b", for_s=1)
    cluster.run(0.001)
    if logs_a_cancel:
        holder.cancel(order)
    cluster.run(0.3)
    holder.kill()
    cluster.nodes["a"].kill()
    take_over(cluster, "a")
    holder.revive()
    cluster.run(2)
    states = [cluster.operator("b").ask(wire.LookUp, order=order.name).state]
    take_over(cluster, "a", back=True)
    states.append(cluster.operator("b").ask(wire.LookUp, order=order.name).state)
    assert states == ["running", "running"]
