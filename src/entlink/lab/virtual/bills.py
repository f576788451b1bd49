"""Reads a virtual cluster's record stores, as `entlink usage` and `entlink orders` would."""

from collections import defaultdict
from typing import NamedTuple

from entlink.lab.usage_check import Account
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.recorder import COMMIT_NS
from entlink.link.usage.amounts import plus
from entlink.model.limits import ANSWER_PATIENCE_NS
from entlink.model.time import SECOND
from entlink.records.coverage import Proof
from entlink.wire.queries import (
    MAX_PAGE,
    Coverage,
    GetUsage,
    ListOrders,
    OrderRow,
    OrdersAnswer,
    Per,
    UsageAnswer,
    UsageRow,
)
from entlink.wire.usage import NOTHING, Amount, Figures


class Bill(NamedTuple):
    links: dict[str, Coverage]
    rows: list[UsageRow]
    orders: list[OrderRow]

    @property
    def accounts(self) -> dict[Account, Figures]:
        totals: defaultdict[Account, Amount] = defaultdict(lambda: NOTHING)
        for row in self.rows:
            account = row.link, f"{row.node}/{row.app}", row.receiver
            totals[account] = plus(totals[account], figures_of(row))
        return {account: Figures(*total) for account, total in totals.items()}


def figures_of(row: UsageRow) -> Figures:
    counts = Figures(*(getattr(row, name) for name in Figures._fields[:-3]))
    booked_us, held_us = round(row.qubit_s_booked * 1e6), round(row.qubit_s_held * 1e6)
    return counts._replace(booked_us=booked_us, held_us=held_us, qubits_untimed=row.qubits_untimed)


def proof_of(cluster: Cluster, store: int = 0) -> Proof:
    """The recorder asks the nodes for all that they have, which takes a few seconds."""
    recorder = cluster.recorders[store]
    refs: list[int] = []
    recorder.post(lambda: refs.append(recorder.hurry()))
    cluster.run((ANSWER_PATIENCE_NS + COMMIT_NS) / SECOND + 0.1)
    return recorder.core.proof(refs[0]) if refs else {}


def bill(cluster: Cluster, store: int = 0, per: Per = "hour") -> Bill:
    recorder = cluster.recorders[store]
    usage = recorder.ask(GetUsage(per=per), proof_of(cluster, store))
    orders = recorder.ask(ListOrders(limit=MAX_PAGE))
    assert isinstance(usage, UsageAnswer) and isinstance(orders, OrdersAnswer), (usage, orders)
    assert usage.next is None and orders.next is None
    return Bill({each.link: each for each in usage.links}, usage.rows, orders.rows)
