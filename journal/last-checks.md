# The checks of 0.3.0

The last change to the source is d89cb3d. The [independent check](independent-check.md) and the
[costs](cost-of-the-fixes.md) have their own pages. The machine was shared between all of these.

**The 254 scripts of 0.2.0's bugs** ran three times each, and so did their controls, at commits from 524cd84 on. These did not always hold.

| Script | Result |
|---|---|
| `short-lived-pairs`, `two-links-one-name` | Show their bugs each time. Both are known issues. |
| `modest-app-beside-flood` | 84% once, against a bar of 85%. |
| `second-fall-noticed-late` | Once, 11.1 s against a bar of 10 s. |
| `spares-never-shown` | Cannot set up, as its field is gone. |
| `station-kill-resets-delivered-half` | Twice its pause never met a herald. |
| `orphaned-halves-stay-held` | Often cannot set up, as an idle simulator records a timer's reset only when it next runs. In a copy that then places an order, the halves had gone within 0.5 s. |
| `reserve-unusable-beside-standing-order` | Once its first order was refused for `cpu`. |
| The controls of `key-order-stands-behind-stored-order` and `unloaded-link-no-event` | The first cannot set up, as its order is refused for the reserve. The second failed to once. |

**The seed search** ran 115,000 fresh seeds over all eight draws, from 56b4a3c on, and 12 failed. None had a lost or poor pair, or two outcomes.
tests/virtual/test_open_seeds.py has a seed of each kind.

| Seeds | Kind |
|---|---|
| 5 | A sound link waits for tests after a reboot. |
| 3 | An order ends `unconfirmed` or `forgotten` after old disks or the retention time, where the audit wants more. |
| 2 | Chances were too high. |
| 1 | The audit wants pairs for an order that has ended. |
| 1 | A link [never catches up](bugs/unreadable-archives-never-catch-up.md). |

The 75,000 before them found [two outcomes for one order](bugs/stale-proof-fails-fulfilled-order.md), and
[deadlines that were too early](bugs/paused-station-shortens-deadlines.md).

**`storm` and `tidewater`** passed the audit after the last change. Three more runs of `storm`, on another machine, did too. They fulfilled
83 to 95% of their orders while the host withheld 21 to 81 s of CPU, where 2c46129 fulfilled 94 to 96% with up to 31 s withheld.
