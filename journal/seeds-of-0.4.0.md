# The seeds of 0.4.0

**Question.** Does the frozen source break a promise on seeds that nobody has tried?

The search ran seeds 400,000,000 to 400,100,015 on an exported copy of commit bbc246f4, in 28 minutes on 11 cores. Each of 14 draws had 7,144 seeds, half of them with `--split`.
The draws took turns in eight rounds, with batches of 447 seeds in the first four and 446 in the rest. The draws `drains` and `starts` were not part of it.

**Of the 100,016 seeds, 13 failed.** Two gave a wrong answer, with one cause, which is mended. None lost data. The seeds fulfilled 360,741 orders, and delivered 24 million pairs.

| Draw | Failed of 3,572 | Failed of 3,572 with `--split` |
|---|---|---|
| `turmoil` | 2 | 1 |
| `overdue`, `programs` | 0 each | 2 each |
| `mixed`, `standing`, `removal`, `archives` | 1 each | 0 each |
| `forgetful`, `moves` | 0 each | 1 each |
| `attrition`, `lifecycle`, `closing`, `hosts`, `groups` | 0 each | 0 each |

## The wrong answer

`removal` 400042391 and `archives` 400098356 failed with `contradiction`. In both, [a request outlived its link's removal](bugs/request-outlives-removal.md), and was fulfilled after its receiver had been told `failed`.

Commit 1ec4f41c mends that. The 100,016 seeds were not run again on it. Those two pass, and so do 1,500 fresh seeds of `removal` from 401,000,000, and 300 of `drains` from 401,100,000.
A script also tried 216 variants in which the requester or its node is killed, paused or disconnected meanwhile, and found no contradiction.

## The others

All of these are open. Each cause has a row in the [known issues](../docs/known-issues.md), and an expected failure in tests/virtual/test_open_seeds.py. A star marks `--split`.

| Seed | Failure | Cause |
|---|---|---|
| `turmoil` 400001723* | `fresh_order_failed` | A standing order's late reader kept the link's only qubit for 182 ms, with a period of 95 ms. The lead [makes such an order rest](bugs/late-reader-keeps-only-qubit.md) in its next period, but that period passed while the qubit was still held. So two admitted orders got nothing for 10 s, which breaks promise 5 with no fault. The rest should begin once the qubit is free. |
| `turmoil` 400038458 and 400038778, `moves` 400047154*, `overdue` 400057782*, `forgetful` 400081058* | `slow_recovery` | The station had a new clock, and both ends had restarted. The probe came within 7 ms of the epoch that called the link sound again, and was refused as `link_noisy`. That was already a known issue. |
| `standing` 400040374 | `needless_unconfirmed` | An heir was told `unknown`, and an old disk then brought the order back, as in [a mended bug](bugs/heir-told-before-the-proof.md). Here the last period had passed, so nothing could prove the failure. The answer is true, but comes before the deadline. |
| `programs` 400021071* | `wrong_usage` | The follower kept a spare qubit of a withdrawn grant across a new session. A later grant used the same position, so the spare was subtracted as if it were the order's. `qubits_untimed` came to -1, which the command shows as 0. |
| `programs` 400058901* | `reset_within_hold` | The audit is wrong. It excuses orphaned qubits for 2 s after a restart, but a cut kept the news from the neighbour for 2.8 s. |
| `overdue` 400045261* | `standstill` | The audit is wrong. Both ends had all 120 pairs, and the heir had been told `unconfirmed`, yet the audit waited for more. |
| `mixed` 400037913 | `starved` | A booking of 6 s waited 1.6 s behind a short order, and its first batch took 1.2 s more. The audit allows 2.4 s. The order was fulfilled with 1.9 s to spare. |

## Three earlier seeds

`mixed` 382263 and `attrition` 142000438 were mended before the freeze: [an heir's early answer](bugs/heir-told-before-the-proof.md) and [a stalled standing order](bugs/one-void-stalls-standing-order.md).

`turmoil` 140000011 is still open. One history archived and counted an order. Another restated, in a later epoch, that its row lacked the order. When their disks meet,
`rules._join_counts` assumes that the order is in the row, since either row may prevail. Here the row without it prevailed, so the order is missing from a row that says `presumed`.

| Option | Why it was not built |
|---|---|
| Count the order if its row is empty. | That passes this seed, but no case with a second order in the row. |
| Decide during the catch-up, which knows both disks' epochs. | That is the likely mend. But it must cover every path on which two records merge, and a mistake would bill an order twice. There was no time to test it before the freeze. |

## A second run

Commit 42358440 ran 42,288 seeds from 500,000,000: 7,144 each of `drains` and `starts`, and 2,000 of each other draw, half of them with `--split`. **Nine failed.** One gave a wrong answer, which is mended.

In `overdue` 500033273, usage had negative figures. An order was counted as `unconfirmed`, and rightly taken out again when news of its refusal came. `rules._join_counts` mistook that
empty count for one that an old disk had restated, and restored the earlier amount, which was then subtracted again. Now the later count stands if the order was refused, as a refused
order cannot count twice. That seed passes, and so do 2,000 from 501,000,000: 500 each of `overdue`, `removal`, `turmoil` and `archives`. The 42,288 were not run again.

The others are open. Each cause has a known issue and an expected failure.

| Seed | Failure | Cause |
|---|---|---|
| `starts` 500008534 | `wrong_period` | A standing order's phase was corrected by 0.85 ms just after its admission. Its grant kept the old phase until a new session, at period 38. That period's set was bound 0.1 ms before the corrected period's end, but the audit allows only one timetable. Whether this also explains the older issue of a first set outside its period is not known. |
| `drains` 500000425 | `wrong_usage` | The receiver declined an order, and its link was then removed, so it failed the order alone. That verdict kept the refusal from being recorded. Usage says `failed_or_refused`, as documented, but the check does not allow that here. |
| `hosts` 500039739* | `usage_incomplete` | All three hosts failed, and both ends of a link moved twice, the second time within 62 ms of each other. Neither was sure of its history, so the link waited for `vouch`, and declared a gap. The check expects one only where both disks were lost. Whether the wait was needed was not traced. |
| `programs` 500034741 | `needless_unconfirmed` | A paused holder lost its connection, ran for 0.3 ms, and was paused for 4.2 s more, past its deadline. So `unconfirmed` was right, and it became `fulfilled` on the holder's return. Why the audit does not excuse that was not traced. |
| `drains` 500001400 and 500002432 | `chances_overstated` | The audit is wrong. A drain outlasted three measured orders' deadlines, and the guarantees say that chances do not allow for one. |
| `mixed` 500018479 | `slow_recovery` | The link was serving other orders, and admitted the probe after 100.2 ms. The search allows 100. |
| `overdue` 500033249 | `slow_recovery` | This is the known brief `link_noisy`, 8 ms after the epoch that called the link sound. |

## After the last change to the source

255bbd16 ran 100,032 fresh seeds from 600,000,000, evenly over all 16 draws, and half of them with `--split`. Nine failed. None was traced to its cause, so some may be false alarms.

| Seed | Failure |
|---|---|
| `overdue --split` 600001717 | `order_forgotten`: one end of a removed link calls an order unknown that the other acknowledged and then failed. |
| `starts --split` 600099517 | `unreported_pair`: the receiver's node was paused for 67 s and killed, with a retention time of 0.2 s. |
| `archives --split` 600008944 | `wrong_usage`: a row has four orders, and should have five or six. |
| `drains` 600045007 | `holder_not_heard`, after both ends and the station moved at once. |
| `standing` 600070014 | `chances_overstated`: 5 of 18 orders failed, against 0.2 stated. |
| `hosts --split` 600039414 | `fresh_order_failed`: the probe missed its hand-over. |
| `mixed --split` 600011213 | `slow_recovery`, which is the known brief `link_noisy`. |
| `drains` 600045246, `hosts` 600088128 | `chances_overstated` and `usage_incomplete`. These were not replayed, but the same draws failed in the same ways above. |
