# Serving again quickly

**The problem.** A lost host's links were out for 2.5 s or more, a killed node's for 0.2 s, and no command restarted a whole network. `python -m benchmarks.failures` now times each event on real processes under load.
The ledgers are from a virtual machine with much other work on it, on eight cores, and at a sixth to a quarter of `town`'s size.

## When a host counts as lost

etcd grants no lease under 2 s, and the aim was to serve after 1.2 s while a pause of 0.7 s moves nothing. That leaves 0.4 s for all that follows the decision.

| Option | Verdict |
|---|---|
| The standby decides alone. | One bad cable between two hosts would move every part. The model shows it without `MAJORITY`. |
| The nodes report their silent peers. | An idle link's keep-alives are seconds apart, and quicker ones would cost every node. Not built. |
| The standby revokes the lease once most hosts agree. | It changes the fewest rules. But a cut-off host that still reaches etcd would take a new lease four times a second, and race with the write. Not built. |
| **A lease does not count while more than half of all hosts report its holder silent.** | Chosen. It is one pure rule, so `status` sees the same as the wardens. |
| Half of the hosts are enough. | With one host and a spare, a cut between them would move everything. Such a network still waits for the lease. |

Hosts vote after 0.3 s, and ask their nodes for witnesses at the same time, so all reports are in etcd before they are needed. Only the standby times the 0.8 s, with a probe every 50 ms.
Its own probes have the last word, because reports grow old during an election. [The model](moves_model.py) tries 16,290 pairs of timed faults, finds no rash or late move, and finds one without each of its three cautions.
Safety needed no new argument, as the model has always let a move happen at any step.

A host that has never answered gets no vote against it, since a firewall may hide its probes' port. A warden now answers probes before it loads etcd's library, so that its own restart is no loss of the host.

## Where the time goes after a host is lost

This is one kill of a host with three nodes, before the reloads were hurried.

| Step | Ends after, ms | What was changed |
|---|---|---|
| The standby's probes go unanswered. | 830 | It was 2,000 to 2,400. |
| etcd has the version. | 855 | |
| The standby has saved it, and forked four parts at 5 ms each. | 890 | |
| The other hosts have the version. | 900 to 930 | The standby's probes carry its number, which replaces polls every 50 ms. |
| The moved nodes listen. | 910 to 945 | |
| Their clients are back. | 935 to 970 | A client without a connection knocks every 40 ms, and not every 500. |
| The neighbours have reloaded. | 900 to 1,070 | That was spread over 500 ms, on the belief that the moved parts need as long. For a move it is now 80 ms. |
| Each link has caught up and begun an epoch. | 990 to 1,140 | |

All steps after the first are bound by CPU. Hosts that share eight busy cores took up to 0.37 s for them.

## Where it goes after a node is killed

| Step | CPU, ms |
|---|---|
| The fork | 5 |
| Files, log and settings | 11 |
| Opening the ledger, and reading it | 17 |
| Handshakes with five peers, stations and devices | 7 |
| Catching up, and new epochs | 25 |

No step stands out, and the first half is code that runs once, on pages that the fork must copy. The largest single item was elsewhere: a client redialled at once, and then only after 100 ms.
It now waits for 15 ms, or a fifth of the node's absence.
**What keeps it from 0.1 s.** A node's last link nearly always has an end whose syncs take 10 ms.

| Part | Takes, ms |
|---|---|
| The supervisor forks another process. | 10 to 20 |
| That takes 3,300 page faults, as it copies its parent's pages. | 24 |
| It runs hundreds of functions for the first time: files, replay, handshakes, catch-up and first plans. This grows with its links. | 35 to 55 |
| Three syncs follow each other: the merge, the epoch, and a first order, which has no ticket. Each may wait for one under way. | 30 to 50 |

The commit "Try a spare process that becomes the next restarted node" forks beforehand, and has the spare rehearse so that it has its pages. At a fifth of `town`, in three alternating runs of twelve kills, the last link was back after a mean of 113, 127 and 114 ms without it, and 103, 100 and 99 with it.
That would still miss the aim at full size, for 32 lines and one more process on each host, so it was removed. Having the parent rehearse ten restarts changed nothing: 3,160 faults against 3,200.
The next step would be a merge that needs no sync if it adds nothing. That changes what a catch-up proves, and was not tried.

