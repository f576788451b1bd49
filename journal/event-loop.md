# The event loop, and what a wake-up costs

All figures are from one 32-core virtual machine, CPython 3.11.7, while other work kept it busy (load
average 2 to 7 for the first table, 15 to 40 for the rest unless stated).

## The problem

A node sleeps nearly always, so it pays for waking and not for throughput. A station must also wake
on time: each millisecond between an attempt and its herald is fidelity lost.

## Which loop

`benchmarks/event_loop.py` (5fda904) has every option. It runs 16 processes; figures are the median
and range of five alternating rounds.

| Loop | µs of CPU to echo a datagram and move a timer | µs of CPU a timer | Timer late, p50 / p99 µs |
|---|---|---|---|
| asyncio | 178 (171 to 201) | 83 | 702 / 1,256 |
| uvloop | 138 (105 to 140) | 145 | 45 / 645 |
| epoll with a timeout | 113 (103 to 116) | 53 | 678 / 1,142 |
| select with a timeout | 115 (113 to 126) | 55 | 113 / 245 |
| **epoll and a timerfd** | 129 (118 to 148) | 55 | **56 / 183** |
| the same, one read a turn | 110 (82 to 144) | 52 | 54 / 191 |

uvloop rounds timers to a millisecond, so one that is not yet due is set again and again. select
cannot watch thousands of clients. We chose epoll with a timerfd, which also runs on the clock that
counts suspension.

The table suggests 15% for dropping the timerfd at nodes, and 15% for not reading until `EAGAIN`.
Both guesses were wrong for the real node, below.

## Where a real node's time goes

`tidewater` at scale 0.25 (100 nodes, 125 orders a second), before any tuning of the protocol: nodes
took 5,800 turns a second, 46 an order, and stations 2,500. `perf` on the nodes gave 65% to the
interpreter and 26% to the kernel (`sendto` 10, `fdatasync` 6, `epoll_wait` 5), 2% each to encryption
and msgspec, and 0.5% to ctypes, which sets the timer. A turn that took one datagram and sent nothing
cost 176 µs. Our reading is cold caches; the machine has no hardware counters to confirm it.

## What did not help

Whole runs differ by 15% on this machine. So each change was patched into half of the nodes of one
12 s run, and into the other half in a second run. A figure is the CPU of the changed half over that
of the rest. The patches were a few lines each and were not committed.

| Change | Ratios | Verdict |
|---|---|---|
| None (the control) | 0.999, 1.001 | |
| epoll's timeout in place of the timerfd | 1.016, 0.959 | About 1%, for timers 0.6 ms later |
| One read a turn, saving the `EAGAIN` | 0.982, 1.032, 0.984, 0.995, 1.058 | Nothing: urgent datagrams come in twos, and the second then costs a turn |
| Dropping a repeated datagram in the host | 0.974, 1.001 (load over 70) | About 1%; the channel rejects them cheaply |
| Both copies in one `UDP_SEGMENT` call | 1.016, 1.015 | Worse. A second copy woke a node by itself in 1 turn of 5,600, so receivers have nothing to gain |
| Huge pages for the heap (`MADV_COLLAPSE`) | 0.989, 1.016, 0.976, 1.022 | Nothing, though only 4 of 18 MB was eligible. All of it would take the metro to about 8 GB |
| `SCHED_BATCH` | 0.93, 1.13 (load over 120) | Not resolved |
| Packing 50 nodes on 3 cores | 1.05, 0.92 (load over 120) | Not resolved |
| Pinning each node to one core | 0.926, 0.937 | 7% less CPU, but with all pinned, hand-over p99 was 19.4 and 8.5 ms against 5.7 and 7.8. Rejected |

Whole runs with the service confined to 4 or 6 cores took 1.95 and 2.45 cores, against 2.84 and 2.51
unconfined, with hand-over p99 at 7.8 and 7.3 ms against 5.8 and 4.5. Debian's Python 3.11, in place
of a build without profile-guided optimisation, took 3.08 and 2.69 against 3.57 and 2.77. Packing and
pinning deserve another look on a quiet machine.

The host has little left to give. What remains is fewer turns an order, which is the protocol's to
change.

## The load generator

It ran on uvloop, which the service never needed. In six alternating pairs of runs of `tidewater` (scale
0.25, 12 s, load average 15 to 22) it took 0.35 to 0.42 cores on uvloop and 0.34 to 0.45 on asyncio, and was
late by a median of 0.08 to 0.12 ms and 0.09 to 0.14 ms. The noise was larger than the difference, so
the dependency went.
