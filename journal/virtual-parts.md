# Replaying a metro faster than real time

## The problem

`--virtual` took 160 to 188 s for 60 s of `tidewater-serial`. Its profile is flat: node 31%, the
virtual cluster 19%, channels 15%, planner 10%, station and simulator 10%, client 6%, and no function
over 3%. So a virtual cluster that cost nothing would still miss real time by a factor of two.
`--parts` met the target, but a user had to find it, and each N gave another history.

## Options

Single runs on a 32-core virtual machine, audit included. All but the first of the chosen rows shared
the machine with other work.

| Option | Wall time | Verdict |
|---|---|---|
| One process | 160 s | kept as `--parts 1` |
| One part for each core | not built | a seed would give another history on another machine |
| Links dealt out in turn | 27 s in 8 parts, earlier | replaced: it divides every hub, and 18 parts have 2,202 copies of the 400 nodes |
| **Each link stays with its busier end; neighbours are packed into parts of about 64 links** | 13 s on 32 cores, 35 s on 4, 63 s on 2, 127 s on 1 | chosen: 1,193 copies, and the same bytes in all four |
| Processes that exchange datagrams and keep one clock | not built | exact, but they would have to meet every 0.1 ms of virtual time, a datagram's least delay |

Split and whole agree: 681,462 and 681,452 pairs, the same 1,576 refusals, and 5 and 4 failures.
`overload` and `hub`, where one node's syncs matter, are each a single star and stay whole.

**The size of a part.** A quarter of the metro (300 links, 20 s) took 14.2, 13.3, 12.5, 12.7 and 11.6 s of
CPU in 1, 2, 4, 9 and 18 parts. Below 64 links the gain is small, and more nodes are divided.

**A wrong guess.** A twentieth of the metro had seemed 1.6 times cheaper an order, so I expected one core
to take 100 s. The split saves only a fifth.

**Processes.** Each part is forked, so the scenario is not pickled and nothing is imported again. The
earlier pool waited for ever if the kernel killed a worker, which a default on a laptop must not do.
