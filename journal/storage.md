# How a node makes records durable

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

## What was checked

Seeded tests cut the power or fail a write at each step of the simulated disk, and flip 300 bits
in real archives. In a one-off run, a process that synced and checkpointed in a loop got SIGKILL
100 times, and lost no acknowledged record. Real power loss has not been tested.
