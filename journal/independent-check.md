# The independent check

The audit was written beside the service and could share its blind spots. So
[checks/independent](../checks/independent) was written from the documents alone, and runs real
processes. The runs at 4a3e918, 61d849f and 3ce167d each had a virtual machine of their own; the earlier ones shared a 32-core machine.

## The last check, at 4d9d205 and fa47a9d

**No wrong outcome or lost pair was found. Promise 5 breaks, and one outcome was 0.6 ms late.** Each run was made once, on eight cores
of a busy 32-core machine. The runs of 120 s had 4d9d205, but for the last seconds of 9505. All else had fa47a9d.

| | Seed 9500 | 9501, datagrams | 9502, long gap | 9503, hub | 9504, disks | 9505, tunable |
|---|---|---|---|---|---|---|
| Faults | 114 | 31 | 7 | 117 | 44 | 101 |
| Orders fulfilled | 4,128 | 5,890 | 7,546 | 4,598 | 5,072 | 4,790 |
| 5.5, calm modest orders fulfilled | **50 of 120** | **62 of 198** | **37 of 212** | **2 of 96** | **68 of 183** | **33 of 87** |
| Also broken | | | | **3.2, 5.7, 5.19** | | |

- **5.5** is far worse than at 77529f1, which had machines of its own. There was no control, so a regression is not ruled out.
- **5.7** is [a new bug](bugs/busy-lead-says-link-down.md), and 5.19 probably is the same. For **3.2**, the cores were full and the client kept stalling.

Four of the 68 drills broke (seed 9506). All had passed at 77529f1, and none was changed.

| Check | Found | Why |
|---|---|---|
| 3.14 | A silent holder's order was still `running` after 63 s. | The drill is out of date. Nodes now wait for a connected holder that answers no ping. |
| 3.19 | A cancelled order was `failed`, and not `unconfirmed`. | The drill is out of date. The station may now show that it was not fulfilled. |
| 5.10 | Of a flood's 10,000 orders, 284 were refused as `link_down`, and 454 had no answer. | Probably the new bug; not shown. |
| 5.21 | Behind 96 bookings, 7 of a newcomer's 20 were refused as `overloaded`. | The drill records no cause. A separate trial, on busy cores, had only `cpu`. |

`checks/record` passed 10 of the ten seeds 9601 to 9610, with 9,249 orders and 433 faults. `plant.py` caught all 47 planted faults.
`doctor` was stopped after 7 minutes at idle priority, and gave no result.

## The release candidate, at 77529f1

**No wrong outcome or lost pair was found. The modest application still misses its 85%, and one outcome was late after a take-over.**
Each run of 120 s was made once, on an 8-core machine of its own.

| | Seed 33000001 | 33000002, datagrams | 33000003, long gap | 33000004, hub | 33000005, disks | 33000007, tunable |
|---|---|---|---|---|---|---|
| Faults | 134 | 31 | 10 | 99 | 54 | 106 |
| Orders fulfilled | 4,754 | 7,906 | 7,085 | 17,226 | 7,224 | 7,130 |
| 5.5, calm modest orders fulfilled | **26 of 49** | 129 of 179 | **159 of 222** | **64 of 105** | **114 of 173** | 55 of 72 |
| Also broken | | | | | **3.2** | |

The 72% and 76% pass only because the check allows for chance. `doctor` caught 62 of 63 forgeries; the other cannot show in
records that already break 5.5. All 68 drills passed (seed 33000006), and 3.16, 3.21, 5.4, 5.9 and 5.16 now hold. Beside the patient
flood the modest application got 53 of 75, and beside a flood of quotes 58; those too pass only by the allowance.

- **3.2.** A client called `resume` 0.9 s before the deadline, while the peer was down, and its own node's disk then filled. The call returned
  3.3 s after the deadline, with the true outcome. A dead peer is enough to block it, at c0a837b too. After 5 s it says that its *own* node did not answer.
- **2.6, on seven machines.** With 1% loss, partitions and power cuts, 5,261 orders were fulfilled, and only this check broke. One half of 21,226
  has no end in the truth, as its simulated device lost power 36 ms into a hold of 100 ms. That is no leak. The check is unchanged.
- **The far follower.** Its chances are now true in virtual time: 13 of 219 orders failed, with 8.1 stated. But the idle link refuses 181 of 400,
  so 206 are fulfilled where 332 were.

Eight machines of 8 cores, on a tunnelled network whose speed varies, each made these runs once. None had a violation, a crash or a leaked qubit.

| Replay | Fulfilled | Kept |
|---|---|---|
| `overload`, 30 s, two seeds | 0.904 and 0.908 of capacity | 98.27%, 98.44% |
| `tidewater`, 150 s | 92.9% of possible orders | 99.29% |
| With four partitions and four power cuts | 72.2% | 98.85% |

In the last, 7,621 orders fell due while their applications were down, and two outcomes were late in stalls of the load generator. Links that
no fault touched fulfilled 88.2% during the faults and 88.6% between them. In the calm run they had 93%; the gap is not traced.

