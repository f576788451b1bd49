# What a node's process costs around its core

**The problem.** On `tidewater`, the thread that syncs took 12% of the service's CPU time, and under 60% of that was the flush. The cipher's library took 2.6%, and shipping records took about 3% at the nodes and 4.5% at the recorders.
A checkpoint held the only writer for three flushes, and the metro had grown by 260 MB.

**Method.** Each ratio is from `benchmarks/side_by_side.py` against the commit before, on `tidewater --scale 0.1` for 20 s, with three seeds. It ran on three cores of a machine whose load average was 40 to 70, so single runs differ by about 3%.
The shares are from `perf` and from a sampler of Python's stacks.

| Change | The service's CPU time for an order | Memory |
|---|---|---|
| Seal in C | 1.01, 0.96, 0.98 | 170 kB less for each node |
| Write frames on a native thread, on ext4 | 0.95, 0.93, 0.99 | the same |
| Ship only what is new, and confirm less often | 0.99, 0.99, 0.99 | the same |
| Fork in one loop | not measured | 86 MB less for 400 idle nodes |
| Drop the columns of tracebacks | not measured | 0.6 to 1.2% less |

## The cipher

| Option | Verdict |
|---|---|
| Link against OpenSSL or libsodium. | Installing would need their headers. |
| Use the OpenSSL that Python has loaded. | Some builds of Python link it statically, and hide its symbols. That would need a second path. |
| Take libsodium's addresses from PyNaCl. | Chosen. Its wheels bring the library, and versions 1.5.0 and 1.6.2 both pass. |

libsodium has AES-GCM only on processors with AES instructions, so the channel now uses ChaCha20-Poly1305. That takes 1.2% of the service, which bounds what another cipher could gain.
The tests open and seal datagrams with `cryptography`, so two libraries agree on the format. [Renewing keys](key-renewal.md) stays, though this cipher's bound does not need it.

## Syncs

A usual sync is now plain data, a `Put`. A native thread writes it, flushes it, checks that the file still has its name, and adds to an eventfd. The loop watches that by its edge, and never reads it.
The threads' share fell from 12.2% to 7.4%, of which 5.4 are the kernel's write and flush. The thread only reports. Python judges a file that seems to have moved, and words the errors.

| Option | Why not |
|---|---|
| Hold a turn's output until its write is durable. | A prototype gained 0.01 more. With tickets, no ordinary order waits for that. |
| `io_uring`, or Linux AIO with `O_DIRECT` | Containers often forbid the first, and the second can block on a stalled disk. Both move work to kernel threads, where we would only stop counting it. |
| Sync on the loop's thread, and let a second thread take the loop if input comes. | It would save two wake-ups, about 2%. But the accounts of CPU time, and signals, belong to one thread. |
| Leave out the `stat`. | A node would confirm writes to a log that has been deleted. |

None of these but the first was built.

## Checkpoints

A checkpoint adds to the archive, writes the new log, and erases the old one. The first and the last leave the current log alone, so they are *chores*, and syncs go on beside them.
The new log's write cannot overlap a sync, as a start would prefer that log and lose the frame. So that write is itself a sync: its snapshot stands for every record so far. An order waits for at most one write before its own, as at any other time.

A sync that must first lengthen the logs waits for a chore, since both touch the idle one. That is one in each 64 KiB of growth. A chore that hangs stops the syncs after about 2 s, or nothing would bound the log.

We first let that write cancel the next sync, as any sync does. But a slow or unreadable disk is tried again only by a true sync, so three tests found disks that stayed suspect for too long.

## Records

- Each store's spool hashed all of the up to 128 unarchived orders twice in each round. It now reads on from where it was. A round with nothing to send no longer encodes a cursor. Shipping fell from 2.8% to 0.7% of the service.
- A recorder confirmed each batch, which woke each node twice in 4 s. A node now asks for that only when it can drop files, when 32 KiB are unconfirmed, or when somebody waits.
- A recorder whose commits take over 0.5% of its time commits every 6 s at the longest, where it was 2 s.

The whole metro ran for 24 s on eight shared cores, once with each pause. The recorders took 0.13 cores with 6 s and 0.18 with 2 s, which is 3.2% and 4.1% of what the nodes took.
On a quiet machine they took 0.075 cores, where they had taken 0.11. **That misses the aim** of 3% of a metro at 0.6 of release 0.5.0's CPU time, which is 0.068. Half of what is left is rows and notes in SQLite, and a quarter is reading the sockets.

| Option | Why not |
|---|---|
| A follower with no open order echoes a mark only with its next datagram. | It was built, and removed in "Echo a mark at once again". It could save under 1%, and a link stayed without a span for longer after a loss. |
| A recorder sleeps for 20 ms after a batch, so that many share a wake-up. | It was built, and removed in "Wake a recorder for each batch again". On `swarm` at 0.4 of its size, the recorders took 1.12 and 0.95 of their time. |
| Send each round to only one of the twins. | A host that has both ends and one store would take 8 s of bills with it, where it now takes 4. By the profile the recorders would save about a quarter. |

## Memory

A node has about 13 MB of its own, and allocates under 2 MB of that. The rest are copies of its parent's pages. We had overlooked that the *parent's* writes count too: each page that it writes between two forks stays with the earlier child alone.
It copied its table of all parts twice for each fork, and each child then walked every link to learn whether it was a hub. Both now happen once, before the first fork.

Python's tables of columns lie between the objects that a node writes to, so the supervisor now starts without them. Tracebacks keep their lines, and lose their carets.
One arena for `malloc` gained nothing that we could tell from noise.

Before that last change, the idle metro took 4,758 MB with its recorders, and release 0.5.0 took 4,674. Under load the two took 5,619 and 5,566, but another run of the same code took 5,838. So most of the 260 MB is won back, and we have not shown that all is.

## What was left alone

| System calls of the nodes for an order, under `strace` | Before | After, with tickets |
|---|---|---|
| `futex` | 42 | 7 |
| `read` and `write` | 9 | 3 |
| `stat` | 7 | 5 |
| `clock_gettime`, for the thread's CPU time | 23 | 20 |
| `timerfd_settime` | 18 | 17 |
| All | 182 | 128 |

- The last two take 0.3% and 0.4% of the service. Setting a timer costs about 3 µs, and even a wake-up that stays in C about 80, so leaving an early timer armed would lose.
- Forty idle nodes took 28.5 ms a second, and now take 21.8, as release 0.5.0 does (22.0). With no housekeeping at all for links without orders they took 19.7. That bounds the gain at 0.5% of the metro, and would delay the checks of clocks and of untold outcomes.
- A sample of test pairs wakes each end twice in 30 s, and its result rides on keep-alives.

The ledger that remains has the interpreter at 58%, mostly waiting for memory. Sleeping and waking take 7%, sending datagrams 7%, flushes 6%, msgspec 4% and writes to clients 3%.
