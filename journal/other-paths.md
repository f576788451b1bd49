# The other paths that users wait for, and what one client can cost its node

*The ration on planning described here has been replaced by `link/load.py` and `link/turns.py`. Commit c0a837b has it.*

All figures are single runs on a 32-core virtual machine that was busy with other work (load 10 to
22), with Python 3.11.7. The tables are from 1308bee unless they say otherwise.

## One client could starve the others

**Problem.** A thousand seeds of hostile and damaged requests (`tests/support/hostile.py`) crashed
nothing and disturbed no other order. But on a virtual clock computing is free, so I also timed a
node's calls. The limit of 10,000 requests a second counted lines, and some lines cost a hundred
times what others do. This is the longest call after one write of 60 KB, before and after 14560e4:

| Write | Before | After | Cure |
|---|---|---|---|
| 405 hopeless quotes | 226 ms | 18 ms | a ration on planning |
| 266 stored orders, with the queue full | 675 ms | 104 ms | the same |
| 1,819 unasked `pong`s, with 600 orders open | 240 ms | 8 ms | only an awaited `pong` wakes orders |
| 986 `accept`s | 101 ms | 20 ms | 100 a second |
| 2 `accept`s of 256 new patterns | 305 ms | refused | patterns know only `*`, and need no compiler |

Overlapping `lost` runs also grew one record to 30,000 runs, all of which go to the other application
in each `void`. It now keeps 512.

**Which requests to ration.** `benchmarks/flood.py` sends 5,000 requests a second on real processes,
and counts a bystander's sensing orders that were fulfilled. With no flood, all are.

| Flood | No ration | Refusals only (14560e4) | Also quotes and failed orders, debt capped | The same, uncapped (705a4fa, **chosen**) |
|---|---|---|---|---|
| Quotes | 67 of 84 | 68 of 85 | 86 of 86 | 85 of 85 |
| Hopeless quotes | 2 of 38 | 85 of 85 | 84 of 84 | 84 of 84 |
| Quotes behind 100 orders | 23 of 71 | 60 of 72 | 76 of 77 | 73 of 74 |
| Orders, each cancelled | 11 of 65 | 12 of 59 | 27 of 60 | 84 of 84 |

I first guessed that only refusals are dear, for their counter-offers. Then I capped the debt, to
spare an application that cancels many orders at once; but a whole read of orders is admitted before
any is charged, so the cap forgave nearly all of it. A virtual replay of `overload` gives the same
figures with the ration as without.

**Still open.** Orders that are admitted and fulfilled are not rationed: one write that filled the queue took
100 to 310 ms to plan, which a real node spreads over reads of 8 KB. The ration is for each link, so a
hub's client gets it many times over.

**Two bugs from the property tests.** A node that restarted more often than once a minute never
erased acknowledged outcomes. And a wiped end that had caught up from a fully pruned archive took an
old disk's archive for news, which revived forgotten orders.

## Waits

`python benchmarks/waits.py`; medians, in milliseconds.

