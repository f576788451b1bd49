# How a node makes records durable

*The sections before "An archive without SQLite" describe format 1, which has been replaced. Commit c0a837b has it.*

All figures are from ext4 on a shared 32-core AMD EPYC virtual machine, at a load average near 1.
Repeating a run moved its figures by up to a factor of two.

## The flush

Every order needs several syncs at both ends, on the path to its answer and its hand-over.
`benchmarks/flush_methods.py` interleaves five ways to make 200 bytes durable, 1,500 times each:

| Method | CPU | p50 | p99 |
|---|---|---|---|
| Append, `fdatasync` | 82 µs | 203 µs | 663 µs |
| **Overwrite zeros, `fdatasync`** | 55 µs | 142 µs | 307 µs |
| Overwrite zeros, `O_DSYNC` | 54 µs | 141 µs | 288 µs |
| Overwrite zeros, `O_DIRECT` and `O_DSYNC` | 53 µs | 139 µs | 293 µs |
| SQLite, WAL, `synchronous=FULL` | 91 µs | 175 µs | 788 µs |

Zeroing ahead is what counts. I expected `O_DIRECT` to save CPU, and it saves nothing that can be
told from noise, while it needs aligned buffers. So the log uses plain writes and `fdatasync`, and
zeroes only 64 KiB ahead, since 400 nodes start at once. This is one process; the comparison was
not repeated with many syncing together.

## One commit point for the log and the archive

If the archive commits and the log is then replaced, a crash between the two leaves an archive
that is ahead of its log, and nothing shows that one of them has been lost or swapped. So the
archive's transaction also stores the log's generation, and is the only commit point. The price is
a SQLite commit at every checkpoint, even with nothing filed.

One trap follows. A commit that reports an error may have reached the disk. Appending to the old
log after that would lose synced records at the next start, so the ledger first commits the old
generation again. The simulated disk fails on both sides of a commit to test this.

## How long a checkpoint stalls

I guessed that 128 entries a checkpoint would take a few milliseconds. With 51,000 entries under
random names in the archive, it took 9. Measured back to back:

| Entries | SQLite page | CPU | p50 | p99 |
|---|---|---|---|---|
| 128 | 4 KiB | 5.8 ms | 9.5 ms | 13.9 ms |
| 128 | 1 KiB | 5.6 ms | 9.1 ms | 13.1 ms |
| **32** | 4 KiB | 2.7 ms | 4.0 ms | 7.7 ms |
| 32 | 1 KiB | 2.3 ms | 3.5 ms | 6.8 ms |

Smaller pages hardly help. Batches of 32 cost nearly twice the CPU an entry, and were chosen
because a stall lands on hand-overs that have 3 ms. A later run of that choice gave a p50 of 1.8 ms.

One run showed syncs into a reused log costing 82 µs of CPU against 49 µs in a new one, and I
suspected large page-cache folios left by the erasing write. Six more runs, with and without
splitting that write, showed no such gap.

## What storage costs a real node

The hand-over's and the answer's p99 missed their targets, and I suspected checkpoints and slow syncs.
So I timed each call inside the nodes of `tidewater`. The old and the new code (4c96c60) ran side by
side, each at `--scale 0.25` for 20 s. The times include the probe's own, about 5 µs a call.

| Call | For each order | CPU for each order | p50 | p99 |
|---|---|---|---|---|
| Awaited sync | 4.7 → 4.8 | 934 → 881 µs | 428 → 414 µs | 849 → 833 µs |
| of which `pwrite` and `fdatasync` | | 735 → 728 µs | | |
| Look-up in the archive | 3.9 | 210 → 42 µs | 49 → 8 µs | 163 → 50 µs |
| Sync that nobody awaits | 0.35 → 0.07 | 72 → 14 µs | 435 → 438 µs | 816 → 771 µs |
| Housekeeping | 0.41 | 52 → 55 µs | 118 → 124 µs | 271 → 253 µs |
| Checkpoint | 0.03 | 50 → 54 µs | 2.7 → 2.9 ms | 3.9 → 3.8 ms |

**The suspicion was wrong.** In the whole metro too, a sync's p99 was 0.8 ms, twice its median, with
`fdatasync` as 0.7 ms of that. A checkpoint does block its node for 2.5 ms, but for 0.01% of the time,
which cannot reach a p99. Checkpoints anywhere on the machine overlapped 5% of all syncs, and 9% of the
slowest hundredth. The collector ran a few times in all. What storage adds, it adds to the median.

Without the probe, in one run side by side, the changes below took the median answer from 3.41 to
3.16 ms, the median hand-over from 2.35 to 2.29 ms, and the CPU to 0.96.

- **Look-ups** were the surprise: 3 µs in a loop, but 50 µs cold, and mostly on the way to an answer.
  An earlier trial had lost them in the noise of total CPU. Two Bloom filters now take turns, so that
  forgetting needs no rescan. A start reads the names, which adds up to 50 ms with a large archive.
  SQLite's cache went from 1 MB to 256 KB, which made no difference to a checkpoint.
