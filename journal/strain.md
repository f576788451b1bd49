# When the node is the bottleneck

*This describes the earlier limits on a busy node, which `link/load.py` and `link/turns.py` have replaced. Commit c0a837b has that code.*

The planner knows its link. It does not know that its process is short of CPU, or that a hundred other
links are about to want it. Both made stated chances false. All runs are on real processes, on a 32-core
virtual machine. In the later sections, other work kept it at a load of 15 to 25.

## No CPU left

### The first rule, and why it went

The lead refused a random share while its timers ran late (34a404c). `tidewater --load 10` needs about 50
cores. On 32, that rule fulfilled 916 stored orders a second and kept 71%, less than `--load 3` gave. The
kernel favours a process that has slept, so timers run late only once the machine is far past full, and a rule
with no memory lets go as soon as it works.

### Where the CPU goes

We admitted a fixed share of the stored orders, raised every 2 s, and read each process's wait for a CPU from
`/proc/PID/schedstat`.

| Admitted | Fulfilled a second | Kept | Hand-over p50 / p99 | Cores, with applications | Mean wait: node / station |
|---|---|---|---|---|---|
| none | 0 | | | 8.7 | 0.003 / 0.003 ms |
| 15% | 673 | 99.4% | 3.0 / 6 ms | 16.8 | 0.01 / 0.01 ms |
| 25% | 1,076 | 99.2% | 3.3 / 9 ms | 22.8 | 0.09 / 0.09 ms |
| 35% | 1,326 | 96.4% | 5.6 / 32 ms | 25.8 | 0.29 / 0.33 ms |
| 45% | 994 | 68% | 19 / 66 ms | 27.1 | 0.84 / 1.8 ms |
| 65% | 520 | 35% | 29 / 81 ms | 28.0 | 1.7 / 2.6 ms |

- We had guessed that the machine could do 2,000 a second. It can do about 1,300: measured orders, refusals
  and the load generator take 9 cores first, and waits grow while 5 are still idle.
- The stated chance was 0.99 in every row. Two thirds of the failures were missed hand-overs.
- The mean wait rises tenfold across the peak, and eight nodes in ten see it to within 30%. So it is the signal.
  `/proc/pressure/cpu` would be smoother, but it is blind to which CPUs a process may use.
- The disk is not the limit: a sync's median is 1.3 ms at the peak.

### The ration

Each node integrates its excess wait into a limit on each application's rate (`node/ration.py`), and the same
wait sets a floor under the hand-over time that its chances assume. Runs of 12 to 30 s at full size follow.
Other work took up to 4 cores at times, so goodput varies by 15% between like runs.

| Variant | After the first 2 s: fulfilled a second | Kept | Hand-over p99 |
|---|---|---|---|
| Full at 0.55 ms; chances allow for 25 waits | 890 | 84% | 60 ms |
| Full at 0.35 ms; the same | 740 | 96% | 41 ms |
| Full at 0.25 ms; 60 waits, and no warm memories (b6c69d5) | 940 | 98.1% | 36 ms |
| That, expecting 8 times the late hand-overs | 1,210 | 99.6%, against 98.7% stated | 29 ms |
| That, with 40 station processes and more generators | 1,030 | 99.9% | 26 ms |
| Expecting 4 times (ce737df) | 1,040 | 99.4%, against 98.9% | 31 ms |
| That, full at 0.12 ms | 960 | 99.8% | 15 ms |
| **That, full at 0.18 ms** (93530cd), after 5 s | 1,110 | 99.1%, against 99.2% | 25 ms |

The whole of that last run of 30 s fulfilled 1,105 a second and kept 98.5%, with 99.6% of key orders on pace.
We did not take 0.12 ms, because a hub's bursts and small machines both have longer waits than that when well.

The first version did not ask who caused the waits. With busy loops on all its cores, a light `tidewater`
had 64% of its orders refused, which could not shorten them. Now a node that uses under 15% of its share
leaves it to the chances. 35% are then refused, nearly all sensing orders, and 98.8% kept; the first rule refused
33% and kept 96.7%. With loops on half of 16 cores, `overload` is as before: 283 a second.