| Path | Usual | Ten times | What grows |
|---|---|---|---|
| `entlink order`, start to exit | 171 | 185 | 400 and 4,000 nodes in the files |
| `entlink explain` | 211 | 216 | the same |
| `entlink status NODE` | 180 | 328 | the same |
| Sensing order on a fast link, async | 8.0 | 46 | 1 and 10 at once |
| The same, blocking | 8.2 | 47 | the same |
| Quote, admitted | 1.7 | 3.7 | 10 and 100 key orders running |
| Quote, refused | 2.2 | 6.5 | the same |
| Look-up | 0.7 | 0.7 | 9,000 (a node's hour) and 90,000 filed orders |
| Restart, until it admits orders | 411 | 407 | the same; 417 with none, 372 with a day's 216,000 |
| Restart on an empty disk | 433 | 3,936 | the same; 9,183 with a day's |
| `benchmarks/audit_speed.py`, on 4 cores | 3,700 | 33,200 | 30,000 and 300,000 orders |

**Catching up** is the worst, at about 40 µs an entry. Its profile is flat (decoding 13%, SQLite 21%),
and it delays only the node that lost its disk. But its healthy peer read 1 MB of archive in one turn,
which held up its other links. With 90,000 entries, three wipes each:

| Entries a message, bytes in flight | Catch-up | The peer's slowest answer to a client |
|---|---|---|
| 256, 1 MB (twice) | 4.2 to 4.5 s; 3.1 to 3.5 s | 36 ms; 36 ms |
| 64, 128 KB | 4.0 to 4.4 s | 12 ms |
| 32, 64 KB (**chosen**) | 2.6 to 3.4 s | 8 ms |
| 16, 48 KB | 3.5 to 3.6 s | 6 ms |

The differences in catch-up time are within the noise. The wiped node then archived what it had
received in large checkpoints, of up to 775 ms; [storage.md](storage.md) has the cure.

**Start-up.** Importing `entlink order` and exiting took 128 ms, against 87 ms for asyncio, msgspec
and argparse alone. `gc.freeze()` after the import made it 95 ms, by sparing the collection at exit.
Also turning the collector off while importing gave 97 ms, and was left out. My first figures were
worse because `PYTHONDONTWRITEBYTECODE` was set, so every start compiled the package.

**`--virtual`** on 60 s of `tidewater-serial` took 178 s in one process (an earlier commit), and 50 s
with `--parts 4`, audit included. It is now split by default: [virtual-parts.md](virtual-parts.md).

## CPU for a pair

`benchmarks/pair_cost.py`: one link of 10,000 pairs a second, one order at a time through the asyncio
client, counting both nodes, the station with its simulator, and both applications. The first column
is the run with SimulaQron; the second is the range of it and one or two shorter, earlier runs.

| Order | µs a pair | Range | SimulaQron |
|---|---|---|---|
| 50,000 measured | 5.7 | 5.7 to 7.0 | |
| 1,000 measured | 25 | 25 to 27 | |
| 100 measured | 152 | 137 to 152 | 12,400 |
| 8 measured | 1,784 | 1,351 to 1,784 | 12,208 |
| 1,000 stored, one by one | 857 | 563 to 857 | |
| 8 stored together | 1,232 | 970 to 1,232 | 31,771 |
| 1 stored | 8,922 | 8,595 to 8,922 | |

An order of up to 100 pairs costs 8 to 15 ms. So the target of 50 µs for a measured pair is met by
orders of 1,000 and missed by those of 100; that of 1 ms for a stored pair is met by streams, is
borderline for sets of 8, and is missed by single pairs.

The benchmark was later checked for what it charges. The idle service takes 0.005 cores, at most 3% of any
row but the first (9%), and start-up and the first second are left out. It also keeps several orders open at
once, which shares turns and syncs. These are from 1a125a8, 1.5 s a row, with the machine to itself:

| Order | At once | µs a pair | Nodes | Station | Clients |
|---|---|---|---|---|---|
| 50,000 measured | 1 | 5.5 | 2.5 | 2.1 | 0.9 |
| 1,000 measured | 1 | 20 | 11 | 5 | 4 |
| 100 measured | 1; 32 | 122; 88 | 78; 49 | 22; 26 | 22; 13 |
| 1,000 stored, one by one | 1 | 453 | 293 | 91 | 70 |
| 8 stored together | 1; 8 | 642; 560 | 446; 365 | 73; 88 | 123; 106 |
| 1 stored | 1; 32 | 5,258; 2,185 | 3,619; 1,506 | 467; 210 | 1,171; 469 |

Sets of 8 now meet their target. Single stored pairs and orders of 100 measured ones would miss theirs with
clients that cost nothing: they pay for a whole order's admission, syncs and verdict.

SimulaQron is 4.1.2 with its stabilizer backend, and netqasm 2.1.1; with netqasm 2.3.0, which pip
picks, its measured pairs fail. Its stored pairs are measured to free them, where ours are released.
It has no heralding, decay, encryption or disk.

## Loss injected by the kernel

`benchmarks/kernel_loss.sh` on `tidewater --scale 0.1 --seconds 30`, with the scenario's own loss
removed (just after 14560e4): nftables dropped 686 of 66,721 datagrams, those between a node and its
device among them. The audit found no broken promise in 1,445 orders; 99.7% of admitted stored orders
were kept, no pair was one-sided, and the hand-over's p99 was 5.8 ms.