- **Lazy syncs** came at 85% of the housekeeping ticks. Now a record waits its full 2 s, and an awaited
  sync nearly always takes it first. The bound is the same; on an idle node the mean wait doubles.
- **The Python around a sync** lost four calls, and about 10 µs of 40.
- **A catch-up** on 90,000 orders was archived every 2 s, in checkpoints of up to 580 ms. At 256 entries a
  time they take 4 ms, and at worst 18. The catch-up took 3.1 s against 2.9.

**The flush, again.** I repeated the comparison of methods inside the full metro, with a fifth of the
nodes on each, and 2,500 syncs a second in all:

| Method | CPU | p50 | p99 |
|---|---|---|---|
| **`pwrite` and `fdatasync`** | 153 µs | 379 µs | 654 µs |
| The same, zeroed 4 KiB at a time, for small folios | 148 µs | 375 µs | 652 µs |
| `O_DSYNC` | 151 µs | 377 µs | 665 µs |
| `O_DSYNC` and `O_DIRECT`, 4 KiB | 149 µs | 373 µs | 658 µs |
| `O_DSYNC` and `O_DIRECT`, 512 bytes | 150 µs | 382 µs | 660 µs |

`/proc/diskstats` showed three requests and 8 KiB for each flush, which fits the data, the inode and the
flush itself. This ext4 has no journal, and I found no safe way for a program to spare it the inode. A
journal, or mounting with `lazytime`, might; neither was tried.

## An archive without SQLite

The sections above describe format 1. Two things ended it. SQLite does not checksum its pages, so one
flipped bit in the index of names hid an order with no error. And each order dirtied a random page of
that index, which made most of a checkpoint's cost. Orders expire in the order of their filing, so a
stream that is only appended to will do, with both indexes in memory.

`benchmarks/archive_cost.py`, with the old code just after the new, at a load average of 5 to 14:

| Orders archived | CPU for each | Checkpoint p50 | p99 | New ID | Start |
|---|---|---|---|---|---|
| 7,200 | 73 → 12 µs | 3.3 → 2.3 ms | 6.9 → 4.0 ms | 0.9 → 1.6 µs | 9 → 7 ms |
| 72,000 | 108 → 12 µs | 3.3 → 2.2 ms | 19 → 4.7 ms | 10.7 → 2.4 µs | 27 → 71 ms |
| 720,000 | 115 → 10 µs | 3.6 → 2.0 ms | 23 → 4.5 ms | 10.4 → 3.3 µs | 21 → 770 ms |
| 7,200,000 | 19 µs | 3.5 ms | 9.8 ms | 3.8 µs | 10.6 s |

The old checkpoints are of 32 orders and the new of 128. The size by itself, with 72,000 archived:

| Orders a checkpoint | 32 | 64 | **128** | 256 | 512 |
|---|---|---|---|---|---|
| CPU for each | 30 µs | 18 µs | 11 µs | 9 µs | 7 µs |
| Stall, p50 | 1.7 ms | 2.0 ms | 2.4 ms | 3.4 ms | 4.8 ms |

So the format alone gives a factor of 3.6 in CPU and halves the stall, and the size gives 2.7 more. The
floor is three flushes, about 1.5 ms here. A node of 2 orders a second now checkpoints once a minute.
Leaving the erased log unflushed would save one, but outcomes would stay on the medium for 30 s more.

- **The start is the price.** I guessed 1.3 µs an order for checking and indexing each entry, and it was
  3.9. A listing beside each complete file brought that to about 1. Of that, reading and checksumming
  are 0.15, and the rest is cache misses in the table of names. Buckets of 256 names would halve it, and
  double the look-up. Loading in the background would not help, as no new ID can be admitted before it ends.
- **Forgetting** first read the expired entries back, to find their names and highest `opened`. Keeping
  that number for each batch, and sweeping 32 buckets a checkpoint, took the CPU from 18 to 11 µs an
  order, together with a cheaper hash. It also cannot be misled by damage.
- **The hash** must be the same at each start, for the listings, which rules out `hash`. With CRC-32 a client
  could choose IDs that collide. The name modulo a secret 30-bit number needs only integer arithmetic.
- **Healing** by setting everything aside, as format 1 did, would turn one bit at each end into the loss
  of the link's history. Asking the peer from an earlier position needed no new message.

The draft write, which let the device start on a commit early, is gone: a sync's whole work can now run
on another thread.

## What was checked

Seeded tests cut the power or fail a write at each step of the simulated disk, and flip bits in
real files of both formats. Directories that the two releases of format 1 had left on SIGKILL, with their WALs, opened whole. In a one-off run, a process that synced and checkpointed in a loop got SIGKILL
100 times, and lost no acknowledged record. Real power loss has not been tested.
