# Why `fleeting`, `bright` and check 5.5 fell short

**`fleeting` had a regression, which is mended. `bright` had none. Check 5.5 holds with room to spare, but still breaks with heirs.**
Real runs had eight cores of a shared virtual machine. Withheld time is in CPU seconds, of about 120 in a run.

## `fleeting`: the network's start passed for a spell of stalls

It fulfilled 83, 87 and 91% on 32 quiet cores. On three seeds here it first matched 0.5.0, so the loss came and went.

**A wrong guess** was that the [allowance for stalls](withheld-time.md) is too large. In virtual time, with stalls of 5 ms on each node's and application's CPU, it is about right. These are two seeds.

| Part of the time in stalls | Fulfilled, with and without the allowance | Failed and stated, with it | Without it |
|---|---|---|---|
| 0 | 90.3%, 90.3% | 84 and 127 | 84 and 127 |
| 0.2% | 89.7%, 89.7% | 128 and 130 | 128 and 130 |
| 0.5% | 88.7%, 88.9% | 160 and 153 | 162 and 132 |
| 2% | 72.0%, 84.7% | 257 and 217 | 324 and 161 |

At 2% about one admitted order in twenty fails, so a confidence of 0.95 demands those refusals.

**The cause** showed in a log of late timers on real processes. In each of six runs, 11 or 12 timers ran 4 to 32 ms late within 55 ms, while the nodes started. The meter forgives three stalls, and those used that up.
In one run a single hiccup of 5 ms followed. The meter then stated that 2.7% of hand-overs stall, and kept that figure for 7 s in which nothing was withheld. It revised its figure only at the next stall.
That run fulfilled 86.4%, and stated 118 failures where 47 came.

**The fix** has two parts, which were measured only together. A node's timers count from its first order on, and the time since the last stall counts as time without one.

| Seed | 0.5.0 | Before | After |
|---|---|---|---|
| 7411 | 90.1% (0.0) | 89.0% (0.1) | 90.7% (0.0) |
| 7412 | 89.3% (0.0) | **85.8%** (0.6) | 90.0% (0.0) |
| 7413 | 86.8% (4.7) | 90.4% (0.4) | 90.8% (0.0) |
| 7414 | 80.1% (13.5) | 85.2% (8.3) | 86.0% (7.7) |
| 7415 | 82.8% (5.6) | 85.9% (3.4) | 77.3% (8.2) |

The withheld time is in brackets. The three quiet runs kept 98.5 to 98.7%, and the other two 98.2 and 96.9%. The bold run has the fault's mark, with 115 failures stated.
The runs are few, and the host disturbed them unequally. With much time withheld, every version misses the floor. We did not measure the timing of idle links by itself.

## `bright`: two seeds overload a link for seconds

Virtual time gives about the same shortfalls as real processes, and so does 0.5.0. Six of the eight seeds from 7411 meet the floor in both versions.

| Seed | Refused now | Refused by 0.5.0 |
|---|---|---|
| 7412 | 2 of 111 `stream` | 2 `stream` and 1 `sense` |
| 7413 | 2 of 89 `stream`, 206 of 9,657 `sense`, 61 of 1,488 `block` | 3, 184 and 47 |

A run has only about 100 `stream` orders, so two refusals miss the floor. On 7413, one link is asked for nine of them and a `rekey` within 1.7 s. With its short orders, that is about all that it can make until their deadlines.
It admits them all, as each leaves the reserve. The short orders need more than the reserve, use it up, and are then mostly refused for 3.7 s.

We tried having a long order's chance leave all that short orders ask, up to half of the link. That is the commit "Try keeping for short orders all that they ask, in long orders' chances".
On 7413 it refused 137 `sense`, 54 `block`, one `stream` and one `rekey`, and it changed no other seed by over two orders. It reached no floor, so we took it out. The case is a known issue.

Eight cores are too few for the real run. Both versions refuse 2 to 4% in its first 0.6 s on a quiet host, mostly for `cpu`.

## Check 5.5

**It was not on its edge.** "48 of 321 failed, 48.1 allowed for" compares the count with the mean at a risk of 15%. The check breaks at p < 1e-6, which takes 82 of 321, or 35 of 99. A real run here lost 20 of 181.

We played the check's load on its first link in virtual time, for 16 seeds of 60 s, and sorted the losses by what the link was doing. Without heirs, 227 of 1,935 modest orders were lost.

| Loss | Orders |
|---|---|
| It waited behind others until its chance was just too low. | 44 |
| A queued order could not afford to be passed. | 44 |
| Other applications held qubits. | 36 |
| One of the flood's sets was still in front, after the longest wait. | 33 |
| It was admitted and failed. | 30 |
| Its own application's order was in front. | 21 |
| Other | 19 |

We found no fault in those. With heirs, three quarters of the losses are beside their standing orders, and there we found one.
A set that goes before the turns is never interrupted. Yet each order behind it was taken to wait while it tried gap after gap, so few could afford to be passed.

| Change | Modest orders fulfilled, with heirs | Refused as they could not pass |
|---|---|---|
| None | 73.0% | 166 |
| That set wastes nothing. **Kept.** | 76.0% | 131 |
| Also leave such sets out once they are queued | 73.8% | 128 |
| Also count only the waste of the orders in front | 73.9% | 134 |

Luck moves those shares by about 1.5 points, so the last two were not kept, nor committed. Beside two standing orders and patient measured ones alone, the first change raises 86.5% to 93.4%.

**With heirs the check still breaks:** a real run lost 70 of 200. The heirs' standing orders are within their share, and were promised 95% of 5 or 30 periods. A set that goes first can cost a whole period, which they seldom have to spare.
A set between the turns loses its halves to each turn, as the two orders need different cut-offs. A standing order that used the set's cut-off would only take its one or two pairs. We did not build that.

## A key order beside a flood of patient orders

A key order got only 13% of a flooded link. That was the largest booking that got in: one of 20% was refused for `queue`, with the flood's deadlines at 4.9 s as at 5.5 s.
A large booking may start its pace after the queue, if that ends within 5 s. But it is owed a single pair every 3 s meanwhile, and the flood's orders had no risk left to pay for that.

| Option | What happened |
|---|---|
| The late booking may use three quarters of their reserve, and wait for a quarter of its time. | Bookings of 42% got in beside deadlines of 5.5 s, and one of 20% beside 20 s. But the audit found one `starved` in 200 mixes, as it allows a lag of 9 s. |
| It may use a quarter of their reserve, and wait for 5 s. | No mix of 300 broke. A booking of 8 s could fall 68% of its time behind, where the audit allows 40%. |
| The same, but it waits for at most a third of its time. **Kept.** | No mix of 200 broke, and that lag is at most 39%. |

Large orders with deadlines of 10 s still keep such a booking out, and so do sets with deadlines of 7 s. Once a booking is in, it gets its pace beside a flood and little more. `crowded` relies on that.

## Still short

- `fleeting` with `delay2.5` fulfils 0.30, 0.30 and 0.36 on the seeds from 7411, and keeps 98.7, 97.7 and 98.5%. Hand-overs take 2.9 ms, so the links whose pairs last 3 ms serve nothing, and those of 4 ms about a tenth. We changed nothing.
- `quick --scale 0.25` fulfilled 98.8, 98.1 and 94.3% of its orders of 9 ms with about 1 s withheld. Before the fix it had 99.9, 95.8 and 99.9%, with 0.2, 3.3 and 0 s withheld. So we showed no gain. The worst run refused for `delay` during its first 4 s, which we did not trace.
