# The independent check of 0.6.0

These checks were model-run on 9cfd826e, by a tester whose only code in the service is [one fix](bugs/unanswered-ticket-fails-twice.md). Later fixes to the source have not had them.
No run had a wrong pair, a contradicted outcome, a lost acknowledged order or a wrong bill. Six rules broke, and one of them shows [a regression since 0.5.0](#a-flood-on-one-cpu).

## The promises

The tester listed the promises from the requirements and the manual, and only then read [the check's list](../checks/independent/PROMISES.md).

The guarantees had dropped these, and have them again: the records; a machine that is lost for good or short of CPU; a lying application; early failure only below 1%; no standstill; capacity under overload; true causes; shares that ignore deadlines; chances under slow syncs, stalls and cuts; and a window under a wrong clock.
We tested the stalls and cuts first, in nine virtual runs of 600 s. The worst had 11 failures where 9.8 were stated.

These promises had no rule, or too weak a one. The first two versions of 11.14 missed their fault, as their stores were never behind.

| Rule | Planted fault that it catches |
|---|---|
| 3.2, one allowance for all holders | Six late outcomes among 30 in each of the two pools. |
| 8.6, a renewed token | Connections with the old token stay open. |
| 8.9, a link's drain | A drained link refuses nothing. |
| 11.14, proof for `complete` | The store asks for no proof. The source at 5ab01d3d passes, so the rule does not reach the race that was mended since. |
| 12.15, the store keeps windows | The source before nodes asked the store for them. |
| 12.16, a wrong clock | The lead drops a window that seems over. |
| 12.17, a limit is no more than that | A debt is never repaid. |
| H1, a host and its standby | Only the first standby takes over. |
| The audit's `share_denied` | A refusal for `max_share` far below that share. All 29,531 true ones in 400 virtual runs are still excused. |
| The audit's `window_lost` | A dim spell ends a window at once, or before it opens. A changed excuse had let both pass. |

The check still leaves out dim and noisy links, limits on groups, and the stores' bounds.

## The runs

Each `run` had 120 s of load, with its folders in memory. They overlapped on eight cores, so those were often full, and the machine's host withheld up to 1.4% of its CPU time.

| Seed | Command | Faults | Orders | Fulfilled | Broken | Undecided, with the number of questions |
|---|---|---|---|---|---|---|
| 61101 | `hosts --cuts` | 114 | 39,578 | 13,777 | | 1.4 (318), 2.5 (4), 2.6 (40), 3.2 (160), G1 (16) |
| 61102 | `run` | 167 | 23,671 | 2,786 | 5.9 | 1.4 (240), 1.5 (741), 3.1 (73), 3.2 (32), 5.5, 11.12 |
| 61103 | `run --heirs` | 190 | 18,917 | 1,937 | | 1.4 (563), 1.5 (41), 1.7 (2), 3.1 (74), 3.2 (49), 3.11 (62), 5.5, 5.7 (9), 5.19, 10.3 (28), 11.12 |
| 61104 | `run --split --fault-gap 2 --datagram-faults --disk-faults` | 86 | 23,395 | 4,135 | 5.9 | 1.4 (38), 1.5 (11), 3.1 (11), 3.2 (25), 5.5, 5.7 (56) |
| 61105 | `run --postgres --tunable` | 165 | 19,383 | 4,192 | | 1.4 (342), 3.1 (21), 3.2 (6), 5.5 |
| 61106 | `run --hub` | 134 | 61,803 | 10,303 | 5.5, 5.9, 11.9 | 1.4 (75), 1.5 (3), 3.1 (13), 3.2 (26), 11.3 (3) |
| 61107 | `run --fault-gap 20` | 3 | 19,862 | 6,308 | | 5.5 |
| 61108 | all 93 drills | | | | 0.2, 5.10, 8.1 | 1.18 (5,608), 3.1 (2) |

`hosts` had 13 take-overs, among them two neighbours at once, and a host with its standby. The last three drills overlapped a move of the source to acf6d881. `doctor` was not run, for lack of time.

**Rule 5.5 passed in no `run`.** In the calmest, the modest application lost 87 of 262 orders, and 26 of the 176 that met no stall, where 15% is allowed. A run on cores of its own was begun, and given up to trace 5.10. The drills of 5.13 passed.

## What broke

| Rule | What was seen | Cause |
|---|---|---|
| 0.2 | Two recorders exited in one drill. | Their logs were empty, and the drill had sent SIGHUP within two seconds of their start, so they probably had no handler yet. It now signals only a part that has one. |
| 5.5 | At the hub, the modest application lost 69 of 75 orders, and 22 of the 27 that met no stall. | 49 were refused for `cpu`. The hub is one process with 26 links, and shared its cores with other runs. It is not shown that this is all. |
| 5.9 | Five easy orders were refused for `reserve`, with no retry time and no offer. | The link judges whether an order fits an idle link by its present delays, so a slow spell gives a final refusal. 0.5.0 gives such refusals too. It is a known issue. |
| 5.10 | See below. | It is a known issue, and began with the log's native thread. |
| 8.1 | A node with a full disk acknowledged two orders. | The drill leaves 8 KiB for the log's lines, and the node logged that its disk worked again, as a checkpoint fits in that. The drill now takes that room away once the cause is logged, and passed. |
| 11.9 | One refusal for `cpu` was not counted. | The library refused it, and a node adds those only to a refusal of its own. It is a known issue. |

Before these runs, 11.8 broke in a short `hosts`, and [that bug](bugs/unanswered-ticket-fails-twice.md) was mended.

## A flood on one CPU

`drills full-machine` puts all parts on one CPU, and offers 1,000 measured orders a second, each of one pair within 500 ms. About 2 to 3% of the admitted ones are stated to fail. The runs below had four cores each, two at a time, and the client took under half a core.

| Source | Admitted orders that failed, in each run |
|---|---|
| 0.5.0 | 7%, 5% |
| 5ab01d3d | 69%, 77%, 48% |
| acf6d881 | 49%, 64%, 69%, 53%, 74% |
| The same, after a rest of 4 s | 52%, 43% |
| The same, with the recorders killed | 99%, 98% |

The release's own run failed 75%, and one beside another run's start failed 185 of 186. Those whose reasons we counted all failed for `deadline`. The patient application had all its orders in both of those runs.
We guessed that the recorders took the CPU, and were wrong: without them it is worse.

A bisection, with one run for each commit, points to 8fd2f073, "Write the log's frames on a native thread". The commit before it failed none of 2,715 orders, as did five earlier ones with about 2,000 each. It failed 17% itself, and later commits failed 21, 32, 36, 55 and 68%.
So later changes made it worse. We did not find out why that thread has this effect.

**The failed orders had all got their pair.** They were answered after 350 ms, and even refusals took up to 480. The node limits the time that one application's lines may take, so the flood's acknowledgements waited behind its own orders.
A node now refuses a measured order that it reads late, if that order was made while earlier ones were already being read late. The commit "Refuse measured orders while their client's lines stay unread" has that rule. Each row has six runs.

| When the node refuses | Admitted orders that failed | Orders fulfilled, of 10,000 |
|---|---|---|
| Never, in three runs | 54 to 98% | 14 to 868 |
| The backlog is over a third of the order's remaining time. | 13 to 27% | 2,029 to 2,844 |
| It is over a tenth of the deadline, as an order can also wait in the node's line. | 1.2 to 4.2% | 3,327 to 4,264 |
| The same, but never for one burst or pause | 1.3 to 6.8% | 1,855 to 3,623 |
| The same, but only while the node is short of CPU. This is in the product. | 1.1 to 5.2% | 2,450 to 2,604 |

That is about as many as 0.5.0 failed, but still four to fifteen times the stated number, so rule 5.10 stays broken. We chose the last row so that a burst on idle cores is served as before.
The row above it also refused nearly all orders of a client whose lines had a steady delay of 60 ms, which would have been fulfilled.

## Changed tests

The tester planted a fault for the tests that had changed since 5ab01d3d: a store that is sent everything again, no proof for `complete`, a window's ending that no store keeps, a removal outside an order's life, a lost standby that takes parts, a broken link and an unnamed message. Each was caught.
The audit's excuse for a dim link's windows was too wide, and is narrower now. The search's excuse for a ticket that old disks took was only read.