## After a hub is killed

**A hub that had copied its archive needed 1.2 s,** though a million orders had opened in 0.09 s. Each file of a copy has old positions beside new ones, and the start sorted each file together with all the new positions so far.
It now inserts each run of positions whole, and takes 0.24 to 0.35 s. Only the full size showed this, as the cost was quadratic.

**A hub of 256 links takes 0.5 s.** Each link costs 4.4 ms of CPU at the hub, 5.3 at its neighbour and 1.1 at its station, which is 2.8 s in all, or 0.1 s of 28 cores.
But the work is in series: 60 ms until the workers are forked, 30 for their ledgers, 95 for each one's 21 links, and 140 for each of the two station processes.

## Following a paused host

A host that stands still breaks no connection, so only a knock at the standby finds the move. The links served after about 1.05 s, and the clients came up to 0.45 s later.

| Change | Last client, at a quarter of `town` |
|---|---|
| A knock every 0.2 s, in place of every 0.25 or 0.5 | 1.34 and 1.37 s |
| An answered knock also ends the pause before the next, which had already begun. | 1.11 and 1.26 s |

Knocks were paced for each pair of hosts. With standbys spread over 57 hosts, that paced nothing: each node had its own pace. A host's nodes are lost together wherever they go, so one pace now serves them all.

## After a station's process is killed

With nine links, they served again after 0.12 s. With 150, the new process used 430 ms of CPU before the last epoch: 65 ms to open the links, and the rest for 600 handshakes and the injected faults.
On three cores that it shared with 50 nodes, that took 1.2 to 1.8 s. So the aim of 0.3 s needs at most about 90 links in a process. The default stayed, as fewer would cost a metro memory and wake-ups all the time.

A trace then showed that most of those handshakes were repeats. The process greeted all 600 channels at once, the nodes knocked again while they waited, and each knock got its own answer.

| Change | Its effect with 150 links |
|---|---|
| A new link greets as a routine, which gives way to input, and repeated knocks get one answer. | 1,600 greetings come in where 3,600 did, and 1,900 go out where 4,200 did. |
| Injected faults are looked up by a route's nodes. | Their share of a profile fell from 17% to 3%. |
| The boot's name is read once. | Opening the links takes 72 ms of CPU, not 97. |

On eight cores, 24 links with waiting orders served again after 0.23 to 0.35 s in one trial, where three trials had given 0.41 to 0.63. **That flatters the change,** as links that ask now go first. The last of all links began its epoch after about 0.45 s, as it had before.
So the benchmark now tries 24 more links once the first are back. We could run that only while the host withheld much CPU time, in six trials each.

| Seconds | The first link | The last link |
|---|---|---|
| Before | 0.70 to 1.11 | 1.26, 1.76, 2.57, 2.83, 4.53, 5.05 |
| After | 0.22 to 0.66 | 0.86, 0.91, 1.18, 1.26, 1.88, 6.94 |

**The aim of 0.3 s is missed with 150 links.** One thread still needs about 2 ms for each, of which a quarter is opening it. No step of that stands out.

## Restarting every node

A node refused orders for 0.24 s in each restart, of which 0.18 s was its drain. That was spent in pauses of 50 ms between looks at a node whose orders take 20 ms. The pauses now begin at 4 ms, and a node is away for 0.13 s.
Each link has two ends, so that costs 0.2% of two minutes' orders. Eighteen nodes took 7 s, two at a time, and no admitted order failed.

## Crowds

The kernel hands a loop its events in turn, so one order waited behind every hang-up of a crowd, although each application's reads were rationed.
An application's connections beyond the 64th now have a nested loop, which is one event in the node's own. Small applications pay no further system call.
With 5,000 clients on three cores, another application had all of its orders fulfilled as they came and as they hung up, and 95% as they returned after a restart. The rest was refused for `cpu`, as greetings count towards the cost of orders.
Ten thousand were back after 3.4 s on eight cores.

At full size with TLS, another application fulfilled 0.6% of its orders for the 27 s in which the crowd returned. These are single runs on eight busy cores, each with the changes above it.