### What it cost

The next section goes on from these.

- **Small machines do less.** Their waits rise early and gently, so the first rule got more from them, by
  breaking its chances. We chose true chances. A threshold that rises as CPUs get fewer is untried.

  | | First rule | Ration |
  |---|---|---|
  | `tidewater --scale 0.125 --load 10` on 4 cores | 183 a second, 93.8% kept | 101, 98.7% |
  | `overload` on 2 cores | 162, 95.7% | 101, 98.9% |

- **The first second.** From idle to five times capacity, a quarter to a third of its admitted orders fail. A
  node has no reading until its second order. An earlier one would count the waits of starting up as strain.
- **A modest application with a marginal order.** `checks/independent` passes on 3 cores, with the modest
  application at 69%. On 2 its chances hold (1 failure, 12 allowed for; before, 28 and 10), but that application
  gets nothing (before, 7%). The check's idle applications alone take 0.8 cores, and the waits that remain put
  its orders below their confidence.
- `Cluster.confine` tests the logic, but cannot set the constants. Its queue is first come, first served, so its
  waits have no long tail, and 3 ms is harmless there where 0.8 ms is ruin on Linux.

## A modest application on a small machine

The independent check's modest application got 29% of its orders on 3 cores, and 6 of 49 with a hub on 8. These
runs use that check's load without its faults, for 25 to 45 s, on a few CPUs of a machine whose others were busy.
That made the same process a third dearer at times, so variants ran side by side, and a run has only about 60
modest orders. Differences under 15 points mean little.

### It was not the flood

| | Modest orders fulfilled | Hand-over p50 / p99 | Mean wait |
|---|---|---|---|
| 3 cores, with the flood | 38% | 3.6 / 15 ms | 0.23 ms |
| The same without it | 27% | 4.5 / 23 ms | 0.33 ms |
| With a hub on 8 cores, with and without the flood | 0%, 13% | 4.9 / 25, 5.0 / 22 ms | 0.24, 0.28 ms |
| The hub, with every other application idle | 90% | 2.7 / 3.5 ms | 0.00 ms |

The check's applications take half of 3 cores before they order anything, and the others' orders do the rest.
Most refusals came on an empty link. We drew hand-overs from those runs for a plain model of the order: its
true chance, with the best margin, was 0.97, 0.95 and 0.95, where we stated 0.95, 0.91 and 0.93. So our guess that the
chances were far too cautious was wrong. A point or two could be won there, and the rest only by a calmer machine.

### What predicts a slow hand-over

We replayed 19 runs' commits against several estimates of the chance that a hand-over takes over 9 to 20 ms.

| Estimate | Finding |
|---|---|
| The slowest lately seen, with a fixed surprise of 4 while rationing | Up to 10 times too cautious when rationing, and twice too bold just before. Log loss 0.33 |
| **A multiple of the mean wait** | Right to within 1.6 times on the check and `tidewater`, and 3 times too cautious on `overload`. Log loss 0.25 |
| That, corrected by the node's own timed hand-overs | No better in any of 17 forms: the lead cannot time the applications |
| A tail that falls with the square, not the cube | Fits up to 16 ms, and is 5 times too heavy at 30 |

The surprise did more harm than the floor. Two misses on a link multiplied its risks by 8, and two of the modest
application's own shut it out for two minutes. Misses that luck explains now count gently. A wide allowance on
a calm machine made chances false for slow applications, so it is wide only on a crowded one.

### Cutting floods first

The ration had one threshold. It refused the modest application itself, while the hub's spokes, each too small to be
blamed, let everything through. With a limit of 5 a second forced on every node, the wait fell to 0.12 ms and the
modest application got 69%. So there are now two tightnesses: one for floods, which starts early and at nearly
every node, and one for everybody, which starts later on few CPUs.

