# When the node is the bottleneck

The planner knows its link. It does not know that its process is short of CPU, or that a hundred other
links are about to want it. Both made stated chances false. All runs are on real processes, on a 32-core
virtual machine that other work kept at a load of 15 to 25.

## No CPU left

`tidewater --scale 0.125 --load 10` needs about 8 cores with its load generator. We confined it to 4.

| The lead refuses at random when… | Fulfilled a second | Kept |
|---|---|---|
| (not confined) | 442 | 98.8% |
| its timers are usually 1 to 4 ms late (1a9b4ce) | 155 | 79% |
| they are 0.5 to 1.5 ms late | 139, 145 | 84%, 89% |
| that, or decisions take 4 to 12 ms to become safe | 173 | 93% |
| **the same, but only while some timers are late** (34a404c) | 162 | 91% |

With no shedding, the full metro at ten times its load, on a host that withheld most of its CPU, kept 0 to
2% of what it admitted; with the first rule, 2 to 18%.

We chose the last rule over the slightly better one because slow decisions alone also come from one
delayed link, and that must not make a node refuse orders on its others. We had expected timer lateness
to be enough. It is not, as the kernel favours a process that has slept; the waits are in the syncs and in
the applications. 91% is still short of the 98% aimed at, and a refusal itself costs about a fifth of an
order, so at several times the machine's capacity refusing is not enough.

The first version also shed key orders on an idle network that had only just started. Only orders that a
slow hand-over would fail are shed now, and the first half second is ignored.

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

## A slow disk and no decisions yet

With syncs of 1 to 8 ms, a burst of 28 ms orders on a node that had decided nothing failed 165 of 289, where
their chances predicted 1. The node assumed a 1.5 ms hand-over. Guessing from its own syncs instead gave 41 of
184 (one and two syncs, for the usual and the slow case) and 32 of 147 (one and a half, and three), on a virtual
clock. After eight earlier orders none of 113 fails. The first burst remains a stated limit.
