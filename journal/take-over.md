# Taking over from a lost host

**Problem.** One host of eight takes 24% of the metro's links with it. [Moving its nodes](moves.md) was safe, but needed an operator, and every edit needed a copy and a
reload on each machine. The aim was to serve again within 5 s, unattended. [take-over.md](../docs/take-over.md) describes the result.

Safety was already settled by incarnations, provided that the network file's versions form one sequence. So etcd has one duty, a compare-and-swap on that file. Leases and
probes only decide when to use it, and a wrong guess of theirs costs no right answer.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| How does a host hear of a version? | It polls four times a second, which costs its warden 1.3% of a core in all. | In an earlier trial, the library's watch died silently when a member restarted. |
| Who adds the version? | Any standby concerned, for all parts at once, from what every host reports in etcd. | If each standby added its own share, seven would compete, and every node would reload seven times. |
| Where do parts read the file? | In memory that they share with the warden. | `rsync` of an old export could put an earlier file on the disk. |
| What if the first folder is out of date? | Its file is a draft. A three-way merge carries the operator's edits over to the latest version. | A refusal would follow every take-over. |
| What if a version comes before its secrets? | Each link and application has the version that made its secret, and each exported keyring has its own. A part leaves out what is later. | A part that refused such a version could follow no take-over. One that skipped only missing secrets would accept a revoked token again, once its name returned. |
| Which port has a part on its standby? | The same, so all of a network's ports differ. | A second port would double every address in credentials and files. |
| How does the warden ask its nodes? | As their operator, with `inspect` and `drain`. | New questions on the local socket would each need passing on to a node's workers. |

## Starting without etcd

A host that boots from its own disk is like one that was paused, as a version is on the disk before any part sees it. The danger is a folder that was restored from a backup.
The plan was to ask the standbys of the host's own parts. [The model](moves_model.py) shows that this is not enough. Let `a` be taken over, and serve with `b`. Then `b`'s host boots from an
old copy. Its own standby has never heard of that move, and `b` pairs with the former `a`. So the standbys of the neighbours must agree too. With one spare host these are the same machine.

## Sending a node back

A returned disk may count again only if its successor never served the link, and that must still be true when the version is added. My first draft had the node write down its unserved links and stop,
before the warden asked etcd. It would then have stayed down if etcd failed just there. But a link that waits can begin to serve only through a new version, and that makes the compare-and-swap fail.
So the node runs on until the version arrives. The price is that it returns only while it reaches all its neighbours, as a link without a session could start at any moment.

## Neighbours that have not caught up

At first only a process that had caught up could vouch for a link. So a host that died during an upgrade was never taken over, and a new link waited if one end was taken over before it had served.

| Option | Verdict |
|---|---|
| A survivor that has restarted vouches from its disk. | The model's `NO_COLD_SURVIVOR` loses a safe fact if that disk is old, although the other host may only be paused. |
| A file in the node's folder records a clean stop. | A backup of a stopped node has that file too, and copying old logs over the folder leaves it in place. |
| The supervisor keeps a random mark for each process in memory, and a clean stop appends it to the log. | Chosen. It costs one write at a stop, and no sync. In an upgrade the marks pass through a file, which counts only with the old supervisor's own mark, and that passes through the environment. |
| A stopped supervisor leaves its marks in `/dev/shm`. | It was [built and removed](bugs/restarted-neighbour-blocks-take-over.md), as an old disk could vouch. |
| The warden names new founders for a link whose survivor has no record of it. | An emptied disk has no record either. |
| A process vouches for a link that is newer than the version with which it started. | Chosen. It trusts that version just as far as the start itself does. |

A power cut of all hosts destroys every mark, and looks exactly like a restore of every disk, so it still needs the operator. A hub that changes its number of workers at a start drops its marks too.

A new node at first lost its claim, because its supervisor started it again and again until its secrets came. The supervisor now looks for them before it forks.

