# The seeds of 0.6.0

**Question.** Does the frozen source break a promise on seeds that nobody has tried?

The search ran seeds 1,000,000,000 to 1,000,100,439 on a copy of commit 9cfd826e, in 41 minutes on 14 to 26 shared cores. Each of 27 draws had 3,720 seeds in batches of 93, half of them with `--split`.

**Of the 100,440 seeds, 33 failed.** Five gave wrong answers, with three causes, which are mended. Two gave a wrong bill, which is open. None lost data. Below, a seed is given by its distance from the first, and a star marks `--split`.

## Mended

| Seeds | Failure | Cause and fix |
|---|---|---|
| `windows` 4990\* and 80325\*, `histories` 8112\* | `archives_differ` | After two old disks, a look-up took the quickest store's word, and said `unknown` although the twin had the order. It now waits 50 ms more for the twin. To wait for the whole second would again let a slow twin hold up every such answer. |
| `removal` 46276\* | `wrong_usage` | A wiped node answered from the store, which moved the receiver past pairs that it never had. The removed neighbour returned, the client acknowledged them, and they were billed. The client now counts a failed order's gap as lost. A client that resumes with no gap report still would not, but no seed has shown that. |
| `waits` 34796 | `crash` | A waiting order's retry rounded its deadline down to before its named start, and the caller got `InvalidRequest`. |

The 100,440 seeds were not run again. These five pass, and 3,400 fresh seeds ran with the fixes: 600 from 1,100,000,100 with the first, 1,200 from 1,200,001,000 with a draft of the others, and 1,600 from 1,300,001,000 on commit 59f5402d.
Four of those failed. One is the recorder's `crash`, and the three that are listed below fail on the frozen commit too.

## Open

Each cause has a row in the [known issues](../docs/known-issues.md).

| Seeds | Failure | Cause |
|---|---|---|
| 16, all with `--split`, 10 of them in `overdue` | `crash` | A hub drops a restarted recorder's new connection for an older one. All 16 pass if the virtual recorder dials again, as the real one does. A fix needs the workers to agree on the order of two connections. |
| `waits` 1,200,010,029\* | `archives_differ` | One end got back a disk of an earlier past, with an order that no store had. The other end goes on saying `unknown`. Why it does not copy the order was not traced. |
| `moves` 67267\* and 92358\* | `wrong_usage` | An emptied store, before it had heard from its twin, lacked orders from before both ends' disks had left. It called the link `complete` from the new disks' first second, and named the gap once it had heard. We first took this for a false alarm, but it is a wrong bill for as long as the twin is down. |
| `mixed` 65291 | `no_outcome` | A client sent its order again to two old disks. The node answered with a status, which the client took for another's order. |
| `overdue` 26671 | `needless_unconfirmed` | A removed link refused an order that the other end had admitted, and came back. The client had kept no verdict on it. |
| `waits` 55043\* | `slow_recovery` | A node's calibration was corrected during a cut, and its new sessions began 1.7 s after the cut had ended. |
| `archives` 7276 | `share_overstated` | A standing order's application left the only qubit unreleased beside measured orders. |
| `lanes` 910,015,746\*, of an earlier search | `chances_overstated` | A late reader kept the only qubit from others' orders of 60 ms. |

In the rest, the checks ask for more than is promised.

| Seeds | Failure | Cause |
|---|---|---|
| `windows` 30097\* | `contradiction` | Two rollbacks of both ends and the loss of both applications meet the [one contradiction](../docs/limits.md#when-both-ends-lose-their-disks) that no protocol avoids. |
| `windows` 35087\* and 40103\* | `wrong_row` | The bill was read just after a revived order's verdict. It is right 5 s later. |
| `moves` 6927, `archives` 97820\* | `look_up_unanswered` | After both nodes had moved, a look-up waited its second for a store. The check allows 100 ms. |
| `forgetful` 6141 | `wrong_usage` | An order was cancelled while its paused client had yet to read the acknowledgement. The row says `failed`, and the check wants `failed_or_refused`. |
| `windows` 1,300,007,051 | `share_denied` | Orders named windows that a new link did not have, and were refused as `catching_up` while it waited for the record stores. |
| `waits` 1,200,010,019\* | `chances_overstated` | The audit excuses orders that a link's drain holds up, but not those that a node's drain does. |

## Before the freeze

- `lanes` 910,010,304\* failed with `unnamed_gap`, and the check was wrong. Two old disks took an order, whose time usage rightly called `presumed`. Two more brought its ticket book back, and that doubt's gap began later.
- Four search cases were confined to one starved CPU with a flood. In the one with `late_outcome`, the library asked to be woken 3.0 ms before the deadline, waited 3.8 ms for the CPU, and told the outcome in that turn.
- The other three had `share_denied`, which first looked like an overload that never ends. But their nodes shared one machine's accounts while each had its own clock. On one clock, 200 such cases pass. They did show a real fault, which is mended: a flow that was put off with turns to spare was told a negative `retry_after_ms`.
