# Trying to break the outcomes and voids of 0.4.0

These checks were run by a model that had written none of the fixes. No person has repeated them. They ran on real processes, on three cores of
a busy machine, so they judge answers and not speed.

## What is promised

| Promise | Checked by |
|---|---|
| A void that is not in doubt is true. One is in doubt only for a cause. | checks 1.17 and 1.18 |
| What `close` does not return is recorded, and so is what `hand_in` does not return. | 1.19, 3.28, scripts |
| No order is both `failed` and `fulfilled`, even at a node that is out of date. | 3.4, scripts |
| A running holder or heir has an outcome by the deadline. A denied one says `unconfirmed`. | 3.1, 3.2, scripts |
| No look-up says `running` long after the deadline. | 3.29, scripts |
| Restores and the upgrade lose nothing that a backup or an old disk has. | 3.8, 3.24, 1.10, scripts |

The numbers are those of [the independent check](../checks/independent/PROMISES.md). It gained 1.17 to 1.19, 3.28 and 3.29, each with a forgery
that it catches, and heirs that close while their node is out of reach.

## What broke

Random runs found only the last two of these. The others came from asking, of each proof that a node relies on, what a lost disk or an old file would do to it.

| What happened | Now |
|---|---|
| A void was sure although the other application had the pairs, in five ways. | [mended](bugs/sure-void-of-pairs-that-were-had.md) |
| A node with an old disk and an old file told a holder `history_lost`, and an heir fulfilled the order. | [mended](bugs/old-file-makes-link-seem-removed.md) |
| A node with an old file failed an order and then lost its disk, and an heir fulfilled the order. | [mended](bugs/old-file-makes-link-seem-removed.md) |
| `hand_in` and `close` returned nothing at a node whose file lacked the link, though it had dropped the lines. | `sync` names that peer as `behind`. An `ack` can name its peer for that. |
| Of two connections that said one verdict, only the later heard `recorded`. | Each hears it. |
| A `resume` that was waiting when its client closed returned an order with no terms. | It raises `ClientClosed`. |

## What held

| Tried | Result |
|---|---|
| Five runs with `--heirs --seconds 90 --fault-gap 0.7`, of 115 to 170 faults each | No false pair, void or outcome. In four of them, 2 to 7 outcomes came up to 18 ms late, with some 40 processes on three cores. Promise 5 could not be judged. |
| Six runs of two links that also had links or applications removed and added again, restores in turn, recalibrations, holds of 3 s, or a retention time of 20 s | The same, as far as the checks apply: they take any removal or expiry for a fault of the system, so those findings were sampled by hand. |
| Three upgrades from 0.3.0 under load and faults, with old, new and mixed clients. Each node was killed twice as it first wrote to its folder. | No order was lost, and no answer was false. |
| 107 scripts of earlier bugs on outcomes, clients and disks, and their controls | All hold but two. `two-links-one-name` is a stated limit. The one on a wheel from Python 3.13 could not be set up. |
| Handing in after the node was killed, wiped or killed again, with its peer down or restarted, or its link removed | No saved pair was voided. Past the retention time the void was in doubt. |
| Handing in a verdict late, also after `unconfirmed`, a wipe, both restarts or a removal | Both ends then gave that verdict. |
| 48 resumes from 60 ms before the deadline to 20 ms after, by name and by cursor | Everybody agreed. A call made 8 ms or more ahead had its outcome in time, and a later one at most 4 ms late. |
| Overdue orders with the peer dead, paused or removed, and with every part restarted | The holder had `failed` in time, and look-ups never said `running` 6 s later. |
| An application that is removed and added again | Its holder said `unconfirmed`, and its list could be handed in. |
| Backups by 0.3.0 of open orders, restored in turn under 0.4.0, onto present and empty disks | Every order and unsaved outcome came back. |

Reading found no way to use the other end's handle in a program. Clones, failed syncs and falls of fidelity were checked only by their scripts.

## False alarms

The independent check was wrong in these ways, most of which could have failed its quick test.

- A repeat with "other terms" could have a standing order's own terms.
- The `recorded` for a refused repeat passed for the order's.
- A node's echo of a holder's own verdict passed for its word to everybody.
- An operator could cancel an order before it had arrived.
- A holder that is cut off may give any reason that it can see for itself, and not only `deadline`.
- A recalibration hides pairs as a station's restart does.
- A pause between two readings of the clock went unnoted.
- An heir says `unconfirmed` at the deadline, and a verdict that is handed in is still the holder's.
- The recorder did not expect to resume an order that both disks had lost, which has no terms.

Two drills were older than the guarantees. A holder that answers no ping is waited for without limit, and one that answers is given up after 50 to 60 s.

Seed 780525 of the draw `closing` reports `order_forgotten`. Its retention time is 0.6 s, and the node forgot the order 3 s after archiving it, which is allowed. The audit is not mended.
