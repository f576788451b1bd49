# The metro on separate machines

*These runs were of the core before [grants](grant-or-direct.md), which has been replaced. Commit c0a837b has it.*

Until these runs, every "host" had been a loopback address. Four questions were open: whether the
promises hold under real partitions and power cuts, what a real round trip costs, whether ten times
the load and ten times the nodes work, and whether the deployment page is right.
The first sections are from before the first release; the [second](#the-second-release-check), [third](#the-third-release-check) and [fourth](#the-fourth-release-check) checks repeat them.

**Set-up.** Virtual machines of 8 AMD EPYC cores, Python 3.11.7, MTU 1,500, TLS on. Their network
is tunnelled: the tunnels use the machines' own cores, speeds vary between runs and between machines,
and the median round trip was never below 2.2 ms, so the 1 ms that I wanted could not be had. Every
figure is from a single run. Each machine ran a frozen install of the commit named.

```sh
entlink scenario tidewater metro --seconds 60 --seed 31
rm metro/faults.csv                      # where the network itself loses 1%
entlink multihost prepare metro --hosts A,B,... --out kits --seed 31
entlink multihost run kits/A --out A     # on each host
entlink multihost merge metro A B ... --out run
```

Times are median / p99 in ms. "Possible" is the share of possible stored orders fulfilled.

## 400 nodes on eight machines, no faults

c89bf6e, 60 s, 29,987 orders; one machine had 4 cores. In the last two runs, wall clocks were set
from 9 s slow to 12 s fast. No run had a violation.

| Round trip | Loss | Possible | Kept | Answer | Hand-over | Cores | Clock error | Bounds undecided |
|---|---|---|---|---|---|---|---|---|
| 2.9 / 9.0 | none | 89.4% | 99.29% | 6.9 / 18.1 | 5.0 / 14.6 | 8.8 | 4.6 ms | 1,681 |
| 2.7 / 9.0 | 1% | 88.8% | 99.33% | 6.6 / 19.1 | 4.7 / 15.1 | 8.6 | 4.3 ms | 2,016 |
| 5.7 / 9.4 | 1% | 86.0% | 99.43% | 9.2 / 14.7 | 7.5 / 11.9 | 8.0 | 6.7 ms | 1,636 |

Loss costs little, and delay a lot. Nearly all that is missing is sensing orders, refused at a stated
chance of about 0.9. In the second run, links within one machine fulfilled 97% of them, and links
between machines 74%. Links led from the slowest machine (hand-over 9.3 ms) fulfilled 41%. The 97%
target is for one machine, and is not met here.

## The same under faults

Seed 32, 1% real loss, wall clocks apart, and one stepped by 30 s. A power cut killed everything on a
machine and dropped the unsynced writes of its nodes' disks. The records and the simulator's files
were on a volume that kept them, so that the audit could judge as much as possible.

**The first run failed its audit** (c89bf6e, 120 s): 7 `out_of_order`, all on the machine that was
emptied. Its new applications had no cursor, so they were rightly told again of a batch that their
predecessors had got. The recorder did not say that they were successors, so the audit saw one client
go back. That run also showed 696 outcomes late while the load generator was frozen, because it played
before its applications had connected. b7a4e99 mends both.

**The second run** (5e92212, 240 s, 120,130 orders) had **no violation**, kept 99.11%, and leaked no
qubit. Outages were timed by separate datagrams, 20 ms apart.

| Fault | Last `link_down` after its end | First order fulfilled |
|---|---|---|
| 4 machines cut from 4, for 5 s | 0.16 s | 0.02 s |
| The same in one direction | 0.25 s | 0.01 s |
| Power cut on one | 1.8 s | 4.5 s |
| One cut off, and then a power cut | 2.2 s | 4.0 s |
| Power cut on seven at once | 3.9 s | 5.2 s |
| One emptied of all its files | 1.7 s | 4.3 s |
| One destroyed; a new machine 43 s later, with only its kit | 3.7 s | 6.9 s |

The last five run from the start of `multihost run`, which reads the scenario and then starts and
connects some 900 applications. `entlink up` alone, with no load, had a machine's 50 nodes serving
1.1 s after a power cut, and 1.0 s after losing their disks (7f0ed06).

| Unverified | Count | Why |
|---|---|---|
| `pairs_without_truth` | 263,799 | Two machines' truth was lost, of 1.7 million pairs delivered |
| `pair_reports_outstanding` | 120,804 | The destroyed machine's history was lost |
| `orders_with_lost_records` | 9,212 | The same |
| `orders_not_submitted` | 15,502 | The same, and applications that were down |
| `claimed_bounds_undecided` | 3,904 | Clock error |
| Voids and outcomes outstanding | 128 | Killed applications |

The widest clock interval was 91 ms, in a run where one host went unheard for 46 s. 30 orders, counted
at each end, were open at the end; 15 key orders had lost their requester with the emptied machines.

Before any machines were available I rehearsed on loopback addresses, with 80 nodes (b77a735). The
first rehearsal reported `chances_overstated` and `standstill`. My firewall rule had also cut
applications from their own nodes, which no probe sees. With the rule mended there was no violation.

## The independent check

b7a4e99, 110 s, five nodes on five machines, and the applications of two nodes on two more, with 1%
real loss. There were three partitions between nodes (two one-way), one between applications and
their node, five power cuts (one with an emptied disk), a pause and a clock step. No promise was
broken, in 137,636 pairs and 4,255 fulfilled orders. 27,986 fidelity checks were undecided, since that
checker compares times only on one clock.

## Ten times the load, and ten times the nodes

30 s, seed 51, `--drain 3`, the scenario's own 1% loss; `--generators 3` with `--load 10`. Median round
trips were 2.4 to 3.2 ms. No run had a violation. CPU is the service's, for each order placed.

| Run | Machines | Commit | Stored/s | Possible | Kept | Answer | Hand-over | Cores | CPU, ms |
|---|---|---|---|---|---|---|---|---|---|
| plain | 20 | b7a4e99 | 433 | 93.1% | 99.25% | 7.4 / 13.1 | 5.2 / 9.9 | 8.1 | 16.2 |
| `--load 10` | 20 | b7a4e99 | 3,200 | 68.2% | 99.39% | 6.4 / 17.6 | 5.2 / 15.8 | 50.8 | 10.1 |
| `--scale 10` | 20 | b7a4e99 | 3,504 | 74.7% | 96.70% | 9.4 / 41.2 | 7.0 / 29.6 | 74.6 | 14.9 |
| plain | 31 | 5e92212 | 435 | 93.4% | 99.28% | 7.9 / 12.7 | 5.5 / 9.2 | 8.6 | 17.2 |
| `--load 10` | 31 | 5e92212 | 3,357 | 71.5% | 99.46% | 6.2 / 12.5 | 4.8 / 10.7 | 54.1 | 10.8 |
| `--scale 10` | 31 | 5e92212 | 4,207 | 89.7% | 99.29% | 6.7 / 14.5 | 4.8 / 10.8 | 72.0 | 14.4 |
| `--scale 10` | 31 | 7f0ed06 | 4,206 | 89.6% | 99.28% | 6.9 / 13.9 | 5.0 / 10.6 | 74.5 | 14.9 |

- **4,000 nodes meet their target**: an order costs 14% less CPU than with 400. They were ready in
  7.5 s, in 67 GB. Twenty machines were too few: the generator stalled 99,300 times.
- **`--load 10` misses two of its three targets**: 3,357 a second against 3,600, and a hand-over p99 of
  10.7 ms against 10. It used 54 of 248 cores, and the generator and simulator were on time. Of 33,565
  refused sensing orders, 16,470 had a stated chance that rounds to 1, and the run had 18,333
  `over_share` refusals. The rules for sharing a link are where I would look next.
- The first two `--scale 10` runs waited about 3 minutes and over 30 s for time zero. I suspected a lost
  wake-up in a node. In the second, one generator process was not accepting, and had used far more CPU
  than its neighbours. It dialled some 800 TLS connections at once, and the client's 3 s time-out
  includes its own handshake work, so they can all time out together and begin again. With dials paced
  (7f0ed06), the next run started at once. The client library has since taken that job over:
  an event loop starts 16 dials a turn. Of 4,000 clients at once, none connected before, and now all do.
  Blocking clients have a loop each, so this does not help them: after a restart of their node, 1,000 were
  back in 4 s, but of 2,000 on two cores only half were after 33 s.

## Following the deployment page

Three machines, b7a4e99, Debian's Python. systemd was not these machines' init, so it ran as process 1
of namespaces of its own, with only the journal and our units. All three units worked unchanged:
start, reload with a new link, `entlink restart`, drain and restart, a SIGKILL, and an emptied folder.
An order from a fourth machine was then fulfilled. Starting at boot and the copy over `ssh` were not
tried; `rsync` ran locally.

The page had not put `entlink` on the path, named its prerequisites, or said that `drain` needs `--dir`.

## The second release check

The same kind of machines and network, and single runs again. 829435b has the product of f3bffae;
722c96e adds [pinning](cpu-affinity.md) and a mended cancel. **No run had a violation, and none was left out.**
These runs and the earlier ones are on different machines, whose speeds differ by up to a factor of two.

### Eight machines, no faults

45 s, 1% real loss, and wall clocks up to about 20 s apart (40 s in the first run).

| Commit | Seed | Round trip | Possible | Kept | Answer | Hand-over | Cores | Clock error | Bounds undecided |
|---|---|---|---|---|---|---|---|---|---|
| f3bffae | 9103 | 2.0 / 5.7 | 94.2% | 99.44% | 4.8 / 8.1 | 3.6 / 6.0 | 6.1 | 2.7 ms | 957 |
| 829435b | 9207 | 5.5 / 9.7 | 89.6% | 99.35% | 8.4 / 14.2 | 7.2 / 12.7 | 7.4 | 6.7 ms | 1,936 |
| 722c96e | 9303 | 2.5 / 7.4 | 91.9% | 99.37% | 5.9 / 13.0 | 4.4 / 10.8 | 7.5 | 3.6 ms | 1,884 |

The last run was on another eight machines. To tell them from the commit, I ran both commits in turn on
each group, for 25 s, with seed 9305 and the scenario's own loss. The machines were 8% to 29% busy.

| Group | Possible, f3bffae | 722c96e | Hand-over, f3bffae | 722c96e | Cores, f3bffae | 722c96e |
|---|---|---|---|---|---|---|
| First | 91.9% | 91.1% | 4.1 / 7.6 | 4.3 / 9.0 | 6.7 | 6.6 |
| First | 92.3% | 92.3% | 4.0 / 7.1 | 3.9 / 7.7 | 6.7 | 6.1 |
| Second | 91.2% | 89.6% | 4.3 / 8.0 | 4.7 / 9.8 | 7.5 | 7.7 |
| Second | 90.5% | 89.7% | 4.4 / 8.5 | 4.7 / 10.5 | 7.7 | 7.6 |

**Here 722c96e is a little worse**: 0.8 points on average, and 0.6 to 2 ms on the p99. I suspect that a pinned
node waits behind the tunnel or a generator on its CPU, and did not test that. Since 6462cc4 processes
are pinned only where the kernel crowds them; that commit has not been run on these machines.

### Eight machines, under faults

1% real loss, and wall clocks apart. Each run had a 5 s partition of four from four, the same in one
direction, a power cut on one machine, a power cut on all eight at once, and a machine emptied of its kit.

| Commit | Seed | Seconds | Also | Orders | Kept | Pairs delivered | Without truth | Orders left open |
|---|---|---|---|---|---|---|---|---|
| e99dae3 | 9101 | 130 | One destroyed; no new machine was to be had | 64,856 | 99.14% | 816,927 | 161,806 | 29 |
| f3bffae | 9204 | 130 | One destroyed; its successor joined after the last order | 64,905 | 99.10% | 875,680 | 151,881 | 30 |
| 722c96e | 9302 | 120 | One cut off, then a power cut; a clock stepped by 30 s | 60,131 | 98.97% | 1,135,919 | 138,688 | 20 |

No run left a qubit held. A new machine therefore never served orders here, though an emptied one did each
time. In the last run, 93% to 94% of all orders were fulfilled once the faults were over. Its 20 open orders,
counted at each end, are all on links of the emptied machine, where 11 key orders lost their requester.
It also left unverified 3,087 claimed bounds, 4,231 orders of applications that were down, and 19 reports.

### The independent check

100 s each, on seven machines as before, with 1% real loss: three partitions between nodes (two one-way),
one between applications and their nodes, five power cuts (one with an emptied disk), a pause and a clock
step. Three of the power cuts also killed applications, which I restarted on their old records with
`recorder.app_main`, as `run` does. No promise was broken.

| Commit | Seed | Pairs | Orders fulfilled | Fidelity checks undecided | Other checks undecided |
|---|---|---|---|---|---|
| e99dae3 | 9102 | 139,240 | 4,119 | 20,594 | 13 |
| 829435b | 9205 | 101,850 | 4,320 | 20,998 | 16 |
| 722c96e | 9304 | 118,261 | 4,442 | 23,019 | 20 |

### Ten times the load, and ten times the nodes

The options are as before, with a seed for each size: 9206, 9301 and 9306. **No more than 23 machines were to be
had, against 31 before**, and the slowest of them were full. Median round trips were 2.3 to 2.8 ms.

| Run | Machines | Busy | Commit | Stored/s | Possible | Kept | Answer | Hand-over | Cores | CPU, ms |
|---|---|---|---|---|---|---|---|---|---|---|
| `--load 10` | 9 | 60 to 76% | 829435b | 1,953 | 41.4% | 98.44% | 5.4 / 29.1 | 6.7 / 31.7 | 33.3 | 6.6 |
| plain | 18 | 4 to 17% | 722c96e | 423 | 89.5% | 99.30% | 6.3 / 12.1 | 4.8 / 9.9 | 8.3 | 16.4 |
| `--load 10` | 18 | 24 to 71% | 722c96e | 3,140 | 66.7% | 99.30% | 5.4 / 21.2 | 4.7 / 21.1 | 48.8 | 9.7 |
| `--scale 10` | 18 | 40 to 75% | 722c96e | 3,223 | 68.4% | 97.25% | 6.6 / 39.5 | 5.6 / 30.2 | 62.6 | 12.4 |
| plain | 23 | 5 to 16% | 722c96e | 432 | 92.7% | 99.34% | 6.2 / 11.7 | 4.7 / 9.1 | 7.6 | 15.4 |
| `--load 10` | 23 | 24 to 70% | 722c96e | 3,474 | 74.1% | 99.41% | 5.0 / 16.5 | 4.1 / 15.9 | 50.3 | 10.1 |
| `--scale 10` | 23 | 30 to 72% | 722c96e | 3,918 | 83.7% | 98.83% | 5.5 / 23.1 | 4.3 / 18.6 | 63.4 | 12.7 |

| Refused, of about 150,000 | `overloaded` at a chance near 0 | Other `overloaded` | `over_share` | `link_down` |
|---|---|---|---|---|
| `--load 10` on 9 | 62,360 | 17,222 | 2,380 | 46 |
| `--load 10` on 18 | 11,583 | 25,428 | 9,468 | 0 |
| `--scale 10` on 18 | 19,346 | 21,849 | 821 | 8 |
| `--load 10` on 23 | 203 | 23,544 | 12,137 | 0 |
| `--scale 10` on 23 | 5,554 | 14,614 | 1,401 | 5 |

The hopeless orders, all refused, are left out of that table.

- **`--load 10` keeps its 98%, and misses the other two targets**: 3,474 a second against 3,600, and a hand-over
  p99 of 15.9 ms against 10. The refusals at a chance near 0 are presumably the [ration](strain.md), which on 23
  machines hardly acted. Most of the other `overloaded` ones state about 0.9. The `over_share` refusals are a
  third fewer than before, and still state a chance near 1.
- **4,000 nodes meet their target**: on 23 machines an order placed costs 18% less CPU than with 400, and a stored
  order fulfilled 8% less. They were ready in 17 s, in 76 GB. On 18 machines they kept only 97.25%, mostly through
  2,042 missed hand-overs, while the generators stalled 37,066 times.

## The third release check

3ce167d, on the same kind of machines and network. Each run was made once. **No replay had a violation, and none was left out.**
The first three had 1% real loss, and wall clocks set up to 51 s apart.

### Eight machines, no faults

| Seed, 45 s | Round trip | Possible | Kept | Answer | Hand-over | Cores | One-sided pairs | Clock error | Bounds undecided |
|---|---|---|---|---|---|---|---|---|---|
| 7411 | 2.6 / 7.6 | 95.4% | 99.57% | 5.8 / 11.4 | 3.7 / 8.6 | 6.9 | 32 of 515,605 | 3.5 ms | 794 |
| 7412 | 5.6 / 9.4 | 89.6% | 99.40% | 8.7 / 13.2 | 7.0 / 11.2 | 7.0 | 42 of 508,442 | 6.5 ms | 1,322 |

The shorter round trip gives 3.5 points more than at 722c96e, on other machines. The longer gives the same.

### Eight machines, under faults

Seed 7413, 240 s and 119,719 orders, at a round trip of 2.4 ms. There were 5 s partitions of four from four, both ways
and one way; power cuts on one machine, on all eight, and on one that was cut off; and a clock stepped by 30 s. At about
90 s a machine was destroyed. **Its empty successor served from about 127 s on**, and fulfilled 6,711 orders, some 600 in
each 10 s, as its neighbours did.

The run kept 99.4%, delivered 2,021,223 pairs and left no qubit held. Two orders stayed open, and three key orders lost
their requester. The simulators' files were on the disks that lost power, so much is unverified: 651,188 pairs without truth,
52,957 reports, 6,411 orders with lost records, 13,586 that were never submitted, 3,811 bounds and 303 voids.

A rehearsal with 80 nodes had reported 1,850 `pair_never_made`. An early power cut had emptied both the truth and the file by
which the simulator knows that it lost some. Since 1e80c21 a host that rejoins says so itself.

### The independent check

Seed 7410, 100 s, on seven machines as before: three partitions between nodes (two one-way), one between applications and
their nodes, five power cuts (one on every machine, one with an emptied disk), a pause and a clock step. The applications'
records were on the disks that lost power, and `apps` resumed from them. **No promise was broken**, in 112,155 pairs and
3,494 fulfilled orders. 17,021 fidelity checks and 637 others were undecided.

The same faults at 61d849f (seed 7510) gave 121,700 pairs and 4,950 fulfilled orders, and **one outcome that was 0.55 ms late**.
Its application had begun to sync its record 3 ms before the deadline, just as the margin began. Nothing else was broken;
24,701 fidelity checks and 563 others were undecided.

### Ten times the load, and ten times the nodes

31 machines, 30 s, seed 7420 and the options as before. Median round trips were 2.8 to 3.0 ms.

| Run | Stored/s | Possible | Kept | Answer | Hand-over | Cores | CPU, ms | One-sided in 10,000 |
|---|---|---|---|---|---|---|---|---|
| plain | 444 | 93.8% | 99.62% | 6.9 / 13.4 | 4.4 / 9.8 | 8.0 | 15.9 | 0.7 |
| `--load 10` | 3,449 | 73.5% | 99.44% | 6.1 / 19.3 | 4.4 / 17.0 | 57.5 | 11.5 | 3.4 |
| `--scale 10` | 4,237 | 90.2% | 99.41% | 6.3 / 14.6 | 4.3 / 11.6 | 69.2 | 13.8 | 3.7 |

- **`--load 10` keeps its 98%, and still misses the other two targets**: 3,449 a second against 3,600, and a hand-over p99 of
  17 ms against 10. It refused 22,060 orders as `overloaded`, two thirds of them at a stated 0.9, and 14,768 as `over_share`,
  at a chance near 1.
- **4,000 nodes meet their target**: an order costs 13% less CPU than with 400. They were ready in 13 s, in 52 GB.

## The fourth release check

4a3e918, on the same kind of machines and network, with 1% real loss and wall clocks set at least 49 s apart. Each run was made once.
**No run had a violation, and none was left out. But more hand-overs are missed than at 0308052.** Ten times the load and the nodes were not repeated.

### Eight machines, no faults

45 s. The rows of 0308052 are controls, made about 12 minutes later with the same scenarios. One of the eight machines had been replaced by then.

| Seed | Commit | Round trip | Possible | Kept | Answer | Hand-over | Cores | `handover_missed` | One-sided pairs | Clock error | Bounds undecided |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 27000011 | 4a3e918 | 2.6 / 6.4 | 94.3% | 99.27% | 6.0 / 10.7 | 3.7 / 7.6 | 6.9 | 69 | 232 of 535,022 | 3.4 ms | 1,167 |
| | 0308052 | 2.9 / 6.9 | 91.3% | 99.49% | 6.4 / 13.1 | 4.1 / 10.2 | 7.9 | 18 | 49 of 524,061 | 3.6 ms | 1,387 |
| 27000012 | 4a3e918 | 5.7 / 11.6 | 87.0% | 98.76% | 8.8 / 17.3 | 7.0 / 14.8 | 7.1 | 164 | 514 of 506,649 | 6.9 ms | 1,140 |
| | 0308052 | 6.0 / 10.8 | 86.7% | 99.43% | 9.1 / 15.0 | 7.3 / 13.0 | 7.5 | 13 | 41 of 496,604 | 6.7 ms | 1,201 |

At the longer round trip, 4a3e918 fails twice as many admitted orders, and fulfils hardly more. The stated chances still pass the audit.
The virtual cluster shows the same:

```sh
entlink scenario tidewater m --seconds 20 --scale 0.25 --seed 27000030
echo '0,delay,*,60,2' >> m/faults.csv
entlink bench m --out run --virtual --parts 4 --drain 1 --seed 1
```

| Commit | Possible | Kept | `handover_missed` |
|---|---|---|---|
| 0308052 | 95.9% | 99.28% | 0 |
| 8de649a | 96.8% | 99.60% | 1 |
| 7eaa9d9, the planner's next | 96.1% | 98.75% | 15 |
| 4a3e918 | 96.1% | 98.80% | 21 |

Since 7eaa9d9 a set may take three quarters or half of the usual margin on any machine, and not only on a crowded one.
That is the cause. The same virtual run, on seeds 27000030 and 5601 and in five parts:

| A set tries smaller margins | Possible | Kept | `handover_missed` | One-sided pairs |
|---|---|---|---|---|
| on any machine (4a3e918) | 95.2, 95.9% | 98.84, 98.90% | 20, 18 | 136, 120 |
| unless the usual one meets its confidence | 95.9, 96.4% | 99.02, 99.03% | 8, 13 | 48, 80 |
| **on a crowded machine only, as before** | 96.0, 96.1% | 99.32, 99.45% | 1, 2 | 0, 16 |

The old rule is back. The runs on separate machines, and those of [fairness](fairness.md), were not repeated with it.

### Eight machines, under faults

Seed 27000013, 200 s and 99,766 orders, at a round trip of 2.6 ms. There were 5 s partitions of four from four, both ways and one way;
power cuts on one machine, on one that was cut off, and on all eight; and a clock stepped by 30 s. At about 100 s a machine was
destroyed. Its empty successor served from 143 s on, and fulfilled 3,618 orders. From 150 s on, 93% to 94% of all orders were fulfilled.

The run kept 99.3%, delivered 1,604,974 pairs and left no qubit held. Six key orders had no running requester, and six orders stayed open.
Only the nodes' disks lost power, so what is unverified comes mostly from the destroyed machine's records: 179,377 pairs without truth, 121,235
reports, 8,655 orders with lost records, 15,173 that no running application recorded, 2,596 bounds and 280 voids.

### The independent check

Seed 27000020, 100 s, on seven machines as before: three partitions between nodes (two one-way), one between applications and their
nodes, five power cuts (one on every machine, one with an emptied disk), a pause and a clock step. The applications' records were on
the disks that lost power. **No promise was broken**, in 111,381 pairs and 4,376 fulfilled orders. 22,376 fidelity checks and 936 others were undecided.
