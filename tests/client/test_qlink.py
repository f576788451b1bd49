"""The adapter, with qlink-interface's own types, against real nodes."""

import asyncio
import math

import pytest
import qlink_interface as qlink

from entlink import AsyncClient, Basis, X, Z
from entlink.client.qlink import QlinkAdapter
from tests.support.cluster import FAST, PATIENCE_S

NODES = {1: "a", 2: "b"}
COMMON = {"remote_node_id": 2, "purpose_id": 7, "minimum_fidelity": 0.9, "time_unit": 2}
ODD_PARITY = {  # the states whose outcomes differ when both ends measure along this axis
    "Z": {"PSI_PLUS", "PSI_MINUS"},
    "X": {"PHI_MINUS", "PSI_MINUS"},
    "Y": {"PHI_PLUS", "PSI_MINUS"},
}


async def flatten(responses):
    return [response async for batch in responses for response in batch]


def with_adapters(cluster, scenario, receiver_basis=qlink.RandomBasis.NONE):
    async def main():
        async with (
            AsyncClient(cluster.credential("a", "alice")) as here,
            AsyncClient(cluster.credential("b", "alice")) as there,
        ):
            ends = [QlinkAdapter(c, NODES, receiver_basis=receiver_basis) for c in (here, there)]
            await ends[1].put(qlink.ReqReceive(remote_node_id=1, purpose_id=7))
            return await scenario(*ends)

    return asyncio.run(main())


async def exchange(creator, receiver, request):
    theirs = asyncio.ensure_future(flatten(receiver.receive()))
    ours = await flatten(creator.create(request))
    await asyncio.wait([theirs], timeout=PATIENCE_S)
    assert theirs.done(), f"the receiver still waits, and the creator got {ours[-1]}"
    return ours, theirs.result()


def test_create_and_keep_and_its_errors(cluster):
    async def scenario(creator, receiver):
        request = qlink.ReqCreateAndKeep(**COMMON, max_time=20, number=8, atomic=True)
        ours, theirs = await exchange(creator, receiver, request)
        assert [type(response) for response in ours + theirs] == [qlink.ResCreateAndKeep] * 16
        for a, b in zip(ours, theirs, strict=True):
            pair = creator.claim(a.logical_qubit_id)
            assert pair.id == receiver.claim(b.logical_qubit_id).id
            assert a.bell_state is b.bell_state is qlink.BellState[pair.bell.name]
            assert (a.create_id, a.sequence_number, 7) == (
                b.create_id,
                b.sequence_number,
                b.purpose_id,
            )
            assert qlink.get_creator_node_id(1, a) == qlink.get_creator_node_id(2, b) == 1
            assert min(a.goodness, b.goodness) >= 0.9

        await receiver.put(qlink.ReqStopReceive(remote_node_id=1, purpose_id=7))
        too_long = COMMON | {"purpose_id": 10**15}  # for an ID that also names remote bases
        for bad, code in [
            (request, "REJECTED"),
            (qlink.ReqCreateBase(**COMMON), "UNSUPP"),
            (qlink.ReqMeasureDirectly(**too_long, y_rotation_angle_remote=1), "UNSUPP"),
        ]:
            (error,) = await flatten(creator.create(bad))
            assert error.error_code is qlink.ErrorCode[code]

    with_adapters(cluster, scenario)


@pytest.mark.parametrize(
    ("local", "true_axis"),
    [
        ({"random_basis_local": qlink.RandomBasis.XYZ}, None),
        ({"y_rotation_angle_local": -math.pi / 2}, "X"),
        ({"x_rotation_angle_local_1": math.pi / 2, "y_rotation_angle_local": 0}, "Y"),
    ],
)
def test_measured_outcomes_fit_the_named_bell_states(cluster, local, true_axis):
    remote = qlink.RandomBasis.XYZ
    request = qlink.ReqMeasureDirectly(**COMMON, **local, number=600, random_basis_remote=remote)
    ours, theirs = with_adapters(cluster, lambda a, b: exchange(a, b, request), remote)
    fits = [
        a.measurement_outcome ^ b.measurement_outcome == (a.bell_state.name in ODD_PARITY[axis])
        for a, b in zip(ours, theirs, strict=True)
        if (axis := true_axis or a.measurement_basis.name) == b.measurement_basis.name
    ]
    assert len(fits) > 120
    assert sum(fits) / len(fits) > 0.92


