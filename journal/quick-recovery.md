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
It now waits for 15 ms, or a fifth of the node's absence. A spare process that is forked beforehand could save the first 16 ms. It would need its name and marks by message, and was not built.

## After a station's process is killed

With nine links, they served again after 0.12 s. With 150, the new process used 430 ms of CPU before the last epoch: 65 ms to open the links, and the rest for 600 handshakes and the injected faults.
On three cores that it shared with 50 nodes, that took 1.2 to 1.8 s. So the aim of 0.3 s needs at most about 90 links in a process. The default stayed, as fewer would cost a metro memory and wake-ups all the time.

## Restarting every node

A node refused orders for 0.24 s in each restart, of which 0.18 s was its drain. That was spent in pauses of 50 ms between looks at a node whose orders take 20 ms. The pauses now begin at 4 ms, and a node is away for 0.13 s.
Each link has two ends, so that costs 0.2% of two minutes' orders. Eighteen nodes took 7 s, two at a time, and no admitted order failed.

## Crowds

The kernel hands a loop its events in turn, so one order waited behind every hang-up of a crowd, although each application's reads were rationed.
An application's connections beyond the 64th now have a nested loop, which is one event in the node's own. Small applications pay no further system call.
With 5,000 clients on three cores, another application had all of its orders fulfilled as they came and as they hung up, and 95% as they returned after a restart. The rest was refused for `cpu`, as greetings count towards the cost of orders.
Ten thousand were back after 3.4 s on eight cores.

With TLS the aim is missed. A handshake costs OpenSSL 3.0 2.8 ms at the node and 3.4 ms at the client, so 5,000 clients needed 34 s on three busy cores, and 76% of the other orders were fulfilled as they hung up.

## At full size

These are from 32 quiet cores, with one run of `rolling` and two trials of each event.

| Event | Result | Aim |
|---|---|---|
| `rolling` | 97.99% fulfilled, and 99.96% kept. 0.5.0 fulfilled 96.67%. | 97.8% and 99.5% |
| A node is killed | 0.14 s | 0.1 s |
| A station's process is killed | 0.23 s | 0.3 s |
| A host is killed | 1.13 s | 1.2 s |
| A host is paused for good, so its clients notice nothing until they knock | 1.49 s | 2 s for its applications |

## Wrong guesses

- I blamed the product for a hub that needed 27 s after a kill. The benchmark's own probes, at 1,600 a second on three full cores, kept it overloaded.
- The first runs with a crowd lost 40% of the other orders. The crowd's own processes had filled the cores, so they now run at the lowest priority.
- I excused the first 0.6 s of every node from its accounts of CPU, as a hub's are. Two runs of `rolling` each way differed by less than their noise, so it was left out.
- A test paused a warden and ended its lease, to stand for a host that has lost only etcd. That is a lost host, and the test had passed only by ending within 1.5 s.
