"""What the qlink adapter answers when its node is busy or late, or pairs are void."""

import asyncio
import dataclasses
import signal
import sys
from types import SimpleNamespace

import pytest
import qlink_interface as qlink
from msgspec.structs import replace

from entlink import InvalidRequest, Lost, NodeBusy, Refused, Z
from entlink.client.blocks import MeasuredBlock, StoredBlock
from entlink.client.order import Outcome
from entlink.client.qlink import QlinkAdapter, ResUnconfirmed
from entlink.client.qlink_margins import Margins
from entlink.model.orders import Cause, Quote, Reason
from entlink.model.time import MS, SECOND
from tests.client.test_qlink import COMMON, NODES, exchange, flatten, with_adapters
from tests.support.scripted_node import OWN, PREFIX, lost_run, seqs

FROM_STORED = qlink.ReqMeasureDirectly(**COMMON, random_basis_remote=qlink.RandomBasis.XZ)
STORED = StoredBlock(OWN, 0, PREFIX, [10], [0], 0, False, True, [0.95], [0], 400.0)


class StandIn:
    """It plays a client and its one order, which is fulfilled. Each block comes with its voids."""

    credential, name, peer = SimpleNamespace(node="a", app="alice"), OWN, "b"

    def __init__(self, *deliveries, refusals=0, takes_ms=0):
        self.deliveries, self.refusals, self.takes_ms = deliveries, refusals, takes_ms
        self.now, self.void, self._never_detached = 0, (), set()

    async def create(self, peer, receiver, terms, **_):
        self.terms = terms
        return self

    async def open_orders(self, peer):
        return []

    async def measure(self, block, bases):
        self.now += self.takes_ms * MS
        self.refusals -= 1
        if self.refusals >= 0:
            raise NodeBusy("this application has too many actions waiting")
        return [1] * len(block)

    async def __aiter__(self):
        for block, void in self.deliveries:
            self.void = void
            yield block

    def take_void(self, forget=False):
        taken, self.void = self.void, ()
        return taken

    async def outcome(self):
        return Outcome("fulfilled", None, self.now)

    async def await_voids(self, order):
        return range(0)

    def acknowledge(self):
        pass

    _abandon = acknowledge

    def responses(self, request, monkeypatch):
        monkeypatch.setattr("entlink.client.qlink.now_ns", lambda: self.now, raising=False)
        return asyncio.run(flatten(QlinkAdapter(self, NODES).create(request)))


class PoorLink(StandIn):
    """It takes 10 ms to refuse an order whose pairs must last over `life_ms`."""

    def __init__(self, life_ms, reason=Reason.HOPELESS):
        super().__init__((replace(STORED, decay_ms=1e6), ()))
        self.life_ms, self.reason, self.placed = life_ms, reason, {}

    async def create(self, peer, receiver, terms, *, id, **_):
        self.placed[id] = terms.use_within_ms, terms.deadline_ms
        if (terms.use_within_ms or 0) > self.life_ms:
            self.now += 10 * MS
            if isinstance(self.reason, Cause):
                raise Refused(id, Quote(0.0, Reason.OVERLOADED, cause=self.reason))
            raise Refused(id, Quote(0.0, self.reason))
        return await super().create(peer, receiver, terms)


def measured(position, count):
    zeros = [0] * count
    head = OWN, position, PREFIX, seqs(position, count), zeros, 0, False, True
    return MeasuredBlock(*head, (Z,), zeros, zeros, 0.97)


def test_a_busy_node_is_asked_again_and_the_wait_counts_against_the_goodness(monkeypatch):
    client = StandIn((STORED, ()), refusals=3, takes_ms=5)
    (response,) = client.responses(FROM_STORED, monkeypatch)
    assert response.measurement_outcome == 1
    assert response.goodness == next(iter(STORED)).fidelity_at(20 * MS) < 0.92
    assert client.terms.use_within_ms