| Changed test | Verdict |
|---|---|
| The audit's one allowance for a dim or noisy link | Approved: it is stricter. It still pauses while any part of the link is down. |
| Measured orders "behind their pace", in place of silence | Approved for today's rule, which is weaker. They were up to 6.6 s behind, with 9 allowed, and silent for up to 14 s. |
| The key order that is ahead | Looser. It gets 775 pairs, and the old limit of 500 is gone. |
| The urgent measured order | Looser. It had 2,500 pairs; now 1,000 are admitted and 1,300 are refused. The expected failure is strict, but stands at 1,900. |
| The link that barely serves the modest application | A known miss, and no pass: 100 of 121, where 85% was required. |

## The rebuilt core again, at 5a23176

**One wrong outcome was found, after a repeated ID. Promise 5 still breaks. Standing orders kept their promises.**
Each run of 120 s was made once, on an 8-core machine of its own.

| | Seed 32000001 | 32000002, datagrams | 32000003, long gap | 32000004, hub | 32000005, disks | 32000007, tunable |
|---|---|---|---|---|---|---|
| Faults | 107 | 40 | 5 | 106 | 50 | 120 |
| Orders fulfilled | 5,525 | 6,157 | 6,554 | 8,708 | 6,770 | 6,440 |
| 5.5, calm modest orders fulfilled | **74 of 117** | **86 of 156** | 156 of 208 | **22 of 97** | 111 of 154 | **78 of 121** |
| 5.9, refusals with no advice | 0 | **1** | 0 | **16** | **3** | **4** |
| Also broken | **2.7, 3.16, 5.4** | | | | | **3.16, 5.4** |

The 75% and 72% pass only because the check allows for chance. `doctor` caught 62 of 63 forgeries; the other cannot show
in records that already break 5.5.

| Check | Found | Why |
|---|---|---|
| 3.16, 5.4 | A second client repeated an ID, and took the order from its live holder. The recorder then cancelled it. Left to run, 10 of 24 trials were taken over, and in 8 **the holder said `failed` while the receiver said `fulfilled`**. The new drill 3.21 broke in 5 trials of 12. In two of those the repeat got no answer, the holder failed, and the receiver was `unconfirmed` a minute later. | The repeat waits for the holder only once, before its look-up, and the node restarted meanwhile. A displaced holder is told nothing until it reconnects. |
| 2.7 | One delivered pair was reset 31 ms into a hold of 100 ms. | Its station was killed within 1 ms of the herald, and the simulated devices died with it before they had `Keep`. The guarantees except only a node's restart. |
| 5.5 | The earlier replay in virtual time now gives the modest application 185 of 235. | Refusals for `queue` and `qubits`, and at the hub for `cpu`. |
| 5.9 | The refusals come in short clumps, and the same terms get offers soon after. | Probably because offers must fit the present delays, and `hopeless` is judged at the best. |
| 5.16 | 24 pairs on 20 held qubits: 85 of 145 were fulfilled, with 4.4 stated. | Not traced. |

The other drills passed (seed 32000006). Weights of 3 and 1 got 626 and 231, and a stream waited at most 6.9 s. The modest
application got 58 to 71 of 75 beside each rival but the patient flood, where its 49 pass only by the allowance for chance.

### Standing orders

The drills 9.1 to 9.6 are new. Eight orders of 700 periods (seeds 32000040 and 32000041) met 159 faults. Both ends reported every
period once, in order and on time. Every set was the same at both ends, or else lost at one and void at the other. All 1,617 calm
periods were served, with 98.9% promised.

The first draft of 9.1 wanted exactly one set in a lost block, and so failed the first four orders. After an outage such a block has up
to 36 whole sets. The manual's "a set" is loose, but nothing false is reported, and the check now takes any whole number.

### On separate machines

Eight machines of 8 cores, with a tunnelled network whose speed varies. Each run was made once, with no control.

| Replay | Fulfilled | Kept | Violations |
|---|---|---|---|
| `overload`, 30 s, two seeds | 0.870 and 0.813 of capacity | 98.54%, 97.99% | none |
| `tidewater`, 150 s | 92.6% of possible orders | 99.12% | 1 `chances_overstated` |
| With four partitions and four power cuts | 74.6% | 98.83% | none |

The second `overload` had 536 refusals for `disk` or `cpu`, 386 of them on one link, and the first had none. In the run with faults,
7,112 orders fell due while their applications were down. Links that no fault touched fulfilled 93.8% during the faults and 93.7% between them.
No run leaked a qubit, and no outcome was late.

**`chances_overstated` is traced.** On one link 17 of 118 orders failed, with 4.1 stated. Its lead shared the station's machine, and its follower had each
set 1.8 ms later. After 1.5 s with no herald the lead forgets the follower's delay, and goes by its own round trips. In virtual time, with the
follower 1.3 ms away, an order every 2 s gives 65 failures in 397 with 14.9 stated. One every 0.5 s gives 17 in 393, with 19.1.

The independent check (seed 32000030) had the same faults as before, and 4,095 fulfilled orders. It broke only 0.3, once: a question raised
`NodeUnreachable` while its node was cut off for over 5 s. That error is documented, and the recorder's repeat of an ID does not catch it.

### Changed tests

