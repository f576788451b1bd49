"""Any order and repetition of batches gives the rows and sums of a plain reference."""

from collections import Counter, defaultdict
from random import Random

import pytest
from msgspec.structs import astuple

from entlink.model.orders import Cause, Reason
from entlink.records import rows
from entlink.wire import queries
from entlink.wire.recording import Batch, HoldTotal, RefusalTotal, Totals
from tests.support.recording import HOUR, HOUR_MS, MEASURED, START_MS, STORED, order, span

LINKS = "a:b", "a:c", "b:c"
HOURS = 50
END_S = (HOUR + HOURS + 1) * 3600


class Traffic:
    """Orders with all their copies, and beside them what each must be billed for."""

    def __init__(self, rng):
        self.batches, self.outcomes, self.open = [], {}, defaultdict(list)
        self.bills, self.refused = defaultdict(Counter), Counter()
        for number in range(0, 240, 2):
            self._add_order(rng, number)
        for run in range(12):
            self._add_totals(rng, run)

    def _add_order(self, rng, number):
        link = rng.choice(LINKS)
        flow = f"{rng.choice(link.split(':'))}/{rng.choice(('alice', 'carol'))}"
        at_ms = START_MS + rng.randrange(1, HOURS) * HOUR_MS + rng.choice((-20, 20, 900_000))
        terms, state = (
            rng.choice((STORED, MEASURED)),
            rng.choice(("fulfilled", "failed", "running")),
        )
        pairs = terms.pairs if state == "fulfilled" else rng.randrange(1, terms.pairs)
        how = {"at_ms": at_ms, "terms": terms, "flow": flow}
        last = order(number, state, pairs=pairs, **how)
        copies = [(order(number, "running", pairs=rng.randrange(pairs), **how), True)]
        copies.append((last, state == "running"))
        if state == "running" and rng.random() < 0.5:
            self.open[link].append(last)
        elif state == "running":  # Both disks have lost it.
            state = "unconfirmed"
        else:
            if rng.random() < 0.3:  # Its client came back with the verdict.
                copies.append((order(number, "unconfirmed", pairs=pairs, **how), False))
            if rng.random() < 0.3:  # Old disks have admitted the same request again.
                how["at_ms"] += rng.choice((40, rng.randrange(-99, 99) * HOUR_MS))  # Clocks jump.
                how |= {"name": last.ticket.name, "submitted": last.submitted}
                del how["flow"]
                again = order(number + 1, "unconfirmed", both_ends_restarted=True, **how)
                copies.append((again, False))
                self.outcomes[link, again.opened] = "unconfirmed", 0, False
        self.outcomes[link, last.opened] = state, pairs, True
        self.bills[link, last.hour, flow].update({state: 1, "pairs": pairs})
        for record, is_open in copies:
            for node in rng.sample(link.split(":"), rng.choice((1, 2))):
                sent = {"open" if is_open else "finished": [(link, record)]}
                self.batches.append((node, Batch(0, 1, b"", **sent)))

    def _add_totals(self, rng, run):
        link, hour, count = rng.choice(LINKS), HOUR + rng.randrange(HOURS), rng.randrange(1, 4)
        flow = f"{link[0]}/alice"
        for n in range(1, count + 1):
            hold = HoldTotal(link, hour, flow, 0, "bob", 0, n, n * 10**6)
            refusal = RefusalTotal(link, hour, flow, 0, Reason.OVERLOADED, Cause.QUEUE, n, [])
            self.batches.append((link[0], Batch(0, 1, b"", notes=[Totals(run, [hold], [refusal])])))
        self.bills[link, hour, flow]["qubit_s_held"] += count
        self.refused[link] += count

    def play(self, rng, hosts):
        """Each batch reaches some of the stores, and the first gets the last spans."""
        batches = self.batches + rng.sample(self.batches, len(self.batches) // 2)
        for node, batch in rng.sample(batches, len(batches)):
            host = rng.choice(hosts)
            host.receive(node, batch)
            if rng.random() < 0.1:
                host.recorder.commit(host.now_s)
            if rng.random() < 0.02:
                host.keep_house()
            if len(hosts) > 1 and rng.random() < 0.03:
                taker, giver = rng.sample(hosts, 2)
                taker.fill_from(giver, rng.randrange(1, 40), pages=rng.randrange(1, 3))
        for host in hosts:
            host.recorder.commit(host.now_s)
        for link in LINKS:
            last = span(START_MS, END_S * 1000, link=link, open=self.open[link])
            hosts[0].send(link=link, spans=[last])

    def check(self, host):
        found = host.every(queries.ListOrders(limit=7))
        assert len(found) == len(self.outcomes)
        assert {(r.link, r.opened): (r.outcome, r.pairs, r.billed) for r in found} == self.outcomes
        assert found == sorted(found, key=lambda row: (row.hour, row.link, row.opened))
        assert host.every(queries.ListOrders(limit=11, newest_first=True)) == found[::-1]
        followed = host.every(queries.FollowOrders(limit=13))
        assert sorted(map(astuple, followed)) == sorted(map(astuple, found))
        for hours in range(HOUR, HOUR + HOURS), range(HOUR + 5, HOUR + 49):
            for per, length in ("hour", 1), ("day", 24), ("month", 1000), ("total", 1000):
                self._check_usage(host, hours, per, length)
        levels = host.every(queries.GetLevels(by_link=True, limit=2), "levels")
        billed = Counter(link for (link, _), outcome in self.outcomes.items() if outcome[2])
        assert {each.link: each.asked for each in levels} == billed + self.refused

    def _check_usage(self, host, hours, per, length):
        expected = defaultdict(Counter)
        for (link, hour, flow), bill in self.bills.items():
            if hour in hours:
                expected[link, (hour - HOUR) // length, flow] += bill
        of = queries.Selection(hours.start, hours.stop)
        columns = "fulfilled", "failed", "unconfirmed", "running", "pairs", "qubit_s_held"
        found = [
            (r.link, f"{r.node}/{r.app}", +Counter({name: getattr(r, name) for name in columns}))
            for r in host.every(queries.GetUsage(of, per, limit=40))
        ]
        assert found == [(key[0], key[2], expected[key]) for key in sorted(expected)]


@pytest.mark.parametrize("seed", range(4))
def test_one_store_matches_the_reference(open_host, new_place, seed):
    rng, host = Random(seed), open_host(new_place(), now_s=END_S)
    traffic = Traffic(rng)
    traffic.play(rng, [host])
    traffic.check(host)
    host.now_s += 3600
    host.keep_house()
    traffic.check(host)
    changes = host.ask(queries.GetState()).changes
    for node, batch in traffic.batches:
        host.receive(node, batch)
    host.recorder.commit(host.now_s)
    assert host.ask(queries.GetState()).changes == changes


def play_twins(open_host, seed):
    rng, twins = Random(seed), [open_host(now_s=END_S), open_host(now_s=END_S)]
    traffic = Traffic(rng)
    traffic.play(rng, twins)
    turns = [twins[n % 2].fill_from(twins[1 - n % 2], rng.randrange(5, 99)) for n in range(8)]
    assert not any(turns[-2:])
    for host in twins:
        traffic.check(host)
    assert twins[0].rows() == twins[1].rows()
    assert twins[0].ask(queries.GetUsage()) == twins[1].ask(queries.GetUsage())


@pytest.mark.parametrize("seed", range(12))
def test_twins_that_each_got_a_part_end_up_with_all(open_host, seed):
    play_twins(open_host, seed)


@pytest.mark.parametrize(
    ("rule", "broken"),
    [
        ("joined", lambda old, new: new),
        ("joined", lambda old, new: old),
        ("is_superseded", lambda row, namesakes: False),
        ("in_phase", lambda row, phase: row),
    ],
)
def test_the_reference_catches_a_broken_rule(open_host, monkeypatch, rule, broken):
    monkeypatch.setattr(rows, rule, broken)
    with pytest.raises(AssertionError):
        play_twins(open_host, 0)
