# Restoring the tests that gave way before 0.4.0

**Problem.** Several tests got easier workloads, pooled seeds or lost cases after they had failed. Many expected failures were one seed, which any change to a message could turn into a pass.

**Method.** Each earlier check was put back, and played over many lives. One that fails in some is now a strict expected failure with its old limit, and is played until a life fails.
An ordinary test beside it holds every run to a floor that luck does not reach, so that the figure cannot get worse unseen.

| Old check of one run | Lives that fail it | Figure | New floor for each run |
|---|---|---|---|
| test_large_orders.py: 23 of 25 fulfilled | 10 of 40, including its own seed | 23.5 ± 1.6, and 19 at worst. Most of the rest are refused for `delay`. | 14, with at most 4 failed |
| test_goodput.py: six `uneven` links keep 0.983 | 5 of 12, including its own seed | 0.9835 ± 0.002. It was once 0.991, and 0.4.0 has 0.9828. | 0.976 |
| test_full_machine.py: under a tenth shut out | 4 of 48 with a flood of 50, and 4 of 80 with 70 | 0.03, and 0.22 at worst | a third |
| test_room_for_others.py: 0.8 beside a patient order | 26 of 192 | 0.90 ± 0.13, and 0.25 at worst in 700. Four poor lives got 0.96 or more without the patient order. | 0.1, and 0.8 in 70 of 96 |
| test_room_for_others.py: 0.9 beside a resting flood | a few of 140 | 0.93 and 0.95, each ± 0.02, and 0.89 at worst | 0.84 |
| test_workloads.py: 0.85 in a crowd | 2 of 12 | 0.874 ± 0.03 | 0.75 |

The last two vary no more than 120 independent orders would, and their means meet the old limits. So they have no expected failure.

## The seeds

| Seed | Lives that fail | Finding |
|---|---|---|
| `drains` 600045007 | 37 of 300, and none of 130 now | It passed by luck, and hid [a wrong outcome](bugs/guessed-timetable-fails-fulfilled-order.md). |
| `turmoil` 400001723 | 19 of 300, and none of 130 now | It is [mended](bugs/rest-passes-while-qubit-is-held.md). |
| `hosts` 500039739 | none of 300, and 2 of 20 in 0.4.0 | [Neighbours no longer return together](bugs/neighbours-return-together-and-wait.md). |
| `standing` 600070014 | 27 of 300 | Standing orders play no part. One direction of an idle link turns slow, which test_unforeseen.py now scripts. |
| `standing` 400040374 | three in four | test_early_unconfirmed.py has it with one order and six faults. Two simpler scripts did not show it. |
| `hosts` 600039414 | 2 of 300 | It passed by luck. The first order got a stored pair with 6 ms left, and the receiver's hand-over took 8. It has no small test yet. |
| `starts` 500008534 | 2 of 300 | It has no small test yet. The shrunk case failed in no other life. |
| `turmoil` 400038458 and 91500692, `removal` 9111077 | 3, 5 and 7 of 300 | They passed by luck. test_vouching.py and test_unforeseen.py have their causes. |
| `standing` 9161083, `mixed` 882105 and 7400520 | none of 300 | They are ordinary tests. |

Rare cases take up to two minutes each to fail, so they are in checks/open_bugs and not in `make test`.

## On real processes

- Check 5.5 counts every refusal again. Its bar of 85% is [out of reach in a crowd](bugs/small-standing-orders-keep-sets-out.md) if hand-overs are slow, which is a known issue and no fault of the check.
- Check 7.2 finds a paused worker's links from the ledger that it has open.
- tests/client/test_decay.py has pairs that last 30 and 580 ms, and a link's first order. The other tests keep their lasting pairs, since a slow machine may rightly refuse an order on the old link.
- An open bug's script that cannot set up fails CI. One whose bug does not show only warns, because a slow machine can miss the trigger.