| | Before | After |
|---|---|---|
| Modest, 4 cores | 54%, 56% | 80%, 92% |
| Modest, 3 cores | 6%, side by side with 10% | 32%; with a floor of 2.5 beside modest applications, 51% |
| Modest, a hub on 8 cores | 0 to 13% | 48 to 67%; with that floor, 66% |
| `crowded`'s modest applications, 4 cores | 77 to 85% | 85 to 86%; with that floor, 80 to 85% |
| `overload`, 2 cores | 65, 78 a second | 104, 110 |
| `overload`, 4 cores | 214, 238 | 215, 236 |
| `tidewater --load 10 --scale 0.125`, 4 cores | 82 a second, 97.7% kept, p99 22 ms | 107, 99.0%, 33 ms |
| The same at 0.25, 8 cores | 195 to 281, p99 27 ms | 261 to 285, 31 ms |

The lower floor costs a tenth of all orders, and an application that asks for 6 a second can get fewer than one that
asks for 4. We took that, as the promise is to the modest.

These did not help:

- A scheduler slice of 0.3 to 1 ms for nodes and stations changed nothing. `nice -15` moved the waits to the
  applications, where the lead cannot see them, and made the chances false.
- The margin that is best for each order, up to twice the usual one, cost `overload` a tenth on 4 cores. Only
  smaller ones are tried.
- A later threshold on 8 CPUs gave `tidewater` longer waits and no more orders.

### The first second

Nearly all of its failures were admitted in the first 0.1 s, before any node had waited. What failed them was the
planning of refusals in the next 0.2 s, while the ration tightened. A jam now refuses fragile orders unplanned,
and a count of orders that has just begun is scaled up to a rate.

| The first second: fulfilled, failed | Before | After |
|---|---|---|
| `overload`, 2 cores | 1 to 5, 16 | 42 to 65, 7 to 10 |
| `tidewater --load 10 --scale 0.125`, 4 cores | 66 to 91, 17 to 25 | 83 to 93, 7 |
| The same at 0.25, 8 cores | 210, 29 | 211, 8 |

### A thinned flood

Cut to 5 orders a second, a flood no longer looked like one to the planner, and left no room. An order that passes the
ration now says how many it stands for. In the link model, with 61 ms of life and 3.5 ms hand-overs, the modest application
gets 93% alone, 73% beside two such floods, and 90% once they are known. The link then fulfils half as many orders.

### What is left

- Check 5.5 still breaks on 3 cores, and with a hub on 8. The check itself, for 100 s with `--fault-gap 3`, gave
  113 of 132 on 5 cores, 53 of 180 on 3, and 66 of 135 with the hub; before the lower floor, 119 of 144, 51 of 167 and
  49 of 129. It broke nothing else. It has no run without the flood to compare with.
- A margin that shrinks as the deadline nears would add about one point of true chance, in the plain model.

## A hub's burst

`hub` puts an order on each of 120 links of one node at the same instant. The hub needs about 1 ms to admit
an order and 2 ms more to serve it, so it cannot serve them all within 200 ms. No timer is late before the
burst, so it admitted them all.

| Rule | Sensing orders: fulfilled / kept | Single pairs within 1 s: fulfilled / kept |
|---|---|---|
| None | 7% / 13%, with 49 violations of promise 5 | |
| At most 16 links with a short deadline | 11% / 99.5% | |
| At most 24 | 19% / 98.9% | |
| At most 28 (6cbbb92) | 18% / 97.7% | 75% / 75%, with 53 violations |
| At most 40 | 28% / 85% | |
| **16 at once, then one every 4 ms; others wait if they can** | 22% / 97.2% | 91% / 99.9% |

We had assumed that a long deadline made an order safe. It does not: its pair still decays while the commit
waits behind a hundred admissions. Taking turns cures that, and the planner then sees the time that is
really left.

That missed the aim, that such a hub meets every 200 ms deadline, by a factor of four, and the 4 ms was a constant
measured on one machine. [hubs.md](hubs.md) goes on from here.