def share_that_fits(axis, answers, bits):
    odd = [answer.bell_state.name in ODD_PARITY[axis] for answer in answers]
    fits = [a.measurement_outcome ^ bit == o for a, bit, o in zip(answers, bits, odd, strict=True)]
    return sum(fits) / len(fits)


@pytest.mark.parametrize(
    ("axis", "angle", "turn"), [("X", "y_rotation_angle_{}", -1), ("Y", "x_rotation_angle_{}_2", 1)]
)
def test_a_request_can_name_the_remote_basis(cluster, axis, angle, turn):
    angles = {angle.format(end): turn * math.pi / 2 for end in ("local", "remote")}
    request = qlink.ReqMeasureDirectly(**COMMON, **angles, number=100)
    ours, theirs = with_adapters(cluster, lambda a, b: exchange(a, b, request))
    assert [type(response) for response in ours + theirs] == [qlink.ResMeasureDirectly] * 200
    assert share_that_fits(axis, ours, [b.measurement_outcome for b in theirs]) > 0.8


def test_remote_bases_follow_their_probabilities(cluster):
    remote = {"random_basis_remote": qlink.RandomBasis.XYZ}
    remote |= {f"probability_distribution_parameter_remote_{n}": p for n, p in [(1, 0.6), (2, 0.4)]}
    request = qlink.ReqMeasureDirectly(**COMMON, **remote, number=60)
    _, theirs = with_adapters(cluster, lambda a, b: exchange(a, b, request))
    assert {response.measurement_basis.name for response in theirs} == {"X", "Y"}


def test_remote_state_preparation_leaves_the_measured_state_at_the_receiver(cluster):
    async def scenario(creator, receiver):
        async def measure_along_x():
            bits = []
            async for responses in receiver.receive():
                pairs = [receiver.claim(response.logical_qubit_id) for response in responses]
                bits += await receiver._client.measure(pairs, X)
            return bits

        request = qlink.ReqRemoteStatePrep(
            **COMMON, number=100, y_rotation_angle_local=-math.pi / 2
        )
        return await asyncio.gather(flatten(creator.create(request)), measure_along_x())

    ours, bits = with_adapters(cluster, scenario)
    assert [type(response) for response in ours] == [qlink.ResRemoteStatePrep] * 100
    assert share_that_fits("X", ours, bits) > 0.8


def test_no_request_or_pair_shares_its_number_with_another_even_after_a_restart(cluster):
    async def scenario(creator, receiver):
        requests = qlink.ReqCreateAndKeep, qlink.ReqMeasureDirectly, qlink.ReqMeasureDirectly
        return [await exchange(creator, receiver, r(**COMMON, number=3)) for r in requests]

    exchanges = with_adapters(cluster, scenario)
    cluster.kill_and_restart("a")
    exchanges += with_adapters(cluster, scenario)
    ours, theirs = (
        [(r.create_id, r.sequence_number) for ends in exchanges for r in ends[end]]
        for end in (0, 1)
    )
    assert ours == theirs
    assert len({create_id for create_id, _ in ours}) == 6
    assert len({number for _, number in ours}) == 18


def test_a_measured_pairs_goodness_is_an_estimate_and_not_the_minimum(cluster):
    request = qlink.ReqMeasureDirectly(remote_node_id=2, purpose_id=7, number=3)
    ours, theirs = with_adapters(cluster, lambda *ends: exchange(*ends, request))
    assert [response.goodness for response in ours + theirs] == [FAST.fidelity] * 6


