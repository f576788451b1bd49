# Making the checks strict again, and checking the record store

**Problem.** A review of 0.5.0 found checks that failed by luck, or could no longer fail. The test of growth failed on over half of all seeds, and
had caused two billing fixes to be undone. CI ignored every rule of the independent check that times the service. The audit excused a service that filled its own CPUs.
The record store was also about to become the only copy of the bills. All of this testing was model-run, on a machine that other work kept busy.

## The test of growth

Five tables that only their length bounds were counted as leaks, and nine others were not looked at.

| Option | Result |
|---|---|
| Exempt the five too | A table could lose its bound unseen. |
| Compare each length with its limit | A run of 900 orders never reaches a limit of 1,024, so that proves nothing. |
| Lower the limits to between 4 and 16, and then compare | Chosen. It passes on seeds 1 to 100, and finds a table with no bound and one with a tenfold limit. |

Lower limits showed a fifteenth table, which only fills once another has overflowed. The first planted leak was so small that another seed's luck hid it.

## The audit

**Full CPUs** excuse a refusal for `cpu` only if other work made over half of the load. Any other such refusal is unverified, as it was in 0.4.0. No test depended on the old excuse, but for one that forges its load.

**A lost burst** counted as one order, because its orders are not independent trials. That is true of failures, which can share one drought. A refusal is the link's own choice, so each counts again.
That brings back the alarm of seed 97002111, which was later [traced to the audit](bugs/audit-misses-an-unanswered-admission.md). Seeds 5000 to 8999 raised no other.

**The wait for the store** after both ends have restarted was first allowed only in the test for standstills. Seed 7384 of `standing` then lost 41 periods to it. It is now one spell, which all tests of progress use.

## Timed rules in CI

A rule must not fail because the host stalls, and nothing but a measured stall may excuse it.

| Option | Result |
|---|---|
| Enforce them in the short runs | Those share their cores with other tests. On three busy cores, 72 of 162 modest orders failed. |
| Use only the kernel's count of waits | It misses the time in which a virtual machine's host withholds a CPU. |
| Use the steal time in `/proc/stat` | Its unit is 10 ms, and an outcome's margin is 3 ms. |
| Add a sleeping process on each CPU, and give one run its own cores | Chosen. |

For chances and shares, a failed test is repeated on the orders that met no stall. On 11 fairly quiet cores that kept 78 to 84% of the modest orders. On crowded cores it kept none, and the rule was undecided.
At first every wait for a CPU was a stall, and a second reader showed that a service which fills its own cores then excuses itself. A wait now counts only beside other work.
The modest application lost 31 of 213 and 47 of 333 orders there, mostly to refusals for `queue`. That is right at the 15% that check 5.5 allows for, though far from failing at p < 1e-6.

Any gap in a client's event loop had excused a late outcome, even one in which the library itself was running. Forbidding that outright would fail on the recorder's own work, which shares the thread. So 2% may be late in that way. No run had any.

Check 6.2 had once been loosened for a request that "took 43 ms" on a crowded machine. That guess was wrong. The probe's own socket held the request back behind a `pong`, as it lacked `TCP_NODELAY`.

Check 11.3 allowed `presumed` if both ends restarted within 2 s of calm, which a slow start can outlast. It now asks whether the link acknowledged an order between the restarts, so every run enforces it.

## The record store

Sums cannot name an order, and two swapped outcomes leave them unchanged. So [the checks](../checks/independent/PROMISES.md#11-the-record-store) compare each row with its order, and the sums with the rows.

The check of lost hosts keeps its own rules for orders. Its applications are never killed, so those rules have no excuses, and they also cover the legs of groups. The independent checker would have judged the same faults less strictly.
Both checks share the rules for rows.

Nodes keep their orders for longer than a run lasts, and would refill a store whose twin did nothing. So a run ends by stopping the nodes and emptying one twin. For the same reason only the drills can produce a gap.

| Planted in the product | Caught by |
|---|---|
| The recorder drops one order in 97. | 11.4 |
| A twin takes no changes. | 11.4 and 11.9, in the last reading only |
| A node does not count one refusal in ten. | 11.9 |
| An application's query covers all links. | 11.11 |

| Found | Now |
|---|---|
| After a restart, a receiver's node also counted some refusals, as if the receiver had placed those orders. | Mended. |
| A verdict that was sent again after its node's restart gave the row a wait of 500 ms, where the client had waited for 227. | Mended. |
| A look-up that ends in `unknown` takes 22 ms in a node's first retention time, and any other 0.5 ms. | That is the question to the store. The recorder makes its last look-ups side by side. |

Three alarms were the check's own. Service levels also count orders that never got an answer. A look-up says `failed` of an order whose row says `refused`. And a retry can make a second order once two old disks have forgotten the first.
