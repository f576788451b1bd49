"""Each field of qlink-interface's requests has its effect, or is refused by name."""

import dataclasses
import math

import pytest
import qlink_interface as qlink

from entlink import InvalidRequest
from tests.client.test_qlink import COMMON, ODD_PARITY, exchange, flatten, with_adapters

KEEP, MEASURE, PREPARE = qlink.ReqCreateAndKeep, qlink.ReqMeasureDirectly, qlink.ReqRemoteStatePrep
CHANCE = "probability_distribution_parameter"
ENDS = "local", "remote"
ERRORS = [
    ({"minimum_fidelity": 0.9999}, "UNSUPP"),
    ({"time_unit": 1, "max_time": 2}, "NOTIME"),
    ({"purpose_id": 8}, "REJECTED"),
    ({"number": 30, "atomic": True}, "NORES"),
]
REFUSALS = [
    ({"remote_node_id": 9}, "number 9"),
    ({"priority": 1}, "priority"),
    ({"number": 2, "consecutive": True}, "consecutive"),
    *(({f"{CHANCE}_{end}_{n}": 0.5}, CHANCE) for end in ENDS for n in (1, 2)),
]
ANGLES = [
    name
    for end in ENDS
    for name in (
        f"x_rotation_angle_{end}_1",
        f"y_rotation_angle_{end}",
        f"x_rotation_angle_{end}_2",
    )
]
BASES = [
    ({f"random_basis_{end}": qlink.RandomBasis.XYZ, f"{CHANCE}_{end}_{n}": 1}, (side, basis))
    for side, end in enumerate(ENDS)
    for n, basis in ((1, "X"), (2, "Y"))
]


def fields_of(kind):
    return {field.name for field in dataclasses.fields(kind)}


def requests(fields):
    kinds = (kind for kind in (KEEP, MEASURE, PREPARE) if fields.keys() <= fields_of(kind))
    return [kind(**COMMON | fields) for kind in kinds]


def test_the_tables_lack_no_request_and_no_field():
    kinds = {kind for name, kind in vars(qlink).items() if name.startswith("Req")}
    others = qlink.ReqCreateBase, qlink.ReqReceive, qlink.ReqStopReceive
    assert kinds == {KEEP, MEASURE, PREPARE, *others}
    covered = {*ANGLES}.union(*(fields for fields, _ in ERRORS + REFUSALS + BASES))
    assert covered == set().union(*map(fields_of, kinds))


def test_each_field_counts(cluster):
    async def scenario(creator, receiver):
        for fields, code in ERRORS:
            for request in requests(fields):
                (error,) = await flatten(creator.create(request))
                assert error.error_code.name == code, request
        for fields, name in REFUSALS:
            for request in requests(fields):
                with pytest.raises(InvalidRequest, match=name):
                    await anext(creator.create(request))
        for angle in ANGLES:
            for request in requests({angle: math.pi, "number": 12}):
                fits = []
                for ours, theirs in zip(*await exchange(creator, receiver, request), strict=True):
                    if isinstance(request, PREPARE):
                        half = receiver.claim(theirs.logical_qubit_id)
                        (theirs.measurement_outcome,) = await receiver._client.measure(half)
                    parity = ours.measurement_outcome ^ theirs.measurement_outcome
                    fits.append(parity != (ours.bell_state.name in ODD_PARITY["Z"]))
                assert sum(fits) > 6, request
        for fields, (side, basis) in BASES:
            for request in requests(fields | {"number": 4}):
                responses = (await exchange(creator, receiver, request))[side]
                assert [each.measurement_basis.name for each in responses] == [basis] * 4
        await receiver.put(qlink.ReqStopReceive(remote_node_id=1, purpose_id=7))
        with pytest.raises(InvalidRequest, match="ReqReceive"):
            await anext(receiver.receive())

    async def with_long_holds(*adapters):
        for adapter in adapters:
            adapter._hold_ms = 5000
        await scenario(*adapters)

    with_adapters(cluster, with_long_holds)
