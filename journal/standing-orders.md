# Standing orders

A sensing loop of single orders, on a link of 20 qubits whose pairs stay above 0.9 for 90 ms, took 50
lines of glue. It had a set that was still good 10 ms after delivery in 69% of its 100 ms periods, with
a gap of 6.6 s. The aim was 95% in ten lines, no gap over 0.5 s, and less CPU.
[client.md](../docs/client.md#standing-orders) has the result.

## The design

| Choice | Why |
|---|---|
| One order with many sets, and not an order a period that the node places itself | Admission, two syncs and a verdict are paid once. Positions, lost runs, settling and take-overs already exist for measured orders. |
| One grant covers 4 s of periods, and carries their times | The station opens and closes each turn by itself, so no message has to be on time for a period to be served. |
| Turns go before all other orders, the shortest period first | A turn starts with an empty memory at worst, whatever else the link does. So its share follows from its own terms, and others can cost it only by the qubits that they hold. |
| Gathering may start before the period | A set takes about half of a period, with a long tail. Admission takes the shortest head start that meets the confidence. |
| The stated share is lower than the predicted one | The difference pays for others' holds. Without it, no order that holds a qubit could be admitted. |
| The client's timer reports a missed period | A dead node cannot. |
| `fulfilled` means that the order ran to its end | The share holds only while the link runs, so an outcome that depended on it would fail an hour's order for one outage. |
| `accept` has `max_periods`, which is 0 on the wire | A client that was written earlier would take the first set for the whole order. |

## Cost

`python benchmarks/order_cost.py`, for each set of that loop, at both nodes and the station. The
standing order's admission is spread over 200 periods.

| | Bytecodes of the service | Node wake-ups | Syncs | Datagrams |
|---|---|---|---|---|
| Single orders | 29,200 | 15.2 | 2.0 | 30.3 |
| A standing order | 16,300 | 5.4 | 0.1 | 15.4 |

The new checks added 497 bytecodes to an ordinary set, in some 35 places, and took a refusal over its
budget. Making three records structs, which are built in C, gave back 389. A set is left 0.4% dearer,
a measured order 0.8%, and a refusal 0.4% cheaper.

Admitting a standing order takes about 5 ms of CPU. Refusing a hopeless one takes 20 to 60 ms, as each
counter-offer needs a share of its own. Two filters on the candidates gained nothing, and were removed:
stopping at the first head start that takes too much of the link, and skipping offers whose cold set is
often late. Working out a turn's holds once for all of its times gained a fifth to a half.

## What the others get

That loop takes most of its link. These are 120 s of `python -m benchmarks.policy.standing`.

| Beside it | Fulfilled |
|---|---|
| One order a second for 8 pairs together within 200 ms | 13 of 116 |
| The same within 300 ms | 78 of 131 |
| The same within 500 ms, held for 50 ms | 84 of 106 |
| A flood of single pairs | 77 a second |
| A flood of measured orders | 63 pairs a second |

So the reserve is there, but in gaps that are shorter than a large set needs. The audit therefore counts
only measured orders, and single stored pairs with short holds, as owed service beside a standing order.

In 186 random mixes (`--mixes 200`), 238 standing orders missed 502 periods against 4,697 stated, and 88
other orders failed against 973 stated. Both statements are cautious.

## Wrong guesses

- **A turn that is cut short can pay for two switches of the devices' rule.** A turn is cut short when it
  would otherwise take the reserve. After a restart that measured longer delays, this left an order with
  periods of 18 ms a turn of 3.4 ms, which was shorter than one switch. It missed 56 of 66 periods (seed
  7100553 of the draw `standing`). The allowance is now one switch, and at most a quarter of the turn.
- **A killed node stops the sets at once.** The station goes on giving pairs to the other end until the
  silence is noticed, which takes about a second. They are voided when the node returns.