@pytest.mark.parametrize(
    ("life_ms", "reason", "max_ms", "placed", "code"),
    [
        (1, Reason.HOPELESS, 100, [(5, 100), (2, 90), (1, 80)], None),
        (-1, Reason.FIDELITY_UNREACHABLE, 50, [(5, 50), (2, 40), (1, 30)], "UNSUPP"),
        (1, Reason.HOPELESS, 20, [(5, 20), (2, 10)], "NOTIME"),
        (2, Cause.DELAY, 100, [(5, 100), (2, 90)], None),
        (1, Cause.QUEUE, 100, [(5, 100)], "NOTIME"),
        (1, Reason.NOT_ACCEPTING, 100, [(5, 100)], "REJECTED"),
    ],
)
def test_poor_memories_are_asked_for_less_within_the_same_deadline(
    monkeypatch, life_ms, reason, max_ms, placed, code
):
    client = PoorLink(life_ms, reason)
    request = dataclasses.replace(FROM_STORED, max_time=max_ms, time_unit=1)
    (response,) = client.responses(request, monkeypatch)
    assert [*client.placed.values()] == placed
    assert getattr(response, "error_code", None) is (code and qlink.ErrorCode[code])


@pytest.mark.parametrize("refusals", [0, 1000])
def test_a_pair_that_is_not_measured_in_time_fails_its_request(monkeypatch, refusals):
    client = StandIn((STORED, ()), refusals=refusals, takes_ms=70)
    expiry, failure = client.responses(FROM_STORED, monkeypatch)
    assert expiry.error_code is failure.error_code is qlink.ErrorCode.EXPIRE
    assert expiry.use_sequence_number_range and not failure.use_sequence_number_range


@pytest.mark.parametrize("void", [lost_run(1, 2), Lost(1, 2, "", "")], ids=["named", "unnamed"])
@pytest.mark.parametrize("comes_with", range(3))
def test_a_fulfilled_request_expires_its_void_pairs_and_ends_with_a_pair(
    monkeypatch, void, comes_with
):
    client = StandIn(*((measured(2 * n, 2), (void,) * (n == comes_with)) for n in range(3)))
    responses = client.responses(qlink.ReqMeasureDirectly(**COMMON, number=4), monkeypatch)
    given, expired = [], []
    for each in responses:
        if isinstance(each, qlink.ResError):
            expired += range(each.sequence_number_low, each.sequence_number_high)
            assert set(expired) <= set(given)
        else:
            given.append(each.sequence_number)
    assert expired == given[1:3] and isinstance(responses[-1], qlink.ResMeasureDirectly)


def test_a_late_void_of_pairs_that_this_end_has_lost_too_ends_no_request(monkeypatch):
    lost = [replace(measured(n, 2), lost=True) for n in (2, 4)]
    client = StandIn(*((block, ()) for block in (measured(0, 2), *lost, measured(6, 2))))
    late = iter([()] * 4 + [(lost_run(2, 4),)])
    client.take_void = lambda forget=False: next(late)
    responses = client.responses(qlink.ReqMeasureDirectly(**COMMON, number=4), monkeypatch)
    assert [isinstance(each, qlink.ResError) for each in responses] == [0, 0, 1, 1, 0, 0]


REQUESTER = """
import asyncio, sys, entlink, qlink_interface as qlink
from entlink.client.qlink import QlinkAdapter

async def main():
    async with entlink.AsyncClient(sys.argv[1]) as client:
        request = qlink.ReqMeasureDirectly(2, 0.9, purpose_id=7, number=500_000)
        async for responses in QlinkAdapter(client, {1: "a", 2: "b"}).create(request):
            print(responses[-1], flush=True)

asyncio.run(main())
"""


@pytest.mark.parametrize("is_killed", [False, True])
def test_a_new_adapter_cancels_the_request_of_a_dead_one_only(cluster, is_killed):
    async def scenario(creator, receiver):
        theirs = asyncio.ensure_future(flatten(receiver.receive()))
        words = sys.executable, "-c", REQUESTER, cluster.credential("a", "alice")
        earlier = await asyncio.create_subprocess_exec(*words, stdout=asyncio.subprocess.PIPE)
        try:
            assert b"ResMeasureDirectly" in await earlier.stdout.readline()
            earlier.send_signal(signal.SIGKILL if is_killed else signal.SIGSTOP)
            if is_killed:
                await earlier.communicate()
            for _ in range(2):  # The node may not have noticed the death at the first.
                await exchange(creator, receiver, qlink.ReqCreateAndKeep(**COMMON, max_time=20))
                await asyncio.wait(creator._leftovers._sweeps.values())
            if is_killed:
                errors = [
                    r for r in await asyncio.wait_for(theirs, 30) if isinstance(r, qlink.ResError)
                ]
                assert any(not each.use_sequence_number_range for each in errors)
            else:
                await exchange(creator, receiver, qlink.ReqCreateAndKeep(**COMMON, max_time=20))
                assert creator._leftovers._sweeps["b"].result() and not theirs.done()
        finally:
            theirs.cancel()
            if not is_killed:
                earlier.kill()
                await earlier.communicate()

    with_adapters(cluster, scenario)