| Change | Verdict |
|---|---|
| 2.5 and 2.7 undecided while a node's commands to its memory are dropped | Strict enough. The promise assumes that those are not lost, and 2.7 still broke above. |
| 5.9 takes a counter-offer for the reserve | Strict enough. Such a refusal must still have one kind of advice. |
| A refusal's budget, from 3,300 to 3,400 bytecodes | Looser by 3%, and no promise rests on it. It costs 3,375. |
| The expected failure in `test_workloads.py` | It keeps its bound of 85%, but records a broken promise: 83%, as in 5.5. |
| 150 orders a trial in `test_random_links.py`, from 250 | Less power, but it hides nothing. All 24 seeds pass with 250, in 5 s on 4 cores. |
| Five workload tests left out | **Not strict enough.** No test asserts the rule that replaced theirs, of at most 5 s behind the pace. Their workloads fall 1.6 to 5.3 s behind. They also checked chances and admission, and one now has its urgent order refused. |
| The audit's excuses on noisy links | **Looser than the promise.** The 150 s stop while over 1% of datagrams are lost, and start again whenever the station restarts before they are up. So 2% loss, or a restart every 149 s, excuses poor pairs for ever. |

## The rebuilt core, at 5c2c770

**No wrong pair or outcome was found. Promise 5 broke in several ways.** Each run of 120 s was made once, on an 8-core machine
of its own. c0a837b then ran with the same seed on the same machine.

| | Seed 31000001 | 31000002, datagrams | 31000003, long gap | 31000004, hub | 31000005, disks |
|---|---|---|---|---|---|
| Faults | 122 | 33 | 3 | 107 | 60 |
| Orders fulfilled; at c0a837b | 5,825; 4,609 | 8,025; 6,105 | 7,154; 5,073 | 7,827; 4,144 | 5,906; 5,182 |
| 5.5, calm modest orders fulfilled | 45 of 62 | **52 of 151** | **124 of 231** | **15 of 116** | **65 of 143** |
| The same at c0a837b | 30 of 50 | **92 of 184** | 170 of 210 | **3 of 60** | 123 of 158 |
| 5.9, refusals with no advice | **78** | **117** | **94** | **53** | **67** |

| Check | Found | Why |
|---|---|---|
| 5.5 | The long gap's orders on a:b, replayed in virtual time, give the modest application 163 of 235. c0a837b gives 224. | Bookings lower the level of the shares, and a flow counts as over it with no allowance for luck. |
| 5.9, 5.22 | Hopeless orders on a slow link get no counter-offer, and some offers are refused for the reserve. | The last resort of one pair is never offered itself. Offers and admission test the reserve differently. |
| 5.15, 5.3 | Weights of 3 and 1 got 483 and 371, and a stream waited 7.9 s. c0a837b has 601 and 215, and 4.0 s. | In virtual time the weights hold until one slow stream is added. |
| 5.13 | Beside hoarded single qubits, 46 of 75. c0a837b has 70. | Not traced. Most refusals in virtual time are for `qubits`. |
| 5.20 | A distant requester at the lead was first told 0.98, where 0.4 was true. | Probably its order comes before its first `pong`. |
| 5.16 | With one emitter the stated chance is 0.111%, above the Poisson tail of 0.110%. | The gamma approximation. |
| 2.5, 2.7 | Two delivered halves were reset within their hold, while 30% of their nodes' datagrams to the station were dropped. | A pair is handed over before its device has confirmed `Keep`. |

Two checks were ported, and each now allows something that it did not.

- **2.5 and 2.7.** The firewall cannot tell a node's commands to its own memory from its messages to the station, and the promise
  assumes that the former are not lost. An early reset is now undecided while a fault drops that node's datagrams on that route.
  It still breaks the check at the 1% background loss.
- **5.9.** A refusal for the reserve may give a counter-offer in place of a retry time, as waiting would not help.

The promises were listed afresh, which gave 2.12, 2.13, 3.20 and 5.21 to 5.23. Four runs with `--tunable` broke only 5.5 and 5.9.
Beside 2,400 quotes or hopeless orders a second, each with new terms, a modest application got 65 to 68 of 75.
`doctor` caught 61 of 62 forgeries. The other cannot show in records that already break 5.5.

### On separate machines

Eight machines of 8 cores, with a tunnelled network whose speed varies. Each run was made once.

The independent check (seed 31000030, 120 s, 1% real loss) had five partitions, five power cuts and a pause. One cut was on every
machine, and one emptied a disk. It broke only 5.9, in 148,046 pairs and 3,463 fulfilled orders.

| Replay | Commit | Fulfilled | Kept | Violations |
|---|---|---|---|---|
| `overload`, 30 s, two seeds | 5c2c770 | 0.889 and 0.896 of capacity | 98.45%, 98.24% | one outcome 0.3 ms late |
| The first seed | c0a837b | 0.853 | 98.23% | none |
| `tidewater`, 45 s | 5c2c770 | 91.5% of possible orders | 98.74% | 2 `share_denied` |
| The same | c0a837b | 88.1% | 98.95% | none, by its older audit |
| `tidewater`, 150 s | 5c2c770 | 87.5% | 98.65% | 4 `share_denied`, 1 `chances_overstated` |
| With four partitions and four power cuts | 5c2c770 | 71.0% | 98.40% | 6 and 1, and 2 late outcomes |
| Again, with the truth on a safe disk | 5c2c770 | 65.7% | 98.18% | 11 `share_denied`, 1 late outcome |

No run leaked a qubit. In the first run with faults, links that none touched fulfilled 89.4% both during them and between them.
The second had three machines short of CPU, and 74% against 76%.

