# The independent check of 0.4.0

These checks were model-run on bbc246f4, by a tester whose only code in it is [one fix](bugs/damaged-archive-vouches.md). They used real processes on ten cores of a shared machine.
No run had a wrong pair, a contradicted outcome or a lost acknowledged order. Five checks broke, and [each is traced below](#what-broke).

## The promises

Plain numbers are checks of [`checks/independent`](../checks/independent/PROMISES.md). Those with a letter belong to [`checks/lost_hosts`](../checks/independent/recorder/hosts), which was written for this release.

| Promise | Checks | Result |
|---|---|---|
| Both ends report the same pairs, voids are true, and no ID is reused. | 1.1 to 1.19; O1, O4 to O6, O14 | It held, but one void was needlessly in doubt. |
| Each pair has its fidelity at delivery, and stays for its hold. | 2.1 to 2.14; O3 | It held. |
| An order has one outcome by its deadline, which nothing contradicts. | 3.1 to 3.29, 10.1 to 10.5; O7 to O10, O13 | It held. |
| Pairs come in one order. | 4.1 to 4.3; O2 | It held. |
| Chances are true, and a flood hardly affects a modest application. | 5.1 to 5.23 | It held, except for chances on a full CPU. |
| Only an order's parties see it, input is bounded, and secrets stay private. | 6.1 to 6.8, 8.5 | It held. |
| A node with workers is one node, and keeps its orders when their number changes. | 7.2, 7.3, and all checks with `--split`; O10 | It held, but for [one race](#before-the-freeze). |
| One full, old or empty disk changes no answer. | 8.1 to 8.8; H6 | Two unacknowledged orders became `unconfirmed`. |
| Measured and standing orders outlive faults, and each period is reported once. | 5.4, 5.18, 9.1 to 9.6; O11, O12 | It held. |
| A lost host is taken over, also beside a clean restart or in an upgrade. Clients follow, and parts move back. | H1 to H5 | It held in 24 take-overs and 32 moves. |
| A link waits if only lost hosts have its history, and serves once they are back. | H6, H2, O10 | It held. |
| A program's operation is done once, or its qubits are gone. | P1 to P3 | All 2,586 states and 824 swaps that were not gone or refused were exact. |
| A group ends in time, is the same at every end or at none, and is good for as long as it says. | G1 to G5 | It held in 3,805 calls, of which 1,386 gave a group. |
| Usage counts each fulfilled order once, at both ends. | U1 | It held. |

## The runs

The last two columns count the modest application's calm orders that were not fulfilled.

| Seed | Options | Faults | Fulfilled | Broken | As 5.5 counts | With nothing left out |
|---|---|---|---|---|---|---|
| 94101 | `--heirs` | 86 | 2,626 | | 3 of 36 | 5 of 38 |
| 94102 | `--heirs --split` | 78 | 3,525 | | 2 of 41 | 11 of 50 |
| 94103 | `--heirs` | 88 | 4,080 | | 13 of 48 | 17 of 52 |
| 94104 | `--heirs --split` | 66 | 3,332 | | 4 of 43 | 8 of 47 |
| 94105 | `--heirs` | 68 | 3,715 | | 1 of 34 | 10 of 43 |
| 94106 | `--heirs --split` | 81 | 3,262 | 1.18 | 3 of 33 | 8 of 38 |
| 94107 | `--disk-faults --fault-gap 2` | 31 | 2,762 | | 1 of 73 | 15 of 87 |
| 94108 | `--hub` | 47 | 10,729 | | 16 of 66 | 26 of 76 |
| 94109 | `--heirs --fault-gap 20 --seconds 120` | 5 | 9,129 | | 13 of 190 | 51 of 228 |
| 94110 | `--tunable` | 55 | 3,051 | 2.14 | 6 of 52 | 8 of 54 |
| 94301 | all drills | | | 3.14, 5.10, 8.7 | | 4 of 75, in `rival-flood` |

`checks.lost_hosts` ran with the seeds 94201 to 94204, of which the even ones had `--split`. Nothing was broken or undecided in their 55,410 acknowledged orders.
Hosts were killed or paused alone, in twos, in an upgrade, and while a neighbour restarted with its own disk or an old one. Parts and single workers were killed or paused, and etcd was killed.
Its judge caught all of 15 forged records. With a planted fault that let any old disk vouch, H6, O10, O11 and U1 broke.

## What broke

| Check | Found | At fault |
|---|---|---|
| 1.18 | A holder heard nothing until its deadline, and six voids were in doubt. | The product. It was already a [known issue](../docs/known-issues.md). |
| 8.7 | Only the lead's disk had an order, and its holder said `failed`. Both ends restarted, and that disk came back. Look-ups said `catching_up`, and a minute after the last restart `unconfirmed`. | The product, and it is now a known issue. The same round breaks at 6f97a34e. By our reading, `LeftOrders.finish` assumes that both ends lost the order. Two shorter sequences in virtual time did not show it, so it also needs some of the drill's other old disks, or its timing. |
| 5.10 | On one full CPU, 71 of a flood's 6,268 admitted orders failed, where their chances allowed 16. | The product on a starved CPU, which is a known issue. Five more runs on shared cores failed 0.1, 2.2, 2.9, 3.7 and 51% of their admitted orders. Beside them, 6f97a34e failed 1.0 to 4.7%, and broke the check each time. The run with 51% is not explained. |
| 2.14 | The JSON recorder's bound was below the minimum for 116 pairs of tunable links. Their true fidelities were above it. | The check, which ignored `fidelities`. Once that was mended, the same seed passed. |
| 3.14 | A silent holder's order had no outcome 63 s after its deadline. | The check. Its holder stopped answering pings after 49 s, and nodes wait for a paused holder. It now goes on answering, and the drill passes with the same bounds. |

## Is check 5.5 as strict as its promise?

As a3ee6a2c left it, it was not. It is right to tell a flood's harm from a crowd's, and `rival-flood` holds the flood alone to the whole bar. But some other order is nearly always open, so nearly
any refusal was left out unless a flood's order was open too. We forged a link that refused the flood and its victim alike. The check left out 30 of 31 orders, and passed.
It now also demands two thirds with nothing left out, which is what the known issues allow.

It is still a weak test. A run has about 40 calm orders, so nearly half must fail before it breaks. The six runs with frequent faults and heirs fulfilled 78% of all the modest orders, and 89% of those that 5.5 counts.

## Before the freeze

| What was tried | Result |
|---|---|
| A neighbour of a dead host was stopped, and started with a deleted, emptied or damaged archive. | [Orders were lost](bugs/damaged-archive-vouches.md), which is mended. |
| The same with a damaged log, or with a host's folder from before a new link. | The link waited, and lost nothing. |
| `run --heirs --split`, seed 7001, on four cores of a machine with a load of about 80. | 5.3 and 5.5 broke, probably for lack of CPU, as a node took 6 s to start. On ten cores they held. 7.3 found a race in which workers refuse too many orders, which is now a known issue. |
| The three drills of scattered losses. | They held, with about 700 lost runs at each end. |
| 2,441 interrupts of a blocking client over TLS, while its hub was killed every 8 s. | Each acknowledged order had one outcome, which its receiver and a look-up shared. |
| Usage after one old disk, two old disks, an empty one, and another number of workers. | Only the link with two old disks lost orders, and only it said `presumed`. |
| Four forked nodes' memory was searched for the other nodes' secrets, TLS keys and order names, with and without etcd. | Each had only its own. |
| Reloads of a hub under load, with a full or read-only `TMPDIR`, jemalloc, tcmalloc, mimalloc, `MALLOC_PERTURB_` or a limit on file size. | No process ended, and all bits agreed. |

## Not checked

- `--datagram-faults` needs `nft`, which this machine lacks. `--heirs` cuts, loses and jumbles datagrams without it.
- No host was cut off by a firewall, and a killed host kept its page cache. etcd had one member, and each upgrade was to the same release.
- `checks.lost_hosts` kills no application, and does not judge a group's stated chance. `doctor` was not run, and no link was drained.
