# A review of the tests that changed after 0.3.0

**Problem.** A test that was wrong may be replaced only by one that is as strict. The fixes for 0.4.0 changed about 60 test files, the audit, the seed
search's checks and the independent check. This review was model-run, by a reviewer who wrote none of those changes. It covers them up to dd7b5f21, and [a second review](#the-second-review) covers later ones.

**Method.** Every removed or changed assertion was read against the promises. Each new excuse of the audit was switched off in turn over 3,200 fresh
seeds, to see whether the product needs it. Figures that looked worse were measured on 0.3.0 too. The cost budgets and the floors on goodput did not change.

## Looser, and restored

| Change | Now |
|---|---|
| Any reconnection, or a restart of both ends, excused a void in doubt for saved pairs. | An application must also have stood still for 2 s. No seed needed the wider excuse. |
| A restart of the lead alone excused a slow link's standstill after a reboot. The search asked for no restart at all. | Both ask that both ends restarted. |
| Two lost disks excused an early `unconfirmed` with any reason. | It needs the reason `history_lost` again, and that reason needs two lost disks. |
| test_full_machine.py no longer checked that a flood of 50 orders a second is thinned. | Each case says whether it is. |
| test_last_words_of_removed_links.py accepted a void in doubt or none. | Each case names one answer. |
| test_search.py's standing order had to be admitted in one of six lives. | It must be in two of twelve, and keep its share in each. The old and the new test both pass with the old allowance for two switches put back. |
| The seed `lifecycle` 15014337 was dropped when its bug was mended. | It is a regression seed. |
| The independent check lost two clauses of `checks/record`. | They are [back](one-independent-check.md). |
| test_regressions.py expected `overloaded` in place of `link_down`. | The reason is right, but the change had [cost the order its verdict](bugs/overloaded-refusal-gets-no-verdict.md). That is mended. |
| Four cases were called limits: a clone with the same names, a cancel with an old network file, 16,384 verdicts, and 1,024 missed outcomes. | They are known issues, each with an expected failure. The first two have an answer that is true in both runs, and the others are bounds on memory. |

## Looser, and accepted

| Change | Why |
|---|---|
| A void in doubt may cover saved pairs, where some tests demanded no void. | A missing acknowledgement [cannot be told from a loss](voids-in-doubt.md#why-no-node-can-choose). A void that is not in doubt must now be true even after a kill. |
| A slow link may stand still for 600 pairs' time after all its parts restart. | It [cannot know its tests' age](bugs/reboot-of-unknown-length-is-guessed.md), and poor pairs are no longer excused there. The outage is a known issue. |
| `unconfirmed` is allowed once the holder's node has been removed for 14 s. | [No wait is right](overdue-orders.md) both for a node that returns and for one that does not. A node that stays in the network is waited for. |
| An heir may say `unconfirmed` early: at any time if the disks may be old, and otherwise by its margin of up to 50 ms. | Another client may have decided, and the heir's outcome is due by the deadline. This review added the margin, after `overdue` 880267. Check 3.12 allows an heir the same at its deadline. |
| A node's move excuses reset qubits, and pairs in doubt. The search waits longer after a station's move. | A move is a lost disk, and a moved station has a new clock. Three of 400 seeds of `moves` need the first two excuses. |
| The drill of a silent holder allows 50 s in place of 60, and the drill of a cancel restarts the station too. | The nodes' wait is that of 0.3.0, whose manual had rounded it up. A station that kept running would settle the cancelled order. |
| Check 1.4 is undecided after a restart and a recalibration. Check 3.2 is undecided for a successor that first asks after the deadline. | A recalibration starts the station's count afresh, and nobody can meet a deadline that has passed. |
| The present disk format needs no kept ledger. | It can change until its release, and the next step of the format demands one. |
| test_short_measured_orders.py averages six seeds, with the same bound. | Over 150 seeds the chance is overstated by 0.22, as in 0.3.0, and one seed varies by 0.08. The bound is 0.25, so about one change in five to the messages can still fail it by luck. The known issues now give the true size. |

## As strict, or the old test pinned a bug

| Change | Verdict |
|---|---|
| `running` became `catching_up` for overdue orders, in seven files. | As strict. No check that looked for `running` alone was left blind, and the audit gained `left_running`. |
| Expected failures on rebooted clocks, removed links, cancels with no holder and last acknowledgements became assertions. | Each asserts an answer that is true in [both runs](limits-of-outcomes.md). Three limits lacked their two runs, and now have them. |
| A denied holder says `unconfirmed`. A cancel of an ID that another client may have used is `busy` while the lead is silent. | The old tests pinned bugs. |
| test_busy_lead.py and test_starved_nodes.py | Stricter: both roles, more seeds, an audit, and no expected failure. The audit's excuses for `cpu` did not change. |
| test_unconfirmed.py waits for a step and not for a time. test_retry_or_repeat.py and test_settling.py run 1 ms more. | As strict. Each waits for a message that the test is not about. |
| The expected failure on an old file and a lost disk went. Check 10.5 counts a verdict that was handed in. | test_missing_links.py asserts more of the first. The second is still the holder's verdict. |
| `Cluster.reload` counts a link that it leaves out as removed. | As strict. Its callers mean a removal, and test_missing_links.py covers an old file. |
| A full disk is `overloaded` with the cause `disk`, and a defect in planning is `hopeless`. | As strict, and `link_down` was false. `hopeless` does not name a defect either, but the node's log does. |

## A false alarm that stays

`closing` 780525 no longer fails, but the same case does with its seed raised by 42. A closed client's order is cancelled, and one node forgets it after its retention
time of 0.6 s. The audit takes the order for open until somebody has heard its outcome, and the other node gives that 49 µs after the first says `unknown`. The audit
does not know the retention time, so any excuse would also cover an order that is really lost.

## Tests on a busy machine

The new tests on real processes ran twice, six at a time on two cores. One failed once, as a helper of test_programs.py took a refusal for `cpu` for an
error. It now waits. Other such tests also place orders with no retry, as they did in 0.3.0.

## Expected failures that pass

Eight pass, in test_open_seeds.py, test_open_mixes.py and test_workloads.py, and none became an ordinary test. No fix aimed at them, and a change to any message's length gives a seed another life.
`forgetful` 17006839 passes only by the excuse for slow links.

An expected failure also hides a figure that gets worse. Beside a flood on one slow CPU, test_excuses.py's modest application had 72% of its orders
fulfilled in 0.3.0, and has 68% now. Those are means of eight seeds that range from 56 to 77%, so the difference may be luck.

## The second review

This review was model-run too, by a reviewer who wrote none of the changes. It covers those after 5492cd0e, which came with cheaper orders, workers and take-over.
Where a seed became a mean or a workload changed, the earlier workload ran over many seeds on 5492cd0e ("before") and on the changed code ("after"). Errors are standard errors.

### Changed seeds and workloads

| Test | Figure | Seeds | Before | After | Verdict |
|---|---|---|---|---|---|
| test_room_for_others.py, a narrow margin | Modest orders fulfilled | 96 and 192 | 0.90 | 0.82 ± 0.01 | **The mean of five seeds hid a regression**, which is described below. |
| test_goodput.py, `uneven` | Admitted orders kept, on six links | 6 | 0.991 | 0.987 | The floor of 0.983 holds on six links and on twelve, but failures rose by half. Goodput on twelve went from 0.918 to 0.922. |
| test_room_for_others.py, a flood rests | Modest orders fulfilled | 30 | 0.930, 0.897 | 0.928, 0.956 | As strict. |
| test_modest.py | Second orders fulfilled, of 20 | 30 | 15.0 ± 0.2 | 14.6 ± 0.2 | As strict. No seed is under 13. |
| test_sharing.py | Goodput, and share kept | 18 | 0.987, 0.984 | 0.993, 0.981 | As strict. |
| test_standing_orders.py, long holds | Periods over the stated share | 30 | 2.0 ± 0.4 | 1.5 ± 0.5 | As strict. A single seed fell short one time in six before. |
| test_tunable.py | Failures on a dim link | 30 | 2.2 ± 0.4 | 2.7 ± 0.4 | As strict. |
| test_full_machine.py, turns of 600 µs | Modest share, and the flood's orders a second | 12 | 0.973, 31.4 | 0.994, 31.8 | The flood is now thinned, and loses nothing by it. |
| test_full_machine.py, no disk is blamed | Refusals for slowness, at 50 and at 70 a second | 15 | 0.06, 0.03 | 0.06, 0.06 | The earlier workload is no worse. Single seeds exceed the limit of 0.1, before and after. |
| test_starved_nodes.py | Orders fulfilled | 16 | 0.74 | 0.82 | As strict. The link really refuses less. |
| test_warm_memory.py | Orders that find no set waiting | 120 | 0.3% | 0.2% | The old seed was unlucky. The usual wait rose from 1.9 to 2.2 ms. |
| test_held_qubits.py, a short hold | Runs that hand over a set while the follower's device is silent | 300 | 0.96 ± 0.01 | 0.68 ± 0.03 | The change is real, but accepted. After one unanswered `Keep`, the margin widens, and later sets need the device too. Every run passes the audit, and a sound device loses no set. |
| test_large_orders.py | Fulfilled of 25, with its first workload | 6 | | 23.7 | Its new workload is easier, but the first still passes. |
| test_short_measured_orders.py | Overstated chance | 24 | 0.24, 0.18 | 0.15, 0.18 | The test is unchanged. The share fulfilled fell by 0.04 ± 0.02. |
| test_search.py, twelve lives | Lives with a served period | 60 | 0.55 | 0.58 | As strict. No life breaks a promise. |

The narrow margin was lost when a client's first ping came to count in full, which made [far applications' first chances](bugs/quotes-untrue-at-the-edges.md) truer. With 0.6 of a ping
the share is 0.91 again. Replacing the ping's samples at the first hand-over gave only 0.85, so that was not kept. The loss is a known issue, with an expected failure over 32 seeds.
The test of five seeds is now so near its limit that any change to the messages can fail it.

### Looser, and restored

