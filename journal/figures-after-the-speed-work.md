# The figures after the speed work

**A full machine fulfils 1.04 to 1.09 times what 0.6.0 does, against targets of 1.25 and 1.5.** On a real disk it fails about half as many of the orders that it admits.
Five runs failed the audit, and several floors are missed. No run of 0.6.0 failed, but its audit excuses more.

The runs are those of `benchmarks.targets`, on virtual machines of 32 cores (AMD EPYC). In brackets are the CPU seconds that the host withheld during a run, which explain most of the spread. **Bold** misses its target.

## At the limit

0.6.0 (5ab01d3d) and 1f0cbb51 took turns for 8 s on seeds 8211, 8212 and 8213. That commit lacks the last changes to the pace, such as the shorter wait of a modest order. Folders are in memory, but for the first row.

| Run | 0.6.0, orders a second | Now | Ratio of medians | Target |
|---|---|---|---|---|
| `tidewater --load 10`, on disk | 280 (379); 2,385 (1); 2,241 (8) | 159 (342); 2,434 (6); 2,563 (13) | **1.09** | 1.5 |
| `tidewater --load 10` | 667 (171); 3,037 (1); 3,009 (9) | 1,337 (119); 3,378 (1); 3,124 (1) | **1.04** | 1.25 |
| `tidewater --load 20` | 2,884 (1); 3,176 (1); 3,069 (3) | 3,198 (0); 3,425 (1); 3,094 (5) | **1.04** | 1.25 |
| `tidewater --load 40` | 2,371 (6); 2,579 (10); 2,916 (1) | 2,871 (1); 2,773 (4); 2,800 (6) | **1.09**, and **0.88** of load 20 | 1.25; 0.9 |
| `swarm` | 4,253 (1); 3,424 (25); 4,237 (3) | 4,448 (2); 3,403 (31); 4,684 (2) | **1.05** | 1.25 |
| `quick --load 4` | 2,902 (13); 3,517 (1); 3,513 (1) | 2,689 (11); 3,635 (3); 2,658 (7) | 0.77, or **56%** of the orders | 90% |
| `quick --load 8` | 2,935 (4); 3,280 (1); 2,069 (19) | 2,046 (22); 3,387 (3); 3,114 (7) | 1.06, and 1.16 of load 4 | 0.9 of load 4 |

| Run | 0.6.0, % kept | Now | Target | 0.6.0, failed/stated | Now, against at most 1.25 |
|---|---|---|---|---|---|
| `tidewater --load 10`, on disk | 94.47; 98.04; 98.69 | **95.08; 99.22; 99.29** | 99.3 | 131/21; 382/321; 237/238 | **66/17**; 153/204; 146/214 |
| `tidewater --load 10` | 98.12; 99.44; 99.21 | 99.32; 99.37; 99.32 | 99.3 | 102/35; 138/245; 192/264 | 73/79; 172/292; 172/259 |
| `tidewater --load 20` | 99.69; 99.74; 99.70 | 99.63; 99.70; 99.85 | 98.5 | 72/129; 66/136; 74/126 | 96/162; 82/165; 38/143 |
| `tidewater --load 40` | 99.71; 99.87; 99.85 | 99.81; 99.91; 99.83 | 98.5 | 55/76; 27/86; 36/99 | 44/110; 21/107; 37/102 |
| `swarm` | 100; 100; 100 | 99.99; 99.96; 99.99 | 99.3 | 0/43; 1/34; 0/43 | 2/45; 11/34; 3/48 |
| `quick --load 4` | 99.18; 99.52; 99.54 | 99.04; 99.20; 99.05 | | 193/408; 137/365; 130/330 | 209/386; 234/345; 205/277 |
| `quick --load 8` | 99.50; 99.47; 99.22 | 98.97; 99.13; 99.32 | | 119/668; 140/745; 131/584 | 170/604; 239/735; 170/687 |

Seed 8213 ran again at fd1fe069, which has those last changes, and its audits were clean. `tidewater --load 10` on disk gave 2,569 (5) and kept 99.21%, against 2,374 (2) and 98.40% for 0.6.0.
`quick --load 4` gave 3,341 (5) against 2,552 (13), so its ratio follows the withheld time. `quick --load 8` gave 3,652 (1).

