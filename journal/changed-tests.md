# A review of the tests that changed after 0.3.0

**Problem.** A test that was wrong may be replaced only by one that is as strict. The fixes for 0.4.0 changed about 60 test files, the audit, the seed
search's checks and the independent check. This review was model-run, by a reviewer who wrote none of those changes. It covers them up to dd7b5f21.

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
