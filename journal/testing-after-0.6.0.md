# Testing 0.6.0's new parts, and the fixes to them

Each pass ran real processes through the public interfaces, and was made by someone who had not written the code. A find counted only if it repeated, and passed without its trigger. [bugs/](bugs/README.md) has those that were mended, and the [known issues](../docs/known-issues.md) have the rest.

## Before the fixes

| Part | What was checked | Finds | Mended |
|---|---|---|---|
| The core, on five hosts with etcd | 35,700 orders, 1.06 million pairs, 1,300 groups and 730 faults. No pair, outcome or bill was wrong. | 6 | The two about windows. The four about weights are open. |
| Clients, qlink and the commands | 6,500 requests and 600,000 pairs under faults. No ID, label or bit was wrong. | 9 | All. |
| The operator's tools | 16 losses of two hosts, 27 wrong clocks, and upgrades. | 11 | All. |

## After them

| Fixes | What was checked | Finds | Made by a fix |
|---|---|---|---|
| Seals, tickets, the planner and cancels | 16 runs with faults, and 7,000 windows. | 5 | 3 |
| Revocations and database URLs | 19 scenarios and 25 URLs. | 8 | 1 |
| Bills and stores | 65,000 orders on both databases, and four upgrades. | 2 | 0 |
| Old disks and parked requests | 228 faults, 6,200 orders and 1,030 windows. No ordinary fault passed for old disks. | 4 | 4 |
| Take-over, upgrades and etcd | 25 runs on four to six hosts. | 3 | 1 |

The fixes for these 22 finds have had no such pass of their own.

## What went wrong

- **A fix lost bills.** A check against liars compared a restored set with its book's qubits, which came from the wrong epoch. Only a run with crashes and a link's removal showed it.
- **"Ask every store" turned one recorder's absence into silence.** The rule that silence proves nothing was applied where no witness had shown any loss.
- **One more message changes every seed's luck.** Five seeded tests failed for that. One showed an old bug in the follower, and one a false alarm of the audit. The others were faults of the tests.
- **A check by counts must know whose gap it is.** See [stores that were given up](bugs/stores-given-up-without-proof.md).

## Checks that are still loose

- checks/test_long_run.py still skips if a rule on chances or shares is undecided. Rule 5.5 is undecided in most runs, so failing there would fail CI by luck until modest applications get their share.
- Admission still raises a chance to the order's confidence while CPU time is short. The audit now sees the result, but only in a long run or a gross case.