The final source (a73d7edd) then took turns with 0.6.0 on seeds 8401 to 8403, at `tidewater --load 10`. No audit found a violation.

| Folders | 0.6.0, orders a second | Final | Ratio of medians | 0.6.0, % kept | Final | Final, failed/stated |
|---|---|---|---|---|---|---|
| On disk | 1,842 (9); 2,388 (0); 2,449 (4) | 2,302 (15); 2,651 (1); 2,917 (0) | **1.11** | 98.61; 97.83; 98.00 | **99.23; 99.11; 99.13** | 143/185; 191/234; 205/255 |
| In memory | 2,764 (6); 2,734 (1); 2,941 (0) | 3,033 (9); 2,776 (4); 3,285 (0) | **1.10** | 99.40; 99.50; 99.30 | **99.22**; 99.50; 99.35 | 192/240; 111/214; 171/264 |

## Every other run

These are single runs of fd1fe069 on seed 8317. The column for [the fixes](cost-of-the-fixes-to-0.6.0.md) is of another seed and machine, so small differences mean little.

| Run, and its figure | With the fixes | Now | Kept, % | Failed/stated | Floor or target |
|---|---|---|---|---|---|
| `overload`, share of capacity | 0.965 | **0.953** (13) | 98.66 | 120/158 | 0.96; 98.5 |
| `overload --load 2` | 0.985 | **0.948** (88) | 97.88 | 190/272 | 0.98; 97.5 |
| `overload`, `sync8+delay2.5+loss5` | 0.9299 | **0.9275** (0) | **98.36** | 96/101 | 0.93; 98.5 |
| `overload`, `stall200` | 0.963 | 0.959 (0) | 98.61 | 84/93 | 0.95 |
| `overload`, `sync40` | 0.963 | 0.909 (41) | **97.84** | 124/119 | 0.9; 98 |
| `rough` | 0.951 | **0.9325** (11) | **98.45** | 55/65 | 0.945; 98.5 |
| `uneven` | 0.932 | **0.921** (5) | 98.69 | 143/176 | 0.93; 98.5 |
| `crowded`, and % of modest and key orders | 0.797, 96.4, 100 | 0.792, 96.4, 100 (5) | 99.66 | 25/43 | 0.79, 95, 100; 98.5 |
| `crowded`, `sync40`, % of modest orders | 96.0 | **88.2** (50) | 98.87 | 54/64 | 90 |
| `fleeting`, % of orders | 92.3 | **88.2** (0) | 98.56 | 43/67 | 89; 98 |
| `fleeting`, `delay1`, virtual | 87.0 | **84.5** | 99.01 | not recorded | 85; 98 |
| `fleeting`, `delay2.5`, virtual | 33.4 | **31.0** | **97.54** | not recorded | 35; 98 |
| `pulse`, % of `array` and `sense` | 99.56, 98.79 | 99.44, 99.56 (0) | 99.63 | 5/5 | 99; 99 |
| `bright`, % of the worst kind | 99.99 | 100 (0) | 100 | 0/13 | 99; 99.5 |
| `tunable`, sets a second, % of `weak` | 69.7, 93.1 | 70.8, 97.1 (0) | 99.58 | 22/76 | 68, 85; 98.5 |
| `town`, % of the worst kind, `prompt`'s p50 and p99 in ms | 100, 5.9, 12.2 | 100, **5.78**, **11.4** (1) | 100 | 0/49 | 99.9; 0.6.0's 5.74 and 10.7 (1) |
| `field`, % of the worst kind, `prompt`'s p99 in ms | 99.98, 10.9 | 99.91, 10.6 (0) | 100 | 0/48 | 99.9, 20 |
| `quick`, % of orders of 9, 12, 17 and 25 ms | 99.78, and 99.99 or more | 96.6, 99.78, 99.99, 100 (4) | 99.68 | 151/229 | 95, 99, 99.9, 99.9; 99.5 |
| `rolling`, % of orders, seconds after a kill and a lost host | 97.50, 0.046, 1.35 | **97.72**, 0.036, **1.3** (0) | 99.97 | 5/34 | 97.8, 0.1, 1.2; 99.5 |
| `storm`, slowest recovery in ms, untouched links | 60, 0.997 | 131, 1.002 (1) | 99.72 | 16/27 | 300, 0.95 |
| `tidewater-serial`, % of stored orders, and of counter-offers | 99.50, 100 | **87.7**, **89.9** (146) | **99.07** | 78/35 | 99, 100; 99.5 |
| The same, repeated on another machine | | 99.22, 100 (2) | 99.96 | not recorded | the same |
| `tidewater`, % of stored orders, cores, MB | 96.91, 3.57, 5,147 | 97.04, **3.17**, **5,117** (0) | 99.63 | 14/19 | 97; 0.8 of 0.6.0's 3.36; its 5,034 (1); 99.5 |
| `exchange`, % of stored orders | 100 | 100 (0) | 100 | 0/27 | 98; 99.5 |
| `exchange --load 3`, orders a second | 2,559 stored | 4,000 (2), against 0.6.0's 3,591 (2) | 99.71 | 93/65 | 99.5 kept |

