# Nine false alarms of the audit and the search

**Who found them.** Earlier searches and runs, which had listed them as known issues. Each mend asks the records for the cause, and its test also plants the same fault without that cause.

| How it showed | Cause | Fix | Test in tests/audit |
|---|---|---|---|
| `reset_within_hold` in `programs` 400058901 | A cut held up the news of a restart for 3 s. | The 2 s after a restart do not run during such a fault. | test_fidelity.py |
| `standstill` in `overdue` 400045261 | The order had all its pairs, and its heir was told `unconfirmed`. | That answer ends the wait if both ends had every pair. | test_not_starved.py |
| `starved` in `mixed` 400037913 | A booking waited 1.5 s behind a measured order of 1.8 s. | A fulfilled booking may wait for one order of up to 2 s, as for a set. | test_not_starved.py |
| `needless_unconfirmed` in `programs` 500034741 | The holder ran for 26 ms between two pauses, and had yet to dial. | Freezes with under 100 ms between them in all count as one. | test_one_outcome.py |
| `wrong_usage` in `drains` 500000425 | The link was removed before a refusal was recorded. | An order that awaited its answer at a removal may count as `failed_or_refused`. | test_search_checks.py |
| `slow_recovery` in `mixed` 500018479 | The probes waited 106 ms for their turn, while the link delivered two sets. | A late admission passes if both ends got other pairs meanwhile. | test_search_checks.py |
| `share_denied` in the mix 9028 | No order was admitted, so no answer showed the slow disks. | Syncs are timed from outside. | test_fair_shares.py |
| `order_forgotten` in lives of `closing` 780525 | A cancelled order had outlived its retention time. | A virtual run records that time. | test_one_outcome.py |
| Alarms for nodes that were stopped from outside | Nothing recorded the stop. | The bench records a pause. | tests/bench/test_gauge.py |

**A wrong guess.** We first took 2.8 s of freezes within any 3 s for a lost holder. That also excused one that had had 100 ms in which to dial, and an older test caught it.

A tenth alarm was [a real bug](drain-fails-short-measured-orders.md).
