# Searching seeds

*All but the [last section](#the-core-with-grants) is about the core before [grants](grant-or-direct.md), which has been replaced. Commit c0a837b has it.*

The promises must hold under any interleaving of faults, and a test on real processes sees a few
hundred interleavings a minute, none of which can be repeated. So the shipped code also runs on a
virtual cluster, where one seed is one small network, its orders and its faults. All times here
were taken on a busy 32-core machine.

## Where faults strike

A process's turn is a generator that yields at each step: after an input, before its sends, between
two sends, and either side of a sync. A fault can wait there. At first faults fell at random times
near an order. Defects patched into the product showed how little that finds, so a fault may now
also wait for a cue, such as a delivery, and strike 10 µs to 5 ms after it.

| Defect patched in | Seeds of 500 that found it, by time | With cues |
|---|---|---|
| Clock bounds forget drift | 244 | 231 |
| A commit counts as safe on one disk | 8 | 54 |
| A qubit is reclaimed 1 ms early | 6 | 16 |
| A sync does not flush | 2 | 9 |
| A restart does not wait before its reset | 1 | 0 (4 of 1,200 later) |
| Orphaned orders are never adopted | 7 | 1 |
| A repeated rotation is done twice | 0 | 0 (and 0 of 1,200 later) |

Each figure is for the commonest kind of failure, and the product changed between the columns. The
last defect was invisible at first, since the measurement in the same request used the qubit up. It
is still too rare for the search, and has a scripted test.

## What it found

Each has a script in `tests/virtual/test_regressions.py` that failed before its fix, but for the
planner's, which is in `tests/planner/test_duration.py`. A seed means the same only at its commit.

| Seed | Bug | Fixed in |
|---|---|---|
| 253 | An order sent into a half-open connection was never offered to the client when it came back. | ba7a693 |
| 233 | An order that was refused after both ends restarted got no verdict, and stayed `running`. | ba7a693 |
| 371 | A station that rebooted with a wrong wall clock made every deadline fire. | ba7a693 |
| 990 | An order was filed with pairs unacknowledged, so a late report of their loss voided nothing. | ba7a693 |
| 145 | A new client could not tell where its pairs started. | the `position` of `OrderIncoming` |
| 556 | A quantile of the planner looped for ever at 1e24 ns, and hung the node. | f6b2e4e |
| 40 | A restarted follower reset its memory only at the next order. | 522fb56 |
| 1722 | A declined take-over counted as the holder, and put `unconfirmed` off by a minute. | f6b2e4e |
| 1986 | A closed connection's orders were not passed to the receiver's other client. | caff9ce |
| 8873 | An application that left and came back before the acknowledgement stayed absent. | caff9ce |
| 11011 | The receiver's acceptance was on one disk only; with that lost, a key order failed. | caff9ce |
| 351 | After a spell of delay, an idle link kept its old round trip and refused everything. | caff9ce |
| 21299 | An order filed during a catch-up closed before its receiver heard the outcome. | f9871a9 |
| 12228 | A `hello` that a paused node read late made pairs arrive already expired. | f9871a9 |
| 30414 | A take-over that waited for its answer lost that long from its deadline. | bee5328 |
| 2258 | An epoch's first arm went unacknowledged if its streams were the old ones. | bee5328 |
| 9608 | A measured pair that followed the verdict went unreported after a restart. | bee5328 |
| 41454 | A corrupt archive set off handshakes at 10,000 datagrams a second. | 68d8e3f |
| 44129 | A holder did not repeat a verdict that both disks had lost. | 68d8e3f |
| 33949 | With the arm that stops storing lost, measured orders starved until the next keep-alive. | f83eda7 |

Most were in liveness and reporting, at the edge between a node and its clients. None of these
handed over a pair below its fidelity, or gave an order two outcomes.

## The long run

100,000 seeds at 40993d7 took 653 s on 8 cores, or 52 ms of CPU each. They had 794,000 orders and
15.2 million pairs, and 23 failed.

| Seeds | Cause |
|---|---|
| 14 | the last six bugs above; these seeds pass with the fixes |
| 3 | a new receiving client was told that pairs of a fulfilled order were lost (below) |
| 2 | chances missed; they pass once taking pairs late counts as a fault (below) |
| 2 | an end was away for longer than a retention time of 0.2 s (below) |
| 1 | **open**, 65573: 3 of 6 orders failed on a 4-qubit link with a 50 ms hold, where their chances predicted 0.007; the disks were slow (below) |
| 1 | 93140: the lead is killed between admitting an order and telling the follower, and the station reboots with a wrong wall clock, so no running node sees the jump |

Seeds 100,000 to 124,999 then ran at 14560e4, with all but the last fix, and none failed.

Two more runs of 100,000 fresh seeds came before the release:

| Commit, first seed | Failed | Cause |
|---|---|---|
| 14742a9, 2,000,000 | 3 | `unconfirmed` from a node that had been paused, or was turning clients away over a corrupt archive; mended in ab910c5 and 0308326 |
| | 1 | 2032281: `unconfirmed` for a client that was paused for 36 s across its node's restart, which the node cannot tell from a lost one |
| | 2 | a station reboots with a wrong wall clock while an end restarts, and a measured order fails early |
| c9673b3, 3,000,000 | 2 | 3025857 and 3056487: the wrong wall clock again |
| b7848c3, 5,000,000 (20,000 seeds) | 1 | 5015264, since mended ([first-chances.md](first-chances.md)): on a 1-qubit link, an application leaves a pair of a one-by-one order unreleased. Its node reclaims it only on hearing the other end's acknowledgement, which waits for a later datagram, here about 100 ms. 3 of 5 orders failed, where their chances predicted 0.005 |

The wrong wall clock and 2032281 were mended after the release ([lost-time.md](lost-time.md)).
Then 49,000 seeds from 6,000,000 ran, at commits from 50660dc to 5db07f7, and 7 failed.

| Seeds | Cause |
|---|---|
| 6014466 | A `link_down` refusal went into a broken connection. The retry was acknowledged, and failed at once. Mended in 5db07f7. |
| 6015267, 6021660, 6028232, 6043881, 6047084, 6048999 | After a spell of syncs of 90 to 240 ms, orders are still refused as `overloaded` 4 s later, as the node has not timed its disk again. Mended in e7581d7 ([first-chances.md](first-chances.md)). |

The last searches had no failure: 30,000 seeds from 9,000,000 at d5b5dfb, and 102,000 from 10,000,000 at
722c96e. No later commit changes the protocol.

Another 7,000 seeds had twice the faults, most of them reboots and kills. In two, an order had lost
its holder and every clock, and was still `running` when the search stopped waiting. That is as
documented, so the search now waits for a whole deadline again in such a case.

## Where a check gave way

Each of these became a limit in `docs/guarantees.md`, or an excuse in `docs/audit.md`. The next
section says which of them stood.

- **Both disks lost.** A receiver can only say `unconfirmed`, and a retry is a new order.
- **A requester frozen for 3 s.** If its connection breaks too, no node can tell it from a lost one.
- **A wrong wall clock at a station's reboot, while both ends restart.** No clock is left that spans
  the gap, so orders can fail early. The search did not draw that combination; it now does.
- **An end away for longer than the retention time.** The search keeps retention above its faults.
- **Stored pairs reported `lost` to a receiver's new client** after both nodes lost the record that
  its predecessor had them. The outcome is true, and the audit counts the case as unverified.
  Curing all of it takes a sync before every `complete`. The new client now waits for the verdict
  instead, which leaves only the case where the holder is lost too.
- **Qubits kept longer than the order said** count as a fault in the test of chances.

Wrong guesses: the first checker called a sealed order leaked before its holder's grace time was up,
and took any `busy` hang-up for a protocol error. With timers 1 ns late, a 3 µs gap between two
clock bounds looked like a spinning node.

## Reviewing the checks that gave way

Every loosened check was then read against the promises, by someone who had not made the change.
The breaches below have scripts in `tests/virtual/test_beyond_the_search.py`, which failed first.

| Check | Verdict |
|---|---|
| Qubits never released count as a fault | **It hid a breach.** They were kept until T, up to 200 ms, while the forecast used `hold_ms`. Beside such an application, 27 of 49 sensing orders failed where 1.0 was predicted. A hold now runs from when both ends have the pair: 0 of 131 fail. The check is restored. |
| Pairs taken late count as a fault | **It hid a breach.** Beside an application that always takes its pairs just before T, 22 of 37 failed against 0.5. The halves cannot be freed sooner, so the lead now learns each application's delay ([fairness.md](fairness.md)). The search still excuses it, for the first times. |
| Retention outlasts every fault | **It hid a breach.** The lead forgot a verdict that the follower never got, and the receiver heard `unconfirmed`, or nothing. The lead now files only a verdict that both disks have, for no more syncs and at most 2% more datagrams. Outages of nodes and networks are drawn past retention again. An absent application remains a true limit of bounded storage. |
| No wrong wall clock while both ends restart | **A shortfall, since mended** (93140). The order fails early and nothing false is said, but a running holder does know its deadline. `resume` could carry it, if the lead waited for the holder before failing the order. |
| `unconfirmed` for a requester frozen 3 s | Justified, but too wide: it added up short stalls, and needed no broken connection. Narrowed. |
| Stored pairs `lost` to a new client | Justified, but too wide: it needed no fault at any node. Both must now have restarted. |
| Short stalls stay in the test of chances | Mostly stricter, but stalled orders diluted the others' missed hand-overs. The unstalled ones are tested alone too. |
| Both disks lost: `unconfirmed`, and no retries | Justified: nobody is left who knows. |
| An order may be `unknown` once it has ended; `busy` hang-ups | Justified. The search still asks both ends about every order under the default retention. |
| The channel's tests, when `ONCE` became `TWICE` | Justified. They count datagrams as exactly as before. The repair of a double loss went from 1 s to 10 s by design, and a new test covers the repair on request. |
| The client's tests, and the independent check | Justified: each follows a documented change, or mends the check's own mistake. |

Reading the node found two more, both out of the search's reach. An end that lacked an order older
than its retention time told the other to forget it, which ended a running key order; the script
removes a link and puts it back. And after a new calibration of 0.8, a measured order with a minimum
of 0.9 went on to be fulfilled.

A run of 9,000 seeds then found one more (4661 at a904fa2). The node gives the verdict for an order
that it refuses after admitting it, and a kill and a lost disk could take that verdict, which left
`unconfirmed`. The refusal now waits until both disks have it.

Seed 65573 comes from slow disks. Its syncs take 1 to 8 ms, but a node with no recent decisions
assumes a hand-over of 1.5 ms, where the truth was about 10. The same three orders, over 100 seeds:

| Syncs | Decisions before | Admitted | Failed | Predicted |
|---|---|---|---|---|
| 0.3 to 0.6 ms | none | 300 | 0 | 0.4 |
| 1 to 8 ms | none | 289 | 165 | 1.0 |
| 1 to 8 ms | 8 orders | 118 | 4 | 0.8 |

Nodes now time their syncs ([first-chances.md](first-chances.md)).

## Reviewing the changes since 0.1.0

Each change to a test, the audit or the search from a2db86f on was read in the same way.

| Check | Verdict |
|---|---|
| A receiver's outcome may take 61 s, not 4 s, if the requester was killed and its node restarted | Justified, as that node cannot tell a lost holder from a paused one. But it was too wide: it covered orders that lack pairs, which the lead fails at their deadline. The receiver must now have every pair, or both nodes must have restarted. |
| The search waits 57 s longer for the last order | Too wide: it did so in every case. It now needs an application's kill and a node's, or the loss of both disks. The first narrowing forgot the last, and seed 8032307 failed it. |
| It waits a whole deadline more after a station's power cut and an application's kill | Justified, but too wide, as a node that keeps running knows the deadline. It now applies only where the wait above does. |
| A host that restarts records a `kill` of its nodes | Justified. They were killed, and the chances hold only while both ends run. The record covers 2 s from the restart, which is less than the outage. |
| `unconfirmed` for a requester frozen 3 s; stored pairs `lost` to a new client; wrong wall clocks in the draw | All three became stricter. |
| A hub's test lets a close arrive before the next `accept` | Justified. Two connections have no order between them, and the assertion is the same. |
| A new test of pacing asks for 240 sensing orders, where it first asked for 270 | Justified: 0.1.0 fulfils 210, and still fails it. |
| Tests that follow a new signature or default, or run with workers too | As strict as before. |

Reading the new code found six faults that the search cannot reach. Each has a test that failed first.

| Fault | Why the search misses it |
|---|---|
| A client lost pairs that its predecessor had been sent, and then one more. The second report took in the first, and the qubits were reset before T. | It never has two live clients of one application. |
| A request that waited on a dead link drew another application's acknowledgements there, which stalled that order. 0.1.0 has this too. | Its applications name only their own orders. |
| A hub dropped a `cancel`, and a verdict behind it, if the client hung up at once. | The library lingers. |
| A follower of 0.1.0 dropped the clock's name, so once upgraded it never closed the order. An order with no name was failed by a reboot that 0.1.0 would have corrected. | It runs one release. |
| 0.1.0 started on a hub's folder as on an empty disk, and said nothing. | The same. |
| A flood of requests that kept one node busy drove its ration to the limit, and an application that ordered 4 times a second got 0 of 30 orders. It now gets 22 to 30 beside six flooding connections, and about half beside ten. | Its requests take no CPU. |

Then 85,000 seeds from 8,000,000 ran, at commits from 658d2b5 to fbd192c, and 4,000 more with three
workers at every node. Four failed only the first narrowing above. In a fifth, 8015720, a receiver
heard that its order was cancelled, the holder's node was cut off before it could say so, and both
ends then lost their disks. The order ran again, and was fulfilled. The receiver's client now
repeats such a failure as a `cancel`. That is a race, which it can lose. The full cure is to report
no failure before the holder's verdict, and then a cancelled key order whose holder is lost would
stay `running` for days. [old-disks.md](old-disks.md) has the cure that was found later.

The two releases were also mixed on real processes: a station and both ends upgraded one at a time, in
two sequences, and a node of 26 links made a hub, each under a key order from a client of 0.1.0. Every
order was fulfilled, as were those of `order.mjs` between the steps.

## Replaying the metro

The aim was `tidewater-serial` faster than real time in one process. It takes 188 s for 60 s. The
profile is flat: node 30%, channels 18%, the virtual cluster 17%, planner 9%, client 7%, station
and simulator 13%, and no function over 2.3%. A twentieth of the metro cost 1.6 times less an order,
which points to cold caches. Turning the collector off gave 2.9 s a virtual second against about
3.1. Nothing there is worth a factor of three.

Links meet only in their nodes, so `--parts` deals them out to processes. Eight take 27 s. The two
runs agree: 681,785 and 681,783 pairs, and a hand-over p99 of 1.89 and 1.88 ms. It was not the
default at first, because a hub's links no longer waited for each other's syncs.
[virtual-parts.md](virtual-parts.md) has the split that is.

## A check that a new draw made wrong

A *patient* measured order must outlast every fault, since it has 30 s to spare and a case's other orders need 14 s at
most. Bursts broke that premise. In seed 12110511, 39 copies of one booked the link for all of 32 s, faults took 2 s,
and the last order ran out of time on a link that never idled. Measured orders are promised survival only "if their deadline
allows". The check now passes over a `deadline` failure if the link's applications got 27 s worth of measured pairs,
which no case without a burst can reach.

## After bursts were added

| Seed | Cause |
|---|---|
| 15080340 | A holder died while its `resume` waited for a link to catch up. The node took it for paused, and waited 60 s, not 3. Mended. |
| 15054234 | **A false alarm, [since mended](chances.md#true-chances-that-fail-together).** A link of 20 pairs a second made 2 in 440 ms, which happens once in 140 tries. That failed a whole burst of queued orders, each with a true chance. The audit's test took failures to be independent. |

The other failures were [overstated chances](first-chances.md#a-burst-to-a-slow-application).

**The search was not clean.** Each of the next two runs had 100,000 fresh seeds.

| Commit, first seed | Seeds that fail | Cause |
|---|---|---|
| 61d849f, 16,000,000 | 16015391, 16042805, 16086756 | `chances_overstated`. A first burst meets messages or applications that take up to 2 ms a hop. Each order takes longer than forecast, and the back of the queue fails together. |
| 2fb5641, 17,000,000 | 17097111 | `chances_overstated`, in a burst of short measured orders. Not traced. |
| | 17023977 | `needless_unconfirmed`. After two rollbacks of one end and two restarts of the other, a disk brought back an order that had been failed as `node_unreachable`. [Since mended](old-disks.md#an-order-on-one-disk-only). |

## After the mends for chances and old disks

| Commit | First seed | Seeds | Failures |
|---|---|---|---|
| 61da20e | 24,000,000 | 5,000 | 24004253, an answer that was put off for 130 ms; 24004571, where the check was wrong (below) |
| c5062ab | 24,010,000 | 40,000 | none |
| 346d6b1 | 24,200,000 | 40,000 | 24206037, [a request that waited for a replaced link](old-disks.md) |
| 905596e | 24,400,000 | 80,000 | none |
| 7efe3bb | 24,500,000 | 50,000 | none |
| 4a3e918 | 24,600,000 | 100,000 | 24697208, [a doomed order in front](chances.md#a-doomed-order-in-front) |
| eeca190 | 28,100,000 | 60,000 | none |

All four are mended. The search still finds something new in about 100,000 seeds, so more are likely.

## Reviewing the changes since a92ab27

Each change to an existing test, the audit or the search was again read by a reviewer who had not written it.

| Check | Verdict |
|---|---|
| The orders that one drought fails count as one event (8281385) | Justified: the old test raised false alarms, as in 15054234. It catches nearly as much (below). |
| The drawn retention time counts faults at time 0 (63499fd) | Justified, as the draw broke its own rule. Of 3,000 seeds it changes none in the mixed draw, and 183 in the turmoil. |
| A `failed` look-up ends a standstill, if no client gave a verdict | Justified. The order is over, and a standstill before that still counts. |
| `unconfirmed` before the deadline; `holder_not_heard` | New, so stricter. The second passes over refused orders, a stated limit. |
| 2% of mixed seeds are attrition cases | Justified. Those lose their twists, and only the added order must outlast the faults, since it books the link. |
| The search waits 60 s for a holder after a recalibration (c5062ab) | Justified: the node hung up first, and cannot see the death. It also covers a death that the node did see, but `test_recalibration.py` fails if that is forgotten. |
| An abandoned order is `failed`, not `unconfirmed` | Right, but **looser**: it lost its last assertion. A lead that filed a failed order before its verdict and deadline then passed the node's tests and the scripted virtual ones. Two new tests cover that. |
| Books that have caught up are compared after a cold epoch | **Looser**, as that epoch hides a difference in what is doubted. They are compared at once again, but for the lineage. |
| Orphaned halves: 1 s, and all 12 | As strict. The old test failed 26 of 60 runs, all in its own precondition; the new one none. |
| A cancelled stored order asks for a set | As strict. With one pair, 12 of 40 runs never reached the case that is tested; with a set all do. |
| A hub must admit 3 orders of a far application's burst, not 5 (de5f579) | **Looser, and the test was not wrong.** Over 30 runs the hub had admitted and fulfilled 6, of the 8 that the link can serve, and then admitted 4 or 5. That is the [cost of the second round trip](first-chances.md#measuring-before-admitting). The floor is now 4. |
| The planner's tests of untried flows, missed hand-overs and margins | Each follows a documented change, and has a test of the new rule in its place. |
| A first slow answer to a ping is believed up to 20 ms, not 4, and not at all past 100 ms | The test follows the constant, and is as exact. The second rule has tests of its own. |
| More tries to get an order put off; new fields in the truth; the heap's test of copied pages | As strict. The last still fails without the code that it tests. |

The test of chances was measured at b4889c2, by judging the same records with the old rule and the new. The loads were a
burst of 40 single pairs, one of 40 small measured orders, and 3 s of sensing orders at 40 a second. Seeds were from
31,000,000 for each load's first 300 runs of a planner, and from 31,010,000 for the runs of 1,000.

| The planner | Runs | Alarms by the old rule | By the new |
|---|---|---|---|
| is true | 2,900 | 7 | 0 |
| takes the link to be 1.2 times as fast (bursts only) | 2,000 | 134 | 128 |
| 1.5 times | 900 | 714 | 714 |
| 2 times | 900 | 883 | 883 |
| admits down to a chance of 0.3, and states a thirtieth of the risk | 900 | 493 | 493 |

Reading the code found one fault, which the search had missed: a client could skip
runs that [one disk alone had settled](outcomes.md#any-number-of-lost-runs). It needs an acknowledgement that travels before it is synced.

Two late seeds were traced. 19339091 is the recalibration above. In 19353853 a hub answered `drain` on its first worker's
word, while another had just hung up on the operator and so ignored it, and went on draining. It now waits for all of them.

## The core with grants

37,000 seeds from 41,000,000 ran at 8802987, and 11 failed. No check was changed. The scripts are in
`tests/virtual/test_rare_finds.py`, but for the first, which is in `tests/client/test_outcome.py`.

| Seeds | Cause | Mend |
|---|---|---|
| 41141435 (standing) | A resumed order had ended as `history_lost`, without terms. Old disks brought it back, and its lost pairs came with an order whose `terms` raised. | A client takes the terms from any status. |
| 41001978 | Both copies of the rule that gave a device back to measured orders were lost. A lost command comes with the next, and there was none for 8.7 s. | Housekeeping probes a device that owes an acknowledgement while an order is open. |
| 41110633 | One lucky ping made a tunable link plan a life of 2 ms for an application that takes up to 2 ms. The lead knew better after two periods, but the grant covered all 19. | A standing order that has lost a set is planned anew, once hand-overs are twice as slow as planned. A plan for the new delays is taken if it gathers enough sets, even if some will still be late. |
| 41011986, 41041999, 41042130, 41090979, 41110966 | A probe was given a half from under a shorter cut-off, with a margin of about 2 ms, and hops took up to 2 ms. That is luck within the stated chance: five in over 100,000 probes. But the order had life and time to spare. | Life that gathering does not need goes to the margin, up to 8 slow hand-overs. |
| 41011024, 41081065 | After a slow application, a memory of one or two qubits stayed warm with a cut-off of seconds. It made a test pair every 2 to 4 s, which would also have hidden new noise. | No memory is kept warm for more than 30 fillings. |
| 41031497 | An ordinary warm memory gave 30 test pairs a second, too few to rule out a loss of 0.08 in time. | A noisy link stops warming a memory that is not used. |

At first the wider margin counted one pair's gathering for a one-by-one order. Its warm memory then held a whole
batch less often, and the order cost 5% more bytecodes, so the batch counts.

| Commit | First seed | Mixed | Standing | Turmoil | Attrition | Failures |
|---|---|---|---|---|---|---|
| dee0519 | 42,000,000 | 7,000 | 4,000 | 2,000 | 800 | none |
| 7da03a7 | 42,100,000 | 16,000 | 7,000 | 6,000 | 2,000 | 42113400 |
| 9a44918 | 42,200,000 | 20,000 | 5,000 | 4,000 | 1,500 | 42200470, 42200876, 42206516, 42216991 |
| e06c706 | 42,300,000 | 7,000 | 3,500 | 2,000 | 600 | none |

All five are of the mixed draw, and each is an overstated chance or share. **The search is not clean.**

| Seed | Cause | State |
|---|---|---|
| 42206516 | A standing order stood still for 3.8 s after a lost device command, as the probe waited for a second round. | Mended: with a grant in the queue, the first round probes. |
| 42113400 | Sets that live for 2.7 ms, with hops of up to 2 ms. The risk of a late hand-over counted only the sets near the end of their life. | The seed passes, as a set's usual age now counts. **Partly mended**: see below. |
| 42200470 | One qubit, and an application that never releases it in 30% of the periods. It is reclaimed only after the hand-over's time limit, which costs the next period. The share does not allow for that, and the audit does not excuse it. | Open |
| 42200876 | A `rekey` ended the sessions while three heralds were on their way. The audit does not count a `rekey` as a disturbance. | Open: probably the audit should. |
| 42216991 | A tunable link of 8 qubits made no set of 6 in 40 ms, although the chance was 0.998. Its first round opened while 6 qubits were held. Perhaps the rounds then stayed out of step; that is not confirmed. | Open |

Of 200 orders for sets at fidelity 0.9, on a link of 400 qubits and 4,000 pairs a second, with hops of 0.02 to 2 ms:

| Decay | Pairs | Stated before | Stated now | Fulfilled |
|---|---|---|---|---|
| 20 ms | 4 | 157 | 109 | 65 |
| 23 ms | 4 | 176 | 145 | 112 |
| 28 ms | 4 | 193 | 180 | 165 |
| 28 ms | 8 | 173 | 150 | 121 |
| 35 ms | 8 | 195 | 172 | 180 |
| 50 ms | 8 | 200 | 197 | 200 |

So chances are still too high where a pair lives for less than about two hand-overs.

## A sweep of 100,000 seeds

These five failed at 77529f1. No check was changed. **Four are open.**

| Seed | Failure | Cause | State |
|---|---|---|---|
| 50037741 | `out_of_order` | A new receiving client was offered a standing order at position 13, and had seen no pair when both disks fell back to an earlier grant. Its `resume` had no `last_seen`, so it was told that grant's unused IDs as lost, after later ones. | Mended: see below. |
| 51005516 (turmoil) | `abandoned`, `measured_order_stopped` | An order that no receiver had accepted was acknowledged, and failed at once as `not_accepting`. | Open: the product is wrong. See below. |
| 50011768 | `chances_overstated` | Not traced. 5 of 7 undisturbed orders failed, where their chances predict 0.07. | Open |
| 50072651 | `share_overstated` | Not traced. 13 of 17 undisturbed periods were missed, where the share predicts 0.17. | Open |
| 50065227 | `still_noisy`, `not_idle` | Not traced. The link ends with a fidelity loss of 0.03, after 1,264 test pairs. | Open |

**50037741.** A client that skips an earlier one's pairs now inherits its `last_seen`, from `incoming` or `status`. Old disks
then show as they would have to the earlier client. It also reports no ID at or before that one. Without this second part,
a client that resumed from a cursor heard `unknown`, took the revived order for a new one, and reported the old IDs from position 0.
The test is in `tests/virtual/test_old_disks.py`.

Withholding the unused IDs of a doubted grant was not tried. After a plain power cut the other application may have had
some of them, and promise 1 needs those reported.

A gap remains. A node forgets an ID once its grant is closed and both applications have acknowledged it. It notes the last one
when a client leaves, but only in memory. So it has none to give if it has restarted since, or had forgotten the ID by then.

**51005516.** The receiver was dead at admission, so the follower cancelled, and said that it had never armed the grant.
The lead had restarted, and waited for the station's count all the same, while the station was down. The follower then lost
its disk, and its second answer put the whole grant in doubt. Those 29 pairs counted as a sign that the order had been accepted.
It should have been refused. A likely mend, not tried: the lead closes a grant on the follower's final fence without waiting
for the count, which it does not use in that case.
