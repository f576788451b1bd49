# Folding the record's checker into the independent check

**Problem.** Three checkers judged runs: the audit, `checks/independent` and `checks/record`. The last two each had a recorder, a
model of the history, a set of faults and a way to plant errors. Every change to a promise had to be made in both, and CI ran only one.

**Options.** Moving `checks/record` into the other's folder would have kept everything twice. Giving every application of the independent
check a second client would have made its rules on chances and shares undecidable. So only one more application, `heir`, passes orders between
clients. It uses the common recorder, and all checks but those of promise 5 apply to it. `checks/record` was last in 8817f4e.

| Rules of `checks/record` | Now | Its planted faults, as forgeries |
|---|---|---|
| B1, B1 ID, B2, B5 | 1.2, 1.3, 1.5, 4.1 | another label or ID at one end, a pair never reported, an ID twice, a swap, a block twice |
| B3, C3, C8, C13 | 2.14, 2.5, 1.4, 2.4 | a bound below the minimum, a qubit gone, another bit, shifted bits |
| B4, C11, C17, C20 | 3.1, 3.2, 3.3, 3.6, 3.7, 3.8, 3.11 | no reason, never ends, forgotten, 30 ms late, no outcome, two outcomes, a pair short, no acknowledgement |
| C12, G9 | 3.16, 3.22, 3.25 | an ignored cancel, a cancel by nobody, another reason |
| C14, G4, G5 | 1.7, 1.14, 1.15, 1.16 | a void untold, false or unlisted; doubt with no fault |
| C18, D1 | 3.4, 3.23, 3.24 | a contradiction, another reason, an outcome taken back |
| C19, G8 | 3.5, 3.12 | `unconfirmed` beside a holder (three ways), and too early |
| C6, L4, L5, L6 | 3.9, 3.21, 3.26, 3.27 | a second order, `id_in_use`, other terms, pairs for a stored repeat, a connected holder replaced |
| G3 | 5.4, 3.6 | a measured order misses a hand-over; a stored one is fulfilled with a lost pair |
| L8, L14 | 4.3, 9.1 | a skipped block, an unreported period |
| J5, J9, J12, J13 | 10.1 to 10.5 | six faults in the lines |
| G14, C23, C27 | 5.7, 5.3, 0.2 | These had none. |

**Result.** Of the 98 forgeries, 93 were caught in a run of 50 s, and two more had material only in runs of 90 s, where they were caught.
One was planted in an heir's order, to which its check does not apply, and now picks another. The other two forge 5.5 and 5.19, which
that run already broke on its busy machine, so `doctor` could see no change.

**What differs.** Check 3.23 is undecided for the known issue of a holder that is cut off, where C18 failed. Checks 5.3 and 5.7 judge the
other applications' orders and not the heirs'. Check 3.2 allows a holder no lateness, where C17 allowed 5 ms. A run ends 25 s after its load, which is too soon
to demand an outcome for an order whose holder was killed, as B4 did. The seed search's `order_leaked` still demands it. A void that is in doubt may be false,
which C14 did not allow. Two clauses were lost at first, and a review brought them back: C18's repeat that is told of a failure is in 3.4, and C20's late refusal is in 3.2.

**What the first runs found.** The JSON client of the independent check did not read its credential again after a rotation. A standing
order whose nodes had both restarted, with their disks, ended as `history_lost`, which was a known wrong answer.

`Unanswered` says nothing about an earlier order of the same ID, as the manual states. A clause of 3.4 that took it for a failure raised a false alarm,
and now asks for an outcome `failed`, as C18 did.
