# What admission costs, and what is left

**The problem.** Admission was the largest single step of an order, at about 900 µs. The aim was 250. **We got only 7% off the whole, and a fifth off the policy's usual case.**

## The ledger

A probe timed these steps in real nodes at 55c7cffb, in small runs on three cores. The figures are mean µs for each order, and include about 5 µs for each probe.

| Step | `tidewater` | `--load 10` | `swarm` |
|---|---|---|---|
| The node's line and its CPU clock | 70 | 110 | 110 |
| Troubles, IDs and the receiver | 86 | 102 | 105 |
| The ticket and the delays | 109 | 107 | 122 |
| Finding the order's plan, or making one | 143 | 168 | 66 |
| Shares | 82 | 68 | 60 |
| The forecast and the rules of sharing, with plans for other margins | 138 | 250 | 100 |
| Entering the queue | 49 | 45 | 38 |
| Waiting and refusing | 11 | 80 | 11 |
| The record, the grant and the reader | 228 | 226 | 239 |
| All that comes before the answer | 1,000 | 1,230 | 930 |
| Later: heralds, ends and measured orders' pace | 190 | 245 | 90 |

The usual order ran 215 Python calls and 6,600 bytecodes, so a cold bytecode costs 0.1 µs. No function took over 5% of it. A new plan takes 250 to 330 µs even for one pair, and nearly all of that is cold code.

## What changed

| Change | Why it changes no decision |
|---|---|
| A plain order skips every rule after its chance. | One test shows that none can bind: the link has time to spare, nobody waits, nothing is booked, and the flow hoards nothing. |
| A link with time to spare is surveyed only when its flows change. | Its load bounds what the flows ask for together. |
| What a lone order has left is worked out only when another is judged. | Nothing else reads it. |
| A kind of order keeps its plan, and an empty queue is not searched. | |

They were measured together, beside 55c7cffb on the same cores. The policy's median fell from 209 to 166 µs, and the whole step's from 611 to 572. A herald's part fell from 82 to 70 µs. At `--load 10` no gain showed above the noise.
Two runs of `side_by_side` on `tidewater --scale 0.08` gave 0.98 and 0.95 of the nodes' time for an order, which is about that tool's noise.
Of 300 seeded traces, 297 were the same to the nanosecond. The other three differed in the seventh digit of a chance. tests/policy/test_short_cuts.py compares both ways.

## What lost

| Design | What it showed |
|---|---|
| Four plans for each kind of order, as delays go back and forth. It is the commit "Keep a link's last few plans for each kind of order". | It made 0.25 plans an order where 0.32 were made, which saves 20 µs, and none fewer at `--load 10`. An old plan stated twice the risk of a fresh one. |
| Remembering an idle link's whole judgement | Not built. It would skip 900 bytecodes for under half of the orders, which is 35 µs, or 0.4% of the service. |
| Keeping the delays until a source says that they have changed | Not built. Round trips change with every order, and a link's orders are seconds apart. |

## What stands in the way

The steps outside the policy take 400 µs by themselves. They check the link, the ticket and the receiver, and make the record and the grant, so none can be skipped.
Even a policy that cost nothing would leave that. Half of the plans in a run of 25 s are a link's first for their terms, which a service that runs for hours makes only once.