def test_any_max_time_has_a_response(cluster):
    async def scenario(creator, receiver):
        short = qlink.ReqCreateAndKeep(**COMMON | {"time_unit": 0}, max_time=900)
        (error,) = await flatten(creator.create(short))
        assert error.error_code is qlink.ErrorCode.NOTIME
        return await exchange(creator, receiver, qlink.ReqMeasureDirectly(**COMMON, max_time=10**6))

    ours, theirs = with_adapters(cluster, scenario)
    assert [type(response) for response in ours + theirs] == [qlink.ResMeasureDirectly] * 2


def test_an_error_names_the_request_s_creator_at_both_ends(cluster):
    async def scenario(creator, receiver):
        ours = creator.create(qlink.ReqMeasureDirectly(**COMMON, number=500_000))
        first, *_ = await anext(ours)
        await creator._client.cancel(f"qlink:7:{first.create_id}")
        return await asyncio.gather(flatten(ours), flatten(receiver.receive()))

    for responses in with_adapters(cluster, scenario):
        assert {r.origin_node_id for r in responses if isinstance(r, qlink.ResError)} == {1}


def test_a_request_that_is_no_longer_welcome_leaves_no_pairs_on_the_node(cluster):
    async def scenario(creator, receiver):
        ours = creator.create(qlink.ReqMeasureDirectly(**COMMON, number=500_000))
        await anext(ours)
        await receiver.put(qlink.ReqReceive(remote_node_id=1, purpose_id=8))
        await receiver.put(qlink.ReqStopReceive(remote_node_id=1, purpose_id=7))
        waiting = asyncio.create_task(flatten(receiver.receive()))
        async with asyncio.timeout(PATIENCE_S):
            responses = await flatten(ours)
            while await receiver._client.open_orders():
                await asyncio.sleep(0.05)
        waiting.cancel()
        return {r.error_code.name for r in responses if isinstance(r, qlink.ResError)}

    assert with_adapters(cluster, scenario) == {"EXPIRE", "OTHER"}


def inherited(cluster, first_bases):
    """The responses at both ends, if a client in those bases leaves its order to an adapter."""

    async def main():
        async with (
            AsyncClient(cluster.credential("a", "alice")) as here,
            AsyncClient(cluster.credential("b", "alice")) as first,
            AsyncClient(cluster.credential("b", "alice")) as second,
        ):
            await first.accept("a/alice", bases=first_bases)
            request = qlink.ReqMeasureDirectly(**COMMON, number=600)
            ours = asyncio.create_task(flatten(QlinkAdapter(here, NODES).create(request)))
            await anext(await first.receive())
            await first.close(detach=True)
            receiver = QlinkAdapter(second, NODES, receiver_basis=qlink.RandomBasis.CHSH)
            await receiver.put(qlink.ReqReceive(remote_node_id=1, purpose_id=7))
            return await asyncio.gather(ours, flatten(receiver.receive()))

    return asyncio.run(main())


def test_an_inherited_order_s_bases_are_named_as_they_were_measured(cluster):
    ours, theirs = inherited(cluster, (Basis(math.pi / 2, weight=3), Z))
    assert {response.measurement_basis.name for response in theirs} == {"X", "Z"}
    fits = [
        a.measurement_outcome ^ b.measurement_outcome == (a.bell_state.name in ODD_PARITY["Z"])
        for a, b in zip(ours, theirs, strict=True)
        if b.measurement_basis.name == "Z"
    ]
    assert sum(fits) / len(fits) > 0.85


def test_pairs_in_a_basis_that_has_no_name_are_expired_at_both_ends(cluster):
    ours, theirs = inherited(cluster, (Z, Basis(0.3)))
    assert {response.error_code.name for response in theirs} == {"EXPIRE", "OTHER"}
    errors = [response for response in ours if isinstance(response, qlink.ResError)]
    expired = [range(error.sequence_number_low, error.sequence_number_high) for error in errors]
    for pair in (response for response in ours if response not in errors):
        assert any(pair.sequence_number in span for span in expired)
