# The baseline

Commit **522fb56** is the first that ran the whole metro, on 400 node processes at 1% loss, with every part
in place. Later versions are measured against it. It has one known fault: some hopeless orders hang the
planner (mended in f6b2e4e). That did not happen in the runs below.

Three alternating runs of 20 s each, on a 32-core AMD EPYC virtual machine that ran nothing else. No run had
a violation.

| `tidewater`, seed 601 | 522fb56 | 5e92212 |
|---|---|---|
| Heralds a second | 10,588, 10,565, 10,587 | 10,493, 10,462, 10,462 |
| Cores | 8.72, 9.46, 9.33 | 5.59, 6.13, 5.78 |
| Hand-over p99, ms | 7.3, 7.6, 7.7 | 6.0, 6.9, 6.2 |
| Answer p50, ms | 4.7, 4.9, 5.0 | 5.2, 5.7, 5.4 |
| Answer p99, ms | 10.6, 9.0, 9.0 | 8.8, 9.7, 9.2 |
| Possible stored orders fulfilled | 95.2%, 94.9%, 94.8% | 94.7%, 94.0%, 94.4% |
| Kept | 99.3%, 99.1%, 98.9% | 99.3%, 99.3%, 99.5% |
| One-sided pairs | 104, 193, 172 | 48, 34, 19 |

| `overload`, seed 602 | 522fb56 | 5e92212 |
|---|---|---|
| Share of capacity | 0.918, 0.917, 0.911 | 0.917, 0.916, 0.919 |
| Kept | 98.9%, 99.1%, 98.9% | 98.7%, 98.9%, 98.9% |
| Wait p99, ms | 180, 179, 180 | 185, 179, 178 |
| Cores | 3.38, 3.88, 3.73 | 2.58, 2.91, 2.83 |

CPU fell by 38%, and one-sided pairs by about four fifths. The main number did not move: we had expected
half a millisecond less hand-over to add 0.004, which is within the spread of these runs. Two things got
worse. Answers take 0.5 ms longer, as an admission is now synced before it is sent. And the metro fulfils
0.6 points fewer orders, probably because nodes now allow for the hand-over times that they really see.

## The second round

Three alternating runs each, on a 32-core virtual machine whose kernel crowds light processes
([cpu-affinity.md](cpu-affinity.md)), and whose host at times withheld CPU. Runs are in order, worse ones included.

| 15 s, seeds 1121 and 1122 | 522fb56 | 722c96e |
|---|---|---|
| `overload`, share of capacity | 0.906, 0.904, 0.902 | 0.930, 0.929, 0.908 |
| `tidewater`, possible orders fulfilled | 93.8, 93.4, 93.6% | 94.8, 93.3, 92.3% |
| kept | 98.9, 99.0, 98.5% | 99.3, 98.3, 98.7% |
| hand-over p50; p99, ms | 4.6, 4.1, 4.8; 9.4, 7.3, 10.6 | 2.3, 2.3, 2.8; 5.6, 5.4, 11.1 |
| answer p99, ms | 12.8, 8.6, 12.3 | 8.9, 7.0, 14.3 |
| cores | 10.2, 9.2, 11.0 | 4.8, 4.7, 6.0 |

| 20 s, seeds 1131 and 1132 | Release 0.1.0 (a2db86f) | 4dc169d |
|---|---|---|
| `overload`, share of capacity | 0.910, 0.915, 0.918 | 0.929, 0.939, 0.931 |
| `tidewater`, possible orders fulfilled | 96.2, 96.5, 96.4% | 96.6, 96.7, 95.0% |
| kept | 99.4, 99.5, 99.3% | 99.6, 99.3, 98.1% |
| hand-over p50; p99, ms | 3.4, 3.2, 3.2; 7.1, 5.8, 5.8 | 2.3, 2.0, 2.2; 5.8, 4.5, 5.5 |
| answer p99, ms | 12.1, 8.5, 8.5 | 8.5, 6.6, 7.7 |
| cores | 5.6, 5.1, 5.1 | 4.8, 4.2, 4.6 |