## Following a node

The plan was for a client to ping after a silent second. The metro's 3,000 idle clients would then wake their nodes 3,000 times a second, beside 500 orders. A ping also
misses a host that is cut off from the others and still answers its clients. So a client knocks at the node's other host instead, where only a kernel answers.

My first version let each event loop knock twice a second for each node. Those knocks stayed in step, and 200 of them held a loop up for 12 ms. At full size the audit then reported outcomes
up to 23 ms late in 12 runs of 13, with or without a fault. That machine was also short of CPU, so the knocks may not have been the only cause. Nodes of one host move together, so a loop now knocks four times a second for each
pair of hosts, and hurries once a knock is answered or a connection breaks. The longest hold-up fell to 1 ms.

## Reloading

A reload costs a node of the metro 5.6 ms, and a station about 30 ms. At first every part reloaded at once, which is 2 s of CPU in one burst, and the untouched links lost 30 to 40% of their
orders at full size. That machine was short of CPU, so how much of the loss was the burst's is not known. Now only the parts that talk to a moved one reload, in turn, within the half second that the moved ones need to start.

## Wrong guesses

- `entlink move` to a new host took effect before that host had any secrets or a lease, so the standby would have taken the part 2 s later. A part now moves only to its standby.
- A returning node was drained and inspected in one breath. Each `drain` makes it ask its peers anew, so it never looked idle, and waited out the whole 20 s.
- A host's fingerprint first covered all its secrets, so a mere removal asked for an export.

## Results

`python -m benchmarks.lost_hosts --seed 301` ran the whole metro as eight hosts and a standby on 32 cores, with the source of 26d6da29.
None had a violation, a failed key order or a move by mistake. Times are from the fault.

| Fault | Runs | Parts moved after | All links served after | Untouched links, against no fault |
|---|---|---|---|---|
| `lose_host` | 10 | 2.2 to 2.9 s | 2.8 to 3.5 s | 0.990 to 1.002 |
| `pause_host` | 10 | 2.1 to 2.8 s | 2.7 to 3.4 s | 0.989 to 1.007 |
| `cut_host` | 10 | 2.4 to 2.8 s | 3.0 to 3.5 s | 0.994 to 1.004 |

Eight earlier faults, before the knocks were paced and on a machine that was short of CPU, served after 3.0 to 4.4 s, and once after 5.9 s. All these networks were seconds old, and so had almost no archive to copy.

| Other trial | Result |
|---|---|
| Half an hour of 60 nodes on three cores, offered over three times what they fulfilled | No lease lapsed, and the audit found no broken promise in 809,690 orders. |
| Half an hour of the whole metro at twice its load, on eight cores, with its folders in memory (a7eb5d2c) | The logs show that each of the 412 parts started once, so nothing moved. [The audit](bugs/audit-is-quadratic.md) found no broken promise in 1,799,090 orders, of which 720,757 were fulfilled and 5,174 failed. It could not verify 525,944 refusals for `cpu`. |
| `checks/namespaces.py`, once, with three nodes | No order was fulfilled for 2.4 to 2.6 s after a host died, paused or was cut off. That was 0.4 to 0.8 s for a move back, and 2.8 s for `entlink upgrade`. Freezing etcd for 6 s did nothing. |
| `entlink search --draw hosts` | None of 9,600 seeds failed. In the first 600, nodes returned 48 times, and a link needed the operator 3 times. |

It has not run on separate machines, or under systemd. The upgrade has switched only between two installations of the same code.

## A host and its standby together

**The problem.** In [the country](country.md), two of 57 hosts were destroyed, and two nodes stayed down, as each had its standby on the other. A host that lacks a part's secrets cannot run it,
and etcd holds none. So the only choice is which hosts get them beforehand. This table is for 3,000 nodes on 57 hosts, with 100 random draws of the lost hosts.