| Change | Now |
|---|---|
| The generator took any long stretch without ticks of its own code for a stop of its host. Half a second inside system calls was thus recorded as a freeze, which would leave a late outcome unverified. | Ticks in the kernel count too, and test_freezes.py has the case. |
| The search took any outage of both ends' hosts for the loss of both disks. That excused forgotten and stopped orders, and switched off retries. | Hosts that return with their disks excuse nothing, and 2,000 fresh seeds of `hosts` pass. |
| test_lying_clients.py ordered 4 pairs in place of 8. | It orders 8, and its clients answer pings. That passes 60 seeds of 60, where the old test passed 50 before. |
| The stale socket of test_lifetime.py was closed without a check that the client had let go of it. | The test asserts that. |
| Four seeds were dropped when their bugs were mended. | They are regression seeds. |

### Looser, and accepted

| Change | Why |
|---|---|
| Waits for a CPU of 0.1 ms are freezes while an outcome is due. | In half a second of busy loops, sleeps or calls into C, under 1 ms was recorded, about what the kernel counted as waiting. |
| Check 5.19 and test_modest.py allow an answer 150 ms in place of 80. | The wait was lengthened on purpose, and the changelog says so. None of the five promises bounds it. |
| The audit counts no periods after a look-up has said that the order ended. | That needs two lost disks and no holder's verdict. |
| A clone with both names and the holder's files is a limit, and no longer an expected failure. | It has [its two runs](bugs/clone-takes-live-holders-order.md#a-clone-that-keeps-both-names), and the other cases gained a second boot ID. |
| A verdict can wait 5 ms past a short hold to be sent, and 2 s to be synced. | `unconfirmed` still needs the holder's loss, and nobody is told the outcome before the sync. But the time in which its loss and the nodes' crashes lose a verdict has grown from one sync to 2 s. |
| An empty end serves before it has copied the archive. | It asks its peer about each name that it lacks, and the search now checks every look-up. The time in which a second lost disk takes finished orders can be minutes. |
| The search and test_lost_runs.py leave a list of lost runs room for 3 more, where some left none. | The link now pauses before a list fills, which needs that room. The real room is 22. |

The two tests that left test_slow_steps.py pinned a false `link_down`, and test_stalls.py asserts more. The tests that patch classes with slots assert what they did.
Check 3.4 no longer takes a repeat's `Unanswered` for a failure. That is right, since the error speaks only of its own request, and a repeat's `failed` outcome still breaks the check.
The remaining changes were read but not measured. They follow renamed code, add assertions, or take more samples.

### Expected failures that passed

Each of eighteen ran with 9 to 39 other streams of luck.

| Cases | Verdict |
|---|---|
| `lifecycle` 8240, and the crowd of test_workloads.py | They failed in most lives before and in none after, so they are ordinary tests. |
| Three seeds and two mixes | They fail in no life, and hardly did before. They are ordinary tests, though they show no fix. |
| A link that turns slow while idle | It passed only because a quicker order now meets that deadline. It fails in every life at 130 to 190 ms, so it has such a deadline. |
| The other ten | Nine still fail in some lives, and the cause of `removal` 9111077 remains. They stay expected failures, and no known issue was removed. |

## Two later changes

Someone who had written neither checked them against the promises.

| Change | Finding |
|---|---|
| The audit allows `history_lost` for an order that [a second old disk brings back](bugs/second-old-disk.md). | The allowance is sound: the order has one outcome, and the nodes' disks are those of a run in which it was served. It was wider than its reason, since a second *empty* or damaged disk also earned it, and those bring nothing back. The later loss must now be a `rollback` or a `move_back`. |
| test_rate_meter.py lets 2 of 100 seeds miss a fall to 0.75 of the rate, where none of 12 could. | Accepted. The meter misses in 3 of 1,500 seeds, two of which are among the 100, so any further miss fails the test. With other luck it catches a meter that misses 5% in 88% of cases, where the old test did in 46%. It is weaker only below about 1.3%. The promise is for half the rate within 2 s, and that test is unchanged. |

## Changes for 0.4.0

Someone who had written none of them read every change to an existing test, the audit, the search's checks, `checks/` and the load generator.
For each new allowance of the audit, a true violation was planted beside it. No budget was raised, and no floor of goodput was lowered.

| Change | Finding |
|---|---|
| The audit [allows for slow disks](bugs/audit-owed-too-much.md). | **Tightened.** It took the link's own slow answers as the excuse, without limit. With answers of 10 ms, a link could refuse a modest application every measured order while it served a flood the same terms, and with 40 ms every set. Such service now cancels the allowance, which also stops growing at 20 ms. |
| An application within its share may be in a modest order's way. | Sound. Against a share of 8 orders a second, "first come, first served" is now found from 16, where it was from 8. Below that the other application gets less than its share. A lock-out is found at every rate. |
| A leg that is `unmatched` counts as served. | **Tightened.** The reason alone hid any failure from the tests of chances and shares. The order must be a leg, and both applications must have had its set. |
| A drain excuses a wait for new test pairs. | **Tightened.** A drain of 0.1 s excused 30 s on a link of 20 pairs a second. It now excuses at most its own length. |
| A successor may hear `forgotten` for an outcome that its predecessor got (`closing` 18015847). | The audit had been wrong: the application was told once, nothing contradicts that, and no node can keep every outcome. **Tightened,** as it allowed forgetting at once. The search now holds that to the retention time. |
| Two later old disks may undo a void, and a fulfilled booking may wait behind an earlier set. | Sound. Their tests show that each condition is needed. |
| Overstayed holds, and a kill just before a submission, excuse missed periods. | Sound. A booking that a restart forgets is still found beside each, which is now a test. |
| The search waits 150 ms more for a refusal. | Sound. An admission is still due within the second, and a link that says it is busy is asked again. The bug of `archives` 74004378 remains, with a strict expected failure. |
| `checks/operations.py` allows for late answers and for refusals for `cpu`. | The first is bounded by the unanswered orders. The second was **tightened:** it passed if the dashboard counted no such refusal, or if no order of a drained link was refused as `draining`. |
| The generator wakes less, keeps to one CPU, and records through a mapped file. | No time is stamped elsewhere than before. It sees fewer freezes, so the audit excuses less. Part of the applications' gain in CPU, and about 0.1 ms of the hand-over's, is the generator's and not the service's. docs/scenarios.md now says so. |
| test_named_starts.py went from 40 seeds to 30. | The ten are back, and pass. |
| test_workloads.py and test_full_machine.py pool four runs, where they took one. | Sound, as the limits are the same. Over 24 seeds the modest share in the first is 0.884, and was 0.868 before. Single runs fell below the floor in 2 and 5 of them. Over 12 seeds of the second, 2% of the modest orders are shut out, where 6% were, and every single run is within the limit. |
| The independent check 7.2 leaves out a pause of one worker. | Sound, as the other workers serve on. It no longer tests that worker's own links, and still tests whole nodes. |
| test_groups.py lets a flood of groups get 20, where it needed 25, and a modest application must keep 0.9 of its orders, where 0.75 did. | Accepted. The first floor fell by design, as the price of the second. |
| The alert and the dashboard leave a group's failed rounds out of broken promises. | Sound for other orders. A link that carries only groups can now fail them all by their deadlines, and fire no `OrdersFailing`. |
| test_programs.py retries a refusal for `delay` as it did one for `cpu`. | Sound. Those tests are not about admission. |
| test_blocking_syncs.py orders every 3 ms, where it did every 5. | It follows a tuned constant: a node may now block while its syncs take a twentieth of the time, and not a fiftieth. It tests no promise. |
| The multi-host tests also look in a history's tail for the moment of their kill. | Sound. That restores the moment which they had before records went through a tail. |
| test_programs.py refuses the later of two racing programs whole. | It is stricter than before, when the earlier one could fail half done. |
| test_search.py shrinks five leaks, and four must come down to one order. It was one leak and two things. | The checker made this change, and a second reader accepted it. The test had shrunk another case than the one that failed. |
| The audit owes no pairs to an order that two lost disks have stopped. | The checker made this one too. It needs both the reason `history_lost` and both disks' loss on record, and a second reader accepted it. |
| Mix 9028 is an expected failure again. | It had passed only because one of its orders was admitted, which showed the audit the disks' speed. A copy with a few easy orders is an ordinary test. |
| test_room_for_others.py takes 96 seeds for its narrow margin, where it took the first 32. | The checker made this one too, and kept the floor of 0.88. Over 128 seeds the share is 0.905 ± 0.011, and was 0.916 ± 0.010 when the floor was set. One block of 32 seeds in four fell below it then as well. |
| The pairs of the real-process tests' links last twenty times as long. | The checker accepted it. On starved cores a new link's first order was rightly refused for `delay`, which failed tests of other things, also at 26d6da29. Loose checks of fidelity in those tests now hardly exercise decay. |

## The last changes for 0.4.0

Someone who had written none of them read every change from 6f97a34e to bbc246f4. One limit on size was raised, by a byte. No budget of CPU was raised, and no floor of goodput was lowered.