In the last run of 4dc169d the host withheld 10 s of CPU, against under 2 s in every run of the release. I have
not shown that this alone explains its 98.1%.

## The third round

Three alternating runs of 20 s each, on the same kind of machine, in order.

| Seeds 4101 and 4102 | c7e6cf8 | 61d849f |
|---|---|---|
| `overload`, share of capacity | 0.934, 0.934, 0.936 | 0.937, 0.938, 0.938 |
| kept | 99.0, 98.9, 99.0% | 98.9, 98.8, 98.8% |
| `tidewater`, possible orders fulfilled | 96.3, 96.2, 96.4% | 97.5, 96.9, 97.3% |
| kept | 99.5, 99.2, 99.3% | 99.6, 99.0, 99.6% |
| hand-over p50; p99, ms | 2.3, 2.1, 2.1; 6.7, 4.9, 4.8 | 1.6, 1.5, 1.6; 4.6, 4.1, 4.6 |
| wait p50; p99, ms | 46, 46, 47; 154, 154, 151 | 18, 17, 18; 138, 140, 142 |
| one-sided pairs | 40, 131, 111 | 12, 283, 34 |
| cores | 4.8, 4.4, 4.4 | 4.2, 3.9, 4.2 |

The host withheld 6 to 7 s of CPU in each commit's second run. Warm pairs are older, so such stalls seem to cost more now.
A hub's burst has a longer hand-over p99 than in the second round, 17 ms against 6.8; I did not find out why.

## The fourth round

This round was about promises, so the question was what they cost. Four alternating runs, with 30 s of `overload`
and 25 s of `tidewater`, on the same kind of machine, in order.

| Seeds 5100 to 5103 | 0308052 | a8cb7d7 |
|---|---|---|
| `overload`, share of capacity | 0.933, 0.936, 0.928, 0.927 | 0.937, 0.928, 0.932, 0.927 |
| kept | 98.8, 98.8, 98.7, 98.9% | 98.8, 98.8, 98.9, 98.8% |
| `tidewater`, possible orders fulfilled | 97.0, 95.7, 95.2, 95.4% | 97.1, 93.9, 95.6, 93.8% |
| kept | 99.8, 99.0, 99.5, 99.5% | 99.7, 99.5, 99.5, 99.6% |
| hand-over p99, ms | 5.9, 6.1, 5.3, 5.7 | 5.2, 7.4, 5.5, 5.6 |
| cores | 4.6, 5.0, 4.7, 5.1 | 4.6, 5.7, 5.0, 5.5 |
| CPU that the host withheld, s | 1, 21, 15, 9 | 3, 71, 1, 29 |

The two low runs of a8cb7d7 are those from which the host withheld most, but I have not shown that this is the whole cause.
Three more pairs at `--scale 0.6` (seeds 5301 to 5303, b165ce2) fulfilled up to 0.3 points fewer, on 0 to 7% more cores.

Two pairs of 10 s at each higher load, on the first machine, with 163d453 second:

| `tidewater` | Stored orders a second | Kept | Hand-over p99, ms |
|---|---|---|---|
| `--load 3` | 1,288, 1,295 against 1,232, 1,292 | 99.7, 99.6 against 99.2, 99.6% | 6.3, 3.1 against 18.6, 2.9 |
| `--load 10` | 1,714, 1,456 against 1,584, 1,482 | 97.0, 96.6 against 97.5, 97.7% | 37, 34 against 36, 32 |

**Starting costs more.** Each of those runs used about 38 s more CPU in all, most of it in the second or two while the
applications connect, and refused up to 9 more of the first second's 280 orders. The likely cause is that a crowd that dials at once
looks slow, and so is pinged again and again. I did not profile it.