`share_denied` came from slow pings while the applications connected. They left an `overstay` of 50 to 130 ms. The refusals that
followed blamed the disk, and only one that blames a delay has the application timed again.

## At eeca190

*From here on, the runs were of the core before [grants](grant-or-direct.md), which has been replaced. Commit c0a837b has it.*

Two runs of 100 s on 8 CPUs, while a seed search filled the machine's other 24. Promises 1 to 4 held, and so did 5.2.
With `--fault-gap 3 --datagram-faults` (seed 28000001) **5.5 broke**: the modest application got 89 of 141 calm orders.
With a fault a second (seed 28000002) it got 51 of 75, which passes only because the check allows for chance.

## The fourth release check, at 4a3e918

**Promises 1 to 4 and the chances held. Fairness (5.5) broke at the hub, and `doctor` missed one forgery of 60.**
These are the README's five runs of 120 s, each made once on an 8-core machine of its own.

| | Seed 27000001 | 27000002, datagrams | 27000003, long gap | 27000004, hub | 27000005, disks |
|---|---|---|---|---|---|
| µs for a fixed loop (not the earlier one) | 176 | 316 | 251 | 284 | 162 |
| Faults | 129 | 31 | 5 | 108 | 64 |
| Orders, and those fulfilled | 22,908; 5,401 | 23,947; 6,485 | 18,496; 6,031 | 53,488; 3,996 | 18,810; 5,522 |
| Pairs | 156,699 | 144,994 | 117,588 | 320,675 | 98,841 |
| 3.2, late outcomes; undecided | 0; 1 | 0; 0 | 0; 0 | 0; 7 | 0; 0 |
| 5.2, calm failures against those allowed for | 65, 71 | 136, 148 | 69, 140 | 32, 33 | 53, 76 |
| 5.5, calm modest orders fulfilled | 78 of 100 | 188 of 200 | 216 of 228 | **2 of 52** | 133 of 143 |

