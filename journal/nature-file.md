# Keeping nature across a kill

## Problem

Stored halves, the link's clock and the results of operations must survive SIGKILL at any instant.
An operation changes several halves and its own result together, so saving must be atomic. It
happens about three times for each stored order. No sync is needed.

## Options

Each saves the whole state, which is a few hundred bytes for a set of 8. The figures are the
midpoint's whole CPU time for such a set, from `benchmarks/midpoint_alternatives.py` of commit
4308357, on a shared, lightly loaded AMD EPYC machine.

| Option | CPU for a set | System calls for a save |
|---|---|---|
| Write a new file and rename it | 960 µs | several |
| SQLite, WAL, no sync | 292 µs | several |
| Two checksummed slots in a mapped file | 200 and 230 µs, in two runs | none |

Updating single halves in place was not built: it needs a log to make an operation atomic.

## Decision

Two slots in a mapped file, one file for each link, so that links can move between processes. The
virtual cluster runs the same code on an anonymous map. Python 3.11's `mmap` holds a descriptor,
so a link costs one; that descriptor also holds the lock against a second process.

The truth is written before the snapshot, and both before any datagram. A kill between the two
makes the record end a half twice, or name a pair that was never heralded, and neither can hide a
broken promise. In the other order, a repeated operation could reveal an outcome that is on no record.

The clock is not saved at each reading. A snapshot is forced when the last is a second old, and after
a reboot the clock starts at least a second past the saved time.
