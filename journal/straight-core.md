# A straight-line core

## The problem

At c0a837b a set of 8 cost 80,000 bytecodes, 21 wake-ups and 4 syncs, and its hand-over took 1.6 to 2 ms. Tuning had
found only a flat profile. A skeleton with the same processes, sockets, encryption and disk, and only a set's happy path,
took 2.6 to 2.9 ms of CPU an order and handed over in 0.43 to 0.49 ms. So the waste was in the structure: a generic turn loop
that passed over an order 18 times, and a commit with two syncs after the photon.

## What was built

- The station binds a success to its order and heralds both ends. [grant-or-direct.md](grant-or-direct.md) has the two
  ways to do that, and [grant-holes.md](grant-holes.md) the holes that the winner had.
- `link/` has one handler for each event, and does no I/O. A turn ends in one `Output`.
- The channel, its clock bounds and the ports are in C ([native.md](native.md)).
- A herald's lines go to the clients before anything else is done about it.

| | c0a837b | Now | Skeleton |
|---|---|---|---|
| Bytecodes for a set | 80,000 | 30,200 | 8,000 |
| Wake-ups, nodes + station | 17 + 4.2 | 14.5 + 6.7 | 10.1 + 3.5 |
| Syncs | 4.1 | 2.0 | 2.0 |
| Hand-over p50 on the metro, ms | 1.8 to 2.0 | 0.87 to 0.93 | 0.43 to 0.49 |
| CPU on the metro, as a ratio | 1 | 0.65 to 0.75 | about 0.27 |

## The wrong guess: that CPU follows bytecodes

Bytecodes fell to 0.38, and CPU only to 0.7. Wake-ups did not fall at all, and each of 400 processes wakes with cold caches.
The station's rose, because hardware is now local: each end arms, keeps and releases by message, where the old simulator pinned
both halves in one call. A set takes 31 datagrams.

A profile of the nodes on the metro, at about commit 58a6fda, had 27% in the kernel and 61% in the interpreter. By task:

| Item | Share of the nodes' CPU | What would remove it |
|---|---|---|
| Sending datagrams | 13% | fewer of them: most go twice, so that one loss costs no round trip |
| Admission, and plans | 11% and 4% | the skeleton has none |
| Decrypting and decoding | 8% | fewer datagrams |
| Syncs | 5 to 7% | a standing order, which has 0.1 a set |
| Writing to clients | 4% | nothing |
| The rest, spread over the handlers | about half | compiling it |

A standing order's set costs half of a single order's, which is the largest gain that is left to a user.

## Levers that were measured one at a time

Commit c586ba0 has the set-up for `mypyc`. `tidewater`, 12 s, three runs of each in shuffled order on an idle machine:

| | Cores | Hand-over p50 / p99, ms | Memory |
|---|---|---|---|
| CPython 3.11 | 3.39 to 3.59 | 0.87 to 0.92 / 3.2 to 3.6 | 3.7 GB |
| CPython 3.13 | 3.33 to 3.42 | 0.84 to 0.88 / 3.0 to 3.5 | 3.6 GB |
| `mypyc` on 84 modules, 3.11 | 3.03 to 3.13 | 0.86 to 0.89 / 2.5 to 2.6 | 3.2 GB |

**`mypyc` gains 11%, and does not ship.** It would turn the whole protocol into a native module, where the project allows small
ones for hot spots. Every install from source would compile 84 modules, and it checks types at run time, so an `int` where a `float` is
declared becomes a crash. It needed patches in five files. It does not move the hand-over's median, on which the main number rests.
It is the first thing to take if CPU comes to matter more than that.

Rehearsing a few orders before forking (a47e870) ships. It takes 9% off the metro's first 12 s, for 0.4 s at the start.

## Hubs: one process again

c0a837b shared a hub's links among worker processes, with a ledger for each and a router between them. That is gone, and
`link/turns.py` orders a burst's work in its place. [full-machine.md](full-machine.md) has the steps.

| | c0a837b, workers | Now |
|---|---|---|
| `pulse`: 100 links at once | 37 to 43% of orders, 1.9 to 2.7 cores | 80 to 87%, 1.0 core |
| `hub`: 120 links, twice as often | 70 to 82%, 3.0 to 3.5 cores | 64 to 76%, 1.3 cores |

So the largest bursts fare a little worse, and `pulse` misses its 97%. One core is the limit: about 1.4 ms an order at the hub.

## Size

It was meant to shrink, and did not. `link/` and `node/` are about 6,400 lines. The source as a whole went from 35,900 lines
to about 42,500, with standing orders, test pairs, tunable links, drivers and planning.