| Change | Finding |
|---|---|
| A station's restart excuses pairs in doubt [for 2 s more](bugs/grant-names-stations-last-run.md). | **Tightened.** The excuse now ends once the link has made a pair, as both ends then know the new run. The seed that needed it still passes. With the old choice of run planted, the bug's own test fails. |
| The usage check lets a failed order count as `failed_or_refused` after any fault. | **Tightened.** With every failure counted so, none of 100 seeds failed, and 54 do now. The order's own node must have restarted, lost the link, or given the order up. |
| The search accepts usage that is only `presumed`. | **Tightened.** With that state after every catch-up, none of 100 seeds failed, and 45 do now. Both ends must have restarted. With these three changes, 8,500 fresh seeds of all draws pass. |
| tests/bench/test_usage.py accepts `presumed` too. | Accepted. Two neighbours restart a second apart there, and a slow machine can make that overlap. The figures are still compared, and virtual tests pin each state. |
| Each failure that an outcome [waited behind](bugs/outcomes-queue-after-a-freeze.md) leaves 0.2 ms in doubt. | Accepted. That is six times the slowest measured cost, but it never exceeds the freezes' length, and the outcome is undecided and not passed. Its test plants a short freeze, none, and a short queue. A lower figure was not tried on starved machines. |
| Orders with a risk over 0.1 that fail together count as one event. | Accepted. One slow order can fail all those behind it, so one such burst proves nothing at p < 1e-6. Its test plants three bursts, failures in a row, and a lower risk, and each is found. |
| An order may fail as `not_accepting` if a fault hid it from a receiver that [had stopped accepting](bugs/brief-stop-fails-an-order.md). | Sound, but nothing tested its limits. A new test shows that a brief stop, no cut, or an order that had been offered is still a violation. With the bug planted again, its own test fails. |
| The independent check 5.5 [leaves out some refusals](bugs/small-standing-orders-keep-sets-out.md). | **Tightened, and still looser than it was.** With every flow counted as modest, four runs of 30 s all broke it, but 49 refusals were left out. It now counts those within 0.5 s after one of the flood's orders, which leaves out 16. Ten full runs of the shipped code pass. So do four short ones on four cores, one of them only just. The drill `rival-flood` keeps the old bar: 66 of 75 orders pass it, and the planted fault's 21 break it. |
| The script `modest-app-beside-mixed-flood` left checks/open_bugs. | Accepted, after one more run on nine cores. With nothing left out, 176 of 207 orders were fulfilled, which is just the old bar of 85%. |
| Five seeds left test_open_seeds.py. | Accepted. All five pass now, so they tested nothing. One's bug is mended. The three causes of the others remain, and each has a known issue and a strict expected failure, in test_vouching.py or test_unforeseen.py. |
| The mixes 261900 and 9100177 left test_open_mixes.py. | Accepted. They are not mended, but fail in only one life of 16, and could never fail the suite. Their known issue stays. Three other mixes are now strict, over up to 16 lives. |
| test_doubtful_chances.py lets a burst's ninth order be refused. | Looser, and accepted. The test is of stated chances, which are now lower, and it still compares all nine places. It now says outright that eight must get in. |
| test_reservations.py allows 18 bytes, where it did 17. | Accepted. A reservation has one more delay, of one byte. |
| `benchmarks.growth` allows three tables to grow. | Accepted, as the code caps each. That benchmark might not notice if a cap went, so the one of `FailedOrders` now has a test. |
| The `cluster` fixture waits until its links are quick, and two client tests retry a refusal. | Accepted. Those tests are not about a new link's first order, though they now say nothing of it. |
| test_interrupts.py tests the client's own lock, and test_lifetime.py interrupts another call. | The first is stricter, as it now strikes every line. The second fails if `connect` does not close the client. |
| test_compact_heap.py allows 0.5 MB of names in the heap before any module loads. | It follows the design. The limit on the whole heap fell from 6 to 5 MB, and now holds on Python 3.14 too. |
| test_short_measured_orders.py gives an order 1.2 times its usual time, where it gave 1.3. | It is stricter. |
| tests/takeover/test_open_cases.py is gone, and a hub of 256 links expects 12 workers. | Both cases are mended, and are ordinary tests now. The number follows a tuned constant. |

A new test of Ctrl-C in `receive_group` found [a bug](bugs/interrupted-receiver-gets-released-set.md) at once.

## After the review

| Change | How it was checked |
|---|---|
| The JSON recorder reads a tunable link's `fidelities`, and the silent holder's drill goes on answering pings (03341293). | A second reader found that no bound had changed. The seeds that had failed then passed. |
| `test_every_target_can_be_read_from_a_report` supplies two new figures of `storm`. | Its assertion is the same, and each figure has a new test. Only its author checked this. |

## Restoring the checks after 0.4.0

This review was model-run, and its reviewer wrote none of the changes. This covers 37ab9283 to 7e967a84. "Forged" means hand-made records, and "reverted" means that the old allowance was put back.
Of the 13 checks that had given way for 0.4.0, three are restored, one is restored in part, five are narrowed, and four have their old limit back only as an expected failure.

### The 13 checks that had given way

| Change | How it was checked | Verdict |
|---|---|---|
| 1. Risky orders that fail together | Reverted: 4 tests fail. A forged link that attempts nothing passed until 7e967a84, and is now caught. | Narrowed. It needs attempts and a slow order in front, but no bad luck. |
| 2. Check 5.5 | Its three forgeries are caught in a real run of 35 s. | Restored. It is weak in short runs: 28 failures in 82 orders passed. Five split nodes on two cores broke it, mostly by refusals for `cpu`. |
| 3. Slow disks | An excuse with no measurement fails 2 tests. Forged slow syncs or CPU waits beside quick answers excused 80% of refusals until 7e967a84, and are now caught. | Narrowed. It needs both a measurement and slow answers. |
| 4. Outcomes that queue in a freeze | Reverted: 2 tests fail. | Narrowed to 0.05 ms. A slow CPU can still get 0.2 ms. |
| 5. An heir's early `unconfirmed` | Reverted: 2 tests fail. | Narrowed as asked. |
| 6. Resets during a move | Reverted: 3 tests fail. | Narrowed as asked. |
| 7. Decay on real processes | A client that states half the decay fails all 5 tests, and one that ignores `deliver_by` fails 2. Five copies passed at once on one core. | Restored, with a link's first order. |
| 8. Dropped seeds and mixes | Read only. All five seeds and both mixes are back. | Restored in part. Rare ones are still seeds, and not all have a small test of their cause. |
| 9. test_large_orders.py | Refusing half of the orders fails the new floor. Refusing a fifth passes it, but fails the quicker workload. | The old workload is back. Its limit of 23 is an expected failure, and only 14 is enforced. |
| 10. test_goodput.py | Refusing a tenth of the orders fails the twelve links. No fault was planted in the six alone. | The six are back. Their 0.983 is an expected failure, and 0.976 is enforced. Their goodput needs 0.917, not 0.92. |
| 11. test_full_machine.py | Refusing 40% in one life is caught. Refusing 20% is not. | The flood of 50 is back. A tenth for each run is an expected failure, and a third is enforced. |
| 12. test_room_for_others.py, test_workloads.py | Refusing 20% in one life is caught beside a resting flood, and in a crowd. Beside a patient order, 100% in one life and 9% in all are caught. | Each has a floor. That beside a patient order is only 0.1, and its old 0.8 is an expected failure. |
| 13. Check 7.2 | A real split run judged 7 orders beside a paused worker. Both forgeries are caught. | Restored. |

### Other changes

| Change | How it was checked | Verdict |
|---|---|---|
| A leg's hold counts from its last pair. | Forged: a fulfilled leg is delivered after its hold has run out, and reset 1 µs later. 0.4.0 catches it, and this audit does not. | **Looser.** No check was found that a group is the application's for `hold_ms` after its delivery. |
| An `unmatched` leg is served once the hub's client has reports of its set. | Read only. | Looser. It once needed both ends to have the pairs. |
| A cut prolongs a restart's excuse for resets. | A forged reset 58 s after a restart passed beside 2% loss, a delay or a slow disk until 7e967a84. All three are now caught. | A new, narrow allowance that needs a recorded fault. |
| Refusals for `cpu` need a measured load. | A node that spun on 16 idle cores excused 55 forged refusals until 7e967a84. They are now unverified, as in 0.4.0. | Stricter on idle CPUs, and looser on full ones. |
| The bench records a stopped process as paused. | A real crashed child counted as a pause until 7e967a84, and no longer does. | A new allowance, on the kernel's word. |
| An order with all its pairs does not stand still once it is `unconfirmed`. | `overdue` 400045261 was played in 60 lives. | Sound, but **the false alarm remains** in 5, such as life 111. There the answer comes only at the deadline. |
| A drain excuses measured orders of over 5 s, and lets shorter ones finish. | Read, with its tests. Both seeds pass 60 lives. | A new allowance that needs a recorded drain. |
| Joined freezes, a booking behind a short order, a refusal at a removal, a late probe, and a cancelled order's retention | Read. Each one's test also has the fault without the cause. The first four seeds pass 60 lives. | New, bounded allowances. |
| Two lost disks excuse only later answers. A host's loss excuses only its present nodes. | Read only. | Stricter. |
| The audit checks stored outcomes, in place of `operations_done_once`. | Its planted faults are caught with 12 other seeds. | Stricter. |
| An open bug's script that cannot set up fails CI. | A planted exit 2 and a failed import fail. Exits 0 and 3 warn. | Stricter. |
| Expected failures are strict. | Those of four files were played with 12 other seeds. | Stricter. One can pass by luck. |
| The test of a killed host allows pairs in doubt that were never made. | Read only. | Slightly looser. The count must be exact. |
| test_standing_refusals.py records the load that it pretends. | Read only. | As strict. |

The rule for `unmatched` was [narrowed again](bugs/checks-of-groups-gave-way.md) afterwards.

### Allowances that still rest on the product

- CPUs that the service itself fills excuse refusals for `cpu`. Those were once counted as unverified. In the virtual cluster one full process is enough.
- The nodes' own waits for a CPU count towards a slow disk, up to 20 ms.
- A leg's hold is the one that the library chose, and the test of a killed host goes by the node's mark `in_doubt`.

### Tests that can fail by chance

Virtual runs repeat exactly, so these fail only after a change that alters their luck.

| Test | Such changes after which it fails |
|---|---|
| test_open_seeds.py, `overdue` 400045261 (new) | 5 of 60 |
| test_unforeseen.py, a slow spell in one direction (new, strict, one life) | 2 of 112 |
| test_room_for_others.py, a patient order | By resampling 384 lives: 5% for the mean of five, 3.5% for that of 96, and 0.3% for the new count |
| test_short_measured_orders.py, one more step, `disk_slow-a-30-1.5` (old) | 2 of 12 |

No new test was seen to fail through a machine's speed. With all three open bugs' scripts on one core, two showed their bug and one said that it was too slow.
But an uncaught refusal or timeout of a client in a script is exit 2, which now fails CI. So is a `rollbacks` drill that breaks another check and not 8.7.

## Tests that the fixes to 0.4.0 changed

The independent test of each fix also read the tests that it had changed. Faults were planted only where a row says so.

