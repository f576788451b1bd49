# Orders on tickets, and the flat path

**The problem.** A short stored order waited for two disks, and its CPU time followed all the code that its 19 wake-ups touched. The aim was one struct in memory and one record on disk,
with half of the wait on field equipment and 0.6 of the CPU. [tickets.md](tickets.md) has the rules of the books. **The median wait met its target, the p99 is close to it, and the CPU is far from it.**

## The wait

These are the waits of `town`'s `prompt` orders, in ms, from the tenth second on. Real runs were at scale 0.25 on eight cores of a busy machine, one after the other.

| | Virtual, p50 | p99 | Real, p50 | p99 |
|---|---|---|---|---|
| 0.5.0 | 18.6 | 33.6 | 16.4 | 31.3 |
| Two memories acknowledge, and the lead arms as it admits. | 10.1 | 16.6 | | |
| The station also keeps a memory that has the set ready. | 7.3 | 11.7 | 7.4 | 14.9 |
| The same on `field` | 7.3 | 11.7 | 7.0 | 14.2 |

One run of the whole `town` on 32 quiet cores gave 5.8 and 16.1 ms, against 16.0 and 29.5 ms. That p99 misses its target.

**The roofline** is four trips for the lead's order: `Serve`, the follower's arm, the herald and the receiver's acknowledgement. The follower's order adds its `Request`. Four more hops join the applications to their nodes, and no sync is on the path.
In the virtual run a hop took about 0.5 ms and a trip 1.1 ms, which gives 6.4 and 7.5 ms. The medians were 6.7 and 8.0 ms. Only a station that binds on one arm could be quicker, and the model rules that out.

**The tail** has each lane's first order, which has no ticket and waits 17 ms at the median. On the whole `town` those are 1.9% of `prompt`'s orders from second 10 to 14, and 0.2% from then to second 24.
So they are the p99 of a short run. In a virtual run of 24 s it was 13.2 ms with them, and 10.9 ms at the lead and 12.6 ms at the follower without. Only a client that names its receiver before it orders could avoid that.

We expected tickets alone to reach the roofline, and they stopped 3 ms short. The herald's `queued_ns` showed why. A tight order with a wide margin had the station empty the memory first, in case old halves were in its way.
That was true of 98% of `prompt`'s orders, and nearly all had their set ready. The station now empties the memory only if it lacks the set, which can only be sooner than the plan assumes.
Lone pairs are left as they were. Their plan times them from an empty memory, and would call hopeless some orders that a full one serves.

| Choice | Why |
|---|---|
| The follower's word is `Accepted`, or `Shared` for its own order. | Only the second is a new message. A herald stands for either. |
| An epoch first asks both ends to sync, with `WantSync`. So does any answer that waits for the disks. | An epoch closes all earlier books, so their orders must be safe by then. The lazy sync would take 2 s. |
| Without a ticket, only a lead that is the receiver's node arms early. | A requester's node that has armed can no longer refuse. That is cheap for an order of 1 s, but an order of an hour would get no answer from a dead link. |
| A request is probed more often between 16 and 80 ms. | The pauses doubled, so a cut of 40 ms could cost 80, and refused an order of 100 ms. |

## The flat path

A prototype on 0.5.0 kept an ordinary order in a struct of its own, with messages and log entries of its own, and took 0.77 of the CPU. It could not turn that struct into the general facts, and left out many rules.
Some 170 lines read an open order, its reader, its grant or its hold. Each would have had to inflate the struct first, and one that forgot would give a wrong answer.

So we kept the state and the messages, and made only the code flat. Inflating an order then just clears a flag. It also allows a far stronger check than "the applications see the same":
a seeded case gives the same time for every turn, line and sync, after whichever step its orders are inflated. The check at once found four differences in the short cuts that 0.5.0 had.

The log gets a stored order's record in place of its usual facts, just before the next sync or any other entry. That holds for inflated orders too, or their disks would differ. An order on a ticket is so written once with its verdict, and once more when it is archived.

| Change | Cold cores, as in `cold_turns` | Real nodes' main threads |
|---|---|---|
| Tickets, with their books | 0.97 | |
| Flat steps for the acceptance, acknowledgements and verdict, and one record | 0.96 | 0.98 |

## The ledger

A probe timed each wake-up of the nodes' main threads on `tidewater --scale 0.1`. Both versions ran at once on three cores, and have tickets. The first order of each lane has none, which was about a quarter of them in 25 s.

| Wake-up | For each order | µs before | µs flat | Python calls before, and flat |
|---|---|---|---|---|
| `order`, of which half admit | 1.0 | 924 | 967 | 63 without the admission |
| `Request`, which admits | 0.5 | 1,245 | 1,290 | 245, of which the policy has 110 |
| `Serve` | 0.9 | 570 | 544 | 75 |
| `Accepted` or `Shared` | 0.6 | 205 | 203 | 15 |
| `Herald` | 2.8 | 363 | 376 | 50 to 65 |
| `ack` | 2.0 | 309 | 264 | 38, 17 |
| `Acked` | 0.9 | 212 | 180 | 33, 8 |
| `verdict` | 0.95 | 332 | 307 | 69, 26 |
| `Decided` | 0.95 | 244 | 245 | 36, 17 |
| A sync has ended | 2.6 | 195 | 197 | 18 |
| `Synced` | 1.6 | 215 | 225 | 26 |
| `release` | 1.7 | 238 | 235 | 16 |
| Housekeeping | 0.4 | 898 | 950 | |
| All, with timers, test pairs and measured orders | 20 | 6,890 | 6,751 | |

**Our wrong guess was that a call costs 3 µs.** Removing 21 to 43 calls from a step saved 25 to 45 µs, or one to two each. A wake-up that only notes one message costs 133 µs, so 20 of them are 39% of the total before any work.
Sampling cold cores found no function of ours above 1.5%, apart from those that call the cipher, the codecs and the kernel. The rest of the prototype's gain probably came from what other changes have since taken, such as the C cipher and calm nodes' accounts, and from the rules that it left out.

| Further design | What it showed | Verdict |
|---|---|---|
| The receiver's node sends its last `Synced` with the next datagram, the verdict always waits for the first sync, and a herald replaces `Shared`. It is the commit "Try fewer wake-ups after an order's verdict". | It took 19.0 wake-ups against 20.4, and 0.93 of the main threads' time. Steps that it does not touch took 0.97 in that run, so it gains about 4%. | `recorded`, and other clients' look-ups, would wait for seconds on a quiet link. |
| Flat steps for placing, admitting, opening and the herald too | Not built. What they run is rules that both paths must share. We counted about 150 calls that a copy of those rules would save, which is 4% of the main threads. | It needs 250 more lines, and gives each rule two homes. |
| A native thread that holds a step's output until its sync ends | In the prototype it gained 1% over the thread alone. It would remove two wake-ups, and move half of their work. | Not built. |

What is left, by size, is the fixed cost of 20 wake-ups, the admission at about 900 µs, and the heralds at 240 µs each beyond their wake-up.

With the other changes of this release, two runs beside 0.5.0 on `tidewater --scale 0.08` took 0.91 of its cores, with the new recorder, and 0.88 of its nodes' time for an order. [A later attempt](node-cost.md) has a finer ledger.
