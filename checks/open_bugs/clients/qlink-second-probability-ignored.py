"""A qlink request for the first of two bases with probability 0, and the second with 1, gets half each.

Promise: Q1, C8 ("probabilities from 0 to 1"). No fault.

Steps: `ReqMeasureDirectly` in `XZ` with the probabilities 0 and 1. Control: 0.000001 and 0.999999.

Cause: `_bases` (client/qlink.py:278) looks only at the first probability of a set of two, and takes
0 for "not given".
"""

import asyncio
from collections import Counter

import entlink
import qlink_interface as qlink
from common import Net, judge, need, run
from entlink.client.qlink import QlinkAdapter


async def scenario(net, first):
    request = qlink.ReqMeasureDirectly(
        2,
        minimum_fidelity=0.9,
        number=1000,
        random_basis_local=qlink.RandomBasis.XZ,
        probability_distribution_parameter_local_1=first,
        probability_distribution_parameter_local_2=1 - first,
    )
    async with entlink.AsyncClient(net.alice) as alice:
        adapter = QlinkAdapter(alice, {1: "a", 2: "b"}, remote_app="bob")
        responses = [each async for some in adapter.create(request) for each in some]
    need(len(responses) == 1000, f"the request failed: {responses[-1]}")
    counts = Counter(each.measurement_basis.name for each in responses)
    return judge(counts["X"] < 5, dict(counts), "all in Z")


def main(control):
    net = Net()
    net.receive()
    return asyncio.run(scenario(net, 1e-6 if control else 0))


run(main, 80)