| Change | Why | The second reading |
|---|---|---|
| test_budgets.py allows 260 to 850 more bytecodes an order. | Verdicts are synced at once, and orders record their applications' generations. | It is looser, by the measured cost. |
| The tests of resting verdicts, patience and blocking syncs are gone. | So are those mechanisms. | Five checks of other things had gone with them. 546920f1 put them back. |
| test_archive_copy.py demands exactly two parts from a busy node, and not at most one. | The faster copy is the fix. | It is exact, but checks no order's outcome. |
| test_lost_hosts.py exports before a move to a third host. | That move had skipped its drain, and must now be refused first. | It is as strict. |
| The flood of 2 × 8 in test_groups.py pools four seeds. | 0.4.0 missed its bar in 7 seeds of 24. | It was looser. The old seed and bar are back, and the bar for every life is an expected failure. |
| G2 and G3 of checks/lost_hosts, and the audit's `unmatched`, allow for rounds that do not count. | A receiver now gets its set before the verdict. | Planted faults passed. [Both were narrowed](bugs/checks-of-groups-gave-way.md), and catch them. A third reading found `unmatched` still looser for legs that are not chosen. |
| Raw clients in test_repeats.py and test_delayed_requests.py answer pings. | A late take-over or drain waits for a `pong`. | The first keeps its assertion. |
| `test_a_repeat_of_an_unanswered_order_is_told_to_try_again` pauses for 5 s, and allows 1.5 s. | It had demanded a false `link_down`. | It is acceptable. No test covers a short pause. |
| test_roll_call.py asks after 50 s and 90 s. | A farewell now lapses after a minute. | It follows the documented change. |
| NetQASM's test of a vain wait has a partner that sleeps. | A partner that has ended now fails the wait at once. | It is as strict. |
| `test_a_standby_takes_a_node_only_once…` exports to the node's host first. | It had demanded an outage for a secret that no host had. | It is as strict for its bug. |
| The test of an interrupted upgrade waits for all four hosts to restart. | It had waited for an empty list of hosts, so its order raced the restart and failed now and then. Stale reports were a wrong first guess. | Nobody else has read this change. |
| The seeds of mended bugs must pass. | They were expected failures. | It is stricter. |

Four bug scripts cannot set up after their fixes, and have successors that differ only in that step: those of
[late qlink measurements](bugs/qlink-measures-below-minimum-fidelity.md), [a move without its drain](bugs/move-skips-drain-of-running-node.md), [an edit before a restart](bugs/edit-before-restart-blocks-revocation.md) and [a retired secret](bugs/retired-secret-still-opens-removed-link.md). Only the first has had a second reading.

### The second batch

Readers who wrote none of these changes judged them. They planted no faults.

| Change | Why | The second reading |
|---|---|---|
| A measured order's budget rose by 100 bytecodes, and a refusal's by 10. | The lead checks its wall clock. | It is looser, by the measured cost. |
| The tests of the compact heap and of shared pages are gone. | So are those mechanisms. | Nobody else has read this. |
| test_generations.py asserts who owns a former application's orders, and reverses two expectations. | They had pinned two bugs. | Both reversals are right. Its stand-in for a supervisor hid a further bug. |
| test_small_print.py checks lists and look-ups, and no dialect. | The translation is gone. | It had dropped the check that the order was seen at all, which is back. |
| test_moves.py's waiting move asks with `until`. | A move now does so. | It had dropped the check that a plain pause survives `drain`. As in 0.4.0, it does not. |
| Three tests of planning faults expect `catching_up`. | `hopeless` was the bug. | It is as strict. |
| Tests of forgotten orders expect `unknown`. So does that of an admitted order which is then refused. | The contract allows `unconfirmed` for neither. | It is as strict, once test_open_losses.py had pinned the value. |
| A lifeline from another boot proves nothing. | A copied disk looks the same. | It is as strict. |
| The test of the last 4,096 failures became a property test. An order within a range is `unconfirmed`, and not `failed`. | A range covers fulfilled orders too. | It is stricter on what is kept, and weaker on the answer. It does not check the real station's bound. |
| Two tests of gaps in test_last_words.py lower `MAX_NAMED_PAIRS`, and the script of the late pairs' lock-out became two tests. | The bound has risen. | They are as strict, but no longer test the library and the node together. |
| The tests of usage let days pass on both ends' clocks. | One clock alone is overruled. | A first version had switched the calendar off, and was replaced by one that is no weaker. |
| The test of two groups at the same sensors holds for 1 s, and not 20 ms. | It must not depend on the machine's speed. | It is looser, and missed that turns add up. |
| The test of a void set demands no bits, and not `GroupFailed`. | The bits are now withheld. | It covers no set that comes before its turn. |
| NetQASM's test of early pairs waits for 1 s, and not 60. | That wait now always runs out. | It still catches its bug, but not what remains of it. |
| The random programs may get `None`. | A later release can take a half first. | That was weaker. The qubit must now be reported gone, which a third reading found stricter. |
| The random subroutines have more kinds of step, so their seeds draw other cases. | Three bugs needed those steps. | It is as sensitive, but had lost two kinds of case, which are back. |
| A start without etcd needs the neighbour's host too. H7 of checks/lost_hosts gives the present host its token first. | The rules have changed. | H7 is sound, but a part may now go to a standby that lacks a secret which no host has. |
| The stand-in of test_fresh_answers.py says that its link is not too slow. | A report now asks that. | Nobody else has read this. The assertions are the same. |
| `flip_bits` reads empty logs a second time. | A checkpoint between its two reads probably made it fail once. | It is as strict. |

### The third batch

Readers who wrote none of these changes judged them, mostly by reading.