def test_many_pairs_are_refused_if_they_would_not_outlast_as_many_measurements(monkeypatch):
    client = PoorLink(2)
    (error,) = client.responses(dataclasses.replace(FROM_STORED, number=100), monkeypatch)
    assert error.error_code is qlink.ErrorCode.NOTIME and len(client.placed) == 1


def test_the_adapter_asks_for_no_less_than_its_measurements_have_lately_taken():
    margins = Margins()
    for _ in range(2000):
        margins.measured(MS // 2, 0)
    assert margins.shorter_ms(100, 0) == [2] and margins.shorter_ms(20, 0) == [2, 1]
    for _ in range(100):
        margins.measured(3 * MS, 0)
    assert margins.shorter_ms(1, 0) == [] and margins.shorter_ms(1, 1000 * SECOND) == [2, 1]


def test_a_stall_keeps_requests_out_for_seconds_at_most():
    margins = Margins()
    for _ in range(50):
        margins.measured(50 * MS, 0)
    assert margins.shorter_ms(1, SECOND) == [] and margins.shorter_ms(8, 4 * SECOND) == [2]


def test_slow_measurements_on_one_link_keep_nothing_off_another(monkeypatch):
    client = PoorLink(2)
    monkeypatch.setattr("entlink.client.qlink.now_ns", lambda: client.now)
    adapter = QlinkAdapter(client, NODES | {3: "c"})
    client.peer, client.takes_ms = "c", 3
    for _ in range(20):
        asyncio.run(flatten(adapter.create(dataclasses.replace(FROM_STORED, remote_node_id=3))))
    client.peer, client.takes_ms = "b", 0
    assert asyncio.run(flatten(adapter.create(FROM_STORED)))[-1].measurement_outcome == 1


class SilentNode(StandIn):
    async def measure(self, block, bases):
        try:
            await asyncio.sleep(20)
        except asyncio.CancelledError:
            self.now += self.takes_ms * MS
            raise
        raise AssertionError("the adapter is still waiting")


@pytest.mark.parametrize(
    ("decay_ms", "max_ms", "code"), [(1e9, 30, "TIMEOUT"), (400, 60_000, "EXPIRE")]
)
def test_a_silent_node_is_awaited_only_while_its_answer_can_count(
    monkeypatch, decay_ms, max_ms, code
):
    client = SilentNode((replace(STORED, decay_ms=decay_ms), ()), takes_ms=30)
    request = dataclasses.replace(FROM_STORED, max_time=max_ms, time_unit=1)
    _, failure = client.responses(request, monkeypatch)
    assert failure.error_code is qlink.ErrorCode[code]


@pytest.mark.parametrize("state", ["unconfirmed", "unknown"])
def test_an_outcome_that_is_not_known_is_called_neither_failure_nor_success(monkeypatch, state):
    client = StandIn((measured(0, 2), ()))
    client.outcome = lambda: asyncio.sleep(0, Outcome(state, None, 0))
    *pairs, last = client.responses(qlink.ReqMeasureDirectly(**COMMON, number=2), monkeypatch)
    assert [type(each) for each in pairs] == [qlink.ResMeasureDirectly] * 2
    assert last == ResUnconfirmed(pairs[0].create_id, 1)


def test_puts_at_once_that_are_refused_leave_the_others_standing():
    class Receiver(StandIn):
        async def accept(self, *senders, **_):
            await asyncio.sleep(0)
            if len(senders) > 256:
                raise InvalidRequest("too many senders")
            self.senders = senders

    async def play():
        puts = (adapter.put(qlink.ReqReceive(2, purpose)) for purpose in range(260))
        errors = await asyncio.gather(*puts, return_exceptions=True)
        assert [type(error) for error in errors if error] == [InvalidRequest] * 4
        await adapter.put(qlink.ReqStopReceive(2, 0))

    adapter = QlinkAdapter(client := Receiver(), NODES)
    asyncio.run(play())
    assert {*client.senders} == {f"b/alice/qlink:{purpose}:" for purpose in range(1, 256)}
