# Checks that broke on crowded machines, and three false alarms

## The independent check

| Check | Finding | Change |
|---|---|---|
| 5.5 | No regression shows. In 14 runs each on four cores, 0.4.0 lost 329 of 684 modest orders and 3905b97a lost 350 of 670. Single runs lost 16 to 96%, mostly to `cpu` and `queue`, so a small difference would not show. | None. The alarm is true. |
| 5.19 | It broke with several split networks on two cores. During 43 late answers, the nodes' threads ran for 27 ms on average, and together waited at least 303 ms for a CPU. The check sees only the applications' stalls. | The short runs in tests/ leave it to the long ones, like 5.7, which broke with it, and 2.9. |
| 6.2 | A counter-offer allows about 1 ms for the next request's trip. In both traced refusals that request took 43 ms, and the link's delays had not changed. The refusal is right, but its cause can be a false `cold`. | The probe asks up to three times. |
| 6.4 | It waited in vain for `too_fast`, probably because a starved node reads under 10,000 requests a second. | A flood that took the node over 9 s may be served. |
| 11.1 | The JSON client gave an admitted order up as unanswered, and usage counted it as `failed`. That client's verdict does not say that it had no answer, so its node cannot know. | Such an order of that client may count in either column of failures, but still only once. |
| 0.1 | Applications took up to 11 s to start, in a run of 9 s. | A short run that broke nothing but did too little is followed by a longer one. |

## The audit

- In seed 97002111, 25 orders that were refused at one instant counted as 25 independent trials. The largest such burst now counts once. Counting every lost burst once would hide an application that loses half of its bursts.
  Those orders asked for a confidence of 0.5, and one alone has a true chance of 0.84. So the link did refuse one order needlessly.
- An `unconfirmed` order with all its pairs stops at its last pair, and not when its new client is told.
- The gauge records a node that other work starves as paused. With 30 busy loops on one node's CPU for 10 s, the audit had reported `share_denied` for 67 of 166 orders. It now reports nothing, and still judges 83.

## The search

These are the failures in 200 seeds, with one fix taken out.

| Bug | Older draw | New draw |
|---|---|---|
| [A returning disk's archive](bugs/returning-disks-archive-is-not-sent.md) | 0 in `histories` | 114 in `returns` |
| [A missed offer](bugs/cut-off-receiver-never-hears-of-pairs.md) | 0 in `mixed` | 55 in `absences` |
| [An order on one disk](bugs/order-on-one-disk-is-acknowledged.md) | 0 in `overdue` | 13 in `absences` |

The last needed a restart of the requester's node too. Without it, the order was refused as `link_down` first.