| Change | All back after | Others' orders meanwhile |
|---|---|---|
| None. Ten processes dialled 5,000 times a second, and most gave up before their answer. | 27 s | 0.6% |
| A process has at most four redials of a node under way. | 18 s | 66% |
| A queue of under 256 handshakes is served oldest first. Newest first had starved the lone client until it gave up. | 22 s, under a profiler | 41%, nearly all refused for `cpu` |
| Only about 64 of an application's connections are pinged again. Up to 1,000 pings a second had timed one figure. | 18 s | 99.4% |

Three more showed only on an idle machine, or in a trace.

- A calm supervisor pins a node to one CPU, and the node then allowed itself one thread for handshakes. The return had not ended after half a minute. It now counts its supervisor's CPUs, and takes up to eight.
- Without TLS the crowd comes so fast that its greetings passed for the cost of orders, and 13% were refused. Each new record of 256 more connections is now excused for a second. Churn sets no record, so it cannot turn the shedding off.
- Collecting the middle generation took 30 to 40 ms while the crowd grew. It is now collected five times as often, in 5 ms.

**What is left** is the handshake. Our machines' OpenSSL is configured to prefer P-384, with which one costs 2.2 ms at the node and 2.6 ms at the client, against 0.3 and 0.5 ms with P-256.
We leave that choice to the operator: the channel carries key material, and naming a curve would also turn off the hybrid groups of later versions. Resumed sessions save almost nothing, as they repeat the exchange.
A full collection of garbage also still stalls a node with 10,000 clients for about 0.1 s, a few times an hour.

## At full size

These are from 28 quiet cores, but for the hub of 8 links, which had four others. Each time is that of the last link probed, and includes its clients' return.

| Event | Result | Aim |
|---|---|---|
| `rolling`, in an earlier run | 97.99% fulfilled, and 99.96% kept. 0.5.0 fulfilled 96.67%. | 97.8% and 99.5% |
| A node is killed, ten times | **0.12 to 0.24 s,** with a median of 0.17 | 0.1 s |
| A hub with a million orders is killed, three times | 8 links: **0.24 to 0.35 s**. 256 links: **0.51 to 0.58 s** | 0.3 s |
| It comes back empty, and copies them. | 99.96% of its orders meanwhile, for 245 s with 8 links and 21 s with 256 | 99% |
| All 120 nodes are restarted. | 13 s, and 99.72% of two minutes' orders | 99.5% |
| A station's process is killed, in an earlier run | 0.23 s | 0.3 s |
| A host is killed, twice | 1.16 and 1.20 s | 1.2 s |
| A host is paused for good, twice | 1.33 and 1.37 s | 2 s for its applications |
| Two, and three, of eight hosts are killed. | At most 1.83 s | 3 s |
| 10,000 clients come, idle and hang up. | Others fulfil 100%, and 99.9% with TLS. While they come, the slowest 1% of answers take 35 ms, and not 3. | Nothing noticed |
| They return after a kill. | 2.2 s, and 9.6 s with TLS. After the first second, others fulfil 99% and 96%. | 10 s |

These are single passes, and the hosts' figures are from before knocks were paced for each host.
That no admitted order fails in a restart is not shown at full size. In the 20 s around one, 14 of 15,842 failed, which their chances of 0.999 allow. At a third of the size three failed, none within 1.5 s of a restart at its link. The benchmark now counts such failures apart.

## Wrong guesses

- I took 3 ms for the price of a handshake in OpenSSL 3.0, and planned to resume sessions. It was the price of one curve.
- I blamed the product for a hub that needed 27 s after a kill. The benchmark's own probes, at 1,600 a second on three full cores, kept it overloaded.
- The first runs with a crowd lost 40% of the other orders. The crowd's own processes had filled the cores, so they now run at the lowest priority.
- I excused the first 0.6 s of every node from its accounts of CPU, as a hub's are. Two runs of `rolling` each way differed by less than their noise, so it was left out.
- A test paused a warden and ended its lease, to stand for a host that has lost only etcd. That is a lost host, and the test had passed only by ending within 1.5 s.