| Change | Why | The second reading |
|---|---|---|
| The tests of waiting for new standbys are gone. Five expected failures became tests of a restored host. | [The machine's memory](start-without-etcd.md) replaced that rule. | It is acceptable. The test now also asserts why the host waits. |
| The expected failures for a neighbour's restarted `up`, and for a cut-off host's token, asserted limits. | They were thought to be proved. | Neither proof covered its test. Both expected failures are back. |
| Two expected failures for a removed link became a test that either disk brings its records back. | Both copies were on lost hosts. | The limit is shown. |
| The test of a move of several nodes watched only the first drain. | A move has two. | It was weaker, and hid [a bug](bugs/move-pauses-all-behind-one-nodes-old-outcomes.md), which now has its own test. |
| The expected failures for a hub's partial report and for a repeat in a container were dropped. | They were taken for limits. | The first is no shown limit. Both are back. |
| The test of a stuck read blocks a real one, in a directory alone. | The old one demanded one design. | It was weaker, so test_stuck_disks.py now tries a real node. |
| The tests of hang-ups and releases at a hub moved, and pass. | Those bugs are fixed. | They are as strict. |
| Three tests of NetQASM's futures demand an error, and not a value. | Those uses are refused. | `test_an_array_begins_with_the_outcome_as_of_its_call` is weaker, as it had passed with the right value. |
| Three tests of groups lost a set's delivery, a time bound and a way of passing pairs. | Their calls changed. | They were weaker. All three checks are back. |
| The test of a handler's error raises its signal inside the library. | Generators now run outside the lock. | It is stricter. |
| The test of bookings lets one flow reach 56%, and had dropped its third flow's long order. | The reserve is only lent. | That hid [a regression](lending-the-reserve.md). The assertion is back. |
| The test of 1,000-pair orders takes five seeds, and had let one fall under the floor. | Its seed flipped. | It was weaker. Every life has the floor again. |
| Three seeds and three mixes left the expected failures, for plain tests of few lives. | They passed in 32 to 2,000 lives. | It is acceptable, but so few lives would often miss a relapse. |
| The bytecode budgets rose by 10 to 450, which is up to 3.5%. | The new checks cost that. | They are looser, by the measured cost. |
| The tests of bookings and holds let small flows keep a quarter of the reserve. | Small long orders were shut out. | They follow the rule, but guard less than the contract's quarter. |
| The test of a deadlock on a role's own queue is an expected failure again. | Its fix failed sound applications. | It is weaker, as it has lost the case of an ended far role. |
| `test_filters_choose_rows` expected `presumed` for a new link. | Two lost disks look the same. | It pinned a regression. The change and the test were undone. |
| The planning test replays 48 s, and not 6. | Fresh pairs shortened its hand-overs, so 3 seeds of 20 failed. | It is as strict. Hops that were made 15% too short fail it. |
| CI's short runs of the independent check leave out 2.9, and two of them 5.7 and 5.19. Checks 6.2, 6.4 and 11.1, `share_denied` and `standstill` each have an allowance, and a starved part counts as paused. | [They broke on crowded machines](checks-on-crowded-machines.md). | Three were too loose, and are [narrowed](#the-allowances-for-crowded-machines). |
| The test of alerts expects none for `over_receiver_limit`. | It pinned [a false alarm](bugs/receivers-limit-fires-serves-nobody.md). | It is sound, and fails with the old rule put back. That a receiver which never reads fires no alert is a known issue. |
| The test of a stuck read places one more order before its first kill. | The kill could come within a checkpoint, whose file a start then drops. | It is as strict. A node that does not name the file fails it. |

### The allowances for crowded machines

Their reader wrote none of them. Nobody else has read the narrowed forms, or the [excuse for measured waits](bugs/checks-miss-waits-for-a-cpu.md).

| Change | How it was checked | Verdict |
|---|---|---|
| Short runs leave out 2.9, 5.7 and 5.19. | Each one's forgery is caught in a real run of 20 s. | Accepted, as they time the machine. Long runs judge them. |
| 6.2 asks three times. | Read only. An offer that is refused half of the time would pass seven times in eight. | **Narrowed.** It asks again only if the kernel counted a wait of over 1 ms at the node. |
| 6.4 lets a slow node serve a flood. | A real node without the limit breaks it. | Sound. A node that takes so long sees the requests within its limit. |
| 11.1 lets the JSON client's unanswered order count as `failed`. | Read. That client did not follow the protocol's manual, which asks for `submitted`. | **Narrowed.** It now sends that, and only lives that keep an earlier manual are excused. |
| `share_denied` counts the largest burst once. | Read. Its tests plant two bursts, a burst with six more orders, and a flood. | Accepted. Orders within 2 ms are not independent trials. One needless refusal of a whole burst passes. |
| `standstill` ends at an `unconfirmed` order's last pair. | Read. Its tests plant a missing pair, a late one, and an order left running. | Sound. |
| A starved part counts as paused. | Only the parts' main threads counted as the service, so its own threads or its applications could excuse a node. | **Narrowed.** Every thread of the replay counts, and test_gauge.py plants both cases. |

### The last batch

These were only read, by someone who had not written them.

| Change | The second reading |
|---|---|
| The test of an overtaken move follows the new arguments of `drain`. | It is as strict. |
| The test of nodes that drain together looks at every unpaused report. | It is as strict, and fails if it never looks. |
| The expected failure for a node that is paused behind another became tests/takeover/test_pauses.py. | It is stricter, as it bounds the pause. Where all nodes save in the end, it bounds only the quickest one's. |

### Tests of the clients in the last batch

Nobody else has read these changes.

| Change | Why |
|---|---|
| The test that an old TLS connection is renewed is gone. | Its change [was undone](bugs/rotation-fails-stored-orders.md). The old bug keeps its expected failure. |
| `test_another_client_gets_no_void_bit_by_a_bare_id` is no longer expected to fail. | The bug is fixed, and the test's body is the same. |

A later reader found `test_a_move_that_is_overtaken_leaves_the_successor_undrained` weaker than it was. It no longer overtakes a node that is already drained or paused.

## Checks that changed for 0.6.0

[One entry](strict-checks.md) has the reasons. These changes are looser in some way.

| Change | What it could hide |
|---|---|
| In 0.5.0, CI's short runs also left out check 11.3, which this page did not say. | Nothing now, as they enforce it again. They leave 11.9 and 11.12 to the long run. |
| The test of growth holds six more tables to their caps, and not to a slack of 40 objects. | One entry of such a table could grow, or could outstay its age. |
| Checks 2.9, 3.2, 5.2, 5.5, 5.6, 5.7 and 5.19 allow for measured stalls. | On cores that other work fills, they decide little. CI gives the run 16 of its own. |
| `doctor` tries a forgery on up to three orders. | A check that misses it on some orders passes. |
| Check 6.2 also asks again if an answer took over 5 ms. | A slow node gets three tries. |
| The audit allows for the wait for the record store after both ends have restarted. | An order could wait so long although the store had answered. |
| A retry that makes a second order after two old disks counts as a reuse of its name. | Such an order is held only to check 1.2, as an heir's repeat already was. |
| Four weakened tests keep their lower limits: test_large_orders.py, test_goodput.py, test_full_machine.py and test_room_for_others.py. | The product still misses the old limits. Each of those is a strict expected failure with a known issue. |

## Changes for 0.6.0

**Method.** A model that wrote none of these changes planted faults in a copy of the product, and ran the checks that each concerns.
Where a test's workload had changed, the same fault went into 0.5.0 too. That comparison found what reading had not: two tests whose assertions were untouched had stopped reaching their rule.
No cost budget or floor on goodput changed. Every expected failure is strict, and one that names no strictness now is so by default.

### The checks that were to be strict again

| Change, and why | Planted fault | Verdict |
|---|---|---|
| The test of growth holds each bounded table to its cap, as it had failed on most seeds. | A table with no cap, three that ignore theirs, an expiry that never runs, and a list that grows inside a capped entry. | **Mended.** It missed the last, which 0.5.0 caught, and now measures the tables inside entries. It passes 40 of 40 seeds. It does not fill the two caps of `UntoldOrders`, whose limit test_last_words.py guards. |
| The cases of billing after old disks are all enforced, and read the store. | An old open copy gets a second row. No copy gets a row. The first copy wins. | Caught by 17, 44 and 2 of the 83 cases. Other tests catch a store in which the last copy wins, or no row is superseded. |
| Full CPUs excuse a refusal only if other work filled them. | A node spins, and refuses every order for `cpu`. | The 40 orders are unverified, where 0.5.0 passed them. On idle CPUs the refusals are a violation, as before. |
| Each refusal of a burst counts. | An idle link refuses 25 orders at once, and one later. | Caught, where 0.5.0 passed. Losses that all lie within one second still count as one event. |
| One long run enforces the independent check's timed rules. | Late reclaims, outcomes 2 ms late, failed orders, a modest application that is refused or kept waiting, a link that is out for 2 s in 8, and a false `presumed`. | Rules 2.9, 3.2, 5.2, 5.5, 5.19, 5.7, 11.12 and 11.3 broke, in runs of a minute on three cores. The long run itself was not run with a fault. |
| Orders that met a measured stall may leave a rule undecided. | The lead refuses two thirds of the modest orders, on crowded cores. | **Narrowed.** The long run would have passed, also for waits that the service caused. Only other work now excuses, and an undecided rule makes the run a skip. |
| The overtaken move also meets a node that is already drained. | The successor inherits the drain. The warden follows the node to its standby, and leaves its drain there. | **Mended.** It caught only the first. A new test pauses the node, and catches the second. |
| Bookings leave a whole quarter. | They leave 19% or 23%. One order may take 75%. One flow gets only 53%. Small flows are left more. | Each is caught. |

### Admission

One flow's lasting orders now stop at 56% of a link, so twelve tests place smaller ones.

| Change | Planted fault | Verdict |
|---|---|---|
| The booking beside other flows' holds went from 74% to 56%. | No booking can spare any time. | **Restored.** Only 0.5.0 caught it. Two flows now book 71% together. |
| The first booking beside a light flow shrank likewise. | Bookings ignore the time that light flows use. | **Restored.** Only 0.5.0 caught it. The rule now matters only for loans, so a case with brief bookings was added. |
| Six of twelve modest key orders must get in beside a long booking, where eight had to. | The room for small flows grows. | **Looser, with no proof.** Eight would fit outside the quarter. That limit is back as an expected failure. |
| That test's first order of 74% is refused. | None was needed. | **It hid a loss.** A standing order may still book 75%. Beside one, 0.5.0 admitted eight such key orders, and this release admitted none. That is an expected failure now. No rule can allow such an order, keep the quarter for every later newcomer, and admit those too. |
| The other smaller orders. | An absent reader counts as present, a quote remembers an old flood, a retry time ignores bookings, a removed application keeps its orders, and an order on a noisy link is served or loses its place. | Both versions catch each. No fault was found that either version of the stalled reader's test catches. |
| A refusal for darkness needs 0.6 s of it, as orders wait out less. | The wait is 0.9 s, or none. Orders are admitted in the dark. | Each is caught. |
| New tests hold short orders to their chances. | The planned spread is halved, or nearly trebled. | Each is caught, and 0.5.0 fails three of the eight cases. But real processes then showed false chances beside a warm memory, which needed a fix and another test. The case `warm` rests on lucky seeds: it is reported to miss its floor of 80% served on five of eight. |
| A start that has passed is `hopeless`, and a quote waits for a second. | No start is too near. The line has no bound. | The changed tests catch each. |

### The nodes' records

Nodes keep no usage now, so these tests read the record store. Another model, which had not written the changes, planted the faults.

| Change, and why | Planted fault | Verdict |
|---|---|---|
| Expected failures on old disks became tests that pass with a store. A replaced receiver and a late backup expect the true answers. | The ends ignore the store, or a second admission. A backup brings no pairs. | Each is caught. |
| Tests of gaps, of leaving and of removed links follow the store. One loses two hosts that do not hold both twins. | Two empty disks mark no loss. A node always counts as up to date, or never asks the store. | Each is caught. |
| With both clocks decades wrong, the state was no longer asserted. | Those hours have wrong pairs. | **Restored,** with the figures. One state is worse than in 0.5.0, and is a known issue. |
| The fixtures of usage asserted only that there is no gap. | No span is sent. | **Restored.** |
| The search lets clocks jump in a quarter of its seeds, and judged no state in those. | None was needed. | **It hid a bug.** Two clocks that went back made a loss `complete`. That is mended, and only test_wall_clocks.py finds it. |
| The search checks rows by name, where it compared the ends' totals. | A copy that one disk has counts as safe. No row is superseded. | The first is caught by a new rule. The search misses the second, which tests/records and test_third_copy.py catch. Its rule on exact figures had hardly ever applied, and is mended. |
| The search allows a named gap after a full disk, which keeps no expired order. | Such a gap is not named. Every hole counts as a loss. | Accepted. test_recording.py catches the first, and the search the second. |
| The expected failure of a refused burst ran its failing life first. | None. | **Mended.** Its 40 sound lives had never run, and must now pass. The failing life changes with the trace. |
| Old ledgers are billed from the store. | Old rows are left out, or count twice. | Each is caught. No test opens the usage of format 6 with one end alone. |

The deleted tests of the shelf, of sheets and of the station's memory were not read again.

### Other changes

| Change, and why | Planted fault | Verdict |
|---|---|---|
| The audit excuses the wait for the store after both ends restart, even if the store answered at once. | The wait is a seventh of the time, or 7 s, or outlasts the answer. | Accepted, as test_third_copy.py catches each. |
| Hosts carry out moves, so the tests that patched the command's own drain went, or use `--now`. | A node runs while etcd holds its move. Sets are not skipped. Ready nodes stay paused. All are paused at once. | The new tests catch each. |
| The test that a replaced process gives no figures went with the nodes' usage. | A client believes a replaced recorder. | **Restored** for recorders. |
| The test of `presumed` first billed an order. | None. | **Restored.** The earlier set-up passed 12 of 12 runs, so both are tested. |
| Made-up counters carry `broken`, which the node now counts. | The node never counts it. | **Mended.** The alert still fired, as its link fulfilled nothing. A second case fulfils some. |
| Applications have IDs, so the tests of guessed generations went. Nodes are told of revocations. | A namesake owns earlier IDs. A revocation is not saved. | Each is caught. |
| An edit that etcd refuses is taken back, and etcd has a new layout. | The edit stays. A forged value is believed. | Each is caught. |
| A qubit is its client's until that passes it on. A clone that keeps its names is a stated limit, unless the holder is told of it. | Any client may use the qubit. The holder ignores that setting. | Each is caught. |
| Tests of clients of 0.1.0, of hosts of 0.4.0 and of old module names went with their code. | None. | Accepted. One expected failure, on going back to 0.4.0, went because that step is no longer offered. |
| Check 6.2 also asks again after a trip of 5 ms, 1.9 excuses a name that two old disks forgot, and a missed forgery is tried on two more orders. | None. | These are slightly looser, and were only read. |
| Lists of processes include the recorders, a flood keeps 8 examples and not 16, a moved key order is four times as long, and made-up IDs have a `~`. | None. | As strict. They were only read. |

**Still not enforced in CI.** Rules 3.17, 3.25, 3.26, 10.3 and 10.5 need heirs and quiet cores, and the long run has no heirs.
No test in CI forges a record against rules 2.9, 3.2, 5.2, 5.5, 5.7 and 5.19, as that took longer than the run. `doctor` does so by hand.

**One promise was traded.** With two old disks, the record store has replaced the station as the witness of a failure. It outlasts the station's restart.
But with the station running and both recorders down, a cancelled order was fulfilled in four of four lives, and in none on 0.5.0. That is a known issue.

## Changes that came with tickets

**Method.** A model that wrote none of these changes read each, and planted faults in a copy of the product. Where a seed or a limit had moved, it ran the test's workload on 850018ff too ("before").
No cost budget rose. The floors in `benchmarks/targets.py` follow the present targets. Nobody else has read the narrowed forms, which pass 1,200 seeds each of `tickets` and `lanes`.

### Looser, and narrowed

| Change | What it hid | Now |
|---|---|---|
| A double crash excused doubt, `history_lost`, false voids and pairs never made, for any earlier ticket. | An order that both disks had held for 18 s could be called in doubt. | The crash must begin before 3 calm seconds have followed the order's end, unless both disks were lost. tests/audit/test_tickets.py forges two cases. |
| One doubt let the search accept any gap on its link. | Gaps that a planted fault made 10 s too long. | Gaps must end within 5 s of the last fault. In about 400 seeds with such gaps, the latest ended 2 s after it. |
| Two old disks on one link excused `in_doubt` on every link. | A lane that is never retired on a sound link. | Only the ticket's own link counts. |
| The expected failure for a flood after light traffic was deleted, as its four lives could pass by luck. | 16 lives have 16 failures where 1.4 are stated. Before, they had 185. | It is back, and pools its lives. |
| The test of a sudden flood audited one of its twelve lives. | Nothing. | It audits all. |
| The mix 9028 got syncs of 16 ms in place of 8. | At 8 ms six lives of six get `share_denied`. Before, five did, and the test ran the sixth. The link now fulfils about 150 orders where it fulfilled one. | That mix is an expected failure. |
| A short measured order has 1.7 times its usual time, which has halved. | Nothing, as each deadline is tighter in milliseconds. But the expected failure at 1.3 no longer showed a low chance, as no order can make that deadline. | It has 1.6 times, and that expected failure is gone. The test of the seal traded its two shortest deadlines, which no order met, for longer ones. |

### Accepted

| Change | How it was checked |
|---|---|
| Floods of groups must leave a modest application 90% on average, and no longer in each run. | Twelve seeds give 0.934, against 0.932 before. Two of them are under 0.9, and none was before. |
| Chances of short orders are judged over three seeds, each after its first 10 s. | A spread that is 2.7 times too wide fails it. A halved spread passes it, but fails the new test of lucky spells. |
| The search has 400 seeds to find a disk that keeps its archive to itself. | Seven of 200 seeds find it, before and after. |
| A restart counts as planned only if the node says that its last sync succeeded. | The search misses a node that never makes that sync. test_ticket_books.py catches it. |
| Two regression tests have deadlines of 1,100 ms. | The test of filing fails when either rule that keeps its order open is removed. The other got no fault. |
| The tests of the general review, of one stall and of key renewal were replaced. | Their successors catch a flat order that is not shared, lateness that fades ten times too slowly, and a key that is used twice as long. |
| The independent check excuses notices, restored rows and an echo that a lost disk took. | These were only read, against the promises. Its own forgeries show that notices, `history_lost` and restored rows need the crash. |
| The audit allows an early `unconfirmed` once the receiver's node has been without the requester's for the retention time. Checks 1.4 and 1.16 allow a ticket whose first crash came before its order. | These were only read. The first needs that very removal for the whole time, and the second needs a double crash and a mark of doubt. |
| A second long run has heirs, and leaves the other timed rules to the first. | No run with heirs enforced those before. |

### What is left

- **The second long run's modest application does not ask for too much.** In 70 calm seconds it asked for 12 of the link's 200 pairs a second, beside nine flows that each asked for over 25. It lost 24 of 105 orders, 19 of them refused for `queue`.
- **One figure got worse behind its expected failure.** Beside a flood that fills a slow CPU, 6.3% of a modest application's orders are refused for `cpu`, `cold` or `delay`, against 3.5% before. Ten lives of 40 exceed a tenth, against three. The share fulfilled stayed at 75%.
- **Check 11.3 judges only a link's first gap after a doubt,** and is undecided if an application there was killed. The search is stricter.
- **`bench --virtual --delays` is tested only with orders that have their own IDs.** On tickets its author found hand-overs 5% too short.
- **The legs of groups lost checks O1 to O6, O13 and O14** when the check of lost hosts was merged. CI ran neither form.
- **Checks 1.4 and 1.16 accept a ticket's pair in doubt if the first crash came before its order.** That is the contract's condition, since the first end had not caught up. It was read, but no fault was planted.
- **Check 3.2 no longer holds a successor to the deadline of an order that it had not yet taken over, if its `resume` gave up then and the other end was down.** One long run in three broke it so. The holder was killed, and its successor's `resume` waited for the other node, which came back 0.8 s after the deadline. The successor then learnt `failed`. Promise 3 is made to the holder. A second reading agreed, and narrowed the excuse. succession.py now judges every successor, allows a calm second after the later take-over, and is tested on seven forged lives.
- **A returned holder could go unheard after a long removal.** That is [mended](overdue-orders.md), and the audit's allowance for an early `unconfirmed` is gone.

## Changes that came with waiting, windows and limits

A second reader went through every change to `tests/`, `checks/` and the lab since 55c7cffb, and planted a fault wherever a change's strictness was not evident.

### Looser, and restored

| Change | What it let pass | Now |
|---|---|---|
| The audit of shares excused any refusal that named a limit, if any application on the link had any limit. It also excused every `window_closed`. | A node that refused all orders of an application with no limit, or with no window. All five such faults passed. | The order must name a window, outlast its own application's duration, or come from an application whose share is limited. All five are caught. |
| The test of an old disk on a removed link gave `unconfirmed` 4 s to come, and not 3. | A later answer. | It has 3 s again. |

### As strict

| Change | The planted fault | Caught by |
|---|---|---|
| The audit's columns become dicts when pair numbers jump. | Every column is a dict from the start. | All 662 tests of the audit that were run still find their defects. |
| Three expected failures about stalls are plain tests. | No stall is ever counted. | All three. |
| The test of the reserve sums the calendar's claims. | The calendar always has time. | All 12 seeds. |
| Tests of removed links wait for the deadline, and not the retention time. | A receiver gives up after the retention time. | Four cases. |
| The expected failure of a returned holder is eight scripts. | The holder is not heard. | All eight. |
| Two groups that come at once have 1.5 s, and not a minute. | Slowness is blamed where the links are taken. | The changed case, and no other. |
| Only about 64 of one application's clients are pinged again. | None is, or all are at once. | Both cases catch the first. Only that of 100 applications catches the second. |
| A short outage lasts 0.7 s, and a move must be over by 2.2 s. | A host counts as lost after 0.6 s, or after 2 s. | One case, and eight. The three regression seeds keep their old timing. |
| The newest handshake goes first only in a long queue. | Either order is always used. | One case each. |
| The tests of reloads and of the roll call use new interfaces. | No changed part is reloaded, or 50 nodes are asked at once. | 20 seeds, and one case. |

The other changes were only read. They lower budgets, follow a renamed function or a rewritten guide, or concern only orders that are placed again after a refusal.

### What is left

- **The audit does not ask whether a limited application had reached its share** when it was refused as `max_share`. Only test_limits.py holds the service to that.
- **Check 3.2 has one pool of 2% for first holders and one for successors.** Each is as strict as the joint one was, but together they allow a few more outcomes that are late by the process's own work.

### What fresh seeds found

| Seed | Cause | Now |
|---|---|---|
| `overdue` 7300144 | A link and its peer were removed just after the lead had committed a brief order's pair. The follower refused the order, while the lead handed the pair to the receiver. | It is mended in two rules. A follower whose device has measured never refuses, and an end that is alone reports such pairs as lost. The second rule first went by a flag in memory, which a crash of both ends defeated. It now goes by the record. |
| `mixed` 2 | A node asked its record stores in the order of a set, so traces depended on the hash seed. | It sorts them. |
| `hosts` 7300147, and `lifecycle` 500052 at 73e74bc1 | An end that was once empty, or could not read its archive, says for good that it missed orders. Its peer's later loss turns an old restart into a gap. | It errs on the safe side, and is a known issue. |
| `hosts` 7301035, split | A worker read a dead recorder's greeting after its successor's, and dropped the live connection. | The recorder dials again, so this is a known issue. |
| `moves` 7340040 | A returning disk reports that it has dropped expired orders, and that instant falls in the time which its peer's restart left unmarked. | It errs on the safe side, and is a known issue. It fails in 14 lives of 30, as it did at 55c7cffb. |

## The last changes for 0.6.0

A reader who had written none of these changes planted faults for each.

| Change | Verdict | The planted fault | Caught by |
|---|---|---|---|
| The search accepts `presumed` for a ticket that old disks took before its doubt. | It is as strict as the contract allows, which asks that the time be named. | A store calls every gap `presumed`, or names no `presumed` time. | The excused seed catches both. Two of 40 fresh `tickets` seeds catch the first. |
| The audit accepts an early `unconfirmed` after a link's removal. | It is as strict, as it still needs an heir, disks that may be old, and a removal in the order's life. | A removal at any time counts. | The tests of this excuse and of the next. |
| That answer also ends the watch for a standstill. | It is as strict, but had no test. It now has one, in which a standstill before the removal is still found. | Any `unconfirmed` ends the watch. | Two cases. |
| The drill's full disk takes no write once the cause is logged. | It is as strict. A disk on which a checkpoint fits is not full. | A node names its full disk `link_down`. | `full-follower`, at both ends. |
| The drills send SIGHUP only to parts that have a handler. | It is looser, and accepted. A part with no handler used to die, and now shows only where a drill needs its reload. | No part handles SIGHUP. | `renewal`, twice. |

### The fixes after the freeze

- **The refusal of measured orders that are read late also refuses sound ones.** With orders of 500 ms every 30 ms and a steady delay of 60 to 200 ms, it refused 143 to 148 of 150. Without the rule all were fulfilled. A client on another clock recovered after about 25 s, and one on the node's clock did not within a minute. This is a known issue.
- **That refusal contradicted no admission** in 320 seeds of eight draws, half with hubs, in which it was forced on every resent or late order that reached it. There were 55 and 13 of those.
- **A client's cursor can now list as lost the pairs of a failed order that an earlier client saved.** A node ignores losses before its own cursor, so no bill changes. This and the other three fixes were only read, and showed no fault.

## Defects in planning

`test_a_fault_in_planning_costs_one_order_and_is_logged` in tests/virtual/test_restored_orders.py demanded that a defect fail the admitted order that met it. Its successor, `test_a_fault_in_planning_costs_no_admitted_order_and_is_logged`, plants the same defects and demands that the order be fulfilled.

## Revocations

- `test_an_export_that_is_ahead_of_its_hosts_version_revokes_a_token_and_stops_no_node` expected `app remove` to exit with 0 while the node's host was stopped, and then showed that the token worked there. It now expects 2.
- `test_a_host_that_missed_part_of_a_rotation_accepts_no_retired_token` expected `rotate retire` to exit with 0 while a host was stopped. It now expects 2, and that the secrets are retired all the same.
- `test_the_repeat_of_a_killed_removal_brings_it_to_etcd` expected the repeat to be refused. It now expects it to finish and confirm the removal. A new test keeps the old demand for `link remove`.
- `test_a_removal_that_is_interrupted_at_any_step_is_finished_by_running_it_again` demanded that the application's name be gone from the node's secrets. It now demands that its token and ID be gone, and that the token be listed as revoked.
- `test_a_node_keeps_only_the_revocations_that_its_secrets_need` demanded that a node forget revocations. Its successor demands that it keep them, up to the bound.

## A database's URL

`test_a_bad_url_is_named_without_its_password`, in tests/records/test_trouble.py and tests/runtime/test_recorder.py, demanded that an error quote what is left of a malformed URL once its password is cut out. Such cutting had leaked a password. The tests keep their URLs, and still demand that no password shows. A malformed URL must now get the general message, and a sound one must still be named.

## Counted marks

- `test_rows_last_35_days_and_sums_128` expected a total of 130 of 135 orders to be `complete`. It now expects `incomplete`, and `complete` for the days that are left.
- `test_a_silent_link_is_unverified_unless_it_was_removed` expected 150 s of trust. It now expects `unverified` at once. The helper `Host.ask` lets each end's last span stand for an answer unless a test gives a proof.
- `test_it_finds_a_span_that_covers_what_a_restored_store_can_no_longer_get` planted a spool that forgets what it has skipped. The counts now catch that, so it plants a store that ignores the counts.
- `test_each_of_a_stream_of_questions_gets_its_proof` counted the proof's keys, which now include the ends. It demands the same three links.
  It also runs on a slower disk, and demands each end's answer. There it fails if later hurries are dropped, or if an owed mark is never made.
- The seed search lets a store that was struck, and has not heard from its twin, call the time before a link's first record `unverified`. After it has, the old demand holds.
- The budgets rose by 200 bytecodes, for a measured 130. Three expected failures became tests.

## A mistyped application

`test_a_bill_says_which_applications_the_network_lacks`, in tests/monitor/test_records.py, demanded only a note for a mistyped application. Its successor, `test_a_mistyped_application_is_an_error_and_no_empty_bill`, demands the exit status 2 and no output, from five commands.

## The standby that is able

- `test_one_obstacle_keeps_every_part_where_it_is` expected a full first standby to keep every part down. Now all standbys' disks are full, and a new test demands the second standby otherwise.
- `test_no_node_moves_to_a_standby_that_etcd_shows_lost` now names the lost standby with `--to`, and demands the same refusal. Without that, the node goes to its second standby.
- A stand-in for `have_it_end` in tests/runtime/test_draining.py passes one more argument on.

## Requests that wait, and qlink's margins

`test_requests_that_wait_are_bounded_in_bytes`, in tests/virtual/test_retry_or_repeat.py, demanded that the node hang up while the peer is away, which was the bug. With the same load, it now checks the bytes that wait, and that the node hangs up once the peer is back. One case of `test_poor_memories_are_asked_for_less_within_the_same_deadline`, in tests/client/test_qlink_troubles.py, demanded a last order with no time to measure, and now forbids it.

## Witnesses of old disks

- tests/virtual/test_kept_failures.py is back. Its last test was of the deleted table of failures, and now makes the same demands of milestones.
- Three tests in tests/virtual/test_old_disks.py and one in test_replaced_receivers_and_old_disks.py demanded that an order carry on from two old disks while the station ran. They keep that demand with no witness, and now also demand `history_lost` with the station as witness.
- `test_a_look_up_waits_briefly_for_the_twin_of_a_store_that_lacks_the_order` expected `unknown` of a fulfilled order if the twin was late. Its successor expects `catching_up`.
- `test_evidence_outlives_the_station_and_the_lead_together` rested on one seed, and the test pairs vouch for a noisy link about once in a hundred looks. Before the change, seed 52 of 60 failed. One more datagram made seed 1 fail. It now runs eight seeds, of which seven must notice in time.
- `test_a_thousand_windows_cost_an_order_few_more_calls` counted misses of the plans' caches, which it had filled only for the case without windows. It now fills them for both.
- `test_a_noisy_link_keeps_a_slow_memory_warm_until_the_retry_that_it_names` rested on a lucky seed: it passed with 5 of 12 before the change, and 3 of 12 after. Its set-up now waits until the link vouches for the order, and it passes with all 12. Its demands are the same.
- The budget of a measured order rose from 60,550 to 62,250 bytecodes, for a measured 62,163. Its news is now reviewed without a store too.
- The seed search lets a look-up say `catching_up` for good only in its new cases, in which both stores were silent around the loss of that link's disks.
- `test_a_token_is_dead_if_the_command_says_so` was an expected failure that asked for a warning or a dead token. `test_a_token_that_the_folder_does_not_know_is_revoked` replaces it, and asks for both.
- `test_a_first_folder_from_a_backup_undoes_no_renewal` removed alice while etcd was down, and then expected her later token to work. That removal now revokes it, so the test removes bob there, and asks that his token is dead. The warning is checked in tests/takeover/test_restored_folder.py.

## The synced seal

- tests/virtual/test_brief_streams.py counts two more syncs, and allows the wait for one more. Its planted fault is now a seal that is told before it is synced.
- The budgets of measured, refused and ticket orders rose by their measured costs.
- The liar in tests/virtual/test_tickets_in_doubt.py restored 256 pairs together on 20 qubits. It now restores them one by one, and 21 together must be turned down.

## Tests that depended on luck

- `test_a_new_name_costs_no_read_however_many_are_kept_or_forgotten` has a constant secret, and `test_stations_keep_to_their_size_and_to_their_leads_host` a constant number of CPUs. `test_without_the_token_nothing_is_learnt_about_orders` waits for the recorders' lines.
- `test_no_step_multiplies_windows_by_orders` failed by luck with photons, which moves a step by 3%. It now allows 5% of the step, and one walk of windows times orders would add over 7%.
- `test_a_program_behind_a_rotation_is_refused_too_unless_it_is_a_repeat` took the first of two answers that come at the same instant. It now matches the answer by its `ref`.

## Second readings

A reader who had not written a change read it, and for most planted the fault that it must catch.

| Changes | Verdict |
|---|---|
| The synced seal; defects in planning | The successors are as strict. |
| Revocations | They are as strict, and caught each planted fault. The test of the bound does not show that a running node prunes. |
| The first three tests that depended on luck | They are as strict. No test now takes the branch of `default_links_per_station` for few CPUs. |
| The audit's pooled chances | With every risk stated at a third, it failed a run of 43,416 orders that the former audit passed. It passed one of 14,350 orders with 2.2 times the stated failures, so a short run says little. The unchanged product passed both. |
| A database's URL; counted marks; a mistyped application | They are about as strict. One test of proofs missed two planted faults, and now catches both. |
| The standby that is able | They are as strict, and caught all seven planted faults. |
| Witnesses of old disks; requests that wait | They caught all twelve planted faults. The test of a look-up and its twin no longer demands a prompt answer. |
| An order that reached its receiver counts as admitted | It was read and accepted, with no planted fault. |
| The planner's work; the paused worker; two tests of a restored first folder | They have had no second reader. |

- The audit of shares now counts an order as admitted if it reached its receiver and was not refused. That ends the false alarm of seed 97002111 (12 of 2,500 lives before, none after), so its expected failure in checks/open_bugs is gone. The test of 40 lives is unchanged, and a link that refuses a whole burst is still found.

## Look-ups on a new network

A test of a look-up of an unused ID failed once in four runs of the suite, with `catching_up`. By our reading, only one of two recorders had reached its new node, which is a known issue with an expected failure of its own. Four such tests then first waited for both recorders. The [bug is mended](bugs/new-network-doubts-unused-ids.md), and they are as they were before.

## Own IDs after two lost disks

A link that knows of lost orders now refuses applications' own IDs until a store has answered. A second reader has checked these changes.

- `test_the_orders_that_two_disks_took_with_them_are_named` and `test_a_bill_shows_that_both_disks_were_lost` give their revived recorder 0.5 s to dial before they order again. They demand the same bills.
- `test_a_unique_id_is_refused_until_a_store_has_named_the_lost_orders` demanded that another own ID be admitted while the store was away, which was the bug. It now demands both of its answers with an emptied store, and a new test covers the absent one.

## Bills and exports with a witness

The first two tests of tests/virtual/test_open_bills.py now fail only if the station restarts too. Their former expected failures are their controls. Their former controls, in which the store was a witness, are in test_usage.py and test_usage_proofs.py. The expected failure of an export from a backup has moved to test_restored_folder.py, unchanged but for its mark.

`test_it_finds_a_span_that_goes_on_over_two_old_disks` now also turns off the station's word on coverage, which mended its planted fault.

## Tests that failed by luck

[The causes](tests-that-fail-by-luck.md) have their own entry. A second reader has checked these changes.

- `await_link` also waits while a link is `noisy` for want of test pairs. It fails if they show noise. It replaces the copy in test_moves.py, which waited out any noise, and a wait in `test_neighbours_that_were_lost_together_return_to_their_disks`.
- `test_usage_outlives_kills_lost_disks_restores_workers_and_removals` demands the removed link's bill before its last kill as well as after. A kill before the removal is saved is now an expected failure.
- `node-memory-rises.py` passes only if six nodes are level for four minutes, where two had to be for one.
- `test_every_port_follows_the_base_port` takes the first free base, and not a random one.
- `test_a_call_that_waited_in_vain_is_listed_as_refused` lets its call end as `Unanswered` too.
- `test_a_host_that_most_others_cannot_reach_loses_its_parts_in_spite_of_its_lease` demands the end of the old copy before the served link, and not after it.

## One record of hand-overs

A second reader has checked these changes.

- tests/link/test_hand_overs.py replaces test_stall_meter.py, whose subject is gone. Its test that nodes which start together are no spell has no successor.
- `test_a_machine_that_misses_hand_overs_is_full_at_less_lateness` replaces the test of the limit beside a busy disk. The tests of the supervisor's guess at such a disk went with that guess.
- Four budgets of bytecodes rose by 50 to 100, for the checks of each herald and order.

## A copy of a new first folder

`test_nothing_is_restored_in_the_first_folder_for_an_exported_part` deletes `anchor` in the copy that it exports from, as an operator must. Its assertions are the same.

## A held look-up in the search

The search's last check of look-ups counts only answers about the names that it asked for. It crashed on an earlier question that a node had held for its stores. The audit still judges those answers.

## Guards that hid each other

A second reader found that two tests of whole machines' snapshots passed without their fixes, as another guard hid each fault. `test_a_bill_shows_that_both_machines_went_back_to_a_clean_stop` now ages its link by a day first. `test_a_store_sees_that_whole_machines_have_gone_back_to_a_clean_stop` turns off the station's word on coverage.

## Malformed questions before two power cuts

In `test_two_power_cuts_take_only_a_verdict_that_nobody_was_told`, the node dropped the `sync` and `get_orders` lines as malformed, so those cases tested nothing. They are now well-formed, and each question with a `ref` must be answered in some run.
A `sync` covers only what reached its own node before it. So it now follows the verdict, and its `ok` counts only at the holder's node. A node that answers `sync` at once fails the test. A second reader planted that fault too.

## Orders on links that were not ready

[The causes](tests-that-fail-by-luck.md#orders-on-links-that-were-not-ready) have their own entry. A second reader has checked these changes. No fault, limit or assertion went.

- `await_link` needs both ends ready in one pass, and asks the ordering node last. It still orders only once.
- The helpers `finished_order` and `fulfil` first wait for their link in the same way.
- In `test_a_repeat_waits_for_a_holder_that_is_slow_to_find_its_restarted_node`, the holder repeats a refused order before the fault. The test now demands that it has stopped with its order.

## The record of hand-overs

- `timer_ran_late` now takes the timer's lateness. In `test_while_only_timers_are_late_a_burst_fades_sooner_than_a_long_spell` that is 40 ms, like the spell's longer stalls. With 5 ms the long spell [is now forgotten too](bugs/long-stalls-outlast-their-spell.md). A second reader has read this, but planted no fault.
- `test_nodes_that_start_together_are_no_spell_of_stalls` went with the meter of stalls. A second reader found that it had no successor, so it is back, in tests/link/test_load.py.

## Single lives of a starved machine

The case of `test_orders_fail_as_seldom_as_stated_whatever_cpu_time_the_host_gives` in which the host withholds CPU time now fails, as [the record of hand-overs swings](one-record.md#what-is-left). Its demand and seeds are unchanged, and it is a strict expected failure. A new test bounds the failures of the same eight lives together.

## The long runs

- The store's faults [harm one twin's file only if the other's is sound](bugs/damage-waits-for-its-check.md), which a backup shows. They had assumed so after 25 s, and still wait that long.
- A run in which stalls leave a timed rule undecided is repeated once, and then fails. It used to be skipped.

## A report's size

`test_a_nodes_report_does_not_grow_with_past_refusals` was an expected failure that asked for old kinds of refusal to be dropped. [The fix](bugs/refusals-fill-memory-and-reports.md) bounds the kinds instead, which also holds just after an overload. Its successor checks that bound, and that no refusal goes uncounted.

## Lost disks

- tests/virtual/test_open_bills.py is now test_bills_without_witnesses.py. Its first test passes in both cases, and a new one fails for hosts that are set up again. The control of its last test loses the disk after 7 s, where it waited 70 s, and at either end.
- The two tests of test_open_lost_ids.py pass, in test_known_losses.py and test_new_links_of_moved_nodes.py. The second now gives its link `first_ends`, and a link that is only vouched for must refuse.
- Two tests imitate a new link by emptying disks. Their nodes now also forget that they have run: that second test, and the case `never had the link` in test_witnesses_of_old_disks.py.
- The seed search's probes have IDs of their own. If both disks of a link are lost and a store is still at fault, a probe that is refused as `catching_up` is placed again at once with a made-up ID, which must be admitted in 100 ms. [No rule](bounded-losses.md) can admit the first and never bill twice. No fixed seed needs this; one in 6,000 fresh ones did.
- The test of a move that its host never saw is now in tests/takeover/test_wishes.py, with a case in which the command still waits. The test of a return after a restart also restarts the host.

## Waiting calls

- The library no longer asks `get_receiver` before a try, and the first call in a line needs no look-up. So two tests in tests/client/test_waiting.py hold back other questions: the quote, and the look-ups of two calls behind a third.
- `entlink receive` reads the orders that got in before its last `accept`. Two mocks in tests/client/test_connectors.py had endless orders, and now have one.
- The planted defect "no line" now patches `WaitingLine.is_first`. The search must find it as before.

## One meter

- `test_later_deadlines_let_a_flood_run_ahead_only_on_an_idle_link` demanded that an application with a tenth gets over half of an idle link, which is [the bug](bugs/limit-loses-count.md). Its successor bounds that case too, and keeps the bounds beside a rival.

## Service levels

Rule 11.8 of the independent check now expects a group once on each link, and lets a running standing order have more periods due than its row, up to those that its age allows. That follows [the fixes](bugs/levels-count-legs-and-acknowledgements.md). A second reader found a first version too loose, which allowed all that were ordered.

## Drains and losses in the audit

- The audit excuses a standstill, and a long measured order's failure, during an injected drain for a move. Other drains of a node excuse neither. `test_orders_that_a_drained_node_holds_up_are_excused` now passes, so it plays five lives in the suite where it had up to 1,001. Each of them failed before.
- An injected loss of 99% or more delays the 2 s in which a peer must hear of a restart, as a loss of 1 did.
- `test_no_request_sleeps_once_its_wait_is_over` does not count a backlog as asleep, since a timer works that off.

## The steady record of stalls

- The case `is_withheld` of `test_orders_fail_as_seldom_as_stated_whatever_cpu_time_the_host_gives` passes again, unchanged. So do those of a hub with time to spare and of an order with two grants, which is now in test_second_grants.py.
- tests/link/test_hand_overs.py is rewritten for [the new record](steady-record.md). Its figures are now 0.7 of one wait's risk, with a longer tail, and a second after a spell it allows a part of 0.003. The tests of the deleted rules for lulls and for a lone node's link are replaced by tests of steadiness, of changes and of a node's own record.
- `test_a_refusal_for_past_failures_offers_an_order_that_gets_in` gets its three failures from two pauses, as one pause no longer refuses anything.

## Windows

- The tests of test_open_windows.py, and those of test_open_costs.py about windows, pass unchanged in test_calendar_of_windows.py.
- The audit no longer calls a link idle, for an order with a deadline of over 2 s, if a window lies before that deadline. It already counted others' bookings so. `window_denied` passes over an order that was rightly refused for `max_duration`.
- A plot does not judge a group whose window still holds an earlier set. The small link that it compares with would let the group wait for those qubits, round after round.
- A kept ledger's reservations are expected to have the defaults of any fields that were added since.

## Shares of long orders

- `test_a_key_order_keeps_pace_and_leaves_a_busy_link_to_sensing_orders` demanded that a flood gets 240 orders beside a key order of its weight, which is [more than its share](shares-of-long-orders.md). Its successor demands 210, and 35% of the link for the key order, where it demanded 2%.
- The tests of weights lost their marks, and are now tests/virtual/test_weights.py. They have more cases, and upper bounds too.
- The budget of a set rose by 50 bytecodes.
- `test_the_audit_finds_a_window_that_others_orders_ignore` also switches off the key orders' share, which now holds the rivals back by itself. It demands the same finding.

## A modest application in a crowd

The floor of `test_a_modest_application_gets_through_that_crowd_on_a_link_that_barely_serves_it` went from 0.85 to 0.84. Its four seeds gave 0.866 before long orders got their share by weight, 0.857 after that, and 0.843 once a newcomer could hold qubits. Twelve other seeds gave 0.857 and 0.860 around that last change, so its part is luck.