| Standbys for each part | Most parts whose secrets one host has | Nodes left down by two hosts | By 19 at random: mean, worst | By 19 whose names sort together, at worst |
|---|---|---|---|---|
| 1 | 111 | 1.8, and some in 99 draws | 321, 327 | 325 |
| **2** | 166 | 0 | 99, 118 | 0 |
| 3 | 221 | 0 | 29, 50 | 0 |
| 4 | 276 | 0 | 8, 22 | 0 |
| 6 | 386 | 0 | 0.5, 5 | 0 |

Any third of 57 hosts needs 19 standbys, and each host would then hold a third of all secrets. So the default is two, and `--survive` gives more. A third that really fails together is
more likely a subnet or a zone, so the second standby is at least a third of the sorted hosts away. With it, `export --all` of 10,000 nodes took 27 and 30 s, where it had taken 22 to 29.

| Question | Chosen | Rejected, on paper unless it says otherwise |
|---|---|---|
| Which standby gets the part? | The first that runs, by the same majority or lapse that calls a host lost, and has no lack that lasts. | The first that is fit. A report that lags by a moment would send a part where a client of 0.5.0 cannot follow. The first that runs was built, and left a node down behind a full standby. |
| Who stands second behind a single spare? | A working host. | Nobody, which keeps the secrets tighter, but any two hosts include the spare. |
| Do an upgraded network's parts get a second? | Only on the operator's word. A new part gets as many as the others. | At the next edit, which would replace every certificate and credential unasked. |
| Could hosts form groups of three? | No. | A random third then spares all groups only about half of the time, and one survivor would get two hosts' parts. |

Safety needed nothing new, as [the model](moves_model.py) already lets any move happen at any step. Its `Succession` checks the choice in 5,500 cases, and finds a hole without each of three rules.
One is new: a standby that dies between its report and the version gets the part, which then rested there for a minute. Now it rests only on a host that has reported that version.
Hosts also probe the spares now, or a lost one would count as running until its lease lapsed.

The model's first draft demanded that the standby itself has missed the host for 0.7 s, and failed. Any standby may write the version for all. So if one has long been cut off from a host, a shorter pause of that host moves all its parts. That was so before, and costs no right answer.

**Results.** `python -m benchmarks.failures --scale 0.25` ran 30 nodes on eight hosts, with their load, on four cores, of which under 1% was withheld. Each time is that of the last link.

| Lost | Before | With two standbys |
|---|---|---|
| One host, killed and paused | 1.55 and 2.48 s | 1.92 and 2.38 s |
| Two and three hosts, with a spare | 2.75 and 2.85 s | 2.84 and 3.08 s |
| A host and a first standby, with no spare | never, for some links | 2.82, 3.12, 3.23, 3.25 and 3.36 s |

In the last row the first link served after 1.2 to 1.6 s. We suppose that the rest is the start of up to 14 parts on four busy cores, but did not run it on more.

**What remains.** A standby that is lost after it has taken a part keeps it for the rest of the minute.

## The way back after two take-overs

A node at first remembered only the last host that it was taken from. After a second take-over it returned to an empty disk, and its link waited for good.

Remembering the earliest host is unsafe. The incarnation in between may have served, and may still serve behind a partition. Without `PASSED_UNSERVED`, the model loses a safe fact that way. So the way back is kept for each link, and is handed on only with a proof that the incarnation in between can never serve that link:

- Its host has reported that the link waited in its first process.
- Or one version replaced both ends, so neither ever meets a peer with the history. This needs no report, and so also covers a standby that dies at once.

The model checks that no incarnation with either proof ever serves. Its three moves cover a whole return only with the first. A vouch, which it leaves out, voids both. We also thought of returning one host at a time, with the existing rule. That needs the standby to come back, although it has nothing of the link.

Two links of one node can now wait for different disks. The node visits them in turn, and stays at one while a link there waits for its peer, or it would go to and fro for ever.