**`fleeting` has probably lost a point.** On two other seeds and a quiet host, it went from 89.8 and 91.3% at 0d23c838 to 88.7 and 90.4% at 3cfd9789, which has [the record of hand-overs](one-record.md).
In the same pairs of 10 s, `overload` went from 0.955, 0.949 and 0.939 to 0.956, 0.949 and 0.933. On a starved host, a draft of that record (64dcd879) once fell to 0.03 of capacity in `overload` and failed the audit, just after 0d23c838 had reached 0.90. We did not separate the code from the host.

## The audits that failed

- `quick --load 4` and `--load 8`, on seed 8213 at 1f0cbb51, had two and one `share_denied`, with only 7 s withheld.
- `tidewater --load 10` on disk, on seed 8211, had `chances_overstated` while the host withheld half of the CPU time.
- `quick` had one `late_outcome`: a refusal came 0.099 ms after its deadline.
- `exchange --load 3` had `chances_overstated` on a quiet host: one link failed 7 of 216 orders, where its chances predict 0.47.

On full machines, both versions' audits leave the fairness of refusals for `cpu` unverified.

## Where the time goes

These are runs from the first table, without the orders of their first second. [The limits](where-the-time-goes.md) are 3,938 orders a second for the links at load 10, and the 6,000 that `swarm` offers.

| | 0.6.0, load 10 on disk | Now, the same seed | Now, load 40 | Now, `swarm` |
|---|---|---|---|---|
| Orders a second, and the limit over that | 2,241; 1.8 | 2,563; 1.5 | 2,773 | 3,403; 1.8 |
| Stored orders refused for `cpu`, % | 50 | 38 | 87 | 37 |
| A set's whole wait at p50, p90 and p99, ms | 62, 117, 174 | 66, 122, 174 | 65, 99, 163 | 17, 41, 76 |
| Of that: until the answer | 5.3, 21, 55 | 6.2, 30, 66 | 7.0, 18, 37 | 7.7, 20, 46 |
| until the last pair | 50, 98, 160 | 52, 100, 158 | 52, 83, 147 | 1.8, 18, 36 |
| until the outcome | 1.6, 7.9, 30 | 2.2, 8.4, 21 | 2.3, 9.4, 19 | 3.1, 12, 29 |
| The slowest 1%: whole wait, and until the last pair | 181, 164 | 182, 153 | 175, 160 | 91, 14 |
| CPUs in user code, in the kernel, waiting for the disk, idle and withheld, % | 53, 18, 2.8, 21, 2.8 | 56, 17, 1.4, 21, 3.8 | 67, 16, 0, 15, 1.3 | 56, 17, 0, 17, 11 |
| Nodes running and queued, cores | 15.1 and 36 | 16.1 and 39 | 17.6 and 52 | 16.7 and 45 |
| Their runs for an order, and µs each | 24.0, 281 | 21.1, 298 | 20.8, 304 | 17.0, 288 |
| Their writers' cores, and runs for an order | 1.1, 11.7 | 0.75, 7.9 | 0.34, 2.2 | 0.55, 3.8 |
| Stations, applications and recorders, cores | 3.0, 3.6, 0.6 | 2.9, 3.5, 0.8 | 3.4, 4.3, 1.1 | 3.1, 3.5, 0.6 |

The metro's slowest orders wait for photons, and those of `swarm` wait for their answer. The writers run a third less often for each order, and the nodes an eighth less.
**What stands in the way is still the nodes' CPU time:** 6.3 ms for each fulfilled order, against 6.7 in 0.6.0.