The 78% is below 85%, and passes only because the check allows for chance.
[On seven machines](separate-machines.md#the-fourth-release-check) nothing was broken.

- **5.5 at the hub is worse than at 61d849f**, which had 21 of 54 on another machine, and fulfilled 6,063 orders in all. Here 45
  modest orders were refused as `overloaded` at a chance near 0, presumably by the [ration](strain.md) of a machine out of CPU.
  There was no control, so the machine and the commit cannot be told apart.
- **The forgery was too weak.** It made fulfilled orders look unanswered and late, but 3.18 judges each application's majority.
  The sensor had 704 truly unanswered orders, all but one on time, against 672 forged. It now delays those too, as a client with the
  narrow margin would, and is caught in the same records. The check is unchanged.

All drills passed (seed 27000006), in 8 minutes.

| Drill | Result |
|---|---|
| A modest application beside hoarded sets, hoarded qubits, bookings, a patient flood and a late reader | 70, 70, 74, 73 and 67 of 75 |
| A link at three times its pairs | 0.93 of its capacity; weights of 3 and 1 got 597 and 215; a stream's longest wait was 4.0 s |
| 24 pairs on 20 held qubits | 86 of 145 fulfilled, with 71 stated |

## Settled runs and rollbacks, at de5f579 and b0d8352

**Promises 1 to 4 held. Drills on promise 5 broke.** These runs had 4 CPUs of a busy machine, so they cannot judge promise 5 finely.
The promises were listed afresh, which gave 11 new checks and 9 forgeries. 3.12 and 3.14 now demand a second more.

| | Result |
|---|---|
| Seed 23000011 at de5f579: 90 s, 77 faults | 12,966 orders and 131,364 pairs. Nothing broke, and `doctor` caught all 60 forgeries. |
| Seed 23000013 at b0d8352: 70 s, 38 faults, with datagrams and disks | Nothing broke. |
| 5.18, seed 23000012 | Four orders outlived 170 lost disks each. Three more lost 589 to 792 runs at each end. All were fulfilled, with the same pairs at both ends. |
| 8.7, the same seed | All 650 pairs of look-ups were right. At a92ab27, with seed 23000004, 84 of 325 were wrong. That commit also fails the drills of 3.18, 3.19 and 8.8. |
| **5.13**, the same seed | Of 75 modest orders, 14, 1, 70, 1 and 4 were fulfilled beside hoarded sets, hoarded qubits, bookings, a patient flood and a late reader. The last got 5 at b0d8352. |
| **5.15** and **5.16** | Weights of 3 and 1 got 676 and 148. Orders that reuse held qubits were given 3 successes in 108, and had 77. |
| **6.4** and **0.3** | The drills `queue` and `frame` were refused as `overloaded` while other drills started. `queue` does the same at a92ab27 on these CPUs. |

### The recorder made outcomes late

`apps` synced its record on the client's event loop. The JSON client placed about 950 orders of 30 ms in each trial below, with no node.

| Late outcomes | This disk | 10 ms more for each sync |
|---|---|---|
| The 3 ms margin, and a sync on the loop | 2 | 273 |
| The wider margin and a shorter first sleep | 0 | 116 |
| Those, and a sync in a thread (kept) | 0 | 0 |

Whatever waited for a sync still does; only the timers no longer do. The recorder also makes no full garbage collections, and the
JSON client writes large blocks in slices. Neither was measured. 3.2 excuses no more than before.

One wrong lead: an unanswered order seemed to end 1.4 s early. The drill's shell had exited, and the kernel had woken the paused node.

## The third release check, at 61d849f

**Promises 1, 2 and 4 and the chances held. Three checks broke: fairness (5.5), the deadline (3.2), and the wait before
`unconfirmed` (3.12).** These runs repeat those of the next section, with the same options and lengths, each once.

| | Seed 7501 | 7502, datagrams | 7508, datagrams | 7503, long gap | 7504, hub | 7505, 3 cores | 7507, disks |
|---|---|---|---|---|---|---|---|
| µs for a fixed loop | 225 | 267 | 232 | 115 | 241 | 212 | 239 |
| Faults | 130 | 43 | 52 | 11 | 104 | 45 | 89 |
| Orders, and those fulfilled | 20,705; 4,745 | 22,326; 6,148 | 28,937; 7,370 | 24,726; 8,023 | 56,405; 6,063 | 19,672; 2,780 | 26,011; 7,504 |
| Pairs | 134,026 | 197,860 | 239,825 | 473,505 | 197,380 | 128,642 | 169,284 |
| 3.2, late outcomes; undecided | 0; 1 | 0; 0 | 0; 1 | 0; 0 | **1**; 11 | 0; 3 | **1**; 1 |
| 3.12, early `unconfirmed` | **2** | 0 | 0 | 0 | 0 | 0 | 0 |
| 5.2, calm failures against those allowed for | 22, 50 | 118, 133 | 147, 155 | 86, 129 | 66, 84 | 37, 48 | 83, 126 |
| 5.5, calm modest orders fulfilled | 88 of 129 | **179 of 252** | **129 of 200** | 384 of 443 | **21 of 54** | **116 of 181** | **116 of 171** |
| Of the rest, refused as `over_share` | 12 | 4 | 10 | 0 | 0 | 32 | 0 |
| 5.5 with no flood, on the same machine | | | | | **34 of 81** | **96 of 193** | |
| 5.5 at c7e6cf8, on the same machine | | 127 of 170 | **89 of 198** | | | | |

All 58 drills passed, and `doctor` caught all 51 forgeries. The controls had seeds 7514 and 7515, and c7e6cf8 had 7512 and 7518.

- **5.5 is no worse in all than at c7e6cf8**: 68% against 59%, in two pairs of runs that disagree. But that commit refused no modest
  order as `over_share`. So those refusals were new, and the change that was meant to cure them had not.
  The cause was the lag that had just been added to holds: 5 ms and 3 more counted as hoarding, beside orders with 30 ms deadlines.
  With lag kept apart, four side-by-side runs on 4 cores each had 1 such refusal in all, against 21, and broke no check.
- **3.2.** Four outcomes of about 70,000 were late: by 0.24 and 0.01 ms, by 0.12 ms in the hub's control, and by 0.55 ms
  [on seven machines](separate-machines.md#the-third-release-check). The last came just after a sync of the recorder's own.
  The two runs of c7e6cf8 had none, nor had the two beside them.
- **3.12.** Two measured orders were `unconfirmed` 0.4 s before their deadlines. In the one that was traced, both nodes had restarted and
  the holder had been dead for 14 s. It lacked 11 pairs at 10 a second, a chance of 0.3%. So the lead probably failed it early, which for a
  doubted order is reported as `unconfirmed`. The promises allow that, and the check is older than the rule. It is unchanged.

## Just before, at 3ce167d

**Promises 1, 2 and 4 and the chances held. Fairness (5.5) broke in three runs of six, and the deadline (3.2) in two.**
Each run was made once, on an otherwise idle 8-core machine. Their speeds differed by a factor of two.

| | Seed 7401 | 7402, `--fault-gap 3 --datagram-faults` | 7403, `--fault-gap 20` | 7404, `--hub` | 7405, `--fault-gap 3`, 3 cores | 7407, `--fault-gap 2 --datagram-faults --disk-faults` |
|---|---|---|---|---|---|---|
| µs for a fixed loop | 140 | 135 | 226 | 219 | 149 | 119 |
| Seconds; faults | 150; 157 | 150; 48 | 240; 9 | 120; 99 | 120; 43 | 150; 72 |
| Orders, and those fulfilled | 25,324; 5,804 | 26,013; 6,430 | 30,548; 9,698 | 50,956; 7,885 | 14,873; 1,555 | 20,206; 4,817 |
| Pairs | 161,455 | 287,943 | 519,470 | 285,762 | 117,350 | 239,779 |
| 3.2, late outcomes; undecided | 0; 16 | **1**; 3 | 0; 0 | **1**; 20 | 0; 9 | 0; 0 |
| 5.2, calm failures against those allowed for | 50, 69 | 107, 119 | 74, 158 | 79, 89 | 21, 29 | 41, 55 |
| 5.5, calm modest orders fulfilled | 67 of 98 | **129 of 215** | 393 of 431 | **15 of 37** | **26 of 171** | 136 of 186 |
| The same with no flood, on the same machine | | | | **16 of 63** | **13 of 201** | |

Bold figures broke their check. The 68% and 73% are below 85% too, and pass only because the check allows for chance.
All 58 drills passed, and `doctor` caught all 51 forgeries in the first run's records.
[On seven machines](separate-machines.md#the-third-release-check) nothing was broken.

- **5.5 follows the machine, not the flood.** The two controls (seeds 7414 and 7415, with the flood's rate set to 0) are no
  better. Most refusals are `overloaded` at a stated 0.9: these pairs live for 61 ms, so slower hand-overs put the
  order just under its confidence. Up to 12 in a run were `over_share` at a chance near 1, in clumps, when the
  application's own orders bunched. The section above explains them.
- **3.2.** A failure came 0.05 ms late, and another 2.67 ms. Each process had just stood still, for 5 and 15 ms, but too
  little of that fell within the margin for the check to excuse it. The hub's control had a third, 0.42 ms late, in the
  check's own JSON client. That is 3 of 56,000 outcomes. A wait for the CPU is the likely cause, and is not proven.

| Drill | Result |
|---|---|
| A modest application beside hoarded sets, hoarded qubits, bookings and a patient flood | 72, 69, 67 and 68 of 75 |
| A link at three times its pairs | 0.94 of its capacity; weights of 3 and 1 got 605 and 217; a stream's longest wait was 4.0 s |
| 24 pairs on 20 held qubits; a set from 10 emitters | 101 of 145 fulfilled, with 80 stated; 168 of 193, with 162 stated |

### What was added, and what the trial runs found

The promises were listed afresh. That gave 18 new checks, 16 forgeries, disk faults and jumbled datagrams.

| Check | Found | What came of it |
|---|---|---|
| 8.3 | Look-ups said `failed`, two old disks came back, and a new receiver let the order complete. | Cured as far as it can be: [old-disks.md](old-disks.md). |
| 5.16 | Orders that reuse held qubits were given 34 successes in 145, and had 86. | Cured, though still cautious. |
| 5.13 | On one machine, whose syncs took 0.4 ms, the modest application got 27% to 51% in 7 drills of 16. | No regression: c7e6cf8 did the same there, and alone it got 63% to 88%. On three other machines it got 84% to 97%. |
| 3.6 | After a power cut, 29 fulfilled orders lacked their receiver's pairs. | The recorder was wrong: it could save a cursor before its block, and did not sync an incoming order. The check is unchanged. |
| 7.3 | `max_open=2` let in one order. | A cancelled order kept its seat until its holder's verdict. It no longer does, and the probes now give verdicts. |
| 6.3 | A probe waited for the pairs of an order that a busy machine had refused. | The probes now retry `overloaded`, for up to 10 s. |

`apps` now resumes after a power cut. It syncs its record before an order, a cancel or a measured acknowledgement, and on
each incoming order. Syncing every line would have stalled the applications, and syncing none made false violations.

### Changed tests

| Test | Verdict |
|---|---|
| `key_order`, which now counts lost batches | Stricter without restarts, and right with them. |
| A restart frees both memories | As strict. A lone set shows no qubit in use, so the old form could test nothing. |
| A refusal after admission, now two tests; a receiver's recalled failure | As strict. |
| What a client says just before it hangs up | It had become looser, and its look-up at 0.1 s is back. The cancel is seen only after 3.1 s, as the product changed. |
| The ration's model, with evenly spread draws and 32 nodes | The same bounds, but it no longer shows that the ration is steady under random bursts. |
| The search's `_is_booked_up` | A new excuse, so less strict. It needs 27 s worth of delivered pairs, which a stalled link cannot show. |
| `OrderBook.voidable` among the capped tables | A new exemption, bounded at 256 and stated in the guarantees. |

## The second release, at a10e5cc

**One check was broken: fairness (5.5) at the hub, on eight cores.** Three runs of 100 s went side by
side, once, each on eight cores of its own. The drills were not repeated.

| | Seed 6301 | 6302, `--fault-gap 3 --datagram-faults` | 6303, `--hub` |
|---|---|---|---|
| Faults | 101 | 29, and 1% loss | 98 |
| Orders, and those fulfilled | 15,616; 4,080 | 18,596; 5,067 | 42,663; 6,520 |
| Pairs | 130,810 | 134,568 | 128,513 |
| 3.2, outcome by the deadline: undecided | 4 | 1 | 21 |
| 5.5, calm modest orders fulfilled | 86 of 100 | 119 of 149 | **6 of 49** |

Over the whole hub run, 95 of the modest application's orders were refused as `overloaded`, and 7 were
acknowledged, all of them fulfilled. At 7d66a89 the hub passed with 46 of 53, but on 12 cores, so these
runs cannot tell a shortage of CPU from a regression. The 80% of seed 6302 is below 85% too, and passes
only because the check allows for chance.

## At 7d66a89

**Only fairness on three cores was broken.** Four runs and the drills went side by side, once, each on
cores of its own. The drills broke nothing.

| | Seed 5201 | 5202, `--fault-gap 3 --datagram-faults` | 5203, `--hub` | 5204, `--fault-gap 3` |
|---|---|---|---|---|
| Cores | 5 | 5 | 12 | 3 |
| Seconds; faults | 110; 103 | 110; 34, and 1% loss | 85; 69 | 110; 33 |
| Orders, and those fulfilled | 16,223; 4,743 | 19,507; 5,786 | 36,703; 10,848 | 16,982; 3,844 |
| Pairs | 132,635 | 134,686 | 250,031 | 197,304 |
| 3.2, late outcomes in a process that stood still: undecided | 2 | 0 | 6 | 1 |
| 5.2 on d:e, calm failures against those allowed for | 14 of 297, 10.2 | 16 of 537, 22.1 | 18 of 631, 21.8 | 11 of 304, 9.5 |
| 5.5, calm modest orders fulfilled | 65 of 90 | 163 of 187 | 46 of 53 | **49 of 171** |

`run` starts each part itself, so none of these had the supervisor's pinning of processes. A calm 40 s of
`apps` under `entlink up`, on 7 cores, broke nothing (1,307 orders fulfilled; 72 of 87 modest ones).

Two findings are open.

- **5.5.** A machine that is out of CPU refuses most of a modest application's tight orders. The 72% of
  seed 5201 is below 85% too, and passes only because the check allows for chance.
- **5.6.** Chances are too cautious for orders that must reuse held qubits (see below). These runs did not
  show it, but nothing has cured it.

## With hubs and drills, at 829435b

**Promises 1 to 4 and the chances held; three checks were broken.** Four runs side by side, once, each
on cores of its own.

| | Seed 4101 | 4102, `--fault-gap 3 --datagram-faults` | 4103, `--hub` | 4104, `--fault-gap 3`, 3 cores |
|---|---|---|---|---|
| Seconds; faults | 110; 119 | 110; 45, and 1% loss | 85; 67 | 110; 36 |
| Orders, and those fulfilled | 15,622; 4,661 | 19,273; 5,554 | 35,940; 10,179 | 14,806; 3,952 |
| Pairs | 133,137 | 141,070 | 238,014 | 130,162 |
| 5.2 on d:e, calm failures against those allowed for | 4 of 150, 3.8 | 6 of 404, 16.2 | 9 of 809, 22.5 | 18 of 304, 10.9 |
| 5.5, calm modest orders fulfilled | 72 of 79 | 147 of 176 | 49 of 51 | **80 of 145** |
| 5.6, false `hopeless` | 0 | **2** of 1,800 | 0 | 0 |
| 0.3, `cancel` answered `invalid` | 0 | 0 | **43** | **1** |

Bold figures broke their check. The drills broke 6.7, for the same cause as 0.3, and nothing else.
`doctor` caught all 35 forgeries in the first run's records.

- **0.3 and 6.7.** A receiver's node that had lost its disk disowned an incoming order before its link
  had caught up, although the peer knew the order. Fixed in 722c96e.
- **5.5.** On three cores, 61 of the modest application's orders were refused as `overloaded`. The
  guarantees state this limit, but promise 5 has no such exception.
- **5.6.** 24 pairs one by one in 200 ms, held for 100 ms, must reuse some of the link's 20 qubits. An idle
  link quotes 0.69. A plain model gives 0.98 if a qubit is back 115 ms after its herald, and 0.89 at 130 ms.

### What the trial runs found first

| Check | Found | What came of it |
|---|---|---|
| 7.3 | Two clients placed one ID with two peers at once, and both were acknowledged: 17 times in 20 on a node of one process. | Fixed in b22e59e. |
| 3.7 | An `order` line that was repeated before its answer was refused and then admitted, and the receiver got pairs. | Fixed in d5b5dfb. |
| 5.9 | A few `hopeless` refusals on links with 60 ms memories had no counter-offer. | Fixed in fa4683f. |
| 3.15 | `remaining_ms` of a 60 s order was 147 ms early at the follower, and 195 ms after a station's reboot. The manual allowed 110 ms. | The manual was wrong, and now allows 350 ms. So does the check. |
| 5.5 | On three cores the modest application got 8 of 94 calm orders. | Open. |
| 1.5 | 105 pairs were never reported at one end. | The recorder was wrong: its slow reader, at ten blocks a second, outlasted the run. It now hurries once the load has ended. The check is unchanged. |

5.4 became stricter: a client that takes an order over on the same machine gets one margin, not two.

## The release run, at c9673b3

**No promise was broken.** Two runs of 100 s side by side, with `--fault-gap 3`, on an otherwise idle machine.

| | Seed 71 | Seed 72, `--datagram-faults` |
|---|---|---|
| Faults | 30 | 43, and 1% loss |
| Orders fulfilled | 6,346 | 5,961 |
| 5.2 on d:e, calm failures against those allowed for | 45 of 1,001, 43.0 | 29 of 820, 34.4 |
| 5.5, calm modest orders fulfilled | 133 of 160 | 96 of 114 |

The modest application's 83% and 84% are below 85%, and pass only because the check allows for chance. Neither
the checks nor the planner changed between this run and the next section's, which shared its machine with a
22-core seed search. So that one stands too: it shows what a machine that is out of CPU does to promise 5.

## On a machine out of CPU, at 14742a9

**Both runs broke promises.** Promises 1 and 4, fidelity, and the rules on access and input held.
Promise 5 did not, and one outcome was late. The two ran side by side for 150 s each, once. The load
average was 10 at the start and 37 in the middle, so the machine was short of CPU.

| | Seed 2101 | Seed 2102, `--datagram-faults --fault-gap 3` |
|---|---|---|
| Faults | 134 | 66, and 1% loss |
| Orders, and those fulfilled | 27,072; 5,614 | 20,332; 5,278 |
| Pairs | 214,844 | 270,608 |
| 3.2, outcomes after the deadline | **1** of 8,982; 18 undecided | 0 of 6,541; 5 undecided |
| 5.2 on d:e, calm failures against those allowed for | **34** of 316, 11.3 | **51** of 349, 12.3 |
| 5.2 on b:c | 29 of 954, 11.3 | **37** of 1,154, 14.2 |
| 5.4, measured orders ended too soon | **3** of 782 | 0 of 868 |
| 5.5, calm modest orders fulfilled, of which 85% must be | **29 of 111** | **84 of 207** |

Bold figures broke their check. No other check was broken.

- **5.5, fairness.** Nearly all of the rest were refused as `overloaded`. It eased in the last 30 s
  (9 of 15, and 24 of 31), but never reached 85%. Earlier rounds broke this check too, and 26% and
  41% are far below the 78% to 86% that the manual gave at this commit for a busy machine.
- **5.2, chances.** Most failures were `handover_missed`: 33 and 43 on d:e, whose pairs live for a few
  milliseconds. Failures there were 3 and 4 times those allowed for; the manual said up to twice as
  many missed hand-overs. Five of the six links were over their allowance in each run.
- **3.2, the deadline.** A 30 ms order's failure was recorded 2.6 µs after its deadline. The client's
  3 ms margin was used up, and the recorder saw no stall of its process then.
- **5.4.** A new client had taken these three orders over, and gave up 126 to 127 ms before the
  deadline, where the check allows 120. Their node was dead until well after the deadline, so none
  could have been fulfilled. The check was left as it is.

The causes of the last two were found later.

- **3.2.** Asyncio rounds a sleep up to whole milliseconds, and for some lengths from 9 ms on, epoll
  rounds the result up again. On an idle machine 200 timers were late by 0.8 ms at the median and
  2.2 ms at most, which left 0.8 ms of the margin; the recorder sees no stall under 2 ms. Stopping
  short and sleeping again gave 0.65 and 1.3 ms, and the client now does that. The late outcome
  itself was not reproduced. A longer wait for the CPU still makes one late.
- **5.4.** `remaining_ms` is early by one margin (50 ms) and by the drift that the clocks could have,
  about 0.1% of the deadline; the new holder then takes its own margin. That is right for a lower
  bound, and the manual now gives it. The library no longer needs it on the same machine, as the
  cursor has the deadline ([lost-time.md](lost-time.md)).

`doctor` did not finish on these records in the 20 s that were left for it, and gave no result. On
the records of a short run just before that commit, it caught all 29 forgeries.

## Earlier rounds

| Round | Found | What came of it |
|---|---|---|
| No faults, 15 s | One hopeless order made a node spin for good, in the search for a quantile; 2 of 5 nodes hung. The manual lacked the truth's fields and the client's events. | Fixed, and written. |
| No faults, load average 28 | 8 of 39 time-outs of 30 ms orders came 0.2 ms late. On d:e 14 of 142 calm orders failed, with 2.4 allowed for. The modest application was refused 16 times in 24. An admissible order was called `hopeless`. | The margin's floor went from 1 ms to 3 ms. |
| About 500 faults (seeds 5 and 6), and 1% loss alone | Promises 1 to 4 held. Chances were overstated about twice, and 3 to 6 times on d:e. The modest application was refused 43% to 85% of the time. Measured orders were served at the last moment. About 100 orders a run were refused as `link_down` under loss alone. | The planner learns from missed hand-overs, paces measured orders, and says `hopeless` only at a link's best delays. |
| Seed 13 at 3e8bba3: 240 s, 74 faults, 1% loss | Chances fitted on all six links, and no `hopeless` was false. 156 of 319 calm modest orders were not fulfilled. 13 silences of over 7 s were undecided. | More protection for modest flows, and a pair every 4 s for each measured order. Later runs had no such silence. |
| One link, with every process on one core, 25 s | Processes took seconds to start, which broke 5.7 three times. A `fidelity_unreachable` refusal had no counter-offer (6.2). Three `cancel`s that crossed their orders' refusals were answered `invalid`, which the manual does not mention (0.3). | The `cancel`s are now answered `ok`. The rest is open. |

The check was wrong once: it counted `hopeless` as false for orders that only spare pairs could fill.
The worst figures for chances came from three runs at once, and were discarded.

## Two changed tests

A failed fault test may be replaced only if it was itself wrong, by one as strict.

**The calm spell in the short run (3e80107): accepted, with a reservation.** The old test demanded a
fulfilled order from a link that was whole for under a second, which nothing promises. The faults,
their seed and the checks are the same. It is looser in two ways: news has 5 s longer to arrive by the
run's end, and the calm spell alone can satisfy the demand that some work was done. In two runs on one
core no order was acknowledged until the faults had ended. So a pass says little about orders that a
fault interrupts; that rests on the long runs and the seed search.

**The audit's wait for a receiver's outcome (93a4484): the audit was wrong.** A node says `unconfirmed`
3 s after it has caught up (3.02 to 3.06 s after its restart in 12 virtual runs), and the audit allowed
3 s from the end of the fault. It now allows 4 s, only if the requester was killed, and is tested 1 ms
to each side of both limits. The run that failed, in which the node was silent for 4.5 s, still fails
the audit: that was the node's fault, mended in c867aae.
